// BIP-340 with zero auxiliary randomness, composed from noble's curve arithmetic.
//
// noble's own `schnorr.sign` derives the public key and verifies its result on every call, and `schnorr.verify`
// decompresses the key and multiplies it without a table. Keeping that work with the key makes both several times
// faster (journal/typescript-sdk-speed.md). The tests compare both with noble's.
import { schnorr } from "@noble/curves/secp256k1.js";
import { bytesToNumberBE } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";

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

export class SigningKey {
  readonly publicKey: Uint8Array;
  readonly #secret: Uint8Array;
  readonly #scalar: bigint;
  readonly #nonceKey: Uint8Array;

  /** `secret` is a big-endian scalar of 32 bytes. */
  constructor(secret: Uint8Array) {
    const { x, evenScalar } = multiplyGenerator(Fn.fromBytes(secret));
    this.publicKey = x;
    this.#secret = Uint8Array.from(secret);
    this.#scalar = evenScalar;
    this.#nonceKey = Fn.toBytes(evenScalar ^ auxiliaryMask);
  }

  exportSecret(): Uint8Array {
    return this.#secret.slice();
  }

  signDigest(digest: Uint8Array): Uint8Array {
    const { x, evenScalar: nonce } = multiplyGenerator(computeNonce(this.#nonceKey, this.publicKey, digest));
    const challenge = computeChallenge(x, this.publicKey, digest);
    return concatBytes(x, Fn.toBytes(Fn.create(nonce + challenge * this.#scalar)));
  }
}

export class VerifyingKey {
  private readonly point: ReturnType<typeof liftX>;

  /** Throws if `publicKey` is not on the curve. The first verification builds the key's table. */
  constructor(private readonly publicKey: Uint8Array) {
    this.point = liftX(bytesToNumberBE(publicKey)).precompute(verifyingKeyWindowBits);
  }

  verifySignature(digest: Uint8Array, signature: Uint8Array): boolean {
    const nonceX = signature.subarray(0, 32);
    const response = bytesToNumberBE(signature.subarray(32));
    if (signature.length !== 64 || !Fn.isValid(response)) return false;
    const challenge = computeChallenge(nonceX, this.publicKey, digest);
    const noncePoint = generator.multiplyUnsafe(response).subtract(this.point.multiplyUnsafe(challenge));
    if (noncePoint.is0()) return false;
    const { x, y } = noncePoint.toAffine();
    return y % 2n === 0n && x === bytesToNumberBE(nonceX);
  }
}
