// Headless Chromium for the tests of the file that imports this one.
import assert from "node:assert/strict";
import { after, afterEach, before } from "node:test";

import { chromium } from "playwright-core";

import { runProgram, waitUntil } from "../harness/devnet.js";

const pageProblems = [];
let browser;

before(async () => {
  browser = await chromium.launch({
    executablePath: process.env.CHROMIUM ?? (await runProgram("sh", ["-c", "command -v chromium"])).trim(),
    args: ["--disable-gpu", "--disable-quic"],
  });
});

afterEach(async () => {
  await Promise.all(browser.contexts().map((context) => context.close()));
  assert.deepEqual(pageProblems.splice(0), []);
});

after(() => browser?.close());

/** The test fails if the page throws, opens a dialog, breaks its security policy or calls another origin. */
export async function openPage(url, options = {}) {
  return openTab(await browser.newContext({ viewport: { width: 1440, height: 900 }, ...options }), url);
}

/** As `openPage`, in a `context` whose storage the tabs share. */
export async function openTab(context, url) {
  const page = await context.newPage();
  page.setDefaultTimeout(120_000);
  page.on("pageerror", (error) => pageProblems.push(error.message));
  page.on("dialog", (dialog) => pageProblems.push(`dialog: ${dialog.message()}`));
  page.on("console", (message) => /Security Policy|Trusted/.test(message.text()) && pageProblems.push(message.text()));
  page.on("request", (request) => request.url().startsWith(new URL(url).origin) || pageProblems.push(request.url()));
  await page.goto(url);
  return page;
}

/** Waits for a row of the table in `#id` that contains all of `texts`, and returns its cells' texts by heading. */
export async function waitForRow(page, id, ...texts) {
  const findRow = ([tableId, expectedTexts]) => {
    const getTexts = (cells) => Array.from(cells, (cell) => cell.textContent);
    const rows = Array.from(document.querySelectorAll(`#${tableId} tr`), (row) => getTexts(row.cells));
    const cells = rows.slice(1).find((row) => expectedTexts.every((text) => row.includes(text)));
    return cells && Object.fromEntries(cells.map((text, index) => [rows[0][index], text]));
  };
  return waitUntil(`#${id} has a row with ${texts}`, () => page.evaluate(findRow, [id, texts]));
}

export const waitForText = (page, id, text) => page.locator(`#${id}`, { hasText: text }).waitFor();

export async function submitOrder(page, { side = "Buy", type = "LIMIT", ...fields }) {
  await waitForText(page, "market-name", "BTCUSDC");
  await page.locator("#submit-order:enabled").waitFor();
  await page.getByRole("radio", { name: side }).check();
  await page.selectOption("#order-type", type);
  for (const [id, value] of Object.entries(fields)) await page.fill(`#${id}`, value);
  await page.click("#submit-order");
}

/** Sends an order that reaches the gateway, and whose reply is lost. Its queries fail until the ticket has said so. */
export async function loseOrderReply(page, fields) {
  let isLosing = true;
  await page.route("**/fapi/v1/order?*", async (route) => {
    if (!isLosing) return route.fallback();
    if (route.request().method() === "POST") await route.fetch();
    return route.abort();
  });
  await submitOrder(page, fields);
  await waitForText(page, "ticket-message", "The outcome is unknown");
  isLosing = false;
}
