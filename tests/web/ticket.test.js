// The order ticket in headless Chromium, through lost replies, reloads, other tabs, halts and partial fills.
import assert from "node:assert/strict";
import { after, before, beforeEach, test } from "node:test";

import { SNAPSHOT_BLOCKS } from "../gateway/gateway_devnet.js";
import { waitUntil } from "../harness/devnet.js";
import { waitForRow, waitForText } from "./browser_testing.js";
import { clickButton, fillTicket, PageDevnet, submitOrder, waitForAccount } from "./trading_page_testing.js";

const stop = { side: "Sell", type: "market stop", "trigger-price": "95000", size: "0.01" };
const maxExpiryBlocks = 40;
let cluster, path;

before(async () => {
  cluster = await PageDevnet.start("--snapshot-blocks", SNAPSHOT_BLOCKS);
  path = cluster.path;
  await cluster.runTerminal(3, "order cancel-all");
});
beforeEach(() => path?.restore());
after(() => cluster?.stop());

async function countOpenOrders(price) {
  return (await cluster.listOpenOrders(0)).filter((order) => Number(order.price) === price).length;
}

const waitForOpenOrder = (price) =>
  waitUntil(`an order at ${price} is open`, async () => (await countOpenOrders(price)) > 0);

async function loseOrderReply(page, fields) {
  await waitForAccount(page);
  await path.loseReply(() => submitOrder(page, fields));
}

/** Types an order and presses Enter while an earlier one is unconfirmed, and checks that nothing is sent. */
async function checkThatOrderIsBlocked(page, fields) {
  await page.locator("#submit-order", { hasText: "Buy" }).waitFor();
  await waitForText(page, "action-notices", /had arrived/);
  const rowCount = await page.locator("#activity tr").count();
  for (const [id, value] of Object.entries(fields)) await page.fill(`#${id}`, value);
  await page.press("#size", "Enter");
  assert.ok(await page.isDisabled("#submit-order"));
  assert.equal(await page.locator("#activity tr").count(), rowCount);
}

/** `changes` replace fields of the stored record. */
async function reloadWithDamagedRecord(page, changes) {
  await waitForAccount(page);
  await page.evaluate((fields) => {
    const { put } = IDBObjectStore.prototype;
    IDBObjectStore.prototype.put = function (record, key) {
      this.transaction.addEventListener("complete", () => (window.isRecordDamaged = true));
      return put.call(this, { ...record, ...fields }, key);
    };
  }, changes);
  await waitUntil("the record is written", () => page.evaluate(() => window.isRecordDamaged));
  await page.reload();
}

test("W23: an order executes once through a lost reply, a reload and a retyped size", async () => {
  const page = await cluster.openTrader(0);
  await loseOrderReply(page, { price: "98000", size: "0.01" });
  await waitForOpenOrder(98_000);
  await page.reload();
  await waitForText(page, "action-notices", /Limit buy 0.010 BTCUSDC at 98,000.0\) has no outcome yet/);
  assert.equal(await page.locator("#action-notices button").count(), 0);
  path.restore();
  await waitForText(page, "action-notices", "had arrived: Open");
  // The reload has replaced the limit price with the mark.
  await checkThatOrderIsBlocked(page, { size: "0.010" });
  await page.reload();
  await checkThatOrderIsBlocked(page, { price: "98000.0", size: "0.01" });
  assert.equal(await countOpenOrders(98_000), 1);
  assert.equal((await cluster.listOpenOrders(0)).length, 1, "no second order may rest at the mark");
  assert.deepEqual((await cluster.runTerminal(0, "positions")).positions, []);
  await page.getByRole("button", { name: "Dismiss" }).click();
  await page.locator("#submit-order:enabled").waitFor();
});

