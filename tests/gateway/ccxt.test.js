// Unmodified ccxt trades through two gateways. The tests run in order and share two accounts.
import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";

import ccxt from "ccxt";

import { PRECONFIRM } from "../../examples/ccxt/connect.js";
import { waitUntil } from "../harness/devnet.js";
import { assertFields, assertRejects, BTC, connectExchange, ETH, waitForUserStream } from "./ccxt_testing.js";
import { GatewayDevnet } from "./gateway_devnet.js";

let devnet, maker, taker, initialBalance;

async function fetchOpenIds(exchange, symbol, parameters) {
  return (await exchange.fetchOpenOrders(symbol, undefined, undefined, parameters)).map((order) => order.id);
}

async function readMarkets() {
  assert.deepEqual(maker.symbols, [BTC, ETH]);
  const market = maker.market(BTC);
  assertFields(market, { id: "BTCUSDC", swap: true, linear: true, active: true, settle: "USDC" });
  assertFields(market.precision, { price: 0.1, amount: 0.001 });
  assert.equal(market.limits.cost.min, 10);
  const startTime = Date.now();
  assert.ok((await maker.fetchTime()) >= startTime);
  assertFields(await maker.fetchFundingRate(BTC), {
    symbol: BTC,
    markPrice: 100_000,
    indexPrice: 100_000,
    interval: "1h",
  });
  assertFields((await maker.fetchLeverageTiers())[BTC][0], { maxLeverage: 20, maintenanceMarginRate: 0.025 });
  const { USDC: balance } = await maker.fetchBalance();
  assert.ok(balance.total > 0);
  assertFields(balance, { free: balance.total, used: 0 });
  initialBalance = balance.total;
}

async function changeOneOrder() {
  const order = await maker.createOrder(BTC, "limit", "buy", 0.01, 99_000.5, {
    clientOrderId: "first",
    postOnly: true,
  });
  const expected = { id: order.id, clientOrderId: "first", symbol: BTC, status: "open", type: "limit", side: "buy" };
  assertFields(order, { ...expected, price: 99_000.5, amount: 0.01, filled: 0, postOnly: true });
  assertFields(await maker.editOrder(order.id, BTC, "limit", "buy", 0.02, 98_000), {
    ...expected,
    price: 98_000,
    amount: 0.02,
  });
  assertFields(await maker.fetchOrder(order.id, BTC), { ...expected, remaining: 0.02 });
  assertFields(await maker.fetchOrder(undefined, BTC, { clientOrderId: "first" }), expected);
  assert.deepEqual(await fetchOpenIds(maker, BTC), [order.id]);
  assert.deepEqual(await fetchOpenIds(maker, ETH), []);
  assert.equal((await maker.fetchBalance()).USDC.used, 100);
  assertFields(await maker.cancelOrder(order.id, BTC), { id: order.id, status: "canceled" });
  await assertRejects(maker.cancelOrder(order.id, BTC), ccxt.OrderNotFound, -2011);
  await assertRejects(maker.editOrder(order.id, BTC, "limit", "buy", 0.02, 98_000), ccxt.OrderNotFound, -2013);
}

async function changeBatches() {
  const makeOrder = (price) => ({ symbol: BTC, type: "limit", side: "buy", amount: 0.01, price });
  const orders = await maker.createOrders([97_000, 96_000, 200_000, 95_000].map(makeOrder));
  const open = orders.filter((order) => order.status === "open");
  assert.deepEqual(open.map((order) => order.price).sort(), [95_000, 96_000, 97_000]);
  assert.equal(orders.find((order) => order.status === "rejected").info.code, -4131);
  const cancelled = [
    ...(await maker.cancelOrders([open[0].id], BTC)),
    ...(await maker.cancelOrders(undefined, BTC, { clientOrderIds: [open[1].clientOrderId] })),
  ];
  assert.deepEqual(
    cancelled.map((order) => order.status),
    ["canceled", "canceled"],
  );
  assert.deepEqual(await fetchOpenIds(maker, BTC), [open[2].id]);
  await maker.cancelAllOrders(BTC);
  assert.deepEqual(await fetchOpenIds(maker, BTC), []);
}

