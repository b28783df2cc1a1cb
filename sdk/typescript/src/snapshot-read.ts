// One read of an account or of the markets. It asks one validator for a proof, and more in later rounds. Nothing proves
// that an account is not registered, so more than a third of stake must say so. See journal/decisions/heartbeats.md.
import { sleep } from "#platform";

import type { CertificateRelay } from "./certificate-relay.js";
import { maxExpiryBlocks } from "./chain-head.js";
import type { ChainVerifier } from "./chain-verifier.js";
import { toError, UnknownEpochError, VerificationError } from "./errors.js";
import type { MessageOf, ProvenAccount } from "./schema/messages.js";
import { heartbeatPeriodMs, isHeartbeatSuperseded } from "./schema/trading.js";
import type { AccountSnapshot, MarketsSnapshot } from "./schema/trading.js";
import type { Session } from "./session.js";
import type { ValidatorLink } from "./validator-link.js";
import type { WitnessLinks } from "./witness-links.js";

const requestTimeoutMs = 1000;
const retryDelayMs = 20;
// More validators are asked once a handshake or a reply has taken this long. For replies it doubles with each round,
// up to `maxBackoffExponent` times.
const hedgeDelayMs = 100;
const maxBackoffExponent = 3;
// In a stall, a read accepts an earlier state after the first delay, and relays certificates after the second.
const earlierStateDelayMs = 1000;
const relayDelayMs = 1500;

export type ReadAnswer = { snapshot: AccountSnapshot | MarketsSnapshot } | { reason: string };

/** Each detail of the account includes the ones before it. */
export type ReadSubject = "markets" | "summary" | "openOrders" | "usedIds";

/** What all the reads of one client share. */
export interface ReadContext {
  readonly verifier: ChainVerifier;
  readonly account: Uint8Array;
  readonly session: Session;
  readonly witnesses: WitnessLinks;
  /** It gave the last proof, and is asked first, so a faulty or silent validator delays only one read. */
  lastProver: { readonly primary: number | undefined; readonly validator: number } | undefined;
  lastReadHeight: bigint;
  lastAccountHeight: bigint;
  /** The `minHeight` of the first read. An earlier heartbeat could hide an update from before the client connected. */
  firstReadHeight: bigint | undefined;
  readonly relay: CertificateRelay;
  /** The height of the account's latest known update. */
  getUpdateHeight(): bigint;
  onForgery(cause: Error, validator: number): void;
}

export class SnapshotRead {
  isOverQuota = false;
  /** For how long replies have been arriving. */
  transferMs = 0;
  private answer: ReadAnswer | undefined;
  private endRound = () => {};
  private roundCount = 0;
  private readonly startTimeMs = performance.now();
  /** Those that owe a reply, of any round. */
  private readonly askedValidators = new Set<number>();
  /** They have called the account unknown. */
  private readonly denyingValidators = new Set<number>();
  /** A heartbeat must be at or above this height, and the newest as of the block time `headTimeMs`. */
  private readonly minProofHeight: bigint;
  private readonly headTimeMs: bigint;
  /** Outside a stall, the read awaits a heartbeat at or above it. */
  private readonly minHeartbeatHeight: bigint;
  /** Set once, if the read awaits the next heartbeat. No round starts sooner. */
  private heartbeatDueTimeMs: number | undefined;

  /** The chain had reached `minHeight` when the read began. */
  constructor(
    private readonly context: ReadContext,
    private readonly subject: ReadSubject,
    readonly minHeight: bigint,
  ) {
    const updateHeight = context.getUpdateHeight();
    this.minProofHeight = updateHeight > context.lastAccountHeight ? updateHeight : context.lastAccountHeight;
    this.headTimeMs = context.session.head.timeMs;
    const firstReadHeight = (context.firstReadHeight ??= minHeight);
    this.minHeartbeatHeight = context.lastReadHeight > firstReadHeight ? context.lastReadHeight : firstReadHeight;
  }

