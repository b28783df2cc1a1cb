// Unmodified ccxt trades through two gateways. The tests run in order and share two accounts.
import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";

import ccxt from "ccxt";

import { waitUntil } from "../harness/devnet.js";
import { GatewayDevnet } from "./gateway_devnet.js";

const BTC = "BTC/USDC:USDC";
const ETH = "ETH/USDC:USDC";
let devnet, maker, taker, initialBalance;

// The set-up of docs/gateway.md.
async function connectExchange({ url, api_key: apiKey, api_secret: secret }) {
  const options = { fetchCurrencies: false, fetchMargins: false };
  const exchange = new ccxt.pro.binanceusdm({ apiKey, secret, options, enableRateLimit: false });
  const rewriteUrls = (urls) => {
    for (const [name, value] of Object.entries(urls)) {
      if (typeof value === "object") rewriteUrls(value);
      else urls[name] = value.replace(/^(http|ws)s:\/\/[^/]+/, url.replace("http", "$1"));
    }
  };
  rewriteUrls(exchange.urls.api);
  Object.assign(exchange.exceptions.exact, exchange.exceptions.linear.exact);
  // Only for this test: with the default of 20 minutes, ccxt's timer keeps the process alive after close().
  exchange.options.listenKeyRefreshRate = 500;
  await exchange.loadHttpProxyAgent();
  await exchange.loadMarkets();
  return exchange;
}

// Compares only the fields that `expected` has.
function assertFields(actual, expected) {
  assert.deepEqual(Object.fromEntries(Object.keys(expected).map((key) => [key, actual[key]])), expected);
}

function assertRejects(promise, errorClass, code) {
  return assert.rejects(
    promise,
    (error) => error.constructor === errorClass && error.message.includes(`"code":${code}`),
  );
}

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
  // The stream starts when the socket opens, which ccxt does not report.
  await waitUntil("the socket is open", () => Object.values(maker.clients).some((client) => client.isConnected));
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
});