test("without a reload, the ticket says that there is no outcome, and a second click does not execute twice", async () => {
  const page = await cluster.openTrader(0);
  await loseOrderReply(page, { price: "98100", size: "0.01" });
  await waitForText(page, "ticket-message", "No outcome yet");
  await page.click("#submit-order", { force: true });
  await waitForOpenOrder(98_100);
  path.restore();
  await waitForText(page, "ticket-message", /^Open/);
  assert.equal(await page.inputValue("#size"), "");
  // Other options do not make it another order.
  await page.check("#reduce-only");
  await checkThatOrderIsBlocked(page, { size: "0.01" });
  await page.check("#additional-order");
  await page.click("#submit-order");
  await waitForText(page, "ticket-message", /^Refused.*no position for it to reduce/);
  assert.equal(await countOpenOrders(98_100), 1);
});

test("another tab takes the account, shows its unresolved order, and takes no order until the trader confirms it", async () => {
  const page = await cluster.openTrader(0);
  await loseOrderReply(page, { price: "98300", size: "0.01" });
  await waitForOpenOrder(98_300);
  const tab = await cluster.openTrader(0, page.context());
  await page.locator("#other-tab").waitFor();
  assert.ok(await page.isHidden("#workspace"));
  path.restore();
  await checkThatOrderIsBlocked(tab, { price: "98300", size: "0.01" });
  await tab.check("#additional-order");
  await tab.click("#submit-order");
  await waitForText(tab, "ticket-message", /^Open/);
  assert.equal(await countOpenOrders(98_300), 2);
  await page.getByRole("button", { name: "Use it here" }).click();
  await tab.locator("#other-tab").waitFor();
  await waitUntil(
    "both orders are listed",
    async () => (await page.locator("#activity tr:has-text('98,300')").count()) === 2,
  );
});

test("W24: after a lost reply, a fill and a close, an equal order is a new order", async () => {
  const order = { type: "market", size: "0.02" };
  const readPosition = async () => (await cluster.runTerminal(0, "positions")).positions[0]?.size;
  await cluster.runTerminal(2, "order place sell 0.04 BTCUSDC --price 100010");
  await cluster.runTerminal(3, "order place buy 0.04 BTCUSDC --price 99990");
  const page = await cluster.openTrader(0);
  await loseOrderReply(page, order);
  await waitUntil("the order has filled", readPosition);
  await page.reload();
  path.restore();
  await waitForText(page, "action-notices", /had arrived: Filled 0.020 at an average of 100,010.00/);
  await cluster.runTerminal(0, "order place sell 0.02 BTCUSDC --price market");
  await submitOrder(page, order);
  await waitForText(page, "ticket-message", /^Filled/);
  assert.equal(await readPosition(), "0.020");
  await cluster.runTerminal(0, "order place sell 0.02 BTCUSDC --price market");
});

test("an order that never arrived has no effect once it has expired, and a late copy changes nothing", async () => {
  const page = await cluster.openTrader(0);
  await waitForAccount(page);
  await path.cutAtBundle(() => submitOrder(page, { price: "98500", size: "0.01" }));
  await page.reload();
  await cluster.waitForHeight((await cluster.getHeight()) + 2 * maxExpiryBlocks);
  path.deliverHeldBundle();
  path.restore();
  await waitForText(page, "action-notices", "had no effect, and never will");
  await waitForRow(page, "activity", "Not executed", "98,500.0");
  await fillTicket(page, { price: "98500", size: "0.01" });
  await page.click("#submit-order");
  await waitForText(page, "ticket-message", /^Open/);
  assert.equal(await countOpenOrders(98_500), 1);
});

test("an order that the browser cannot store is never sent", async () => {
  const page = await cluster.openTrader(0);
  await fillTicket(page, { price: "98600", size: "0.01" });
  await page.evaluate(() => {
    IDBObjectStore.prototype.put = () => {
      throw new Error("the disk is full");
    };
  });
  await page.click("#submit-order");
  await waitForText(page, "action-notices", "had no effect, and never will");
  await waitForText(page, "action-notices", "The browser cannot store data");
  assert.equal(await countOpenOrders(98_600), 0);
});

