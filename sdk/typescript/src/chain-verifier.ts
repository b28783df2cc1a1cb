// What a client knows of a chain, all of it derived from the chain id. Every check throws a VerificationError that
// names its cause. Arguments must come straight from `decode`, which computes their `hash` fields.
import { bytesToHex, equalBytes, hexToBytes } from "@noble/curves/utils.js";

import { decode, encode, list, struct } from "./codec.js";
import { Committee } from "./committee.js";
import { computeTaggedHash } from "./crypto/hash.js";
import { computeMerkleRoot, verifyMerklePath, verifyMerkleProof } from "./crypto/merkle.js";
import { VerifyingKey } from "./crypto/schnorr.js";
import { UnknownEpochError, UnsupportedVersionError, VerificationError } from "./errors.js";
import { PageChain } from "./page-chain.js";
import { EpochProof, Genesis, ResultStatement } from "./schema/chain.js";
import type { EpochPublicKeys, ResultCertificate, ValidatorInfo } from "./schema/chain.js";
import { DropStatement, LeaderPromise, protocolVersion } from "./schema/messages.js";
import type {
  Preconfirmation,
  ProvenAccount,
  ProvenHeartbeats,
  ProvenMarkets,
  ProvenUpdates,
} from "./schema/messages.js";
import { AccountView, ListPage, MarketViews } from "./schema/trading.js";
import type { AccountSnapshot, MarketsSnapshot } from "./schema/trading.js";

const maxCachedKeyCount = 256;
// An epoch ends a few blocks after the result in the next one's proof, and no validator votes far ahead of execution.
const maxEpochEndBlocks = 512n;
const maxProvenPageCount = 1024;
const maxCheckpointProofCount = 4;
// It bounds the memory for the skipped epochs.
const maxCheckpointEpoch = 10_000_000;

const Checkpoint = struct({ genesis: Genesis, proofs: list(EpochProof) });

export class ChainVerifier {
  readonly chainId: Uint8Array;
  highestCertificate: ResultCertificate | undefined;
  /** The block time in the newest epoch proof. */
  epochTimeMs = 0n;
  /** Results up to it may be of epochs that a checkpoint skipped, and cannot be verified. */
  skippedHeight = 0n;
  private lastProofs: EpochProof[] = [];
  private verifiedGenesis: Genesis | undefined;
  private readonly committees: Committee[] = [];
  /** By epoch: the height of the result that announced its successor. */
  private readonly announcementHeights: bigint[] = [];
  /** By epoch: a height that all its results lie below. */
  private readonly endHeights = new Map<number, bigint>();
  private readonly verifyingKeys = new Map<string, VerifyingKey>();
  /** A result often comes twice in a row, in a status and with updates. */
  private lastCertifiedRoot: Uint8Array | undefined;

  /** `chainId` is 64 hexadecimal digits. `checkpoint` comes from `encodeCheckpoint`, and its first validator set is trusted. */
  constructor(chainId: string, checkpoint?: Uint8Array) {
    if (!/^[0-9a-f]{64}$/i.test(chainId)) throw new Error(`chainId must be 64 hexadecimal digits, not "${chainId}"`);
    this.chainId = hexToBytes(chainId);
    if (checkpoint !== undefined) this.loadCheckpoint(checkpoint);
  }

  get genesis(): Genesis {
    if (this.verifiedGenesis === undefined) throw new VerificationError("the genesis has not been received");
    return this.verifiedGenesis;
  }

  /** The newest proven epoch, or -1 without the genesis. */
  get latestEpoch(): number {
    return this.committees.length - 1;
  }

  getCommittee(epoch = this.latestEpoch): Committee {
    const committee = this.committees[epoch];
    if (committee === undefined) throw new UnknownEpochError(`epoch ${epoch} has no proof`);
    return committee;
  }

  getEpochKeys(epoch: number): EpochPublicKeys {
    const { keys } = this.getCommittee(epoch);
    if (keys === undefined) throw new VerificationError(`epoch ${epoch} has no key`);
    return keys;
  }

  /** The height of the result that announced `epoch`. The epoch's own blocks are all above it. */
  getAnnouncementHeight(epoch: number): bigint | undefined {
    return this.announcementHeights[epoch - 1];
  }

  addGenesis(genesis: Genesis): void {
    if (!equalBytes(genesis.hash, this.chainId)) {
      throw new VerificationError(
        `the genesis is of chain ${bytesToHex(genesis.hash)}, not ${bytesToHex(this.chainId)}`,
      );
    }
    if (this.verifiedGenesis !== undefined) return;
    this.verifiedGenesis = genesis;
    const validators = genesis.validators.map((validator, index) => ({ ...validator, index }));
    this.committees.push(new Committee(0, validators, undefined));
  }

