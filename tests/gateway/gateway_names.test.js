// A client order id executes at most once, after the chain has forgotten it and the gateway has archived its order.
import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { rm } from "node:fs/promises";
import { dirname, join } from "node:path";
import { after, before, test } from "node:test";

import { waitUntil } from "../harness/devnet.js";
import { GatewayDevnet, stopProcess } from "./gateway_devnet.js";
import { BID, callUntilAnswered, getOrder, placeOrder } from "./order_testing.js";

const ENTRY = { ...BID, price: "100000", newClientOrderId: "entry", newOrderRespType: "RESULT" };
// More than the 100,000 orders that release 0.5.0 kept.
const LATER_ORDER_COUNT = 109_000;
let devnet, gateway, journalDirectory;

before(async () => {
  devnet = await GatewayDevnet.start();
  gateway = await devnet.startGateway(0);
  journalDirectory = join(dirname(gateway.config_file), "data/journal");
  await devnet.runTerminal(1, "order place sell 0.1 BTCUSDC --price 100000");
  assert.equal((await placeOrder(gateway, "entry", ENTRY)).status, "FILLED");
  const batch = {
    batchOrders: JSON.stringify(Array(200).fill({ ...BID, timeInForce: "IOC" })),
    newOrderRespType: "RESULT",
  };
  let acceptedCount = 0;
  const sendBatches = async () => {
    while (acceptedCount < LATER_ORDER_COUNT) {
      const rows = await callUntilAnswered(gateway, "POST", "batchOrders", batch);
      acceptedCount += rows.filter(({ reason }) => reason === "immediate_or_cancel").length;
    }
  };
  await Promise.all(Array.from({ length: 5 }, sendBatches));
});
after(() => devnet?.stop());

test("the name of a forgotten order stays taken, after a restart too", async () => {
  assert.equal((await callUntilAnswered(gateway, "POST", "order", ENTRY)).code, -4116);
  await waitUntil("the archive exists", () => existsSync(join(journalDirectory, "used-ids")));
  await stopProcess(gateway, "SIGKILL");
  gateway = await devnet.startGateway(0);
  assert.equal((await callUntilAnswered(gateway, "POST", "order", ENTRY)).code, -4116);
  assert.equal((await placeOrder(gateway, "unused")).status, "NEW");
});

test("an archived order and its trade are found, and paging lists every order once", async () => {
  const entry = await getOrder(gateway, "entry");
  assert.equal(entry.status, "FILLED");
  for (const orderId of [entry.orderId, entry.chainOrderId]) {
    assert.deepEqual(await callUntilAnswered(gateway, "GET", "order", { orderId }), entry);
    assert.equal((await callUntilAnswered(gateway, "GET", "userTrades", { orderId }))[0].qty, "0.010");
  }
  const names = [];
  for (let orderId = 1, page; page?.length !== 0; orderId = page.at(-1)?.orderId + 1) {
    page = await callUntilAnswered(gateway, "GET", "allOrders", { orderId, limit: 1_500 });
    names.push(...page.map(({ clientOrderId }) => clientOrderId));
  }
  assert.deepEqual([names[0], names.at(-1), new Set(names).size], ["entry", "unused", names.length]);
  assert.ok(names.length >= LATER_ORDER_COUNT + 2);
});

test("a new journal sends no named order until the trader acknowledges that the chain has forgotten ids", async () => {
  await stopProcess(gateway);
  await rm(journalDirectory, { recursive: true });
  // The statement would reveal the order, since it filled.
  await stopProcess((await devnet.devnet.readNodes()).observers[0]);
  gateway = await devnet.startGateway(0);
  const reply = await waitUntil("the order is answered", async () => {
    const body = await gateway.call("POST", "/fapi/v1/order", ENTRY);
    return body.code !== -1001 && body;
  });
  assert.equal(reply.code, -1007);
  assert.match(reply.msg, /acknowledgeOutage/);
  assert.equal((await devnet.runTerminal(0, "positions")).positions[0].size, "0.010");
  await gateway.call("POST", "/tuvalo/v1/acknowledgeOutage");
  assert.equal((await placeOrder(gateway, "later")).status, "NEW");
});