async function tradeAndWatch() {
  const watchedOrders = [];
  const watched = { trades: maker.watchMyTrades(BTC), orders: maker.watchOrders(BTC) };
  await waitForUserStream(maker);
  const balanceUpdate = maker.watchBalance();
  const resting = await maker.createOrder(BTC, "limit", "sell", 0.03, 100_100);
  watchedOrders.push({ ...(await watched.orders)[0] });
  const nextOrders = maker.watchOrders(BTC);

  const order = await taker.createOrder(BTC, "market", "buy", 0.01);
  assertFields(order, { status: "closed", type: "market", filled: 0.01, average: 100_100, cost: 1001 });
  watchedOrders.push((await nextOrders)[0]);
  assertFields(watchedOrders[0], { id: resting.id, status: "open", filled: 0, amount: 0.03 });
  assertFields(watchedOrders[1], { id: resting.id, status: "open", filled: 0.01, remaining: 0.02, average: 100_100 });
  const makerTrade = {
    order: resting.id,
    side: "sell",
    takerOrMaker: "maker",
    price: 100_100,
    amount: 0.01,
    cost: 1001,
  };
  assertFields((await watched.trades)[0], { ...makerTrade, fee: { cost: 0.15015, currency: "USDC" } });
  assertFields((await maker.fetchMyTrades(BTC))[0], makerTrade);
  assert.equal((await balanceUpdate).USDC.total, initialBalance - 0.15015);

  const [takerTrade] = await taker.fetchMyTrades(BTC);
  assertFields(takerTrade, {
    order: order.id,
    side: "buy",
    takerOrMaker: "taker",
    fee: { cost: 0.45045, currency: "USDC" },
  });
  assert.match(takerTrade.info.stealthAddress, /^[0-9a-f]{64}$/);
  const position = {
    symbol: BTC,
    contracts: 0.01,
    entryPrice: 100_100,
    markPrice: 100_000,
    notional: 1000,
    marginMode: "cross",
  };
  assertFields((await taker.fetchPositions())[0], { ...position, side: "long", unrealizedPnl: -1 });
  assertFields((await maker.fetchPositions([BTC]))[0], { ...position, side: "short", unrealizedPnl: 1 });
  assert.equal((await taker.fetchBalance()).USDC.total, initialBalance - 1.45045);
}

async function throwErrorClasses() {
  const buy = (amount, price, parameters) => taker.createOrder(BTC, "limit", "buy", amount, price, parameters);
  await assertRejects(buy(0.01, 100_100, { postOnly: true }), ccxt.OrderNotFillable, -5022);
  await assertRejects(buy(1, 100_100, { timeInForce: "FOK" }), ccxt.OrderNotFillable, -5021);
  await assertRejects(buy(Math.ceil(initialBalance / 1000), 99_000), ccxt.InsufficientFunds, -2019);
  await assertRejects(buy(0.01, 99_000, { reduceOnly: true }), ccxt.InvalidOrder, -2022);
  await assertRejects(taker.createOrder(ETH, "limit", "buy", 0.001, 4000), ccxt.InvalidOrder, -4164);
  await assertRejects(taker.fetchOrder("1", BTC), ccxt.OrderNotFound, -2013);
  await assertRejects(taker.fetchOrderBook(BTC), ccxt.BadRequest, -1020);
  await assert.rejects(taker.fetchTrades(BTC), /book is private/);
  assertFields(await buy(0.01, 99_000, { timeInForce: "IOC", clientOrderId: "once" }), {
    status: "expired",
    filled: 0,
  });
  await assertRejects(buy(0.01, 99_000, { clientOrderId: "once" }), ccxt.InvalidOrder, -4116);

  const gateway = await devnet.startGateway(1);
  const wrongSecret = await connectExchange({ ...gateway, api_secret: "wrong" });
  await assertRejects(wrongSecret.fetchBalance(), ccxt.AuthenticationError, -1022);
  const wrongKey = await connectExchange({ ...gateway, api_key: "wrong" });
  await assertRejects(wrongKey.fetchBalance(), ccxt.AuthenticationError, -2015);
  await assertRejects(taker.fetchBalance({ timestamp: 1 }), ccxt.InvalidNonce, -1021);
}

