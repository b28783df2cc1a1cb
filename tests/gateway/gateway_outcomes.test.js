// What a bot concludes from a reply is what happened, through races, halts and liquidations.
import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";

import ccxt from "ccxt";

import { PRECONFIRM } from "../../examples/ccxt/connect.js";
import { runTuvalo, waitUntil } from "../harness/devnet.js";
import { assertFields, assertRejects, BTC, connectExchange, ETH, waitForUserStream } from "./ccxt_testing.js";
import { GatewayDevnet } from "./gateway_devnet.js";

let devnet, gateway, trader, other;

async function pageThroughOrders() {
  const terminalOptions = ["--devnet", devnet.devnet.directory, "--trader", 0];
  const prices = [3900, 3901, 3902, 3903];
  const seenPrices = [];
  let cursor = 0;
  for (const price of prices) {
    if (price % 2 === 0) await trader.createOrder(ETH, "limit", "buy", 0.01, price);
    else await runTuvalo("order", "place", "buy", "0.01", "ETHUSDC", "--price", price, ...terminalOptions);
    const fetchNext = async () => (await trader.fetchOrders(ETH, undefined, undefined, { orderId: cursor }))[0];
    const order = await waitUntil("the next page has an order", fetchNext, 20_000);
    seenPrices.push(order.price);
    cursor = Number(order.id) + 1;
    assertFields(await trader.cancelOrder(order.id, ETH), { status: "canceled" });
  }
  assert.deepEqual(seenPrices, prices);
}

async function modifyAroundFill(quantity, fillParameters) {
  const { id } = await trader.createOrder(BTC, "limit", "buy", 0.01, 99_900);
  await other.createOrder(BTC, "limit", "sell", 0.005, 99_900, fillParameters);
  await trader.editOrder(id, BTC, "limit", "buy", quantity, 99_901);
  await other.createOrder(BTC, "limit", "sell", 0.02, 99_900, { timeInForce: "IOC" });
  return waitUntil("the order has ended", async () => {
    const order = await trader.fetchOrder(id, BTC);
    return order.status !== "open" && order;
  });
}

async function modifyWithoutOverfill() {
  assertFields(await modifyAroundFill(0.004, {}), { status: "canceled", filled: 0.005 });
  for (let attempt = 0; attempt < 5; ++attempt) {
    assertFields(await modifyAroundFill(0.01, PRECONFIRM), { status: "closed", filled: 0.01 });
  }
}

// Modifies are in flight all the time, so some are pre-confirmed just after the block that ends their order.
async function acknowledgeNoChangeOfEndedOrder() {
  const terms = { symbol: "BTCUSDC", side: "BUY", price: 99_000, quantity: 0.001, newOrderRespType: "ACK" };
  for (let attempt = 0; attempt < 20; ++attempt) {
    const { orderId } = await gateway.call("POST", "/fapi/v1/order", { ...terms, type: "LIMIT", timeInForce: "IOC" });
    const modifyUntilRefused = async () => {
      for (;;) {
        const { code, stage } = await gateway.call("PUT", "/fapi/v1/order", { ...terms, orderId });
        if (code !== undefined) return;
        assert.equal(stage, "preconfirmed");
      }
    };
    await Promise.all(Array.from({ length: 16 }, modifyUntilRefused));
  }
}

async function fireAcknowledgedStop() {
  const [{ contracts }] = await trader.fetchPositions([BTC]);
  await other.createOrder(BTC, "limit", "buy", contracts, 99_000);
  const stop = { symbol: "BTCUSDC", side: "SELL", type: "STOP_MARKET", closePosition: true };
  const placeStop = (triggerPrice) => gateway.call("POST", "/fapi/v1/algoOrder", { ...stop, triggerPrice });
  assert.equal((await placeStop(101_000)).code, -2021);
  const { algoId, algoStatus } = await placeStop(99_500);
  assert.equal(algoStatus, "NEW");
  await devnet.setPrice(0, 994_000);
  const order = await waitUntil("the stop has ended", async () => {
    const orders = await trader.fetchOrders(BTC, undefined, undefined, { trigger: true });
    return orders.find(({ id, status }) => id === String(algoId) && status !== "open");
  });
  assertFields(order, { id: String(algoId), status: "closed", amount: contracts, filled: contracts });
}

