// Runs the trader's protocol for one account: sends signed orders, verifies every answer, closes gaps and proves drops.
import { sleep } from "#platform";

import { equalBytes } from "@noble/curves/utils.js";

import { BundleQueue } from "./bundle-queue.js";
import { BundleSigner } from "./bundle-signer.js";
import { maxExpiryBlocks, stallAgeMs } from "./chain-head.js";
import { DropProver } from "./drop-prover.js";
import { toError, UnknownEpochError, UnsupportedVersionError, VerificationError } from "./errors.js";
import { MarketsMonitor } from "./markets-monitor.js";
import { OrderSender } from "./order-sender.js";
import type { PromisePath } from "./order-sender.js";
import { OrderTracker } from "./order-tracker.js";
import { ProgressChecker } from "./progress-checker.js";
import { RefusalSearch } from "./refusal-search.js";
import type { ResultCertificate } from "./schema/chain.js";
import type { MessageOf, Preconfirmation, ProvenMarkets, ProvenUpdates, ValidatorMessage } from "./schema/messages.js";
import type { AccountUpdate, MarketsSnapshot } from "./schema/trading.js";
import { Session } from "./session.js";
import type { SessionHandler } from "./session.js";
import { UpdateChecker } from "./update-checker.js";
import { notAuthorizedReason } from "./validator-link.js";
import type { LinkContext, ValidatorLink } from "./validator-link.js";
import { WitnessLinks } from "./witness-links.js";

const requestTimeoutMs = 1000;
// Validators push the markets at most 100 ms after a change.
const marketsPushTimeoutMs = 500;
const retryDelayMs = 50;
const maxEmptyReplyCount = 10;
const maxBusyReplyCount = 5;
// A validator that is busy may be searching hours of updates. A faulty one can claim so for this long.
const maxBusyDurationMs = 300_000;
// A validator that answers with short pages could keep the client behind for ever.
const fullPageBlockCount = 32;
const maxShortPageCount = 4;
const leaderMessageKinds: readonly ValidatorMessage["kind"][] = [
  "preconfirmation",
  "promiseDeclined",
  "openRound",
  "leaderSchedule",
];

export interface AccountListener {
  onUpdate(update: AccountUpdate): void;
  onMarkets(snapshot: MarketsSnapshot): void;
  onFailure(cause: Error, validator: number | undefined): void;
  /** The account's updates can never be read again. */
  onFatalError(reason: string): void;
  onTick(): void;
}

export class AccountClient implements SessionHandler {
  hasMissedUpdates = false;
  readonly session: Session;
  readonly queue: BundleQueue;
  readonly tracker: OrderTracker;
  readonly witnesses: WitnessLinks;
  readonly progressChecker: ProgressChecker;
  private readonly sender: OrderSender;
  private readonly dropProver: DropProver;
  private readonly updateChecker: UpdateChecker;
  private readonly refusalSearch: RefusalSearch;
  private readonly marketsMonitor = new MarketsMonitor();
  private readonly refusingValidators = new Set<number>();
  private readonly validatorsWithoutUpdates = new Set<number>();
  private firstBusyTimeMs: number | undefined;
  private hasDeliveredHeight: boolean;
  private updateHeight = 0n;
  private mayMissUpdates = false;
  private isFetchingUpdates = false;
  private isProvingDrop = false;
  private hasMarketsSubscription = false;
  private marketParameters: ProvenMarkets["parameters"] = [];
  private marketsHeight = 0n;

