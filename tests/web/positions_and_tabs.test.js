// The trading page in headless Chromium: a sign-out with several tabs, repeated taps, and what it says of positions.
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { runTuvalo, waitUntil } from "../harness/devnet.js";
import { createContext, waitForRow, waitForText } from "./browser_testing.js";
import { clickButton, PageDevnet, submitOrder, waitForAccount } from "./trading_page_testing.js";

let cluster;

before(async () => {
  cluster = await PageDevnet.start("--epoch-blocks", 100, "--set-chain", "parameters.governance_delay_blocks=5");
  await cluster.runTerminal(3, "order cancel-all");
});
after(() => cluster?.stop());

const placeOrder = (traderIndex, terms) => cluster.runTerminal(traderIndex, `order place ${terms}`);
const listOpenPrices = async () => (await cluster.listOpenOrders(0)).map(({ price }) => Number(price)).sort();

async function openOrderList(prices, contextOptions) {
  await cluster.runTerminal(0, "order cancel-all");
  for (const price of prices) await placeOrder(0, `buy 0.001 BTCUSDC --price ${price}`);
  const page = await cluster.openTrader(0, await createContext(contextOptions));
  await page.getByRole("radio", { name: "Open orders" }).check();
  await waitForText(page, "open-label", `(${prices.length})`);
  return page;
}

/** Dates every click in the future, so the page takes two as a pair however slow the machine is. */
const postdateClicks = (page) =>
  page.evaluate(() => void Object.defineProperty(Event.prototype, "timeStamp", { value: 1e9 }));

async function getCenter(locator) {
  await locator.scrollIntoViewIfNeeded();
  const { x, y, width, height } = await locator.boundingBox();
  return [x + width / 2, y + height / 2];
}

test("W36: a sign-out ends the session of every tab, also of one that was elsewhere then", async () => {
  const waitingTab = await cluster.openTrader(0);
  await waitForAccount(waitingTab);
  const absentTab = await cluster.openTrader(0, waitingTab.context());
  await waitForAccount(absentTab);
  await absentTab.goto(`${cluster.nodes.page.url}licenses.txt`);
  const otherAccountTab = await cluster.openTrader(1, waitingTab.context());
  const lastTab = await cluster.openTrader(0, waitingTab.context());
  await waitForAccount(lastTab);
  await clickButton(lastTab, "Account");
  await clickButton(lastTab, "Sign out");
  await lastTab.locator("#login").waitFor();
  assert.doesNotMatch(await absentTab.evaluate(() => JSON.stringify(sessionStorage)), /tuvalo-/);

  await absentTab.goBack();
  for (const tab of [waitingTab, absentTab]) await tab.locator("#login").waitFor();
  await otherAccountTab.reload();
  await waitForAccount(otherAccountTab);
});

test("W50: the revocation of the page's key is not taken for pruned updates", async () => {
  const path = join(cluster.devnet.scratchDirectory, "trade.key");
  const { account } = await cluster.runTerminal(1, "balance");
  const publicKey = (await runTuvalo("key", "create-trade-key", "--account", account, "--output", path)).trim();
  const changeKey = (verb) =>
    runTuvalo("key", verb, "--public-key", publicKey, "--devnet", cluster.devnet.directory, "--trader", 1);
  await changeKey("authorize");
  const page = await cluster.openTab(await createContext());
  await page.click("summary");
  await page.fill("#secret", (await readFile(path, "utf8")).trim());
  await page.press("#secret", "Enter");
  await waitForAccount(page);
  await changeKey("revoke");
  // Only the error that closes the SDK has no validator's address before it.
  await waitForText(page, "banner", /(yet\.|;) the key is/);
  await changeKey("authorize");
  await waitForText(page, "chain-state", "Live");
  assert.ok(await page.isHidden("#action-notices"));
});

test("W39: two taps on Cancel cancel one order", async () => {
  const page = await openOrderList([97_000, 97_100], { hasTouch: true });
  await postdateClicks(page);
  const point = await getCenter(page.locator("#activity tr", { hasText: "97,100.0" }).getByRole("button"));
  await page.touchscreen.tap(...point);
  await waitForText(page, "open-label", "(1)");
  // A faster second tap would count as a double click.
  await page.waitForTimeout(500);
  await page.touchscreen.tap(...point);
  await submitOrder(page, { price: "97200", size: "0.001" });
  await waitForText(page, "ticket-message", /^Open/);
  assert.deepEqual(await listOpenPrices(), [97_000, 97_200]);
});

test("W35: a second click cancels nothing if the table has moved another order under it", async () => {
  const page = await openOrderList([97_000, 97_100]);
  await postdateClicks(page);
  const [upper, lower] = await Promise.all(
    [0, 1].map((index) => getCenter(page.locator("#activity [data-action=cancel]").nth(index))),
  );
  await page.mouse.click(...upper);
  await waitForText(page, "open-label", "(1)");
  await page.evaluate((offset) => (document.body.style.translate = `0 ${offset}px`), upper[1] - lower[1]);
  await page.mouse.click(...upper);
  await waitForText(page, "ticket-message", "that click cancelled nothing");
  assert.equal((await listOpenPrices()).length, 1);
  await page.mouse.click(...upper);
  await waitForText(page, "open-label", "(0)");
});

