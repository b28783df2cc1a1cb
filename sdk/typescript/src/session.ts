// Keeps one logged-in link to a validator that answers and makes progress, and moves to the next when it does not.
//
// Reply timeouts count timer ticks instead of wall time. A blocked event loop runs no ticks, so a busy program does not
// mistake the replies that it has not read for a silent validator.
import { drawInteger, sleep } from "#platform";

import { AnswerMonitor, confirmationTimeoutMs } from "./answer-monitor.js";
import { drawBackoffMs } from "./backoff.js";
import { ChainHead, maxResultLagMs, stallAgeMs } from "./chain-head.js";
import { TimeoutError, toError, UnknownEpochError } from "./errors.js";
import { LagMonitor } from "./lag-monitor.js";
import { raceLinks } from "./link-race.js";
import type { LinkTarget } from "./link-race.js";
import type { ResultCertificate, ValidatorInfo } from "./schema/chain.js";
import type { MessageOf, ValidatorMessage } from "./schema/messages.js";
import { ValidatorLink } from "./validator-link.js";
import type { LinkContext } from "./validator-link.js";

const tickMs = 10;
const unconfirmedProbeDelayMs = 15;
const unresolvedProbeDelayMs = 150;
const idleProbeDelayMs = 1000;
// In block time. A sample costs a round trip and a certificate, and without one the reported age grows by 5% of this.
const idleAgeSampleIntervalMs = 4000;
// Above this age of a pushed result, the validator must state it.
const maxUnsampledAgeMs = 1000;
const minAgeSampleIntervalMs = 300;
const probeTimeoutMs = 60;
// Refusals are not signed, so a validator that gives nothing else is left.
const maxRefusalStreakMs = 1000;
// A faulty validator can get orders pre-confirmed and still keep them from executing.
const maxDropStreakMs = 500;
export const connectTimeoutMs = 500;
const surveyBaseTimeoutMs = 700;
const progressTimeoutMs = 1000;
// A validator that is cut off names no leaders, so pre-confirmations excuse a stall, for up to this much longer.
const maxExcusedStallMs = 2000;
// The mean time for which a client stays with a validator that has lost its quorum. Its word could be false, but then the
// check for a lag causes one move sooner.
const haltMoveIntervalMs = 24_000;
// Recent blocks follow the return of a quorum within half of this. Without it, all clients would move just then.
const haltRecoveryTimeoutMs = 8000;
// A report of a lost quorum counts only if the validator has shown no new block for this long, or none at all.
const minHaltQuietMs = 1500;
// The mean time after a halt in which a late reply more likely shows a busy validator than a dead one.
const haltRecoveryDurationMs = 8000;
const maxTimeoutFactor = 32;
const timeoutFactorHalfLifeMs = 30_000;
// After this many validators in a row were silent, the rest are tried concurrently.
const maxSequentialTimeoutCount = 2;

export interface SessionHandler {
  /** The link is logged in, and the head is verified. */
  onReady(): void;
  /** May throw, which closes the link. */
  onMessage(message: ValidatorMessage): void;
  onFailure(cause: Error, validator: number | undefined): void;
  onTick(): void;
  hasUnresolvedOrders(): boolean;
  /** Whether a long reply is arriving from another validator, and so may fill the network link. */
  isWitnessSending(): boolean;
  probeLeaders(): void;
  /** Whether orders go straight to the leaders, which works without a link too. */
  usesDirectPath(): boolean;
  /** The `activeTimeMs` at which the oldest order with neither pre-confirmation nor refusal was sent. */
  getOldestUnconfirmedTimeMs(): number | undefined;
}

export class Session {
  readonly head = new ChainHead();
  /** Set while it is logged in. */
  link: ValidatorLink | undefined;
  validator: ValidatorInfo | undefined;
  answers = new AnswerMonitor();
  /** Advances only while the event loop runs. */
  activeTimeMs = 0;
  lastReplyTimeMs = 0;
  /** The head when a validator was last left because no result came. */
  stallHeight: bigint | undefined;
  /** The head covers every block that was final at the start. */
  isSynchronized = false;
  /** Over a third of stake has been stalled. Those validators may only be hearing of blocks late. */
  isHaltSuspected = false;
  /** The highest height of a logged-in link that has closed, which had announced every update up to it. */
  linkLossHeight = 0n;