  constructor(
    private readonly context: LinkContext,
    private readonly resumeAfter: bigint | undefined,
    promisePath: PromisePath,
    private readonly listener: AccountListener,
  ) {
    this.session = new Session(context, this);
    this.tracker = new OrderTracker(resumeAfter ?? 0n, (state, bundle) =>
      state === "saved"
        ? this.session.answers.onSaved(bundle.state !== "sent" && bundle.state !== "refused")
        : this.session.answers.onDrop(bundle.sendTimeMs, this.session.activeTimeMs),
    );
    const { stream } = this.tracker;
    this.queue = new BundleQueue(new BundleSigner(context, this.session, stream), stream, {
      getNextPacketTimeMs: () => (this.session.canSign ? this.sender.nextPacketTimeMs : Infinity),
      countPendingOrders: () => this.tracker.countPendingOrders(),
      sendBundles: (bundles) => {
        for (const bundle of bundles) this.tracker.addBundle(bundle, this.session.activeTimeMs);
        this.sender.sendBundles(bundles);
      },
    });
    this.hasDeliveredHeight = resumeAfter !== undefined;
    this.witnesses = new WitnessLinks(context);
    this.progressChecker = new ProgressChecker(this.session, this.witnesses);
    this.dropProver = new DropProver(context, this.witnesses, (cause, validator) =>
      listener.onFailure(cause, validator),
    );
    this.updateChecker = new UpdateChecker(
      context.verifier,
      context.signer.accountId,
      this.session,
      this.tracker,
      this.witnesses,
      this.dropProver,
    );
    this.refusalSearch = new RefusalSearch(context, this.witnesses, (proven) => this.handleUpdates(proven));
    this.sender = new OrderSender(context, this.session, this.tracker, promisePath, {
      onMessage: (message, leader) => {
        this.session.onLeaderReply(leader);
        if (leaderMessageKinds.includes(message.kind)) this.onMessage(message, leader);
      },
      onClose: (cause, leader) => {
        if (cause instanceof VerificationError) listener.onFailure(cause, leader);
      },
    });
  }

  stop(reason: string): void {
    this.session.stop();
    this.sender.close();
    this.witnesses.close();
    this.queue.discardOrders(reason);
    this.tracker.abandonOrders(reason);
  }

  getUpdateHeight(): bigint {
    this.raiseUpdateHeight(this.tracker.knownUpdateHeight);
    return this.updateHeight;
  }

  subscribeToMarkets(): void {
    if (!this.hasMarketsSubscription) this.session.link?.sendMessage({ kind: "marketsSubscription" });
    this.hasMarketsSubscription = true;
  }

  onReady(): void {
    this.updateChecker.onReady();
    this.marketsMonitor.resetDeadline();
    if (this.hasMarketsSubscription) this.session.link?.sendMessage({ kind: "marketsSubscription" });
    this.sender.resendBundles();
    this.queue.scheduleSigning();
  }

  onMessage(message: ValidatorMessage, validator = this.session.validator?.index): void {
    if (validator !== undefined) this.sender.handleMessage(message, validator);
    try {
      if (message.kind === "loginReply") this.handleLogin(message);
      if (message.kind === "preconfirmation" && validator !== undefined) this.handlePreconfirmation(message, validator);
      if (message.kind === "openRound" && validator !== undefined) this.tracker.addOpenRound(validator, message);
      if (message.kind === "provenUpdates") this.handleUpdates(message);
      if (message.kind === "provenMarkets") this.handleMarkets(message);
      // Those before the login's reply belong to no link yet.
      if (message.kind === "provenHeartbeats" && this.session.link !== undefined)
        this.raiseUpdateHeight(this.updateChecker.addHeartbeats(message));
      if ((message.kind === "provenUpdates" || message.kind === "provenHeartbeats") && this.session.link !== undefined)
        this.updateChecker.checkPush(message.certificate.header.timeMs);
      if (message.kind === "status" && this.session.link !== undefined) this.updateChecker.checkStatus(message);
      if ((message.kind === "provenHeartbeats" || message.kind === "status") && message.certificate !== undefined)
        this.checkMarkets(message.certificate);
      if (message.kind === "refusals") this.handleRefusals(message);
    } catch (error) {
      if (!(error instanceof UnknownEpochError)) throw error;
      this.mayMissUpdates = true;
    }
  }

  onFailure(cause: Error, validator: number | undefined): void {
    this.listener.onFailure(cause, validator);
    if (cause.cause instanceof UnsupportedVersionError) this.listener.onFatalError(cause.cause.message);
  }

  onTick(): void {
    const { link, head } = this.session;
    if (link !== undefined && !this.isFetchingUpdates && (this.mayMissUpdates || this.tracker.hasGap)) {
      void this.fetchUpdates(link);
    }
    // A direct client wants the sooner answer. In a stall no heartbeat comes. One that is two periods late was
    // withheld, and the next validator may withhold it too.
    const needsStatements =
      this.tracker.hasOrderExpiredAt(head.height - BigInt(maxExpiryBlocks)) ||
      !this.updateChecker.heartbeats.isRegistered ||
      this.sender.isDirect ||
      (this.session.isStalled && performance.now() - head.verifiedAtMs > stallAgeMs);
    if (needsStatements && !this.isProvingDrop && !this.tracker.hasGap && this.tracker.hasOrderExpiredAt(head.height))
      void this.proveDrop();
    if (link !== undefined) this.updateChecker.onTick();
    this.searchForRefusals();
    if (this.hasUnresolvedOrders() && !this.session.isHalted) this.progressChecker.onTick();
    this.sender.onTick();
    this.queue.scheduleSigning();
    this.listener.onTick();
  }

