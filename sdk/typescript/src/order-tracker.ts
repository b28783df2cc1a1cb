// The signed, unresolved orders of one account, and its delivered height: every update up to it has been handled.
// It does no I/O, and takes only verified input.
import { equalBytes } from "@noble/curves/utils.js";

import { ActionStream } from "./action-stream.js";
import type { SequencedAction } from "./action-stream.js";
import { formatHex } from "./bytes.js";
import { maxExpiryBlocks } from "./chain-head.js";
import type { SignedAction } from "./crypto/envelope.js";
import { HeldPromises } from "./held-promises.js";
import type { LeaderAnswer, Order } from "./order.js";
import type { AdmissionRefusal, OpenRound, OrderFingerprint } from "./schema/messages.js";
import type { AccountUpdate } from "./schema/trading.js";

/** What an ingress gets of an order, and what a leader gets. */
export interface SealedOrder {
  readonly keyEpoch: number;
  readonly envelope: Uint8Array;
  readonly plaintext: Uint8Array;
  readonly proof: Uint8Array;
}

export interface SignedOrder extends SequencedAction {
  readonly order: Order;
  readonly action: SignedAction;
  readonly expiryHeight: bigint;
  /** Set when the order is first sealed. */
  witnessDigest: Uint8Array | undefined;
  sealed: SealedOrder | undefined;
  /** Of the copies sent to ingresses and leaders. A refusal rules out a promise only if there is one copy. */
  copyCount: number;
  /** Set when it is tracked. No block up to it holds the order. */
  sendHeight?: bigint;
}

export class OrderTracker {
  /** The highest update that is proven to exist. Above `deliveredHeight`, it marks a gap. */
  knownUpdateHeight = 0n;
  readonly stream = new ActionStream();
  /** The account may have been unregistered up to it, and no update links to its refusals of that time. */
  private unregisteredHeight: bigint | undefined;
  /** The lowest at which an update shows the account registered. */
  private registeredHeight: bigint | undefined;
  /** Of an order that would be dropped, were it not for such a refusal. */
  unsearchedExpiryHeight: bigint | undefined;
  // By order id, in the order of signing.
  private readonly unresolved = new Map<string, SignedOrder>();
  private readonly unconfirmedSendTimesMs = new Map<string, number>();
  private readonly heldPromises = new HeldPromises();

  /** `onEnd` is not called for the drop of a refused order. */
  constructor(
    public deliveredHeight: bigint,
    private readonly onEnd: (state: "saved" | "dropped") => void,
  ) {}

  get unresolvedCount(): number {
    return this.unresolved.size;
  }

  get hasGap(): boolean {
    return this.knownUpdateHeight > this.deliveredHeight;
  }

  getOldestUnconfirmedTimeMs(): number | undefined {
    return this.unconfirmedSendTimesMs.values().next().value;
  }

  getSendTimeMs(orderId: Uint8Array): number | undefined {
    return this.unconfirmedSendTimesMs.get(formatHex(orderId));
  }

  hasOrderExpiredAt(height: bigint): boolean {
    for (const { expiryHeight } of this.unresolved.values()) {
      if (expiryHeight <= height && expiryHeight > this.deliveredHeight) return true;
    }
    return false;
  }

  addOrder(signed: SignedOrder, nowMs: number): void {
    const id = (signed.order.id = formatHex(signed.action.commitment));
    signed.sendHeight = this.deliveredHeight;
    this.unresolved.set(id, signed);
    this.unconfirmedSendTimesMs.set(id, nowMs);
  }

  /** In the order of signing. */
  listUnexpiredOrders(verifiedHeight: bigint): SignedOrder[] {
    return [...this.unresolved.values()].filter(({ expiryHeight }) => expiryHeight > verifiedHeight);
  }

  /** Returns the unanswered orders to send on a new connection, and restarts their confirmation times. */
  restartOrders(verifiedHeight: bigint, nowMs: number): SignedOrder[] {
    this.unconfirmedSendTimesMs.clear();
    const orders = this.listUnexpiredOrders(verifiedHeight).filter((signed) => this.isUnanswered(signed));
    for (const signed of orders) {
      this.unconfirmedSendTimesMs.set(formatHex(signed.action.commitment), nowMs);
    }
    return orders;
  }

  isUnanswered(signed: SignedOrder): boolean {
    return signed.order.progress.state === "sent";
  }

  isPromised({ order }: SignedOrder): boolean {
    return order.progress.state === "preconfirmed";
  }

  /** A promise of another witness does not count, because that copy may be invalid. */
  awaitsPromise({ orderId, witnessDigest }: OrderFingerprint): boolean {
    const signed = this.unresolved.get(formatHex(orderId));
    if (signed?.witnessDigest === undefined) return false;
    const { progress, sequenced } = signed.order;
    return progress.state !== "refused" && sequenced === undefined && equalBytes(signed.witnessDigest, witnessDigest);
  }

