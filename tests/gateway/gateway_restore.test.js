// A gateway is restored from a backup that predates a long outage, before and after the chain moves to version 3.
import assert from "node:assert/strict";
import { cp, rm } from "node:fs/promises";
import { dirname, join } from "node:path";
import { after, before, test } from "node:test";

import { waitUntil } from "../harness/devnet.js";
import { fetchJson } from "../harness/observations.js";
import { assertFields } from "./ccxt_testing.js";
import { GatewayDevnet, SNAPSHOT_BLOCKS, stopProcess } from "./gateway_devnet.js";
import { callUntilAnswered, getOrder, placeOrder } from "./order_testing.js";

let devnet, gateway, journalDirectory, backupDirectory;
let fillCount = 0;

async function fillBid() {
  await devnet.runTerminal(1, "order place sell 0.01 BTCUSDC --price market");
  ++fillCount;
}

/** Waits for every fill so far, and returns the ids and addresses of the trades, and the incomes. */
async function listRows() {
  const trades = await waitUntil(`the gateway lists ${fillCount} trades`, async () => {
    const rows = await callUntilAnswered(gateway, "GET", "userTrades");
    return rows.length === fillCount && rows;
  });
  return {
    trades: trades.map(({ id, stealthAddress }) => ({ id, stealthAddress })),
    incomes: await callUntilAnswered(gateway, "GET", "income"),
  };
}

/** Returns the trade ids of the restored journal. */
async function checkRestore() {
  await stopProcess(gateway);
  await fillBid();
  await devnet.pruneUpdates();
  gateway = await devnet.startGateway(0);
  await listRows();
  await fillBid();
  const expected = await listRows();

  await stopProcess(gateway);
  await rm(journalDirectory, { recursive: true });
  await cp(backupDirectory, journalDirectory, { recursive: true });
  gateway = await devnet.startGateway(0);
  assert.deepEqual(await listRows(), expected);

  await fillBid();
  const ids = (await listRows()).trades.map(({ id }) => id);
  const page = await callUntilAnswered(gateway, "GET", "userTrades", { fromId: expected.trades.at(-1).id + 1 });
  assert.deepEqual(
    page.map(({ id }) => id),
    ids.slice(-1),
  );
  assert.ok(
    ids.every((id, index) => Number.isSafeInteger(id) && id > (ids[index - 1] ?? 0)),
    `${ids}`,
  );
  return ids;
}

before(async () => {
  const chainOptions = ["protocol_version=2", "parameters.governance_delay_blocks=50"];
  devnet = await GatewayDevnet.start(
    "--snapshot-blocks",
    SNAPSHOT_BLOCKS,
    ...chainOptions.flatMap((option) => ["--set-chain", option]),
  );
  gateway = await devnet.startGateway(0);
  await placeOrder(gateway, "bid", { price: "99900", quantity: "0.050" });
  await fillBid();
  await listRows();
  await stopProcess(gateway);
  journalDirectory = join(dirname(gateway.config_file), "data/journal");
  backupDirectory = join(devnet.devnet.scratchDirectory, "backup");
  await cp(journalDirectory, backupDirectory, { recursive: true });
  gateway = await devnet.startGateway(0);
});
after(() => devnet?.stop());

test("trades and incomes of version 2 keep their ids in a restored journal", async () => {
  await placeOrder(gateway, "small", { price: "99910" });
  await checkRestore();
});

test("trades and incomes of version 3 keep their ids, and the trade ids are consecutive", async () => {
  await devnet.voteWithQuorum("upgrade", "--protocol-version", 3);
  const stakingUrl = `${devnet.validators[0].http_url}/v1/staking`;
  await waitUntil("version 3 has started", async () => (await fetchJson(stakingUrl))?.protocol_version === 3);
  await placeOrder(gateway, "low", { price: "99800" });
  const ids = (await checkRestore()).slice(-3);
  assert.deepEqual(ids, [ids[0], ids[0] + 1, ids[0] + 2]);
});

test("an order that ended after the pruned updates has its true outcome", async () => {
  const { chainOrderId } = await placeOrder(gateway, "cancelled");
  await stopProcess(gateway);
  await devnet.runTerminal(0, `order modify ${chainOrderId} --size 0.02`);
  await devnet.pruneUpdates();
  await devnet.runTerminal(0, `order cancel ${chainOrderId}`);
  gateway = await devnet.startGateway(0);
  const order = await waitUntil("the query has the order", async () => {
    const reply = await gateway.call("GET", "/fapi/v1/order", { origClientOrderId: "cancelled" });
    return reply.data ?? (reply.status && reply);
  });
  assertFields(order, { status: "CANCELED", origQty: "0.020", executedQty: "0.000" });
});

test("the statement shows that a resting order filled only if its last fill is of version 3", async () => {
  assertFields(await getOrder(gateway, "bid"), { status: "FILLED", origQty: "0.050", price: "99900.0" });
  const reply = await gateway.call("GET", "/fapi/v1/order", { origClientOrderId: "small" });
  assert.equal(reply.code, -1007);
  assertFields(reply.data, { status: "UNKNOWN", origQty: null, price: null, executedQty: "0.010" });
});
