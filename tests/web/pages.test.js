// Both pages in headless Chromium, against a devnet with gateways.
import assert from "node:assert/strict";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";

import { chromium } from "playwright-core";

import { GatewayDevnet } from "../gateway/gateway_devnet.js";
import { runProgram, runTuvalo, waitUntil } from "../harness/devnet.js";

const markup = "<img src=x onerror=alert(1)><b>bold</b>";
const pageProblems = [];
let cluster;
let browser;
let gateway;
let counterparty;
let observerUrl;

before(async () => {
  cluster = await GatewayDevnet.start("--epoch-blocks", 100);
  [gateway, counterparty] = await Promise.all([0, 1].map((index) => cluster.startGateway(index)));
  observerUrl = (await cluster.devnet.readNodes()).observers[0].http_url;
  browser = await chromium.launch({
    executablePath: process.env.CHROMIUM ?? (await runProgram("sh", ["-c", "command -v chromium"])).trim(),
    args: ["--disable-gpu", "--disable-quic"],
  });
});

afterEach(async () => {
  await Promise.all(browser.contexts().map((context) => context.close()));
  assert.deepEqual(pageProblems.splice(0), []);
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
});

/** The test fails if the page throws, opens a dialog, breaks its security policy or calls another origin. */
async function openPage(url) {
  const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
  page.setDefaultTimeout(120_000);
  page.on("pageerror", (error) => pageProblems.push(error.message));
  page.on("dialog", (dialog) => pageProblems.push(`dialog: ${dialog.message()}`));
  page.on("console", (message) => /Security Policy|Trusted/.test(message.text()) && pageProblems.push(message.text()));
  page.on("request", (request) => request.url().startsWith(new URL(url).origin) || pageProblems.push(request.url()));
  await page.goto(url);
  return page;
}

/** Waits for a row of the table in `#id` that contains all of `texts`, and returns its cells' texts by heading. */
async function waitForRow(page, id, ...texts) {
  const findRow = ([tableId, expectedTexts]) => {
    const getTexts = (cells) => Array.from(cells, (cell) => cell.textContent);
    const rows = Array.from(document.querySelectorAll(`#${tableId} tr`), (row) => getTexts(row.cells));
    const cells = rows.slice(1).find((row) => expectedTexts.every((text) => row.includes(text)));
    return cells && Object.fromEntries(cells.map((text, index) => [rows[0][index], text]));
  };
  return waitUntil(`#${id} has a row with ${texts}`, () => page.evaluate(findRow, [id, texts]));
}

const waitForText = (page, id, text) => page.locator(`#${id}`, { hasText: text }).waitFor();

async function submitOrder(page, { side = "Buy", type = "LIMIT", ...fields }) {
  await waitForText(page, "market-name", "BTCUSDC");
  await page.locator("#submit-order:enabled").waitFor();
  await page.getByRole("radio", { name: side }).check();
  await page.selectOption("#order-type", type);
  for (const [id, value] of Object.entries(fields)) await page.fill(`#${id}`, value);
  await page.click("#submit-order");
}

function placeCounterpartyOrder(side) {
  const terms = { symbol: "BTCUSDC", side, type: "LIMIT", price: "100000", quantity: "0.02" };
  return counterparty.call("POST", "/fapi/v1/order", { ...terms, newOrderRespType: "RESULT" });
}

test("an order fills, appears in the statement, and is only ciphertext in the explorer", async () => {
  const page = await openPage(gateway.page_url);
  await submitOrder(page, { price: "100000", size: "0.02", "client-order-id": "first" });
  assert.equal(page.url(), `${gateway.url}/`);
  const order = await waitForRow(page, "activity", "first", "Open");
  assert.match(order.Saved, /^[\d.]+ m?s$/);
  await placeCounterpartyOrder("SELL");
  await waitForRow(page, "activity", "first", "Filled");
  await waitForRow(page, "positions", "BTCUSDC", "Long 0.020", "100,000.0");
  await page.locator("#chart path.line").waitFor({ state: "attached" });

  await page.getByRole("radio", { name: "Statement" }).check();
  const entry = await waitForRow(page, "activity", "Maker fill", "BTCUSDC", "Buy", "100,000.0", "0.020");
  const [trade] = await gateway.call("GET", "/fapi/v1/userTrades");
  assert.deepEqual(
    [entry["Stealth address"], entry.Amount, entry.Balance],
    [trade.stealthAddress, "-0.30", "9,999.70"],
  );

  await placeCounterpartyOrder("BUY");
  await page.getByRole("button", { name: "Close…" }).click();
  await page.getByRole("button", { name: "Sell 0.020 BTC" }).click();
  await waitForRow(page, "activity", "Taker fill", "Sell", "0.020");
  await waitForText(page, "positions", "No open positions");

  const explorer = await openPage(observerUrl);
  await explorer.fill("#search-height", order.Block);
  await explorer.press("#search-height", "Enter");
  await waitForText(explorer, "block-title", new RegExp(`^Block ${order.Block}$`));
  assert.match(await explorer.textContent(".envelope"), /^[0-9a-f]{768}$/);
  await waitForRow(explorer, "prices", "BTCUSDC", "100,000.0");
  await cluster.setPrice(1, 40_123);
  await waitForRow(explorer, "prices", "ETHUSDC", "4,012.3");
  await waitForRow(explorer, "validators", "validator-003", "25.0%");
});

