// The prover of the stand-in proof, which has the size and verification cost of a validity proof and proves nothing.
import { schnorr } from "@noble/curves/secp256k1.js";
import { bytesToNumberBE } from "@noble/curves/utils.js";

import { formatHex, joinBytes } from "../bytes.js";
import { computePrf, computeTaggedHash } from "./hash.js";

export const proofSize = 128;
const { Fp } = schnorr.Point;

export class Prover {
  private readonly multiplier: bigint;

  constructor(iterationCount: number) {
    const base = Fp.create(bytesToNumberBE(computeTaggedHash("tuvalo/proof-multiplier")));
    this.multiplier = Fp.pow(base, BigInt(iterationCount));
  }

  /** Returns the proofs, concatenated. */
  createProofs(commitments: readonly Uint8Array[]): Uint8Array {
    return joinBytes(...commitments.map((commitment) => this.createProof(commitment)));
  }

  private createProof(commitment: Uint8Array): Uint8Array {
    const start = BigInt(`0x${formatHex(computeTaggedHash("tuvalo/proof-start", commitment))}`);
    const end = Fp.toBytes(Fp.mul(start, this.multiplier));
    return joinBytes(end, ...[1n, 2n, 3n].map((index) => computePrf(end, "proof", index)));
  }
}
