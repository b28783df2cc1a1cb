// H and PRF of docs/cryptography.md.
import { sha256 } from "@noble/hashes/sha2.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";

const encodedLabels = new Map<string, Uint8Array>();

function encodeLabel(label: string): Uint8Array {
  let encoded = encodedLabels.get(label);
  if (encoded === undefined) encodedLabels.set(label, (encoded = Uint8Array.of(label.length, ...utf8ToBytes(label))));
  return encoded;
}

export function computeTaggedHash(tag: string, ...parts: Uint8Array[]): Uint8Array {
  const hasher = sha256.create().update(encodeLabel(tag));
  for (const part of parts) hasher.update(part);
  return hasher.digest();
}

/** A client only ever needs PRF with one index. */
export function computePrf(secret: Uint8Array, purpose: string, index: bigint): Uint8Array {
  const indexes = new Uint8Array(9);
  indexes[0] = 1;
  new DataView(indexes.buffer).setBigUint64(1, index, true);
  return sha256.create().update(secret).update(encodeLabel(purpose)).update(indexes).digest();
}
