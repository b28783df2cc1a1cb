// Which actions share a bundle, and what a bundle's answers do to its orders. No test here needs a chain.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";

import { hexToBytes } from "@noble/curves/utils.js";
import { deriveKeys, generatePhrase, Trader } from "@tuvalo/sdk";

import { waitUntil } from "../../../tests/harness/devnet.js";
import { ActionStream } from "../dist/action-stream.js";
import { BundleQueue } from "../dist/bundle-queue.js";
import { getElapsedTimeMs } from "../dist/elapsed-time.js";
import { OrderTracker } from "../dist/order-tracker.js";
import { Order } from "../dist/order.js";
import { encodeBatch, encodeRegistration } from "../dist/submission.js";
import { trackBundle } from "./support.js";

const cancel = { kind: "cancelOrder", clientOrderId: 1n, market: 0 };
const quote = { ...cancel, kind: "placeOrder", side: "buy", price: 5n, size: 1n, timeInForce: "post_only" };
const key = new Uint8Array(32).fill(1);
const withdrawal = { kind: "withdraw", amount: 1n, destination: key };

/** `packets` gets, for each packet, the slot counts of its bundles. */
function createQueue() {
  const harness = { packets: [], nextPacketTimeMs: 0, pendingCount: 0 };
  const signSubmissions = (submissions) => ({
    slotCount: submissions.reduce((count, { batch }) => count + batch.slotCount, 0),
  });
  harness.queue = new BundleQueue({ signSubmissions, isPredecessorOverdue: () => false }, new ActionStream(), {
    getNextPacketTimeMs: () => harness.nextPacketTimeMs,
    countPendingOrders: () => harness.pendingCount,
    sendBundles: (bundles) => harness.packets.push(bundles.map(({ slotCount }) => slotCount)),
  });
  harness.addBatch = (batch, options) => {
    const orders = batch.actions.map(() => new Order(() => ""));
    harness.queue.addSubmission({ batch, orders, expiryBlocks: 8, deadlineMs: Infinity, ...options });
    return orders;
  };
  harness.addEach = (operations, options) =>
    operations.forEach((operation) => harness.addBatch(encodeBatch([operation], false), options));
  harness.takePackets = async () => {
    await waitUntil("the queue is empty", () => harness.queue.length === 0);
    return harness.packets.splice(0);
  };
  return harness;
}

test("the actions of one turn leave in that turn, in bundles of 128 slots and packets of 512", async () => {
  const { addEach, packets, takePackets } = createQueue();
  addEach([cancel, quote, withdrawal]);
  await setImmediate();
  assert.deepEqual(packets.splice(0), [[4]]);
  addEach(Array(600).fill(quote));
  assert.deepEqual(await takePackets(), [[128, 128, 128, 128], [88]]);
});

test("a batch is never split, and an atomic one, a revocation and another expiry are never joined", async () => {
  const { addBatch, addEach, takePackets } = createQueue();
  addEach(Array(100).fill(quote));
  addBatch(encodeBatch(Array(30).fill(quote), false));
  addBatch(encodeBatch([cancel, quote], true));
  addEach([quote, { kind: "revokeKey", key }, quote]);
  addEach([quote], { expiryBlocks: 9 });
  assert.deepEqual((await takePackets()).flat(), [100, 30, 2, 1, 2, 1, 1]);
});

test("a registration is alone, and later actions wait for its end", async () => {
  const { addBatch, addEach, packets, queue, takePackets } = createQueue();
  const fields = { kind: "register", spendKey: key, viewerKey: key, possessionProof: key.subarray(16) };
  addEach([quote]);
  const [registration] = addBatch(encodeRegistration(fields));
  addEach([quote, quote]);
  for (let turn = 0; turn < 3; ++turn) await setImmediate();
  assert.deepEqual(packets.splice(0), [[1, 3]]);
  registration.setFinal({ state: "dropped" });
  queue.scheduleSigning();
  assert.deepEqual(await takePackets(), [[2]]);
});

test("actions join a bundle until the next packet is due, and a full bundle does not wait", async () => {
  const harness = createQueue();
  harness.nextPacketTimeMs = performance.now() + 3_600_000;
  for (let count = 0; count < 128; ++count) {
    assert.deepEqual(harness.packets, []);
    harness.addEach([quote]);
    await setImmediate();
  }
  assert.deepEqual(harness.packets, [[128]]);
});

