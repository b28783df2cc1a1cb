// What the SDK takes from Node.js. "#platform" resolves to this module, or in a browser bundle to browser.ts, which
// has the same exports. No module outside this directory may use an API of only one platform.
import { createCipheriv, createPrivateKey, createPublicKey, diffieHellman, hash, randomInt } from "node:crypto";
import { setTimeout } from "node:timers/promises";

import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";

export { EventEmitter } from "node:events";
export { addon } from "./addon.js";

/** Rejects if `signal` aborts first. */
export const sleep = (delayMs: number, signal?: AbortSignal): Promise<void> =>
  setTimeout(delayMs, undefined, { signal });

/** Runs `task` after the input that has already arrived. */
export function scheduleImmediate(task: () => void): void {
  setImmediate(task);
}

/** Returns a random integer from 0 to `limit` - 1. `limit` is at most 2^32. */
export const drawInteger = (limit: number): number => randomInt(limit);

// A new Uint8Array of over 64 bytes is a native allocation that the garbage collector must finalize, so the byte
// functions use the buffer pool.

/** The result is not zeroed, and shares its ArrayBuffer with other values. */
export const allocateBytes = (size: number): Uint8Array => Buffer.allocUnsafe(size);

/** The result shares its ArrayBuffer with other values. */
export function joinBytes(...parts: Uint8Array[]): Uint8Array {
  const { buffer, byteOffset, length } = Buffer.concat(parts);
  return new Uint8Array(buffer, byteOffset, length);
}

const hashBuffer = Buffer.alloc(32);

export function formatHex(bytes: Uint8Array, start = 0, end = bytes.length): string {
  if (bytes instanceof Buffer) return bytes.toString("hex", start, end);
  const copy = bytes.length === hashBuffer.length ? hashBuffer : Buffer.allocUnsafe(bytes.length);
  copy.set(bytes);
  return copy.toString("hex", start, end);
}

/** `target` comes from `allocateBytes`. */
export function writeHex(target: Uint8Array, offset: number, hex: string): void {
  (target as Buffer).write(hex, offset, "hex");
}

/** A digest is cheaper to receive as a string than as a Buffer, which is a native allocation. */
export function computeSha256(parts: Uint8Array[]): Uint8Array {
  const input = Buffer.concat(parts);
  const text = hash("sha256", input, "binary");
  input.fill(0); // It may hold a secret, and its memory is shared with other Buffers.
  const digest = new Uint8Array(32);
  for (let index = 0; index < digest.length; ++index) digest[index] = text.charCodeAt(index);
  return digest;
}

// The DER that precedes the 32 bytes of an X25519 key, from RFC 8410.
const privateKeyPrefix = hexToBytes("302e020100300506032b656e04220420");
const publicKeyPrefix = hexToBytes("302a300506032b656e032100");

/** X25519. It throws for a key of small order. OpenSSL needs no tables, whose construction would delay the first order. */
export function exchangeKeys(
  secretKey: Uint8Array,
  recipientKey: Uint8Array,
): { publicKey: Uint8Array; secret: Uint8Array } {
  const toDer = (prefix: Uint8Array, key: Uint8Array) => Buffer.from(concatBytes(prefix, key).buffer);
  const privateKey = createPrivateKey({ key: toDer(privateKeyPrefix, secretKey), format: "der", type: "pkcs8" });
  const publicKey = createPublicKey({ key: toDer(publicKeyPrefix, recipientKey), format: "der", type: "spki" });
  return {
    publicKey: createPublicKey(privateKey).export({ format: "der", type: "spki" }).subarray(publicKeyPrefix.length),
    secret: diffieHellman({ privateKey, publicKey }),
  };
}

/** AES-128-GCM without associated data. The tag follows the ciphertext. */
export function sealAesGcm(key: Uint8Array, nonce: Uint8Array, plaintext: Uint8Array): Uint8Array {
  const cipher = createCipheriv("aes-128-gcm", key, nonce);
  return joinBytes(cipher.update(plaintext), cipher.final(), cipher.getAuthTag());
}