test("W31: a damaged record is replaced, and the page says so and lists the open orders", async () => {
  await cluster.runTerminal(0, "order place buy 0.01 BTCUSDC --price 98650");
  const page = await cluster.openTrader(0);
  await reloadWithDamagedRecord(page, { actions: null });
  await waitForText(page, "action-notices", "was damaged");
  await page.getByRole("radio", { name: "Open orders" }).check();
  await waitForRow(page, "activity", "98,650.0");
});

test("W33: a stored height above the chain's gets a notice, whose button connects the page", async () => {
  const page = await cluster.openTrader(0);
  await reloadWithDamagedRecord(page, { resumeHeight: 10n ** 9n });
  await waitForText(page, "action-notices", "record is at block 1,000,000,000, but the validators have shown only");
  await clickButton(page, "Continue from the chain's block");
  await waitForText(page, "chain-state", "Live");
  assert.ok(await page.isHidden("#action-notices"));
  await submitOrder(page, { price: "98660", size: "0.01" });
  await waitForOpenOrder(98_660);
  await page.reload();
  await waitForText(page, "chain-state", "Live");
});

test("a stop that is sent into a halt has no outcome, and its drop gets a notice", async () => {
  const page = await cluster.openTrader(0);
  await page.getByRole("radio", { name: "Open orders" }).check();
  await waitForAccount(page);
  await path.cutAtBundle(() => submitOrder(page, { ...stop, "trigger-price": "94000" }));
  cluster.signalValidators("SIGSTOP", 2);
  try {
    await waitForText(page, "banner", "No new blocks");
    const haltTimeMs = Date.now();
    await waitUntil("the order's expiry time has passed", () => Date.now() > haltTimeMs + 6000);
    path.deliverHeldBundle();
    path.restore();
    await waitForText(page, "action-notices", /trigger 94,000.0\) has no outcome yet/);
    assert.equal((await waitForRow(page, "activity", "Stop market at 94,000.0")).Status, "No outcome yet");
  } finally {
    cluster.signalValidators("SIGCONT", 2);
  }
  await waitForText(page, "action-notices", /94,000.0\) (had no effect|was refused. It arrived too late)/);
  await waitForText(page, "ticket-message", /^(Not executed|Refused)/);
  assert.ok((await cluster.listOpenOrders(0)).every((order) => Number(order.trigger_price) !== 94_000));
});

test("W25: a cancel that is lost in a halt keeps its notice through a reload, and reports its failure", async () => {
  const page = await cluster.openTrader(0);
  await submitOrder(page, { price: "98400", size: "0.01" });
  await waitForText(page, "ticket-message", /^Open/);
  await page.getByRole("radio", { name: "Open orders" }).check();
  await path.cutAtBundle(() => page.locator("#activity tr", { hasText: "98,400.0" }).getByRole("button").click());
  cluster.signalValidators("SIGSTOP", 2);
  try {
    await page.reload();
    path.restore();
    await waitForText(page, "banner", /No new blocks.*since block [\d,]+, \d+ m?s ago/);
    await waitForText(page, "action-notices", /cancel of your order .*98,400.0\) has no outcome yet/);
  } finally {
    cluster.signalValidators("SIGCONT", 2);
  }
  await waitForText(page, "action-notices", /had no effect, and never will. The order is still open/);
  await waitForText(page, "chain-state", "Live");
  await page.click("#action-notices [data-action=cancel]");
  await waitUntil("the order is cancelled", async () => (await countOpenOrders(98_400)) === 0);
  await page.locator("#action-notices", { hasText: "had no effect" }).waitFor({ state: "hidden" });
});

