// Commits to, signs and proves a bundle: actions of one signer in slots, each with its own commitment and proof.
import { splitBytes } from "../bytes.js";
import { computeTaggedHash } from "./hash.js";
import type { Prover } from "./proof.js";
import type { SigningKey } from "./schnorr.js";

export const bundleHeaderSize = 52;
export const slotSize = 32;
export const maxBundleSlotCount = 128;
export const saltSize = 16;
export const witnessDigestSize = 12;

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
  /** One for each slot. An action's order id is that of its first slot, and the first one also names the bundle. */
  readonly commitments: readonly Uint8Array[];
  /** Names the signature and the proofs. A promise covers one bundle with one witness. */
  readonly witnessDigest: Uint8Array;
}

export function computeCommitments(
  chainId: Uint8Array,
  signer: Uint8Array,
  { header, salt, slots }: BundleContent,
): Uint8Array[] {
  const digest = computeTaggedHash("tuvalo/bundle", chainId, salt, signer, header, slots);
  return splitBytes(slots, slotSize).map((_, index) =>
    computeTaggedHash("tuvalo/order-id", digest, Uint8Array.of(index)),
  );
}

export function signBundle(chainId: Uint8Array, key: SigningKey, prover: Prover, content: BundleContent): PlainBundle {
  const signer = key.publicKey;
  const commitments = computeCommitments(chainId, signer, content);
  const bundleId = commitments[0] as Uint8Array;
  const signature = key.signDigest(bundleId);
  const proofs = prover.createProofs(commitments);
  const witnessDigest = computeTaggedHash("tuvalo/witness", bundleId, signature, proofs).slice(0, witnessDigestSize);
  const { header, salt, slots } = content;
  return { header, signer, signature, salt, slots, proofs, commitments, witnessDigest };
}
