// Headless Chromium for the tests of the file that imports this one.
import assert from "node:assert/strict";
import { after, afterEach, before } from "node:test";

import { chromium } from "playwright-core";

import { runProgram, waitUntil } from "../harness/devnet.js";

const timeoutMs = 120_000;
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

export const createContext = (options = {}) =>
  browser.newContext({ viewport: { width: 1280, height: 720 }, ...options });

/** The test fails if the page throws, opens a dialog, breaks its security policy or calls another origin. */
export async function openPage(url, options = {}) {
  return openTab(await createContext({ viewport: { width: 1440, height: 900 }, ...options }), url);
}

/** As `openPage`, in a `context` whose storage the tabs share. The page may also call `otherUrls`. */
export async function openTab(context, url, otherUrls = []) {
  const origins = [url, ...otherUrls].map((allowed) => new URL(allowed).origin);
  const page = await context.newPage();
  page.setDefaultTimeout(timeoutMs);
  page.on("pageerror", (error) => pageProblems.push(error.message));
  page.on("dialog", (dialog) => pageProblems.push(`dialog: ${dialog.message()}`));
  page.on("console", (message) => /Security Policy|Trusted/.test(message.text()) && pageProblems.push(message.text()));
  page.on("request", (request) => origins.includes(new URL(request.url()).origin) || pageProblems.push(request.url()));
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
  const row = waitUntil(`#${id} has a row with ${texts}`, () => page.evaluate(findRow, [id, texts]), timeoutMs);
  return row.catch((error) => rethrowWithText(page, id, error));
}

export function waitForText(page, id, text) {
  return page
    .locator(`#${id}`, { hasText: text })
    .waitFor()
    .catch((error) => rethrowWithText(page, id, error));
}

async function rethrowWithText(page, id, cause) {
  const [text, banner] = await page.evaluate(
    (ids) => ids.map((name) => document.getElementById(name)?.textContent),
    [id, "banner"],
  );
  throw new Error(`#${id} has the text "${text}", and the banner "${banner}"`, { cause });
}
