// Commits to an action and seals it to an epoch's key. Sealing the same signed action again keeps its order id.
import { randomBytes } from "@noble/hashes/utils.js";

import { joinBytes } from "../bytes.js";
import { encode, u32, u64 } from "../codec.js";
import { computeTaggedHash } from "./hash.js";
import { HpkeSender } from "./hpke.js";
import type { Prover } from "./proof.js";

export const actionSize = 100;
export const saltSize = 16;
export const envelopeSize = 432;
export const witnessDigestSize = 12;
const proofSize = 128;

export interface CommittedAction {
  readonly action: Uint8Array;
  readonly signer: Uint8Array;
  readonly salt: Uint8Array;
  /** The order's id. */
  readonly commitment: Uint8Array;
}

export interface SignedAction extends CommittedAction {
  readonly signature: Uint8Array;
}

export function commitAction(
  chainId: Uint8Array,
  signer: Uint8Array,
  unpaddedAction: Uint8Array,
  salt: Uint8Array,
): CommittedAction {
  const action = joinBytes(unpaddedAction, new Uint8Array(actionSize - unpaddedAction.length));
  return { action, signer, salt, commitment: computeTaggedHash("tuvalo/commitment", chainId, salt, signer, action) };
}

export function encodePlaintext({ action, signer, signature, salt }: SignedAction): Uint8Array {
  return joinBytes(action, signer, signature, salt);
}

export function getProof(envelope: Uint8Array): Uint8Array {
  return envelope.subarray(-proofSize);
}

/** Names the signature and the proof. A promise covers one commitment with one witness. */
export function computeWitnessDigest({ commitment, signature }: SignedAction, envelope: Uint8Array): Uint8Array {
  return computeTaggedHash("tuvalo/witness", commitment, signature, getProof(envelope)).slice(0, witnessDigestSize);
}

export interface EnvelopeKey {
  readonly chainId: Uint8Array;
  readonly epoch: number;
  readonly publicKey: Uint8Array;
}

export class EnvelopeSealer {
  readonly epoch: number;
  private readonly encodedEpoch: Uint8Array;
  private readonly sender: HpkeSender;

  constructor(
    key: EnvelopeKey,
    private readonly prover: Prover,
    ephemeralSecret: Uint8Array = randomBytes(32),
  ) {
    this.epoch = key.epoch;
    this.encodedEpoch = encode(u32, key.epoch);
    const info = computeTaggedHash("tuvalo/envelope-session", key.chainId, this.encodedEpoch);
    this.sender = new HpkeSender(key.publicKey, info, ephemeralSecret);
  }

  sealAction(action: SignedAction): Uint8Array {
    const { commitment } = action;
    const { sequence, ciphertext } = this.sender.sealMessage(commitment, encodePlaintext(action));
    return joinBytes(
      this.encodedEpoch,
      this.sender.encapsulatedKey,
      encode(u64, sequence),
      commitment,
      ciphertext,
      this.prover.createProof(commitment),
    );
  }
}
