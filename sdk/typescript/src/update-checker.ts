// Finds that the client's validator withholds the account's newest update. Its heartbeats prove that it does not. While
// none come, as for an account that is not registered, this asks other validators for that update's height at intervals.
import { equalBytes } from "@noble/curves/utils.js";

import type { ChainVerifier } from "./chain-verifier.js";
import type { DropProver } from "./drop-prover.js";
import { VerificationError } from "./errors.js";
import { HeartbeatMonitor } from "./heartbeat-monitor.js";
import type { OrderTracker } from "./order-tracker.js";
import type { ResultCertificate, ValidatorInfo } from "./schema/chain.js";
import type { MessageOf, ProvenHeartbeats } from "./schema/messages.js";
import type { Session } from "./session.js";
import type { WitnessLinks } from "./witness-links.js";

const checkIntervalMs = 2000;
const requestTimeoutMs = 1000;
// In block time. A reply to `updatesRequest` can be a little ahead of the pushes.
const maxPushDelayMs = 300n;

export class UpdateChecker {
  readonly heartbeats = new HeartbeatMonitor();
  /** The block time of the last push. */
  private pushTimeMs = 0n;
  private nextCheckTimeMs = performance.now() + checkIntervalMs;
  /** Those that gave the last proof. They are asked first. */
  private signers: ReadonlySet<number> = new Set();
  /** Not verified yet. A faulty validator can hold back the client's head, but not these. */
  private certificates: ResultCertificate[] = [];

  constructor(
    private readonly verifier: ChainVerifier,
    private readonly account: Uint8Array,
    private readonly session: Session,
    private readonly tracker: OrderTracker,
    private readonly witnesses: WitnessLinks,
    private readonly prover: DropProver,
  ) {}

  /** A new link needs a heartbeat period to cover the account. */
  onReady(): void {
    this.heartbeats.onLogout();
    this.requestStatus();
    if (this.nextCheckTimeMs !== Infinity) this.nextCheckTimeMs = performance.now() + checkIntervalMs;
  }

  /** Returns the height of the account's latest update that `proven` shows, or 0. */
  addHeartbeats(proven: ProvenHeartbeats): bigint {
    this.verifier.verifyHeartbeats(proven);
    const heartbeat = proven.heartbeats.find(({ account }) => equalBytes(account, this.account));
    if (heartbeat === undefined) return 0n;
    const { height, timeMs } = proven.certificate.header;
    this.heartbeats.onHeartbeat(height, timeMs);
    this.tracker.addDropProof(height, heartbeat.updateHeight);
    return heartbeat.updateHeight;
  }

  /** A validator pushes a block's heartbeats before any later message, so its status shows whether it owes one. */
  checkStatus({ height }: MessageOf<"status">): void {
    const { head } = this.session;
    if (height === head.height) this.heartbeats.onStatus(height, head.timeMs);
    if (height >= head.height) this.checkHeartbeats(head.timeMs);
  }

  /** The validator has pushed the verified block of `timeMs`, and so owes the heartbeats of its previous push. */
  checkPush(timeMs: bigint): void {
    if (timeMs <= this.pushTimeMs) return;
    const previousTimeMs = this.pushTimeMs;
    this.pushTimeMs = timeMs;
    this.checkHeartbeats(previousTimeMs - maxPushDelayMs);
  }

  markRegistered(height: bigint): void {
    if (this.heartbeats.isMissing) this.requestStatus();
    this.heartbeats.onRegistered(height);
  }

  /** More than a third of stake has named `updateHeight` as that of the latest update up to `height`. */
  addDropProof(height: bigint, updateHeight: bigint): void {
    if (updateHeight > 0n) this.markRegistered(updateHeight);
    const { height: headHeight } = this.session.head;
    this.tracker.addDropProof(height < headHeight ? height : headHeight, updateHeight, updateHeight === 0n);
  }

  onTick(): void {
    if (!this.heartbeats.isWatching && performance.now() >= this.nextCheckTimeMs && !this.tracker.hasGap)
      void this.checkUpdates();
  }

  private checkHeartbeats(timeMs: bigint): void {
    const finding = this.heartbeats.checkHeartbeats(timeMs);
    if (finding === "withheld") throw new Error(`it has withheld a heartbeat up to height ${this.session.head.height}`);
    if (finding === "missing" && this.nextCheckTimeMs !== Infinity) this.nextCheckTimeMs = 0;
  }

  /** Its reply starts the account's period, or shows that a heartbeat was withheld. */
  private requestStatus(): void {
    this.session.link?.sendMessage({ kind: "statusRequest", knownHeight: this.session.head.height });
  }

  private async checkUpdates(): Promise<void> {
    const startTimeMs = performance.now();
    this.nextCheckTimeMs = Infinity;
    const height = this.findCertifiedHeight();
    const committee = this.verifier.getCommittee();
    const indexes = new Set<number>();
    const firstValidators = this.witnesses
      .rankValidators(this.signers)
      .filter(({ index }) => !committee.exceedsThirds(indexes, 1) && indexes.add(index));
    const proof =
      (await this.requestProof(height, firstValidators)) ?? (await this.requestProof(height, committee.validators));
    if (proof !== undefined) {
      this.signers = proof.signers;
      this.addDropProof(height, proof.updateHeight);
    }
    this.nextCheckTimeMs = startTimeMs + checkIntervalMs;
  }

  private requestProof(height: bigint, validators: readonly ValidatorInfo[]) {
    const timeoutMs = this.session.scaleTimeout(requestTimeoutMs);
    // A failure closes the link.
    for (const validator of validators) this.requestCertificate(validator, height, timeoutMs).catch(() => {});
    return this.prover.proveLatestUpdate(height, this.tracker.deliveredHeight, timeoutMs, validators);
  }

  private async requestCertificate(validator: ValidatorInfo, knownHeight: bigint, timeoutMs: number): Promise<void> {
    const { link, settled } = this.witnesses.getWitness(validator, timeoutMs);
    await settled;
    const { certificate } = await link.requestReply({ kind: "statusRequest", knownHeight }, "status", timeoutMs);
    if (certificate !== undefined) this.certificates.push(certificate);
  }

  private findCertifiedHeight(): bigint {
    let { height } = this.session.head;
    for (const certificate of this.certificates.splice(0)) {
      if (certificate.header.height <= height) continue;
      try {
        this.verifier.verifyCertificate(certificate);
        height = certificate.header.height;
      } catch (error) {
        if (!(error instanceof VerificationError)) throw error;
      }
    }
    return height;
  }
}
