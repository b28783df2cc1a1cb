// The secret that an account shares with one epoch's validators, and what a viewer derives from it.
import { chacha20poly1305 } from "@noble/ciphers/chacha.js";
import { secp256k1 } from "@noble/curves/secp256k1.js";
import { concatBytes } from "@noble/hashes/utils.js";

import { encode, u32 } from "../codec.js";
import { computePrf, computeTaggedHash } from "./hash.js";
import type { ViewerKey } from "./keys.js";

export interface StealthOutput {
  readonly tag: Uint8Array;
  readonly address: Uint8Array;
  readonly sealedNote: Uint8Array;
}

export class StealthChannel {
  /** Shows the validators that whoever registers the viewer key holds its secret. */
  readonly possessionProof: Uint8Array;
  readonly #secret: Uint8Array;

  constructor(chainId: Uint8Array, epoch: number, stealthKey: Uint8Array, viewerKey: ViewerKey) {
    const shared = secp256k1.getSharedSecret(viewerKey.secret, Uint8Array.of(2, ...stealthKey)).subarray(1);
    const owner = concatBytes(viewerKey.accountId, viewerKey.spendPublicKey);
    this.#secret = computeTaggedHash("tuvalo/stealth-channel", shared, chainId, encode(u32, epoch), owner);
    this.possessionProof = computeTaggedHash("tuvalo/viewer-possession", shared, chainId, owner).slice(0, 16);
  }

  deriveTag(noteIndex: number): Uint8Array {
    return computePrf(this.#secret, "tag", BigInt(noteIndex)).slice(0, 16);
  }

  /** Returns the 96 bytes that were sealed, and throws if `output` is not note `noteIndex`. */
  decryptNote(noteIndex: number, output: StealthOutput): Uint8Array {
    const key = computePrf(this.#secret, "note", BigInt(noteIndex));
    return chacha20poly1305(key, new Uint8Array(12), concatBytes(output.tag, output.address)).decrypt(
      output.sealedNote,
    );
  }

  unmaskNote(noteIndex: number, note: Uint8Array): Uint8Array {
    const mask = this.#deriveMask(noteIndex);
    return note.map((byte, offset) => byte ^ (mask[offset] ?? 0));
  }

  unmaskCompletion(noteIndex: number, maskedValue: boolean): boolean {
    const [byte = 0] = computeTaggedHash("tuvalo/note-completion", this.#deriveMask(noteIndex));
    return maskedValue !== (byte % 2 === 1);
  }

  #deriveMask(noteIndex: number): Uint8Array {
    return computePrf(this.#secret, "note", 2n ** 63n + BigInt(noteIndex));
  }
}
