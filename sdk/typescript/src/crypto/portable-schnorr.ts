// BIP-340 in JavaScript, composed from noble's curve arithmetic.
//
// noble's own `schnorr.sign` derives the public key and verifies its result on every call, and `schnorr.verify`
// decompresses the key and multiplies it without a table. Keeping that work with the key makes both several times
// faster (journal/decisions/typescript-sdk-speed.md). The tests compare both with noble's.
import { schnorr } from "@noble/curves/secp256k1.js";
import { bytesToNumberBE } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";

import type { SchnorrBackend } from "./schnorr.js";

const { Point } = schnorr;
const { Fn, Fp } = Point;
const { lift_x: liftX, taggedHash } = schnorr.utils;

// Window sizes in bits. One more bit doubles a table's size and the time to build it.
const generator = Point.fromAffine(Point.BASE.toAffine()).precompute(8);
const verifyingKeyWindowBits = 6;

/** Returns BIP-340's tagged hash, reduced to a scalar. The tag fills one SHA-256 block, which is hashed once. */
function defineScalarHash(tag: string): (first: Uint8Array, publicKey: Uint8Array, digest: Uint8Array) => bigint {
  const tagHash = sha256(utf8ToBytes(tag));
  const prefix = sha256.create().update(tagHash).update(tagHash);
  return (first, publicKey, digest) =>
    Fn.create(bytesToNumberBE(prefix.clone().update(first).update(publicKey).update(digest).digest()));
}

const computeNonce = defineScalarHash("BIP0340/nonce");
const computeChallenge = defineScalarHash("BIP0340/challenge");
const auxiliaryMask = bytesToNumberBE(taggedHash("BIP0340/aux", new Uint8Array(32)));

/** Returns the x coordinate of `scalar` x G, and whichever of `scalar` and its negation gives that point an even y. */
function multiplyGenerator(scalar: bigint): { x: Uint8Array; evenScalar: bigint } {
  const { x, y } = generator.multiply(scalar).toAffine();
  return { x: Fp.toBytes(x), evenScalar: y % 2n === 0n ? scalar : Fn.neg(scalar) };
}

export const portableBackend: SchnorrBackend = {
  name: "portable",

  createSigner(secret) {
    const { x: publicKey, evenScalar: scalar } = multiplyGenerator(Fn.fromBytes(secret));
    const nonceKey = Fn.toBytes(scalar ^ auxiliaryMask);
    return (digest) => {
      const { x, evenScalar: nonce } = multiplyGenerator(computeNonce(nonceKey, publicKey, digest));
      const challenge = computeChallenge(x, publicKey, digest);
      return concatBytes(x, Fn.toBytes(Fn.create(nonce + challenge * scalar)));
    };
  },

  /** Throws if `publicKey` is not on the curve. The first verification builds the key's table. */
  createVerifier(publicKey) {
    const point = liftX(bytesToNumberBE(publicKey)).precompute(verifyingKeyWindowBits);
    return (digest, signature) => {
      const nonceX = signature.subarray(0, 32);
      const response = bytesToNumberBE(signature.subarray(32));
      if (signature.length !== 64 || !Fn.isValid(response)) return false;
      const challenge = computeChallenge(nonceX, publicKey, digest);
      const noncePoint = generator.multiplyUnsafe(response).subtract(point.multiplyUnsafe(challenge));
      if (noncePoint.is0()) return false;
      const { x, y } = noncePoint.toAffine();
      return y % 2n === 0n && x === bytesToNumberBE(nonceX);
    };
  },
};
