// Gateways miss fills for longer than validators keep updates. One is paused meanwhile, and the other is stopped.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { waitUntil } from "../harness/devnet.js";
import { fetchJson } from "../harness/observations.js";
import { assertFields, connectExchange } from "./ccxt_testing.js";
import { GatewayDevnet, SNAPSHOT_BLOCKS, stopProcess } from "./gateway_devnet.js";
import { callUntilAnswered, getOrder, openUserStream, placeOrder } from "./order_testing.js";

const STOP_LOSS = { side: "SELL", type: "STOP", stopPrice: "95000", price: "94000", reduceOnly: true };
let devnet, paused, stopped, stream, observer;

before(async () => {
  devnet = await GatewayDevnet.start("--snapshot-blocks", SNAPSHOT_BLOCKS);
  paused = await devnet.startGateway(0);
  stream = await openUserStream(paused);
  stopped = await devnet.startGateway(1);
  const entry = await placeOrder(stopped, "entry", { price: "99950", quantity: "0.020" });
  await devnet.runTerminal(2, "order place sell 0.01 BTCUSDC --price market");
  await placeOrder(paused, "filled", { price: "99910" });
  await placeOrder(paused, "bid", { price: "99900", quantity: "0.100" });
  await placeOrder(paused, "ask", { side: "SELL", price: "100100", quantity: "0.100" });

  // The stop-loss reaches no validator. Their restart also closes the connections of the paused gateway.
  process.kill(paused.pid, "SIGSTOP");
  await devnet.stopValidators();
  const stopLoss = { symbol: "BTCUSDC", quantity: "0.010", newClientOrderId: "stop-loss", ...STOP_LOSS };
  assert.equal((await stopped.call("POST", "/fapi/v1/order", stopLoss)).code, -1007);
  await stopProcess(stopped);
  await devnet.startValidators();
  await devnet.waitForHeight((await devnet.getHeight()) + 50);
  // The entry's fills add up to its first size, although it is cancelled.
  await devnet.runTerminal(1, `order modify ${entry.chainOrderId} --size 0.05`);
  await devnet.runTerminal(2, "order place sell 0.01 BTCUSDC --price market");
  await devnet.runTerminal(1, `order cancel ${entry.chainOrderId}`);
  await devnet.runTerminal(2, "order place sell 0.08 BTCUSDC --price market");
  await devnet.runTerminal(2, "order place buy 0.04 BTCUSDC --price market");
  await devnet.runTerminal(3, "order place sell 0.01 ETHUSDC --price 4000");
  await devnet.runTerminal(1, "order place buy 0.02 ETHUSDC --price market");
  await devnet.runTerminal(0, "order place buy 0.01 ETHUSDC --price 3900 --id 77");
  await devnet.runTerminal(0, "order cancel 77");
  await devnet.pruneUpdates();
  await devnet.runTerminal(2, "order place buy 0.06 BTCUSDC --price market");
  [observer] = (await devnet.devnet.readNodes()).observers;
  await stopProcess(observer);
  process.kill(paused.pid, "SIGCONT");
});
after(() => devnet?.stop());

test("without the statement, what the gateway missed is an error and never a guess", async () => {
  const height = await devnet.getHeight();
  await waitUntil("the gateway is live again", async () => {
    const { body } = await paused.send("GET", "/tuvalo/v1/status");
    return body.state === "live" && body.finalized_height > height;
  });
  const openOrders = await callUntilAnswered(paused, "GET", "openOrders");
  assert.deepEqual(
    openOrders.map((order) => [order.clientOrderId, order.executedQty, order.avgPrice]),
    [["bid", "0.070", "NaN"]],
  );
  for (const origClientOrderId of ["filled", "bid", "ask"]) {
    assert.equal((await paused.call("GET", "/fapi/v1/order", { origClientOrderId })).code, -1007);
  }
  for (const path of ["userTrades", "income", "allOrders", "forceOrders"])
    assert.equal((await paused.call("GET", `/fapi/v1/${path}`)).code, -1007);
  assert.match((await paused.call("GET", "/fapi/v1/allOrders", { symbol: "ETHUSDC" })).msg, /other clients placed/);
  assert.match((await paused.call("GET", "/fapi/v1/allOrders", { symbol: "BTCUSDC" })).msg, /fills of order/);
  await waitUntil("the user stream has closed", () => stream.readyState === stream.CLOSED);
  await paused.call("POST", "/tuvalo/v1/acknowledgeOutage");
  assert.ok(Array.isArray(await callUntilAnswered(paused, "GET", "userTrades")));
});

