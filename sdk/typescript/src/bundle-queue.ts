// Holds submitted actions until the next packet is due, and then signs them as bundles, in order. An action gets its
// expiry when it is signed, so the end of a long burst is as fresh as its start. Each turn of the event loop handles one
// packet, so replies are read and the chain's head stays current during a burst.
import { scheduleImmediate } from "#platform";

import type { ActionStream } from "./action-stream.js";
import type { BundleSigner, Submission } from "./bundle-signer.js";
import { maxBundleSlotCount } from "./crypto/bundle.js";
import { getElapsedTimeMs } from "./elapsed-time.js";
import type { SentBundle } from "./sent-bundle.js";
import type { Order } from "./order.js";
import { maxPacketSlotCount } from "./schema/messages.js";
import type { AdmissionRefusal } from "./schema/messages.js";

/** How long a refusal for overload or quota changes the bundles that follow. */
const refusalMemoryMs = 5000;
/** Validators admit a bundle whole, and an account past its quota has a burst of only a few actions. */
const rationedSlotCount = 4;
/** An overload limits the pending orders to this share of their count at its refusal, or to one packet. */
const windowShare = 0.5;

export interface BundleSink {
  /** The monotonic time before which a packet that is not full must not leave. Infinite while none can. */
  getNextPacketTimeMs(): number;
  /** The orders that have left, and are neither refused nor resolved. */
  countPendingOrders(): number;
  sendBundles(bundles: SentBundle[]): void;
}

function markNotSent(submissions: readonly Submission[], reason: string): void {
  for (const { orders } of submissions) for (const order of orders) order.setFinal({ state: "not_sent", reason });
}

/**
 * Returns `submissions` with the named cancels first, so that separating them from alternating orders takes two bundles.
 * The chain keeps no such cancel behind other actions either. It stays behind an action that names its order.
 */
function moveCancelsFirst(submissions: readonly Submission[]): readonly Submission[] {
  if (submissions.some(({ batch, requiresPredecessor }) => requiresPredecessor || batch.kind === "registration"))
    return submissions;
  const namedIds = new Set<bigint | undefined>();
  const cancels: Submission[] = [];
  const others: Submission[] = [];
  for (const submission of submissions) {
    const { actions } = submission.batch;
    // The last one stays last, because the next submission may require it.
    const isMoved =
      submission !== submissions.at(-1) &&
      actions.every(({ isNamedCancel, clientOrderId }) => isNamedCancel && !namedIds.has(clientOrderId));
    (isMoved ? cancels : others).push(submission);
    if (!isMoved) for (const { clientOrderId } of actions) namedIds.add(clientOrderId);
  }
  return [...cancels, ...others];
}

export class BundleQueue {
  /** The number of queued actions. */
  length = 0;
  private readonly submissions: Submission[] = [];
  /** No stream orders a registration before the next actions, so those wait here until it has ended. */
  private registration: Order | undefined;
  private isScheduled = false;
  private timer: NodeJS.Timeout | undefined;
  private separateCancelsUntilMs = -Infinity;
  private rationedUntilMs = -Infinity;
  /** Without it, the rest of a burst would be refused as fast as it is signed. */
  private window = { orderCount: Infinity, endTimeMs: -Infinity };

  constructor(
    private readonly signer: Pick<BundleSigner, "signSubmissions" | "isPredecessorOverdue">,
    private readonly stream: ActionStream,
    private readonly sink: BundleSink,
  ) {}

  addSubmission(submission: Submission): void {
    this.submissions.push(submission);
    this.length += submission.orders.length;
    this.scheduleSigning();
  }

  scheduleSigning(): void {
    if (this.isScheduled || this.length === 0) return;
    this.isScheduled = true;
    scheduleImmediate(() => {
      this.isScheduled = false;
      this.sendPacket(performance.now());
    });
  }

  onRefusal(reason: AdmissionRefusal): void {
    const endTimeMs = performance.now() + refusalMemoryMs;
    if (reason === "overloaded" || reason === "account_quota") this.separateCancelsUntilMs = endTimeMs;
    if (reason === "account_quota") this.rationedUntilMs = endTimeMs;
    if (reason !== "overloaded" || this.length === 0) return;
    this.window = { orderCount: Math.max(windowShare * this.sink.countPendingOrders(), maxPacketSlotCount), endTimeMs };
  }

  discardOrders(reason: string): void {
    clearTimeout(this.timer);
    markNotSent(this.takeSubmissions(Infinity), reason);
  }

  private takeSubmissions(count: number): Submission[] {
    const taken = this.submissions.splice(0, count);
    for (const { orders } of taken) this.length -= orders.length;
    return taken;
  }

  private discardOverdueOrders(): void {
    const nowMs = getElapsedTimeMs();
    const firstTimelyIndex = this.submissions.findIndex(({ deadlineMs }) => deadlineMs > nowMs);
    if (firstTimelyIndex === 0 || this.length === 0) return;
    this.stream.discardPosition();
    const overdue = this.takeSubmissions(firstTimelyIndex < 0 ? Infinity : firstTimelyIndex);
    markNotSent(overdue, "the order could not be signed and sent within queueTimeoutMs");
  }

  private sendPacket(nowMs: number): void {
    this.discardOverdueOrders();
    const delayMs = this.sink.getNextPacketTimeMs() - nowMs;
    if (delayMs === Infinity) return;
    clearTimeout(this.timer);
    if (delayMs > 0 && this.length < maxBundleSlotCount) {
      this.timer = setTimeout(() => this.scheduleSigning(), Math.ceil(delayMs));
      return;
    }
    if (nowMs < this.separateCancelsUntilMs)
      this.submissions.unshift(...moveCancelsFirst(this.submissions.splice(0, maxPacketSlotCount)));
    const { orderCount, endTimeMs } = this.window;
    const isWindowFull = nowMs < endTimeMs && this.sink.countPendingOrders() >= orderCount;
    const bundles: SentBundle[] = [];
    let slotCount = 0;
    while (
      this.length > 0 &&
      this.registration?.isFinal !== false &&
      slotCount + maxBundleSlotCount <= maxPacketSlotCount
    ) {
      if (isWindowFull && this.submissions[0]?.batch.kind !== "cancels") break;
      if (this.submissions[0]?.requiresPredecessor === true && this.signer.isPredecessorOverdue()) break;
      const submissions = this.takeSubmissions(this.countNextBundle(nowMs));
      const [first] = submissions as [Submission];
      this.registration = first.batch.kind === "registration" ? first.orders[0] : undefined;
      const bundle = this.signer.signSubmissions(submissions, nowMs);
      bundles.push(bundle);
      slotCount += bundle.slotCount;
    }
    if (bundles.length === 0) return;
    this.sink.sendBundles(bundles);
    this.scheduleSigning();
  }

  /** Returns how many of the queued submissions form the next bundle. */
  private countNextBundle(nowMs: number): number {
    const { batch, expiryBlocks } = this.submissions[0] as Submission;
    if (batch.kind !== "cancels" && batch.kind !== "orders") return 1;
    const sharedKinds = nowMs < this.separateCancelsUntilMs ? [batch.kind] : ["cancels", "orders"];
    let freeSlotCount = (nowMs < this.rationedUntilMs ? rationedSlotCount : maxBundleSlotCount) - batch.slotCount;
    for (let count = 1; ; ++count) {
      const next = this.submissions[count];
      if (next?.expiryBlocks !== expiryBlocks || !sharedKinds.includes(next.batch.kind)) return count;
      freeSlotCount -= next.batch.slotCount;
      if (freeSlotCount < 0) return count;
    }
  }
}