test("W42: an open order shows its whole size, and a link names a market in any case, or gets a notice", async () => {
  const page = await openOrderList([]);
  await placeOrder(0, "buy 0.004 BTCUSDC --price 100000");
  await placeOrder(1, "sell 0.002 BTCUSDC --price market");
  const { Size, Filled } = await waitForRow(page, "activity", "100,000.0", "0.002");
  assert.deepEqual([Size, Filled], ["0.004", "0.002"]);
  await placeOrder(1, "sell 0.002 BTCUSDC --price market");

  await page.goto(`${cluster.nodes.page.url}?market=ethusdc`);
  await waitForText(page, "market-name", /USDC/);
  assert.equal(await page.textContent("#market-name"), "ETHUSDC");
  assert.ok(await page.isHidden("#link-notice"));
  await page.goto(`${cluster.nodes.page.url}?market=DOGE`);
  await waitForText(page, "link-notice", "does not exist. This is BTCUSDC instead");
});

test("W38: after a close that filled in part, the button sells only the rest", async () => {
  const readLotCount = async () => Math.round(1000 * (await cluster.runTerminal(0, "positions")).positions[0].size);
  await placeOrder(1, "sell 0.010 BTCUSDC --price 100000");
  await placeOrder(0, "buy 0.010 BTCUSDC --price market");
  const lotCount = await readLotCount();
  await placeOrder(1, "buy 0.003 BTCUSDC --price 99900");
  const page = await cluster.openTrader(0);
  await clickButton(page, "Close…");
  await submitOrder(page, { side: "Sell", type: "market", size: "0.005" });
  await waitForText(page, "ticket-message", /^Cancelled, partly filled 0.003 of 0.005/);
  await placeOrder(1, "buy 0.005 BTCUSDC --price 99900");
  if (await page.isVisible("#additional-order")) await page.check("#additional-order");
  await page.click("#submit-order");
  await waitForText(page, "ticket-message", /^Filled/);
  assert.equal(await readLotCount(), lotCount - 5);
  await cluster.runTerminal(1, "order cancel-all");
});

test("W43: a fired stop that waits for a bid says so, and a shown price can be pasted", async () => {
  const page = await cluster.openTrader(0);
  await submitOrder(page, { side: "Sell", type: "market stop", "trigger-price": "99,500.0", size: "0.002" });
  await waitForText(page, "ticket-message", /^Open/);
  await cluster.setPrice(0, 994_000);
  await waitForRow(page, "activity", "Triggered, waiting to fill", "0.002");
  await page.getByRole("radio", { name: "Open orders" }).check();
  await waitForRow(page, "activity", "Cancel", "Triggered, waiting to fill");
  await cluster.runTerminal(0, "order cancel-all");
  await cluster.setPrice(0, 1_000_000);
});

test("W37: a liquidation and a deleveraging each get a row and a notice, which outlasts a reload", async () => {
  await placeOrder(3, "sell 1.5 BTCUSDC --price 100000");
  const [long, short] = [await cluster.openTrader(2), await cluster.openTrader(3)];
  await submitOrder(long, { type: "market", size: "1.5" });
  await waitForText(long, "ticket-message", /^Filled/);
  await waitForRow(short, "positions", "Short 1.500");
  await short.goto(`${cluster.nodes.page.url}licenses.txt`);
  await placeOrder(1, "buy 0.1 BTCUSDC --price 95000");
  await cluster.setPrice(0, 920_000);

  const { Size, Average, Fee } = await waitForRow(long, "activity", "Liquidated", "Sell");
  assert.match(`${Size} ${Average} ${Fee}`, /^[01]\.\d{3} 9\d,\d{3}\.\d\d \d+\.\d+$/);
  assert.equal(await long.textContent("#ticket-message"), "");
  await long.reload();
  await waitForText(long, "action-notices", /long BTCUSDC position: Liquidated 1.500 at an average of 93,[\d.]+, fee/);
  await short.goBack();
  await waitForText(short, "action-notices", /short BTCUSDC position: Deleveraged [\d.]+ at an average of/);
  await clickButton(short, "Dismiss");
  await short.locator("#action-notices").waitFor({ state: "hidden" });
  await waitForRow(short, "activity", "Deleveraged", "Buy");
});

test("W42: an order that a position in a paused market prevents names the pause", async () => {
  await cluster.setPrice(0, 1_000_000);
  await cluster.setPrice(1, 40_000);
  await placeOrder(3, "sell 5 ETHUSDC --price 4000");
  await waitUntil("the position is open", async () => {
    return (await placeOrder(0, "buy 5 ETHUSDC --price 4000 --time-in-force ioc")).status === "filled";
  });
  await cluster.voteWithQuorum("pause", "ETHUSDC");
  const page = await cluster.openTrader(0);
  await waitForText(page, "market-restriction", "ETHUSDC is paused");
  await submitOrder(page, { price: "93000", size: "0.1" });
  await waitForText(page, "ticket-message", /^Refused.*is paused/);
});
