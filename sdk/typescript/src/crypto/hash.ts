// H and PRF of docs/cryptography.md.
import { addon, allocateBytes, computeSha256, joinBytes } from "#platform";
import { utf8ToBytes } from "@noble/hashes/utils.js";

export const digestSize = 32;
const empty = new Uint8Array();
const encodedIndex = new Uint8Array(9).fill(1); // The count of indexes, then the index.
const indexView = new DataView(encodedIndex.buffer);
const encodedLabels = new Map<string, Uint8Array>();

function encodeLabel(label: string): Uint8Array {
  let encoded = encodedLabels.get(label);
  if (encoded === undefined) encodedLabels.set(label, (encoded = Uint8Array.of(label.length, ...utf8ToBytes(label))));
  return encoded;
}

export function computeTaggedHash(tag: string, ...parts: Uint8Array[]): Uint8Array {
  return computeSha256([encodeLabel(tag), ...parts]);
}

/** A client only ever needs PRF with one index. */
function encodePrfSuffix(purpose: string, index: bigint): Uint8Array {
  indexView.setBigUint64(1, index, true);
  return joinBytes(encodeLabel(purpose), encodedIndex);
}

export function computePrf(secret: Uint8Array, purpose: string, index: bigint): Uint8Array {
  return computeSha256([secret, encodePrfSuffix(purpose, index)]);
}

/** The call of `hash` costs ten times the hashing of a short input, so the addon takes all of them in one call. */
function hashEach(prefix: Uint8Array, inputs: Uint8Array, inputSize: number, suffix: Uint8Array): Uint8Array {
  const count = inputs.length / inputSize;
  const digests = allocateBytes(count * digestSize);
  if (addon?.hashEach(digests, prefix, inputs, suffix) === true) return digests;
  for (let index = 0; index < count; ++index) {
    const input = inputs.subarray(index * inputSize, (index + 1) * inputSize);
    digests.set(computeSha256([prefix, input, suffix]), index * digestSize);
  }
  return digests;
}

/** Returns `computeTaggedHash(tag, prefix, input)` for each `inputSize` bytes of `inputs`, concatenated. */
export function computeTaggedHashes(
  tag: string,
  inputs: Uint8Array,
  inputSize: number,
  prefix: Uint8Array = empty,
): Uint8Array {
  return hashEach(joinBytes(encodeLabel(tag), prefix), inputs, inputSize, empty);
}

/** Returns `computePrf` of each 32 bytes of `secrets`, concatenated. */
export function computePrfs(secrets: Uint8Array, purpose: string, index: bigint): Uint8Array {
  return hashEach(empty, secrets, digestSize, encodePrfSuffix(purpose, index));
}
