// One read of an account or of the markets. It asks one validator for a proof, and more in later rounds.
//
// No heartbeat covers an unregistered account, used ids or a long list of orders. Such a read goes on until more than a
// third of stake has given the same answer at the same height. Validators answer with the digest of a long snapshot, of
// which one copy is then fetched. See journal/decisions/heartbeats.md.
import { sleep } from "#platform";

import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";

import type { CertificateRelay } from "./certificate-relay.js";
import { maxExpiryBlocks } from "./chain-head.js";
import type { ChainVerifier } from "./chain-verifier.js";
import { decode, encode } from "./codec.js";
import { computeTaggedHash } from "./crypto/hash.js";
import { toError, UnknownEpochError, VerificationError } from "./errors.js";
import type { HeightSample, RequestOffsets } from "./request-offsets.js";
import type { MessageOf } from "./schema/messages.js";
import { AccountSnapshot, heartbeatPeriodMs, isHeartbeatSuperseded } from "./schema/trading.js";
import type { MarketsSnapshot } from "./schema/trading.js";
import type { Session } from "./session.js";
import type { ValidatorLink } from "./validator-link.js";
import type { WitnessLinks } from "./witness-links.js";

const requestTimeoutMs = 1000;
const retryDelayMs = 20;
// More validators are asked once a handshake or a reply has taken this long. For replies it doubles with each round,
// up to `maxBackoffExponent` times.
const hedgeDelayMs = 100;
const maxBackoffExponent = 3;
// In a stall, a read accepts a lower height after the first delay, relays certificates after the second, and returns an
// earlier answer after the third.
const lowerHeightDelayMs = 1000;
const relayDelayMs = 1500;
const earlierSnapshotDelayMs = 2500;

export type ReadAnswer = { snapshot: AccountSnapshot | MarketsSnapshot } | { reason: string };

/** Each detail of the account includes the ones before it. */
export type ReadSubject = "markets" | "summary" | "openOrders" | "usedIds";

/** What all the reads of one client share. */
export interface ReadContext {
  readonly verifier: ChainVerifier;
  readonly account: Uint8Array;
  readonly session: Session;
  readonly witnesses: WitnessLinks;
  readonly offsets: RequestOffsets;
  /** They are asked first, so a faulty or silent validator delays only one read. */
  lastConfirmers: { readonly primary: number | undefined; readonly validators: ReadonlySet<number> } | undefined;
  lastReadHeight: bigint;
  lastAccountHeight: bigint;
  /** The `minHeight` of the first read. An earlier heartbeat could hide an update from before the client connected. */
  firstReadHeight: bigint | undefined;
  readonly relay: CertificateRelay;
  /** They have failed to send a copy. */
  readonly slowHolders: Set<number>;
  /** The last answers about the account, for a halt in which no heartbeat serves and too little stake can confirm another. */
  readonly confirmedEncodings: Map<ReadSubject, { height: bigint; encoding: Uint8Array }>;
  /** The height of the account's latest known update, or `resumeAfter` if that is higher. */
  getUpdateHeight(): bigint;
  onForgery(cause: Error, validator: number): void;
}

interface Votes {
  readonly validators: Set<number>;
  /** They have sent the digest, and have not been asked for the snapshot. The quickest comes first. */
  readonly holders: Map<number, ValidatorLink>;
}

export class SnapshotRead {
  isOverQuota = false;
  /** For how long replies have been arriving. */
  transferMs = 0;
  private answer: ReadAnswer | undefined;
  private endRound = () => {};
  private roundCount = 0;
  private maxReplyHeight = 0n;
  private readonly startTimeMs = performance.now();
  /** Those that owe a reply, of any round. */
  private readonly askedValidators = new Set<number>();
  /** By the digest of the answer. */
  private readonly votes = new Map<string, Votes>();
  /** The latest that each validator has sent. */
  private readonly copies = new Map<number, { digest: string; snapshot: AccountSnapshot }>();
  /** Confirmed, while its snapshot is missing. */
  private confirmedDigest: string | undefined;
  /** A heartbeat must be at or above this height, and the newest as of the block time `headTimeMs`. */
  private minProofHeight: bigint | undefined;
  private readonly headTimeMs: bigint;
  /** Set once, if the read awaits the next heartbeat. No round starts sooner. */
  private heartbeatDueTimeMs: number | undefined;