async function useTriggerOrders() {
  const trigger = { trigger: true };
  const sell = (parameters) =>
    taker.createOrder(BTC, "market", "sell", 0.01, undefined, { reduceOnly: true, ...parameters });
  await assertRejects(sell({ triggerPrice: 101_000 }), ccxt.OrderImmediatelyFillable, -2021);
  const takeProfit = await sell({ takeProfitPrice: 105_000 });
  assertFields(takeProfit, { status: "open", takeProfitPrice: 105_000, amount: 0.01 });
  const stopLimit = await taker.createOrder(BTC, "limit", "sell", 0.01, 94_000, { triggerPrice: 95_000 });
  await taker.cancelAllOrders(BTC);
  assert.deepEqual(await fetchOpenIds(taker, BTC, trigger), [takeProfit.id, stopLimit.id]);
  assert.deepEqual(await fetchOpenIds(taker, BTC), []);
  assertFields(await taker.cancelOrder(takeProfit.id, BTC, trigger), { status: "canceled" });
  await taker.cancelAllOrders(BTC, trigger);
  assert.deepEqual(await fetchOpenIds(taker, BTC, trigger), []);

  await maker.createOrder(BTC, "limit", "buy", 0.01, 98_900);
  const stop = await sell({ triggerPrice: 99_500 });
  await devnet.setPrice(0, 990_000);
  await waitUntil(
    "the stop has filled",
    async () => (await taker.fetchOrder(stop.id, BTC, trigger)).status === "closed",
  );
  assertFields(await taker.fetchOrder(stop.id, BTC), { status: "closed", filled: 0.01, average: 98_900 });
  assert.deepEqual(await taker.fetchPositions(), []);
}

async function changeSettings() {
  assertFields(await taker.setLeverage(5, ETH), { symbol: "ETHUSDC", leverage: 5 });
  await assertRejects(taker.setLeverage(21, ETH), ccxt.BadRequest, -4028);
  await taker.setMarginMode("isolated", ETH);
  await maker.createOrder(ETH, "limit", "sell", 1, 4000);
  await taker.createOrder(ETH, "limit", "buy", 1, 4000);
  await taker.addMargin(ETH, 100);
  assertFields((await taker.fetchPositions([ETH]))[0], { marginMode: "isolated", leverage: 5, collateral: 900 });
  await assertRejects(taker.setMarginMode("cross", ETH), ccxt.OperationRejected, -4048);

  assert.equal((await fetchOpenIds(maker, BTC)).length, 1);
  await maker.fapiPrivatePostCountdownCancelAll({ symbol: "BTCUSDC", countdownTime: 200 });
  await waitUntil("the switch has fired", async () => (await fetchOpenIds(maker, BTC)).length === 0);
  // Otherwise orders are refused for 40 blocks, which a later test can fall within.
  await maker.fapiPrivatePostCountdownCancelAll({ symbol: "BTCUSDC", countdownTime: 0 });
  assert.ok((await maker.fapiPrivatePutListenKey()).listenKey);
}

async function showStatement() {
  const gateway = await devnet.startGateway(1);
  const addresses = (await gateway.call("GET", "/fapi/v1/userTrades")).map((trade) => trade.stealthAddress);
  const fills = await waitUntil("the observer has three fills", async () => {
    const entries = (await gateway.call("GET", "/tuvalo/v1/statement")).filter((entry) => entry.kind === "fill");
    return entries.length === 3 && entries;
  });
  assert.deepEqual(
    fills.map((entry) => entry.stealth_address),
    addresses,
  );
}

async function readSettingsAndIncome() {
  assertFields(await taker.fetchLeverage(ETH), { marginMode: "isolated", longLeverage: 5 });
  const unused = await connectExchange(await devnet.startGateway(2));
  assertFields(await unused.fetchLeverage(ETH), { marginMode: "cross", longLeverage: 20 });
  assertFields(await taker.fetchMarginMode(ETH), { symbol: ETH, marginMode: "isolated" });
  assertFields((await taker.fetchTradingFees())[BTC], { maker: 0.00015, taker: 0.00045 });
  assert.deepEqual(Object.keys(await ccxt.binanceusdm.prototype.fetchTradingFees.call(taker)), [BTC, ETH]);
  await taker.setPositionMode(false);
  await assert.rejects(taker.setPositionMode(true), /no hedge mode/);

  const changes = (await taker.fetchLedger())
    .filter((entry) => entry.type !== "transfer")
    .map((entry) => Number(entry.info.income));
  const { totalWalletBalance } = (await taker.fetchBalance()).info;
  assert.equal(
    changes.reduce((sum, change) => sum + change, initialBalance).toFixed(4),
    Number(totalWalletBalance).toFixed(4),
  );
  // Funding settles only at a full hour.
  assert.deepEqual(await unused.fetchFundingHistory(BTC), []);
  assert.ok((await taker.fetchFundingRateHistory(BTC)).length <= 1);
}