test("ccxt lists no filled size or cost that the gateway lacks", async () => {
  const orders = await (await connectExchange(paused)).fetchOrders("BTC/USDC:USDC");
  assert.deepEqual(
    orders.map(({ clientOrderId, filled, cost, average }) => [clientOrderId, filled, cost, average]),
    [["bid", 0.07, undefined, undefined]],
  );
});

test("another client's order that began and ended in the outage is not denied", async () => {
  assert.match((await paused.call("GET", "/fapi/v1/order", { orderId: 77 })).msg, /was accepted and has ended/);
  // The chain would show the same ids if this one had been used and its gap had been closed.
  assert.equal((await paused.call("GET", "/fapi/v1/order", { orderId: 70 })).code, -1007);
});

test("the statement gives the true fills of the outage, after a restart too", async () => {
  await stopProcess(paused);
  paused = await devnet.startGateway(0);
  await devnet.startValidators();
  assertFields(await getOrder(paused, "ask"), { status: "FILLED", executedQty: "0.100", cumQuote: "10010.000000" });
  assertFields(await getOrder(paused, "bid"), { status: "PARTIALLY_FILLED", cumQuote: "6993.000000" });
  assertFields(await getOrder(paused, "filled"), {
    status: "FILLED",
    origQty: "0.010",
    price: "99910.0",
    executedQty: "0.010",
    avgPrice: "99910.00000",
  });
  const trades = await callUntilAnswered(paused, "GET", "userTrades");
  assert.deepEqual(
    trades.map(({ qty }) => qty),
    ["0.010", "0.070", "0.040", "0.060"],
  );
  const fees = await callUntilAnswered(paused, "GET", "income", { incomeType: "COMMISSION" });
  assert.deepEqual(
    fees.map(({ tradeId }) => Number(tradeId)),
    trades.map(({ id }) => id),
  );
  assert.ok(trades.slice(1).every(({ id }, index) => id > trades[index].id));
});

test("an order that expired unseen in the outage is dropped, and can be sent again", async () => {
  stopped = await devnet.startGateway(1);
  const orders = await callUntilAnswered(stopped, "GET", "allOrders", { symbol: "BTCUSDC", limit: 1 });
  assertFields(orders.at(-1), { clientOrderId: "stop-loss", stage: "dropped" });
  assertFields(await placeOrder(stopped, "stop-loss", STOP_LOSS), { status: "NEW" });
});

test("a query of a resting order that was cancelled in the outage gives its fills, and no status", async () => {
  const reply = await waitUntil("the query has the order", async () => {
    const body = await stopped.call("GET", "/fapi/v1/order", { origClientOrderId: "entry" });
    return (body.data || body.status) && body;
  });
  assert.equal(reply.code, -1007);
  assertFields(reply.data, { status: "UNKNOWN", origQty: null, executedQty: "0.020", cumQuote: "1999.000000" });
});

test("a recovered trade of another client has its order", async () => {
  const [{ orderId }] = await callUntilAnswered(stopped, "GET", "userTrades", { symbol: "ETHUSDC" });
  assert.equal((await stopped.call("GET", "/fapi/v1/allOrders", { symbol: "ETHUSDC" })).code, -1007);
  await stopped.call("POST", "/tuvalo/v1/acknowledgeOutage");
  const orders = await callUntilAnswered(stopped, "GET", "allOrders", { symbol: "ETHUSDC" });
  assert.equal(orders.length, 1);
  assertFields(orders[0], { orderId, side: "BUY", type: null, executedQty: "0.010", cumQuote: "40.000000" });
  assertFields((await connectExchange(stopped)).parseOrder(orders[0]), {
    amount: undefined,
    price: undefined,
    filled: 0.01,
    cost: 40,
  });
});

test("a gateway that reconnects in a halt does not answer from before its outage", async () => {
  await placeOrder(stopped, "missed", { price: "99990" });
  process.kill(stopped.pid, "SIGSTOP");
  await devnet.stopValidators();
  await devnet.startValidators();
  await devnet.waitForHeight((await devnet.getHeight()) + 50);
  const { height } = await devnet.runTerminal(2, "order place sell 0.01 BTCUSDC --price market");
  await devnet.pruneUpdates();
  for (const { http_url: url } of devnet.validators) {
    await waitUntil("the validator is live", async () => (await fetchJson(`${url}/v1/status`))?.state === "live");
  }
  await Promise.all(devnet.validators.slice(2).map((validator) => stopProcess(validator)));
  process.kill(stopped.pid, "SIGCONT");
  await waitUntil("the gateway has seen the halt", async () => {
    const { body } = await stopped.send("GET", "/tuvalo/v1/status");
    return body.state === "stalled" && body.finalized_height > height;
  });
  const reply = await stopped.call("GET", "/fapi/v1/order", { origClientOrderId: "missed" });
  assert.ok([-1001, -1007].includes(reply.code), JSON.stringify(reply));
});
