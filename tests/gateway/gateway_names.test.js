// A client order id executes at most once, after both the chain and the gateway's list of orders have forgotten it.
import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { rm } from "node:fs/promises";
import { dirname, join } from "node:path";
import { after, before, test } from "node:test";

import { waitUntil } from "../harness/devnet.js";
import { GatewayDevnet, stopProcess } from "./gateway_devnet.js";
import { BID, callUntilAnswered, placeOrder } from "./order_testing.js";

const ENTRY = { ...BID, price: "100000", newClientOrderId: "entry", newOrderRespType: "RESULT" };
// More than the gateway's 100,000 orders and one batch of its archive.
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
