// Reads an account's statement from an observer, by viewer key, as docs/statement-protocol.md specifies. The observer
// learns only tag prefixes, and cannot alter or invent an entry.
import { bytesToHex, bytesToNumberBE, equalBytes } from "@noble/curves/utils.js";
import { randomBytes } from "@noble/hashes/utils.js";

import { ChainVerifier } from "./chain-verifier.js";
import { decode, encode } from "./codec.js";
import { computeTaggedHash } from "./crypto/hash.js";
import type { ViewerKey } from "./crypto/keys.js";
import { verifyMerklePath, verifyMerkleProof } from "./crypto/merkle.js";
import { StealthChannel } from "./crypto/stealth.js";
import { toError, VerificationError } from "./errors.js";
import { maxRangeCount, ObserverClient } from "./observer-client.js";
import type { ResultHeader } from "./schema/chain.js";
import {
  CompleteBuckets,
  IndexSummary,
  LookupReply,
  LookupRequest,
  Note,
  ProvenPublicResult,
} from "./schema/statement.js";
import type { CompleteBucket } from "./schema/statement.js";

export interface StatementOptions {
  readonly chainId: string;
  readonly observerUrl: string;
  readonly viewerKey: ViewerKey;
  /** Leaves out earlier epochs. The default is 1. Above that, the epochs before each market's first fill are proven complete. */
  readonly fromEpoch?: number;
  /** Hides each lookup among half as many to this many other outputs. From 1 to 1,024; the default is 4. */
  readonly bucketSize?: number;
  /** Proves that no entry at all was withheld, at a cost of about 1 KB per block of the chain. */
  readonly provesCompleteness?: boolean;
  /** Leaves out the proof that no entry follows the last, which costs as much per block since that one's epoch began. */
  readonly trustsObserver?: boolean;
}

export type StatementEntry = Omit<Note, "detail"> &
  Note["detail"] & {
    readonly epoch: number;
    readonly height: bigint;
    readonly timeMs: bigint;
    readonly stealthAddress: Uint8Array;
  };

export interface Statement {
  /** The entries cover the chain up to this certified height and time. */
  readonly height: bigint;
  readonly timeMs: bigint;
  readonly entries: readonly StatementEntry[];
}

// An epoch's scan ends after this many absent notes in a row, so a shorter run of omitted notes is always noticed.
const minWindowSize = 4;
const maxBitCount = 40;
export const maxBucketSize = 1024;
const maxLookupBucketCount = 1024;
const maxLookupOutputCount = 16_384;
const minSignificantOutputCount = 64;
// An epoch passes the first round in which `minFoundShare` of the implied `outputCount` arrives. An honest one fails the
// first once in 5 times, and the second once in 10^9.
const sampleRounds = [
  { outputCount: 8, minFoundShare: 0.75 },
  { outputCount: 64, minFoundShare: 1 / 3 },
];
const completenessBitCount = 8;

function getTagPrefix(tag: Uint8Array, bitCount: number): bigint {
  return bytesToNumberBE(tag) >> BigInt(8 * tag.length - bitCount);
}

/** Outputs are sorted by tag, so a range that reaches past the prefix on both sides holds every output with it. */
function verifyCompleteBucket({ header, firstIndex, outputs, proof }: CompleteBucket, prefix: bigint): void {
  if (header.outputCount === 0) return;
  const indexes = outputs.map((_, offset) => firstIndex + offset);
  const prefixes = outputs.map(({ tag }) => getTagPrefix(tag, completenessBitCount));
  const hasStart = firstIndex === 0 || prefixes.some((other) => other < prefix);
  const hasEnd = firstIndex + outputs.length === header.outputCount || prefixes.some((other) => other > prefix);
  const leaves = outputs.map((output) => output.hash);
  if (!hasStart || !hasEnd || !verifyMerkleProof(header.outputRoot, indexes, leaves, proof)) {
    throw new VerificationError(`a bucket of height ${header.height} is incomplete, or not under the output root`);
  }
}

class EpochScan {
  readonly entries: StatementEntry[] = [];
  private readonly channel: StealthChannel;
  private readonly bitCount: number;
  private readonly expectedBucketSize: number;
  private readonly maxWindowSize: number;
  private readonly tip: ResultHeader;

