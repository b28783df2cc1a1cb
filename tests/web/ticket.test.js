// The order ticket in headless Chromium, through lost replies, repeated requests, halts and partial fills.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { GatewayDevnet } from "../gateway/gateway_devnet.js";
import { callUntilAnswered } from "../gateway/order_testing.js";
import { waitUntil } from "../harness/devnet.js";
import { loseOrderReply, openPage, submitOrder, waitForRow, waitForText } from "./browser_testing.js";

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

test("an order executes once through a reload, a retyped size and a reload while it is sent", async () => {
  const page = await openPage(gateway.page_url);
  await loseOrderReply(page, { price: "98000", size: "0.01" });
  await page.reload();
  await submitOrder(page, { price: "98000.0", size: "0.010" });
  await waitForAnswer(page);
  assert.equal(await countOpenOrders(98_000), 1);

  await page.route(placementPattern, (route) => route.fetch(), { times: 1 });
  await submitOrder(page, { price: "98100", size: "0.01" });
  await waitForRow(page, "activity", "98,100.0", "Open");
  await page.reload();
  await waitForText(page, "order-notices", /Limit buy 0.01 BTCUSDC at 98100\) had arrived: Open/);
  await submitOrder(page, { price: "98100", size: "0.01" });
  await waitForText(page, "ticket-message", "had arrived");
  assert.equal(await countOpenOrders(98_100), 1);
});

test("a retry with other options says that the earlier order lacks them", async () => {
  const page = await openPage(gateway.page_url);
  await loseOrderReply(page, { price: "98200", size: "0.01" });
  await page.check("#reduce-only");
  await submitOrder(page, { price: "98200", size: "0.01" });
  await waitForText(page, "ticket-message", "is not reduce-only. The order with your other options was not placed.");
  assert.equal(await countOpenOrders(98_200), 1);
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
    assert.match(await page.textContent("#ticket-message"), /^Open web-\w+ had arrived/);
    assert.equal(await page.inputValue("#size"), "");
  }
});

test("a stop whose reply was lost can be cancelled and set again", async () => {
  const page = await openPage(gateway.page_url);
  await loseOrderReply(page, stop);
  await callUntilAnswered(gateway, "DELETE", "algoOpenOrders", { symbol: "BTCUSDC" });
  await submitOrder(page, stop);
  await waitForAnswer(page);
  assert.equal((await callUntilAnswered(gateway, "GET", "openAlgoOrders")).length, 1);
});

test("an earlier order with a typed id is not shown as the outcome of a later one", async () => {
  const page = await openPage(gateway.page_url);
  await submitOrder(page, { price: "96000", size: "0.01", "client-order-id": "reused" });
  await waitForText(page, "ticket-message", /^Open/);
  await loseOrderReply(page, { ...stop, "client-order-id": "reused" });
  await waitForText(page, "order-notices", /\) had/);
  assert.match(await page.textContent("#order-notices"), /had no effect/);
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
    await waitForText(page, "order-notices", /halted.*has no outcome yet/);
  } finally {
    cluster.signalValidators("SIGCONT", 2);
  }
  await waitForText(page, "order-notices", /halted.*had no effect: (Dropped|Rejected)(?!: dropped)/);
  await waitForText(page, "ticket-message", /^(Dropped|Rejected)/);
});
