// A validator serves only its newest state, so its reply can equal another's only if both requests arrive at the same
// height. This learns how much earlier or later each validator must be asked.

// These bound the delay that a false height can cause.
const maxOffsetMs = 500;
const maxHeightDifference = 12;

/** `validator` was asked `offsetMs` after a common time, and answered at `height`. */
export interface HeightSample {
  readonly validator: number;
  readonly offsetMs: number;
  readonly height: bigint;
}

export class RequestOffsets {
  private readonly offsetsMs = new Map<number, number>();

  getOffsetMs(validator: number): number {
    return this.offsetsMs.get(validator) ?? 0;
  }

  /** `samples` are of one round of requests that gave no agreement. */
  adjustOffsets(samples: readonly HeightSample[], blockIntervalMs: number): void {
    const median = [...samples].sort((left, right) => Number(left.height - right.height))[samples.length >> 1];
    if (median === undefined || samples.length < 2) return;
    for (const { validator, offsetMs, height } of samples) {
      const difference = Number(median.height - height);
      if (Math.abs(difference) > maxHeightDifference) continue;
      // Heights that differ by one can be any fraction of a block apart.
      const correctedMs = offsetMs - median.offsetMs + (difference - Math.sign(difference) / 2) * blockIntervalMs;
      this.offsetsMs.set(validator, Math.min(Math.max(correctedMs, -maxOffsetMs), maxOffsetMs));
    }
  }
}
