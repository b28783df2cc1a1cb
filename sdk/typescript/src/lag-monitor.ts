// Finds that the client's validator shows an old chain, and so hides the updates since, within 1.8 s. Its C++ twin runs
// the same scenarios. It compares block time with the monotonic clock, so a wrong wall clock, a halt or a chain that is
// late as a whole costs one move.
const maxLagMs = 1000;
// An age is the validator's word, so it excuses only this much more.
const maxExcusedAgeMs = 500;
const maxWallClockErrorMs = 1000;
// The host's clock may run this much faster than the validators'.
const maxClockDrift = 1 / 5000;

export class LagMonitor {
  /**
   * How long a lag must last. The blocks that were in flight during a halt become final long after their times, but new
   * ones follow within the default.
   */
  confirmationDelayMs = 300;
  /** Block time was at least `timeMs` at the monotonic time `atMs`. */
  private sample: { timeMs: number; atMs: number } | undefined;
  private suspicionAtMs: number | undefined;

  constructor(wallTimeMs: number, nowMs: number) {
    this.sample = { timeMs: wallTimeMs - maxWallClockErrorMs, atMs: nowMs };
  }

  /** A verified result has the block time `timeMs`. */
  onResult(timeMs: number, nowMs: number): void {
    if (timeMs > this.estimateTimeMs(nowMs)) this.sample = { timeMs, atMs: nowMs };
  }

  /**
   * The client's head has the block time `timeMs`, and `ageMs` by its validator's word. Returns true if the chain must be
   * well past that block, now and also a moment ago. The next result then sets the estimate of block time afresh.
   */
  detectLag(timeMs: number, ageMs: number, nowMs: number): boolean {
    const lagMs = this.estimateTimeMs(nowMs) - timeMs;
    // A high age ends no suspicion, since a validator could give one every other time.
    if (lagMs <= maxLagMs) this.suspicionAtMs = undefined;
    if (lagMs - Math.min(ageMs, maxExcusedAgeMs) <= maxLagMs) return false;
    this.suspicionAtMs ??= nowMs;
    if (nowMs - this.suspicionAtMs < this.confirmationDelayMs) return false;
    this.sample = this.suspicionAtMs = undefined;
    return true;
  }

  /** The client has another validator, and a head of `timeMs`. If that is old, a further move would not help. */
  onMove(timeMs: number, nowMs: number): void {
    if (this.estimateTimeMs(nowMs) - timeMs > maxLagMs) this.sample = this.suspicionAtMs = undefined;
  }

  /** Whether a new status would soon decide a suspicion. */
  isConfirming(nowMs: number): boolean {
    return nowMs - (this.suspicionAtMs ?? -Infinity) < 2 * this.confirmationDelayMs;
  }

  private estimateTimeMs(nowMs: number): number {
    const { sample } = this;
    return sample === undefined ? -Infinity : sample.timeMs + (nowMs - sample.atMs) * (1 - maxClockDrift);
  }
}
