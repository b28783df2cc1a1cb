// Both pages in headless Chromium, against a devnet.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { runTuvalo, runTuvaloToExit, sourceDirectory, waitUntil } from "../harness/devnet.js";
import { readStatement } from "../harness/observations.js";
import { openPage, waitForRow, waitForText } from "./browser_testing.js";
import { clickButton, PageDevnet, submitOrder } from "./trading_page_testing.js";

const markup = "<img src=x onerror=alert(1)><b>bold</b>";
const listedMarket = `name = "SOLUSDC"
tick_mantissa = 1
tick_decimals = 2
lot_mantissa = 1
lot_decimals = 1
tick_lot_value_micro_usd = 1000
`;
let cluster;
let observerUrl;

before(async () => {
  cluster = await PageDevnet.start("--epoch-blocks", 100, "--set-chain", "parameters.governance_delay_blocks=5");
  ({ observerUrl } = cluster);
  await cluster.runTerminal(3, "order cancel-all");
});

after(() => cluster?.stop());

const placeCounterpartyOrder = (side) => cluster.runTerminal(1, `order place ${side} 0.02 BTCUSDC --price 100000`);

async function searchExplorer(explorer, text) {
  await explorer.fill("#search-text", text);
  await explorer.press("#search-text", "Enter");
}

test("an order fills, appears in the statement, and is only ciphertext in the explorer", async () => {
  const page = await cluster.openTrader(0);
  await submitOrder(page, { price: "100000", size: "0.02" });
  await waitForRow(page, "activity", "Open", "100,000.0");
  await page.locator("#activity [title*='saved in']").waitFor();
  await placeCounterpartyOrder("sell");
  await waitForRow(page, "activity", "Filled", "100,000.00", "0.30");
  await waitForRow(page, "positions", "BTCUSDC", "Long 0.020", "100,000.00");
  await page.locator("#chart .candle").first().waitFor({ state: "attached" });

  await page.getByRole("radio", { name: "Statement" }).check();
  const entry = await waitForRow(page, "activity", "Maker fill", "BTCUSDC", "Buy", "100,000.0", "0.020");
  const stealthAddress = (await readStatement(cluster.devnet, cluster.nodes.observers[0], 0)).at(-1).stealth_address;
  assert.deepEqual([entry["Stealth address"], entry.Amount, entry.Balance], [stealthAddress, "-0.30", "9,999.70"]);

  await submitOrder(page, { side: "Sell", type: "market stop", "trigger-price": "95000", size: "0.02" });
  await waitForText(page, "open-label", "(1)");
  await placeCounterpartyOrder("buy");
  await page.getByRole("button", { name: "Close…" }).click();
  await page.getByRole("button", { name: "Sell 0.020 BTC" }).click();
  await waitForRow(page, "activity", "Taker fill", "Sell", "0.020");
  await waitForText(page, "positions", "No open positions");
  // The stop has ended with the position.
  await waitForText(page, "open-label", "(0)");

  const explorer = await openPage(observerUrl);
  await searchExplorer(explorer, "ab".repeat(32));
  await waitForText(explorer, "block", "has this stealth address");
  await searchExplorer(explorer, ` 0x${stealthAddress.toUpperCase()} `);
  assert.equal(await explorer.textContent("#block mark"), stealthAddress);
  await waitForText(explorer, "block-title", new RegExp(`^Block ${entry.Block}$`));
  await waitForText(explorer, "block", /outputs: 1 to 32 of \d+/);
  assert.equal(await explorer.locator(".addresses .hash").count(), 32);
  await searchExplorer(explorer, "1");
  await waitForText(explorer, "block-title", /^Block 1$/);
  await searchExplorer(explorer, entry.Block);
  await waitForText(explorer, "block-title", new RegExp(`^Block ${entry.Block}$`));
  assert.match(await explorer.textContent(".envelope"), /^[0-9a-f]{768}$/);
  await waitForRow(explorer, "prices", "BTCUSDC", "100,000.0");
  await cluster.setPrice(1, 40_123);
  await waitForRow(explorer, "prices", "ETHUSDC", "4,012.3");
  await waitForRow(explorer, "validators", "validator-003", "25.0%");
});

