// The highest verified result, and the expiry that an action signed now should carry.
import type { ResultHeader } from "./schema/chain.js";
import type { Expiry } from "./schema/trading.js";
// The chain advances while a result comes and the order goes. An order's own blocks cover this much of that time.
const coveredRoundTripMs = 200;
// A status with the same height shows a gap between blocks of at most this. A longer one may be a block that is still
// executing, while consensus goes on.
const maxConfirmedGapMs = 200;

export const defaultExpiryBlocks = 8;
export const maxExpiryBlocks = 40;
const unseenBlockMargin = 2;
const expiryTimeMarginMs = 2000;
export const stallAgeMs = 500;
const maxLiveAgeMs = 3000;
/** An expiry makes up for a result that has come this much later than usual. */
export const maxResultLagMs = 1000;
const maxClockDrift = 0.01;
// While validators correct their clocks, block time runs up to 5% faster than real time.
const minRealTimeRatio = 0.95;
// An overloaded chain's updates are old but keep coming, so a recent one raises the age that counts as a stall.
const recentPushMs = 250;
const pushedStallAgeMs = 1500;
// Long enough to pass a few validators that overstate ages.
const maxUnconfirmedAdvanceMs = 6000;

export class ChainHead {
  height = 0n;
  timeMs = 0n;
  /** The monotonic times at which the result was first verified, and last shown as a validator's newest. */
  verifiedAtMs = -Infinity;
  shownAtMs = -Infinity;
  /** As of the last status or result. */
  isStalled = false;
  /** The last status gave a high age for a result that came in step with its block time. */
  isAgeOverstated = false;
  private liveStatusAtMs = -Infinity;
  private shownAgeMs = 0;
  /** When a validator last showed a lower result as its newest. */
  private previousShownAtMs = -Infinity;
  private lowestDelayMs = Infinity;
  private resultLagMs = 0;
  private isPushed = false;
  /** The block with `blockTimeMs` became final no earlier than the monotonic time `finalAtMs`. */
  private ageSample = { blockTimeMs: 0n, finalAtMs: -Infinity, clockOffsetMs: 0 };

  /** The block time from the last age sample to the head. */
  get extrapolationMs(): number {
    return Math.max(Number(this.timeMs - this.ageSample.blockTimeMs), 0);
  }

  /** Whether a validator has shown that the head became final after the monotonic time `timeMs`. */
  isFinalAfter(timeMs: number): boolean {
    return this.ageSample.finalAtMs > timeMs;
  }

  /** An upper bound. A result's arrival does not date it, so this extrapolates the last age sample by block time. */
  getAgeMs(nowMs: number): number {
    const finalAtMs = this.ageSample.finalAtMs + minRealTimeRatio * this.extrapolationMs;
    // The monotonic clock stops while the host is suspended, and the wall clock does not.
    const suspensionMs = Math.max(Date.now() - nowMs - this.ageSample.clockOffsetMs, 0);
    return Math.ceil(Math.max(this.getShownAgeMs(nowMs), nowMs - finalAtMs) + suspensionMs);
  }

  /** Whether the head is too old for the state `live`, whatever the last status said. */
  exceedsLiveAge(nowMs: number): boolean {
    return (this.isAgeOverstated ? nowMs - this.verifiedAtMs + this.resultLagMs : this.getAgeMs(nowMs)) > maxLiveAgeMs;
  }

  addVerifiedHeader(header: ResultHeader, nowMs: number, isPushed: boolean): void {
    if (header.height <= this.height) return;
    // A result that comes later after its block's time than usual shows that newer blocks exist. The usual delay
    // includes the offset between the clocks, and rises slowly to follow their drift.
    const delayMs = nowMs - Number(header.timeMs);
    this.lowestDelayMs = Math.min(delayMs, this.lowestDelayMs + maxClockDrift * (nowMs - this.verifiedAtMs));
    this.resultLagMs = Math.min(delayMs - this.lowestDelayMs, maxResultLagMs);
    this.height = header.height;
    this.timeMs = header.timeMs;
    this.previousShownAtMs = this.shownAtMs;
    this.verifiedAtMs = this.shownAtMs = nowMs;
    this.shownAgeMs = 0;
    this.isStalled = false;
    this.isPushed = isPushed;
  }

  /** In reply to a request that left at `requestTimeMs`, a validator gave `ageMs` for the block of `header`. */
  addAgeSample(header: ResultHeader, ageMs: bigint, requestTimeMs: number): void {
    this.ageSample = {
      blockTimeMs: header.timeMs,
      finalAtMs: requestTimeMs - Number(ageMs),
      clockOffsetMs: Date.now() - performance.now(),
    };
  }

  /** A validator says, without proof, that `height` is its newest result and `ageMs` the age of its newest block. */
  addStatus(height: bigint, ageMs: bigint, nowMs: number): void {
    // A pushed status precedes the result of its height, so it shows nothing about the verified one.
    if (height > this.height) return;
    if (height === this.height) {
      this.shownAtMs = nowMs;
      this.shownAgeMs = Math.max(Number(BigInt.asUintN(32, ageMs)), nowMs - this.verifiedAtMs);
    }
    const hasRecentPush = this.isPushed && nowMs - this.verifiedAtMs <= recentPushMs;
    const isOld = this.getShownAgeMs(nowMs) > (hasRecentPush ? pushedStallAgeMs : stallAgeMs);
    if (!isOld) this.liveStatusAtMs = nowMs;
    // A validator that hears no quorum directly gives such ages.
    const isNew = this.previousShownAtMs > -Infinity && this.verifiedAtMs > this.liveStatusAtMs;
    this.isAgeOverstated = isOld && isNew && nowMs - this.verifiedAtMs + this.resultLagMs <= recentPushMs;
    this.isStalled = isOld && !(this.isAgeOverstated && nowMs - this.liveStatusAtMs < maxUnconfirmedAdvanceMs);
  }

  computeExpiry(expiryBlocks: number, blockIntervalMs: number, nowMs: number, roundTripMs = 0): Expiry {
    const transitMs = Math.max(roundTripMs - coveredRoundTripMs, 0);
    const startMs = Math.min(this.shownAtMs, this.verifiedAtMs + maxConfirmedGapMs);
    const unseenCount =
      Math.floor((nowMs - startMs + this.resultLagMs + transitMs) / blockIntervalMs) + unseenBlockMargin;
    // A validator's age is only an upper bound, and an overstated one would extend the order's life.
    const ageMs = Math.min(this.getShownAgeMs(nowMs), Math.round(nowMs - this.previousShownAtMs));
    return {
      height: this.height + BigInt(Math.min(unseenCount + expiryBlocks, maxExpiryBlocks)),
      timeMs: this.timeMs + BigInt(ageMs + expiryBlocks * blockIntervalMs + expiryTimeMarginMs),
    };
  }

  /** Excludes the time that the result or status spent in transit. */
  private getShownAgeMs(nowMs: number): number {
    return Math.round(this.shownAgeMs + nowMs - this.shownAtMs);
  }
}
