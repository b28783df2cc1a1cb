// Refusals neither reorder a trader's actions nor make it leave a validator that still works.
import assert from "node:assert/strict";
import { once } from "node:events";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { hexToBytes } from "@noble/curves/utils.js";
import { decode, encode, openTlsTransport } from "@tuvalo/sdk";

import { Devnet, waitUntil } from "../../../tests/harness/devnet.js";
import { ActionStream } from "../dist/action-stream.js";
import { AnswerMonitor } from "../dist/answer-monitor.js";
import { OrderTracker } from "../dist/order-tracker.js";
import { TraderMessage, ValidatorMessage } from "../dist/schema/messages.js";
import { BundleHeader } from "../dist/schema/trading.js";
import {
  connectTrader,
  expiryBlocks,
  interceptMessages,
  isSubmitFrame,
  readKeys,
  timeoutMs,
  trackBundle,
} from "./support.js";

const cancelAll = { kind: "cancelAll", market: 0, scope: "all" };
let devnet;

before(async () => {
  devnet = await Devnet.start("--traders", 1, "--markets", 1, "--observers", 0, "--proof-profile", "none");
});
after(() => devnet.stop());

/** Returns a trader whose envelopes reach no validator, and a function that refuses an order as its validator would. */
async function connectWithoutIngress(context, promisePath) {
  const headers = [];
  let deliverFrame;
  const openTransport = async (options) => {
    const transport = await openTlsTransport(options);
    const sendFrame = (frame) => {
      const { kind, bundles = [], isSubscribed } = decode(TraderMessage, frame);
      if (isSubscribed) deliverFrame = options.onFrame;
      for (const { header } of bundles) headers.push(decode(BundleHeader, header));
      if (kind !== "submit") transport.sendFrame(frame);
    };
    return { ...transport, sendFrame };
  };
  const trader = await connectTrader(context, devnet, await readKeys(devnet, 0), { openTransport, promisePath });
  await waitUntil(`the path is ${promisePath}`, () => trader.getStatus().promisePath === promisePath);
  // It polls once per turn of the event loop, so the refusal precedes any reply.
  const refuseOrder = async (handle) => {
    while (handle.id === undefined) await new Promise(setImmediate);
    const orders = [{ orderId: hexToBytes(handle.bundleId), reason: "overloaded" }];
    deliverFrame(encode(ValidatorMessage, { kind: "refusals", orders }));
  };
  return { trader, headers, refuseOrder };
}

/** Calls `step` until the trader leaves a validator because of its answers, and returns the reason. */
async function runUntilFailover(trader, step) {
  const findFailure = () => trader.failures.find(({ message }) => /every order|pre-confirmation/.test(message));
  const deadlineMs = Date.now() + timeoutMs;
  for (; findFailure() === undefined && Date.now() < deadlineMs; await sleep(10)) await step();
  return findFailure()?.message;
}

test("a refusal releases later actions only once the earlier ones are resolved", () => {
  const stream = new ActionStream();
  const takeAwaitedCount = () => stream.takePosition(false).awaitedCount;
  assert.deepEqual([takeAwaitedCount(), takeAwaitedCount()], [0, 1]);
  stream.stopWaitingFor(2);
  assert.equal(takeAwaitedCount(), 2);
  stream.recordOutcome({ sequence: 1, isNamedCancel: false }, undefined);
  assert.equal(takeAwaitedCount(), 1);
  stream.stopWaitingFor(4);
  stream.stopWaitingFor(3);
  assert.equal(takeAwaitedCount(), 0);
});

test("a promise is reported also after its successor's, and after a move", () => {
  const tracker = new OrderTracker(0n, () => {});
  const tracked = ["01", "02"].map((id) => trackBundle(tracker, [id], 10n));
  tracker.restartConfirmationTimes(5n, 1000);
  assert.equal(tracker.getOldestUnconfirmedTimeMs(), 1000);
  const promise = { epoch: 1, round: 1n };
  tracker.addOpenRound(0, promise);
  for (const { bundle } of tracked.toReversed()) tracker.addPromise(bundle, { evidence: { promise } }, 0);
  tracker.restartConfirmationTimes(5n, 1000);
  assert.equal(tracker.getOldestUnconfirmedTimeMs(), undefined);
  assert.equal(tracked.map(({ order }) => order.sequenced.state).join(), "sequenced,sequenced");
});

