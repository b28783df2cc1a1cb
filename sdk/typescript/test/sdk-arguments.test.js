// Every public function refuses what it would otherwise ignore. No test connects.
import assert from "node:assert/strict";
import { test } from "node:test";

import * as sdk from "@tuvalo/sdk";

const keys = sdk.deriveKeys(sdk.generatePhrase());
const traderOptions = { chainId: "00".repeat(32), seeds: ["127.0.0.1:1"], signer: keys };
const reference = { clientOrderId: 1n, market: 0 };
const order = { ...reference, side: "buy", price: 100n, size: 1n };

function createTrader(context) {
  const trader = new sdk.Trader(traderOptions);
  context.after(() => trader.close());
  return trader;
}

test("C56: an action with an unknown field is refused by name", (context) => {
  const trader = createTrader(context);
  const cases = {
    postOnly: () => trader.placeOrder({ ...order, postOnly: true }),
    stopPrice: () => trader.submitOperation({ kind: "placeOrder", ...order, stopPrice: 1n }),
    size: () => trader.amendOrder({ ...reference, size: 1n }),
    price: () => trader.cancelOrder({ ...reference, price: 1n }),
    all: () => trader.cancelOrder({ ...order, all: true }),
    markets: () => trader.submitOperation({ kind: "cancelAll", markets: [0], scope: "all" }),
    asset: () =>
      trader.submitOperation({ kind: "withdraw", amount: 1n, destination: new Uint8Array(32), asset: "ETH" }),
    expiry: () => trader.placeOrder(order, { expiry: 20 }),
  };
  for (const [name, submit] of Object.entries(cases)) assert.throws(submit, RegExp(`unknown field "${name}"`));
  assert.throws(() => trader.placeOrder({ ...order, kind: "cancelOrder" }), /order.kind must be one of placeOrder/);
  for (const value of [reference, order]) assert.equal(trader.cancelOrder(value).progress.state, "queued");
});

test("C56: an unknown option, an unknown event and a value of the wrong type are refused by name", async (context) => {
  const trader = createTrader(context);
  const statementOptions = { chainId: "00".repeat(32), observerUrl: "http://127.0.0.1:1", viewerKey: keys.viewerKey };
  const cases = [
    [() => new sdk.Trader({ ...traderOptions, timeout: 5 }), /new Trader: options has the unknown field "timeout"/],
    [() => new sdk.Trader({ ...traderOptions, resumeAfter: 5 }), /options.resumeAfter must be a bigint/],
    [() => new sdk.Trader({ ...traderOptions, timeoutMs: "5" }), /options.timeoutMs must be a number/],
    [() => new sdk.Trader({ ...traderOptions, seeds: "127.0.0.1:1" }), /options.seeds must be an array/],
    [() => new sdk.Trader({ ...traderOptions, signer: keys.viewerKey }), /options.signer has the unknown field/],
    [() => trader.on("fill", assert.fail), /the event must be one of update, markets, status, .*not fill/],
    [() => trader.readAccount(keys.accountId), /readAccount\(\) takes no argument 1/],
    [() => trader.placeOrder({ ...order, reduceOnly: "true" }), /reduceOnly: expected one of false, true/],
    [() => trader.placeOrder(order).waitUntilFinal({ timeoutMs: 5 }), /timeoutMs must be a number/],
    [() => trader.placeOrder(order).waitForPreconfirmation(NaN), /timeoutMs must be a number/],
    [() => sdk.deriveKeys(sdk.generatePhrase(), { passphrase: "x" }), /unknown field "passphrase"/],
    [() => sdk.generatePhrase(12), /takes no argument 1/],
    [() => sdk.parseUnits(0.1, sdk.microUsd), /text must be a string/],
    [() => sdk.formatUnits(1n, sdk.microUsd, 2), /takes no argument 3/],
    [() => keys.key.signDigest(new Uint8Array(33)), /digest must be a Uint8Array of 32 bytes/],
    [() => sdk.readStatement({ ...statementOptions, proveComplete: true }), /unknown field "proveComplete"/],
    [() => sdk.readStatement({ ...statementOptions, trustsObserver: "false" }), /trustsObserver must be a boolean/],
  ];
  for (const [call, pattern] of cases) await assert.rejects(async () => call(), pattern);
  assert.deepEqual([keys.accountId].map(sdk.formatAccountId).map(sdk.parseAccountId), [keys.accountId]);
});

test("C58: an optional field that is undefined counts as absent", (context) => {
  const trader = createTrader(context);
  const addSubmission = context.mock.method(trader.client.queue, "addSubmission");
  const optionalNames = ["price", "timeInForce", "reduceOnly", "type", "maxSlippageBps", "trigger", "triggerPrice"];
  const undefinedFields = Object.fromEntries(optionalNames.map((name) => [name, undefined]));
  for (const request of [order, { ...reference, side: "buy", size: 1n, type: "market" }]) {
    for (const method of ["placeOrder", "cancelOrder"]) {
      trader[method](request);
      trader[method](Object.freeze({ ...undefinedFields, ...request }));
      const [expected, actual] = addSubmission.mock.calls.slice(-2).map((call) => call.arguments[0].batch);
      assert.deepEqual(actual, expected);
    }
  }
  assert.throws(() => trader.placeOrder({ ...order, postOnly: undefined }), /unknown field "postOnly"/);
  assert.throws(() => trader.placeOrder({ ...order, size: undefined }), /size: expected a bigint/);
  assert.throws(() => trader.placeOrder({ ...order, reduceOnly: null }), /reduceOnly: expected one of false, true/);
});

test("C58: an amendment with neither price nor totalSize is refused", (context) => {
  const trader = createTrader(context);
  for (const amendment of [reference, { ...reference, price: undefined, totalSize: undefined }]) {
    assert.throws(() => trader.amendOrder(amendment), /amendOrder: .*price or totalSize/);
    assert.throws(() => trader.submitOperation({ ...amendment, kind: "amendOrder" }), /price or totalSize/);
  }
  for (const change of [{ price: 1n }, { totalSize: 1n }])
    assert.equal(trader.amendOrder({ ...reference, ...change }).progress.state, "queued");
});

test("C58: maxSlippageBps on a limit order is refused", (context) => {
  const trader = createTrader(context);
  for (const fields of [{}, { type: "limit" }, { trigger: "stop", triggerPrice: 1n }])
    assert.throws(() => trader.placeOrder({ ...order, ...fields, maxSlippageBps: 5 }), /maxSlippageBps is 5.*limit/);
  const handles = [
    trader.placeOrder({ ...order, maxSlippageBps: 0 }),
    trader.placeOrder({ ...order, price: 0n, type: "market", maxSlippageBps: 5 }),
    // A limit order that the C++ SDK placed is read with this value.
    trader.cancelOrder({ ...order, maxSlippageBps: 500 }),
  ];
  for (const handle of handles) assert.equal(handle.progress.state, "queued");
});

test("every exported function checks its arguments, and quotes no secret", async () => {
  const functions = Object.entries(sdk).filter(([name, value]) => typeof value === "function" && /^[a-z]/.test(name));
  assert.ok(functions.length > 10);
  for (const [name, call] of functions) {
    await assert.rejects(
      async () => call(["s3cr3t"]),
      (error) => error.message.startsWith(name) && !error.message.includes("s3cr3t"),
      name,
    );
  }
});