  constructor(
    private readonly observer: ObserverClient,
    summary: IndexSummary,
    readonly epoch: number,
    { viewerKey, bucketSize = 4 }: StatementOptions,
  ) {
    const { verifier } = observer;
    this.channel = new StealthChannel(verifier.chainId, epoch, verifier.getEpochKeys(epoch).stealthKey, viewerKey);
    const outputCount = Number(summary.outputCounts.find((entry) => entry.epoch === epoch)?.count ?? 0n);
    this.bitCount = Math.min(Math.max(Math.ceil(Math.log2(outputCount / bucketSize)), 0), maxBitCount);
    this.expectedBucketSize = outputCount / 2 ** this.bitCount;
    this.maxWindowSize = Math.min(maxLookupBucketCount, Math.floor(maxLookupOutputCount / 2 / (bucketSize + 1)));
    this.tip = summary.tip.header;
  }

  /** An overstated output count would draw prefixes that identify the account's outputs, so random ones go first. */
  async checkBucketSize(): Promise<void> {
    const { epoch, bitCount, expectedBucketSize } = this;
    if (bitCount === 0) return;
    for (const { outputCount, minFoundShare } of sampleRounds) {
      const prefixes = new Set<bigint>();
      const bucketCount = Math.min(2 ** bitCount, outputCount / expectedBucketSize);
      while (prefixes.size < bucketCount) prefixes.add(getTagPrefix(randomBytes(8), bitCount));
      const matches = [...(await this.fetchBuckets(prefixes)).values()].filter(
        ({ header, output }) => header.epoch === epoch && prefixes.has(getTagPrefix(output.tag, bitCount)),
      );
      if (matches.length >= minFoundShare * prefixes.size * expectedBucketSize) return;
    }
    throw new VerificationError(`outputs of epoch ${epoch} were omitted, or their number was overstated`);
  }

  async findEntries(): Promise<void> {
    for (let windowSize = minWindowSize, absentCount = 0; absentCount < minWindowSize;) {
      const window = await this.lookUpWindow(windowSize);
      const found = window.filter((entry) => entry !== undefined);
      absentCount = window.length - found.length;
      if (window.slice(0, found.length).includes(undefined)) {
        throw new VerificationError(
          `note ${this.entries.length + window.indexOf(undefined)} of epoch ${this.epoch} was omitted`,
        );
      }
      this.entries.push(...found);
      windowSize = absentCount === 0 ? Math.min(4 * windowSize, this.maxWindowSize) : minWindowSize;
    }
  }

  /**
   * Proves that the epoch has no further note from `startHeight` on, and returns the height after the epoch. Its
   * validators may have left, so their certificates do not suffice: the headers must lead to one in the tip's history.
   */
  async proveAbsence(startHeight: bigint): Promise<bigint> {
    const tag = this.channel.deriveTag(this.entries.length);
    const prefix = getTagPrefix(tag, completenessBitCount);
    let height = startHeight;
    let nextEpochHeight: bigint | undefined;
    let previousRoot: Uint8Array | undefined;
    for (let count = 16; height <= this.tip.height; count = Math.min(2 * count, maxRangeCount)) {
      const range = `from=${height}&count=${Math.min(count, Number(this.tip.height - height) + 1)}`;
      const path = `buckets?${range}&bit_count=${completenessBitCount}&prefix=${prefix}`;
      const { buckets, lastSignatures } = await this.observer.fetchValue(CompleteBuckets, path);
      const last = buckets.at(-1);
      const isLinked = buckets.every(({ header }, offset) =>
        equalBytes(header.previousRoot, buckets[offset - 1]?.header.hash ?? previousRoot ?? header.previousRoot),
      );
      if (last === undefined || buckets[0]?.header.height !== height || !isLinked) {
        throw new VerificationError(`the results from height ${height} do not form a chain`);
      }
      await this.observer.verifyCertificate({ header: last.header, signatures: lastSignatures });
      previousRoot = last.header.hash;
      for (const bucket of buckets) {
        if (bucket.header.epoch > this.epoch) nextEpochHeight ??= height;
        verifyCompleteBucket(bucket, prefix);
        if (bucket.outputs.some((output) => equalBytes(output.tag, tag))) {
          throw new VerificationError(
            `note ${this.entries.length} of epoch ${this.epoch} was omitted, at height ${height}`,
          );
        }
        if (++height > this.tip.height || (nextEpochHeight !== undefined && bucket.outputs.length > 0)) {
          await this.verifyInHistory(bucket);
          return nextEpochHeight ?? height;
        }
      }
    }
    return height;
  }

