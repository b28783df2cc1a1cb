// No parameter of a request to the gateway is silently ignored.
import assert from "node:assert/strict";
import { once } from "node:events";
import { after, before, test } from "node:test";

import WebSocket from "ws";

import { GatewayDevnet } from "./gateway_devnet.js";

const order = { symbol: "BTCUSDC", side: "BUY", type: "LIMIT", quantity: "0.01", price: "99000" };
let devnet, gateway;

before(async () => {
  devnet = await GatewayDevnet.start();
  gateway = await devnet.startGateway(0);
});
after(() => devnet?.stop());

function assertError({ code, msg }, expectedCode, pattern) {
  assert.equal(code, expectedCode, msg);
  assert.match(msg, pattern);
}

test("C56: an unknown, conflicting or mistyped parameter is refused by name, and nothing is sent", async () => {
  const stop = { ...order, type: "STOP", stopPrice: "101000" };
  const cases = [
    ["POST order", { ...order, postOnly: true }, -1103, /'postOnly'.*timeInForce/],
    ["POST order", { ...order, reduce_only: true }, -1103, /'reduce_only'/],
    ["POST order", { ...order, maxSlippageBps: 5 }, -1130, /'maxSlippageBps'/],
    ["POST order", { ...order, priceProtect: "yes" }, -1130, /'priceProtect'/],
    ["POST order", { ...stop, triggerPrice: "102000" }, -1130, /'stopPrice' and 'triggerPrice' differ/],
    ["POST batchOrders", { batchOrders: JSON.stringify([order]), reduceOnly: true }, -1103, /'reduceOnly'/],
    ["POST batchOrders", { batchOrders: '[{"side":"BUY","side":"SELL"}]' }, -1101, /repeats a key/],
    ["DELETE allOpenOrders", { symbol: "BTCUSDC", side: "BUY" }, -1103, /'side'/],
    ["DELETE batchOrders", { symbol: "BTCUSDC", orderIdList: "[1]", origClientOrderIdList: '["a"]' }, -1130, /differ/],
    ["POST positionMargin", { symbol: "BTCUSDC", amount: 1, type: 1, positionSide: "LONG" }, -4061, /BOTH/],
    ["GET userTrades", { since: 1 }, -1103, /'since'/],
    ["GET income", { incomeType: "FUNDING" }, -1130, /'incomeType'/],
    ["GET time", { zone: "UTC" }, -1103, /'zone'.*none/],
  ];
  for (const [route, parameters, code, pattern] of cases) {
    const [method, name] = route.split(" ");
    assertError(await gateway.call(method, `/fapi/v1/${name}`, parameters), code, pattern);
  }
  const batchOrders = JSON.stringify([{ ...order, postOnly: true }]);
  assertError((await gateway.call("POST", "/fapi/v1/batchOrders", { batchOrders }))[0], -1103, /'postOnly'/);
  assertError((await gateway.send("GET", "/stream?stream=btcusdc@markPrice")).body, -1103, /'stream'/);
  assertError((await gateway.send("GET", "/private/ws?events=ORDER_UPDATE")).body, -1130, /'ORDER_UPDATE'/);
  assert.deepEqual(await gateway.call("GET", "/tuvalo/v1/orders"), []);
});

test("C56: the WebSocket API refuses an unknown parameter or field", async (context) => {
  const socket = new WebSocket(`${gateway.url.replace("http", "ws")}/ws-fapi/v1?returnRateLimits=false`);
  context.after(() => socket.terminate());
  await once(socket, "open");
  const requests = {
    zone: { method: "time", params: { zone: "UTC" } },
    parameters: { method: "time", parameters: {} },
  };
  for (const [name, request] of Object.entries(requests)) {
    socket.send(JSON.stringify({ id: 1, ...request }));
    assertError(JSON.parse((await once(socket, "message"))[0]).error, -1103, RegExp(`'${name}'`));
  }
});

test("C56: a cancel whose id and client order id name different orders is refused", async () => {
  const placeOrder = (newClientOrderId) =>
    gateway.call("POST", "/fapi/v1/order", {
      ...order,
      newClientOrderId,
      newOrderRespType: "RESULT",
      workingType: "CONTRACT_PRICE",
    });
  const [{ orderId }] = [await placeOrder("first"), await placeOrder("second")];
  const cancelOrder = (origClientOrderId) =>
    gateway.call("DELETE", "/fapi/v1/order", { symbol: "BTCUSDC", orderId, origClientOrderId });
  assertError(await cancelOrder("second"), -1130, /different orders/);
  assert.equal((await cancelOrder("first")).status, "CANCELED");
});
