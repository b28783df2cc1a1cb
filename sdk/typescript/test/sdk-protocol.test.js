// The codec, the verifier and the order tracker against the recorded session of docs/protocol-vectors.json.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { bytesToHex, hexToBytes } from "@noble/curves/utils.js";
import {
  ChainVerifier,
  CodecError,
  decode,
  encode,
  formatUnits,
  microUsd,
  parseUnits,
  VerificationError,
} from "@tuvalo/sdk";

import { packAction } from "../dist/action-slots.js";
import { ChainHead } from "../dist/chain-head.js";
import { Committee } from "../dist/committee.js";
import { computeCommitments } from "../dist/crypto/bundle.js";
import { OrderTracker } from "../dist/order-tracker.js";
import { ProvenBundle, ValidatorMessage } from "../dist/schema/messages.js";
import { Action, BundleHeader, TradingAction } from "../dist/schema/trading.js";
import { trackBundle } from "./support.js";

const vectors = JSON.parse(readFileSync(new URL("../../../docs/protocol-vectors.json", import.meta.url), "utf8"));
const session = vectors.messages.map(({ validator, hex }) => {
  const frame = hexToBytes(hex);
  return { validator, frame, message: decode(ValidatorMessage, frame) };
});
const findMessages = (kind) => session.filter(({ message }) => message.kind === kind);
const [
  {
    message: { genesis },
  },
] = findMessages("genesisReply");
const [
  {
    message: {
      proofs: [epochProof],
    },
  },
] = findMessages("epochProofs");

function createVerifier() {
  const verifier = new ChainVerifier(vectors.chain_id);
  verifier.addGenesis(genesis);
  verifier.addEpochProof(epochProof);
  return verifier;
}

/** Returns the offsets of `frame` at which flipping one bit leaves a message that `verifyMessage` accepts. */
function findUncheckedOffsets(frame, verifyMessage) {
  return [...frame.keys()].slice(1).filter((offset) => {
    try {
      verifyMessage(decode(ValidatorMessage, frame.with(offset, frame[offset] ^ 1)));
      return true;
    } catch (error) {
      assert.ok(error instanceof CodecError || error instanceof VerificationError, error);
      return false;
    }
  });
}

test("every frame encodes to itself, and no shorter or longer one decodes", () => {
  for (const { frame, message } of session) {
    assert.deepEqual(encode(ValidatorMessage, message), frame);
    assert.throws(() => decode(ValidatorMessage, Uint8Array.of(...frame, 0)), CodecError);
    for (const size of frame.keys()) assert.throws(() => decode(ValidatorMessage, frame.subarray(0, size)), CodecError);
  }
  assert.throws(() => decode(ValidatorMessage, hexToBytes("02ffffffff")), /the input ends/);
  assert.throws(() => decode(ValidatorMessage, hexToBytes("12")), /an index below 18, not 18/);
});

test("a value outside its field's range is refused, naming the field", () => {
  const encodeCancel = (fields) =>
    encode(TradingAction, { kind: "cancelOrder", clientOrderId: 1n, market: 0, ...fields });
  assert.throws(() => encodeCancel({ market: 65536 }), /market: expected an integer from 0 to 65535, not 65536/);
  assert.throws(() => encodeCancel({ clientOrderId: 1 }), /clientOrderId: expected a bigint .* not the number 1/);
  assert.throws(() => encodeCancel({ clientOrderId: -1n }), /clientOrderId: expected a bigint from 0/);
  assert.throws(() => encodeCancel({ kind: "cancel" }), /expected one of placeOrder, .* not cancel/);
});

test("the first bundle has the saved orders' ids", () => {
  // A ProvenBundle is a SignedBundle and a list of proofs.
  const firstBundle = decode(ProvenBundle, hexToBytes(`${vectors.first_signed_bundle}00000000`));
  const header = decode(BundleHeader, firstBundle.header);
  assert.equal(bytesToHex(header.account), vectors.account_id);
  assert.equal(header.firstSequence, 1n);
  const commitments = computeCommitments(hexToBytes(vectors.chain_id), firstBundle.signer, firstBundle);
  assert.equal(commitments.toString("hex"), vectors.saved_order_ids.join(""));
});

test("actions pack into the published slots", () => {
  for (const { encoding, slots } of vectors.packed_actions) {
    assert.equal(bytesToHex(packAction(encode(Action, decode(Action, hexToBytes(encoding))))), slots);
  }
  assert.deepEqual(new Set(vectors.packed_actions.map(({ slots }) => slots.length / 64)), new Set([1, 2]));
});