test("after an overload cancels have their own bundles, and after a quota refusal bundles are small", async () => {
  const { addBatch, addEach, queue, takePackets } = createQueue();
  const operations = [cancel, cancel, ...Array(6).fill(quote), { ...quote, reduceOnly: true }];
  for (const [reason, expected] of [
    ["expired", [9]],
    ["overloaded", [2, 6, 1]],
    ["account_quota", [2, 4, 2, 1]],
  ]) {
    queue.onRefusal(reason);
    addEach(operations);
    assert.deepEqual(await takePackets(), [expected]);
  }
  addBatch(encodeBatch(operations, false));
  assert.deepEqual(await takePackets(), [[9]]);
});

test("in an overload a cancel passes queued actions, unless one names its order or requires its predecessor", async () => {
  const { addEach, queue, takePackets } = createQueue();
  queue.onRefusal("overloaded");
  const otherCancel = { ...cancel, clientOrderId: 2n };
  const alternating = [quote, otherCancel, quote, otherCancel, quote, otherCancel];
  addEach(alternating);
  assert.deepEqual(await takePackets(), [[2, 3, 1]]);
  addEach([quote, cancel, quote, quote]);
  assert.deepEqual(await takePackets(), [[1, 1, 2]]);
  addEach(alternating, { requiresPredecessor: true });
  assert.deepEqual((await takePackets()).flat(), Array(6).fill(1));
});

test("an overload halves the pending orders of a burst, and holds back no cancel at the head of the queue", async () => {
  const harness = createQueue();
  harness.pendingCount = 4000;
  harness.addEach([quote, { ...cancel, clientOrderId: 2n }, quote]);
  harness.queue.onRefusal("overloaded");
  harness.pendingCount = 2000;
  for (let turn = 0; turn < 3; ++turn) await setImmediate();
  assert.deepEqual(harness.packets.splice(0), [[1]]);
  harness.pendingCount = 1999;
  harness.queue.scheduleSigning();
  assert.deepEqual(await harness.takePackets(), [[2]]);
});

test("a batch that cannot be signed in time ends whole as not_sent", async () => {
  const harness = createQueue();
  harness.nextPacketTimeMs = Infinity;
  const orders = harness.addBatch(encodeBatch([cancel, quote], true), { deadlineMs: 0 });
  assert.deepEqual(await harness.takePackets(), []);
  assert.equal(orders.map(({ progress }) => progress.state).join(), "not_sent,not_sent");
});

test("an invalid batch is refused by index, and nothing of it is queued", (context) => {
  const trader = new Trader({ chainId: "00".repeat(32), seeds: ["127.0.0.1:1"], signer: deriveKeys(generatePhrase()) });
  context.after(() => trader.close());
  const isAtomic = true;
  for (const [operations, options, pattern] of [
    [[], {}, /1 to 128 elements, not 0/],
    [Array(129).fill(cancel), {}, /1 to 128 elements, not 129/],
    [Array(65).fill(withdrawal), {}, /take 130 slots, and the limit is 128/],
    [cancel, {}, /operations must be an array/],
    [[cancel, null], {}, /operations\[1\] must be an object/],
    [Array(2), {}, /operations\[0\] must be an object/],
    [[cancel, { ...quote, postOnly: true }], {}, /operations\[1\]: .*unknown field "postOnly"/],
    [[{ kind: "register" }], {}, /operations\[0\]: .*not register/],
    [[quote], { atomic: true }, /unknown field "atomic"/],
    [[quote, cancel], { isAtomic }, /operations\[1\] is not a post_only limit order/],
    [[cancel, { ...quote, timeInForce: "gtc" }], { isAtomic }, /operations\[1\] is not a post_only/],
    [[{ ...quote, trigger: "stop" }], { isAtomic }, /operations\[0\] is not a post_only/],
  ]) {
    assert.throws(() => trader.submitBatch(operations, options), pattern);
  }
  assert.throws(() => trader.placeOrder(quote, { isAtomic }), /unknown field "isAtomic"/);
  assert.equal(trader.client.queue.length, 0);
  assert.equal(trader.submitBatch([cancel, cancel, quote], { isAtomic }).length, 3);
});

