// Whether a promised bundle can be left waiting for an earlier action of its stream, which lets later orders pass it.
// Only a promise of the same round covers an awaited action, because any other round can fail alone. It does no I/O.

export interface PromisedRound {
  readonly epoch: number;
  readonly round: bigint;
}

interface PromisedRun extends PromisedRound {
  first: number;
  last: number;
}

/** A forgotten run only delays a report. */
const maxRunCount = 64;

export class StreamCoverage {
  /** The chain's stream has passed it. */
  private passedSequence = 0;
  private runs: PromisedRun[] = [];

  /** Returns whether the round has promised a later sequence, which may have been waiting for these. */
  addPromise({ epoch, round }: PromisedRound, first: number, last: number): boolean {
    const runs = this.listRuns({ epoch, round });
    const hasLater = runs.some((run) => run.last > last);
    const adjacent = runs.find((run) => run.first <= last + 1 && first <= run.last + 1);
    if (adjacent !== undefined) {
      adjacent.first = Math.min(adjacent.first, first);
      adjacent.last = Math.max(adjacent.last, last);
    } else if (this.runs.push({ epoch, round, first, last }) > maxRunCount) {
      this.runs.shift();
    }
    return hasLater;
  }

  /** For an outcome that advanced the stream. A named cancel executes on arrival, so it passes no gap that it awaits. */
  addOutcome(firstAwaited: number, sequence: number, isNamedCancel: boolean): void {
    if (sequence <= this.passedSequence) return;
    if (isNamedCancel && Math.max(firstAwaited, this.passedSequence + 1) < sequence) return;
    this.passedSequence = sequence;
    if (this.runs.some(({ last }) => last <= sequence)) this.runs = this.runs.filter(({ last }) => last > sequence);
  }

  /** Whether each action from `firstAwaited` to before `sequence` has been passed, or promised for `round`. */
  isGapFree(round: PromisedRound, firstAwaited: number, sequence: number): boolean {
    const runs = this.listRuns(round);
    for (let next = Math.max(firstAwaited, this.passedSequence + 1); next < sequence;) {
      const run = runs.find(({ first, last }) => first <= next && next <= last);
      if (run === undefined) return false;
      next = run.last + 1;
    }
    return true;
  }

  private listRuns({ epoch, round }: PromisedRound): PromisedRun[] {
    return this.runs.filter((run) => run.round === round && run.epoch === epoch);
  }
}