  private readonly abortController = new AbortController();
  private readonly lagMonitor = new LagMonitor(Date.now(), performance.now());
  /** Set once the validator has reported a lost quorum in this stall, which is no reason to move until then. */
  private haltEndTimeMs: number | undefined;
  private recoveryEndTimeMs = 0;
  private moveTimeMs = 0;
  private connectTimeoutCount = 0;
  private ticker: NodeJS.Timeout | undefined;
  private attemptedLink: ValidatorLink | undefined;
  private startTimeMs = Infinity;
  private readonly stalledValidators = new Set<number>();
  private statusEpoch = 0;
  private connectedAtMs = 0;
  private transferAtMs = 0;
  private linkLossTimeMs = Infinity;
  /** The other validators that have sent a message since the last probe. */
  private readonly responsiveValidators = new Set<number>();
  private lastFrameTimeMs = 0;
  private probeTimeMs: number | undefined;
  /** Since when late statuses have kept the client from signing. */
  private delayStartMs: number | undefined;
  private roundTripMs = 0;
  // Doubles with each timeout and decays, so an overloaded or distant client does not move for ever.
  private timeoutFactor = 1;

  constructor(
    private readonly context: LinkContext,
    private readonly handler: SessionHandler,
  ) {}

  /** The epoch to seal to. A validator cannot make the client use a key older than the previous one. */
  get keyEpoch(): number {
    const { latestEpoch } = this.context.verifier;
    return Math.min(Math.max(this.statusEpoch, latestEpoch - 1, 1), latestEpoch);
  }

  /** Whether the validator in use, logged in or not, is live and has every result that this client has verified. */
  get isValidatorCurrent(): boolean {
    const link = this.attemptedLink;
    return link !== undefined && !link.isStalled && link.height >= this.head.height;
  }

  /** No new block is known, because the chain has halted or no validator can be reached. */
  get isStalled(): boolean {
    if (this.head.isStalled || this.stallHeight === this.head.height) return true;
    return this.link === undefined && this.activeTimeMs - this.linkLossTimeMs > stallAgeMs;
  }

  /** The validator says that no block can come, so orders cannot end. The first heartbeat after the halt is pushed. */
  get isHalted(): boolean {
    return performance.now() < (this.haltEndTimeMs ?? 0) && this.isStalled;
  }

  /** The head is old or a status is overdue, however far the failover timeouts have backed off. It shows no halt. */
  get isOutdated(): boolean {
    if (this.connectedAtMs === 0) return false;
    const maxSilenceMs = idleProbeDelayMs + stallAgeMs + 2 * this.roundTripMs;
    return this.activeTimeMs - this.lastFrameTimeMs > maxSilenceMs || this.head.exceedsLiveAge(performance.now());
  }

  /** For how long the validator in use has shown no result above the head. */
  get unchangedHeadMs(): number {
    if (this.link === undefined) return 0;
    return (this.link.statusRequestTimeMs ?? 0) - Math.max(this.head.verifiedAtMs, this.connectedAtMs);
  }

  /** False when the head is too old to derive an expiry from, as after a blocked event loop or a slow read. */
  get canSign(): boolean {
    const canSend = this.link === undefined ? this.handler.usesDirectPath() : this.link.replyDelayMs <= maxResultLagMs;
    return canSend && performance.now() - this.head.shownAtMs < 1.5 * idleProbeDelayMs;
  }

