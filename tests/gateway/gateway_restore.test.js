// A gateway is restored from a backup that predates a long outage.
import assert from "node:assert/strict";
import { cp, rm } from "node:fs/promises";
import { dirname, join } from "node:path";
import { after, before, test } from "node:test";

import { waitUntil } from "../harness/devnet.js";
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
  devnet = await GatewayDevnet.start("--snapshot-blocks", SNAPSHOT_BLOCKS);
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

test("trades and incomes keep their ids in a restored journal", async () => {
  await placeOrder(gateway, "small", { price: "99910" });
  await checkRestore();
});

test("they keep their ids through a second outage and restore, and the trade ids are consecutive", async () => {
  await placeOrder(gateway, "low", { price: "99800" });
  const ids = await checkRestore();
  assert.deepEqual(
    ids,
    ids.map((_, index) => ids[0] + index),
  );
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

test("the statement shows that a resting order filled", async () => {
  assertFields(await getOrder(gateway, "bid"), { status: "FILLED", origQty: "0.050", price: "99900.0" });
  // The backup lacks this order, and its fills do not show whether it was pegged.
  assertFields(await getOrder(gateway, "small"), { status: "FILLED", origQty: "0.010", price: null });
});
