// Maker protection, and pegged, expiring, attached and trailing orders, through the gateway, the terminal and the SDK.
import assert from "node:assert/strict";
import { after, before, beforeEach, test } from "node:test";

import { getAttachedOrderId, runTwap } from "@tuvalo/sdk";

import { connectTrader, expiryBlocks, readKeys, submitUntilSaved } from "../../sdk/typescript/test/support.js";
import { waitUntil } from "../harness/devnet.js";
import { GatewayDevnet } from "./gateway_devnet.js";
import { BID, callUntilAnswered, getOrder, placeOrder } from "./order_testing.js";

const { symbol } = BID;
let devnet, gateway, counterparty;

async function setPrice(price) {
  await devnet.setPrice(0, price * 10);
  await waitUntil(`the mark is ${price}`, async () => {
    const replies = [gateway, counterparty].map((each) => callUntilAnswered(each, "GET", "premiumIndex", { symbol }));
    return (await Promise.all(replies)).every(({ markPrice }) => Number(markPrice) === price);
  });
}

const runTerminal = (traderIndex, commandLine) =>
  waitUntil(`"${commandLine}" is saved`, () =>
    devnet
      .runTerminal(traderIndex, commandLine)
      .catch((error) => assert.match(error.message, /was dropped|nothing was sent/)),
  );
const waitForStatus = (name, status) =>
  waitUntil(`${name} is ${status}`, async () => {
    const order = await getOrder(gateway, name);
    return order.status === status && order;
  });
const listAlgoOrders = () => callUntilAnswered(gateway, "GET", "openAlgoOrders", { symbol });

before(async () => {
  devnet = await GatewayDevnet.start();
  process.env.XDG_STATE_HOME = devnet.devnet.scratchDirectory;
  [gateway, counterparty] = [await devnet.startGateway(0), await devnet.startGateway(1)];
});
beforeEach(async () => {
  await Promise.all([0, 1, 2].map((traderIndex) => runTerminal(traderIndex, "order cancel-all")));
  await setPrice(100_000);
});
after(() => devnet?.stop());

test("the gateway's pegged order fills at the new oracle price, and its protection trips", async () => {
  const protect = (parameters) => gateway.call("POST", "/tuvalo/v1/makerProtection", { symbol, ...parameters });
  const setProtection = (parameters) =>
    waitUntil("the protection is set", async () => !(await protect(parameters)).code);
  assert.match((await protect({ windowMs: 1000 })).msg, /maxQuantity/);
  await setProtection({ windowMs: 60_000, maxQuantity: "0.004" });
  const order = await placeOrder(gateway, "peg", { price: "101000", oraclePegOffset: "-20", timeInForce: "GTX" });
  assert.deepEqual([order.price, order.oraclePegOffset], ["101000.0", "-20.0"]);
  await setPrice(100_500);
  await placeOrder(counterparty, "peg-taker", { side: "SELL", price: "100000", timeInForce: "IOC" });
  const { executedQty, avgPrice, reason } = await waitForStatus("peg", "EXPIRED");
  assert.deepEqual([executedQty, Number(avgPrice), reason], ["0.004", 100_480, "maker_protection"]);
  const refusal = await callUntilAnswered(gateway, "POST", "order", { ...BID, newOrderRespType: "RESULT" });
  assert.match(refusal.msg, /maker_protection_tripped/);
  await setProtection({ windowMs: 0 });
});

test("the gateway's GTD order expires", async () => {
  const goodTillDate = Date.now() + 6000;
  const order = await placeOrder(gateway, "dated", { timeInForce: "GTD", goodTillDate });
  assert.deepEqual([order.timeInForce, order.goodTillDate], ["GTD", goodTillDate]);
  const { reason, updateTime } = await waitForStatus("dated", "EXPIRED");
  assert.equal(reason, "good_till_date");
  assert.ok(updateTime >= goodTillDate);
});