async function nameLimits() {
  await assert.rejects(taker.setLeverage(21, BTC), /from 1 to 20\./);
  await assert.rejects(taker.createOrder(ETH, "limit", "buy", 0.001, 4000), /at least 10 USDC/);
  await assert.rejects(taker.createOrder(ETH, "limit", "buy", 1, 5000), /at most 10% above the mark/);
}

async function readMarkPrices() {
  const { markPrice } = await maker.fetchFundingRate(BTC);
  assertFields(await maker.watchMarkPrice(BTC), { symbol: BTC, markPrice });
  assert.deepEqual(Object.keys(await maker.watchMarkPrices()), [BTC, ETH]);
  const candles = await maker.fetchMarkOHLCV(BTC, "1m");
  assert.deepEqual([candles[0][1], candles.at(-1)[4]], [100_000, 99_000]);
  assert.equal((await maker.watchOHLCV(BTC, "1h", undefined, 1, { channel: "markPriceKline" }))[0][4], 99_000);
}

// An outcome can arrive without a pre-confirmation, so each path gets several attempts.
async function answerAtPreconfirmation() {
  for (const suffix of ["", "Ws"]) {
    const [placed, edited, cancelled] = await waitUntil("three replies are pre-confirmations", async () => {
      const replies = [await maker[`createOrder${suffix}`](BTC, "limit", "buy", 0.01, 95_000, PRECONFIRM)];
      const { id } = replies[0];
      replies.push(await maker[`editOrder${suffix}`](id, BTC, "limit", "buy", 0.02, 94_000, PRECONFIRM));
      replies.push(await maker[`cancelOrder${suffix}`](id, BTC, PRECONFIRM));
      await waitUntil(
        "the order is cancelled",
        async () => (await maker[`fetchOrder${suffix}`](id, BTC)).status === "canceled",
      );
      return replies.every((reply) => reply.info.stage === "preconfirmed") && replies;
    });
    assert.deepEqual([placed.status, edited.price, cancelled.status], ["open", 94_000, "canceling"]);
  }
}

async function useWebSocketApi(context) {
  assert.equal((await maker.fetchBalanceWs()).USDC.total, (await maker.fetchBalance()).USDC.total);
  assertFields((await maker.fetchPositionsWs([ETH]))[0], { side: "short", contracts: 1 });
  await assertRejects(maker.cancelOrderWs("1", BTC), ccxt.OrderNotFound, -2011);
  const stop = await maker.createOrderWs(BTC, "market", "sell", 0.01, undefined, { triggerPrice: 90_000 });
  assertFields(await maker.cancelOrderWs(stop.id, BTC, { trigger: true }), { status: "canceled" });
  const gateway = await devnet.startGateway(0);
  for (const [changes, code] of [
    [{ api_secret: "wrong" }, -1022],
    [{ api_key: "wrong" }, -2015],
  ]) {
    const exchange = await connectExchange({ ...gateway, ...changes });
    context.after(() => exchange.close());
    await assertRejects(exchange.createOrderWs(BTC, "limit", "buy", 0.01, 95_000), ccxt.AuthenticationError, code);
  }
}

describe("ccxt binanceusdm", () => {
  before(async () => {
    devnet = await GatewayDevnet.start("--observers", 1);
    maker = await connectExchange(await devnet.startGateway(0));
    taker = await connectExchange(await devnet.startGateway(1));
  });
  after(async () => {
    await maker?.close();
    await devnet?.stop();
  });
  it("reads markets, funding, tiers and the balance", readMarkets);
  it("creates, edits, fetches and cancels an order", changeOneOrder);
  it("creates and cancels batches", changeBatches);
  it("trades, and watches orders, trades and the balance", tradeAndWatch);
  it("throws the error classes that Binance causes", throwErrorClasses);
  it("places, cancels and fires trigger orders", useTriggerOrders);
  it("sets leverage, margin mode and the dead-man switch", changeSettings);
  it("finds each trade in the statement", showStatement);
  it("reads leverage, margin mode, fees and income", readSettingsAndIncome);
  it("names the broken limit in a refusal", nameLimits);
  it("reads and watches mark prices and their candles", readMarkPrices);
  it("answers orders, modifies and cancels at the pre-confirmation", answerAtPreconfirmation);
  it("reads, trades and authenticates over the WebSocket API", useWebSocketApi);
});