  /** `minHeight` is that of the markets, or of an answer by votes. */
  constructor(
    private readonly context: ReadContext,
    private readonly subject: ReadSubject,
    readonly minHeight: bigint,
  ) {
    const updateHeight = context.getUpdateHeight();
    if (subject !== "usedIds")
      this.minProofHeight = updateHeight > context.lastAccountHeight ? updateHeight : context.lastAccountHeight;
    this.headTimeMs = context.session.head.timeMs;
    context.firstReadHeight ??= minHeight;
  }

  get hasVotes(): boolean {
    return this.votes.size > 0;
  }

  /** Returns the answer once it is confirmed. Call it again until then. */
  async runRound(): Promise<ReadAnswer | undefined> {
    if (performance.now() < (this.heartbeatDueTimeMs ?? 0)) return undefined;
    if (!this.isConfirmed()) await this.collectVotes();
    await this.fetchCopy();
    return this.answer ?? this.findEarlierAnswer();
  }

  private isConfirmed(): boolean {
    return this.answer !== undefined || this.confirmedDigest !== undefined;
  }

  private async collectVotes(): Promise<void> {
    const { offsets, verifier } = this.context;
    const targets = this.chooseTargets();
    if (targets.length === 0) return;
    const startTimeMs = performance.now();
    const offsetsMs = targets.map(({ offsetMs }) => offsetMs);
    const minOffsetMs = Math.min(...offsetsMs);
    const waitMs = this.scaleDelay(hedgeDelayMs * 2 ** Math.min(this.roundCount++, maxBackoffExponent));
    let deadlineMs = startTimeMs + Math.max(...offsetsMs) - minOffsetMs + waitMs;
    const samples: HeightSample[] = [];
    const ended = new Promise<void>((resolve) => (this.endRound = resolve));
    const { endRound } = this;
    const requests = targets.map(async ({ validator, link, offsetMs }) => {
      const height = await this.askValidator(validator, link, offsetMs - minOffsetMs);
      if (height !== undefined) samples.push({ validator, offsetMs, height });
    });
    const timer = setInterval(() => {
      const nowMs = performance.now();
      const isReceiving = targets.some(({ link }) => link.isReceiving);
      if (isReceiving) this.transferMs += retryDelayMs;
      // The round's other replies get twice as long as its first, so one that never ends cannot hold it.
      if (samples.length === 0 && isReceiving) deadlineMs = Math.max(deadlineMs, 2 * nowMs - startTimeMs);
      if (nowMs >= deadlineMs) endRound();
    }, retryDelayMs);
    await Promise.race([ended, Promise.all([...requests, sleep(retryDelayMs)])]);
    clearInterval(timer);
    if (!this.isConfirmed()) offsets.adjustOffsets(samples, verifier.genesis.blockIntervalMs);
  }