  hasUnresolvedOrders(): boolean {
    return this.tracker.unresolvedCount > 0;
  }

  isWitnessSending(): boolean {
    return this.witnesses.isReceiving;
  }

  probeLeaders(): void {
    this.sender.probeLeaders();
  }

  usesDirectPath(): boolean {
    return this.sender.isDirect;
  }

  getOldestUnconfirmedTimeMs(): number | undefined {
    return this.tracker.getOldestUnconfirmedTimeMs();
  }

  private raiseUpdateHeight(height: bigint): void {
    if (height > this.updateHeight) this.updateHeight = height;
  }

  private handleLogin({ results: [result] }: MessageOf<"loginReply">): void {
    const { validator, head } = this.session;
    if (validator === undefined || head.height === 0n) throw new Error("no result was certified before the login");
    if (result?.isAuthorized !== true) {
      // A validator also ends the login of a key whose lifetime has changed, so only a new login shows a refusal.
      if (this.session.link !== undefined) throw new Error("the validator ended the login");
      if (this.session.isValidatorCurrent) this.refusingValidators.add(validator.index);
      if (this.context.verifier.getCommittee().exceedsThirds(this.refusingValidators, 1))
        this.listener.onFatalError(notAuthorizedReason);
      throw new Error(notAuthorizedReason);
    }
    this.refusingValidators.clear();
    // An order that executed at or below the delivered height would be taken for dropped.
    if (head.height < (this.resumeAfter ?? 0n)) throw new Error(`height ${head.height} is below resumeAfter`);
    if (!this.hasDeliveredHeight) this.tracker.deliveredHeight = head.height;
    this.hasDeliveredHeight = true;
    this.raiseUpdateHeight(result.updateHeightBound < head.height ? result.updateHeightBound : head.height);
    this.mayMissUpdates ||= result.updateHeightBound > this.tracker.deliveredHeight;
  }

  private handlePreconfirmation(evidence: Preconfirmation, sender: number): void {
    const { epoch, round } = evidence.promise;
    const { verifier } = this.context;
    if (epoch === verifier.latestEpoch && verifier.getCommittee().getLeader(round).index === sender)
      this.tracker.extendCoverage(evidence);
    const awaited = evidence.orders.flatMap((fingerprint) => this.tracker.findAwaitingBundle(fingerprint) ?? []);
    // Another promise of a sequenced bundle is no news, and is not worth a signature check.
    if (awaited[0] === undefined) return;
    const answer = { leader: verifier.verifyPreconfirmation(evidence), evidence };
    const sendTimeMs = this.tracker.getSendTimeMs(awaited[0]);
    if (this.sender.isDirect && sendTimeMs !== undefined)
      this.session.answers.addLatencySample(sendTimeMs, this.session.activeTimeMs);
    for (const bundle of awaited) this.tracker.addPromise(bundle, answer, sender);
    this.session.answers.onPreconfirmation(this.session.activeTimeMs);
  }

  private handleRefusals({ orders }: MessageOf<"refusals">): void {
    for (const { orderId, reason } of orders) {
      if (!this.tracker.addRefusal(orderId, reason)) continue;
      this.session.answers.onRefusal(this.session.activeTimeMs);
      this.queue.onRefusal(reason);
    }
  }

  private handleUpdates(proven: ProvenUpdates): void {
    if (!this.hasDeliveredHeight) throw new Error("an update came before the login");
    this.context.verifier.verifyUpdates(proven);
    for (const update of proven.updates) {
      if (!equalBytes(update.account, this.context.signer.accountId)) continue;
      this.raiseUpdateHeight(update.height);
      if (update.isRegistered) this.updateChecker.markRegistered(update.previousHeight || update.height);
      if (this.tracker.addUpdate(update, proven.certificate.header.timeMs)) this.listener.onUpdate(update);
    }
  }

  private handleMarkets(proven: ProvenMarkets): void {
    if (!this.hasMarketsSubscription) return;
    // The parameters come only when they have changed, so they are kept even if this message cannot be verified.
    if (proven.parameters.length > 0) this.marketParameters = proven.parameters;
    const snapshot = this.context.verifier.verifyMarkets({ ...proven, parameters: this.marketParameters });
    this.marketsMonitor.onPush(proven.certificate.header);
    if (snapshot.height <= this.marketsHeight) return;
    this.marketsHeight = snapshot.height;
    this.listener.onMarkets(snapshot);
  }