  /** Call it only for an order that awaits a promise. */
  addPromise(orderId: Uint8Array, answer: LeaderAnswer, sender: number): void {
    const id = formatHex(orderId);
    const signed = this.unresolved.get(id);
    if (signed === undefined) return;
    this.unconfirmedSendTimesMs.delete(id);
    if (this.isUnanswered(signed)) signed.order.setAnswer({ state: "preconfirmed", ...answer });
    if (this.heldPromises.mustHold(sender, answer)) {
      this.heldPromises.addPromise(id, sender, answer);
    } else {
      this.heldPromises.takePromise(id);
      signed.order.setSequenced({ state: "sequenced", ...answer });
    }
  }

  addOpenRound(sender: number, round: OpenRound): void {
    for (const [id, answer] of this.heldPromises.releasePromises(sender, round))
      this.unresolved.get(id)?.order.setSequenced({ state: "sequenced", ...answer });
  }

  /** Returns false if the order is unknown or already has an answer. */
  addRefusal(orderId: Uint8Array, reason: AdmissionRefusal): boolean {
    const id = formatHex(orderId);
    const signed = this.unresolved.get(id);
    if (signed === undefined || !this.isUnanswered(signed)) return false;
    this.unconfirmedSendTimesMs.delete(id);
    if (signed.copyCount <= 1) this.stream.stopWaitingFor(signed.sequence);
    signed.order.setAnswer({ state: "refused", reason });
    return true;
  }

  /** Returns true if `update` is the account's next one. Otherwise it is old, or reveals a gap. */
  addUpdate(update: AccountUpdate, timeMs: bigint): boolean {
    if (update.height <= this.deliveredHeight) {
      if (!update.isRegistered) this.addOutcomes(update, timeMs);
      return false;
    }
    if (update.previousHeight > this.deliveredHeight) {
      this.addKnownUpdate(update.isRegistered ? update.height : update.previousHeight);
      return false;
    }
    if (update.isRegistered) this.registeredHeight ??= update.height;
    if (update.previousHeight === 0n) this.unregisteredHeight = update.height;
    this.addOutcomes(update, timeMs);
    this.advanceTo(update.height);
    return true;
  }

  private addOutcomes(update: AccountUpdate, timeMs: bigint): void {
    let settledCount = 0;
    const addresses = update.events.map((event) =>
      "amount" in event ? update.stealthAddresses[settledCount++] : undefined,
    );
    for (const { orderId, refusal, firstEventIndex, eventCount } of update.outcomes) {
      const range = [firstEventIndex, firstEventIndex + eventCount] as const;
      const id = formatHex(orderId);
      const signed = this.unresolved.get(id);
      if (signed === undefined) continue;
      this.stream.recordOutcome(signed, refusal?.reason);
      this.onEnd("saved");
      const answer = this.heldPromises.takePromise(id);
      if (answer !== undefined) signed.order.setSequenced({ state: "sequenced", ...answer });
      this.removeOrder(id)?.setFinal({
        state: "saved",
        height: update.height,
        timeMs,
        refusal: refusal?.reason,
        events: update.events.slice(...range),
        stealthAddresses: addresses.slice(...range).filter((address) => address !== undefined),
      });
    }
  }

  /** More than a third of stake says that the account's latest update up to `height` is at `updateHeight`. */
  addDropProof(height: bigint, updateHeight: bigint, mayBeUnregistered = false): void {
    if (updateHeight > this.deliveredHeight) {
      this.addKnownUpdate(updateHeight);
      return;
    }
    if (height <= this.deliveredHeight) return;
    const { registeredHeight = height } = this;
    if (mayBeUnregistered) this.unregisteredHeight = height < registeredHeight ? height : registeredHeight;
    this.advanceTo(height);
  }

  /** No block has refused the unresolved orders with `unsearchedExpiryHeight`. */
  endRefusalSearch(): void {
    this.advanceTo(this.deliveredHeight, this.unsearchedExpiryHeight);
  }

  abandonOrders(reason: string): void {
    for (const id of this.unresolved.keys()) {
      this.removeOrder(id)?.setFinal({ state: "unknown", reason });
    }
  }

  private addKnownUpdate(height: bigint): void {
    if (height > this.knownUpdateHeight) this.knownUpdateHeight = height;
  }

  private advanceTo(height: bigint, searchedExpiryHeight?: bigint): void {
    this.deliveredHeight = height;
    this.unsearchedExpiryHeight = undefined;
    for (const [id, signed] of this.unresolved) {
      if (signed.expiryHeight > height && !this.stream.isSkipped(signed)) continue;
      const unregisteredHeight = this.unregisteredHeight ?? -Infinity;
      const mayBeRefused =
        (signed.sendHeight ?? 0n) < unregisteredHeight &&
        signed.expiryHeight - BigInt(maxExpiryBlocks) <= unregisteredHeight;
      if (mayBeRefused && signed.expiryHeight !== searchedExpiryHeight) {
        this.unsearchedExpiryHeight ??= signed.expiryHeight;
        continue;
      }
      this.stream.stopWaitingFor(signed.sequence);
      if (signed.order.progress.state !== "refused") this.onEnd("dropped");
      this.removeOrder(id)?.setFinal({ state: "dropped" });
    }
  }

  private removeOrder(id: string): Order | undefined {
    const order = this.unresolved.get(id)?.order;
    this.heldPromises.takePromise(id);
    this.unresolved.delete(id);
    this.unconfirmedSendTimesMs.delete(id);
    return order;
  }
}