  /** Returns the answer once it is proven. Call it again until then. */
  async runRound(): Promise<ReadAnswer | undefined> {
    if (this.answer !== undefined || performance.now() < (this.heartbeatDueTimeMs ?? 0)) return this.answer;
    const targets = this.chooseTargets();
    if (targets.length === 0) return undefined;
    const waitMs = this.scaleDelay(hedgeDelayMs * 2 ** Math.min(this.roundCount++, maxBackoffExponent));
    let deadlineMs = performance.now() + waitMs;
    const ended = new Promise<void>((resolve) => (this.endRound = resolve));
    const { endRound } = this;
    const requests = targets.map(({ validator, link }) => this.askValidator(validator, link));
    const timer = setInterval(() => {
      // On a slow link, a second copy would delay the first.
      if (targets.some(({ link }) => link.isReceiving)) {
        this.transferMs += retryDelayMs;
        deadlineMs = Math.max(deadlineMs, performance.now() + hedgeDelayMs);
      }
      if (performance.now() >= deadlineMs) endRound();
    }, retryDelayMs);
    await Promise.race([ended, Promise.all([...requests, sleep(retryDelayMs)])]);
    clearInterval(timer);
    return this.answer;
  }

  /** The rounds ask 1, 3, 7, ... validators. One that is connecting counts for a while. */
  private chooseTargets() {
    const { session, witnesses, lastProver } = this.context;
    const awaitsHandshakes = performance.now() - this.startTimeMs < 2 * this.scaleDelay(hedgeDelayMs);
    const primary = session.validator?.index;
    const first = lastProver !== undefined && lastProver.primary === primary ? lastProver.validator : primary;
    let remainingCount = 2 ** (this.roundCount + 1) - 1;
    const targets = [];
    for (const info of witnesses.rankValidators(new Set([first]))) {
      const validator = info.index;
      if (remainingCount === 0) break;
      if (this.askedValidators.has(validator)) continue;
      const { link, isLoggedIn } =
        validator === primary && session.link !== undefined
          ? { link: session.link, isLoggedIn: true }
          : witnesses.getWitness(info, session.scaleTimeout(requestTimeoutMs));
      if (link.isClosed) continue;
      if (isLoggedIn) targets.push({ validator, link });
      if (awaitsHandshakes || targets.length > 0) --remainingCount;
    }
    return targets;
  }

  private requestProof(link: ValidatorLink) {
    const { account, session } = this.context;
    const timeoutMs = session.scaleTimeout(requestTimeoutMs);
    const requestId = link.allocateRequestId();
    if (this.subject === "markets")
      return link.requestReply({ kind: "marketsRequest", requestId }, "marketsReply", timeoutMs);
    const request = { requestId, account, minHeight: this.minProofHeight, needsLists: this.subject !== "summary" };
    return link.requestReply({ kind: "accountRequest", ...request }, "accountReply", timeoutMs);
  }

  private async askValidator(validator: number, link: ValidatorLink): Promise<void> {
    const { relay, session } = this.context;
    this.askedValidators.add(validator);
    const validatorHeight = link.height;
    // A failure has closed the link.
    const reply = await this.requestProof(link).catch(() => undefined);
    this.askedValidators.delete(validator);
    if (reply === undefined || this.answer !== undefined) return;
    if (this.hasWaitedInStall(relayDelayMs))
      relay.exchangeCertificates(link, link.height, session.scaleTimeout(requestTimeoutMs));
    try {
      if (reply.kind === "marketsReply") this.setSnapshot(validator, this.verifyMarkets(reply));
      else if (reply.result.kind === "success") this.setSnapshot(validator, this.verifyAccount(reply.result));
      else this.addFailure(validator, link, validatorHeight, reply.result.reason);
    } catch (error) {
      if (error instanceof UnknownEpochError) return;
      // The session reports the failure of its own link.
      if (link !== session.link) this.context.onForgery(toError(error), validator);
      link.close(toError(error));
    }
  }

