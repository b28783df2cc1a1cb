// A gateway with a new journal gives the account's earlier rows, or says that it lacks them.
import assert from "node:assert/strict";
import { rm } from "node:fs/promises";
import { dirname, join } from "node:path";
import { test } from "node:test";

import { GatewayDevnet, stopProcess } from "./gateway_devnet.js";
import { callUntilAnswered, placeOrder } from "./order_testing.js";

async function startDevnet(context, observerCount) {
  const devnet = await GatewayDevnet.start("--observers", observerCount);
  context.after(() => devnet.stop());
  await devnet.runTerminal(1, "order place sell 0.09 BTCUSDC --price 100000");
  return devnet;
}

const listRows = (gateway, name, parameters = {}) => gateway.call("GET", `/fapi/v1/${name}`, parameters);

async function readHistory(gateway) {
  const trades = await callUntilAnswered(gateway, "GET", "userTrades", { fromId: 0 });
  // G75: a recovered order may have had a trigger, or attached orders that ended without a fill.
  for (const name of ["allOrders", "allAlgoOrders"]) assert.equal((await listRows(gateway, name)).code, -1007, name);
  // A recovered order is listed at its first fill or later, and may have been placed before that.
  assert.equal((await listRows(gateway, "allOrders", { endTime: trades[0].time })).code, -1007);
  await gateway.call("POST", "/tuvalo/v1/acknowledgeOutage");
  const orders = await callUntilAnswered(gateway, "GET", "allOrders");
  return {
    trades: trades.map(({ id, time, stealthAddress }) => ({ id, time, stealthAddress })),
    orders: orders.map(({ chainOrderId, status, executedQty }) => ({ chainOrderId, status, executedQty })),
    incomes: await callUntilAnswered(gateway, "GET", "income"),
  };
}

test("a new journal reads the earlier rows from the statement, with the ids that a deleted one gave", async (context) => {
  const devnet = await startDevnet(context, 1);
  for (let count = 0; count < 2; ++count) await devnet.runTerminal(0, "order place buy 0.01 BTCUSDC --price 100000");
  let gateway = await devnet.startGateway(0);
  await callUntilAnswered(gateway, "GET", "userTrades");
  await placeOrder(gateway, "own", { price: "100000" });
  const history = await readHistory(gateway);
  assert.equal(history.trades.length, 3);
  assert.deepEqual(
    history.orders.map(({ status }) => status),
    Array(3).fill("FILLED"),
  );
  assert.deepEqual(
    history.incomes.map(({ incomeType }) => incomeType),
    ["TRANSFER", ...Array(3).fill("COMMISSION")],
  );

  await stopProcess(gateway);
  await rm(join(dirname(gateway.config_file), "data/journal"), { recursive: true });
  gateway = await devnet.startGateway(0);
  assert.deepEqual(await readHistory(gateway), history);
});

test("a new journal lists no orders as all while an earlier one without fills is unknown", async (context) => {
  const devnet = await startDevnet(context, 1);
  await devnet.runTerminal(0, "order place buy 0.01 BTCUSDC --price 99000 --id 77");
  await devnet.runTerminal(0, "order cancel 77");
  const gateway = await devnet.startGateway(0);
  assert.deepEqual(await callUntilAnswered(gateway, "GET", "userTrades"), []);
  for (const name of ["allOrders", "allAlgoOrders"])
    assert.match((await listRows(gateway, name)).msg, /other clients placed/, name);
  assert.equal((await gateway.send("GET", "/tuvalo/v1/status")).body.has_missing_orders, true);
});

test("without the statement, only a page that could have earlier rows gets -1007", async (context) => {
  const devnet = await startDevnet(context, 0);
  await devnet.runTerminal(2, "order place buy 0.01 BTCUSDC --price 100000");
  const traded = await devnet.startGateway(2);
  for (const name of ["userTrades", "income", "allOrders", "allAlgoOrders", "forceOrders"]) {
    assert.deepEqual(await callUntilAnswered(traded, "GET", name, { startTime: Date.now() + 60_000 }), [], name);
    assert.equal((await listRows(traded, name)).code, -1007, name);
  }
  await traded.call("POST", "/tuvalo/v1/acknowledgeOutage");
  assert.deepEqual(await callUntilAnswered(traded, "GET", "userTrades"), []);

  const unused = await devnet.startGateway(3);
  for (const name of ["userTrades", "allOrders", "forceOrders"])
    assert.deepEqual(await callUntilAnswered(unused, "GET", name), [], name);
  assert.deepEqual(await callUntilAnswered(unused, "GET", "income", { incomeType: "FUNDING_FEE" }), []);
  assert.equal((await listRows(unused, "income")).code, -1007);

  const candles = { symbol: "BTCUSDC", interval: "1m" };
  const [[startTime]] = await callUntilAnswered(unused, "GET", "markPriceKlines", candles);
  assert.equal((await listRows(unused, "markPriceKlines", { ...candles, startTime, limit: 1 }))[0][0], startTime);
  assert.ok(Array.isArray(await callUntilAnswered(unused, "GET", "fundingRate", { startTime: 0 })));
});