test("resting and stop orders can be cancelled, and refusals name their cause in a trader's words", async () => {
  const page = await cluster.openTrader(0);
  for (const [price, size, cause] of [
    ["99000.05", "0.01", "The price must be a multiple of 0.1."],
    ["99,000", "0.01", "Enter the price as a number"],
    ["99000", "50", "Refused You do not have enough free margin."],
    ["150000", "0.01", "A buy can be at most 10% above the market price"],
    ["9000", "0.001", "An order must be worth at least 10.00 USD."],
  ]) {
    await submitOrder(page, { price, size });
    await waitForText(page, "ticket-message", cause);
  }
  await waitForRow(page, "activity", "Refused", "You do not have enough free margin.");

  await page.getByRole("radio", { name: "Open orders" }).check();
  await submitOrder(page, { price: "99000", size: "0.01" });
  await waitForText(page, "open-label", "(1)");
  await submitOrder(page, { side: "Sell", type: "market stop", "trigger-price": "95000", size: "0.01" });
  await waitForText(page, "open-label", "(2)");
  await waitForRow(page, "activity", "Limit", "99,000.0");
  await waitForRow(page, "activity", "Stop market at 95,000.0");
  for (const remainingCount of [1, 0]) {
    await page.getByRole("button", { name: "Cancel" }).first().click();
    await waitForText(page, "open-label", `(${remainingCount})`);
  }
});

test("an isolated position takes more margin, which moves its liquidation price", async () => {
  await cluster.runTerminal(1, "order place sell 0.1 BTCUSDC --price 100000");
  const page = await cluster.openTrader(2);
  await clickButton(page, "Cross 20×");
  const submitField = async (id, value, button, message) => {
    await page.fill(`#${id}`, value);
    await clickButton(page, button);
    await waitForText(page, "margin-message", message);
  };
  await submitField("leverage", "2.5", "Set leverage", "whole number from 1 to 20");
  await submitField("leverage", "10", "Set leverage", "took effect");
  await clickButton(page, "Switch to isolated");
  await waitForText(page, "margin-summary", "Isolated 10×");
  await clickButton(page, "Done");
  await submitOrder(page, { type: "market", size: "0.1" });
  await waitForRow(page, "positions", "Isolated 10×, 1,000.00", "92,307.6");
  await waitForText(page, "account", /Cross initial margin0.00Cross maintenance margin0.00/);

  await clickButton(page, "Isolated 10×, 1,000.00");
  await submitField("margin-amount", "500", "Add margin", "Adding 500.00 USD of margin in BTCUSDC took effect");
  await waitForRow(page, "positions", "Isolated 10×, 1,500.00", "87,179.4");
  await submitField("margin-amount", "600", "Remove margin", "Refused. You do not have enough free margin.");
  await clickButton(page, "Switch to cross");
  await waitForText(page, "margin-message", "Close your position and cancel your orders");
});

test("a double click on Cancel, fast or slow, cancels one order", async () => {
  for (const price of [97_000, 97_100]) await cluster.runTerminal(0, `order place buy 0.001 BTCUSDC --price ${price}`);
  const page = await cluster.openTrader(0);
  await page.getByRole("radio", { name: "Open orders" }).check();
  await waitForText(page, "open-label", "(2)");
  await page.locator("#activity tr", { hasText: "97,100.0" }).getByRole("button").click();
  await waitForText(page, "open-label", "(1)");
  for (const clickCount of [2, 1]) {
    await page.mouse.down({ clickCount });
    await page.mouse.up({ clickCount });
  }
  await submitOrder(page, { price: "97200", size: "0.001" });
  await waitForText(page, "ticket-message", /^Open/);
  const prices = (await cluster.listOpenOrders(0)).map(({ price }) => Number(price));
  assert.deepEqual(prices.sort(), [97_000, 97_200]);
});

