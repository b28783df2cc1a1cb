// The archive of ended orders through kills, and when it is restored from another backup than its journal.
import assert from "node:assert/strict";
import { cp, rm } from "node:fs/promises";
import { dirname, join } from "node:path";
import { after, before, test } from "node:test";

import { waitUntil } from "../harness/devnet.js";
import { GatewayDevnet, SNAPSHOT_BLOCKS, stopProcess } from "./gateway_devnet.js";
import { BID, callUntilAnswered } from "./order_testing.js";
import { SharedGateway } from "./shared_gateway.js";

let devnet, gateway, journalDirectory;
let orderCount = 0;
const getBackupPath = (name, path = "") => join(devnet.devnet.scratchDirectory, name, path);

async function endOrders(count) {
  const order = { ...BID, timeInForce: "IOC" };
  const batch = { batchOrders: JSON.stringify(Array(200).fill(order)), newOrderRespType: "RESULT" };
  for (const endCount = orderCount + count; orderCount < endCount;) {
    const rows = await callUntilAnswered(gateway, "POST", "batchOrders", batch);
    orderCount += rows.filter(({ reason }) => reason === "immediate_or_cancel").length;
  }
}

async function stopAndBackUp(name) {
  await stopProcess(gateway);
  await cp(journalDirectory, getBackupPath(name), { recursive: true });
}

async function restore(journalName, archiveName) {
  const archiveDirectory = join(journalDirectory, "used-ids");
  await rm(journalDirectory, { recursive: true });
  await cp(getBackupPath(journalName), journalDirectory, { recursive: true });
  await rm(archiveDirectory, { recursive: true, force: true });
  await cp(getBackupPath(archiveName, "used-ids"), archiveDirectory, { recursive: true });
}

async function listAllOrders() {
  const orders = [];
  for (;;) {
    const orderId = (orders.at(-1)?.orderId ?? 0) + 1;
    const page = await callUntilAnswered(gateway, "GET", "allOrders", { orderId, limit: 1_500 });
    if (page.length === 0) return orders;
    orders.push(...page);
  }
}

before(async () => {
  devnet = await GatewayDevnet.start("--snapshot-blocks", SNAPSHOT_BLOCKS);
  gateway = await devnet.startGateway(0);
  journalDirectory = join(dirname(gateway.config_file), "data/journal");
  await endOrders(3_000);
  await stopAndBackUp("older");
  gateway = await devnet.startGateway(0);
  await endOrders(3_000);
  await stopAndBackUp("newer");
});
after(() => devnet?.stop());

test("an older journal lists every order once, and rewrites the archive's later batches", async () => {
  await restore("older", "newer");
  gateway = await devnet.startGateway(0);
  await endOrders(3_000);
  const accepted = (await listAllOrders()).filter(({ reason }) => reason === "immediate_or_cancel");
  assert.equal(new Set(accepted.map(({ chainOrderId }) => chainOrderId)).size, accepted.length);
  assert.ok(accepted.length >= orderCount);
  await stopAndBackUp("rewritten");
});

test("a journal refuses an archive that lacks its batches, or has others", async () => {
  await restore("newer", "older");
  await assert.rejects(devnet.startGateway(0), /lacks batch/);
  await restore("newer", "rewritten");
  await assert.rejects(devnet.startGateway(0), /another copy of the journal/);
});

test("after an outage, an older journal does not list its orders as all", async () => {
  await devnet.pruneUpdates();
  await restore("older", "rewritten");
  gateway = await devnet.startGateway(0);
  const reply = await waitUntil("the gateway answers", async () => {
    const body = await gateway.call("GET", "/fapi/v1/allOrders");
    return body.code !== -1001 && body;
  });
  assert.equal(reply.code, -1007);
});

test("a hosted account keeps its archive through kills and a reload, and no other account reads it", async (context) => {
  const shared = await SharedGateway.create(devnet.devnet);
  await Promise.all([shared.addTrader("busy", 1), shared.addTrader("other", 2)]);
  await shared.start();
  context.after(() => shared.stop());
  orderCount = 0;
  for (let killCount = 0; killCount < 3; ++killCount) {
    gateway = await shared.connectTo("busy");
    await endOrders(4_000);
    await shared.stop("SIGKILL");
    await shared.start();
  }
  await shared.connectTo("busy");
  await shared.removeAccount("busy");
  await shared.addTrader("busy", 1);
  gateway = await shared.connectTo("busy");
  const accepted = (await listAllOrders()).filter(({ reason }) => reason === "immediate_or_cancel");
  assert.equal(new Set(accepted.map(({ chainOrderId }) => chainOrderId)).size, accepted.length);
  assert.ok(accepted.length >= orderCount);

  const { orderId, chainOrderId, clientOrderId } = accepted[0];
  const retry = { ...BID, newClientOrderId: clientOrderId };
  assert.equal((await callUntilAnswered(gateway, "POST", "order", retry)).code, -4116);
  gateway = await shared.connectTo("other");
  assert.deepEqual(await listAllOrders(), []);
  for (const reference of [{ orderId }, { orderId: chainOrderId }, { origClientOrderId: clientOrderId }])
    assert.ok((await gateway.call("GET", "/fapi/v1/order", reference)).code < 0);
});
