// Numbers one account's actions, and knows which of them a later one should still wait for. It does no I/O.
import { randomBytes } from "@noble/hashes/utils.js";

import { decode, u64 } from "./codec.js";
import type { RefusalReason } from "./schema/trading.js";

const maxAwaitedCount = 0xffff;
/** In a stream with this id or a higher one, the chain accepts hashed client order ids that it may have forgotten. */
const firstIdKeepingStream = 0xffff_ff00_0000_0000n;
/** The chain gives these refusals without moving the action's stream to its sequence. */
const unorderedRefusals = new Set<RefusalReason | undefined>([
  "malformed_action",
  "not_registered",
  "unauthorized_key",
  "skipped",
  "too_many_streams",
]);

export const hasAdvancedStream = (refusal: RefusalReason | undefined): boolean => !unorderedRefusals.has(refusal);

/** The lowest sequence that the action at `position` waits for, or its own. */
export const getFirstAwaited = ({ sequence, awaitedCount }: StreamPosition): number =>
  awaitedCount === maxAwaitedCount ? 1 : sequence - awaitedCount;

export interface StreamPosition {
  readonly id: bigint;
  readonly sequence: number;
  readonly requiresPredecessor: boolean;
  readonly awaitedCount: number;
}

export interface SequencedAction {
  /** Zero for a registration, which is in no stream. */
  readonly sequence: number;
  /** A `cancelOrder` executes on arrival, whatever its sequence. */
  readonly isNamedCancel: boolean;
}

export class ActionStream {
  private readonly id = decode(u64, randomBytes(8)) % firstIdKeepingStream;
  private lastSequence = 0;
  private passedSequence = 0;
  /** The highest that is known to have taken effect. */
  private effectiveSequence = 0;
  /** No awaited action expires later, named cancels aside. */
  private awaitedExpiryHeight = 0n;
  private firstAwaited = 1;
  /** Above `firstAwaited`. */
  private readonly unawaitedSequences = new Set<number>();

  takePosition(requiresPredecessor: boolean): StreamPosition {
    // The chain may have forgotten a predecessor that is known to have taken effect.
    const isConditional = requiresPredecessor && this.effectiveSequence !== this.lastSequence;
    const sequence = ++this.lastSequence;
    if (sequence === this.firstAwaited) this.awaitedExpiryHeight = 0n;
    return {
      id: this.id,
      sequence,
      requiresPredecessor: isConditional,
      awaitedCount: Math.min(sequence - this.firstAwaited, maxAwaitedCount),
    };
  }

  /**
   * For the bundle that took the last positions, unless it has only named cancels. With an expiry height below that of an
   * action which it awaits, it could pass that one before its promised block.
   */
  raiseExpiryHeight(height: bigint): bigint {
    if (height > this.awaitedExpiryHeight) this.awaitedExpiryHeight = height;
    return this.awaitedExpiryHeight;
  }

  /** For an action that is never signed, so that one which requires it is refused. */
  discardPosition(): void {
    this.stopWaitingFor(++this.lastSequence);
  }

  /**
   * For an action that was refused, dropped or never sent. Later actions go on waiting for it while they wait for an
   * earlier one, because a position cannot give up one without the other.
   */
  stopWaitingFor(sequence: number): void {
    if (sequence === this.firstAwaited) ++this.firstAwaited;
    else if (sequence > this.firstAwaited) this.unawaitedSequences.add(sequence);
    while (this.unawaitedSequences.delete(this.firstAwaited) || this.firstAwaited <= this.passedSequence) {
      ++this.firstAwaited;
    }
  }

  recordOutcome({ sequence, isNamedCancel }: SequencedAction, refusal: RefusalReason | undefined): void {
    const isOrdered = !isNamedCancel && hasAdvancedStream(refusal);
    if (refusal === undefined && sequence > this.effectiveSequence) this.effectiveSequence = sequence;
    if (isOrdered && sequence > this.passedSequence) this.passedSequence = sequence;
    this.stopWaitingFor(sequence);
  }

  /** Whether a later outcome proves that the action can no longer execute. */
  isSkipped({ sequence, isNamedCancel }: SequencedAction): boolean {
    return !isNamedCancel && sequence > 0 && sequence < this.passedSequence;
  }
}