  /** Ignores the proof of a known epoch. */
  addEpochProof({ certificate, info }: EpochProof): void {
    if (info.epoch <= this.latestEpoch) return;
    const { epoch, height, nextEpochHash } = certificate.header;
    if (info.epoch !== this.latestEpoch + 1 || epoch !== this.latestEpoch) {
      throw new VerificationError(`the proof of epoch ${info.epoch} does not follow epoch ${this.latestEpoch}`);
    }
    if (nextEpochHash === undefined || !equalBytes(nextEpochHash, info.hash)) {
      throw new VerificationError(`the result of height ${height} does not announce this epoch ${info.epoch}`);
    }
    this.verifyCertificate(certificate, 2);
    if (info.keys !== undefined && info.keys.version > protocolVersion) {
      throw new UnsupportedVersionError(
        `epoch ${info.epoch} runs protocol version ${info.keys.version}, but this SDK supports up to version ` +
          `${protocolVersion}; install a newer release`,
      );
    }
    this.endHeights.set(epoch, height + maxEpochEndBlocks);
    this.enterEpoch({ certificate, info });
  }

  /** The genesis and the last few epoch proofs. */
  encodeCheckpoint(): Uint8Array {
    return encode(Checkpoint, { genesis: this.genesis, proofs: this.lastProofs });
  }

  /** Requires signatures from more than `thirdCount` thirds of the stake. */
  verifyCertificate(certificate: ResultCertificate, thirdCount: 1 | 2 = 1): void {
    const { header } = certificate;
    // Validators that have left have no stake to lose, so their keys must not certify later heights.
    const laterEpochHeight = this.endHeights.get(header.epoch);
    if (laterEpochHeight !== undefined && header.height >= laterEpochHeight) {
      throw new VerificationError(`the result of height ${header.height} names epoch ${header.epoch}, which had ended`);
    }
    if (thirdCount === 1 && this.lastCertifiedRoot && equalBytes(this.lastCertifiedRoot, header.hash)) return;
    const verified = this.verifySignatures(certificate, thirdCount);
    if (header.height > (this.highestCertificate?.header.height ?? 0n)) this.highestCertificate = verified;
  }

  /** Checks them also if the same result has been certified before. Returns only those that it has checked. */
  verifySignatures({ header, signatures }: ResultCertificate, thirdCount: 1 | 2 = 1): ResultCertificate {
    const committee = this.getCommittee(header.epoch);
    const description = `the result of height ${header.height}`;
    const statement = encode(ResultStatement, { ...header, resultRoot: header.hash });
    const digest = this.computeDigest("tuvalo/result-vote", statement);
    const signers = new Set<number>();
    // Signatures past the threshold add nothing, and each costs two scalar multiplications.
    for (const { signer, signature } of signatures) {
      const validator = committee.findValidator(signer);
      if (validator === undefined || signers.has(signer)) {
        throw new VerificationError(`${description} has the unknown or repeated signer ${signer}`);
      }
      this.verifySignature(validator, digest, signature, description);
      if (committee.exceedsThirds(signers.add(signer), thirdCount)) {
        this.lastCertifiedRoot = header.hash;
        for (
          let epoch = header.epoch - 1;
          epoch >= 0 && (this.endHeights.get(epoch) ?? Infinity) > header.height;
          --epoch
        )
          this.endHeights.set(epoch, header.height);
        return {
          header,
          signatures: signatures.slice(0, signers.size).sort((left, right) => left.signer - right.signer),
        };
      }
    }
    throw new VerificationError(`${description} is not signed by more than ${thirdCount}/3 of the stake`);
  }

  verifyUpdates({ certificate, indexes, updates, proof }: ProvenUpdates): void {
    const leaves = updates.map((update) => update.hash);
    if (!verifyMerkleProof(certificate.header.updateRoot, indexes, leaves, proof)) {
      throw new VerificationError(`an update is not under the update root of height ${certificate.header.height}`);
    }
    this.verifyCertificate(certificate);
  }

  verifyHeartbeats({ certificate, indexes, heartbeats, proof }: ProvenHeartbeats): void {
    const { height, stateRoots } = certificate.header;
    const leaves = heartbeats.map((heartbeat) => heartbeat.hash);
    if (stateRoots === undefined || !verifyMerkleProof(stateRoots.heartbeatRoot, indexes, leaves, proof)) {
      throw new VerificationError(`a heartbeat is not under the heartbeat root of height ${height}`);
    }
    this.verifyCertificate(certificate);
  }

