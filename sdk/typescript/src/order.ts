// What became of one submitted action.
import { checked, milliseconds, optional } from "./argument-checks.js";
import { TimeoutError } from "./errors.js";
import type { AdmissionRefusal, Preconfirmation } from "./schema/messages.js";
import type { RefusalReason, TradingEvent } from "./schema/trading.js";
import { WaitTimer } from "./wait-timers.js";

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
/**
 * No earlier leader takes orders any more, and the order waits for no other of its stream. So an action that is sent from
 * now on cannot pass it.
 */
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

const defaultTimeoutMs = 30_000;
const noWaits = [] as const;

class Wait<T> {
  private readonly timer: WaitTimer;
  private isPending = true;

  constructor(
    private readonly order: Order,
    private readonly getValue: (order: Order) => T | undefined,
    private readonly resolve: (value: T | Promise<never>) => void,
    timeoutMs: number,
  ) {
    this.timer = WaitTimer.startWait(this, timeoutMs);
  }

  /** Resolves it if its value is there, and returns whether it has ended. */
  poll(): boolean {
    const value = this.isPending ? this.getValue(this.order) : undefined;
    if (value === undefined) return !this.isPending;
    this.isPending = false;
    this.timer.endWait();
    this.resolve(value);
    return true;
  }

  onTimeout(timeoutMs: number): void {
    if (!this.isPending) return;
    this.isPending = false;
    const { progress, describeChain } = this.order;
    const message = `the order is still ${progress.state} after ${timeoutMs} ms: ${describeChain()}`;
    this.resolve(Promise.reject(new TimeoutError(message)));
  }
}

export class Order implements OrderHandle {
  id: string | undefined;
  bundleId: string | undefined;
  sequenced: SequencedProgress | undefined;
  private answer: AnsweredProgress | undefined;
  private final: FinalProgress | undefined;
  private waits: readonly { poll(): boolean }[] = noWaits;

  private static readonly getAnswer = (order: Order) => order.answer ?? order.final;
  private static readonly getSequencing = (order: Order) =>
    order.sequenced ?? (order.answer?.state === "refused" ? order.answer : order.final);
  private static readonly getFinal = (order: Order) => order.final;

  constructor(readonly describeChain: () => string) {}

  get progress(): OrderProgress {
    return this.final ?? this.answer ?? { state: this.id === undefined ? "queued" : "sent" };
  }

  get isFinal(): boolean {
    return this.final !== undefined;
  }

  @checked({ timeoutMs: optional(milliseconds) })
  waitForPreconfirmation(timeoutMs = defaultTimeoutMs): Promise<AnsweredProgress | FinalProgress> {
    return this.waitForValue(Order.getAnswer, timeoutMs);
  }

  @checked({ timeoutMs: optional(milliseconds) })
  waitForSequencing(timeoutMs = defaultTimeoutMs): Promise<SequencedProgress | RefusedProgress | FinalProgress> {
    return this.waitForValue(Order.getSequencing, timeoutMs);
  }

  @checked({ timeoutMs: optional(milliseconds) })
  waitUntilFinal(timeoutMs = defaultTimeoutMs): Promise<FinalProgress> {
    return this.waitForValue(Order.getFinal, timeoutMs);
  }

  setAnswer(answer: AnsweredProgress): void {
    this.answer = answer;
    this.pollWaits();
  }

  setSequenced(sequenced: SequencedProgress): void {
    this.sequenced = sequenced;
    this.pollWaits();
  }

  setFinal(final: FinalProgress): void {
    this.final = final;
    this.pollWaits();
  }

  private pollWaits(): void {
    if (this.waits.length > 1) this.waits = this.waits.filter((wait) => !wait.poll());
    else if (this.waits[0]?.poll() === true) this.waits = noWaits;
  }

  private waitForValue<T>(getValue: (order: Order) => T | undefined, timeoutMs: number): Promise<T> {
    const value = getValue(this);
    if (value !== undefined) return Promise.resolve(value);
    return new Promise((resolve) => {
      const wait = new Wait(this, getValue, resolve, timeoutMs);
      this.waits = this.waits.length === 0 ? [wait] : [...this.waits, wait];
    });
  }
}