test("no bit of a heartbeat, a proven account or the markets can be changed", () => {
  const checks = {
    provenHeartbeats: (message) => createVerifier().verifyHeartbeats(message),
    accountReply: ({ result }) => createVerifier().verifyAccount(hexToBytes(vectors.account_id), result),
    provenMarkets: (message) => createVerifier().verifyMarkets(message),
  };
  for (const [kind, verifyMessage] of Object.entries(checks)) {
    const [{ frame, message }] = findMessages(kind);
    verifyMessage(message);
    const requestIdOffsets = kind === "accountReply" ? [1, 2, 3, 4, 5, 6, 7, 8] : [];
    assert.deepEqual(findUncheckedOffsets(frame, verifyMessage), requestIdOffsets, kind);
  }
});

test("the session verifies, and proves three outcomes and a drop", () => {
  const verifier = createVerifier();
  const tracker = new OrderTracker(0n, () => {});
  const dropHeight = findMessages("dropReply")[0].message.statement.height;
  const fingerprints = findMessages("preconfirmation").flatMap(({ message }) => message.orders);
  const orders = [vectors.saved_order_ids, vectors.dropped_order_ids].flatMap((ids) => {
    const fingerprint = fingerprints.find(({ orderId }) => bytesToHex(orderId) === ids[0]);
    return trackBundle(tracker, ids, dropHeight, fingerprint).orders;
  });
  const getStates = () => orders.map((order) => order.progress.state);
  for (const { message } of findMessages("status"))
    if (message.certificate) verifier.verifyCertificate(message.certificate);
  for (const { validator, message } of session) {
    if (message.kind === "openRound") tracker.addOpenRound(validator, message);
    if (message.kind !== "preconfirmation") continue;
    const answer = { leader: verifier.verifyPreconfirmation(message), evidence: message };
    for (const bundle of message.orders.map((order) => tracker.findAwaitingBundle(order)))
      if (bundle !== undefined) tracker.addPromise(bundle, answer, validator);
  }
  assert.deepEqual(getStates(), Array(4).fill("preconfirmed"));
  assert.ok(orders.every((order) => order.sequenced !== undefined));
  for (const { message } of findMessages("provenUpdates")) {
    verifier.verifyUpdates(message);
    assert.ok(tracker.addUpdate(message.updates[0], 0n));
  }
  assert.deepEqual(getStates(), ["saved", "saved", "saved", "preconfirmed"]);
  for (const {
    validator,
    message: { statement, signature },
  } of findMessages("dropReply")) {
    verifier.verifyDropStatement(verifier.getCommittee().findValidator(validator), statement, signature);
    tracker.addDropProof(statement.height, statement.updateHeights[0]);
  }
  // The order could lie before the account's first update.
  tracker.endRefusalSearch();
  assert.deepEqual(getStates(), ["saved", "saved", "saved", "dropped"]);
});

test("C33: an overstated age does not extend an expiry", () => {
  const head = new ChainHead();
  head.addVerifiedHeader({ height: 1n, timeMs: 0n }, 0, false);
  head.addVerifiedHeader({ height: 2n, timeMs: 50n }, 50, false);
  head.addStatus(2n, 60_000n, 50);
  assert.equal(head.computeExpiry(8, 50, 50).timeMs, 2500n);
});

test("C34: a high age shows a stall unless results have kept coming in step for under 6 s", () => {
  const isStalledAt = (nowMs, blockTimeMs) => {
    const head = new ChainHead();
    head.addVerifiedHeader({ height: 1n, timeMs: 0n }, 0, false);
    head.addStatus(1n, 10n, 0);
    head.addVerifiedHeader({ height: 2n, timeMs: blockTimeMs }, nowMs, false);
    head.addStatus(2n, 900n, nowMs);
    return head.isStalled;
  };
  assert.deepEqual([isStalledAt(1000, 1000n), isStalledAt(1000, 100n), isStalledAt(7000, 7000n)], [false, true, true]);
});

test("an update after a gap resolves nothing", () => {
  const tracker = new OrderTracker(5n, () => {});
  const { order } = trackBundle(tracker, ["01"], 8n);
  assert.ok(!tracker.addUpdate({ height: 9n, previousHeight: 7n, isRegistered: true, outcomes: [], events: [] }, 0n));
  tracker.addDropProof(20n, 9n);
  assert.ok(tracker.hasGap);
  assert.equal(order.progress.state, "sent");
});

