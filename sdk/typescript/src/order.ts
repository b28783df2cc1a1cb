// What became of one submitted action.
import { checked, milliseconds, optional } from "./argument-checks.js";
import { TimeoutError } from "./errors.js";
import type { AdmissionRefusal, Preconfirmation } from "./schema/messages.js";
import type { RefusalReason, TradingEvent } from "./schema/trading.js";

/** What a final block did with an order. */
export interface Outcome {
  readonly height: bigint;
  readonly timeMs: bigint;
  /** Undefined if the action took effect. */
  readonly refusal: RefusalReason | undefined;
  readonly events: readonly TradingEvent[];
  /** One for each of `events` that has an `amount`. */
  readonly stealthAddresses: readonly Uint8Array[];
}

export type FinalProgress =
  | ({ readonly state: "saved" } & Outcome)
  /** Proven to have had no effect, for ever. */
  | { readonly state: "dropped" }
  /** It never left the process, so it has no effect. */
  | { readonly state: "not_sent"; readonly reason: string }
  /** The client stopped before it learned the outcome. The order may have executed. */
  | { readonly state: "unknown"; readonly reason: string };

/** `evidence` is the signed promise of `leader` to include the order. */
export interface LeaderAnswer {
  readonly leader: number;
  readonly evidence: Preconfirmation;
}

export type PreconfirmedProgress = { readonly state: "preconfirmed" } & LeaderAnswer;
/** No earlier leader takes orders any more, so an action that is sent from now on cannot pass this one. */
export type SequencedProgress = { readonly state: "sequenced" } & LeaderAnswer;
/** One validator's word. The order may still execute, and ends as saved or dropped. */
export type RefusedProgress = { readonly state: "refused"; readonly reason: AdmissionRefusal };
export type AnsweredProgress = PreconfirmedProgress | RefusedProgress;

export type OrderProgress = { readonly state: "queued" | "sent" } | AnsweredProgress | FinalProgress;

export interface OrderHandle {
  /** The commitment in hexadecimal, once the action is signed. */
  readonly id: string | undefined;
  /** The `id` of the first action that it was signed with. A promise's `orders` name the whole bundle by it. */
  readonly bundleId: string | undefined;
  readonly progress: OrderProgress;
  /** Set once the priority of a pre-confirmed order is fixed. `progress` stays `preconfirmed`. */
  readonly sequenced: SequencedProgress | undefined;
  /** Resolves with the first state after `sent`. */
  waitForPreconfirmation(timeoutMs?: number): Promise<AnsweredProgress | FinalProgress>;
  /** Resolves with `sequenced`, or with the refusal or final state of an order that never gets there. */
  waitForSequencing(timeoutMs?: number): Promise<SequencedProgress | RefusedProgress | FinalProgress>;
  /** All waits reject with a TimeoutError that names the chain's state. The order may still execute after that. */
  waitUntilFinal(timeoutMs?: number): Promise<FinalProgress>;
}

// Node.js fires a longer timer at once.
const maxTimerMs = 2 ** 31 - 1;
const defaultTimeoutMs = 30_000;

export class Order implements OrderHandle {
  id: string | undefined;
  bundleId: string | undefined;
  sequenced: SequencedProgress | undefined;
  private answer: AnsweredProgress | undefined;
  private final: FinalProgress | undefined;
  private listeners: (() => void)[] = [];

  constructor(private readonly describeChain: () => string) {}

  get progress(): OrderProgress {
    return this.final ?? this.answer ?? { state: this.id === undefined ? "queued" : "sent" };
  }

  get isFinal(): boolean {
    return this.final !== undefined;
  }

  @checked({ timeoutMs: optional(milliseconds) })
  waitForPreconfirmation(timeoutMs = defaultTimeoutMs): Promise<AnsweredProgress | FinalProgress> {
    return this.waitForValue(() => this.answer ?? this.final, timeoutMs);
  }

  @checked({ timeoutMs: optional(milliseconds) })
  waitForSequencing(timeoutMs = defaultTimeoutMs): Promise<SequencedProgress | RefusedProgress | FinalProgress> {
    return this.waitForValue(
      () => this.sequenced ?? (this.answer?.state === "refused" ? this.answer : this.final),
      timeoutMs,
    );
  }

  @checked({ timeoutMs: optional(milliseconds) })
  waitUntilFinal(timeoutMs = defaultTimeoutMs): Promise<FinalProgress> {
    return this.waitForValue(() => this.final, timeoutMs);
  }

  setAnswer(answer: AnsweredProgress): void {
    this.answer = answer;
    this.notifyListeners();
  }

  setSequenced(sequenced: SequencedProgress): void {
    this.sequenced = sequenced;
    this.notifyListeners();
  }

  setFinal(final: FinalProgress): void {
    this.final = final;
    this.notifyListeners();
  }

  private notifyListeners(): void {
    const { listeners } = this;
    this.listeners = [];
    for (const listener of listeners) listener();
  }

  private waitForValue<T>(getValue: () => T | undefined, timeoutMs: number): Promise<T> {
    return new Promise((resolve, reject) => {
      const timer = setTimeout(
        () => {
          reject(
            new TimeoutError(
              `the order is still ${this.progress.state} after ${timeoutMs} ms: ${this.describeChain()}`,
            ),
          );
        },
        Math.min(timeoutMs, maxTimerMs),
      );
      const checkValue = () => {
        const value = getValue();
        if (value === undefined) {
          this.listeners.push(checkValue);
        } else {
          clearTimeout(timer);
          resolve(value);
        }
      };
      checkValue();
    });
  }
}
