// An order is pre-confirmed by its first promise, and sequenced only once no earlier leader takes orders.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Devnet, waitUntil } from "../../../tests/harness/devnet.js";
import { OrderTracker } from "../dist/order-tracker.js";
import { Order } from "../dist/order.js";
import {
  allocateClientOrderId,
  connectTrader,
  interceptMessages,
  readKeys,
  timeoutMs,
  trackBundle,
} from "./support.js";

const makeAnswer = (round) => ({ leader: 2, evidence: { promise: { epoch: 1, round } } });
const makeProgress = (state, round) => ({ state, ...makeAnswer(round) });

/** Validator 2 has promised a bundle for round 11 while round 10 is open. */
function holdPromise() {
  const tracker = new OrderTracker(0n, () => {});
  const {
    bundle,
    orders: [, order],
  } = trackBundle(tracker, ["01", "02"], 8n);
  tracker.addOpenRound(2, { epoch: 1, round: 10n });
  tracker.addPromise(bundle, makeAnswer(11n), 2);
  assert.deepEqual(order.progress, makeProgress("preconfirmed", 11n));
  assert.equal(order.sequenced, undefined);
  assert.ok(!bundle.isUnanswered);
  return { tracker, bundle, order };
}

test("only the sender of a held promise releases it", () => {
  const { tracker, order } = holdPromise();
  tracker.addOpenRound(3, { epoch: 1, round: 11n });
  assert.equal(order.sequenced, undefined);
  tracker.addOpenRound(2, { epoch: 1, round: 11n });
  assert.deepEqual(order.sequenced, makeProgress("sequenced", 11n));
});

test("the promise of the open round replaces a held one", () => {
  const { tracker, bundle, order } = holdPromise();
  tracker.addOpenRound(1, { epoch: 1, round: 10n });
  tracker.addPromise(bundle, makeAnswer(10n), 1);
  tracker.addOpenRound(2, { epoch: 1, round: 11n });
  assert.deepEqual(order.sequenced, makeProgress("sequenced", 10n));
});

test("O1: the promise of a sender that names no round is held until that sender opens it", () => {
  const { tracker, bundle, order } = holdPromise();
  tracker.addPromise(bundle, makeAnswer(12n), 3);
  tracker.addOpenRound(0, { epoch: 1, round: 12n });
  assert.equal(order.sequenced, undefined);
  tracker.addOpenRound(3, { epoch: 1, round: 12n });
  assert.deepEqual(order.sequenced, makeProgress("sequenced", 12n));
});

test("a dropped order keeps its promise as evidence, and is not sequenced", async () => {
  const { tracker, order } = holdPromise();
  tracker.addDropProof(8n, 0n);
  assert.equal(order.progress.state, "dropped");
  assert.deepEqual(await order.waitForPreconfirmation(), makeProgress("preconfirmed", 11n));
  assert.deepEqual(await order.waitForSequencing(), { state: "dropped" });
});

/** The second bundle is promised for the open round, and awaits the first. */
function promiseAfterGap(options) {
  const tracker = new OrderTracker(0n, () => {});
  const earlier = trackBundle(tracker, ["01"], 8n);
  const later = trackBundle(tracker, ["02", "03"], 8n, options);
  tracker.addOpenRound(2, { epoch: 1, round: 10n });
  tracker.addPromise(later.bundle, makeAnswer(10n), 2);
  const addOutcome = (height, id) => {
    const outcomes = [{ orderId: Buffer.from(id, "hex"), firstEventIndex: 0, eventCount: 0 }];
    tracker.addUpdate({ height, previousHeight: height - 1n, isRegistered: true, outcomes, events: [] }, 0n);
  };
  const listSequenced = () => later.orders.map(({ sequenced }) => sequenced !== undefined);
  return { tracker, earlierBundle: earlier.bundle, addOutcome, listSequenced };
}

test("C85: an order is sequenced only once its round has promised the action that it awaits", () => {
  const { tracker, earlierBundle, listSequenced } = promiseAfterGap();
  assert.deepEqual(listSequenced(), [false, false]);
  tracker.addPromise(earlierBundle, makeAnswer(11n), 3);
  assert.deepEqual(listSequenced(), [false, false]);
  tracker.addPromise(earlierBundle, makeAnswer(10n), 2);
  assert.deepEqual(listSequenced(), [true, true]);
});

test("C85: a cancel's outcome does not sequence the rest of its bundle, but the awaited action's does", () => {
  const { addOutcome, listSequenced } = promiseAfterGap({ namedCancelIds: ["02"] });
  addOutcome(1n, "02");
  assert.deepEqual(listSequenced(), [true, false]);
  addOutcome(2n, "01");
  assert.deepEqual(listSequenced(), [true, true]);
});

test("the second leader's promise of a sequenced bundle covers it for that leader's round", () => {
  const tracker = new OrderTracker(0n, () => {});
  const witnessDigest = Uint8Array.of(7);
  const [earlier, later] = ["01", "02"].map((id) => trackBundle(tracker, [id], 8n, { witnessDigest }));
  tracker.addOpenRound(2, { epoch: 1, round: 11n });
  tracker.addPromise(earlier.bundle, makeAnswer(10n), 2);
  tracker.addPromise(later.bundle, makeAnswer(11n), 2);
  assert.equal(later.order.sequenced, undefined);
  tracker.extendCoverage({ ...makeAnswer(11n).evidence, orders: [{ orderId: Uint8Array.of(1), witnessDigest }] });
  assert.deepEqual(later.order.sequenced, makeProgress("sequenced", 11n));
});

test("a bundle of named cancels is sequenced behind a gap", () => {
  assert.deepEqual(promiseAfterGap({ namedCancelIds: ["02", "03"] }).listSequenced(), [true, true]);
});

test("a refusal ends the wait for sequencing", async () => {
  const order = new Order(() => "");
  const wait = order.waitForSequencing();
  order.setAnswer({ state: "refused", reason: "overloaded" });
  assert.equal((await wait).state, "refused");
});

for (const promisePath of ["light", "direct"]) {
  test(`a ${promisePath} trader's order is sequenced by its open round, or else by its outcome`, async (context) => {
    const devnet = await Devnet.start("--traders", 1, "--markets", 1, "--observers", 0, "--proof-profile", "none");
    context.after(() => devnet.stop());
    let isRoundHidden = true;
    const openTransport = interceptMessages((message) =>
      message.kind === "openRound" && isRoundHidden ? { ...message, epoch: 0 } : message,
    );
    const trader = await connectTrader(context, devnet, await readKeys(devnet, 0), { promisePath, openTransport });
    await waitUntil(`the path is ${promisePath}`, () => trader.getStatus().promisePath === promisePath);
    const cancelUnusedId = () => trader.cancelOrder({ clientOrderId: allocateClientOrderId(), market: 0 });
    let sequencedCount = 0;
    await waitUntil("10 cancels are pre-confirmed before their outcome, and sequenced with it", async () => {
      const handle = cancelUnusedId();
      await handle.waitForPreconfirmation(timeoutMs);
      const wasPreconfirmed = handle.progress.state === "preconfirmed";
      const { state } = await handle.waitForSequencing(timeoutMs);
      assert.notEqual(handle.progress.state, "preconfirmed");
      if (wasPreconfirmed && state === "sequenced") ++sequencedCount;
      return sequencedCount === 10;
    });
    isRoundHidden = false;
    await waitUntil("a cancel is sequenced before its outcome", async () => {
      const handle = cancelUnusedId();
      const { state } = await handle.waitForSequencing(timeoutMs);
      return state === "sequenced" && handle.progress.state === "preconfirmed";
    });
  });
}
