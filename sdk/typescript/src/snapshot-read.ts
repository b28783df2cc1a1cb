// One read of an account or of the markets. No proof covers a reply, so it asks several validators, in rounds, until
// more than a third of stake has given the same answer at the same height. See journal/k13-unproven-reads.md.
import { hash } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

import type { ChainVerifier } from "./chain-verifier.js";
import { encode } from "./codec.js";
import type { Codec } from "./codec.js";
import type { HeightSample, RequestOffsets } from "./request-offsets.js";
import type { Genesis } from "./schema/chain.js";
import type { Session } from "./session.js";
import type { ValidatorLink } from "./validator-link.js";
import type { WitnessLinks } from "./witness-links.js";

const requestTimeoutMs = 1000;
const retryDelayMs = 20;
// More validators are asked once a handshake or a reply has taken this long. For replies it doubles with each round,
// up to `maxBackoffExponent` times.
const hedgeDelayMs = 100;
const maxBackoffExponent = 3;
const fallbackDelayMs = 1000;

export type ReadAnswer<T> = { snapshot: T } | { reason: string };

export interface ReadQuery<T> {
  readonly subject: "account" | "markets";
  readonly codec: Codec<T>;
  /** For the markets: one answer suffices if this equals `ReadContext.confirmedUnits`. */
  formatUnits?(snapshot: T): string;
  sendRequest(link: ValidatorLink, timeoutMs: number): Promise<{ result: ReadAnswer<T> }>;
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
  /** Undefined while they are those of the genesis. */
  confirmedUnits?: string;
  /** The height of the account's latest known update, or `resumeAfter` if that is higher. */
  getUpdateHeight(): bigint;
}

/** What turns ticks and lots into prices and sizes. */
export function formatMarketUnits(markets: Genesis["markets"]): string {
  const units = markets.map(({ name, tick, lot, tickLotValue }) => [name, tick, lot, tickLotValue]);
  return JSON.stringify(units, (_, value: unknown) => (typeof value === "bigint" ? String(value) : value));
}

export class SnapshotRead<T extends { height: bigint }> {
  isOverQuota = false;
  /** For how long replies have been arriving. */
  transferMs = 0;
  private answer: ReadAnswer<T> | undefined;
  private endRound = () => {};
  private roundCount = 0;
  private readonly startTimeMs = performance.now();
  /** Those that owe a reply, of any round. */
  private readonly askedValidators = new Set<number>();
  private firstVoteTimeMs: number | undefined;
  private readonly voters = new Set<number>();
  private readonly votersByAnswer = new Map<string, Set<number>>();

  constructor(
    private readonly context: ReadContext,
    private readonly query: ReadQuery<T>,
    readonly minHeight: bigint,
  ) {}

  /** Returns the answer once it is confirmed. Call it again until then. */
  async runRound(): Promise<ReadAnswer<T> | undefined> {
    const { session, offsets, verifier } = this.context;
    const targets = this.answer === undefined ? this.chooseTargets() : [];
    if (targets.length === 0) return this.answer;
    const startTimeMs = performance.now();
    const offsetsMs = targets.map(({ offsetMs }) => offsetMs);
    const minOffsetMs = Math.min(...offsetsMs);
    const waitMs = session.scaleTimeout(hedgeDelayMs * 2 ** Math.min(this.roundCount++, maxBackoffExponent));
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
    if (this.answer === undefined) offsets.adjustOffsets(samples, verifier.genesis.blockIntervalMs);
    return this.answer;
  }

