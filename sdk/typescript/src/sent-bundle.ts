// A signed bundle that has left, and the answer that it has got. Promises and refusals apply to all its orders.
import type { SequencedAction } from "./action-stream.js";
import { slotSize } from "./crypto/bundle.js";
import type { PlainBundle } from "./crypto/bundle.js";
import type { LeaderAnswer, Order } from "./order.js";
import type { AdmissionRefusal } from "./schema/messages.js";

export interface SignedOrder extends SequencedAction {
  /** It has its `id`. */
  readonly order: Order;
}

export class SentBundle {
  /** That of its first order. */
  readonly id: string;
  readonly firstSequence: number;
  /** Such a bundle never waits in its stream. */
  readonly hasOnlyCancels: boolean;
  /** `included` follows the first outcome. Orders after a gap in their stream get theirs in a later block. */
  state: "sent" | "refused" | "preconfirmed" | "sequenced" | "included" = "sent";
  unresolvedCount: number;
  sealed: { readonly keyEpoch: number; readonly envelope: Uint8Array } | undefined;
  /** Of the copies sent to ingresses and leaders. A refusal rules out a promise only if there is one copy. */
  copyCount = 0;
  /** Set when it is tracked. No block up to it holds the bundle. */
  sendHeight = 0n;
  /** Set when it is tracked. */
  sendTimeMs = 0;

  constructor(
    readonly plain: PlainBundle,
    readonly orders: readonly SignedOrder[],
    readonly expiryHeight: bigint,
    /** The lowest sequence that it waits for, or `firstSequence`. */
    readonly firstAwaited: number,
  ) {
    this.firstSequence = orders[0]?.sequence as number;
    this.hasOnlyCancels = orders.every(({ isNamedCancel }) => isNamedCancel);
    this.id = orders[0]?.order.id as string;
    this.unresolvedCount = orders.length;
    for (const { order } of orders) order.bundleId = this.id;
  }

  get slotCount(): number {
    return this.plain.slots.length / slotSize;
  }

  get isUnanswered(): boolean {
    return this.state === "sent" && this.unresolvedCount > 0;
  }

  get isPromised(): boolean {
    return (this.state === "preconfirmed" || this.state === "sequenced") && this.unresolvedCount > 0;
  }

  setRefused(reason: AdmissionRefusal): void {
    const answer = { state: (this.state = "refused"), reason } as const;
    for (const { order } of this.orders) if (!order.isFinal) order.setAnswer(answer);
  }

  setPreconfirmed({ leader, evidence }: LeaderAnswer): void {
    const answer = { state: (this.state = "preconfirmed"), leader, evidence } as const;
    for (const { order } of this.orders) if (!order.isFinal) order.setAnswer(answer);
  }

  setSequenced({ leader, evidence }: LeaderAnswer): void {
    if (this.state !== "included") this.state = "sequenced";
    const answer = { state: "sequenced", leader, evidence } as const;
    for (const { order } of this.orders) if (!order.isFinal) order.setSequenced(answer);
  }
}
