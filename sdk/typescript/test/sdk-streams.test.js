// A trader's actions keep their order when their envelopes are delayed, and through halts.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { deriveKeys, generatePhrase, openTlsTransport } from "@tuvalo/sdk";

import { Devnet, waitUntil } from "../../../tests/harness/devnet.js";
import { ActionStream } from "../dist/action-stream.js";
import {
  allocateClientOrderId,
  connectTrader,
  expiryBlocks,
  isSubmitFrame,
  makeOrder,
  readKeys,
  submitUntilSaved,
  timeoutMs,
} from "./support.js";

const cancelAll = { kind: "cancelAll", market: 0, scope: "all" };
let devnet;

before(async () => {
  devnet = await Devnet.start("--traders", 4, "--markets", 1, "--observers", 0);
});
after(() => devnet.stop());

/** Returns a trader whose envelopes go to `delayedSends` instead of a validator while `isDelaying` is set. */
async function connectDelayingTrader(context, traderIndex, preferredValidator) {
  const network = { isDelaying: false, delayedSends: [] };
  const openTransport = async (options) => {
    const transport = await openTlsTransport(options);
    const sendFrame = (frame) =>
      network.isDelaying && isSubmitFrame(frame)
        ? network.delayedSends.push(() => transport.sendFrame(frame))
        : transport.sendFrame(frame);
    return { ...transport, sendFrame };
  };
  const trader = await connectTrader(context, devnet, await readKeys(devnet, traderIndex), {
    openTransport,
    preferredValidator,
  });
  return { trader, network };
}

/** Lets the second action reach the validator before the first, and returns their final states. */
async function submitReversed(network, submitFirst, submitSecond) {
  network.isDelaying = true;
  const first = submitFirst();
  while (network.delayedSends.length === 0) await sleep(1);
  network.isDelaying = false;
  const second = submitSecond();
  await second.waitForPreconfirmation(timeoutMs);
  for (const send of network.delayedSends.splice(0)) send();
  return Promise.all([first, second].map((handle) => handle.waitUntilFinal(timeoutMs)));
}

async function submitUntilEffective(submit) {
  await waitUntil("the action takes effect", async () => (await submitUntilSaved(submit)).refusal === undefined);
}

async function readOpenOrders(trader) {
  const { deliveredHeight } = trader.getStatus();
  return waitUntil("the validator has the last update", async () => {
    const { height, openOrders } = await trader.readAccount();
    return height >= deliveredHeight && openOrders.map(({ order }) => order);
  });
}

test("an action awaits only those that may still arrive, and a later outcome drops no named cancel", () => {
  const stream = new ActionStream();
  const takeAwaitedCount = () => stream.takePosition(false).awaitedCount;
  assert.deepEqual([takeAwaitedCount(), takeAwaitedCount(), takeAwaitedCount()], [0, 1, 2]);
  stream.recordOutcome({ sequence: 2, isNamedCancel: true }, undefined);
  assert.ok(!stream.isSkipped({ sequence: 1, isNamedCancel: false }));
  stream.stopWaitingFor(1);
  assert.equal(takeAwaitedCount(), 1);
  stream.recordOutcome({ sequence: 4, isNamedCancel: false }, "too_many_streams");
  assert.ok(!stream.isSkipped({ sequence: 1, isNamedCancel: false }));
  stream.recordOutcome({ sequence: 3, isNamedCancel: false }, "invalid_price");
  assert.ok(stream.isSkipped({ sequence: 1, isNamedCancel: false }));
  assert.ok(!stream.isSkipped({ sequence: 1, isNamedCancel: true }));
  assert.equal(takeAwaitedCount(), 0);
});

test("an order does not rest after the cancel-all that overtook it", async (context) => {
  const { trader, network } = await connectDelayingTrader(context, 0);
  const order = await makeOrder(trader, "buy");
  await submitUntilEffective(() => trader.placeOrder(order, expiryBlocks));
  const [, cancelled] = await submitReversed(
    network,
    () => trader.placeOrder({ ...order, clientOrderId: allocateClientOrderId() }, expiryBlocks),
    () => trader.submitOperation(cancelAll, expiryBlocks),
  );
  assert.deepEqual([cancelled.state, cancelled.refusal], ["saved", undefined]);
  assert.deepEqual(await readOpenOrders(trader), []);
});

test("an older amendment does not overwrite the newer one that overtook it", async (context) => {
  const { trader, network } = await connectDelayingTrader(context, 1);
  const order = await makeOrder(trader, "buy");
  await submitUntilEffective(() => trader.placeOrder(order, expiryBlocks));
  const { clientOrderId, market } = order;
  const lowerPrice = (ticks) => () =>
    trader.amendOrder({ clientOrderId, market, price: order.price - ticks }, expiryBlocks);
  await submitReversed(network, lowerPrice(1n), lowerPrice(2n));
  assert.equal((await readOpenOrders(trader))[0].price, order.price - 2n);
});

