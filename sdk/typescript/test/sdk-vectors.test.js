// The SDK against docs/vectors.json, and its BIP-340 against noble's.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { schnorr } from "@noble/curves/secp256k1.js";
import { bytesToHex, concatBytes, hexToBytes, numberToBytesBE } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import {
  deriveKeys,
  formatAccountId,
  formatViewerKey,
  generatePhrase,
  parseAccountId,
  parseKeyFile,
  parseViewerKey,
  signatureBackend,
  SigningKey,
} from "@tuvalo/sdk";

import { runProgram } from "../../../tests/harness/devnet.js";
import { signBundle } from "../dist/crypto/bundle.js";
import { EnvelopeSealer } from "../dist/crypto/envelope.js";
import { verifyMerklePath, verifyMerkleProof } from "../dist/crypto/merkle.js";
import { loadNativeBackend } from "../dist/crypto/native-schnorr.js";
import { portableBackend } from "../dist/crypto/portable-schnorr.js";
import { Prover } from "../dist/crypto/proof.js";
import { StealthChannel } from "../dist/crypto/stealth.js";

const textFields = new Set(["phrase", "viewer_key_text", "profile", "text", "error"]);
const vectors = JSON.parse(
  readFileSync(new URL("../../../docs/vectors.json", import.meta.url), "utf8"),
  (name, value) => (typeof value === "string" && !textFields.has(name) ? hexToBytes(value) : value),
);
const keys = deriveKeys(vectors.keys.phrase);
const { chain_id: chainId, epoch } = vectors.epoch;

test("X52: an account id has the published text, and no text with a wrong character parses", () => {
  for (const { id, text } of vectors.account_id_text.valid) {
    assert.equal(formatAccountId(id), text);
    for (const form of [text, text.toUpperCase()]) assert.deepEqual(parseAccountId(form), id);
    for (let index = 0; index < text.length; ++index) {
      for (let code = 0; code < 256; ++code) {
        const changed = text.slice(0, index) + String.fromCharCode(code) + text.slice(index + 1);
        if (changed !== text) assert.throws(() => parseAccountId(changed), /account id/);
      }
    }
  }
  for (const { text, error } of vectors.account_id_text.invalid)
    assert.throws(() => parseAccountId(text), RegExp(error));
});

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
  assert.notDeepEqual(deriveKeys(vectors.keys.phrase, { bip39Passphrase: "passphrase" }).accountId, keys.accountId);
  assert.throws(() => deriveKeys(vectors.keys.phrase, "passphrase"), /no part of the account/);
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
  assert.throws(() => deriveKeys(phrase, { bip39Passphrase: "pässword" }), /must be ASCII/);
  assert.throws(() => parseViewerKey(viewerKeyText.replace("-53", "-54")), /checksum does not match/);
  assert.throws(() => parseViewerKey(viewerKeyText.slice(0, -1)), /checksum does not match/);
  assert.throws(() => parseKeyFile(viewerKeyText), /does not start with "tuvalo-trader-key-v1:"$/);
});

test("bundles are committed, signed and sealed into the published envelopes", () => {
  const { ephemeral_secret: ephemeralSecret, proof_iteration_count: iterationCount, envelopes } = vectors.envelope;
  const key = { chainId, epoch, publicKey: vectors.epoch.envelope_key };
  const sealer = new EnvelopeSealer(key, ephemeralSecret);
  for (const expected of envelopes) {
    const content = { header: expected.header, salt: expected.salt, slots: concatBytes(...expected.slots) };
    const bundle = signBundle(chainId, keys.key, new Prover(iterationCount), content);
    assert.deepEqual(new Uint8Array(bundle.commitments), concatBytes(...expected.commitments));
    assert.deepEqual(bundle.signature, expected.signature);
    assert.deepEqual(bundle.witnessDigest, expected.witness_digest);
    assert.deepEqual(sealer.sealBundle(bundle), expected.envelope);
  }
});

test("each profile gives the published proof", () => {
  const { commitment, proofs } = vectors.proof;
  for (const { iteration_count: iterationCount, proof } of proofs) {
    assert.deepEqual(new Prover(iterationCount).createProofs(commitment), proof);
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

function compareWithNoble(backend) {
  const { Fn } = schnorr.Point;
  for (let seed = 0; seed < 32; ++seed) {
    const secret = sha256(Uint8Array.of(seed));
    const digest = sha256(secret);
    const key = new SigningKey(secret);
    const signature = backend.createSigner(secret)(digest);
    assert.deepEqual(signature, schnorr.sign(digest, secret, new Uint8Array(32)));

    const verifySignature = backend.createVerifier(key.publicKey);
    assert.ok(verifySignature(digest, signature));
    assert.ok(!verifySignature(secret, signature));
    assert.ok(!verifySignature(digest, signature.subarray(0, 63)));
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
      assert.ok(!verifySignature(digest, forgery));
    }
  }
}

for (const backend of [loadNativeBackend(), portableBackend]) {
  test(`${backend.name} signatures equal noble's, and verification agrees with noble's on altered ones`, () =>
    compareWithNoble(backend));
}

test("the addon refuses arguments of another type or size, and keys off the curve", () => {
  const backend = loadNativeBackend();
  const signDigest = backend.createSigner(keys.key.exportSecret());
  for (const digest of [undefined, "x".repeat(32), new Uint8Array(31), new Uint8Array(33), new Uint16Array(32)]) {
    assert.throws(() => signDigest(digest), TypeError);
  }
  assert.throws(() => backend.createSigner(new Uint8Array(32)), RangeError);
  assert.ok(!backend.createVerifier(new Uint8Array(32))(chainId, signDigest(chainId)));
});

test("the SDK uses the addon, and gives the same signature and proofs without it", async () => {
  assert.equal(signatureBackend, "native");
  const script = `import { signatureBackend, SigningKey } from "@tuvalo/sdk";
    import { signBundle } from "../dist/crypto/bundle.js";
    import { Prover } from "../dist/crypto/proof.js";
    const bytes = Buffer.from("${bytesToHex(chainId)}", "hex");
    const content = { header: new Uint8Array(52), salt: bytes.subarray(16), slots: Buffer.alloc(128 * 32, 7) };
    const { signature, proofs } = signBundle(bytes, new SigningKey(bytes), new Prover(5), content);
    console.log(signatureBackend, signature.join(), proofs.join());`;
  const runScript = (...flags) =>
    runProgram(process.execPath, [...flags, "--input-type=module", "--eval", script], { cwd: import.meta.dirname });
  assert.equal(await runScript("--no-addons"), (await runScript()).replace("native", "portable"));
});
