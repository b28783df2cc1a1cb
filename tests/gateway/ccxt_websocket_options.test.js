// ccxt's WebSocket methods send their options beside the Binance parameters to which they translate them.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { BTC, connectExchange } from "./ccxt_testing.js";
import { GatewayDevnet } from "./gateway_devnet.js";
import { BID, getOrder } from "./order_testing.js";

let devnet, gateway, exchange;

before(async () => {
  devnet = await GatewayDevnet.start("--observers", 0);
  gateway = await devnet.startGateway(0);
  await gateway.waitForState("live");
  exchange = await connectExchange(gateway);
});
after(async () => {
  await exchange?.close();
  await devnet.stop();
});

test("G47: each option of ccxt's WebSocket methods has its effect", async () => {
  const options = { clientOrderId: "maker", postOnly: true, hedged: false, selfTradePrevention: "EXPIRE_MAKER" };
  const { id } = await exchange.createOrderWs(BTC, "limit", "buy", 0.01, 99_000, options);
  assert.equal((await getOrder(gateway, "maker")).timeInForce, "GTX");
  assert.equal((await exchange.fetchOrderWs(undefined, BTC, { clientOrderId: "maker" })).id, id);
  assert.equal(
    (await exchange.editOrderWs(id, BTC, "limit", "buy", 0.02, 98_000, { clientOrderId: "maker" })).price,
    98_000,
  );
  for (const [name, price, type, stopPrice] of [
    ["stopLossPrice", 90_000.123, "STOP_MARKET", "90000.1"],
    ["takeProfitPrice", 110_000, "TAKE_PROFIT_MARKET", "110000.0"],
  ]) {
    await exchange.createOrderWs(BTC, "market", "sell", 0.01, undefined, { [name]: price, clientOrderId: name });
    const order = await getOrder(gateway, name);
    assert.deepEqual([order.type, order.stopPrice], [type, stopPrice]);
  }
});

test("G47: ccxt's options that select an endpoint are accepted", async () => {
  const { total } = await exchange.fetchBalance();
  assert.deepEqual((await exchange.fetchBalance({ useV2: true })).total, total);
  assert.deepEqual((await exchange.fetchBalanceWs({ type: "future" })).total, total);
  assert.match((await gateway.call("GET", "/fapi/v1/openOrders", { type: "LIMIT" })).msg, /Unknown parameter 'type'/);
});

test("G47: an option whose effect the other parameters lack is refused by name", async () => {
  const stop = { type: "STOP", stopPrice: "101000" };
  for (const [name, value, terms] of [
    ["postOnly", "true"],
    ["postOnly", "false", { timeInForce: "GTX" }],
    ["hedged", "true"],
    ["clientOrderId", "a"],
    ["clientOrderId", "a", { newClientOrderId: "b" }],
    ["stopLossPrice", "90000"],
    ["stopLossPrice", "90000", stop],
    ["takeProfitPrice", "101000", stop],
  ]) {
    const { msg } = await gateway.call("POST", "/fapi/v1/order", { ...BID, ...terms, [name]: value });
    assert.match(msg, RegExp(`^Unknown parameter '${name}'`));
  }
});
