// What has become of the orders on one connection, from which a session decides to move. It does no I/O.
interface Streak {
  readonly startMs: number;
  readonly endMs: number;
}

const extendStreak = (streak: Streak | undefined, nowMs: number) => ({
  startMs: streak?.startMs ?? nowMs,
  endMs: nowMs,
});
const getDurationMs = (streak: Streak | undefined) => (streak === undefined ? 0 : streak.endMs - streak.startMs);

export const confirmationTimeoutMs = 200;
// Of a pre-confirmation, on top of a round trip.
const maxUnqueuedLatencyMs = 10;
const maxQueueDelayMs = 50;
const queueDelayFactor = 4;
const latencyLifetimeMs = 1000;
const savedCountPerDrop = 20;

export class AnswerMonitor {
  private preconfirmationTimeMs = -Infinity;
  private refusalTimeMs = -Infinity;
  private overloadStartMs = -Infinity;
  sharedSilenceTimeMs = -Infinity;
  private meanLatencyMs = 0;
  private latencyTimeMs = -Infinity;
  private refusals: Streak | undefined;
  private drops: Streak | undefined;
  /** The streak of drops ends after this many more saved orders. */
  private dropDebt = 0;

  /** From the first to the last refusal since the last pre-confirmation. */
  get refusalStreakMs(): number {
    return getDurationMs(this.refusals);
  }

  /** From the first drop of a streak to the last one of an order that was sent after it. */
  get dropStreakMs(): number {
    return getDurationMs(this.drops);
  }

  onPreconfirmation(nowMs: number): void {
    this.preconfirmationTimeMs = nowMs;
    this.refusals = undefined;
  }

  /** Of a pre-confirmation from a leader. */
  addLatencySample(sendTimeMs: number, nowMs: number): void {
    const meanMs = this.getMeanLatencyMs(nowMs);
    this.meanLatencyMs = meanMs + (nowMs - sendTimeMs - meanMs) / 8;
    this.latencyTimeMs = nowMs;
  }

  /** Added to timeouts while pre-confirmations are queued, since a move or a forwarded copy would lengthen the queues. */
  getQueueAllowanceMs(roundTripMs: number, nowMs: number): number {
    const delayMs = this.getMeanLatencyMs(nowMs) - roundTripMs - maxUnqueuedLatencyMs;
    return queueDelayFactor * Math.min(Math.max(delayMs, 0), maxQueueDelayMs);
  }

  onRefusal(nowMs: number): void {
    if (nowMs - this.refusalTimeMs > confirmationTimeoutMs) this.overloadStartMs = nowMs;
    this.refusalTimeMs = nowMs;
    this.refusals = extendStreak(this.refusals, nowMs);
  }

  /** The outcome of a pre-confirmed order does not end a streak of refusals, because it may have been admitted long ago. */
  onSaved(isPreconfirmed = false): void {
    if (!isPreconfirmed) this.refusals = undefined;
    this.dropDebt = Math.max(this.dropDebt - 1, 0);
    if (this.dropDebt === 0) this.drops = undefined;
  }

  /** No validator has answered a probe. */
  onSharedSilence(nowMs: number): void {
    this.sharedSilenceTimeMs = nowMs;
  }

  /** Whether refusals have kept coming up to about `timeMs`. The replies of such a validator queue on its link. */
  isOverloadedAt(timeMs: number): boolean {
    return this.refusalTimeMs >= Math.max(this.overloadStartMs + confirmationTimeoutMs, timeMs - confirmationTimeoutMs);
  }

  hasPreconfirmationSince(timeMs: number): boolean {
    return this.preconfirmationTimeMs >= timeMs;
  }

  /**
   * For an order that was not refused first. The drops of one fault of the chain are reported at different times, so
   * only a later order prolongs a streak.
   */
  onDrop(sendTimeMs: number, nowMs: number): void {
    this.dropDebt += savedCountPerDrop;
    if (this.drops === undefined || sendTimeMs >= this.drops.startMs) this.drops = extendStreak(this.drops, nowMs);
  }

  /**
   * Returns when the timeout of an unanswered order starts. A validator that still answers earlier orders is draining
   * a backlog, to which a move would add. So is one that refuses some, and a leader may have declined what it admitted.
   */
  getConfirmationStartMs(sendTimeMs: number): number {
    const backlogEndMs = Math.min(this.preconfirmationTimeMs, sendTimeMs + confirmationTimeoutMs);
    return Math.max(sendTimeMs, backlogEndMs, this.refusalTimeMs, this.sharedSilenceTimeMs);
  }

  private getMeanLatencyMs(nowMs: number): number {
    return nowMs - this.latencyTimeMs > latencyLifetimeMs ? 0 : this.meanLatencyMs;
  }
}
