// Gateways miss fills for longer than validators keep updates. One is paused meanwhile, and the other is stopped.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { waitUntil } from "../harness/devnet.js";
import { assertFields, connectExchange } from "./ccxt_testing.js";
import { GatewayDevnet, SNAPSHOT_BLOCKS, stopProcess } from "./gateway_devnet.js";
import { callUntilAnswered, getOrder, openUserStream, placeOrder } from "./order_testing.js";

const STOP_LOSS = { side: "SELL", type: "STOP", stopPrice: "95000", price: "94000", reduceOnly: true };
let devnet, paused, stream, observer;

before(async () => {
  devnet = await GatewayDevnet.start("--snapshot-blocks", SNAPSHOT_BLOCKS);
  paused = await devnet.startGateway(0);
  stream = await openUserStream(paused);
  const stopped = await devnet.startGateway(1);
  await placeOrder(stopped, "entry", { price: "99950", quantity: "0.020" });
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
  await devnet.runTerminal(2, "order place sell 0.09 BTCUSDC --price market");
  await devnet.runTerminal(2, "order place buy 0.04 BTCUSDC --price market");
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
    [["bid", "0.070", null]],
  );
  for (const origClientOrderId of ["filled", "bid", "ask"]) {
    assert.equal((await paused.call("GET", "/fapi/v1/order", { origClientOrderId })).code, -1007);
  }
  for (const path of ["userTrades", "income"]) assert.equal((await paused.call("GET", `/fapi/v1/${path}`)).code, -1007);
  await waitUntil("the user stream has closed", () => stream.readyState === stream.CLOSED);
  await paused.call("POST", "/tuvalo/v1/acknowledgeOutage");
  assert.ok(Array.isArray(await callUntilAnswered(paused, "GET", "userTrades")));
});

test("known issue G30: ccxt reads an unknown filled size in a list as zero", async () => {
  const exchange = await connectExchange(paused);
  const rows = await callUntilAnswered(paused, "GET", "allOrders");
  const { filled } = exchange.parseOrder(rows.find(({ clientOrderId }) => clientOrderId === "filled"));
  assert.throws(() => assert.notEqual(filled, 0, "G30: an order that filled has filled 0"), /G30: /);
});

test("the statement gives the true fills of the outage, after a restart too", async () => {
  await stopProcess(paused);
  paused = await devnet.startGateway(0);
  await devnet.startValidators();
  assertFields(await getOrder(paused, "ask"), { status: "FILLED", executedQty: "0.100", cumQuote: "10010.000000" });
  assertFields(await getOrder(paused, "bid"), { status: "PARTIALLY_FILLED", cumQuote: "6993.000000" });
  assertFields(await getOrder(paused, "filled"), { status: "FILLED", executedQty: "0.010", avgPrice: "99910.00000" });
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
  const gateway = await devnet.startGateway(1);
  const orders = await callUntilAnswered(gateway, "GET", "allOrders");
  assertFields(orders.at(-1), { clientOrderId: "stop-loss", stage: "dropped" });
  assertFields(await placeOrder(gateway, "stop-loss", STOP_LOSS), { status: "NEW" });
});