  /**
   * The first round asks as few validators as can answer, and later ones 2, 6, 14, ... more validators. Returns no
   * target while too few links are ready, because replies agree only if they are asked for together.
   */
  private chooseTargets() {
    const { session, witnesses, offsets, lastConfirmers } = this.context;
    const awaitsHandshakes = performance.now() - this.startTimeMs < 2 * this.scaleDelay(hedgeDelayMs);
    let extraCount = 2 ** (this.roundCount + 1) - 2;
    const targets = [];
    const expected = new Set<number>();
    const primary = session.validator?.index;
    const isCurrent = lastConfirmers !== undefined && lastConfirmers.primary === primary;
    const ranked = witnesses.rankValidators(isCurrent ? lastConfirmers.validators : new Set([primary]));
    // Among the last confirmers, the primary needs no further link.
    if (isCurrent && lastConfirmers.validators.has(primary ?? -1))
      ranked.sort((left, right) => Number(right.index === primary) - Number(left.index === primary));
    for (const info of ranked) {
      const validator = info.index;
      if (this.askedValidators.has(validator)) continue;
      if (this.canAnswer(expected) && extraCount-- === 0) break;
      const { link, isLoggedIn } =
        validator === session.validator?.index && session.link !== undefined
          ? { link: session.link, isLoggedIn: true }
          : witnesses.getWitness(info, session.scaleTimeout(requestTimeoutMs));
      if (link.isClosed) continue;
      if (isLoggedIn || awaitsHandshakes) expected.add(validator);
      if (isLoggedIn) targets.push({ validator, link, offsetMs: offsets.getOffsetMs(validator) });
    }
    if (this.canAnswer(new Set(targets.map(({ validator }) => validator)))) return targets;
    // In a stall, any validator that has not voted may still have a proof, or show that the client is not cut off.
    const hasVoted = (validator: number) =>
      [...this.votes.values()].some(({ validators }) => validators.has(validator));
    return this.hasWaitedInStall(lowerHeightDelayMs) ? targets.filter(({ validator }) => !hasVoted(validator)) : [];
  }

  private canAnswer(validators: ReadonlySet<number>): boolean {
    const expectsProof = this.minProofHeight !== undefined && !this.hasVotes;
    return expectsProof ? validators.size > 0 : this.hasHonestValidator(validators);
  }

  private requestSnapshot(link: ValidatorLink) {
    const { account, session } = this.context;
    const timeoutMs = session.scaleTimeout(requestTimeoutMs);
    const requestId = link.allocateRequestId();
    if (this.subject === "markets")
      return link.requestReply({ kind: "marketsRequest", requestId }, "marketsReply", timeoutMs);
    const request = {
      kind: this.subject === "summary" ? "accountSummaryRequest" : "accountRequest",
      requestId,
      account,
    } as const;
    return link.requestReply(
      { kind: "digestRequest", request, minProofHeight: this.minProofHeight },
      ["proofReply", "accountReply", "digestReply"],
      timeoutMs,
    );
  }

  private addProof(validator: number, link: ValidatorLink, reply: MessageOf<"proofReply" | "marketsReply">): void {
    try {
      const snapshot = reply.kind === "proofReply" ? this.verifyAccount(reply) : this.verifyMarkets(link, reply);
      if (snapshot === undefined) return;
      this.setConfirmers(new Set([validator]));
      this.setAnswer(snapshot);
    } catch (error) {
      if (error instanceof UnknownEpochError) return;
      // The session reports the failure of its own link.
      if (link !== this.context.session.link) this.context.onForgery(toError(error), validator);
      link.close(toError(error));
    }
  }

  private verifyMarkets(link: ValidatorLink, { markets }: MessageOf<"marketsReply">): MarketsSnapshot | undefined {
    const snapshot = markets && this.context.verifier.verifyMarkets(markets);
    return snapshot !== undefined && this.acceptHeight(link, snapshot.height) ? snapshot : undefined;
  }

  private verifyAccount(reply: MessageOf<"proofReply">): AccountSnapshot | undefined {
    if (this.minProofHeight === undefined) return undefined;
    const { verifier, account, session, firstReadHeight = 0n } = this.context;
    const heartbeat = verifier.verifyAccount(reply);
    const { height, timeMs } = reply.proof.certificate.header;
    const isCovered = heartbeat.hasOpenOrders || this.subject === "summary";
    if (!equalBytes(heartbeat.account, account) || !isCovered || height < this.minProofHeight)
      throw new VerificationError(`the heartbeat of height ${height} does not match the read`);
    if (isHeartbeatSuperseded(timeMs, this.headTimeMs)) {
      // The validator is behind. In a halt all that answer may be, and then only their votes can end the read.
      if (session.isStalled && this.roundCount > 1) this.minProofHeight = undefined;
      return undefined;
    }
    if (height >= firstReadHeight || this.hasWaitedInStall(lowerHeightDelayMs))
      return { height, ...reply.view, usedIdRuns: [] };
    if (this.heartbeatDueTimeMs === undefined) {
      const waitMs = Number(timeMs + heartbeatPeriodMs - session.head.timeMs);
      this.heartbeatDueTimeMs = performance.now() + waitMs + hedgeDelayMs;
      this.roundCount = 0;
    }
    return undefined;
  }

