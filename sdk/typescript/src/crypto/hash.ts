// H and PRF of docs/cryptography.md.
import { hash } from "node:crypto";

import { utf8ToBytes } from "@noble/hashes/utils.js";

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
export function computePrf(secret: Uint8Array, purpose: string, index: bigint): Uint8Array {
  encodedIndex.writeBigUInt64LE(index, 1);
  return computeHash([secret, encodeLabel(purpose), encodedIndex]);
}
