// The highest verified result, and the expiry that an action signed now should carry.
import type { ResultHeader } from "./schema/chain.js";
import type { Expiry } from "./schema/trading.js";

export const defaultExpiryBlocks = 8;
export const maxExpiryBlocks = 40;
const unseenBlockMargin = 2;
const expiryTimeMarginMs = 2000;
export const stallAgeMs = 500;
const maxResultLagMs = 1000;
const maxClockDrift = 0.01;

export class ChainHead {
  height = 0n;
  /** The monotonic times at which the result was first verified, and last shown as a validator's newest. */
  verifiedAtMs = -Infinity;
  shownAtMs = -Infinity;
  private timeMs = 0n;
  private shownAgeMs = 0;
  private lowestDelayMs = Infinity;
  private resultLagMs = 0;

  get isStalled(): boolean {
    return this.shownAgeMs > stallAgeMs;
  }

  getAgeMs(nowMs: number): number {
    return Math.round(this.shownAgeMs + nowMs - this.shownAtMs);
  }

  addVerifiedHeader(header: ResultHeader, nowMs: number): void {
    if (header.height <= this.height) return;
    // A result that comes later after its block's time than usual shows that newer blocks exist. The usual delay
    // includes the offset between the clocks, and rises slowly to follow their drift.
    const delayMs = nowMs - Number(header.timeMs);
    this.lowestDelayMs = Math.min(delayMs, this.lowestDelayMs + maxClockDrift * (nowMs - this.verifiedAtMs));
    this.resultLagMs = Math.min(delayMs - this.lowestDelayMs, maxResultLagMs);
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
    const unseenCount = Math.floor((nowMs - this.shownAtMs + this.resultLagMs) / blockIntervalMs) + unseenBlockMargin;
    return {
      height: this.height + BigInt(Math.min(unseenCount + expiryBlocks, maxExpiryBlocks)),
      timeMs: this.timeMs + BigInt(this.getAgeMs(nowMs) + expiryBlocks * blockIntervalMs + expiryTimeMarginMs),
    };
  }
}
