// A batch is one bundle, and an atomic one places all of its orders or none.
import assert from "node:assert/strict";
import { after, before, it } from "node:test";

import { waitUntil } from "../harness/devnet.js";
import { GatewayDevnet, stopProcess } from "./gateway_devnet.js";
import { BID, callUntilAnswered, getOrder, placeOrder } from "./order_testing.js";

let devnet, gateway;

const makeQuote = (name, terms = {}) => ({ ...BID, timeInForce: "GTX", newClientOrderId: name, ...terms });
const makeNames = (prefix, count) => Array.from({ length: count }, (_, index) => `${prefix}-${index}`);
const getResult = (element) => element.status ?? element.code;

async function getBundleCount() {
  return (await gateway.send("GET", "/tuvalo/v1/status")).body.sent_bundle_count;
}

async function listOpenNames() {
  return (await callUntilAnswered(gateway, "GET", "openOrders")).map((order) => order.clientOrderId);
}

function replaceOrders(cancelledNames, orders, parameters = {}) {
  const cancels = cancelledNames.map((name) => ({ origClientOrderId: name }));
  return callUntilAnswered(gateway, "POST", "batchOrders", {
    atomic: true,
    cancelOrders: cancels.length > 0 ? JSON.stringify(cancels) : "",
    batchOrders: JSON.stringify(orders),
    ...parameters,
  });
}

before(async () => {
  devnet = await GatewayDevnet.start();
  gateway = await devnet.startGateway(0);
  await placeOrder(await devnet.startGateway(1), "ask", { side: "SELL", price: "100500", quantity: "1" });
});

after(() => devnet?.stop());

it("sends a batch of orders, of modifies or of cancels as one bundle", async () => {
  const names = makeNames("plain", 128);
  const requests = [
    ["POST", { batchOrders: JSON.stringify(names.map((name) => makeQuote(name))) }, "NEW"],
    [
      "PUT",
      { batchOrders: JSON.stringify(names.map((name) => ({ ...BID, origClientOrderId: name, price: "98000" }))) },
      "NEW",
    ],
    ["DELETE", { symbol: BID.symbol, origClientOrderIdList: JSON.stringify(names) }, "CANCELED"],
  ];
  for (const [method, parameters, status] of requests) {
    const bundleCount = await getBundleCount();
    const reply = await gateway.call(method, "/fapi/v1/batchOrders", { ...parameters, newOrderRespType: "RESULT" });
    assert.deepEqual(reply.map(getResult), Array(names.length).fill(status));
    assert.equal(await getBundleCount(), bundleCount + 1);
  }
});

it("replaces a ladder in one bundle, and refuses the retry", async () => {
  const [first, second] = [makeNames("first", 64), makeNames("second", 64)];
  await replaceOrders(
    [],
    first.map((name) => makeQuote(name)),
  );
  const bundleCount = await getBundleCount();
  const quotes = second.map((name) => makeQuote(name));
  const reply = await replaceOrders(first, quotes);
  assert.deepEqual(
    reply.map((order) => `${order.clientOrderId} ${order.status}`),
    [...first.map((name) => `${name} CANCELED`), ...second.map((name) => `${name} NEW`)],
  );
  assert.equal((await replaceOrders(first, quotes)).code, -4116);
  assert.equal(await getBundleCount(), bundleCount + 1);
  assert.deepEqual(await listOpenNames(), second);
  await gateway.call("DELETE", "/fapi/v1/allOpenOrders", { symbol: BID.symbol });
});

it("places no order if one would cross or a cancel fails, and keeps the cancels", async () => {
  await replaceOrders([], [makeQuote("old-0"), makeQuote("old-1")]);
  const crossed = await replaceOrders(["old-0"], [makeQuote("new-0"), makeQuote("new-1", { price: "100500" })]);
  assert.deepEqual(crossed.map(getResult), ["CANCELED", -2010, -5022]);
  assert.match(crossed[1].msg, /bundle_failed/);
  assert.deepEqual(await listOpenNames(), ["old-1"]);
  const late = await replaceOrders(["old-0", "old-1"], [makeQuote("new-0")], { newOrderRespType: "ACK" });
  assert.deepEqual(late.map(getResult), [-2011, "CANCELED", -2010]);
  assert.deepEqual(await listOpenNames(), []);
  assert.deepEqual((await replaceOrders([], [makeQuote("new-0")])).map(getResult), ["NEW"]);
});

it("sends nothing of an invalid atomic batch", async () => {
  const bundleCount = await getBundleCount();
  const cases = [
    [["new-0"], [makeQuote("a"), makeQuote("b", { timeInForce: "GTC" })], {}, /batchOrders\[1\].*GTX/],
    [["new-0"], [makeQuote("a"), makeQuote("a")], {}, /same client order id/],
    [["new-0", "missing"], [makeQuote("a")], {}, /cancelOrders\[1\].*does not exist/],
    [["new-0"], makeNames("many", 128).map((name) => makeQuote(name)), {}, /128 slots/],
    [["new-0"], [makeQuote("a")], { atomic: false }, /needs atomic=true/],
  ];
  for (const [cancelledNames, orders, parameters, pattern] of cases) {
    const { code, msg } = await replaceOrders(cancelledNames, orders, parameters);
    assert.equal(code, -1130);
    assert.match(msg, pattern);
  }
  assert.equal(await getBundleCount(), bundleCount);
  assert.deepEqual(await listOpenNames(), ["new-0"]);
});

it("shows the outcome of an acknowledged atomic batch after a crash", async () => {
  const quotes = [makeQuote("resumed-0"), makeQuote("resumed-1", { price: "100500" })];
  await replaceOrders(["new-0"], quotes, { newOrderRespType: "ACK" });
  await stopProcess(gateway, "SIGKILL");
  gateway = await devnet.startGateway(0);
  await waitUntil("the batch has its outcome", async () => (await listOpenNames()).length === 0);
  assert.equal((await getOrder(gateway, "resumed-0")).reason, "bundle_failed");
  assert.equal((await getOrder(gateway, "new-0")).status, "CANCELED");
});
