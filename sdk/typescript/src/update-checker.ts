// Finds that the client's validator withholds the account's newest update. Its heartbeats prove that it does not. While
// none come, as for an account that is not registered, this asks other validators for that update's height at intervals.
import { equalBytes } from "@noble/curves/utils.js";

import type { ChainVerifier } from "./chain-verifier.js";
import type { DropProver } from "./drop-prover.js";
import { VerificationError } from "./errors.js";
import type { OrderTracker } from "./order-tracker.js";
import type { ResultCertificate, ValidatorInfo } from "./schema/chain.js";
import type { MessageOf, ProvenHeartbeats } from "./schema/messages.js";
import { heartbeatPeriodMs, isHeartbeatSuperseded } from "./schema/trading.js";
import type { Session } from "./session.js";
import type { WitnessLinks } from "./witness-links.js";

const checkIntervalMs = 2000;
const requestTimeoutMs = 1000;

export class UpdateChecker {
  /** One has come, so the account is registered. */
  hasHeartbeats = false;
  /** The block time of the last one on the current link, or of a status after its login. */
  private heartbeatTimeMs: bigint | undefined;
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
    this.heartbeatTimeMs = undefined;
    if (this.nextCheckTimeMs !== Infinity) this.nextCheckTimeMs = performance.now() + checkIntervalMs;
  }

  /** Returns the height of the account's latest update that `proven` shows, or 0. */
  addHeartbeats(proven: ProvenHeartbeats): bigint {
    this.verifier.verifyHeartbeats(proven);
    const heartbeat = proven.heartbeats.find(({ account }) => equalBytes(account, this.account));
    if (heartbeat === undefined) return 0n;
    const { height, timeMs } = proven.certificate.header;
    this.hasHeartbeats = true;
    if (timeMs > (this.heartbeatTimeMs ?? 0n)) this.heartbeatTimeMs = timeMs;
    this.tracker.addDropProof(height, heartbeat.updateHeight);
    return heartbeat.updateHeight;
  }

  /** A validator pushes a block's heartbeats before any later message, so its status shows whether it owes one. */
  checkStatus({ height }: MessageOf<"status">): void {
    const { head } = this.session;
    // A registered account is owed one within a period of its login.
    if (this.hasHeartbeats && height === head.height) this.heartbeatTimeMs ??= head.timeMs;
    if (height < head.height || this.heartbeatTimeMs === undefined) return;
    if (isHeartbeatSuperseded(this.heartbeatTimeMs, head.timeMs))
      throw new Error(`it has withheld a heartbeat up to height ${height}`);
  }

  onTick(): void {
    // A block's updates precede its heartbeats, hence the second period.
    const isCovered =
      this.heartbeatTimeMs !== undefined &&
      !isHeartbeatSuperseded(this.heartbeatTimeMs + heartbeatPeriodMs, this.session.head.timeMs);
    if (!isCovered && performance.now() >= this.nextCheckTimeMs && !this.tracker.hasGap) void this.checkUpdates();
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
      const { height: headHeight } = this.session.head;
      this.signers = proof.signers;
      this.tracker.addDropProof(height < headHeight ? height : headHeight, proof.updateHeight, proof.mayBeUnregistered);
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