  /**
   * The first round asks as little stake as can confirm, and later ones 2, 6, 14, ... more validators. Returns no
   * target while too few links are ready, because replies agree only if they are asked for together.
   */
  private chooseTargets() {
    const { session, witnesses, offsets, lastConfirmers } = this.context;
    // Programs poll the markets for prices, and confirming each reply would multiply that traffic.
    if (
      this.query.subject === "markets" &&
      this.voters.size === 0 &&
      performance.now() - this.startTimeMs < fallbackDelayMs
    ) {
      const { link, validator } = session;
      if (link === undefined || validator === undefined || this.askedValidators.has(validator.index)) return [];
      return [{ validator: validator.index, link, offsetMs: 0 }];
    }
    const awaitsHandshakes = performance.now() - this.startTimeMs < 2 * session.scaleTimeout(hedgeDelayMs);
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
    return canConfirm || this.acceptsPrimaryAlone() ? targets : [];
  }

  /** Returns the height of the validator's snapshot, if that counts as a vote. */
  private async askValidator(validator: number, link: ValidatorLink, delayMs: number): Promise<bigint | undefined> {
    const { session } = this.context;
    this.askedValidators.add(validator);
    if (delayMs > 0) await sleep(delayMs);
    const validatorHeight = link.height;
    // A failure has closed the link.
    const reply = await this.query.sendRequest(link, session.scaleTimeout(requestTimeoutMs)).catch(() => undefined);
    this.askedValidators.delete(validator);
    if (reply === undefined || this.answer !== undefined) return undefined;
    const { result } = reply;
    if ("snapshot" in result) {
      if (!this.isRecentEnough(result.snapshot.height)) return undefined;
      this.addVote(validator, hash("sha256", encode(this.query.codec, result.snapshot)), result);
      return result.snapshot.height;
    }
    this.isOverQuota ||= result.reason === "over_quota";
    if (result.reason !== "unknown_account") return undefined;
    if (validatorHeight >= this.minHeight) this.addVote(validator, result.reason, result);
    else if (!link.awaitsStatus) link.sendMessage({ kind: "statusRequest", knownHeight: session.head.height });
    return undefined;
  }

  private addVote(validator: number, answerKey: string, answer: ReadAnswer<T>): void {
    const { context } = this;
    this.firstVoteTimeMs ??= performance.now();
    this.voters.add(validator);
    const confirmers = (this.votersByAnswer.get(answerKey) ?? new Set<number>()).add(validator);
    this.votersByAnswer.set(answerKey, confirmers);
    const units = "snapshot" in answer ? this.query.formatUnits?.(answer.snapshot) : undefined;
    context.confirmedUnits ??= formatMarketUnits(context.verifier.genesis.markets);
    if (this.hasHonestValidator(confirmers)) {
      if (units !== undefined) context.confirmedUnits = units;
      context.lastConfirmers = confirmers;
      if ("snapshot" in answer && answer.snapshot.height > context.lastReadHeight)
        context.lastReadHeight = answer.snapshot.height;
    } else if (
      units !== context.confirmedUnits &&
      (validator !== context.session.validator?.index || !this.acceptsPrimaryAlone())
    ) {
      return;
    }
    this.answer = answer;
    this.endRound();
  }

  /** A halt can leave too little stake at the highest height. An earlier state then serves, if it has the latest update. */
  private isRecentEnough(height: bigint): boolean {
    if (height >= this.minHeight) return true;
    const { context } = this;
    if (!context.session.isStalled || this.voters.size === 0) return false;
    if (performance.now() - this.startTimeMs < fallbackDelayMs) return false;
    return (
      height >= context.lastReadHeight && (this.query.subject === "markets" || height >= context.getUpdateHeight())
    );
  }

  private hasHonestValidator(validators: ReadonlySet<number>): boolean {
    return this.context.verifier.getCommittee().exceedsThirds(validators, 1);
  }

  /** A program needs the markets to send a cancel or to report a halt, also when too little stake can confirm them. */
  private acceptsPrimaryAlone(): boolean {
    const { session } = this.context;
    if (this.query.subject !== "markets") return false;
    const waitMs = performance.now() - (this.firstVoteTimeMs ?? this.startTimeMs);
    if (waitMs < fallbackDelayMs + 4 * session.scaleTimeout(0)) return false;
    return !this.hasHonestValidator(this.voters) || session.isStalled;
  }
}