  /** Runs until `stop`. The seeds are asked first, and again whenever every known validator has failed. */
  async run(seeds: readonly string[], preferredValidator: number | undefined): Promise<void> {
    this.startTimeMs = performance.now();
    this.ticker = setInterval(() => this.handleTick(), tickMs);
    const { verifier } = this.context;
    let previousIndex = preferredValidator === undefined ? undefined : preferredValidator - 1;
    for (let failedRoundCount = 0; !this.isStopped; ++failedRoundCount) {
      await this.findResponsiveTarget(seeds.map((address) => ({ address })));
      for (let failureCount = 0; verifier.latestEpoch >= 1 && !this.abortController.signal.aborted;) {
        const { validators } = verifier.getCommittee();
        if (failureCount >= validators.length) break;
        const after = previousIndex ?? (validators[drawInteger(validators.length)] as ValidatorInfo).index;
        const responsive = validators.filter(({ index }) => this.responsiveValidators.has(index) && index !== after);
        // Only the first attempt prefers them, so validators that answer but do not serve cannot hold the client.
        const candidates = failureCount === 1 && responsive.length > 0 ? responsive : validators;
        const validator = await this.chooseValidator(candidates, after);
        previousIndex = validator.index;
        const hasServed = (await this.useValidator(validator)) > progressTimeoutMs;
        failureCount = hasServed ? 1 : failureCount + 1;
        if (hasServed) failedRoundCount = 0;
      }
      // It rejects when the session stops.
      await sleep(drawBackoffMs(failedRoundCount), this.abortController.signal).catch(() => {});
    }
  }

  stop(): void {
    this.abortController.abort();
    clearInterval(this.ticker);
    this.attemptedLink?.close();
    this.link = undefined;
  }

  /** Another validator has shown `certificate`, which is above the head. Throws unless it is valid. */
  leaveLaggingValidator(certificate: ResultCertificate): void {
    const { height } = this.head;
    this.addCertificate(certificate, false);
    this.link?.close(new TimeoutError(`it stays at height ${height}, and another has height ${this.head.height}`));
  }

  /** Another validator has sent a message. */
  onLeaderReply(validator: number): void {
    this.responsiveValidators.add(validator);
  }

  /** For a new connection and one request. It has no backoff, which silent validators cause. */
  get surveyTimeoutMs(): number {
    return surveyBaseTimeoutMs + 5 * this.roundTripMs;
  }

  scaleTimeout(baseMs: number): number {
    const allowanceMs = this.answers.getQueueAllowanceMs(this.roundTripMs, this.activeTimeMs);
    return Math.round(baseMs * this.timeoutFactor + 2 * this.roundTripMs + allowanceMs);
  }

  private get isStopped(): boolean {
    return this.abortController.signal.aborted;
  }

  /** Follows the epochs of the first of `targets` that answers, and returns its index. */
  private async findResponsiveTarget(targets: readonly LinkTarget[]): Promise<number | undefined> {
    const timeoutMs = this.scaleTimeout(connectTimeoutMs);
    const { winnerIndex, failures } = await raceLinks(this.context, targets, timeoutMs, this.abortController.signal);
    const hasTimeout = [...failures.values()].some((cause) => cause instanceof TimeoutError);
    if (winnerIndex === undefined && hasTimeout) this.increaseTimeouts();
    for (const [address, cause] of failures) this.reportFailure(cause, address, undefined);
    return winnerIndex;
  }

  /** Returns the next of `candidates` above the index `after`, or after several timeouts the next that answers. */
  private async chooseValidator(candidates: readonly ValidatorInfo[], after: number): Promise<ValidatorInfo> {
    const ordered = [
      ...candidates.filter(({ index }) => index > after),
      ...candidates.filter(({ index }) => index <= after),
    ];
    if (this.connectTimeoutCount < maxSequentialTimeoutCount) return ordered[0] as ValidatorInfo;
    this.connectTimeoutCount = 0;
    const targets = ordered.map(({ addresses, consensusKey }) => ({ address: addresses.client, consensusKey }));
    return ordered[(await this.findResponsiveTarget(targets)) ?? 0] as ValidatorInfo;
  }

