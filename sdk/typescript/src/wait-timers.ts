// Timeouts of the waits for orders. Waits that start in one millisecond with one duration share a timer, because a timer
// for each wait was a fifth of an order's cost in a burst.

// Node.js fires a longer timer at once.
const maxTimerMs = 2 ** 31 - 1;

export interface TimedWait {
  /** Also called for a wait that has ended, while others of its timer are pending. */
  onTimeout(timeoutMs: number): void;
}

export class WaitTimer {
  private static latest: WaitTimer | undefined;
  private readonly waits: TimedWait[] = [];
  private pendingCount = 0;
  private readonly timer: NodeJS.Timeout;

  /** Call `endWait` on the result, once, if `wait` ends before its timeout. */
  static startWait(wait: TimedWait, timeoutMs: number): WaitTimer {
    const startTimeMs = Math.floor(performance.now());
    let timer = WaitTimer.latest;
    if (timer?.timeoutMs !== timeoutMs || timer.startTimeMs !== startTimeMs)
      WaitTimer.latest = timer = new WaitTimer(timeoutMs, startTimeMs);
    timer.waits.push(wait);
    ++timer.pendingCount;
    return timer;
  }

  private constructor(
    private readonly timeoutMs: number,
    private readonly startTimeMs: number,
  ) {
    this.timer = setTimeout(
      () => this.stop().forEach((wait) => wait.onTimeout(timeoutMs)),
      Math.min(timeoutMs, maxTimerMs),
    );
  }

  endWait(): void {
    if (--this.pendingCount === 0) this.stop();
  }

  private stop(): TimedWait[] {
    clearTimeout(this.timer);
    if (WaitTimer.latest === this) WaitTimer.latest = undefined;
    return this.waits.splice(0);
  }
}
