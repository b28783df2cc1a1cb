// Both pages in headless Chromium, against a devnet with gateways.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { after, before, test } from "node:test";

import { GatewayDevnet } from "../gateway/gateway_devnet.js";
import {
  runProgram,
  runTuvalo,
  runTuvaloToExit,
  sourceDirectory,
  tuvaloProgram,
  waitUntil,
} from "../harness/devnet.js";
import { loseOrderReply, openPage, submitOrder, waitForRow, waitForText } from "./browser_testing.js";

const markup = "<img src=x onerror=alert(1)><b>bold</b>";
const listedMarket = `name = "SOLUSDC"
tick_mantissa = 1
tick_decimals = 2
lot_mantissa = 1
lot_decimals = 1
tick_lot_value_micro_usd = 1000
`;
let cluster;
let gateway;
let counterparty;
let observerUrl;

before(async () => {
  cluster = await GatewayDevnet.start("--epoch-blocks", 100, "--set-chain", "parameters.governance_delay_blocks=5");
  process.env.XDG_STATE_HOME = cluster.devnet.scratchDirectory;
  [gateway, counterparty] = await Promise.all([0, 1].map((index) => cluster.startGateway(index)));
  observerUrl = (await cluster.devnet.readNodes()).observers[0].http_url;
});

after(() => cluster?.stop());

function placeCounterpartyOrder(side) {
  const terms = { symbol: "BTCUSDC", side, type: "LIMIT", price: "100000", quantity: "0.02" };
  return counterparty.call("POST", "/fapi/v1/order", { ...terms, newOrderRespType: "RESULT" });
}

async function searchExplorer(explorer, text) {
  await explorer.fill("#search-text", text);
  await explorer.press("#search-text", "Enter");
}

function placeRestingOrder(id) {
  const terms = { symbol: "BTCUSDC", side: "BUY", type: "LIMIT", price: "97000", quantity: "0.001" };
  return gateway.call("POST", "/fapi/v1/order", { ...terms, newClientOrderId: id, newOrderRespType: "RESULT" });
}

