// The highest verified result, and the expiry that an action signed now should carry.
import type { ResultHeader } from "./schema/chain.js";
import type { Expiry } from "./schema/trading.js";

export const defaultExpiryBlocks = 8;
export const maxExpiryBlocks = 40;
const unseenBlockMargin = 2;
const expiryTimeMarginMs = 2000;
const stallAgeMs = 500;

export class ChainHead {
  height = 0n;
  /** The monotonic times at which the result was first verified, and last shown as a validator's newest. */
  verifiedAtMs = -Infinity;
  shownAtMs = -Infinity;
  private timeMs = 0n;
  private shownAgeMs = 0;

  get isStalled(): boolean {
    return this.shownAgeMs > stallAgeMs;
  }

  getAgeMs(nowMs: number): number {
    return Math.round(this.shownAgeMs + nowMs - this.shownAtMs);
  }

  addVerifiedHeader(header: ResultHeader, nowMs: number): void {
    if (header.height <= this.height) return;
    this.height = header.height;
    this.timeMs = header.timeMs;
    this.verifiedAtMs = this.shownAtMs = nowMs;
    this.shownAgeMs = 0;
  }

  /** A validator says, without proof, that `height` is its newest result and `ageMs` the age of its newest block. */
  addStatus(height: bigint, ageMs: bigint, nowMs: number): void {
    if (height !== this.height) return;
    this.shownAtMs = nowMs;
    this.shownAgeMs = Math.max(Number(BigInt.asUintN(32, ageMs)), nowMs - this.verifiedAtMs);
  }

  computeExpiry(expiryBlocks: number, blockIntervalMs: number, nowMs: number): Expiry {
    const unseenCount = Math.floor((nowMs - this.shownAtMs) / blockIntervalMs) + unseenBlockMargin;
    return {
      height: this.height + BigInt(Math.min(unseenCount + expiryBlocks, maxExpiryBlocks)),
      timeMs: this.timeMs + BigInt(this.getAgeMs(nowMs) + expiryBlocks * blockIntervalMs + expiryTimeMarginMs),
    };
  }
}
