// The order ticket in headless Chromium, through lost replies, repeated requests, halts and partial fills.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { GatewayDevnet } from "../gateway/gateway_devnet.js";
import { callUntilAnswered } from "../gateway/order_testing.js";
import { waitUntil } from "../harness/devnet.js";
import { loseOrderReply, openPage, openTab, submitOrder, waitForRow, waitForText } from "./browser_testing.js";

const placementPattern = "**/fapi/v1/order?*newClientOrderId*";
const stop = { side: "Sell", type: "STOP_MARKET", "trigger-price": "95000", size: "0.01" };
let cluster, gateway;

before(async () => {
  cluster = await GatewayDevnet.start();
  gateway = await cluster.startGateway(0);
});
after(() => cluster?.stop());

async function countOpenOrders(price) {
  return (await callUntilAnswered(gateway, "GET", "openOrders")).filter((order) => Number(order.price) === price)
    .length;
}

const waitForAnswer = (page) => waitForText(page, "ticket-message", /^(?!Sending|The outcome is unknown)./);

const countOrders = async () => (await callUntilAnswered(gateway, "GET", "allOrders")).length;

/** Types an order and presses Enter while an earlier one is unconfirmed, and checks that nothing is sent. */
async function checkThatOrderIsBlocked(page, fields) {
  const orderCount = await countOrders();
  await waitForText(page, "market-name", "BTCUSDC");
  await page.locator("#submit-order", { hasText: "Buy" }).waitFor();
  for (const [id, value] of Object.entries(fields)) await page.fill(`#${id}`, value);
  await page.press("#size", "Enter");
  await waitForText(page, "action-notices", "had arrived");
  assert.ok(await page.isDisabled("#submit-order"));
  assert.equal(await countOrders(), orderCount);
}

test("an order executes once through a reload, a retyped size and a reload while it is sent", async () => {
  const page = await openPage(gateway.page_url);
  await loseOrderReply(page, { price: "98000", size: "0.01" });
  await page.reload();
  // The reload has replaced the limit price with the mark.
  await checkThatOrderIsBlocked(page, { size: "0.010" });
  await checkThatOrderIsBlocked(page, { price: "98000.0" });
  assert.equal(await countOpenOrders(98_000), 1);

  await page.getByRole("button", { name: "Dismiss" }).click();
  await page.route(placementPattern, (route) => route.fetch(), { times: 1 });
  await submitOrder(page, { price: "98100", size: "0.01" });
  await waitForRow(page, "activity", "98,100.0", "Open");
  await page.reload();
  await waitForText(page, "action-notices", /Limit buy 0.01 BTCUSDC at 98100\) had arrived: Open/);
  await checkThatOrderIsBlocked(page, { price: "98100", size: "0.01" });
  assert.equal(await countOpenOrders(98_100), 1);
});

test("another tab shows an unresolved order, and takes no order until the trader confirms it", async () => {
  const page = await openPage(gateway.page_url);
  const tab = await openTab(page.context(), gateway.page_url);
  await loseOrderReply(page, { price: "98300", size: "0.01" });
  await page.close();
  await checkThatOrderIsBlocked(tab, { price: "98300", size: "0.01" });
  await tab.check("#additional-order");
  await tab.click("#submit-order");
  await waitForText(tab, "ticket-message", /^Open/);
  assert.equal(await countOpenOrders(98_300), 2);
  assert.ok(await tab.isHidden("#action-notices"));
});

test("an order with other options is not confirmed by an earlier one", async () => {
  const page = await openPage(gateway.page_url);
  await loseOrderReply(page, { price: "98200", size: "0.01" });
  await page.check("#reduce-only");
  await checkThatOrderIsBlocked(page, { size: "0.01" });
  await page.check("#additional-order");
  await page.click("#submit-order");
  await waitForText(page, "ticket-message", /^Refused.*no opposing position/);
  assert.equal(await countOpenOrders(98_200), 1);
});

test("after a lost reply, a fill and a close, an equal order is a new order", async () => {
  const order = { type: "MARKET", size: "0.02" };
  await cluster.runTerminal(2, "order place sell 0.04 BTCUSDC --price 100010");
  await cluster.runTerminal(3, "order place buy 0.04 BTCUSDC --price 99990");
  const page = await openPage(gateway.page_url);
  await loseOrderReply(page, order);
  await waitForText(page, "action-notices", /had arrived: Filled/);
  await cluster.runTerminal(0, "order place sell 0.02 BTCUSDC --price market");
  await page.check("#additional-order");
  await submitOrder(page, order);
  await waitForText(page, "ticket-message", /^Filled/);
  assert.equal((await cluster.runTerminal(0, "positions")).positions[0]?.size, "0.020");
  await cluster.runTerminal(0, "order place sell 0.02 BTCUSDC --price market");
});