test("an entry carries a take-profit and a stop-loss, of which one ends the other, and a stop can trail", async () => {
  await cluster.runTerminal(1, "order place sell 0.01 BTCUSDC --price 100000");
  await cluster.runTerminal(1, "order place buy 0.01 BTCUSDC --price 99900");
  await cluster.runTerminal(0, "order cancel-all");
  const page = await cluster.openTrader(0);
  await submitOrder(page, { type: "market", size: "0.01", "take-profit": "99000" });
  await waitForText(page, "ticket-message", "has already been passed");
  await submitOrder(page, { type: "market", size: "0.01", "take-profit": "101000", "stop-loss": "99500" });
  await waitForText(page, "ticket-message", /^Filled/);
  assert.equal(await page.inputValue("#stop-loss"), "");
  await submitOrder(page, { side: "Sell", type: "market trailing_stop", size: "0.01", "trailing-distance": "2.5" });
  await waitForRow(page, "activity", "Open", "Trailing stop 2.5%, reduce only");
  await waitForRow(page, "activity", "Open", "Attached take-profit at 101,000.0");
  await cluster.setPrice(0, 994_000);
  await waitForRow(page, "activity", "Filled", "Attached stop at 99,500.0", "99,900.00");
  await waitForRow(page, "activity", "Cancelled", "Attached take-profit at 101,000.0");
  await waitForText(page, "open-label", "(0)");
  await cluster.setPrice(0, 1_000_000);
});

test("a pegged order follows the mark, and an expiry applies to one order", async () => {
  const page = await cluster.openTrader(0);
  const pegged = { type: "limit none pegged", size: "0.01", price: "100500" };
  for (const [offset, cause] of [
    ["-0.05", "must be a multiple of 0.1"],
    ["-1e3", "as a number"],
    ["-999999999", "too large"],
    ["+600", "beyond the order's limit"],
  ]) {
    await submitOrder(page, { ...pegged, "peg-offset": offset });
    await waitForText(page, "ticket-message", cause);
  }
  await page.selectOption("#expiry", "For 1 hour");
  const minExpiryTimeMs = Date.now() + 3_600_000;
  await submitOrder(page, { ...pegged, "peg-offset": "-20.5" });
  const { Type } = await waitForRow(page, "activity", "Open", "100,500.0");
  assert.match(Type, /^Pegged, offset -20.5, until [\d-]+ [\d:]+$/);
  const [order] = await cluster.listOpenOrders(0);
  assert.ok(order.expiry_time_ms >= minExpiryTimeMs && order.expiry_time_ms <= Date.now() + 3_600_000);
  assert.equal(await page.inputValue("#expiry"), "");

  await cluster.setPrice(0, 1_001_000);
  await waitForText(page, "market-facts", "100,100.0");
  await cluster.runTerminal(1, "order place sell 0.01 BTCUSDC --price market");
  await waitForText(page, "ticket-message", "Filled 0.010 at an average of 100,079.50");
  await cluster.setPrice(0, 1_000_000);
});

test("W32: a trade-only key does not replace the saved secret of its account", async () => {
  const [keyFile, tradeKeyFile] = ["owner.key", "trade.key"].map((name) => join(cluster.devnet.scratchDirectory, name));
  await cluster.devnet.runCommand("trader-key", "--trader", 1, "--output", keyFile);
  const { account } = await cluster.runTerminal(1, "balance");
  await runTuvalo("key", "create-trade-key", "--account", account, "--output", tradeKeyFile);
  const page = await cluster.openTab(await cluster.createContext());
  for (const path of [keyFile, tradeKeyFile]) {
    await page.click("summary");
    await page.fill("#secret", (await readFile(path, "utf8")).trim());
    await page.press("#secret", "Enter");
    await clickButton(page, "Account");
    await page.fill("#new-password", "a long password");
    await clickButton(page, "Save");
    await waitForText(page, "account-message", "Saved");
    await clickButton(page, "Sign out");
    await page.locator("#login").waitFor();
  }
  const names = await page.locator("#saved-account option").allTextContents();
  assert.deepEqual(names.sort(), [account, `${account} (trade only)`]);
});

