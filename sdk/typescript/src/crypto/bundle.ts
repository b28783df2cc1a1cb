// Commits to, signs and proves a bundle: actions of one signer in slots, each with its own commitment and proof.
import { formatHex } from "#platform";

import { computeTaggedHash, computeTaggedHashes, digestSize } from "./hash.js";
import type { Prover } from "./proof.js";
import type { SigningKey } from "./schnorr.js";

export const bundleHeaderSize = 52;
export const slotSize = 32;
export const maxBundleSlotCount = 128;
export const saltSize = 16;
export const witnessDigestSize = 12;

const slotIndexes = Uint8Array.from({ length: maxBundleSlotCount }, (_, index) => index);

export interface BundleContent {
  readonly header: Uint8Array;
  readonly salt: Uint8Array;
  /** Concatenated. */
  readonly slots: Uint8Array;
}

/** What a leader gets. */
export interface ProvenBundle extends BundleContent {
  readonly signer: Uint8Array;
  readonly signature: Uint8Array;
  /** Concatenated, one for each slot. */
  readonly proofs: Uint8Array;
}

export interface PlainBundle extends ProvenBundle {
  /** Concatenated, one for each slot. An action's order id is that of its first slot, and the first one also names the bundle. */
  readonly commitments: Uint8Array;
  /** Names the signature and the proofs. A promise covers one bundle with one witness. */
  readonly witnessDigest: Uint8Array;
}

export function computeCommitments(
  chainId: Uint8Array,
  signer: Uint8Array,
  { header, salt, slots }: BundleContent,
): Uint8Array {
  const digest = computeTaggedHash("tuvalo/bundle", chainId, salt, signer, header, slots);
  return computeTaggedHashes("tuvalo/order-id", slotIndexes.subarray(0, slots.length / slotSize), 1, digest);
}

export function signBundle(chainId: Uint8Array, key: SigningKey, prover: Prover, content: BundleContent): PlainBundle {
  const signer = key.publicKey;
  const commitments = computeCommitments(chainId, signer, content);
  const bundleId = commitments.subarray(0, digestSize);
  const signature = key.signDigest(bundleId);
  const proofs = prover.createProofs(commitments);
  const witnessDigest = computeTaggedHash("tuvalo/witness", bundleId, signature, proofs).slice(0, witnessDigestSize);
  const { header, salt, slots } = content;
  return { header, signer, signature, salt, slots, proofs, commitments, witnessDigest };
}

/** Returns the id, in hexadecimal, of the action that starts at `slotIndex`. */
export function formatOrderId({ commitments }: PlainBundle, slotIndex: number): string {
  return formatHex(commitments, slotIndex * digestSize, (slotIndex + 1) * digestSize);
}