  /** The lists of the result are empty if there are no `pages`. */
  verifyAccount(account: Uint8Array, { proofs, view, pages }: ProvenAccount): AccountSnapshot {
    if (proofs.length !== Math.max(pages.length, 1) || proofs.length > maxProvenPageCount)
      throw new VerificationError(`an account has ${proofs.length} heartbeats and ${pages.length} pages`);
    const viewHash = computeTaggedHash("tuvalo/account-view", encode(AccountView, view));
    const chain = new PageChain();
    let height = 0n;
    for (const [index, proof] of proofs.entries()) {
      this.verifyHeartbeats(proof);
      height = proof.certificate.header.height;
      const [heartbeat, ...others] = proof.heartbeats;
      if (heartbeat === undefined || others.length > 0 || !equalBytes(heartbeat.account, account))
        throw new VerificationError(`the heartbeat of height ${height} does not match the read`);
      const page = pages[index];
      if (
        (index === proofs.length - 1 && !equalBytes(heartbeat.viewHash, viewHash)) ||
        (page !== undefined && !equalBytes(heartbeat.pageHash, computeTaggedHash("tuvalo/list-page", page)))
      )
        throw new VerificationError(`the account does not match its heartbeat of height ${height}`);
      if (page !== undefined) chain.addPage(height, heartbeat.updateHeight, decode(ListPage, page));
    }
    return { height, ...view, ...chain.lists };
  }

  verifyMarkets({ certificate, parameters, statuses }: ProvenMarkets): MarketsSnapshot {
    const { height, stateRoots } = certificate.header;
    const markets = parameters.flatMap((market, index) => {
      const status = statuses[index];
      return status === undefined ? [] : [{ parameters: market, ...status }];
    });
    const hash = computeTaggedHash("tuvalo/markets", encode(MarketViews, markets));
    if (stateRoots === undefined || !equalBytes(stateRoots.marketsHash, hash)) {
      throw new VerificationError(`the markets do not match the result of height ${height}`);
    }
    this.verifyCertificate(certificate);
    return { height, markets };
  }

  /** Returns the index of the leader that promised to include the orders. */
  verifyPreconfirmation({ promise, signature, groupPath, indexes, orders, proof }: Preconfirmation): number {
    const leaves = orders.map((order) => computeTaggedHash("tuvalo/promise-leaf", order.orderId, order.witnessDigest));
    const groupRoot = computeMerkleRoot(indexes, leaves, proof);
    if (groupRoot === undefined || !verifyMerklePath(promise.root, groupRoot, groupPath)) {
      throw new VerificationError(`the promise of round ${promise.round} does not cover its orders`);
    }
    if (promise.epoch < this.latestEpoch - 1) {
      throw new VerificationError(`the promise is of epoch ${promise.epoch}, but the latest is ${this.latestEpoch}`);
    }
    const leader = this.getCommittee(promise.epoch).getLeader(promise.round);
    const digest = this.computeDigest("tuvalo/order-promise", encode(LeaderPromise, promise));
    this.verifySignature(leader, digest, signature, `the promise of round ${promise.round}`);
    return leader.index;
  }

  verifyDropStatement(validator: ValidatorInfo, statement: DropStatement, signature: Uint8Array): void {
    const digest = this.computeDigest("tuvalo/drop", encode(DropStatement, statement));
    this.verifySignature(validator, digest, signature, `the drop statement of height ${statement.height}`);
  }

  computeDigest(tag: string, encodedValue: Uint8Array): Uint8Array {
    return computeTaggedHash(tag, this.chainId, encodedValue);
  }

  getVerifyingKey(consensusKey: Uint8Array): VerifyingKey {
    const cacheKey = bytesToHex(consensusKey);
    let key = this.verifyingKeys.get(cacheKey);
    if (key === undefined) {
      if (this.verifyingKeys.size === maxCachedKeyCount) this.verifyingKeys.clear();
      this.verifyingKeys.set(cacheKey, (key = new VerifyingKey(consensusKey)));
    }
    return key;
  }

  private enterEpoch(proof: EpochProof): void {
    const { certificate, info } = proof;
    this.announcementHeights[info.epoch - 1] = certificate.header.height;
    this.epochTimeMs = certificate.header.timeMs;
    this.committees[info.epoch] = new Committee(info.epoch, info.validators, info.keys);
    this.lastProofs = [...this.lastProofs, proof].slice(-maxCheckpointProofCount);
  }

  /** The later proofs are verified, so damage to the first validator set shows here. */
  private loadCheckpoint(checkpoint: Uint8Array): void {
    // The decoded fields refer to these bytes, so the caller's are copied.
    const { genesis, proofs } = decode(Checkpoint, Uint8Array.from(checkpoint));
    this.addGenesis(genesis);
    const [first, second] = proofs;
    if (first !== undefined && second !== undefined && first.info.epoch > 1) {
      if (first.info.epoch > maxCheckpointEpoch)
        throw new VerificationError(`the checkpoint's epoch ${first.info.epoch} is too high`);
      this.skippedHeight = second.certificate.header.height;
      this.enterEpoch(first);
    }
    for (const proof of proofs) this.addEpochProof(proof);
  }

  private verifySignature(validator: ValidatorInfo, digest: Uint8Array, signature: Uint8Array, subject: string): void {
    if (!this.getVerifyingKey(validator.consensusKey).verifySignature(digest, signature)) {
      throw new VerificationError(`${subject} has no valid signature of validator ${validator.index}`);
    }
  }
}