  /** Looks up one of the bucket's outputs, because the reply proves its header against the tip. */
  private async verifyInHistory({ header, outputs: [output] }: CompleteBucket): Promise<void> {
    if (equalBytes(header.hash, this.tip.hash)) return;
    if (output !== undefined) {
      const proven = await this.fetchBuckets(
        new Set([getTagPrefix(output.tag, maxBitCount)]),
        header.epoch,
        maxBitCount,
      );
      if ([...proven.values()].some((entry) => equalBytes(entry.header.hash, header.hash))) return;
    }
    throw new VerificationError(`the result of height ${header.height} is not in the certified history`);
  }

  /** Returns the proven outputs by their hexadecimal tags. */
  private async fetchBuckets(prefixes: ReadonlySet<bigint>, epoch = this.epoch, bitCount = this.bitCount) {
    const { tip } = this;
    // Sorted, so that the request does not show the order of the notes.
    const buckets = [...prefixes].sort((a, b) => Number(a - b)).map((bits) => ({ epoch, bitCount, bits }));
    const request = { tipHeight: tip.height, buckets };
    const reply = await this.observer.fetchValue(LookupReply, "lookup", encode(LookupRequest, request));
    return new Map(
      reply.flatMap(({ header, historyPath, outputs }) => {
        if (!equalBytes(header.hash, tip.hash) && !verifyMerklePath(tip.historyRoot, header.hash, historyPath)) {
          throw new VerificationError(`the result of height ${header.height} is not in the certified history`);
        }
        // Other accounts' outputs are checked too: otherwise an observer could alter them to learn which ones matter.
        return outputs.map(({ output, path }) => {
          if (verifyMerklePath(header.outputRoot, output.hash, path))
            return [bytesToHex(output.tag), { header, output }];
          throw new VerificationError(`an output of height ${header.height} is not under the output root`);
        });
      }),
    );
  }

  /** Returns the next `size` notes by index, with `undefined` for those that the observer did not return. */
  private async lookUpWindow(size: number): Promise<(StatementEntry | undefined)[]> {
    const { epoch, bitCount } = this;
    const tags = Array.from({ length: size }, (_, offset) => this.channel.deriveTag(this.entries.length + offset));
    const prefixes = new Set(tags.map((tag) => getTagPrefix(tag, bitCount)));
    const outputsByTag = await this.fetchBuckets(prefixes);
    const expectedCount = Math.round(prefixes.size * this.expectedBucketSize);
    if (expectedCount >= minSignificantOutputCount && outputsByTag.size < expectedCount / 4) {
      throw new VerificationError(
        `${outputsByTag.size} outputs arrived, but the stated count implies ${expectedCount}`,
      );
    }
    return tags.map((tag, offset) => {
      const match = outputsByTag.get(bytesToHex(tag));
      if (match === undefined) return undefined;
      const noteIndex = this.entries.length + offset;
      const bytes = this.channel.unmaskNote(noteIndex, this.channel.decryptNote(noteIndex, match.output));
      const { detail, ...totals } = decode(Note, bytes, true);
      const { height, timeMs } = match.header;
      const entry = { ...detail, ...totals, epoch, height, timeMs, stealthAddress: match.output.address };
      if (entry.kind !== "fill" || entry.completesOrder === undefined) return entry;
      return { ...entry, completesOrder: this.channel.unmaskCompletion(noteIndex, entry.completesOrder) };
    });
  }
}

