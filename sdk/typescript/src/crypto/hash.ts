// H and PRF of docs/cryptography.md.
import { hash } from "node:crypto";

import { utf8ToBytes } from "@noble/hashes/utils.js";

import { addon } from "./addon.js";

export const digestSize = 32;
const empty = new Uint8Array();
const encodedIndex = Buffer.alloc(9, 1); // The count of indexes, then the index.
const encodedLabels = new Map<string, Uint8Array>();

function encodeLabel(label: string): Uint8Array {
  let encoded = encodedLabels.get(label);
  if (encoded === undefined) encodedLabels.set(label, (encoded = Uint8Array.of(label.length, ...utf8ToBytes(label))));
  return encoded;
}

/** A digest is cheaper to receive as a string than as a Buffer, which is a native allocation. */
function computeHash(parts: Uint8Array[]): Uint8Array {
  const input = Buffer.concat(parts);
  const text = hash("sha256", input, "binary");
  input.fill(0); // It may hold a secret, and its memory is shared with other Buffers.
  const digest = new Uint8Array(32);
  for (let index = 0; index < digest.length; ++index) digest[index] = text.charCodeAt(index);
  return digest;
}

export function computeTaggedHash(tag: string, ...parts: Uint8Array[]): Uint8Array {
  return computeHash([encodeLabel(tag), ...parts]);
}

/** A client only ever needs PRF with one index. */
function encodePrfSuffix(purpose: string, index: bigint): Uint8Array {
  encodedIndex.writeBigUInt64LE(index, 1);
  return Buffer.concat([encodeLabel(purpose), encodedIndex]);
}

export function computePrf(secret: Uint8Array, purpose: string, index: bigint): Uint8Array {
  return computeHash([secret, encodePrfSuffix(purpose, index)]);
}

/** The call of `hash` costs ten times the hashing of a short input, so the addon takes all of them in one call. */
function hashEach(prefix: Uint8Array, inputs: Uint8Array, inputSize: number, suffix: Uint8Array): Buffer {
  const count = inputs.length / inputSize;
  const digests = Buffer.allocUnsafe(count * digestSize);
  if (addon?.hashEach(digests, prefix, inputs, suffix) === true) return digests;
  for (let index = 0; index < count; ++index) {
    const input = inputs.subarray(index * inputSize, (index + 1) * inputSize);
    digests.set(computeHash([prefix, input, suffix]), index * digestSize);
  }
  return digests;
}

/** Returns `computeTaggedHash(tag, prefix, input)` for each `inputSize` bytes of `inputs`, concatenated. */
export function computeTaggedHashes(
  tag: string,
  inputs: Uint8Array,
  inputSize: number,
  prefix: Uint8Array = empty,
): Buffer {
  return hashEach(Buffer.concat([encodeLabel(tag), prefix]), inputs, inputSize, empty);
}

/** Returns `computePrf` of each 32 bytes of `secrets`, concatenated. */
export function computePrfs(secrets: Uint8Array, purpose: string, index: bigint): Buffer {
  return hashEach(empty, secrets, digestSize, encodePrfSuffix(purpose, index));
}