  private setConfirmers(validators: ReadonlySet<number>): void {
    this.context.lastConfirmers = { primary: this.context.session.validator?.index, validators };
    this.endRound();
  }

  private setAnswer(snapshot: AccountSnapshot | MarketsSnapshot): void {
    const { context, subject } = this;
    const { height } = snapshot;
    if (height > context.lastReadHeight) context.lastReadHeight = height;
    if ("markets" in snapshot) {
      this.answer = { snapshot };
      return;
    }
    const openOrders = subject === "summary" ? [] : snapshot.openOrders;
    const trimmed = { ...snapshot, openOrders, usedIdRuns: subject === "usedIds" ? snapshot.usedIdRuns : [] };
    this.answer = { snapshot: trimmed };
    if (height > context.lastAccountHeight) context.lastAccountHeight = height;
    if (height > (context.confirmedEncodings.get(subject)?.height ?? 0n))
      context.confirmedEncodings.set(subject, { height, encoding: encode(AccountSnapshot, trimmed) });
  }

  /** Returns the height of the validator's snapshot, if that counts as a vote. */
  private async askValidator(validator: number, link: ValidatorLink, delayMs: number): Promise<bigint | undefined> {
    const { session } = this.context;
    this.askedValidators.add(validator);
    if (delayMs > 0) await sleep(delayMs);
    const validatorHeight = link.height;
    // A failure has closed the link.
    const reply = await this.requestSnapshot(link).catch(() => undefined);
    this.askedValidators.delete(validator);
    if (reply === undefined || this.answer !== undefined) return undefined;
    if (reply.kind === "proofReply" || reply.kind === "marketsReply") {
      this.addProof(validator, link, reply);
      return undefined;
    }
    if (reply.kind === "digestReply") {
      if (!this.acceptHeight(link, reply.height)) return undefined;
      const digest = bytesToHex(reply.digest);
      this.getVotes(digest).holders.set(validator, link);
      if (this.addVote(validator, digest)) this.confirmDigest(digest);
      return reply.height;
    }
    const { result } = reply;
    if ("snapshot" in result) {
      if (!this.acceptHeight(link, result.snapshot.height)) return undefined;
      const digest = this.addCopy(validator, result.snapshot);
      if (this.addVote(validator, digest)) this.confirmDigest(digest);
      return result.snapshot.height;
    }
    this.isOverQuota ||= result.reason === "over_quota";
    if (result.reason !== "unknown_account") return undefined;
    if (validatorHeight < this.minHeight) {
      this.relayCertificates(link, validatorHeight);
      if (!link.awaitsStatus) link.sendMessage({ kind: "statusRequest", knownHeight: session.head.height });
    } else if (this.addVote(validator, result.reason)) {
      this.answer = result;
    }
    return undefined;
  }

  private getVotes(digest: string): Votes {
    const votes = this.votes.get(digest) ?? { validators: new Set(), holders: new Map() };
    this.votes.set(digest, votes);
    return votes;
  }

  /** Returns whether `digest` is confirmed, and then ends the round. */
  private addVote(validator: number, digest: string): boolean {
    const confirmers = this.getVotes(digest).validators.add(validator);
    if (!this.hasHonestValidator(confirmers)) return false;
    this.setConfirmers(confirmers);
    return true;
  }

  /** Returns the digest. */
  private addCopy(validator: number, snapshot: AccountSnapshot): string {
    const digest = bytesToHex(computeTaggedHash("tuvalo/read-snapshot", encode(AccountSnapshot, snapshot)));
    this.copies.set(validator, { digest, snapshot });
    return digest;
  }