test("an order fills, appears in the statement, and is only ciphertext in the explorer", async () => {
  const page = await openPage(gateway.page_url);
  await submitOrder(page, { price: "100000", size: "0.02", "client-order-id": "first" });
  assert.equal(page.url(), `${gateway.url}/?market=BTCUSDC`);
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

  await submitOrder(page, { side: "Sell", type: "STOP_MARKET", "trigger-price": "95000", size: "0.02" });
  await waitForText(page, "open-label", "(1)");
  await placeCounterpartyOrder("BUY");
  await page.getByRole("button", { name: "Close…" }).click();
  await page.getByRole("button", { name: "Sell 0.020 BTC" }).click();
  await waitForRow(page, "activity", "Taker fill", "Sell", "0.020");
  await waitForText(page, "positions", "No open positions");
  // The stop has ended with the position.
  await waitForText(page, "open-label", "(0)");

  const explorer = await openPage(observerUrl);
  await searchExplorer(explorer, "ab".repeat(32));
  await waitForText(explorer, "block", "has this stealth address");
  await searchExplorer(explorer, ` 0x${trade.stealthAddress.toUpperCase()} `);
  assert.equal(await explorer.textContent("#block mark"), trade.stealthAddress);
  await waitForText(explorer, "block-title", new RegExp(`^Block ${entry.Block}$`));
  await waitForText(explorer, "block", /outputs: 1 to 32 of \d+/);
  assert.equal(await explorer.locator(".addresses .hash").count(), 32);
  await searchExplorer(explorer, order.Block);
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
  await waitForText(page, "ticket-message", /^Refused\. .*margin/i);
  await waitForRow(page, "activity", "Rejected: insufficient margin");
  await submitOrder(page, { price: "150000", size: "0.01" });
  await waitForText(page, "ticket-message", /^Refused\. .*at most 10[.0]*% above/);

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

test("after a lost reply, the ticket says that the outcome is unknown, and a second click does not execute twice", async () => {
  const page = await openPage(counterparty.page_url);
  await loseOrderReply(page, { price: "98000", size: "0.01" });
  await page.click("#submit-order", { force: true });
  await waitForText(page, "ticket-message", "had arrived");
  assert.equal((await counterparty.call("GET", "/fapi/v1/openOrders")).length, 1);

  await page.getByRole("button", { name: "Dismiss" }).click();
  await loseOrderReply(page, { price: "97000", size: "0.01" });
  await page.check("#additional-order");
  await submitOrder(page, { price: "96000", size: "0.01" });
  await waitForRow(page, "activity", "96,000.0", "Open");
});

test("a double click on Cancel, fast or slow, cancels one order", async () => {
  for (const id of ["kept", "clicked"]) await placeRestingOrder(id);
  const page = await openPage(gateway.page_url);
  await page.getByRole("radio", { name: "Open orders" }).check();
  await page.locator("tr", { hasText: "clicked" }).getByRole("button").click();
  await waitForText(page, "open-label", "(1)");
  for (const clickCount of [2, 1]) {
    await page.mouse.down({ clickCount });
    await page.mouse.up({ clickCount });
  }
  await submitOrder(page, { price: "97000", size: "0.001", "client-order-id": "later" });
  await waitForRow(page, "activity", "later");
  const openOrders = await gateway.call("GET", "/fapi/v1/openOrders");
  assert.deepEqual(openOrders.map((order) => order.clientOrderId).sort(), ["kept", "later"]);
});

test("the page's commands deposit and withdraw, and the statement shows both although they cancel out", async () => {
  const page = await openPage(JSON.parse(await cluster.devnet.runCommand("gateway")).page_url);
  await page.getByRole("radio", { name: "Statement" }).check();
  await waitForRow(page, "activity", "Deposit", "+10,000.00");
  await page.getByRole("radio", { name: "Recent orders" }).check();
  const accountId = await page.textContent("#account-identity .hash");
  for (const trader of [0, 1, 2, 3]) assert.notEqual((await cluster.runTerminal(trader, "balance")).account, accountId);

  await page.getByRole("button", { name: "Deposit or withdraw" }).click();
  await page.fill("#withdrawal-amount", "1000");
  const runShownCommand = async (id) => {
    const command = (await page.textContent(id)).replace("DIRECTORY", cluster.devnet.directory);
    return runProgram("/bin/sh", ["-c", command], { env: { ...process.env, PATH: dirname(tuvaloProgram) } });
  };
  await runShownCommand("#deposit-command");
  await page.fill("#withdrawal-destination", "0x'; exit 0 #");
  await assert.rejects(runShownCommand("#withdrawal-command"), { code: 2 });
  await page.fill("#withdrawal-destination", `0x${"ab".repeat(20)}`);
  await runShownCommand("#withdrawal-command");
  await page.getByRole("button", { name: "Done" }).click();

  await waitForText(page, "account", "Balance10,000.00");
  await page.getByRole("radio", { name: "Statement" }).check();
  await waitForRow(page, "activity", "Deposit", "+1,000.00");
  await waitForRow(page, "activity", "Withdrawal", "-1,000.00");
  await waitForText(page, "activity-note", /up to block [\d,]+\..*could have withheld/);
  await page.getByRole("button", { name: "Prove complete" }).click();
  await waitForText(page, "activity-note", "Proven complete");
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

  const page = await openPage(gateway.page_url);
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

test("the trading page takes no order until a long outage is acknowledged", async () => {
  const page = await openPage(gateway.page_url);
  // gateway_restart.test.js covers the outage that sets this field.
  let isAcknowledged = false;
  const { body: status } = await gateway.send("GET", "/tuvalo/v1/status");
  await page.route("**/tuvalo/v1/status", (route) =>
    route.fulfill({ json: { ...status, state: "live", needs_outage_acknowledgement: !isAcknowledged } }),
  );
  await waitForText(page, "outage-notice", "cannot tell whether its last orders executed");
  await waitForText(page, "market-name", "BTCUSDC");
  assert.ok(await page.isDisabled("#submit-order"));

  const reply = page.waitForResponse("**/tuvalo/v1/acknowledgeOutage?*");
  await page.getByRole("button", { name: "Resume trading" }).click();
  isAcknowledged = (await reply).ok();
  await page.locator("#outage-notice").waitFor({ state: "hidden" });
  await page.locator("#submit-order:enabled").waitFor();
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
  await placeRestingOrder("halted");
  await pages[0].getByRole("radio", { name: "Open orders" }).check();
  await waitForRow(pages[0], "activity", "halted");
  cluster.signalValidators("SIGSTOP", 2);
  try {
    // The gateway's reply to a cancel that it sent just before the halt, and that is never included.
    const timeoutReply = { status: 503, json: { code: -1007, msg: "Timeout." } };
    await pages[0].route("**/fapi/v1/order?*", (route) => route.fulfill(timeoutReply), { times: 1 });
    await pages[0].locator("tr", { hasText: "halted" }).getByRole("button").click();
    await waitForText(pages[0], "action-notices", "order halted has no outcome yet");
    await waitForRow(pages[1], "validators", "validator-000", "No reply");
    await waitForRow(pages[1], "validators", "validator-003", "Stalled");
    for (const page of pages) {
      await waitForText(page, "banner", /Chain halted.*since block [\d,]+, \d+ s ago/);
      assert.match(await page.title(), /^Chain halted/);
    }
    assert.ok(await pages[0].isDisabled("#submit-order"));
  } finally {
    cluster.signalValidators("SIGCONT", 2);
  }
  for (const page of pages) await page.locator("#banner").waitFor({ state: "hidden" });
  await waitForText(pages[0], "action-notices", "order halted did not take effect. The order is still open.");
  await pages[0].click("#action-notices [data-action=cancel]");
  await pages[0].locator("#action-notices").waitFor({ state: "hidden" });

  process.kill(gateway.pid);
  await waitForText(pages[0], "banner", "The gateway does not answer");
});