test("the gateway lists attached orders, and the take-profit cancels the stop-loss", async () => {
  const attachments = { attachedTakeProfitPrice: "101000", attachedStopLossPrice: "98000" };
  const entry = await placeOrder(gateway, "entry", { price: "100000", ...attachments });
  await placeOrder(counterparty, "entry-taker", { side: "SELL", price: "100000", quantity: "0.006" });
  await waitForStatus("entry", "PARTIALLY_FILLED");
  const attached = await listAlgoOrders();
  assert.deepEqual(
    attached.map(({ orderType, quantity, chainOrderId }) => [orderType, quantity, chainOrderId]),
    [
      ["TAKE_PROFIT_MARKET", "0.006", entry.takeProfitChainOrderId],
      ["STOP_MARKET", "0.006", entry.stopLossChainOrderId],
    ],
  );
  await placeOrder(counterparty, "exit-bid", { price: "100900" });
  await setPrice(101_000);
  assert.equal((await waitForStatus(attached[0].clientAlgoId, "FILLED")).executedQty, "0.006");
  for (const name of [attached[1].clientAlgoId, "entry"])
    assert.equal((await getOrder(gateway, name)).reason, "linked_order");
});

test("the gateway's TRAILING_STOP_MARKET follows the mark", async () => {
  const terms = { side: "SELL", type: "TRAILING_STOP_MARKET", price: "", callbackRate: "1", activationPrice: "102000" };
  const order = await placeOrder(gateway, "trailing", terms);
  assert.deepEqual([order.type, order.priceRate, order.activatePrice], ["TRAILING_STOP_MARKET", "1.0", "102000.0"]);
  await placeOrder(counterparty, "trailing-bid");
  for (const price of [98_000, 104_000, 103_000]) await setPrice(price);
  assert.equal((await listAlgoOrders()).length, 1);
  await setPrice(102_900);
  await waitForStatus("trailing", "FILLED");
});

test("the terminal places and lists each kind, and the SDK reads the same terms", async (context) => {
  assert.equal((await runTerminal(2, `order protect ${symbol} 1000 --max-fills 3`)).max_fills, 3);
  const options = "--price 101000 --peg=-5 --good-for 3600 --attach-stop-loss 95000";
  const entry = await runTerminal(2, `order place buy 0.01 ${symbol} ${options}`);
  await runTerminal(2, `order place sell 0.01 ${symbol} --price market --trailing-bps 50`);
  const { orders } = await runTerminal(2, "order list");
  assert.deepEqual(
    orders.map((order) => [order.peg_offset, order.trigger, order.trailing_bps]),
    [
      ["-5.0", null, null],
      [null, "trailing_stop", 50],
      [null, "stop", null],
    ],
  );

  const trader = await connectTrader(context, devnet.devnet, await readKeys(devnet.devnet, 2));
  const [pegged, trailing, stopLoss] = (await trader.readAccount()).openOrders.map(({ order }) => order);
  assert.deepEqual(
    [pegged.pegOffset, pegged.expiryTimeMs, trailing.trailingBps],
    [-50n, BigInt(entry.expiry_time_ms), 50],
  );
  assert.equal(stopLoss.clientOrderId, getAttachedOrderId(pegged.clientOrderId, "stop"));
  assert.equal(stopLoss.clientOrderId, BigInt(entry.stop_loss_id));
  await submitUntilSaved(() => trader.cancelOrder(pegged, expiryBlocks));
  const { openOrders } = await trader.readAccount();
  assert.deepEqual(
    openOrders.map(({ order }) => order.clientOrderId),
    [trailing.clientOrderId],
  );
  // The chain does not list the id as used, although it was.
  await assert.rejects(runTerminal(2, `order cancel ${entry.stop_loss_id} --market ${symbol}`), /may have filled/);
});

test("the SDK's TWAP fills no more than its size, and an abort stops it", async (context) => {
  const trader = await connectTrader(context, devnet.devnet, await readKeys(devnet.devnet, 3));
  await placeOrder(counterparty, "twap-ask", { side: "SELL", price: "100010", quantity: "0.100" });
  const options = { market: 0, side: "buy", size: 10n, sliceCount: 4, intervalMs: 100, firstClientOrderId: 1n };
  const { filledSize, slices } = await runTwap(trader, options);
  assert.equal(slices.length, 4);
  assert.ok(filledSize > 0n && filledSize <= 10n);
  if (slices.at(-1).state === "saved") assert.equal(filledSize, 10n);
  assert.equal((await trader.readAccountSummary()).positions[0].size, filledSize);

  const controller = new AbortController();
  const aborted = runTwap(trader, {
    ...options,
    intervalMs: 3_600_000,
    firstClientOrderId: 100n,
    signal: controller.signal,
  });
  controller.abort();
  assert.deepEqual((await aborted).slices, []);
  await assert.rejects(runTwap(trader, { ...options, slices: 4 }), /unknown field "slices"/);
});