  private confirmDigest(digest: string): void {
    this.confirmedDigest ??= digest;
    const snapshot = [...this.copies.values()].find((copy) => copy.digest === digest)?.snapshot;
    if (snapshot !== undefined) this.setAnswer(snapshot);
  }

  /** Asks the holders of the confirmed digest, one at a time. */
  private async fetchCopy(): Promise<void> {
    const { confirmedDigest: digest } = this;
    if (digest === undefined) return;
    const { account, session, slowHolders } = this.context;
    const { holders } = this.getVotes(digest);
    const rankedHolders = [...holders].sort(
      ([left], [right]) => Number(slowHolders.has(left)) - Number(slowHolders.has(right)),
    );
    holders.clear();
    for (const [validator, link] of rankedHolders) {
      if (this.answer !== undefined) break;
      const startTimeMs = performance.now();
      const message = {
        kind: "snapshotRequest",
        requestId: link.allocateRequestId(),
        account,
        digest: hexToBytes(digest),
      } as const;
      const timeoutMs = session.scaleTimeout(requestTimeoutMs);
      const reply = await link.requestReply(message, "accountReply", timeoutMs).catch(() => undefined);
      // Only an arriving frame outlasts the timeout.
      this.transferMs += Math.max(0, performance.now() - startTimeMs - timeoutMs);
      const result = reply?.result;
      if (result !== undefined && "snapshot" in result && this.addCopy(validator, result.snapshot) === digest)
        this.confirmDigest(digest);
      else slowHolders.add(validator);
    }
    this.confirmedDigest = undefined;
  }

  /** A halt can leave too little stake at the highest height. An earlier state then serves, if it has the latest update. */
  private acceptHeight(link: ValidatorLink, height: bigint): boolean {
    this.relayCertificates(link, height);
    if (height > this.maxReplyHeight) this.maxReplyHeight = height;
    if (height >= this.minHeight) return true;
    return (
      this.hasWaitedInStall(lowerHeightDelayMs) &&
      height >= this.context.lastReadHeight &&
      this.hasLatestUpdate(height) &&
      this.hasRecentPrices(height)
    );
  }

  private relayCertificates(link: ValidatorLink, height: bigint): void {
    const { relay, session } = this.context;
    if (this.hasWaitedInStall(relayDelayMs))
      relay.exchangeCertificates(link, height, session.scaleTimeout(requestTimeoutMs));
  }

  /** Without any vote, or with one above its head, the client itself may be cut off from a live chain. */
  private findEarlierAnswer(): ReadAnswer | undefined {
    if (this.votes.size === 0 || !this.hasWaitedInStall(earlierSnapshotDelayMs)) return undefined;
    if (this.maxReplyHeight > this.context.session.head.height) return undefined;
    const confirmed = this.context.confirmedEncodings.get(this.subject);
    if (confirmed === undefined || !this.hasLatestUpdate(confirmed.height)) return undefined;
    const snapshot = decode(AccountSnapshot, confirmed.encoding);
    return snapshot.positions.length === 0 || this.hasRecentPrices(snapshot.height) ? { snapshot } : undefined;
  }

  private hasLatestUpdate(height: bigint): boolean {
    if (this.subject === "markets") return true;
    const { link, linkLossHeight, head } = this.context.session;
    return (link !== undefined || linkLossHeight >= head.height) && height >= this.context.getUpdateHeight();
  }

  private hasRecentPrices(height: bigint): boolean {
    return height + BigInt(maxExpiryBlocks) >= this.minHeight;
  }

  /** In a stall the session's backoff comes from silent validators, which a read must pass quickly. */
  private scaleDelay(delayMs: number): number {
    const { session } = this.context;
    return session.isStalled ? delayMs + session.scaleTimeout(0) : session.scaleTimeout(delayMs);
  }

  private hasWaitedInStall(delayMs: number): boolean {
    return this.context.session.isStalled && performance.now() - this.startTimeMs >= delayMs;
  }

  private hasHonestValidator(validators: ReadonlySet<number>): boolean {
    return this.context.verifier.getCommittee().exceedsThirds(validators, 1);
  }
}
