// Numbers one account's actions, and knows which of them a later one should still wait for. It does no I/O.
import { randomBytes } from "@noble/hashes/utils.js";

import { decode, u64 } from "./codec.js";
import type { RefusalReason, StreamPosition } from "./schema/trading.js";

const maxAwaitedCount = 0xffff;
/** The chain gives these refusals without moving the action's stream to its sequence. */
const unorderedRefusals = new Set<RefusalReason | undefined>([
  "malformed_action",
  "not_registered",
  "unauthorized_key",
  "skipped",
  "too_many_streams",
]);

export interface SequencedAction {
  /** Zero for a registration, which is in no stream. */
  readonly sequence: number;
  /** A `cancelOrder` executes on arrival, whatever its sequence. */
  readonly isNamedCancel: boolean;
}

export class ActionStream {
  private readonly id = decode(u64, randomBytes(8));
  private lastSequence = 0;
  private passedSequence = 0;
  /** The highest that is known to have taken effect. */
  private effectiveSequence = 0;
  private promisedSequence = 0;
  private refusedSequence = 0;
  private firstAwaited = 1;
  /** Sequences above `firstAwaited` that have an outcome. */
  private readonly earlyOutcomes = new Set<number>();

  takePosition(requiresPredecessor: boolean): StreamPosition {
    // The chain may have forgotten a predecessor that is known to have taken effect.
    const isConditional = requiresPredecessor && this.effectiveSequence !== this.lastSequence;
    const sequence = ++this.lastSequence;
    return {
      id: this.id,
      sequence: BigInt(sequence),
      requiresPredecessor: isConditional,
      awaitedCount: Math.min(sequence - this.firstAwaited, maxAwaitedCount),
    };
  }

  /** For an action that is never signed, so that one which requires it is refused. */
  discardPosition(): void {
    this.stopWaitingFor(++this.lastSequence);
  }

  /** The action at `sequence` will probably never arrive, so later ones wait neither for it nor for those before it. */
  stopWaitingFor(sequence: number): void {
    const isReleased = (next: number) =>
      next <= sequence || (next > this.promisedSequence && next <= this.refusedSequence);
    while (this.earlyOutcomes.delete(this.firstAwaited) || isReleased(this.firstAwaited)) ++this.firstAwaited;
  }

  /** A leader may carry such an action, and later ones may then overtake it. */
  recordDirectPromise(sequence: number): void {
    this.promisedSequence = Math.max(this.promisedSequence, sequence);
  }

  /** Like `stopWaitingFor`, once that passes no action with a direct promise. */
  recordRefusal(sequence: number): void {
    this.refusedSequence = Math.max(this.refusedSequence, sequence);
    if (this.firstAwaited > this.promisedSequence || sequence === this.firstAwaited) this.stopWaitingFor(sequence);
  }

  recordOutcome({ sequence, isNamedCancel }: SequencedAction, refusal: RefusalReason | undefined): void {
    const isOrdered = !isNamedCancel && !unorderedRefusals.has(refusal);
    if (refusal === undefined && sequence > this.effectiveSequence) this.effectiveSequence = sequence;
    if (isOrdered && sequence > this.passedSequence) this.passedSequence = sequence;
    if (isOrdered || sequence <= this.firstAwaited) this.stopWaitingFor(sequence);
    else this.earlyOutcomes.add(sequence);
  }

  /** Whether a later outcome proves that the action can no longer execute. */
  isSkipped({ sequence, isNamedCancel }: SequencedAction): boolean {
    return !isNamedCancel && sequence > 0 && sequence < this.passedSequence;
  }
}
