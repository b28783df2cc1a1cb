// Each cancel-all ends every order of its list, and the countdown ends those of both lists.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { waitUntil } from "../harness/devnet.js";
import { GatewayDevnet } from "./gateway_devnet.js";
import { BID, callUntilAnswered, getOrder, placeOrder } from "./order_testing.js";

const { symbol } = BID;
const STOP = { type: "STOP", stopPrice: "105000" };
let devnet, gateway;

before(async () => {
  devnet = await GatewayDevnet.start();
  gateway = await devnet.startGateway(0);
});
after(() => devnet?.stop());

async function listNames(path) {
  const orders = await callUntilAnswered(gateway, "GET", path, { symbol });
  return orders.map((order) => order.clientOrderId ?? order.clientAlgoId);
}

test("allOpenOrders cancels what openOrders lists, and algoOpenOrders what openAlgoOrders lists", async () => {
  await placeOrder(gateway, "plain");
  await placeOrder(gateway, "fired", { ...STOP, stopPrice: "101000" });
  await placeOrder(gateway, "waiting", STOP);
  await devnet.setPrice(0, 1_010_000);
  await waitUntil("the stop has fired", async () => (await listNames("openOrders")).includes("fired"));
  await callUntilAnswered(gateway, "DELETE", "allOpenOrders", { symbol });
  assert.deepEqual([await listNames("openOrders"), await listNames("openAlgoOrders")], [[], ["waiting"]]);
  await placeOrder(gateway, "later");
  await callUntilAnswered(gateway, "DELETE", "algoOpenOrders", { symbol });
  assert.deepEqual([await listNames("openOrders"), await listNames("openAlgoOrders")], [["later"], []]);
});

test("the countdown cancels algo orders too", async () => {
  await placeOrder(gateway, "quote");
  await placeOrder(gateway, "stop", STOP);
  await callUntilAnswered(gateway, "POST", "countdownCancelAll", { symbol, countdownTime: 100 });
  await waitUntil("the countdown has expired", async () => (await listNames("openOrders")).length === 0);
  assert.deepEqual(await listNames("openAlgoOrders"), []);
  const { status, reason } = await getOrder(gateway, "stop");
  assert.deepEqual([status, reason], ["CANCELED", "dead_man_switch"]);
});
