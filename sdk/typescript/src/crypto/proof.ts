// The prover of the stand-in proof, which has the size and verification cost of a validity proof and proves nothing.
import { allocateBytes, formatHex, writeHex } from "#platform";
import { schnorr } from "@noble/curves/secp256k1.js";
import { bytesToNumberBE } from "@noble/curves/utils.js";

import { computePrfs, computeTaggedHash, computeTaggedHashes, digestSize } from "./hash.js";

export const proofSize = 128;
const { Fp } = schnorr.Point;

export class Prover {
  private readonly multiplier: bigint;

  constructor(iterationCount: number) {
    const base = Fp.create(bytesToNumberBE(computeTaggedHash("tuvalo/proof-multiplier")));
    this.multiplier = Fp.pow(base, BigInt(iterationCount));
  }

  /** Both `commitments` and the proofs are concatenated. */
  createProofs(commitments: Uint8Array): Uint8Array {
    const count = commitments.length / digestSize;
    const starts = computeTaggedHashes("tuvalo/proof-start", commitments, digestSize);
    const ends = allocateBytes(starts.length);
    for (let offset = 0; offset < starts.length; offset += digestSize) {
      const end = Fp.mul(BigInt(`0x${formatHex(starts, offset, offset + digestSize)}`), this.multiplier);
      writeHex(ends, offset, end.toString(16).padStart(2 * digestSize, "0"));
    }
    const proofs = allocateBytes(count * proofSize);
    const quarters = [ends, ...[1n, 2n, 3n].map((index) => computePrfs(ends, "proof", index))];
    quarters.forEach((quarter, quarterIndex) => {
      for (let index = 0; index < count; ++index) {
        const [source, target] = [index * digestSize, index * proofSize + quarterIndex * digestSize];
        for (let offset = 0; offset < digestSize; ++offset)
          proofs[target + offset] = quarter[source + offset] as number;
      }
    });
    return new Uint8Array(proofs.buffer, proofs.byteOffset, proofs.length);
  }
}
