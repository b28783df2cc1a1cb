// A promise is reported only once no earlier leader takes orders.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Devnet, waitUntil } from "../../../tests/harness/devnet.js";
import { OrderTracker } from "../dist/order-tracker.js";
import { Order } from "../dist/order.js";
import { allocateClientOrderId, connectTrader, interceptMessages, readKeys, timeoutMs } from "./support.js";

const orderId = Uint8Array.of(1);
const makeAnswer = (round) => ({ state: "preconfirmed", evidence: { promise: { epoch: 1, round } } });

/** Validator 2 has promised an order for round 11 while round 10 is open. */
function holdPromise() {
  const tracker = new OrderTracker(0n, () => {});
  const order = new Order(() => "");
  const signed = { order, action: { commitment: orderId }, expiryHeight: 8n, sequence: 1 };
  tracker.addOrder(signed, 0);
  tracker.addOpenRound(2, { epoch: 1, round: 10n });
  tracker.addPromise(orderId, makeAnswer(11n), 2);
  assert.equal(order.progress.state, "sent");
  assert.ok(!tracker.isUnanswered(signed));
  return { tracker, order };
}

test("only the sender of a held promise releases it", () => {
  const { tracker, order } = holdPromise();
  tracker.addOpenRound(3, { epoch: 1, round: 11n });
  assert.equal(order.progress.state, "sent");
  tracker.addOpenRound(2, { epoch: 1, round: 11n });
  assert.deepEqual(order.progress, makeAnswer(11n));
});

test("the promise of the open round replaces a held one", () => {
  const { tracker, order } = holdPromise();
  tracker.addOpenRound(1, { epoch: 1, round: 10n });
  tracker.addPromise(orderId, makeAnswer(10n), 1);
  tracker.addOpenRound(2, { epoch: 1, round: 11n });
  assert.deepEqual(order.progress, makeAnswer(10n));
});

test("O1: the promise of a sender that names no round is held until that sender opens it", () => {
  const { tracker, order } = holdPromise();
  tracker.addPromise(orderId, makeAnswer(12n), 3);
  tracker.addOpenRound(0, { epoch: 1, round: 12n });
  assert.equal(order.progress.state, "sent");
  tracker.addOpenRound(3, { epoch: 1, round: 12n });
  assert.deepEqual(order.progress, makeAnswer(12n));
});

test("a dropped order keeps its held promise as evidence", async () => {
  const { tracker, order } = holdPromise();
  tracker.addDropProof(8n, 0n);
  assert.equal(order.progress.state, "dropped");
  assert.deepEqual(await order.waitForPreconfirmation(), makeAnswer(11n));
});

for (const promisePath of ["light", "direct"]) {
  test(`a ${promisePath} trader reports no promise before its round is open`, async (context) => {
    const devnet = await Devnet.start("--traders", 1, "--markets", 1, "--observers", 0, "--proof-profile", "none");
    context.after(() => devnet.stop());
    const openTransport = interceptMessages((message) =>
      message.kind === "openRound" ? { ...message, epoch: 0 } : message,
    );
    const trader = await connectTrader(context, devnet, await readKeys(devnet, 0), { promisePath, openTransport });
    await waitUntil(`the path is ${promisePath}`, () => trader.getStatus().promisePath === promisePath);
    let promisedCount = 0;
    await waitUntil("10 cancels are promised", async () => {
      const handle = trader.cancelOrder({ clientOrderId: allocateClientOrderId(), market: 0 });
      if ((await handle.waitForPreconfirmation(timeoutMs)).state === "preconfirmed") ++promisedCount;
      assert.notEqual(handle.progress.state, "preconfirmed");
      return promisedCount === 10;
    });
  });
}