test("a drop needs a search for a refusal only if the order may have preceded the registration", () => {
  const tracker = new OrderTracker(0n, () => {});
  const earlier = trackBundle(tracker, ["01"], 10n).order;
  tracker.addUpdate({ height: 5n, previousHeight: 0n, isRegistered: true, events: [], outcomes: [] }, 0n);
  const later = trackBundle(tracker, ["02"], 11n).order;
  tracker.addDropProof(11n, 5n);
  assert.notEqual(earlier.progress.state, "dropped");
  assert.equal(later.progress.state, "dropped");
});

test("C46: one validator's denial of a verified registration starts no search", () => {
  const tracker = new OrderTracker(0n, () => {});
  tracker.addUpdate({ height: 5n, previousHeight: 0n, isRegistered: true, events: [], outcomes: [] }, 0n);
  const { order } = trackBundle(tracker, ["01"], 11n);
  tracker.addDropProof(11n, 5n, true);
  assert.equal(order.progress.state, "dropped");
});

test("an action expires no sooner than those that it awaits", () => {
  const { stream } = new OrderTracker(0n, () => {});
  const takeExpiryHeight = (height) => {
    stream.takePosition(false);
    return stream.raiseExpiryHeight(height);
  };
  assert.deepEqual([30n, 10n, 35n].map(takeExpiryHeight), [30n, 30n, 35n]);
  for (const sequence of [1, 2, 3]) stream.stopWaitingFor(sequence);
  assert.equal(takeExpiryHeight(12n), 12n);
});

test("a validator counts as overloaded after 200 ms of refusals, and until 200 ms after the last", () => {
  const monitor = new AnswerMonitor();
  for (const timeMs of [0, 500, 600]) monitor.onRefusal(timeMs);
  assert.ok(!monitor.isOverloadedAt(600));
  monitor.onRefusal(700);
  assert.deepEqual([monitor.isOverloadedAt(900), monitor.isOverloadedAt(910)], [true, false]);
  monitor.onSaved();
  assert.equal(monitor.refusalStreakMs, 0);
});

test("C65: the outcome of a pre-confirmed order does not end a streak of refusals", () => {
  const monitor = new AnswerMonitor();
  monitor.onRefusal(0);
  monitor.onSaved(true);
  monitor.onRefusal(1000);
  assert.equal(monitor.refusalStreakMs, 1000);
});

test("pre-confirmations delay an unanswered order's timeout once, and refusals for as long as they come", () => {
  const monitor = new AnswerMonitor();
  assert.equal(monitor.getConfirmationStartMs(100), 100);
  monitor.onPreconfirmation(150);
  assert.equal(monitor.getConfirmationStartMs(100), 150);
  monitor.onPreconfirmation(800);
  assert.equal(monitor.getConfirmationStartMs(100), 300);
  monitor.onRefusal(900);
  monitor.onRefusal(950);
  assert.equal(monitor.refusalStreakMs, 50);
  monitor.onPreconfirmation(960);
  assert.deepEqual([monitor.getConfirmationStartMs(100), monitor.refusalStreakMs], [950, 0]);
});

test("an action after a refusal still awaits the one that a leader has promised", async (context) => {
  const { trader, headers, refuseOrder } = await connectWithoutIngress(context, "direct");
  const submitAction = () => trader.submitOperation(cancelAll, expiryBlocks);
  const position = await waitUntil("a refusal comes between a promise and its outcome", async () => {
    const promised = submitAction();
    await promised.waitForPreconfirmation(timeoutMs);
    const refused = submitAction();
    await refuseOrder(refused);
    const last = submitAction();
    await last.waitForPreconfirmation(timeoutMs);
    const states = [promised, refused, last].map(({ progress }) => progress.state).join();
    await last.waitUntilFinal(timeoutMs);
    return states === "preconfirmed,refused,preconfirmed" && headers.at(-1);
  });
  assert.ok(position.awaitedCount >= 2, `awaitedCount is ${position.awaitedCount}`);
});

test("a refusal releases later actions only if no other copy may get a promise", () => {
  const getAwaitedCount = (copyCount) => {
    const tracker = new OrderTracker(0n, () => {});
    trackBundle(tracker, ["01", "02", "03"], 10n).bundle.copyCount = copyCount;
    assert.ok(tracker.addRefusal(Uint8Array.of(1), "overloaded"));
    return tracker.stream.takePosition(false).awaitedCount;
  };
  assert.deepEqual([1, 2].map(getAwaitedCount), [0, 3]);
});