test("a promise of an order with another witness is not awaited", () => {
  const [promised] = findMessages("preconfirmation")[0].message.orders;
  const tracker = new OrderTracker(0n, () => {});
  trackBundle(tracker, [bytesToHex(promised.orderId)], 8n, promised);
  assert.ok(tracker.findAwaitingBundle(promised));
  assert.ok(!tracker.findAwaitingBundle({ ...promised, witnessDigest: new Uint8Array(12) }));
});

test("a flipped bit anywhere in a pre-confirmation is rejected", () => {
  const verifier = createVerifier();
  const [{ frame }] = findMessages("preconfirmation");
  assert.deepEqual(
    findUncheckedOffsets(frame, (message) => verifier.verifyPreconfirmation(message)),
    [],
  );
});

test("a flipped bit anywhere in an outcome is rejected", () => {
  const verifier = createVerifier();
  const [{ message }] = findMessages("provenUpdates");
  // Two of the four equal stakes are the least that certifies, so that every signature counts.
  const certificate = { ...message.certificate, signatures: message.certificate.signatures.slice(0, 2) };
  const frame = encode(ValidatorMessage, { ...message, certificate });
  assert.deepEqual(
    findUncheckedOffsets(frame, (altered) => verifier.verifyUpdates(altered)),
    [],
  );
  verifier.verifyUpdates(decode(ValidatorMessage, frame));
});

test("a flipped bit anywhere in a drop statement is rejected", () => {
  const verifier = createVerifier();
  const [{ validator, frame }] = findMessages("dropReply");
  const signer = verifier.getCommittee().findValidator(validator);
  const requestIdOffsets = [1, 2, 3, 4, 5, 6, 7, 8];
  const verifyDrop = ({ statement, signature }) => verifier.verifyDropStatement(signer, statement, signature);
  assert.deepEqual(findUncheckedOffsets(frame, verifyDrop), requestIdOffsets);
});

test("a result needs more than a third of stake, counting each signer once", () => {
  const {
    header,
    signatures: [first],
  } = findMessages("provenUpdates")[0].message.certificate;
  assert.throws(() => createVerifier().verifyCertificate({ header, signatures: [first] }), /more than 1\/3/);
  assert.throws(() => createVerifier().verifyCertificate({ header, signatures: [first, first] }), /repeated signer/);
});

test("an epoch proof needs the chain's genesis, a quorum and the announced validator set", () => {
  assert.throws(() => new ChainVerifier("00".repeat(32)).addGenesis(genesis), /the genesis is of chain/);
  const verifier = new ChainVerifier(vectors.chain_id);
  verifier.addGenesis(genesis);
  const { certificate, info } = epochProof;
  const minority = { ...certificate, signatures: certificate.signatures.slice(0, 2) };
  assert.throws(() => verifier.addEpochProof({ certificate: minority, info }), /more than 2\/3/);
  const proofs = [{ certificate, info: { ...info, validators: info.validators.slice(1) } }];
  const [altered] = decode(ValidatorMessage, encode(ValidatorMessage, { kind: "epochProofs", proofs })).proofs;
  assert.throws(() => verifier.addEpochProof(altered), /does not announce/);
  assert.equal(verifier.latestEpoch, 0);
});

test("leaders follow the stakes, and exactly a third is not enough", () => {
  const committee = new Committee(1, [
    { index: 2, stake: 3n },
    { index: 5, stake: 2n },
    { index: 9, stake: 1n },
  ]);
  const leaders = [0n, 1n, 2n, 3n, 4n, 5n, 192n].map((round) => committee.getLeader(round).index);
  assert.deepEqual(leaders, [2, 5, 2, 9, 5, 2, 2]);
  assert.ok(!committee.exceedsThirds(new Set([5, 7]), 1));
  assert.ok(committee.exceedsThirds(new Set([2]), 1));
  assert.ok(!committee.exceedsThirds(new Set([2, 9]), 2));
});

test("decimal text converts exactly, or not at all", () => {
  const tick = { mantissa: 5n, scale: 2 };
  assert.equal(parseUnits("100.150", tick), 2003n);
  assert.equal(formatUnits(2003n, tick), "100.15");
  assert.equal(formatUnits(parseUnits("-0.000001", microUsd), microUsd), "-0.000001");
  assert.equal(formatUnits(3n, { mantissa: 10n, scale: 0 }), "30");
  assert.throws(() => parseUnits("100.12", tick), /100.12 is not a multiple of 0.05/);
  assert.throws(() => parseUnits("1e3", tick), /not a decimal number/);
});