test("a sub-account gets money by a transfer once it is open, and has its own balance and record", async () => {
  const page = await cluster.openTrader(3);
  const sendTransfer = async (recipient, message) => {
    await waitForText(page, "account", "Equity");
    await clickButton(page, "Deposit or withdraw");
    await page.fill("#transfer-amount", "250");
    await page.fill("#transfer-recipient", recipient);
    await clickButton(page, "Transfer");
    await waitForText(page, "transfer-message", message);
    await clickButton(page, "Done");
  };
  const switchAccount = async (index, balance) => {
    await page.click("#account-button");
    await page.fill("#sub-account", String(index));
    await clickButton(page, "Switch");
    await waitForText(page, "account", new RegExp(`^Equity${balance}Balance`));
  };
  await sendTransfer("1", "That account is not open yet");
  await sendTransfer(`tuvalo1${"q".repeat(32)}`, "mistyped");
  await switchAccount(1, "0.00");
  await waitForText(page, "account-button", "Sub-account 1");
  await switchAccount(0, "10,000.00");
  await sendTransfer("1", /The transfer of 250.00 USD to sub-account 1 took effect.*a fee of 1 USD/);
  await switchAccount(1, "249.00");
  assert.equal(
    await page.textContent("#account-id"),
    (await cluster.runTerminal(3, "balance --sub-account 1")).account,
  );
  await clickButton(page, "Deposit or withdraw");
  await waitForRow(page, "transfer-list", "Transfer", "249.00", "Received, after an activation fee of 1.00");
});

test("a market listed after the genesis has its name, units and state everywhere", async (context) => {
  const [marketFile, keyFile, viewerFile] = ["market.toml", "maker.key", "viewer.key"].map((name) =>
    join(cluster.devnet.scratchDirectory, name),
  );
  await writeFile(marketFile, listedMarket);
  await cluster.voteWithQuorum("market", "--file", marketFile);
  const explorer = await openPage(observerUrl);
  await waitForRow(explorer, "prices", "SOLUSDC");
  await cluster.setPrice(2, 20_000);
  await waitForRow(explorer, "prices", "SOLUSDC", "Trading", "200.00");

  const page = await cluster.openTrader(0);
  await page.getByRole("button", { name: "SOLUSDC" }).click();
  await page.reload();
  await waitForText(page, "market-name", "SOLUSDC");

  await cluster.devnet.runCommand("trader-key", "--trader", 2, "--output", keyFile);
  const { chain_id: chainId } = await (await fetch(`${observerUrl}/v1/chain`)).json();
  const makerPath = join(sourceDirectory, "examples/typescript/market-maker.js");
  const makerArguments = [makerPath, chainId, cluster.validators[0].client_address, keyFile, "SOLUSDC", "1.5"];
  const maker = spawn(process.execPath, makerArguments, { stdio: ["ignore", "ignore", "inherit"] });
  context.after(() => maker.kill("SIGKILL"));
  await waitUntil(
    "the example bot's quote has filled",
    async () => (await cluster.runTerminal(0, "order place buy 1.5 SOLUSDC --price market")).status === "filled",
  );
  maker.kill("SIGINT");
  await once(maker, "exit");

  for (const [command, state] of Object.entries({ pause: "Paused", delist: "Delisted", settle: "Settled" })) {
    await cluster.voteWithQuorum(command, "SOLUSDC");
    // A delisting applies once the pause ends.
    if (command === "delist") await cluster.voteWithQuorum("resume", "SOLUSDC");
    await waitForRow(explorer, "prices", "SOLUSDC", state);
    await waitForText(page, "market-name", `SOLUSDC ${state}`);
    await waitForText(page, "market-restriction", state.toLowerCase());
    assert.equal((await cluster.runTerminal(0, "markets")).markets[2].state, state.toLowerCase());
  }
  await page.getByRole("radio", { name: "Statement" }).check();
  const entry = await waitForRow(page, "activity", "Settlement fill", "SOLUSDC", "Sell", "200.00", "1.5");

  await writeFile(viewerFile, await cluster.devnet.runCommand("viewer-key", "--trader", 0), { mode: 0o600 });
  const readCsv = (...range) =>
    runTuvaloToExit(["history", "--viewer-key-file", viewerFile, "--url", observerUrl, "--format", "csv", ...range]);
  const [date] = entry["Time, UTC"].split(" ");
  const { output, errors } = await readCsv("--from", date, "--to", date);
  assert.match(output, new RegExp(`,settlement,.*,${date} [\\d:.]+,SOLUSDC,settled,200.00,1.5,0.0,`));
  assert.match(errors, /Not proven complete/);
  assert.match((await readCsv("--to", "2020-01-01")).output, /^height,.*,funding_usd\n$/);
});

