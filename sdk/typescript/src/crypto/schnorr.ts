// BIP-340 with zero auxiliary randomness. Both backends give the same signatures and the same verdicts.
import { schnorr } from "@noble/curves/secp256k1.js";

import { bytesOf, checked, createArgumentCheck } from "../argument-checks.js";
import { loadNativeBackend } from "./native-schnorr.js";
import { portableBackend } from "./portable-schnorr.js";

type SignDigest = (digest: Uint8Array) => Uint8Array;
type VerifySignature = (digest: Uint8Array, signature: Uint8Array) => boolean;

export interface SchnorrBackend {
  readonly name: "native" | "portable";
  createSigner(secret: Uint8Array): SignDigest;
  createVerifier(publicKey: Uint8Array): VerifySignature;
}

const checkSecret = createArgumentCheck("new SigningKey", { secret: bytesOf(32) });
const backend = loadNativeBackend() ?? portableBackend;

/** `native` is libsecp256k1, and about ten times as fast as `portable`, which is JavaScript. */
export const signatureBackend = backend.name;

export class SigningKey {
  readonly publicKey: Uint8Array;
  readonly #secret: Uint8Array;
  readonly #signDigest: SignDigest;

  /** `secret` is a big-endian scalar of 32 bytes. */
  constructor(secret: Uint8Array) {
    checkSecret([secret]);
    this.publicKey = schnorr.getPublicKey(secret);
    this.#secret = Uint8Array.from(secret);
    this.#signDigest = backend.createSigner(secret);
  }

  exportSecret(): Uint8Array {
    return this.#secret.slice();
  }

  /** `digest` has 32 bytes. */
  @checked({ digest: bytesOf(32) })
  signDigest(digest: Uint8Array): Uint8Array {
    return this.#signDigest(digest);
  }
}

export class VerifyingKey {
  readonly verifySignature: VerifySignature;

  constructor(publicKey: Uint8Array) {
    this.verifySignature = backend.createVerifier(publicKey);
  }
}