test("an unanswered order is no reason to leave a validator that refuses others", async (context) => {
  const { trader, refuseOrder } = await connectWithoutIngress(context, "light");
  // Another expiry gives it a bundle of its own.
  trader.submitOperation(cancelAll, expiryBlocks - 1);
  const reason = await runUntilFailover(trader, () => refuseOrder(trader.submitOperation(cancelAll, expiryBlocks)));
  assert.match(reason, /every order was refused/);
});

test("repeating one refusal does not keep the trader", async (context) => {
  const { trader, refuseOrder } = await connectWithoutIngress(context, "light");
  trader.submitOperation(cancelAll, expiryBlocks - 1);
  const refused = trader.submitOperation(cancelAll, expiryBlocks);
  assert.match(await runUntilFailover(trader, () => refuseOrder(refused)), /no pre-confirmation or refusal/);
});

test("timeouts are longer only while pre-confirmations are queued", () => {
  const monitor = new AnswerMonitor();
  for (let count = 0; count < 20; ++count) monitor.addLatencySample(0, 100);
  assert.equal(monitor.getQueueAllowanceMs(0, 100), 200);
  assert.equal(monitor.getQueueAllowanceMs(100, 100), 0);
  assert.equal(monitor.getQueueAllowanceMs(0, 1200), 0);
});

test("drops form a streak until 20 orders are saved for each", () => {
  const monitor = new AnswerMonitor();
  monitor.onDrop(0, 100);
  monitor.onPreconfirmation(200);
  monitor.onDrop(150, 700);
  for (let count = 0; count < 39; ++count) monitor.onSaved(true);
  assert.equal(monitor.dropStreakMs, 600);
  monitor.onSaved(true);
  monitor.onDrop(750, 800);
  assert.equal(monitor.dropStreakMs, 0);
});

test("only an order that follows the first drop prolongs its streak", () => {
  const monitor = new AnswerMonitor();
  monitor.onDrop(0, 400);
  monitor.onDrop(399, 1300);
  assert.equal(monitor.dropStreakMs, 0);
  monitor.onDrop(400, 1400);
  assert.equal(monitor.dropStreakMs, 1000);
});

test("the tracker reports each dropped order with its send time", () => {
  const ends = [];
  const tracker = new OrderTracker(0n, (state, { sendTimeMs }) => ends.push([state, sendTimeMs]));
  trackBundle(tracker, ["01", "02"], 10n).bundle.sendTimeMs = 7;
  tracker.addDropProof(10n, 0n);
  assert.deepEqual(ends, Array(2).fill(["dropped", 7]));
});

test("an action that awaits another lives at least as long", async (context) => {
  const { trader, headers } = await connectWithoutIngress(context, "direct");
  // While results are late, the limit of 40 blocks shortens the first action's life.
  const heights = await waitUntil("the actions are signed below that limit", async () => {
    const headHeight = trader.getStatus().height;
    const lastSequence = headers.reduce((last, { firstSequence }) => Math.max(last, Number(firstSequence)), 0);
    const handles = [20, 1].map((expiryBlocks) => trader.submitOperation(cancelAll, expiryBlocks));
    handles.push(trader.cancelOrder({ clientOrderId: 1n, market: 0 }, 2));
    const findHeight = (offset) =>
      headers.find(({ firstSequence }) => Number(firstSequence) === lastSequence + offset)?.expiry.height;
    await Promise.all(handles.map((handle) => handle.waitUntilFinal(timeoutMs)));
    const sentHeights = [1, 2, 3].map(findHeight);
    return !sentHeights.includes(undefined) && sentHeights[0] < headHeight + 40n && sentHeights;
  });
  assert.deepEqual(
    heights.map((height) => height - heights[0]),
    [0n, 0n, -18n],
  );
});