test("resting and stop orders can be cancelled, and refusals name their cause", async () => {
  const page = await openPage(gateway.page_url);
  await submitOrder(page, { price: "99000.05", size: "0.01" });
  await waitForText(page, "ticket-message", /price.*tick/);
  await submitOrder(page, { price: "99000", size: "50" });
  await waitForText(page, "ticket-message", "insufficient_margin");
  await waitForRow(page, "activity", "Rejected: insufficient margin");

  await page.getByRole("radio", { name: "Open orders" }).check();
  await submitOrder(page, { price: "99000", size: "0.01" });
  await waitForRow(page, "activity", "Limit", "99,000.0");
  await submitOrder(page, { side: "Sell", type: "STOP_MARKET", "trigger-price": "95000", size: "0.01" });
  await waitForRow(page, "activity", "Stop market", "95,000.0");
  for (const remainingCount of [1, 0]) {
    await page.getByRole("button", { name: "Cancel" }).first().click();
    await waitForText(page, "open-label", `(${remainingCount})`);
  }
  await page.fill("#leverage", "5");
  await page.getByRole("button", { name: "Set" }).click();
  await page.getByPlaceholder("Now 5×").waitFor();
});

test("after a lost reply, the ticket says that the outcome is unknown, and a retry does not execute twice", async () => {
  const page = await openPage(counterparty.page_url);
  await page.route("**/fapi/v1/order?*", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await submitOrder(page, { price: "98000", size: "0.01" });
  await waitForText(page, "ticket-message", "The outcome is unknown");
  await page.click("#submit-order");
  await waitForText(page, "ticket-message", "duplicated");
  assert.equal((await counterparty.call("GET", "/fapi/v1/openOrders")).length, 1);
});

test("the trading page needs the gateway's credentials", async () => {
  const page = await openPage(gateway.url);
  await page.fill("#api-key", gateway.api_key);
  await page.fill("#api-secret", counterparty.api_secret);
  await page.click("#login button");
  await waitForText(page, "login-message", "Signature");
  await page.fill("#api-secret", gateway.api_secret);
  await page.click("#login button");
  await waitForText(page, "account", "Equity");
});

test("markup in a validator name or a client order id stays text", async () => {
  const keyDirectory = join(cluster.devnet.directory, "validator-2/keys");
  await runTuvalo("stake", "update", "--url", cluster.validators[0].http_url, "--keys", keyDirectory, "--name", markup);
  const explorer = await openPage(observerUrl);
  await waitForRow(explorer, "validators", markup);
  await waitForRow(explorer, "blocks", markup);

  const page = await openPage(gateway.page_url);
  await submitOrder(page, { price: "99000", size: "0.01", "client-order-id": markup });
  await waitForText(page, "ticket-message", "A client order id has at most");
  // The page must not rely on that refusal.
  await submitOrder(page, { "client-order-id": "renamed" });
  await waitForRow(page, "activity", "renamed", "Open");
  const json = (await gateway.call("GET", "/tuvalo/v1/orders")).map((order) => ({ ...order, clientOrderId: markup }));
  await page.route("**/tuvalo/v1/orders?*", (route) => route.fulfill({ json }));
  await waitForRow(page, "activity", markup);
  for (const shown of [explorer, page]) assert.equal(await shown.locator("main img, main b").count(), 0);
});

test("both pages show a halt, and its end", async () => {
  const pages = [await openPage(gateway.page_url), await openPage(observerUrl)];
  for (const page of pages) await waitForText(page, "chain-state", "Live");
  cluster.signalValidators("SIGSTOP", 2);
  try {
    for (const page of pages) {
      await waitForText(page, "banner", /Chain halted.*since block [\d,]+, \d+ s ago/);
      assert.match(await page.title(), /^Chain halted/);
    }
    assert.ok(await pages[0].isDisabled("#submit-order"));
  } finally {
    cluster.signalValidators("SIGCONT", 2);
  }
  for (const page of pages) await page.locator("#banner").waitFor({ state: "hidden" });

  process.kill(gateway.pid);
  await waitForText(pages[0], "banner", "The gateway does not answer");
});
