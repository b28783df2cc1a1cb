// The signed, unresolved orders of one account, and its delivered height: every update up to it has been handled.
// It does no I/O, and takes only verified input.
import { equalBytes } from "@noble/curves/utils.js";

import { ActionStream, hasAdvancedStream } from "./action-stream.js";
import { formatHex } from "#platform";
import { maxExpiryBlocks } from "./chain-head.js";
import { HeldPromises } from "./held-promises.js";
import { OrderIndex } from "./order-index.js";
import type { FinalProgress, LeaderAnswer } from "./order.js";
import type { AdmissionRefusal, OpenRound, OrderFingerprint, Preconfirmation } from "./schema/messages.js";
import type { AccountUpdate } from "./schema/trading.js";
import type { SentBundle, SignedOrder } from "./sent-bundle.js";
import { StreamCoverage } from "./stream-coverage.js";
import type { PromisedRound } from "./stream-coverage.js";

export class OrderTracker {
  /** The highest update that is proven to exist. Above `deliveredHeight`, it marks a gap. */
  knownUpdateHeight = 0n;
  readonly stream = new ActionStream();
  unresolvedCount = 0;
  /** The account may have been unregistered up to it, and no update links to its refusals of that time. */
  private unregisteredHeight: bigint | undefined;
  /** The lowest at which an update shows the account registered. */
  private registeredHeight: bigint | undefined;
  /** Of an order that would be dropped, were it not for such a refusal. */
  unsearchedExpiryHeight: bigint | undefined;
  private readonly orderIndex = new OrderIndex();
  // By bundle id, in the order of signing.
  private readonly bundles = new Map<string, SentBundle>();
  private readonly unconfirmedSendTimesMs = new Map<string, number>();
  private readonly coverage = new StreamCoverage();
  private readonly heldPromises = new HeldPromises((id, { evidence }) => {
    const { hasOnlyCancels, firstAwaited, firstSequence } = this.bundles.get(id) as SentBundle;
    return hasOnlyCancels || this.coverage.isGapFree(evidence.promise, firstAwaited, firstSequence);
  });

  /** `onEnd` is called for each order, except for the drop of a refused one. */
  constructor(
    public deliveredHeight: bigint,
    private readonly onEnd: (state: "saved" | "dropped", bundle: SentBundle) => void,
  ) {}

  get hasGap(): boolean {
    return this.knownUpdateHeight > this.deliveredHeight;
  }

  /** The unresolved orders that no validator has refused. */
  countPendingOrders(): number {
    let count = 0;
    for (const { state, unresolvedCount } of this.bundles.values()) if (state !== "refused") count += unresolvedCount;
    return count;
  }

  getOldestUnconfirmedTimeMs(): number | undefined {
    return this.unconfirmedSendTimesMs.values().next().value;
  }

  getSendTimeMs(bundle: SentBundle): number | undefined {
    return this.unconfirmedSendTimesMs.get(bundle.id);
  }

  hasOrderExpiredAt(height: bigint): boolean {
    for (const { expiryHeight } of this.bundles.values()) {
      if (expiryHeight <= height && expiryHeight > this.deliveredHeight) return true;
    }
    return false;
  }

  addBundle(bundle: SentBundle, nowMs: number): void {
    bundle.sendHeight = this.deliveredHeight;
    bundle.sendTimeMs = nowMs;
    this.unresolvedCount += bundle.orders.length;
    this.orderIndex.addBundle(bundle);
    this.bundles.set(bundle.id, bundle);
    this.unconfirmedSendTimesMs.set(bundle.id, nowMs);
  }

  /** In the order of signing. */
  listUnexpiredBundles(verifiedHeight: bigint): SentBundle[] {
    return [...this.bundles.values()].filter(({ expiryHeight }) => expiryHeight > verifiedHeight);
  }

  /** Restarts the confirmation times of the unanswered bundles, which are sent again on a new connection. */
  restartConfirmationTimes(verifiedHeight: bigint, nowMs: number): void {
    this.unconfirmedSendTimesMs.clear();
    for (const { id, isUnanswered } of this.listUnexpiredBundles(verifiedHeight)) {
      if (isUnanswered) this.unconfirmedSendTimesMs.set(id, nowMs);
    }
  }

  /** Returns the bundle if a promise would be news. One of another witness does not count, as that copy may be invalid. */
  findAwaitingBundle({ orderId, witnessDigest }: OrderFingerprint): SentBundle | undefined {
    const bundle = this.bundles.get(formatHex(orderId));
    if (bundle?.state !== "sent" && bundle?.state !== "preconfirmed") return undefined;
    return equalBytes(bundle.plain.witnessDigest, witnessDigest) ? bundle : undefined;
  }

  /** `bundle` comes from `findAwaitingBundle`. */
  addPromise(bundle: SentBundle, answer: LeaderAnswer, sender: number): void {
    this.unconfirmedSendTimesMs.delete(bundle.id);
    if (bundle.state === "sent") bundle.setPreconfirmed(answer);
    const { id } = bundle;
    const hasFilledGap = this.coverBundle(bundle, answer.evidence.promise);
    if (this.heldPromises.mustHold(id, sender, answer)) {
      this.heldPromises.addPromise(id, sender, answer);
    } else {
      this.heldPromises.removeBundle(id);
      bundle.setSequenced(answer);
    }
    if (hasFilledGap) this.releasePromises();
  }

