// Finds that the client's validator shows an old chain as the current one, and so hides the updates since. Its C++ twin
// runs the same scenarios. It compares block time with the monotonic clock, so a wrong wall clock costs one move at most.
const maxLagMs = 1000;
const maxWallClockErrorMs = 1000;
// The blocks that were in flight during a halt become final long after their times, but new ones follow within this.
const confirmationDelayMs = 300;
// The host's clock may run this much faster than the validators'.
const maxClockDrift = 1 / 5000;

export class LagMonitor {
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
    if (lagMs - ageMs <= maxLagMs) return false;
    this.suspicionAtMs ??= nowMs;
    if (nowMs - this.suspicionAtMs < confirmationDelayMs) return false;
    this.sample = this.suspicionAtMs = undefined;
    return true;
  }

  /** Whether a new status would soon decide a suspicion. */
  isConfirming(nowMs: number): boolean {
    return nowMs - (this.suspicionAtMs ?? -Infinity) < 2 * confirmationDelayMs;
  }

  private estimateTimeMs(nowMs: number): number {
    const { sample } = this;
    return sample === undefined ? -Infinity : sample.timeMs + (nowMs - sample.atMs) * (1 - maxClockDrift);
  }
}