  /** Returns for how many milliseconds the validator served. */
  private async useValidator(validator: ValidatorInfo): Promise<number> {
    if (this.isStopped) return 0;
    const link: ValidatorLink = new ValidatorLink(this.context, (message) => this.handleMessage(link, message), true);
    this.attemptedLink = link;
    this.haltEndTimeMs = undefined;
    this.moveTimeMs = performance.now();
    this.validator = validator;
    try {
      await link.open(validator.addresses.client, validator.consensusKey, this.scaleTimeout(connectTimeoutMs));
      const loginStartMs = this.activeTimeMs;
      await link.logIn(this.scaleTimeout(connectTimeoutMs));
      if (link.isClosed || this.head.height === 0n) throw new Error("no result was certified");
      this.roundTripMs = this.activeTimeMs - loginStartMs;
      if (this.connectedAtMs > 0) this.lagMonitor.onMove(Number(this.head.timeMs), performance.now());
      this.connectedAtMs = performance.now();
      this.probeTimeMs = this.delayStartMs = undefined;
      this.answers = new AnswerMonitor();
      this.connectTimeoutCount = 0;
      this.link = link;
      this.handler.onReady();
    } catch (error) {
      link.close(toError(error));
    }
    const cause = await link.closed;
    const servedMs = this.link === undefined ? 0 : performance.now() - this.connectedAtMs;
    if (this.link !== undefined && link.height > this.linkLossHeight) this.linkLossHeight = link.height;
    if (this.link !== undefined) this.linkLossTimeMs = this.activeTimeMs;
    else if (cause instanceof TimeoutError) ++this.connectTimeoutCount;
    this.link = undefined;
    if (cause instanceof TimeoutError) this.increaseTimeouts();
    this.reportFailure(cause, validator.addresses.client, validator.index);
    return servedMs;
  }

  private increaseTimeouts(): void {
    this.timeoutFactor = Math.min(2 * this.timeoutFactor, maxTimeoutFactor);
  }

  private reportFailure(cause: Error, address: string, validator: number | undefined): void {
    if (this.isStopped) return;
    this.handler.onFailure(new Error(`${address}: ${cause.message}`, { cause }), validator);
  }

  private handleMessage(link: ValidatorLink, message: ValidatorMessage): void {
    this.lastFrameTimeMs = this.activeTimeMs;
    // Schedules and markets come often, and would suppress the status requests that advance the head.
    if (message.kind !== "leaderSchedule" && message.kind !== "provenMarkets") this.lastReplyTimeMs = this.activeTimeMs;
    try {
      if (message.kind === "status") this.handleStatus(link, message);
      if (message.kind === "provenUpdates" || message.kind === "provenHeartbeats") {
        this.addCertificate(message.certificate, true);
        this.checkPushedHead(link, message.kind === "provenUpdates" ? idleProbeDelayMs : idleAgeSampleIntervalMs);
      }
    } catch (error) {
      if (!(error instanceof UnknownEpochError)) throw error;
    }
    this.handler.onMessage(message);
  }

  private handleStatus(link: ValidatorLink, status: MessageOf<"status">): void {
    this.probeTimeMs = undefined;
    this.statusEpoch = status.epoch;
    try {
      if (status.certificate !== undefined) {
        this.addCertificate(status.certificate, false);
        if (link.statusRequestTimeMs !== undefined)
          this.head.addAgeSample(status.certificate.header, status.ageMs, link.statusRequestTimeMs);
      }
    } finally {
      const nowMs = performance.now();
      this.head.addStatus(status.height, status.ageMs, nowMs);
      this.updateHaltEndTime(status, nowMs);
      if (!this.isSynchronized) this.updateSynchronization(link);
      // The validator may be cut off from a chain that goes on.
      const isExcused = this.answers.hasPreconfirmationSince(this.activeTimeMs - stallAgeMs);
      const timeoutMs = progressTimeoutMs + (isExcused ? maxExcusedStallMs : 0);
      const waitMs = nowMs - Math.max(this.head.verifiedAtMs, this.connectedAtMs, this.transferAtMs);
      if (waitMs > timeoutMs) {
        this.stallHeight = this.head.height;
        if (nowMs >= (this.haltEndTimeMs ?? 0))
          this.link?.close(new Error(`no result above height ${this.head.height} for ${timeoutMs} ms`));
      } else if (this.head.isAgeOverstated && nowMs - this.connectedAtMs > this.scaleTimeout(stallAgeMs)) {
        this.link?.close(new TimeoutError(`it gives an age of ${status.ageMs} ms for a new block`));
      }
    }
    this.checkLag(link);
  }