  /**
   * For a promise that its own leader has sent. That of a sequenced bundle lets the next ones be sequenced in its round. A
   * leader can order its own block as it likes, so its word needs no signature check.
   */
  extendCoverage({ orders, promise }: Preconfirmation): void {
    let hasFilledGap = false;
    for (const { orderId, witnessDigest } of orders) {
      const bundle = this.bundles.get(formatHex(orderId));
      if (bundle?.state === "sequenced" && equalBytes(bundle.plain.witnessDigest, witnessDigest))
        hasFilledGap = this.coverBundle(bundle, promise) || hasFilledGap;
    }
    if (hasFilledGap) this.releasePromises();
  }

  private coverBundle({ firstSequence, orders }: SentBundle, round: PromisedRound): boolean {
    return this.coverage.addPromise(round, firstSequence, firstSequence + orders.length - 1);
  }

  addOpenRound(sender: number, round: OpenRound): void {
    this.heldPromises.setOpenRound(sender, round);
    this.releasePromises();
  }

  private releasePromises(): void {
    for (const [id, answer] of this.heldPromises.releasePromises()) this.bundles.get(id)?.setSequenced(answer);
  }

  /** Returns false if the bundle is unknown or already has an answer. */
  addRefusal(bundleId: Uint8Array, reason: AdmissionRefusal): boolean {
    const bundle = this.bundles.get(formatHex(bundleId));
    if (bundle?.isUnanswered !== true) return false;
    this.unconfirmedSendTimesMs.delete(bundle.id);
    if (bundle.copyCount <= 1) for (const { sequence } of bundle.orders) this.stream.stopWaitingFor(sequence);
    bundle.setRefused(reason);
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
      const endIndex = firstEventIndex + eventCount;
      const entry = this.orderIndex.findOrder(formatHex(orderId));
      if (entry === undefined) continue;
      const { bundle } = entry;
      const signed = bundle.orders[entry.index] as SignedOrder;
      if (signed.order.isFinal) continue;
      this.stream.recordOutcome(signed, refusal?.reason);
      if (hasAdvancedStream(refusal?.reason))
        this.coverage.addOutcome(bundle.firstAwaited, signed.sequence, signed.isNamedCancel);
      this.onEnd("saved", bundle);
      this.markIncluded(signed, bundle);
      this.resolveOrder(signed, bundle, {
        state: "saved",
        height: update.height,
        timeMs,
        refusal: refusal?.reason,
        events: update.events.slice(firstEventIndex, endIndex),
        stealthAddresses:
          settledCount === 0
            ? []
            : addresses.slice(firstEventIndex, endIndex).filter((address) => address !== undefined),
      });
    }
    this.releasePromises();
  }

  /** The bundle's other orders may still wait in the stream. */
  private markIncluded({ order }: SignedOrder, bundle: SentBundle): void {
    const answer = this.heldPromises.findPromise(bundle.id);
    if (answer !== undefined) order.setSequenced({ state: "sequenced", ...answer });
    bundle.state = "included";
    this.unconfirmedSendTimesMs.delete(bundle.id);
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
    for (const bundle of this.bundles.values()) {
      for (const signed of bundle.orders.filter(({ order }) => !order.isFinal))
        this.resolveOrder(signed, bundle, { state: "unknown", reason });
    }
  }

  private addKnownUpdate(height: bigint): void {
    if (height > this.knownUpdateHeight) this.knownUpdateHeight = height;
  }

  private advanceTo(height: bigint, searchedExpiryHeight?: bigint): void {
    this.deliveredHeight = height;
    this.unsearchedExpiryHeight = undefined;
    for (const bundle of this.bundles.values()) {
      const { expiryHeight, sendHeight } = bundle;
      const isExpired = expiryHeight <= height;
      const ended = bundle.orders.filter(
        (signed) => !signed.order.isFinal && (isExpired || this.stream.isSkipped(signed)),
      );
      if (ended.length === 0) continue;
      const unregisteredHeight = this.unregisteredHeight ?? -Infinity;
      const mayBeRefused =
        sendHeight < unregisteredHeight && expiryHeight - BigInt(maxExpiryBlocks) <= unregisteredHeight;
      if (mayBeRefused && expiryHeight !== searchedExpiryHeight) {
        this.unsearchedExpiryHeight ??= expiryHeight;
        continue;
      }
      for (const signed of ended) {
        if (bundle.state !== "refused") this.onEnd("dropped", bundle);
        this.stream.stopWaitingFor(signed.sequence);
        this.resolveOrder(signed, bundle, { state: "dropped" });
      }
    }
  }

  private resolveOrder({ order }: SignedOrder, bundle: SentBundle, final: FinalProgress): void {
    --this.unresolvedCount;
    order.setFinal(final);
    if (--bundle.unresolvedCount > 0) return;
    this.bundles.delete(bundle.id);
    this.orderIndex.removeBundle(bundle);
    this.heldPromises.removeBundle(bundle.id);
    this.unconfirmedSendTimesMs.delete(bundle.id);
  }
}
