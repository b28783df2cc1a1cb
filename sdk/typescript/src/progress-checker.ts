// A validator whose disk has stalled still answers, and shows the chain as halted. Only another validator's newer result
// tells the two apart, so this asks for one while orders wait and no result comes.
import { sleep } from "#platform";

import { toError, UnknownEpochError } from "./errors.js";
import type { ResultCertificate, ValidatorInfo } from "./schema/chain.js";
import { connectTimeoutMs } from "./session.js";
import type { Session } from "./session.js";
import type { WitnessLinks } from "./witness-links.js";

const overdueResultMs = 100;
const firstIntervalMs = 50;
const maxIntervalMs = 500;
/** Each needs a connection. */
const maxAskedCount = 3;
/** A result reaches the validators at different times, so a shorter lead shows nothing. */
const minLeadBlocks = 3n;

export class ProgressChecker {
  private nextCheckTimeMs = 0;
  private checkCount = 0;
  private survey: Promise<void> | undefined;

  constructor(
    private readonly session: Session,
    private readonly witnesses: WitnessLinks,
  ) {}

  /** Call it at each tick while orders are unresolved. */
  onTick(): void {
    const { session } = this;
    const unchangedMs = session.unchangedHeadMs;
    const nowMs = performance.now();
    if (unchangedMs < session.scaleTimeout(overdueResultMs) || nowMs < this.nextCheckTimeMs) return;
    // An overloaded validator falls behind too, and its traders would take their load to the others.
    if (session.answers.isOverloadedAt(session.activeTimeMs - unchangedMs)) return;
    // A halt is long, and every trader with orders asks in it.
    this.nextCheckTimeMs = nowMs + Math.min(Math.max(unchangedMs / 4, firstIntervalMs), maxIntervalMs);
    const others = this.witnesses.rankValidators(new Set()).filter(({ index }) => index !== session.validator?.index);
    const validator = others[this.checkCount++ % Math.min(others.length, maxAskedCount)];
    if (validator !== undefined) void this.askValidator(validator);
  }

  /**
   * Asks every validator once for its newest result, and leaves the client's own if that is behind. The head then covers
   * every result that a reachable validator has.
   */
  surveyValidators(): Promise<void> {
    const { session } = this;
    const addCertificate = (certificate: ResultCertificate) => {
      if (certificate.header.height > session.head.height) session.leaveLaggingValidator(certificate);
    };
    return (this.survey ??= (async () => {
      const validators = this.witnesses.rankValidators(new Set());
      const replies = Promise.all(validators.map((validator) => this.requestCertificate(validator, addCertificate)));
      const controller = new AbortController();
      await Promise.race([replies, sleep(session.surveyTimeoutMs, controller.signal)]);
      controller.abort();
    })());
  }

  private askValidator(validator: ValidatorInfo): Promise<void> {
    const { session } = this;
    const { link: ingress, head } = session;
    const knownHeight = head.height;
    return this.requestCertificate(validator, (certificate) => {
      if (certificate.header.height < knownHeight + minLeadBlocks) return;
      if (session.link === ingress && head.height === knownHeight) session.leaveLaggingValidator(certificate);
    });
  }

  /** `onCertificate` gets one above the head, unverified. If it throws, the validator's link is closed. */
  private async requestCertificate(
    validator: ValidatorInfo,
    onCertificate: (certificate: ResultCertificate) => void,
  ): Promise<void> {
    const knownHeight = this.session.head.height;
    const timeoutMs = this.session.scaleTimeout(connectTimeoutMs);
    const { link, settled } = this.witnesses.getWitness(validator, timeoutMs);
    try {
      await settled;
      const { certificate } = await link.requestReply({ kind: "statusRequest", knownHeight }, "status", timeoutMs);
      if (certificate !== undefined) onCertificate(certificate);
    } catch (error) {
      if (!(error instanceof UnknownEpochError)) link.close(toError(error));
    }
  }
}