  private updateHaltEndTime({ isQuorumLost, state }: MessageOf<"status">, nowMs: number): void {
    const jitter = 0.5 + Math.random();
    const isQuiet = this.head.verifiedAtMs < Math.max(this.moveTimeMs, nowMs - minHaltQuietMs);
    if (this.haltEndTimeMs === undefined) {
      if (isQuorumLost && isQuiet) this.haltEndTimeMs = nowMs + jitter * haltMoveIntervalMs;
    } else if (state === "live" && !this.isStalled && !(isQuorumLost && isQuiet)) {
      this.haltEndTimeMs = undefined;
      this.recoveryEndTimeMs = nowMs + jitter * haltRecoveryDurationMs;
    } else if (!isQuorumLost && this.haltEndTimeMs > nowMs + 1.5 * haltRecoveryTimeoutMs) {
      this.haltEndTimeMs = nowMs + jitter * haltRecoveryTimeoutMs;
    }
  }

  private checkPushedHead(link: ValidatorLink, ageSampleIntervalMs: number): void {
    const ageMs = this.head.getAgeMs(performance.now());
    const intervalMs = ageMs > maxUnsampledAgeMs ? minAgeSampleIntervalMs : ageSampleIntervalMs;
    if (this.head.extrapolationMs >= intervalMs && !link.awaitsStatus)
      link.sendMessage({ kind: "statusRequest", knownHeight: 0n });
    this.checkLag(link);
  }

  private checkLag(link: ValidatorLink): void {
    const { height, timeMs } = this.head;
    const nowMs = performance.now();
    const ageMs = this.head.getAgeMs(nowMs);
    // It backs off from the second timeout, since a client that is itself too slow sees a lag at every validator.
    this.lagMonitor.confirmationDelayMs = 0.3 * connectTimeoutMs * Math.max(2, this.timeoutFactor);
    if (height === 0n || !this.lagMonitor.detectLag(Number(timeMs), ageMs, nowMs)) return;
    if (this.head.isStalled) this.stallHeight = height;
    link.close(
      new TimeoutError(
        `it shows no recent block: height ${height} is too old by the client's clock, and has the age ${ageMs} ms`,
      ),
    );
  }

  private updateSynchronization(link: ValidatorLink): void {
    if (link.isStalled && this.validator !== undefined) this.stalledValidators.add(this.validator.index);
    this.isHaltSuspected = this.context.verifier.getCommittee().exceedsThirds(this.stalledValidators, 1);
    this.isSynchronized = this.head.isFinalAfter(this.startTimeMs);
  }

  private addCertificate(certificate: ResultCertificate, isPushed: boolean): void {
    const receivedAtMs = performance.now();
    if (certificate.header.height <= this.head.height) return;
    this.context.verifier.verifyCertificate(certificate);
    this.head.addVerifiedHeader(certificate.header, receivedAtMs, isPushed);
    // A block that was in flight during a halt would set an estimate that the next pause exceeds.
    if (receivedAtMs >= (this.haltEndTimeMs ?? 0))
      this.lagMonitor.onResult(Number(certificate.header.timeMs), receivedAtMs);
  }

  private handleTick(): void {
    this.activeTimeMs += tickMs;
    this.timeoutFactor = Math.max(1, this.timeoutFactor * 0.5 ** (tickMs / timeoutFactorHalfLifeMs));
    if (this.link?.isReceiving === true || this.handler.isWitnessSending()) this.restartTimeouts();
    if (this.link !== undefined) this.checkLink(this.link);
    this.handler.onTick();
  }

  private restartTimeouts(): void {
    if (this.probeTimeMs !== undefined) this.probeTimeMs = this.activeTimeMs;
    this.delayStartMs = undefined;
    this.answers.onSharedSilence(this.activeTimeMs);
    this.transferAtMs = performance.now();
  }