  /** The validator was at `height` when it was asked. */
  private addFailure(validator: number, link: ValidatorLink, height: bigint, reason: string): void {
    const { session, verifier } = this.context;
    this.isOverQuota ||= reason === "over_quota";
    if (height < this.minHeight) {
      if (!link.awaitsStatus) link.sendMessage({ kind: "statusRequest", knownHeight: session.head.height });
    } else if (reason === "unknown_account") {
      if (!verifier.getCommittee().exceedsThirds(this.denyingValidators.add(validator), 1)) return;
      this.answer = { reason };
      this.endRound();
    }
  }

  private verifyMarkets({ markets }: MessageOf<"marketsReply">): MarketsSnapshot | undefined {
    if (markets === undefined) return undefined;
    const snapshot = this.context.verifier.verifyMarkets(markets);
    return snapshot.height >= this.minHeight || this.acceptsEarlierState(snapshot.height) ? snapshot : undefined;
  }

  private verifyAccount(proven: ProvenAccount): AccountSnapshot | undefined {
    const { verifier, account } = this.context;
    const snapshot = verifier.verifyAccount(account, proven);
    const { height } = snapshot;
    if (height < this.minProofHeight || (proven.pages.length === 0) !== (this.subject === "summary"))
      throw new VerificationError(`the heartbeat of height ${height} does not match the read`);
    if (!this.acceptHeartbeat(height, proven.proofs.at(-1)?.certificate.header.timeMs ?? 0n)) return undefined;
    if (height > this.context.lastAccountHeight) this.context.lastAccountHeight = height;
    return this.subject === "usedIds" ? snapshot : { ...snapshot, usedIdRuns: [] };
  }

  /** Whether the heartbeat is recent enough. If it is not, the read may wait for the next one. */
  private acceptHeartbeat(height: bigint, timeMs: bigint): boolean {
    const { session } = this.context;
    // The validator is behind.
    if (isHeartbeatSuperseded(timeMs, this.headTimeMs)) return this.acceptsEarlierState(height);
    if (height >= this.minHeartbeatHeight) return true;
    if (this.hasWaitedInStall(earlierStateDelayMs)) return height >= this.context.getUpdateHeight();
    if (this.heartbeatDueTimeMs === undefined) {
      const waitMs = Number(timeMs + heartbeatPeriodMs - session.head.timeMs);
      this.heartbeatDueTimeMs = performance.now() + waitMs + hedgeDelayMs;
      this.roundCount = 0;
    }
    return false;
  }

  private setSnapshot(validator: number, snapshot: AccountSnapshot | MarketsSnapshot | undefined): void {
    if (snapshot === undefined) return;
    const { context } = this;
    context.lastProver = { primary: context.session.validator?.index, validator };
    if (snapshot.height > context.lastReadHeight) context.lastReadHeight = snapshot.height;
    this.answer = { snapshot };
    this.endRound();
  }

  /** A halt can leave every reachable validator below the client's height. Its prices must still be recent. */
  private acceptsEarlierState(height: bigint): boolean {
    if (!this.hasWaitedInStall(earlierStateDelayMs) || height + BigInt(maxExpiryBlocks) < this.minHeight) return false;
    if (this.subject === "markets") return height >= this.context.lastReadHeight;
    // The client must know of the account's latest update.
    const { link, linkLossHeight, head } = this.context.session;
    return (link !== undefined || linkLossHeight >= head.height) && height >= this.context.getUpdateHeight();
  }

  /** In a stall the session's backoff comes from silent validators, which a read must pass quickly. */
  private scaleDelay(delayMs: number): number {
    const { session } = this.context;
    return session.isStalled ? delayMs + session.scaleTimeout(0) : session.scaleTimeout(delayMs);
  }

  private hasWaitedInStall(delayMs: number): boolean {
    return this.context.session.isStalled && performance.now() - this.startTimeMs >= delayMs;
  }
}