  private checkMarkets(certificate: ResultCertificate): void {
    if (!this.hasMarketsSubscription || this.session.link === undefined) return;
    // The session verifies only the certificates that raise the head.
    this.context.verifier.verifyCertificate(certificate);
    const { header } = certificate;
    const timeoutMs = this.session.scaleTimeout(marketsPushTimeoutMs);
    if (this.marketsMonitor.detectWithholding(header, timeoutMs, performance.now()))
      throw new Error(`it has withheld the markets up to height ${header.height}`);
  }

  /** Requests updates until a reply adds none and no gap remains. A validator that cannot close the gap is left. */
  private async fetchUpdates(link: ValidatorLink): Promise<void> {
    this.isFetchingUpdates = true;
    this.mayMissUpdates = false;
    try {
      for (let emptyReplyCount = 0, shortPageCount = 0, busyReplyCount = 0; ;) {
        const after = this.tracker.deliveredHeight;
        const request = { kind: "updatesRequest", account: this.context.signer.accountId, after } as const;
        const reply = await link.requestReply(request, "updatesReply", this.session.scaleTimeout(requestTimeoutMs));
        if (reply.failure === "over_quota") {
          this.firstBusyTimeMs ??= this.session.activeTimeMs;
          if (this.session.activeTimeMs - this.firstBusyTimeMs < maxBusyDurationMs)
            this.validatorsWithoutUpdates.clear();
          if (++busyReplyCount === maxBusyReplyCount) throw new Error("the validator is too busy to read updates");
          await sleep(retryDelayMs);
          continue;
        }
        for (const proven of reply.blocks) this.handleUpdates(proven);
        if (reply.blocks.length > 0 && this.tracker.deliveredHeight > after) {
          this.resetUpdateFailures();
          const isShort = reply.blocks.length < fullPageBlockCount && this.tracker.hasGap;
          if (isShort && ++shortPageCount === maxShortPageCount) throw new Error("the pages of updates are short");
          continue;
        }
        if (!this.tracker.hasGap && reply.failure !== "unavailable") break;
        if (++emptyReplyCount === maxEmptyReplyCount) this.reportMissingUpdates(after);
        await sleep(retryDelayMs);
      }
      this.resetUpdateFailures();
    } catch (error) {
      this.mayMissUpdates = true;
      link.close(toError(error));
    }
    this.isFetchingUpdates = false;
  }

  private resetUpdateFailures(): void {
    this.validatorsWithoutUpdates.clear();
    this.firstBusyTimeMs = undefined;
  }

  private reportMissingUpdates(after: bigint): never {
    const reason = `the updates above height ${after} are not served, and may have been pruned`;
    const { validator, head } = this.session;
    // During a halt, validators also fail reads of an account whose latest update is executed but not yet certified.
    if (validator === undefined || head.isStalled) throw new Error(reason);
    // Validators prune at different heights, so the rotation must have passed every one.
    const hasAskedAll = this.validatorsWithoutUpdates.has(validator.index);
    this.validatorsWithoutUpdates.add(validator.index);
    if (hasAskedAll && this.context.verifier.getCommittee().exceedsThirds(this.validatorsWithoutUpdates, 2)) {
      this.hasMissedUpdates = true;
      this.listener.onFatalError(reason);
    }
    throw new Error(reason);
  }

  private searchForRefusals(): void {
    const { unsearchedExpiryHeight, deliveredHeight } = this.tracker;
    if (unsearchedExpiryHeight === undefined) return;
    const timeoutMs = this.session.scaleTimeout(requestTimeoutMs);
    if (this.refusalSearch.pollSearch(unsearchedExpiryHeight, deliveredHeight, timeoutMs))
      this.tracker.endRefusalSearch();
  }

  private async proveDrop(): Promise<void> {
    this.isProvingDrop = true;
    const { height } = this.session.head;
    const timeoutMs = this.session.scaleTimeout(requestTimeoutMs);
    const proof = await this.dropProver.proveLatestUpdate(height, this.tracker.deliveredHeight, timeoutMs);
    if (proof === undefined) await sleep(retryDelayMs);
    else this.updateChecker.addDropProof(height, proof.updateHeight);
    this.isProvingDrop = false;
  }
}