test("an order has no outcome while its request can still arrive, and one that never arrives has no effect", async () => {
  const page = await openPage(gateway.page_url);
  let requestUrl;
  const holdRequest = (route) => {
    requestUrl = new URL(route.request().url());
    return route.abort();
  };
  await page.route(placementPattern, holdRequest, { times: 1 });
  await submitOrder(page, { price: "98500", size: "0.01" });
  await waitForText(page, "action-notices", "had no effect");
  const { body } = await gateway.send("POST", requestUrl.pathname + requestUrl.search);
  assert.equal(body.code, -1021);
  await page.click("#submit-order");
  await waitForText(page, "ticket-message", /^Open/);
  assert.equal(await countOpenOrders(98_500), 1);
});

test("a cancel that is lost in a halt keeps its notice through a reload, and reports its failure", async () => {
  const page = await openPage(gateway.page_url);
  await submitOrder(page, { price: "98400", size: "0.01", "client-order-id": "uncancelled" });
  await waitForText(page, "ticket-message", /^Open/);
  await page.getByRole("radio", { name: "Open orders" }).check();
  await page.locator("#activity [data-id=uncancelled]").waitFor();
  await page.route("**/fapi/v1/order?*", (route) => route.request().method() !== "DELETE" && route.fallback());
  cluster.signalValidators("SIGSTOP", 2);
  try {
    const request = page.waitForRequest((sent) => sent.method() === "DELETE");
    await page.click("#activity [data-id=uncancelled]");
    await request;
    await page.reload();
    await page.getByText(/cancel of BTCUSDC order uncancelled (has no outcome yet|did not take effect)/).waitFor();
  } finally {
    cluster.signalValidators("SIGCONT", 2);
  }
  await waitForText(page, "action-notices", /uncancelled did not take effect. The order is still open/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.click("#action-notices [data-action=cancel]");
  await page.locator("#action-notices").waitFor({ state: "hidden" });
  await waitUntil("the order is cancelled", async () => (await countOpenOrders(98_400)) === 0);
});

test("a change of leverage whose reply is lost keeps its notice through a reload", async () => {
  const page = await openPage(gateway.page_url);
  await waitForText(page, "market-name", "BTCUSDC");
  await page.route("**/fapi/v1/leverage?*", (route) => route.fetch().then(() => route.abort()));
  await page.fill("#leverage", "19");
  await page.getByRole("button", { name: "Set" }).click();
  await page.locator("#action-notices").waitFor();
  await page.reload();
  await waitForText(page, "action-notices", "A leverage of 19× in BTCUSDC is in effect.");
});

test("an unresolved order that release 0.5.0 stored gets its notice", async () => {
  const page = await openPage(gateway.url);
  const entry = { id: "uncancelled", terms: "Limit buy 0.01 BTCUSDC at 98400", sendTimeMs: 1, minTimeMs: 0 };
  await page.evaluate((text) => localStorage.setItem("unresolved-order:uncancelled", text), JSON.stringify(entry));
  await page.goto(gateway.page_url);
  await waitForText(page, "action-notices", /at 98400\) had arrived: Cancelled/);
});

test("orders that the page could not read are not shown as none", async () => {
  const page = await openPage(gateway.page_url);
  await waitForText(page, "market-name", "BTCUSDC");
  await page.route(/orders\?/i, (route) =>
    route.fulfill({ status: 503, json: { code: -1001, msg: "Not synchronized." } }),
  );
  await page.reload();
  await waitForText(page, "market-name", "BTCUSDC");
  for (const tab of ["statement", "open", "orders"]) {
    await page.locator(`#tabs input[value=${tab}]`).check({ force: true });
    assert.doesNotMatch(await page.textContent("#activity"), /No (open )?orders/);
  }
});

test("the error of a request that the browser repeated is not shown as a refusal", async () => {
  const page = await openPage(gateway.page_url);
  const repeats = new Map([
    [97_000, (route) => route.continue()],
    [97_100, (route) => route.fulfill({ status: 400, json: { code: -1021, msg: "The timestamp is too old." } })],
  ]);
  for (const [price, repeat] of repeats) {
    await page.route(placementPattern, (route) => route.fetch().then(() => repeat(route)), { times: 1 });
    await submitOrder(page, { price: String(price), size: "0.01" });
    await waitForAnswer(page);
    assert.match(await page.textContent("#ticket-message"), /^Order web-\w+ .* had arrived: Open/);
    assert.equal(await page.inputValue("#size"), "");
    await page.getByRole("button", { name: "Dismiss" }).click();
  }
});