async function dependOnSettings() {
  const order = { symbol: "BTCUSDC", side: "BUY", type: "LIMIT", timeInForce: "IOC", quantity: "0.01", price: "90000" };
  const batch = { batchOrders: JSON.stringify([order, order]), newOrderRespType: "RESULT" };
  // The order of two connections is not certain, so an attempt can miss the time in which the change is pending.
  const sendAfterLeverage = async (leverage) => {
    const change = gateway.call("POST", "/fapi/v1/leverage", { symbol: "BTCUSDC", leverage });
    await gateway.send("GET", "/fapi/v1/time");
    return (await Promise.all([gateway.call("POST", "/fapi/v1/batchOrders", batch), change]))[0];
  };
  assert.deepEqual(
    (await sendAfterLeverage(5)).map((result) => result.status),
    ["EXPIRED", "EXPIRED"],
  );
  const [, second] = await waitUntil(
    "the chain refuses an order after a refused change",
    async () => {
      const results = await sendAfterLeverage(21);
      return /predecessor_failed/.test(results[0].msg) && results;
    },
    30_000,
  );
  assert.match(second.msg, /leverage or margin type.*Nothing was sent/);
}

async function reportUnknownInHalt() {
  const { validator } = (await gateway.send("GET", "/tuvalo/v1/status")).body;
  const paused = devnet.validators.filter(({ index }) => index !== validator).slice(0, 2);
  for (const { pid } of paused) process.kill(pid, "SIGSTOP");
  await gateway.waitForState("stalled");
  // A stalled validator refuses these at admission, which proves nothing.
  const makeOrder = (clientOrderId) => ({
    symbol: BTC,
    type: "limit",
    side: "sell",
    amount: 0.01,
    price: 100_000,
    params: { reduceOnly: true, clientOrderId },
  });
  const retry = () => trader.createOrder(...Object.values(makeOrder("halt-1")));
  try {
    const batch = assertRejects(trader.createOrders(["halt-1", "halt-2"].map(makeOrder)), ccxt.RequestTimeout, -1007);
    await waitUntil("both orders are listed", async () => (await trader.fetchOpenOrders(BTC)).length === 2, 20_000);
    await Promise.all([batch, assertRejects(retry(), ccxt.RequestTimeout, -1007)]);
  } finally {
    for (const { pid } of paused) process.kill(pid, "SIGCONT");
  }
  await waitUntil("both orders have ended", async () => (await trader.fetchOpenOrders(BTC)).length === 0);
  await waitUntil("the retry reaches the exchange", () => retry().catch((error) => error.message.includes("-2022")));
}

async function reportLiquidation() {
  await trader.setMarginMode("isolated", ETH);
  await other.createOrder(ETH, "limit", "sell", 2, 4000);
  await trader.createOrder(ETH, "market", "buy", 2);
  await other.createOrder(ETH, "limit", "buy", 2, 3830);
  const watched = trader.watchMyLiquidations(ETH);
  await waitForUserStream(trader);
  await devnet.setPrice(1, 38_200);
  const expected = { symbol: ETH, side: "sell", contracts: 2, price: 3830 };
  assertFields((await watched)[0], expected);
  assertFields((await trader.fetchMyLiquidations(ETH))[0], expected);
  const trade = (await trader.fetchMyTrades(ETH)).at(-1);
  assertFields(await trader.fetchOrder(trade.order, ETH), { status: "closed", average: 3830 });
  assert.equal((await trader.fetchOrders(ETH)).at(-1).id, trade.order);
}

async function showPausedMarket() {
  for (const { index, http_url: url } of devnet.validators.slice(0, 3)) {
    await runTuvalo(
      "vote",
      "pause",
      "ETHUSDC",
      "--url",
      url,
      "--keys",
      join(devnet.devnet.directory, `validator-${index}/keys`),
    );
  }
  await waitUntil("the market is inactive", async () => !(await trader.loadMarkets(true))[ETH].active);
  assert.equal(trader.market(ETH).info.marketState, "paused");
  await assert.rejects(trader.createOrder(ETH, "limit", "buy", 1, 3800, PRECONFIRM), /-4140.*ETHUSDC is paused/);
}

describe("the gateway's outcomes", () => {
  before(async () => {
    devnet = await GatewayDevnet.start();
    gateway = await devnet.startGateway(0);
    trader = await connectExchange(gateway);
    other = await connectExchange(await devnet.startGateway(1));
  });
  after(async () => {
    await trader?.close();
    await devnet?.stop();
  });
  it("pages by id through its own and the terminal's orders", pageThroughOrders);
  it("never fills more than a modify's quantity", modifyWithoutOverfill);
  it("reports no modify of an ended order as done", acknowledgeNoChangeOfEndedOrder);
  it("fires an acknowledged stop, and refuses a crossed one in its reply", fireAcknowledgedStop);
  it("executes no order after a failed change of leverage", dependOnSettings);
  it("gives a liquidation an order and an event", reportLiquidation);
  it("answers a batch and a retry as unknown until the drop is proven", reportUnknownInHalt);
  it("shows a paused market, and refuses its orders in their replies", showPausedMarket);
});
