// Seals a bundle to an epoch's key. Sealing the same bundle again keeps its order ids.
import { randomBytes } from "@noble/hashes/utils.js";

import { joinBytes } from "#platform";
import { encode, u32, u64 } from "../codec.js";
import type { ProvenBundle } from "./bundle.js";
import { computeTaggedHash } from "./hash.js";
import { HpkeSender } from "./hpke.js";

export interface EnvelopeKey {
  readonly chainId: Uint8Array;
  readonly epoch: number;
  readonly publicKey: Uint8Array;
}

export class EnvelopeSealer {
  readonly epoch: number;
  private readonly encodedEpoch: Uint8Array;
  private readonly sender: HpkeSender;

  constructor(key: EnvelopeKey, ephemeralSecret: Uint8Array = randomBytes(32)) {
    this.epoch = key.epoch;
    this.encodedEpoch = encode(u32, key.epoch);
    const info = computeTaggedHash("tuvalo/envelope-session", key.chainId, this.encodedEpoch);
    this.sender = new HpkeSender(key.publicKey, info, ephemeralSecret);
  }

  sealBundle({ header, signer, signature, salt, slots, proofs }: ProvenBundle): Uint8Array {
    const { sequence, ciphertext } = this.sender.sealMessage(joinBytes(header, signer, signature, salt, slots));
    return joinBytes(this.encodedEpoch, this.sender.encapsulatedKey, encode(u64, sequence), ciphertext, proofs);
  }
}