for (const cause of ["forgery", "stall"]) {
  test(`a pre-confirmed order is sent again after a move for a ${cause}`, async (context) => {
    let hiddenKinds = [];
    let isForging = false;
    let submitCount = 0;
    let nextStatus;
    const alterMessage = (message) => {
      if (message.kind !== "status") return hiddenKinds.includes(message.kind) ? undefined : message;
      if (hiddenKinds.length === 0) return message;
      if (isForging) {
        isForging = false;
        return { kind: "genesisReply", genesis: { ...trader.genesis, blockIntervalMs: 1 } };
      }
      if (message.certificate && message.height > trader.getStatus().height) nextStatus ??= message;
      return hiddenKinds.includes("certificate") ? { ...message, certificate: undefined } : nextStatus;
    };
    const countFrame = (frame) => (submitCount += Number(isSubmitFrame(frame))) >= 0;
    const options = { openTransport: interceptMessages(alterMessage, countFrame), promisePath: "light" };
    const trader = await connectTrader(context, devnet, await readKeys(devnet, 0), options);
    hiddenKinds = ["provenUpdates", "provenHeartbeats", "updatesReply", "certificate"];
    const handle = trader.submitOperation(cancelAll, expiryBlocks);
    assert.equal((await handle.waitForPreconfirmation(timeoutMs)).state, "preconfirmed");
    const { validator } = trader.getStatus();
    [isForging, submitCount] = [cause === "forgery", 0];
    if (cause === "stall") {
      while (!/no result above/.test((await once(trader, "validatorFailure"))[0].message));
      submitCount = 0;
      await waitUntil("the trader has moved", () => ![validator, undefined].includes(trader.getStatus().validator));
      assert.equal(submitCount, 0, "the order was sent before the next block");
      hiddenKinds.pop();
    }
    await waitUntil("the order is sent again", () => submitCount > 0);
  });
}

test("a direct trader probes the others before it leaves a silent validator", async (context) => {
  let isSilent = false;
  let leaderProbeCount = 0;
  const countFrame = (frame) =>
    (leaderProbeCount += Number(decode(TraderMessage, frame).knownHeight === 2n ** 64n - 1n)) >= 0;
  const openTransport = interceptMessages((message) => (isSilent ? undefined : message), countFrame);
  const trader = await connectTrader(context, devnet, await readKeys(devnet, 0), {
    openTransport,
    promisePath: "direct",
  });
  await waitUntil("the path is direct", async () => {
    await trader.submitOperation(cancelAll, expiryBlocks).waitUntilFinal(timeoutMs);
    return trader.getStatus().promisePath === "direct";
  });
  [isSilent, leaderProbeCount] = [true, 0];
  trader.submitOperation(cancelAll, expiryBlocks);
  await once(trader, "validatorFailure");
  assert.ok(leaderProbeCount > 0);
});

/** Silences a new trader's validator and the next one. Returns who had answered its probe, and where it moved. */
async function moveFromSilentValidators(context) {
  const addresses = (await devnet.readNodes()).validators.map((validator) => validator.client_address);
  const loggedInAddresses = new Set();
  const triedAddresses = [];
  let silentAddresses = [];
  const alterMessage = (message, address) => {
    if (message.kind === "loginReply") loggedInAddresses.add(address);
    return silentAddresses.includes(address) ? undefined : message;
  };
  const openTransport = (options) =>
    interceptMessages(alterMessage, (frame) => {
      if (decode(TraderMessage, frame).isSubscribed) triedAddresses.push(options.address);
      return true;
    })(options);
  const trader = await connectTrader(context, devnet, await readKeys(devnet, 0), {
    openTransport,
    promisePath: "direct",
  });
  await waitUntil("every link is open, and the validator has served for a second", async () => {
    const attemptCount = triedAddresses.length;
    const wasLive = trader.getStatus().state === "live";
    await sleep(1100);
    await trader.submitOperation(cancelAll, expiryBlocks).waitUntilFinal(timeoutMs);
    return wasLive && triedAddresses.length === attemptCount && loggedInAddresses.size === addresses.length;
  });
  const { validator } = trader.getStatus();
  silentAddresses = [0, 1].map((offset) => addresses[(validator + offset) % addresses.length]);
  triedAddresses.length = 0;
  let responsiveAddresses = [];
  trader.once("validatorFailure", () => {
    responsiveAddresses = [...trader.client.session.responsiveValidators].map((index) => addresses[index]);
  });
  await waitUntil("the trader moves", () => {
    trader.submitOperation(cancelAll, expiryBlocks);
    return triedAddresses.length > 0;
  });
  trader.close();
  return { silentAddresses, responsiveAddresses, nextAddress: triedAddresses[0] };
}

test("a direct trader moves past a validator that is silent too", async (context) => {
  // On a loaded machine, the others can miss the probe's timeout, or the probe can precede the silence.
  const { silentAddresses, nextAddress } = await waitUntil("only live validators have answered the probe", async () => {
    const move = await moveFromSilentValidators(context);
    const isLive = (address) => !move.silentAddresses.includes(address);
    return move.responsiveAddresses.length > 0 && move.responsiveAddresses.every(isLive) && move;
  });
  assert.ok(!silentAddresses.includes(nextAddress));
});
