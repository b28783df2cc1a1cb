// Seals signed orders, and sends them to the ingress and, on the direct path, to the next leaders.
import { computeWitnessDigest, encodePlaintext, EnvelopeSealer, getProof } from "./crypto/envelope.js";
import { Prover } from "./crypto/proof.js";
import { LeaderLinks } from "./leader-links.js";
import type { LeaderListener } from "./leader-links.js";
import type { OrderTracker, SealedOrder, SignedOrder } from "./order-tracker.js";
import { PromiseRouter } from "./promise-router.js";
import { maxSubmitEnvelopeCount } from "./schema/messages.js";
import type { ValidatorMessage } from "./schema/messages.js";
import { connectTimeoutMs } from "./session.js";
import type { Session } from "./session.js";
import type { LinkContext, ValidatorLink } from "./validator-link.js";

export const promisePaths = ["automatic", "direct", "light"] as const;
export type PromisePath = (typeof promisePaths)[number];

// `automatic` turns direct at this rate, and light again after `busyDurationMs` below it.
const busyOrderCount = 20;
const rateWindowMs = 1000;
const busyDurationMs = 60_000;
const hedgeDelayMs = 5;
// This many orders leave without waiting for the packet interval.
const fullPacketOrderCount = 128;
// A direct client goes through its ingress for this long when two leaders have no credit for it, or when no leader
// has answered an order within `directTimeoutMs`.
const lightDurationMs = 500;
const directTimeoutMs = 100;

export class OrderSender {
  private readonly router = new PromiseRouter<SignedOrder>((leader) => this.findLink(leader) !== undefined);
  private readonly links: LeaderLinks;
  private readonly unsentOrders = new Set<SignedOrder>();
  /** Of the orders sent to leaders, oldest first. Answered ones are removed lazily. */
  private readonly requestTimesMs = new Map<SignedOrder, number>();
  /** Leaders carry pre-confirmed orders, so in a stall those are sent again only if the next block lacks them. */
  private promised: { readonly orders: SignedOrder[]; readonly height: bigint } | undefined;
  private sealer: EnvelopeSealer | undefined;
  private timer: NodeJS.Timeout | undefined;
  private rateWindow = { startMs: -Infinity, orderCount: 0 };
  private busyEndTimeMs = -Infinity;
  private lightEndTimeMs = -Infinity;
  private lastCreditDecline = { leader: -1, timeMs: -Infinity };

  constructor(
    private readonly context: LinkContext,
    private readonly session: Session,
    private readonly tracker: OrderTracker,
    private readonly path: PromisePath,
    listener: LeaderListener,
  ) {
    this.links = new LeaderLinks(context, {
      onMessage: (message, validator) => listener.onMessage(message, validator),
      onClose: (cause, validator) => {
        this.router.onDeclined(validator, performance.now());
        listener.onClose(cause, validator);
      },
    });
  }

  get isDirect(): boolean {
    return this.isDirectEnabled && performance.now() >= this.lightEndTimeMs && this.router.hasReachableLeaders();
  }

  /** Call it on a new connection. */
  resendOrders(): void {
    const { head, stallHeight, activeTimeMs } = this.session;
    const promised = this.tracker.listUnexpiredOrders(head.height).filter((signed) => this.tracker.isPromised(signed));
    const unanswered = this.tracker.restartOrders(head.height, activeTimeMs);
    this.promised = head.height === stallHeight ? { orders: promised, height: head.height } : undefined;
    const orders = this.promised === undefined ? [...promised, ...unanswered] : unanswered;
    this.sendOrders(orders.sort((left, right) => left.sequence - right.sequence));
  }

  sendOrders(orders: readonly SignedOrder[]): void {
    for (const order of orders) this.unsentOrders.add(order);
    this.flushOrders();
  }

  handleMessage(message: ValidatorMessage, validator: number): void {
    const nowMs = performance.now();
    if (message.kind === "leaderSchedule") this.router.setSchedule(message, nowMs);
    if (message.kind === "preconfirmation") this.router.onPromised(validator);
    if (message.kind !== "promiseDeclined") return;
    this.router.onDeclined(validator, nowMs);
    if (message.reason !== "no_credit") return;
    // One faulty leader must not be able to turn the direct path off.
    const { leader, timeMs } = this.lastCreditDecline;
    if (leader !== validator && nowMs - timeMs < directTimeoutMs) this.lightEndTimeMs = nowMs + lightDurationMs;
    this.lastCreditDecline = { leader: validator, timeMs: nowMs };
  }

  probeLeaders(): void {
    this.links.probeLinks(this.session.scaleTimeout(connectTimeoutMs));
  }

  onTick(): void {
    const { link, validator, head } = this.session;
    if (link !== undefined && this.promised !== undefined && head.height > this.promised.height) {
      this.sendOrders(
        this.promised.orders.filter(({ order, expiryHeight }) => !order.isFinal && expiryHeight > head.height),
      );
      this.promised = undefined;
    }
    link?.setScheduleSubscription(this.isDirectEnabled);
    if (!this.isDirectEnabled) this.links.close();
    else if (link && validator) this.links.maintainLinks(validator.index, this.session.scaleTimeout(connectTimeoutMs));
  }