const getStates = (orders) => orders.map(({ progress }) => progress.state).join();

function addOutcomes(tracker, height, orderIds) {
  const outcomes = orderIds.map((id) => ({ orderId: hexToBytes(id), firstEventIndex: 0, eventCount: 0 }));
  tracker.addUpdate({ height, previousHeight: 1n, isRegistered: true, events: [], outcomes }, 0n);
}

test("only the id of a bundle's first order refuses it, and all its orders are then dropped together", () => {
  const tracker = new OrderTracker(1n, () => {});
  const { orders } = trackBundle(tracker, ["01", "02"], 9n);
  assert.ok(!tracker.addRefusal(hexToBytes("02"), "overloaded"));
  assert.ok(tracker.addRefusal(hexToBytes("01"), "overloaded"));
  assert.equal(getStates(orders), "refused,refused");
  tracker.addDropProof(9n, 1n);
  assert.deepEqual([getStates(orders), tracker.unresolvedCount], ["dropped,dropped", 0]);
  assert.deepEqual(tracker.listUnexpiredBundles(0n), []);
});

test("a bundle whose cancel has executed is not sent again, and its other orders end later", () => {
  const tracker = new OrderTracker(1n, () => {});
  const { bundle, orders } = trackBundle(tracker, ["01", "02"], 9n, { namedCancelIds: ["01"] });
  addOutcomes(tracker, 2n, ["01"]);
  assert.equal(getStates(orders), "saved,sent");
  assert.deepEqual([bundle.isUnanswered, tracker.getOldestUnconfirmedTimeMs()], [false, undefined]);
  assert.ok(!tracker.addRefusal(hexToBytes("01"), "overloaded"));
  addOutcomes(tracker, 4n, ["02"]);
  assert.deepEqual([getStates(orders), tracker.unresolvedCount], ["saved,saved", 0]);
});

test("outcomes find their orders in any sequence, and an unknown or repeated one is ignored", () => {
  const tracker = new OrderTracker(1n, () => {});
  const namedCancelIds = ["01", "02", "03", "04", "05", "06"];
  const trackOrders = (ids) => trackBundle(tracker, ids, 9n, { namedCancelIds }).orders;
  const orders = trackOrders(["01", "02", "03"]);
  addOutcomes(tracker, 2n, ["03", "ff", "03", "01"]);
  orders.push(...trackOrders(["04", "05", "06"]));
  addOutcomes(tracker, 3n, ["04", "06", "02", "03"]);
  assert.deepEqual(
    orders.map(({ progress }) => progress.height),
    [2n, 3n, 2n, 3n, undefined, 3n],
  );
  tracker.abandonOrders("closed");
  assert.deepEqual([orders[4].progress.state, tracker.unresolvedCount], ["unknown", 0]);
  assert.equal(tracker.orderIndex.findOrder("05"), undefined);
});

test("a later outcome drops a bundle's orders, but not its named cancel", () => {
  const tracker = new OrderTracker(1n, () => {});
  const { orders } = trackBundle(tracker, ["01", "02"], 9n, { namedCancelIds: ["02"] });
  trackBundle(tracker, ["03"], 9n);
  addOutcomes(tracker, 2n, ["03"]);
  assert.equal(getStates(orders), "dropped,sent");
  addOutcomes(tracker, 3n, ["01", "02"]);
  assert.equal(getStates(orders), "dropped,saved");
});

test("C89: the time that the host was suspended counts towards a queued order's deadline", async (context) => {
  const { addBatch, takePackets } = createQueue();
  const [late] = addBatch(encodeBatch([quote], false), { deadlineMs: getElapsedTimeMs() + 600_000 });
  const getWallTimeMs = Date.now;
  context.mock.method(Date, "now", () => getWallTimeMs() + 700_000);
  addBatch(encodeBatch([quote], false), { deadlineMs: getElapsedTimeMs() + 600_000 });
  assert.deepEqual(await takePackets(), [[1]]);
  assert.equal(late.progress.state, "not_sent");
});