test("X87: a cancel that requires its predecessor is not sent", async (context) => {
  const trader = await connectTrader(context, devnet, await readKeys(devnet, 0));
  const order = { clientOrderId: 1n, market: 0 };
  const options = { requiresPredecessor: true };
  assert.throws(() => trader.cancelOrder(order, options), /cannot take requiresPredecessor/);
  assert.throws(
    () => trader.submitBatch([{ ...order, kind: "cancelOrder" }], options),
    /cannot take requiresPredecessor/,
  );
});

test("an order that requires a refused predecessor is refused", async (context) => {
  const trader = await connectTrader(context, devnet, await readKeys(devnet, 2));
  for (const [leverage, expectedRefusal] of [
    [0, "predecessor_failed"],
    [2, undefined],
  ]) {
    const order = await makeOrder(trader, "buy");
    const { refusal } = await submitUntilSaved(() => {
      trader.submitOperation({ kind: "setLeverage", market: 0, leverage }, expiryBlocks);
      return trader.placeOrder(order, { expiryBlocks, requiresPredecessor: true });
    });
    assert.equal(refusal, expectedRefusal);
  }
});

test("an atomic batch replaces its quotes whole or places none, and its cancels stand", async (context) => {
  const trader = await connectTrader(context, devnet, await readKeys(devnet, 2));
  await submitUntilEffective(() => trader.submitOperation(cancelAll, expiryBlocks));
  const makeQuote = async (fields) => ({
    ...(await makeOrder(trader, "buy", { timeInForce: "post_only", ...fields })),
    kind: "placeOrder",
  });
  const makeCancel = ({ clientOrderId }) => ({ kind: "cancelOrder", clientOrderId, market: 0 });
  const submitBatch = (operations, isAtomic) =>
    waitUntil("the batch is saved", async () => {
      const handles = trader.submitBatch(operations, { expiryBlocks, isAtomic });
      const results = await Promise.all(handles.map((handle) => handle.waitUntilFinal(timeoutMs)));
      return results.every(({ state }) => state === "saved") && results.map(({ refusal }) => refusal);
    });
  const readOpenIds = async () => (await readOpenOrders(trader)).map(({ clientOrderId }) => clientOrderId);
  const [first, second, third] = [await makeQuote(), await makeQuote(), await makeQuote()];

  assert.deepEqual(await submitBatch([first, await makeQuote({ size: 0n })], false), [undefined, "invalid_size"]);
  assert.deepEqual(await submitBatch([makeCancel(first), second], true), [undefined, undefined]);
  assert.deepEqual(await readOpenIds(), [second.clientOrderId]);
  const refusals = await submitBatch([makeCancel(second), third, await makeQuote({ size: 0n })], true);
  assert.deepEqual(refusals, [undefined, "bundle_failed", "invalid_size"]);
  assert.deepEqual(await readOpenIds(), []);
});

test("an action that directly follows a registration executes after it", async (context) => {
  const keys = deriveKeys(generatePhrase());
  const trader = await connectTrader(context, devnet, keys);
  const handles = [trader.registerAccount(keys, expiryBlocks), trader.submitOperation(cancelAll, expiryBlocks)];
  const [registered, cancelled] = await Promise.all(handles.map((handle) => handle.waitUntilFinal(timeoutMs)));
  assert.deepEqual([cancelled.state, cancelled.refusal], ["saved", undefined]);
  assert.ok(cancelled.height > registered.height);
});

test("after a halt and a failover, no order rests that preceded a cancel-all", async (context) => {
  const { trader, network } = await connectDelayingTrader(context, 3, 0);
  const order = await makeOrder(trader, "buy");
  const placeOrder = () => trader.placeOrder({ ...order, clientOrderId: allocateClientOrderId() }, expiryBlocks);
  const submitCancelAll = () => trader.submitOperation(cancelAll, expiryBlocks);
  // Copies that are sent again after the failover are lost, as when a full validator refuses them.
  const sendOnce = async (submit) => {
    network.isDelaying = false;
    const handle = submit();
    while (handle.progress.state === "queued") await sleep(10);
    network.isDelaying = true;
    return handle;
  };
  await submitUntilEffective(placeOrder);

  const handles = [];
  const paused = (await devnet.readNodes()).validators.slice(2);
  for (const { pid } of paused) process.kill(pid, "SIGSTOP");
  try {
    while (handles.length < 15) handles.push(await sendOnce(placeOrder));
    const { validator } = trader.getStatus();
    await waitUntil("the trader has moved", () => ![validator, undefined].includes(trader.getStatus().validator));
    handles.push(await sendOnce(submitCancelAll));
  } finally {
    for (const { pid } of paused) process.kill(pid, "SIGCONT");
  }
  const { state, refusal } = (await Promise.all(handles.map((handle) => handle.waitUntilFinal(timeoutMs)))).at(-1);
  network.isDelaying = false;
  if (state !== "saved" || refusal !== undefined) await submitUntilEffective(submitCancelAll);
  assert.deepEqual(await readOpenOrders(trader), []);
});
