// One read of an account or of the markets. No proof covers a reply, so it asks several validators, in rounds, until
// more than a third of stake has given the same answer at the same height. Validators answer with the digest of a long
// snapshot, of which one copy is then fetched. See journal/bugs/k13-unproven-reads.md.
import { setTimeout as sleep } from "node:timers/promises";

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";

import type { CertificateRelay } from "./certificate-relay.js";
import { maxExpiryBlocks } from "./chain-head.js";
import type { ChainVerifier } from "./chain-verifier.js";
import { decode, encode } from "./codec.js";
import type { Codec } from "./codec.js";
import { computeTaggedHash } from "./crypto/hash.js";
import type { HeightSample, RequestOffsets } from "./request-offsets.js";
import type { ReadRequest } from "./schema/messages.js";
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

export type ReadAnswer<T> = { snapshot: T } | { reason: string };

export interface ReadQuery<T> {
  readonly subject: "account" | "markets";
  readonly codec: Codec<T>;
  /** Each link replaces its `requestId`. */
  readonly request: ReadRequest;
}

/** What all the reads of one client share. */
export interface ReadContext {
  readonly verifier: ChainVerifier;
  readonly session: Session;
  readonly witnesses: WitnessLinks;
  readonly offsets: RequestOffsets;
  /** They are asked first, so a faulty or silent validator delays only one read. */
  lastConfirmers: ReadonlySet<number> | undefined;
  lastReadHeight: bigint;
  readonly relay: CertificateRelay;
  /** They have failed to send a copy. */
  readonly slowHolders: Set<number>;
  /** The last confirmed answers, for a halt in which too little stake can confirm another. */
  readonly confirmedEncodings: Map<ReadRequest["kind"], { height: bigint; encoding: Uint8Array }>;
  /** The height of the account's latest known update, or `resumeAfter` if that is higher. */
  getUpdateHeight(): bigint;
}

interface Votes {
  readonly validators: Set<number>;
  /** They have sent the digest, and have not been asked for the snapshot. The quickest comes first. */
  readonly holders: Map<number, ValidatorLink>;
}

export class SnapshotRead<T extends { height: bigint }> {
  isOverQuota = false;
  /** For how long replies have been arriving. */
  transferMs = 0;
  private answer: ReadAnswer<T> | undefined;
  private endRound = () => {};
  private roundCount = 0;
  private maxReplyHeight = 0n;
  private readonly startTimeMs = performance.now();
  /** Those that owe a reply, of any round. */
  private readonly askedValidators = new Set<number>();
  /** By the digest of the answer. */
  private readonly votes = new Map<string, Votes>();
  /** The latest that each validator has sent. */
  private readonly copies = new Map<number, { digest: string; snapshot: T }>();
  /** Confirmed, while its snapshot is missing. */
  private confirmedDigest: string | undefined;

  constructor(
    private readonly context: ReadContext,
    private readonly query: ReadQuery<T>,
    readonly minHeight: bigint,
  ) {}

