// The SDK against docs/vectors.json, and its BIP-340 against noble's.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { schnorr } from "@noble/curves/secp256k1.js";
import { bytesToHex, concatBytes, hexToBytes, numberToBytesBE } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { deriveKeys, formatViewerKey, generatePhrase, parseKeyFile, parseViewerKey, SigningKey } from "@tuvalo/sdk";

import { commitAction, computeWitnessDigest, EnvelopeSealer } from "../dist/crypto/envelope.js";
import { verifyMerklePath, verifyMerkleProof } from "../dist/crypto/merkle.js";
import { Prover } from "../dist/crypto/proof.js";
import { VerifyingKey } from "../dist/crypto/schnorr.js";
import { StealthChannel } from "../dist/crypto/stealth.js";

const textFields = new Set(["phrase", "viewer_key_text", "profile"]);
const vectors = JSON.parse(
  readFileSync(new URL("../../../docs/vectors.json", import.meta.url), "utf8"),
  (name, value) => (typeof value === "string" && !textFields.has(name) ? hexToBytes(value) : value),
);
const keys = deriveKeys(vectors.keys.phrase);
const { chain_id: chainId, epoch } = vectors.epoch;

test("a phrase gives the published keys", () => {
  assert.deepEqual(keys.key.exportSecret(), vectors.keys.account_secret);
  assert.deepEqual(keys.key.publicKey, vectors.keys.account_key);
  assert.deepEqual(keys.accountId, vectors.keys.account_id);
  assert.deepEqual(keys.spendKey.publicKey, vectors.keys.spend_key);
  assert.equal(formatViewerKey(keys.viewerKey), vectors.keys.viewer_key_text);
  assert.deepEqual(parseViewerKey(`\ufeff${vectors.keys.viewer_key_text.toUpperCase()}\r\n`), keys.viewerKey);
  assert.deepEqual(
    deriveKeys(` ${vectors.keys.phrase.toUpperCase().replaceAll(" ", "\r\n")}`).accountId,
    keys.accountId,
  );
  assert.notDeepEqual(deriveKeys(vectors.keys.phrase, "passphrase").accountId, keys.accountId);
});

test("a generated phrase has 24 words and its own account", () => {
  const phrase = generatePhrase();
  assert.equal(phrase.split(" ").length, 24);
  assert.notDeepEqual(deriveKeys(phrase).accountId, deriveKeys(generatePhrase()).accountId);
});

test("a mistyped secret is refused without being quoted", () => {
  const { phrase, viewer_key_text: viewerKeyText } = vectors.keys;
  assert.throws(() => deriveKeys(phrase.replace("amount", "amoont")), /^Error: word 2 of the phrase is not in/);
  assert.throws(() => deriveKeys(phrase.replace("amount", "zoo")), /wrong length or checksum/);
  assert.throws(() => deriveKeys(phrase, "pässword"), /must be ASCII/);
  assert.throws(() => parseViewerKey(viewerKeyText.replace("-53", "-54")), /checksum does not match/);
  assert.throws(() => parseViewerKey(viewerKeyText.slice(0, -1)), /checksum does not match/);
  assert.throws(() => parseKeyFile(viewerKeyText), /does not start with "tuvalo-trader-key-v1:"$/);
});

test("actions are committed, signed and sealed into the published envelopes", () => {
  const { ephemeral_secret: ephemeralSecret, proof_iteration_count: iterationCount, envelopes } = vectors.envelope;
  const key = { chainId, epoch, publicKey: vectors.epoch.envelope_key };
  const sealer = new EnvelopeSealer(key, new Prover(iterationCount), ephemeralSecret);
  for (const expected of envelopes) {
    const committed = commitAction(chainId, keys.key.publicKey, expected.action, expected.salt);
    assert.deepEqual(committed.commitment, expected.commitment);
    const signature = keys.key.signDigest(committed.commitment);
    assert.deepEqual(signature, expected.signature);
    assert.deepEqual(sealer.sealAction({ ...committed, signature }), expected.envelope);
    assert.deepEqual(computeWitnessDigest({ ...committed, signature }, expected.envelope), expected.witness_digest);
  }
});

