// A trader whose validator's results stop or come late, while the chain goes on.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setImmediate } from "node:timers/promises";

import { decode, encode, openTlsTransport } from "@tuvalo/sdk";

import { Devnet, waitUntil } from "../../../tests/harness/devnet.js";
import { fetchJson } from "../../../tests/harness/observations.js";
import { AnswerMonitor } from "../dist/answer-monitor.js";
import { drawBackoffMs } from "../dist/backoff.js";
import { TraderMessage, ValidatorMessage } from "../dist/schema/messages.js";
import { allocateClientOrderId, connectTrader, interceptMessages, readKeys } from "./support.js";

let devnet, keys, validators;

before(async () => {
  devnet = await Devnet.start("--traders", 1, "--markets", 1, "--observers", 0, "--proof-profile", "none");
  keys = await readKeys(devnet, 0);
  ({ validators } = await devnet.readNodes());
});
after(() => devnet.stop());

const cancelUnusedId = (trader) => trader.cancelOrder({ clientOrderId: allocateClientOrderId(), market: 0 });
const fetchHeight = async () => (await fetchJson(`${validators[0].http_url}/v1/status`)).finalized_height;

/**
 * Returns the cause of the first failover that follows from a lack of results. The validators
 * for which `isFrozen(index, ingress)` holds show no new result, but still answer and pass promises on.
 */
async function runUntilStallFailover(context, promisePath, isFrozen, alterOther = (message) => message) {
  let frozenHeight;
  const openTransport = interceptMessages((message, address) => {
    if (frozenHeight === undefined) return message;
    const index = validators.findIndex((validator) => validator.client_address === address);
    if (!isFrozen(index, trader.client.session.validator.index)) return alterOther(message);
    if (message.kind === "status") return { ...message, height: frozenHeight, certificate: undefined };
    return ["preconfirmation", "leaderSchedule", "openRound", "loginReply"].includes(message.kind)
      ? message
      : undefined;
  });
  const trader = await connectTrader(context, devnet, keys, { openTransport, promisePath });
  await waitUntil(`the path is ${promisePath}`, () => trader.getStatus().promisePath === promisePath);
  return waitUntil("the trader leaves a validator that shows no result", () => {
    const { validator, height } = trader.getStatus();
    // A loaded machine can cause a failover for another reason.
    if (trader.failures.length > 0) frozenHeight = undefined;
    const failure = trader.failures.splice(0).find(({ message }) => /stays at height|no result above/.test(message));
    if (failure === undefined && validator !== undefined) frozenHeight ??= height;
    cancelUnusedId(trader);
    return failure?.message;
  });
}

const isIngress = (index, ingress) => index === ingress;

for (const promisePath of ["light", "direct"]) {
  test(`O12: a ${promisePath} trader leaves a validator that is behind another, although promises arrive`, async (context) => {
    assert.match(await runUntilStallFailover(context, promisePath, isIngress), /stays at height \d+, and another has/);
  });
}

test("O12: a halt, and a forged result of another validator, do not make a validator count as behind", async (context) => {
  assert.match(await runUntilStallFailover(context, "direct", () => true), /no result above/);
  const forgeResult = (message) =>
    message.certificate ? { ...message, certificate: { ...message.certificate, signatures: [] } } : message;
  assert.match(await runUntilStallFailover(context, "direct", isIngress, forgeResult), /no result above/);
});

test("O12: a validator that was refusing orders is not left for being behind", async (context) => {
  context.mock.method(AnswerMonitor.prototype, "isOverloadedAt", () => true);
  assert.match(await runUntilStallFailover(context, "direct", isIngress), /no result above/);
});

/** While `heldFrames` is set, it collects the frames of the trader's own validator. */
async function connectHoldingTrader(context) {
  const network = { heldFrames: undefined };
  const openTransport = async (options) => {
    let isIngressLink = false;
    const onFrame = (frame) =>
      isIngressLink && network.heldFrames ? network.heldFrames.push(frame) : options.onFrame(frame);
    const transport = await openTlsTransport({ ...options, onFrame });
    const sendFrame = (frame) => {
      isIngressLink ||= decode(TraderMessage, frame).isSubscribed === true;
      if (isIngressLink) network.deliverFrame = options.onFrame;
      transport.sendFrame(frame);
    };
    return { ...transport, sendFrame };
  };
  return { network, trader: await connectTrader(context, devnet, keys, { openTransport, promisePath: "light" }) };
}

test("C55: an order that follows a slow read does not take its expiry from the status that waited behind it", async (context) => {
  const { trader, network } = await connectHoldingTrader(context);
  const isWitnessSending = context.mock.method(trader.client, "isWitnessSending", () => true);
  network.heldFrames = [];
  const findStatusIndex = () =>
    network.heldFrames.findIndex((frame) => decode(ValidatorMessage, frame).kind === "status");
  await waitUntil("a status is held", () => findStatusIndex() >= 0);
  const lastHeight = (await fetchHeight()) + 60;
  await waitUntil("an expiry from that status has passed", async () => (await fetchHeight()) > lastHeight);
  // The frames behind that status, with newer results, are still in transit when the order is submitted.
  for (const frame of network.heldFrames.splice(0, findStatusIndex() + 1)) network.deliverFrame(frame);
  const addBundle = context.mock.method(trader.client.tracker, "addBundle");
  cancelUnusedId(trader);
  await setImmediate();
  for (const frame of network.heldFrames.splice(0)) network.deliverFrame(frame);
  network.heldFrames = undefined;
  isWitnessSending.mock.restore();
  const call = await waitUntil("the order is signed", () => addBundle.mock.calls[0]);
  assert.ok(call.arguments[0].expiryHeight > lastHeight);
});

test("C55: a validator cannot keep a trader from signing by answering late", async (context) => {
  const { trader, network } = await connectHoldingTrader(context);
  // The lag of the head would end the connection first.
  trader.client.session.lagMonitor.detectLag = () => false;
  // The status of a height above every request's is no reply, and ends a probe.
  const pushedStatus = encode(ValidatorMessage, {
    kind: "status",
    state: "live",
    epoch: 1,
    height: 2n ** 63n,
    ageMs: 0n,
    isQuorumLost: false,
  });
  const failure = await waitUntil("the trader leaves", () => {
    network.heldFrames = trader.getStatus().validator === undefined ? undefined : [];
    trader.client.session.head.verifiedAtMs = performance.now();
    if (network.heldFrames) network.deliverFrame(pushedStatus);
    return trader.failures.find(({ message }) => /no timely status/.test(message));
  });
  assert.equal(failure.cause.name, "TimeoutError");
});

test("reconnection delays double up to a limit, and differ", () => {
  for (const [failureCount, meanMs] of [
    [0, 100],
    [2, 400],
    [99, 1600],
  ]) {
    const delaysMs = Array.from({ length: 100 }, () => drawBackoffMs(failureCount));
    assert.ok(delaysMs.every((delayMs) => delayMs >= meanMs / 2 && delayMs <= 1.5 * meanMs));
    assert.ok(new Set(delaysMs).size > 50);
  }
});