/** An epoch starts a few blocks after its announcement, and a checkpoint can lie between the two. */
async function verifyEpochStart(
  observer: ObserverClient,
  firstHeight: bigint,
  tip: ResultHeader,
  epoch: number,
): Promise<void> {
  const path = `public-result?height=${firstHeight}&tip=${tip.height}`;
  const { proof, publicResult } = await observer.fetchValue(ProvenPublicResult, path);
  const { header, historyPath } = proof;
  const isInHistory = equalBytes(header.hash, tip.hash) || verifyMerklePath(tip.historyRoot, header.hash, historyPath);
  const isEpochStart =
    equalBytes(computeTaggedHash("tuvalo/public-result", publicResult), header.publicHash) &&
    ((publicResult[0] ?? 0) & 1) === 1;
  if (!isInHistory || header.height !== firstHeight || header.epoch + (isEpochStart ? 0 : 1) > epoch)
    throw new VerificationError(
      `it starts at height ${firstHeight}, and has not proven that it holds epoch ${epoch} whole`,
    );
}

/** Each proof covers its whole epoch, because a start at the last entry's height would show the observer its output. */
async function proveAbsences(observer: ObserverClient, summary: IndexSummary, scans: EpochScan[]): Promise<void> {
  const { firstHeight, tip } = summary;
  let height = 0n;
  for (const scan of scans) {
    const announcementHeight = observer.verifier.getAnnouncementHeight(scan.epoch) ?? 0n;
    if (height <= announcementHeight) height = announcementHeight + 1n;
    if (height < firstHeight) {
      await verifyEpochStart(observer, firstHeight, tip.header, scan.epoch);
      height = firstHeight;
    }
    height = await scan.proveAbsence(height);
  }
}

async function scanEpochs(observer: ObserverClient, options: StatementOptions): Promise<Statement> {
  const { fromEpoch = 1 } = options;
  const summary = await observer.fetchValue(IndexSummary, `index?from=${fromEpoch}`);
  if (summary.firstEpoch > fromEpoch) throw new Error(`it holds no epoch before ${summary.firstEpoch}: set fromEpoch`);
  await observer.verifyCertificate(summary.tip);
  const entries: StatementEntry[] = [];
  const positionSizes = new Map<number, bigint>();
  const scans: EpochScan[] = [];
  // The last epoch with an entry whose balance or position follows from nothing, which an omission would not show in.
  let uncheckedEpoch = fromEpoch;
  for (let epoch = fromEpoch; epoch <= summary.tip.header.epoch; ++epoch) {
    const scan = new EpochScan(observer, summary, epoch, options);
    await scan.checkBucketSize();
    await scan.findEntries();
    for (const entry of scan.entries) {
      const previousBalance = entries.at(-1)?.balance ?? (fromEpoch === 1 ? 0n : undefined);
      if (previousBalance === undefined) uncheckedEpoch = epoch;
      if (previousBalance !== undefined && previousBalance + entry.amount !== entry.balance) {
        throw new VerificationError(`a note before height ${entry.height} was omitted: the balance does not add up`);
      }
      // A fill can leave the balance as it was, but never the position.
      if (entry.kind === "fill") {
        const previousSize = positionSizes.get(entry.market) ?? (fromEpoch === 1 ? 0n : undefined);
        const change = entry.side === "buy" ? entry.size : -entry.size;
        if (previousSize === undefined) uncheckedEpoch = epoch;
        if (previousSize !== undefined && previousSize + change !== entry.positionSize) {
          throw new VerificationError(`a note before height ${entry.height} was omitted: the position does not add up`);
        }
        positionSizes.set(entry.market, entry.positionSize);
      }
      entries.push(entry);
    }
    scans.push(scan);
  }
  const lastEntryEpoch = entries.at(-1)?.epoch ?? fromEpoch;
  const needsProof = ({ epoch }: EpochScan) =>
    options.provesCompleteness === true ||
    epoch < uncheckedEpoch ||
    (options.trustsObserver !== true && epoch >= lastEntryEpoch);
  await proveAbsences(observer, summary, scans.filter(needsProof));
  return { height: summary.tip.header.height, timeMs: summary.tip.header.timeMs, entries };
}

/** Rejects with an error that names the observer. Its `cause` is a VerificationError if the observer's data is false. */
export async function readStatement(options: StatementOptions): Promise<Statement> {
  const observer = new ObserverClient(options.observerUrl, new ChainVerifier(options.chainId));
  try {
    return await scanEpochs(observer, options);
  } catch (error) {
    throw new Error(`observer ${options.observerUrl}: ${toError(error).message}`, { cause: error });
  }
}