test("each profile gives the published proof", () => {
  const { commitment, proofs } = vectors.proof;
  for (const { iteration_count: iterationCount, proof } of proofs) {
    assert.deepEqual(new Prover(iterationCount).createProof(commitment), proof);
  }
});

test("the published Merkle proofs verify, and altered ones do not", () => {
  const { leaves, root, path, multi_proof: multiProof } = vectors.merkle;
  const fullPath = { index: BigInt(path.index), leafCount: BigInt(leaves.length), siblings: path.siblings };
  assert.ok(verifyMerklePath(root, leaves[path.index], fullPath));
  assert.ok(!verifyMerklePath(root, leaves[0], fullPath));
  assert.ok(verifyMerkleProof(root, [...leaves.keys()], leaves, { leafCount: leaves.length, siblings: [] }));

  const verify = ({ indexes = multiProof.indexes, siblings = multiProof.siblings, leafCount = leaves.length }) =>
    verifyMerkleProof(
      root,
      indexes,
      indexes.map((index) => leaves[index] ?? root),
      { leafCount, siblings },
    );
  assert.ok(verify({}));
  assert.ok(!verify({ siblings: multiProof.siblings.slice(0, -1) }));
  assert.ok(!verify({ siblings: [...multiProof.siblings, root] }));
  assert.ok(!verify({ leafCount: leaves.length + 1 }));
  assert.ok(!verify({ indexes: multiProof.indexes.toReversed() }));
  assert.ok(!verify({ indexes: [multiProof.indexes[0], ...multiProof.indexes] }));
  assert.ok(!verify({ indexes: [...multiProof.indexes, leaves.length] }));
  assert.ok(!verify({ indexes: [], siblings: [] }));
});

test("the viewer key finds and decrypts the published outputs", () => {
  const channel = new StealthChannel(chainId, epoch, vectors.epoch.stealth_key, keys.viewerKey);
  assert.deepEqual(channel.possessionProof, vectors.stealth.possession_proof);
  for (const { index, tag, address, note, sealed_note: sealedNote } of vectors.stealth.outputs) {
    assert.deepEqual(channel.deriveTag(index), tag);
    assert.deepEqual(channel.decryptNote(index, { tag, address, sealedNote }), note);
    assert.throws(() => channel.decryptNote(index + 1, { tag, address, sealedNote }), /invalid tag/);
  }
});

test("signatures equal noble's, and verification agrees with noble's on altered ones", () => {
  const { Fn } = schnorr.Point;
  for (let seed = 0; seed < 32; ++seed) {
    const secret = sha256(Uint8Array.of(seed));
    const digest = sha256(secret);
    const key = new SigningKey(secret);
    const signature = key.signDigest(digest);
    assert.deepEqual(signature, schnorr.sign(digest, secret, new Uint8Array(32)));

    const verifyingKey = new VerifyingKey(key.publicKey);
    assert.ok(verifyingKey.verifySignature(digest, signature));
    assert.ok(!verifyingKey.verifySignature(secret, signature));
    const [nonceX, response] = [signature.subarray(0, 32), Fn.fromBytes(signature.subarray(32))];
    const challenge = BigInt(
      `0x${bytesToHex(schnorr.utils.taggedHash("BIP0340/challenge", nonceX, key.publicKey, digest))}`,
    );
    const isKeyEven = schnorr.Point.BASE.multiply(Fn.fromBytes(secret)).y % 2n === 0n;
    const product = Fn.create(challenge * Fn.fromBytes(secret) * (isKeyEven ? 1n : -1n));
    // The last two responses give a nonce point at infinity, and one with the right x but an odd y.
    const responses = [0n, Fn.ORDER, Fn.neg(response), product, Fn.create(2n * product - response)];
    const forgeries = responses.map((forged) => concatBytes(nonceX, numberToBytesBE(forged, 32)));
    forgeries.push(signature.with(seed, signature[seed] ^ 1), signature.with(32 + seed, signature[32 + seed] ^ 1));
    for (const forgery of forgeries) {
      assert.ok(!schnorr.verify(forgery, digest, key.publicKey));
      assert.ok(!verifyingKey.verifySignature(digest, forgery));
    }
  }
});
