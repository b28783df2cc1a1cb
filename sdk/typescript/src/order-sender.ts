// Seals signed bundles, and sends them to the ingress and, on the direct path, to the next leaders.
import { scheduleImmediate } from "#platform";

import { EnvelopeSealer } from "./crypto/envelope.js";
import { LeaderLinks } from "./leader-links.js";
import type { LeaderListener } from "./leader-links.js";
import type { OrderTracker } from "./order-tracker.js";
import { hedgeDelayMs, PromiseRouter } from "./promise-router.js";
import { ScheduleSource } from "./schedule-source.js";
import { maxPacketSlotCount } from "./schema/messages.js";
import type { ValidatorMessage } from "./schema/messages.js";
import type { SentBundle } from "./sent-bundle.js";
import { connectTimeoutMs } from "./session.js";
import type { Session } from "./session.js";
import type { LinkContext, ValidatorLink } from "./validator-link.js";

export const promisePaths = ["automatic", "direct", "light"] as const;
export type PromisePath = (typeof promisePaths)[number];

// `automatic` turns direct at this rate, and light again after `busyDurationMs` below it.
const busyOrderCount = 20;
const rateWindowMs = 1000;
const busyDurationMs = 60_000;
// A direct client goes through its ingress for this long when two leaders have no credit for it, or when no leader
// has answered an order within `directTimeoutMs`.
const lightDurationMs = 500;
const directTimeoutMs = 100;

/** Keeps the order of `bundles`, and counts each as a copy that is sent. */
function splitIntoPackets(bundles: readonly SentBundle[]): SentBundle[][] {
  const packets: SentBundle[][] = [];
  let freeSlotCount = 0;
  for (const bundle of bundles) {
    if (bundle.slotCount > freeSlotCount) {
      packets.push([]);
      freeSlotCount = maxPacketSlotCount;
    }
    packets.at(-1)?.push(bundle);
    freeSlotCount -= bundle.slotCount;
    ++bundle.copyCount;
  }
  return packets;
}