  private checkLink(link: ValidatorLink): void {
    const checkTimeout = (startMs: number | undefined, baseMs: number, expected: string) => {
      const timeoutMs = this.scaleTimeout(baseMs);
      if (startMs === undefined || this.activeTimeMs - startMs <= timeoutMs) return;
      link.close(new TimeoutError(`no ${expected} within ${timeoutMs} ms`));
    };
    const checkStreak = (streakMs: number, baseMs: number, cause: string) => {
      if (streakMs >= this.scaleTimeout(baseMs)) link.close(new TimeoutError(`${cause} for ${streakMs} ms`));
    };
    const unconfirmedTimeMs = this.handler.getOldestUnconfirmedTimeMs();
    // A direct client has its connections already, so its moves cost no handshake.
    const isRecovering = performance.now() < this.recoveryEndTimeMs && !this.handler.usesDirectPath();
    const isUrgent = this.handler.hasUnresolvedOrders() && !this.isHalted && !isRecovering;
    if (this.probeTimeMs !== undefined) {
      const baseMs = isUrgent && !this.answers.isOverloadedAt(this.probeTimeMs) ? probeTimeoutMs : connectTimeoutMs;
      // No validator is better while all are silent.
      const isSilenceShared =
        this.handler.usesDirectPath() &&
        this.responsiveValidators.size === 0 &&
        this.probeTimeMs < this.lastReplyTimeMs + connectTimeoutMs;
      if (isSilenceShared && this.activeTimeMs - this.probeTimeMs > this.scaleTimeout(baseMs)) {
        this.probeTimeMs = this.activeTimeMs;
        this.answers.onSharedSilence(this.activeTimeMs);
        this.handler.probeLeaders();
      }
      checkTimeout(this.probeTimeMs, baseMs, "status");
    }
    if (unconfirmedTimeMs !== undefined && !this.isHalted) {
      const startMs = this.answers.getConfirmationStartMs(unconfirmedTimeMs);
      checkTimeout(startMs, confirmationTimeoutMs, "pre-confirmation or refusal");
    }
    this.delayStartMs = link.replyDelayMs > maxResultLagMs ? (this.delayStartMs ?? this.activeTimeMs) : undefined;
    checkTimeout(this.delayStartMs, progressTimeoutMs, "timely status");
    // The validator chooses when it sends, so the ticks drive this check too. Results queue behind a long reply.
    if (performance.now() - this.transferAtMs > stallAgeMs) this.checkLag(link);
    if (!this.isHalted) checkStreak(this.answers.refusalStreakMs, maxRefusalStreakMs, "every order was refused");
    checkStreak(this.answers.dropStreakMs, maxDropStreakMs, "orders kept being dropped");
    if (this.probeTimeMs !== undefined) return;

    const maxHeadAgeMs =
      isUrgent || this.head.isAgeOverstated || this.lagMonitor.isConfirming(performance.now())
        ? unresolvedProbeDelayMs
        : idleProbeDelayMs;
    const delayMs = unconfirmedTimeMs === undefined ? maxHeadAgeMs : unconfirmedProbeDelayMs;
    const quietMs = this.activeTimeMs - Math.max(this.lastReplyTimeMs, unconfirmedTimeMs ?? 0);
    const isHeadOld = performance.now() - this.head.shownAtMs > maxHeadAgeMs || this.delayStartMs !== undefined;
    if (quietMs < delayMs && !isHeadOld) return;
    this.probeTimeMs = this.activeTimeMs;
    this.responsiveValidators.clear();
    // Several validators can fail together, so a move should know which still answer.
    const isSilent = this.activeTimeMs - this.lastFrameTimeMs >= this.context.verifier.genesis.blockIntervalMs;
    if (isSilent && this.handler.hasUnresolvedOrders() && !this.head.isStalled) this.handler.probeLeaders();
    link.sendMessage({ kind: "statusRequest", knownHeight: this.head.height });
  }
}
