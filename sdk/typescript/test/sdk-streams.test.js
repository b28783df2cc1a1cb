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
  devnet = await Devnet.start("--traders", 8, "--markets", 1, "--observers", 0);
});
after(() => devnet.stop());

/** Returns a trader whose envelopes go to `delayedSends` instead of a validator while `isDelaying` is set. */
async function connectDelayingTrader(context, traderIndex) {
  const network = { isDelaying: false, delayedSends: [] };
  const openTransport = async (options) => {
    const transport = await openTlsTransport(options);
    const sendFrame = (frame) =>
      network.isDelaying && isSubmitFrame(frame)
        ? network.delayedSends.push(() => transport.sendFrame(frame))
        : transport.sendFrame(frame);
    return { ...transport, sendFrame };
  };
  const trader = await connectTrader(context, devnet, await readKeys(devnet, traderIndex), { openTransport });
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
  const [, cancelled] = await submitReversed(
    network,
    () => trader.placeOrder(order, expiryBlocks),
    () => trader.submitOperation(cancelAll, expiryBlocks),
  );
  assert.deepEqual([cancelled.state, cancelled.refusal], ["saved", undefined]);
  assert.deepEqual(await readOpenOrders(trader), []);
});

test("an older amendment does not overwrite the newer one that overtook it", async (context) => {
  const { trader, network } = await connectDelayingTrader(context, 1);
  const order = await makeOrder(trader, "buy");
  await submitUntilEffective(() => trader.placeOrder(order, expiryBlocks));
  const lowerPrice = (ticks) => () => trader.amendOrder({ ...order, price: order.price - ticks }, expiryBlocks);
  await submitReversed(network, lowerPrice(1n), lowerPrice(2n));
  assert.equal((await readOpenOrders(trader))[0].price, order.price - 2n);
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

test("an action that directly follows a registration executes after it", async (context) => {
  const keys = deriveKeys(generatePhrase());
  const trader = await connectTrader(context, devnet, keys);
  const handles = [trader.registerAccount(keys, expiryBlocks), trader.submitOperation(cancelAll, expiryBlocks)];
  const [registered, cancelled] = await Promise.all(handles.map((handle) => handle.waitUntilFinal(timeoutMs)));
  assert.deepEqual([cancelled.state, cancelled.refusal], ["saved", undefined]);
  assert.ok(cancelled.height > registered.height);
});

/** Submits every 20 ms for `durationMs`, then submits `submitLast` until it takes effect, and returns the open orders. */
async function runBot(trader, durationMs, submitNext, submitLast) {
  const handles = [];
  for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 20) {
    handles.push(submitNext(BigInt(handles.length + 1)));
    await sleep(20);
  }
  await submitUntilEffective(submitLast);
  await Promise.all(handles.map((handle) => handle.waitUntilFinal(timeoutMs)));
  const outcomes = trader.updates.flatMap((update) => update.outcomes).filter(({ refusal }) => refusal === undefined);
  const executedIds = new Set(outcomes.map(({ orderId }) => Buffer.from(orderId).toString("hex")));
  assert.ok(handles.every(({ id, progress }) => progress.state === "saved" || !executedIds.has(id)));
  return readOpenOrders(trader);
}

async function placeThenCancelAll(trader, order, durationMs) {
  const place = () => trader.placeOrder({ ...order, clientOrderId: allocateClientOrderId() });
  assert.deepEqual(await runBot(trader, durationMs, place, () => trader.submitOperation(cancelAll)), []);
}

async function amendThenRestore(trader, order, durationMs) {
  const amend = (ticks) => trader.amendOrder({ ...order, price: order.price - ticks });
  assert.equal((await runBot(trader, durationMs, amend, () => amend(0n)))[0].price, order.price);
}

test("through halts, the last cancel-all and the last amendment stand", async (context) => {
  const bots = [];
  for (const [index, run] of [placeThenCancelAll, amendThenRestore, placeThenCancelAll, amendThenRestore].entries()) {
    const keys = await readKeys(devnet, 4 + index);
    const trader = await connectTrader(context, devnet, keys, { preferredValidator: index });
    const order = await makeOrder(trader, "buy");
    await submitUntilEffective(() => trader.placeOrder(order, expiryBlocks));
    bots.push((durationMs) => run(trader, order, durationMs));
  }
  const { validators } = await devnet.readNodes();
  const pauseValidators = async (paused, haltMs) => {
    await sleep(200);
    for (const { pid } of paused) process.kill(pid, "SIGSTOP");
    await sleep(haltMs);
    for (const { pid } of paused) process.kill(pid, "SIGCONT");
  };
  for (const [index, haltMs] of [600, 1200, 2600].entries()) {
    const paused = validators.slice(index, index + 2);
    await Promise.all([pauseValidators(paused, haltMs), ...bots.map((run) => run(200 + haltMs / 2))]);
  }
});