export class OrderSender {
  private readonly router = new PromiseRouter<SentBundle>((leader) => this.findLink(leader) !== undefined);
  private readonly scheduleSource = new ScheduleSource();
  private readonly links: LeaderLinks;
  /** Of the bundles sent to leaders, oldest first. Answered ones are removed lazily. */
  private readonly requestTimesMs = new Map<SentBundle, number>();
  /** Leaders carry pre-confirmed orders, so in a stall those are sent again only if the next block lacks them. */
  private promised: { readonly bundles: SentBundle[]; readonly height: bigint } | undefined;
  private sealer: EnvelopeSealer | undefined;
  private timer: NodeJS.Timeout | undefined;
  private rateWindow = { startMs: -Infinity, orderCount: 0 };
  private busyEndTimeMs = -Infinity;
  private isQuorumUnreachable = false;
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
        this.scheduleSource.onClose(validator);
        listener.onClose(cause, validator);
      },
    });
  }

  get isDirect(): boolean {
    return this.isDirectUsable && performance.now() >= this.lightEndTimeMs && this.router.hasReachableLeaders();
  }

  /** New actions should wait until then, and share a bundle. */
  get nextPacketTimeMs(): number {
    return this.isDirect ? this.router.nextPacketTimeMs : -Infinity;
  }

  /** Call it on a new connection. */
  resendBundles(): void {
    this.scheduleSource.resetToIngress();
    const { head, stallHeight, activeTimeMs } = this.session;
    const bundles = this.tracker.listUnexpiredBundles(head.height);
    const isStalled = head.height === stallHeight;
    this.tracker.restartConfirmationTimes(head.height, activeTimeMs);
    this.promised = isStalled
      ? { bundles: bundles.filter(({ isPromised }) => isPromised), height: head.height }
      : undefined;
    this.sendBundles(bundles.filter(({ isUnanswered, isPromised }) => isUnanswered || (isPromised && !isStalled)));
  }

  /** Between connections a direct client still asks the leaders, which carry its orders. */
  sendBundles(bundles: readonly SentBundle[]): void {
    const { isDirect } = this;
    const nowMs = performance.now();
    if (isDirect) this.requestPromises(bundles, nowMs);
    else this.requestTimesMs.clear();
    for (const packet of splitIntoPackets(bundles)) {
      const envelopes = packet.map((bundle) => this.sealBundle(bundle));
      this.session.link?.sendMessage({ kind: "submit", envelopes, needsPromises: !isDirect });
    }
    if (nowMs - this.rateWindow.startMs >= rateWindowMs) this.rateWindow = { startMs: nowMs, orderCount: 0 };
    for (const { orders } of bundles) this.rateWindow.orderCount += orders.length;
    if (this.rateWindow.orderCount >= busyOrderCount) this.busyEndTimeMs = nowMs + busyDurationMs;
  }

  handleMessage(message: ValidatorMessage, validator: number): void {
    const nowMs = performance.now();
    const otherValidator = validator === this.session.validator?.index ? undefined : validator;
    if (
      message.kind === "leaderSchedule" &&
      this.scheduleSource.acceptSchedule(otherValidator, message.slots.length === 0)
    )
      this.router.setSchedule(message, nowMs);
    if (message.kind === "preconfirmation") {
      this.router.onPromised(validator);
      this.scheduleSource.onPromised();
    }
    if (message.kind !== "promiseDeclined") return;
    this.router.onDeclined(validator, nowMs);
    if (message.reason === "not_leading" && otherValidator !== undefined) {
      this.scheduleSource.onNotLeading(validator);
      this.links.setScheduleSource(this.scheduleSource.leader);
    }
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
      this.sendBundles(
        this.promised.bundles.filter(({ isPromised, expiryHeight }) => isPromised && expiryHeight > head.height),
      );
      this.promised = undefined;
    }
    if (validator) this.isQuorumUnreachable = this.links.isQuorumUnreachable(validator.index);
    link?.setScheduleSubscription(this.isDirectUsable);
    this.links.setScheduleSource(this.scheduleSource.leader);
    if (!this.isDirectEnabled) this.links.close();
    else if (link && validator) this.links.maintainLinks(validator.index, this.session.scaleTimeout(connectTimeoutMs));
  }

  close(): void {
    clearTimeout(this.timer);
    this.requestTimesMs.clear();
    this.links.close();
  }

  private get isDirectEnabled(): boolean {
    return this.path === "direct" || (this.path === "automatic" && performance.now() < this.busyEndTimeMs);
  }

  /** A lagging validator disconnects the subscribers of its schedule, so they must be able to reach another. */
  private get isDirectUsable(): boolean {
    return this.isDirectEnabled && !this.isQuorumUnreachable;
  }

  private findLink(leader: number): ValidatorLink | undefined {
    const { link, validator } = this.session;
    return validator?.index === leader && link !== undefined ? link : this.links.findLink(leader);
  }

  private requestPromises(bundles: readonly SentBundle[], nowMs: number): void {
    const newBundles = bundles.filter((bundle) => bundle.isUnanswered && !this.requestTimesMs.has(bundle));
    for (const [leader, requested] of this.router.planRequests(newBundles, this.findOverdueBundles(nowMs), nowMs)) {
      for (const packet of splitIntoPackets(requested)) {
        this.findLink(leader)?.sendMessage({ kind: "promiseRequest", bundles: packet.map(({ plain }) => plain) });
      }
    }
    const sendTimeMs = performance.now();
    for (const bundle of newBundles) this.requestTimesMs.set(bundle, sendTimeMs);
    if (this.requestTimesMs.size > 0) this.scheduleHedge();
    // An ingress that is silent too is no better path.
    const { lastReplyTimeMs, answers } = this.session;
    const startMs = Math.max(this.tracker.getOldestUnconfirmedTimeMs() ?? Infinity, answers.sharedSilenceTimeMs);
    // A wait on the light path shows no fault of the direct path.
    const waitMs = Math.min(lastReplyTimeMs - startMs, nowMs - this.lightEndTimeMs);
    if (waitMs <= this.session.scaleTimeout(directTimeoutMs)) return;
    this.lightEndTimeMs = nowMs + lightDurationMs;
    this.scheduleSource.resetToIngress();
  }

  private findOverdueBundles(nowMs: number): SentBundle[] {
    const overdue: SentBundle[] = [];
    let slotCount = 0;
    for (const [bundle, timeMs] of this.requestTimesMs) {
      if (!bundle.isUnanswered) {
        this.requestTimesMs.delete(bundle);
        continue;
      }
      slotCount += bundle.slotCount;
      // A longer backlog is a queue, which more copies would only lengthen.
      if (slotCount > maxPacketSlotCount || nowMs - timeMs < hedgeDelayMs) break;
      overdue.push(bundle);
    }
    return overdue;
  }

  /** Timers run before sockets are read. `scheduleImmediate` runs after, so a reply that has arrived is not overdue. */
  private scheduleHedge(): void {
    clearTimeout(this.timer);
    this.timer = setTimeout(() => scheduleImmediate(() => this.sendBundles([])), hedgeDelayMs);
  }

  private sealBundle(bundle: SentBundle): Uint8Array {
    const sealer = this.getSealer();
    if (bundle.sealed?.keyEpoch !== sealer.epoch)
      bundle.sealed = { keyEpoch: sealer.epoch, envelope: sealer.sealBundle(bundle.plain) };
    return bundle.sealed.envelope;
  }

  private getSealer(): EnvelopeSealer {
    const { verifier } = this.context;
    const epoch = this.session.keyEpoch;
    if (this.sealer?.epoch !== epoch) {
      const key = { chainId: verifier.chainId, epoch, publicKey: verifier.getEpochKeys(epoch).envelopeKey };
      this.sealer = new EnvelopeSealer(key);
    }
    return this.sealer;
  }
}