  close(): void {
    clearTimeout(this.timer);
    this.unsentOrders.clear();
    this.requestTimesMs.clear();
    this.links.close();
  }

  private get isDirectEnabled(): boolean {
    return this.path === "direct" || (this.path === "automatic" && performance.now() < this.busyEndTimeMs);
  }

  private findLink(leader: number): ValidatorLink | undefined {
    const { link, validator } = this.session;
    return validator?.index === leader && link !== undefined ? link : this.links.findLink(leader);
  }

  /** Between connections a direct client still asks the leaders, which carry its orders. */
  private flushOrders(): void {
    const { isDirect, router } = this;
    const nowMs = performance.now();
    const isHeld = isDirect && nowMs < router.nextPacketTimeMs && this.unsentOrders.size < fullPacketOrderCount;
    if (isHeld && this.unsentOrders.size > 0) {
      this.scheduleFlush(router.nextPacketTimeMs - nowMs);
      return;
    }
    const orders = [...this.unsentOrders];
    this.unsentOrders.clear();
    if (isDirect) this.requestPromises(orders, nowMs);
    else this.requestTimesMs.clear();
    for (const packet of this.sealPackets(orders)) {
      const envelopes = packet.map(({ envelope }) => envelope);
      this.session.link?.sendMessage({ kind: "submit", envelopes, needsPromises: !isDirect });
    }
    if (nowMs - this.rateWindow.startMs >= rateWindowMs) this.rateWindow = { startMs: nowMs, orderCount: 0 };
    this.rateWindow.orderCount += orders.length;
    if (this.rateWindow.orderCount >= busyOrderCount) this.busyEndTimeMs = nowMs + busyDurationMs;
  }

  private requestPromises(orders: readonly SignedOrder[], nowMs: number): void {
    const newOrders = orders.filter((order) => this.tracker.isUnanswered(order) && !this.requestTimesMs.has(order));
    for (const [leader, requested] of this.router.planRequests(newOrders, this.findOverdueOrders(nowMs), nowMs)) {
      for (const packet of this.sealPackets(requested)) {
        this.findLink(leader)?.sendMessage({ kind: "promiseRequest", orders: packet });
      }
    }
    const sendTimeMs = performance.now();
    for (const order of newOrders) this.requestTimesMs.set(order, sendTimeMs);
    if (this.requestTimesMs.size > 0) this.scheduleFlush(hedgeDelayMs);
    // An ingress that is silent too is no better path.
    const { lastReplyTimeMs, answers } = this.session;
    const startMs = Math.max(this.tracker.getOldestUnconfirmedTimeMs() ?? Infinity, answers.sharedSilenceTimeMs);
    // A wait on the light path shows no fault of the direct path.
    const waitMs = Math.min(lastReplyTimeMs - startMs, nowMs - this.lightEndTimeMs);
    if (waitMs > this.session.scaleTimeout(directTimeoutMs)) this.lightEndTimeMs = nowMs + lightDurationMs;
  }

  private findOverdueOrders(nowMs: number): SignedOrder[] {
    const overdue: SignedOrder[] = [];
    for (const [order, timeMs] of this.requestTimesMs) {
      // A longer backlog is a queue, which more copies would only lengthen.
      if (overdue.length === maxSubmitEnvelopeCount) break;
      if (!this.tracker.isUnanswered(order)) this.requestTimesMs.delete(order);
      else if (nowMs - timeMs >= hedgeDelayMs) overdue.push(order);
      else break;
    }
    return overdue;
  }

  /** Timers run before sockets are read. `setImmediate` runs after, so a reply that has arrived is not overdue. */
  private scheduleFlush(delayMs: number): void {
    clearTimeout(this.timer);
    this.timer = setTimeout(() => setImmediate(() => this.flushOrders()), Math.ceil(delayMs));
  }

  private *sealPackets(orders: readonly SignedOrder[]): Generator<SealedOrder[]> {
    for (let start = 0; start < orders.length; start += maxSubmitEnvelopeCount) {
      const sealer = this.getSealer();
      yield orders.slice(start, start + maxSubmitEnvelopeCount).map((order) => {
        ++order.copyCount;
        if (order.sealed?.keyEpoch === sealer.epoch) return order.sealed;
        const envelope = sealer.sealAction(order.action);
        order.witnessDigest ??= computeWitnessDigest(order.action, envelope);
        order.sealed = {
          keyEpoch: sealer.epoch,
          envelope,
          plaintext: encodePlaintext(order.action),
          proof: getProof(envelope),
        };
        return order.sealed;
      });
    }
  }

  private getSealer(): EnvelopeSealer {
    const { verifier } = this.context;
    const epoch = this.session.keyEpoch;
    if (this.sealer?.epoch !== epoch) {
      const key = { chainId: verifier.chainId, epoch, publicKey: verifier.getEpochKeys(epoch).envelopeKey };
      this.sealer = new EnvelopeSealer(key, new Prover(verifier.genesis.proofIterationCount));
    }
    return this.sealer;
  }
}