test("a stop whose reply was lost can be cancelled and set again", async () => {
  const page = await openPage(gateway.page_url);
  await loseOrderReply(page, stop);
  await callUntilAnswered(gateway, "DELETE", "algoOpenOrders", { symbol: "BTCUSDC" });
  await waitForText(page, "action-notices", "had arrived: Cancelled");
  await page.check("#additional-order");
  await submitOrder(page, stop);
  await waitForAnswer(page);
  assert.equal((await callUntilAnswered(gateway, "GET", "openAlgoOrders")).length, 1);
});

test("an earlier order with a typed id is not shown as the outcome of a later one", async () => {
  const page = await openPage(gateway.page_url);
  await submitOrder(page, { price: "96000", size: "0.01", "client-order-id": "reused" });
  await waitForText(page, "ticket-message", /^Open/);
  await page.route(placementPattern, (route) => route.fetch().then(() => route.abort()));
  await submitOrder(page, { ...stop, "client-order-id": "reused" });
  await waitForText(page, "ticket-message", "not sent: an earlier order has the client order id reused");
  assert.ok(await page.isHidden("#action-notices"));
});

test("a close that fills in part says so, and its retry stays reduce-only", async () => {
  await cluster.runTerminal(1, "order place sell 0.1 BTCUSDC --price 100000");
  await cluster.runTerminal(0, "order place buy 0.1 BTCUSDC --price market");
  await cluster.runTerminal(1, "order place buy 0.04 BTCUSDC --price 99900");
  const page = await openPage(gateway.page_url);
  await waitForText(page, "market-name", "BTCUSDC");
  await page.getByRole("button", { name: "Close…" }).click();
  await page.click("#submit-order");
  await waitForAnswer(page);
  assert.match(await page.textContent("#ticket-message"), /^0.040 filled of 0.100/);
  await cluster.runTerminal(1, "order place buy 0.1 BTCUSDC --price 99900");
  await page.fill("#size", "0.1");
  await page.click("#submit-order");
  await waitForText(page, "ticket-message", /^0.060 filled|^Filled/);
  await waitForText(page, "positions", "No open positions");
});

test("the ticket follows its order, keeps later edits, and explains a fractional leverage", async () => {
  const page = await openPage(gateway.page_url);
  await waitForText(page, "market-name", "BTCUSDC");
  await page.route(placementPattern, (route) => page.fill("#size", "0.07").then(() => route.continue()), { times: 1 });
  await submitOrder(page, { ...stop, "trigger-price": "94000" });
  await waitForText(page, "ticket-message", /^Open/);
  assert.equal(await page.inputValue("#size"), "0.07");
  await waitForRow(page, "activity", "Stop market", "94,000.0", "Open");
  await callUntilAnswered(gateway, "DELETE", "algoOpenOrders", { symbol: "BTCUSDC" });
  await waitForText(page, "ticket-message", /^Cancelled/);
  await page.fill("#leverage", "2.5");
  await page.getByRole("button", { name: "Set" }).click();
  await waitForText(page, "ticket-message", "whole number");
});

test("a stop that is sent into a halt has no outcome, and its drop gets a notice", async () => {
  const page = await openPage(gateway.page_url);
  await page.getByRole("radio", { name: "Open orders" }).check();
  await waitForText(page, "market-name", "BTCUSDC");
  await page.check("#reduce-only");
  // The chain halts between the click and the request. A stalled validator does not admit the order.
  const haltChain = async (route) => {
    cluster.signalValidators("SIGSTOP", 2);
    await waitUntil(
      "the halt is 3 s old",
      async () => (await gateway.send("GET", "/tuvalo/v1/status")).body.age_ms > 3000,
    );
    const parameters = Object.fromEntries(new URL(route.request().url()).searchParams);
    for (const name of ["timestamp", "signature"]) delete parameters[name];
    await route.fulfill({ status: 503, json: await gateway.call("POST", "/fapi/v1/order", parameters) });
  };
  await page.route(placementPattern, haltChain, { times: 1 });
  try {
    await submitOrder(page, { ...stop, "client-order-id": "halted" });
    assert.equal((await waitForRow(page, "activity", "halted")).Status, "No outcome yet");
    await waitForText(page, "action-notices", /halted.*has no outcome yet/);
  } finally {
    cluster.signalValidators("SIGCONT", 2);
  }
  await waitForText(page, "action-notices", /halted.*had no effect: (Dropped|Rejected)(?!: dropped)/);
  await waitForText(page, "ticket-message", /had no effect: (Dropped|Rejected)/);
});