test("a change of leverage and a withdrawal whose replies are lost keep their notices through a reload", async () => {
  const page = await cluster.openTrader(1);
  await waitForAccount(page);
  await page.click("#margin-summary");
  await page.fill("#leverage", "19");
  await path.loseReply(() => page.getByRole("button", { name: "Set leverage" }).click());
  await page.reload();
  path.restore();
  await waitForText(page, "action-notices", "A leverage of 19× in BTCUSDC took effect.");

  const withdraw = async () => {
    await waitForAccount(page);
    await page.getByRole("button", { name: "Deposit or withdraw" }).click();
    await page.fill("#withdrawal-amount", "100");
    await page.fill("#withdrawal-destination", `0x${"ab".repeat(20)}`);
    await page.click("#withdraw");
  };
  await path.loseReply(withdraw);
  await page.reload();
  path.restore();
  await waitForText(page, "action-notices", /withdrawal of 100.00 USD to 0xabab\w+ took effect/);
  await withdraw();
  await waitForText(page, "withdrawal-message", "An earlier withdrawal has a notice");
  await waitForRow(page, "transfer-list", "Withdrawal", "100.00");
  assert.equal(Number((await cluster.runTerminal(1, "balance")).balance), 9_900);
});

test("a stop whose reply was lost can be cancelled and set again, and the ticket follows it", async () => {
  const listStops = async () =>
    (await cluster.listOpenOrders(0)).filter((order) => Number(order.trigger_price) === 95_000);
  const page = await cluster.openTrader(0);
  await loseOrderReply(page, stop);
  await page.getByRole("radio", { name: "Open orders" }).check();
  assert.equal((await waitForRow(page, "activity", "Stop market at 95,000.0")).Status, "No outcome yet");
  await page.fill("#size", "0.07");
  await waitUntil("the stop is open", async () => (await listStops()).length === 1);
  await cluster.runTerminal(0, "order cancel-all");
  await page.locator("#action-notices").waitFor();
  path.restore();
  await waitForText(page, "action-notices", "had arrived: Cancelled");
  await waitForText(page, "ticket-message", /^Cancelled/);
  assert.equal(await page.inputValue("#size"), "0.07");
  await submitOrder(page, stop);
  await waitForText(page, "ticket-message", /^Open/);
  assert.equal((await listStops()).length, 1);
});

test("a close that fills in part says so, and its retry stays reduce-only", async () => {
  await cluster.runTerminal(1, "order place sell 0.1 BTCUSDC --price 100000");
  await cluster.runTerminal(0, "order place buy 0.1 BTCUSDC --price market");
  await cluster.runTerminal(1, "order place buy 0.04 BTCUSDC --price 99900");
  const page = await cluster.openTrader(0);
  await page.getByRole("button", { name: "Close…" }).click();
  await page.click("#submit-order");
  await waitForText(page, "ticket-message", /^Cancelled, partly filled 0.040 of 0.100 at an average of 99,900.00/);
  await cluster.runTerminal(1, "order place buy 0.1 BTCUSDC --price 99900");
  assert.ok(await page.isChecked("#reduce-only"));
  await submitOrder(page, { side: "Sell", type: "market", size: "0.1" });
  await waitForText(page, "ticket-message", /0.060/);
  await waitForText(page, "positions", "No open positions");
});

test("after an absence longer than validators keep updates, the page claims no outcome, and trades again", async () => {
  const page = await cluster.openTrader(2);
  await submitOrder(page, { price: "99950", size: "0.02" });
  await waitForText(page, "ticket-message", /^Open/);
  await loseOrderReply(page, { price: "98700", size: "0.01" });
  await waitUntil("the order is open", async () => (await cluster.listOpenOrders(2)).length > 1);
  await page.reload();
  await cluster.runTerminal(0, "order place sell 0.01 BTCUSDC --price 99950");
  await cluster.pruneUpdates();
  path.restore();
  await waitForText(page, "action-notices", "is too old to trace");
  await waitForText(page, "action-notices", "Check your statement for fills and liquidations");
  await waitForText(page, "open-label", "(2)");
  // W30: one of its two fills was skipped.
  await cluster.runTerminal(0, "order place sell 0.01 BTCUSDC --price 99950");
  await waitForText(page, "open-label", "(1)");
  const { Status, Filled, Fee } = await waitForRow(page, "activity", "99,950.0");
  assert.deepEqual([Status, Filled, Fee], ["Unknown", "?", "?"]);
  await submitOrder(page, { price: "98800", size: "0.01" });
  await waitForText(page, "open-label", "(2)");
});
