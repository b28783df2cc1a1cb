// Finds that the client's validator shows an old chain as the current one, and so hides the updates since. Its C++ twin
// runs the same scenarios. It compares block time with the monotonic clock, so a wrong wall clock costs one move at most.
const maxLagMs = 1000;
const maxWallClockErrorMs = 1000;
const stallGraceMs = 2000;
// The host's clock may run this much faster than the validators'.
const maxClockDrift = 1 / 5000;

export class LagMonitor {
  /** Block time was at least `timeMs` at the monotonic time `atMs`. */
  private sample: { timeMs: number; atMs: number } | undefined;
  private stallAtMs = -Infinity;

  constructor(wallTimeMs: number, nowMs: number) {
    this.sample = { timeMs: wallTimeMs - maxWallClockErrorMs, atMs: nowMs };
  }

  /** A verified result has the block time `timeMs`. */
  onResult(timeMs: number, nowMs: number): void {
    if (timeMs > this.estimateTimeMs(nowMs)) this.sample = { timeMs, atMs: nowMs };
  }

  /** The blocks that were in flight during a stall become final long after their times. */
  onStall(nowMs: number): void {
    this.stallAtMs = nowMs;
  }

  /**
   * In reply to a request of `requestTimeMs`, the validator gave `ageMs` for its newest block, of `timeMs`. Returns true
   * if the chain must be well past that block. The next result then sets the estimate of block time afresh.
   */
  detectLag(timeMs: number, ageMs: number, requestTimeMs: number): boolean {
    if (requestTimeMs < this.stallAtMs + stallGraceMs) return false;
    if (this.estimateTimeMs(requestTimeMs) - ageMs - timeMs <= maxLagMs) return false;
    this.sample = undefined;
    return true;
  }

  private estimateTimeMs(nowMs: number): number {
    const { sample } = this;
    return sample === undefined ? -Infinity : sample.timeMs + (nowMs - sample.atMs) * (1 - maxClockDrift);
  }
}