test("markup in a validator name or a relay's refusal stays text", async () => {
  const keyDirectory = join(cluster.devnet.directory, "validator-2/keys");
  await runTuvalo("stake", "update", "--url", cluster.validators[0].http_url, "--keys", keyDirectory, "--name", markup);
  const explorer = await openPage(observerUrl);
  await waitForRow(explorer, "validators", markup);
  await waitForRow(explorer, "blocks", markup);

  const context = await cluster.createContext();
  await context.routeWebSocket(/./, (socket) => socket.close({ reason: markup }));
  const page = await cluster.openTrader(0, context);
  await waitForText(page, "banner", markup);
  for (const shown of [explorer, page]) assert.equal(await shown.locator("main img, #banner img, b").count(), 0);
});

test("both pages show a halt, and its end", async () => {
  const pages = [await cluster.openTrader(0), await openPage(observerUrl)];
  await pages[0].locator("#submit-order:enabled").waitFor();
  await waitForText(pages[1], "chain-state", "Live");
  cluster.signalValidators("SIGSTOP", 2);
  try {
    await waitForRow(pages[1], "validators", "validator-000", "No reply");
    await waitForRow(pages[1], "validators", "validator-003", "Stalled");
    for (const page of pages) {
      await waitForText(page, "banner", /(Chain halted|No new blocks).*since block [\d,]+, \d+ s ago/);
      assert.match(await page.title(), /^(Chain halted|No new blocks)/);
    }
    await pages[0].locator("#submit-order:disabled").waitFor();
  } finally {
    cluster.signalValidators("SIGCONT", 2);
  }
  for (const page of pages) await page.locator("#banner").waitFor({ state: "hidden" });

  process.kill(cluster.nodes.relay.pid);
  await waitForText(pages[0], "banner", "lost its connections");
  await cluster.startValidators();
  await pages[0].locator("#submit-order:enabled").waitFor();
});

test("the chart adds the observer's candles to the page's own marks", async () => {
  const context = await cluster.createContext();
  await context.route("**/v1/explorer/candles?*", async (route) => {
    const readCandles = async () => (await (await route.fetch()).json()).candles.at(0);
    const first = await waitUntil("the observer has a candle", readCandles);
    const candles = [5, 4, 3].map((age) => ({ ...first, time_ms: first.time_ms - age * 60_000, close_ticks: 999_000 }));
    await route.fulfill({ response: await route.fetch(), json: { candles } });
  });
  const page = await cluster.openTrader(0, context);
  await waitUntil(
    "three falling candles are drawn",
    async () => (await page.locator("#chart .candle.bad").count()) === 3,
  );
  await page.locator("#chart .candle.good").first().waitFor({ state: "attached" });
});

test("W22: orders that the page has not read are not shown as none", async () => {
  const context = await cluster.createContext();
  await context.addInitScript(() => Object.defineProperty(document, "hidden", { value: true }));
  const page = await cluster.openTrader(0, context);
  await page.getByRole("radio", { name: "Open orders" }).check();
  await waitForText(page, "activity", "has not been read yet");
  await waitForText(page, "open-label", "(?)");
  await waitForText(page, "positions", "has not been read yet");
  await page.getByRole("radio", { name: "Statement" }).check();
  await waitForText(page, "activity", "Reading the statement");
});