  /** Returns the answer once it is confirmed. Call it again until then. */
  async runRound(): Promise<ReadAnswer<T> | undefined> {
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
   * The first round asks as little stake as can confirm, and later ones 2, 6, 14, ... more validators. Returns no
   * target while too few links are ready, because replies agree only if they are asked for together.
   */
  private chooseTargets() {
    const { session, witnesses, offsets, lastConfirmers } = this.context;
    const awaitsHandshakes = performance.now() - this.startTimeMs < 2 * this.scaleDelay(hedgeDelayMs);
    let extraCount = 2 ** (this.roundCount + 1) - 2;
    const targets = [];
    const expected = new Set<number>();
    for (const info of witnesses.rankValidators(lastConfirmers ?? new Set([session.validator?.index]))) {
      const validator = info.index;
      if (this.askedValidators.has(validator)) continue;
      if (this.hasHonestValidator(expected) && extraCount-- === 0) break;
      const { link, isLoggedIn } =
        validator === session.validator?.index && session.link !== undefined
          ? { link: session.link, isLoggedIn: true }
          : witnesses.getWitness(info, session.scaleTimeout(requestTimeoutMs));
      if (link.isClosed) continue;
      if (isLoggedIn || awaitsHandshakes) expected.add(validator);
      if (isLoggedIn) targets.push({ validator, link, offsetMs: offsets.getOffsetMs(validator) });
    }
    const canConfirm = this.hasHonestValidator(new Set(targets.map(({ validator }) => validator)));
    return canConfirm || (this.votes.size === 0 && this.hasWaitedInStall(lowerHeightDelayMs)) ? targets : [];
  }

  /** Returns the height of the validator's snapshot, if that counts as a vote. */
  private async askValidator(validator: number, link: ValidatorLink, delayMs: number): Promise<bigint | undefined> {
    const { session } = this.context;
    this.askedValidators.add(validator);
    if (delayMs > 0) await sleep(delayMs);
    const validatorHeight = link.height;
    const timeoutMs = session.scaleTimeout(requestTimeoutMs);
    const request = { ...this.query.request, requestId: link.allocateRequestId() };
    // A failure has closed the link.
    const reply = await link
      .requestReply({ kind: "digestRequest", request }, [`${this.query.subject}Reply`, "digestReply"], timeoutMs)
      .catch(() => undefined);
    this.askedValidators.delete(validator);
    if (reply === undefined || this.answer !== undefined) return undefined;
    if (reply.kind === "digestReply") {
      if (!this.acceptHeight(link, reply.height)) return undefined;
      const digest = bytesToHex(reply.digest);
      this.getVotes(digest).holders.set(validator, link);
      if (this.addVote(validator, digest)) this.confirmDigest(digest);
      return reply.height;
    }
    const result = reply.result as ReadAnswer<T>;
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
    this.context.lastConfirmers = confirmers;
    this.endRound();
    return true;
  }

  /** Returns the digest. */
  private addCopy(validator: number, snapshot: T): string {
    const digest = bytesToHex(computeTaggedHash("tuvalo/read-snapshot", encode(this.query.codec, snapshot)));
    this.copies.set(validator, { digest, snapshot });
    return digest;
  }

  private confirmDigest(digest: string): void {
    const { context, query } = this;
    this.confirmedDigest ??= digest;
    const snapshot = [...this.copies.values()].find((copy) => copy.digest === digest)?.snapshot;
    if (snapshot === undefined) return;
    this.answer = { snapshot };
    const { height } = snapshot;
    if (height > context.lastReadHeight) context.lastReadHeight = height;
    if (height > (context.confirmedEncodings.get(query.request.kind)?.height ?? 0n))
      context.confirmedEncodings.set(query.request.kind, { height, encoding: encode(query.codec, snapshot) });
  }

  /** Asks the holders of the confirmed digest, one at a time. */
  private async fetchCopy(): Promise<void> {
    const { confirmedDigest: digest } = this;
    if (digest === undefined) return;
    const { session, slowHolders } = this.context;
    const { request, subject } = this.query;
    const account = "account" in request ? request.account : undefined;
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
      const reply = await link.requestReply(message, `${subject}Reply`, timeoutMs).catch(() => undefined);
      // Only an arriving frame outlasts the timeout.
      this.transferMs += Math.max(0, performance.now() - startTimeMs - timeoutMs);
      const result = reply?.result as ReadAnswer<T> | undefined;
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
  private findEarlierAnswer(): ReadAnswer<T> | undefined {
    if (this.votes.size === 0 || !this.hasWaitedInStall(earlierSnapshotDelayMs)) return undefined;
    if (this.maxReplyHeight > this.context.session.head.height) return undefined;
    const confirmed = this.context.confirmedEncodings.get(this.query.request.kind);
    if (confirmed === undefined || !this.hasLatestUpdate(confirmed.height)) return undefined;
    const snapshot: T & { positions?: unknown[] } = decode(this.query.codec, confirmed.encoding);
    return snapshot.positions?.length === 0 || this.hasRecentPrices(snapshot.height) ? { snapshot } : undefined;
  }

  private hasLatestUpdate(height: bigint): boolean {
    if (this.query.subject === "markets") return true;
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
