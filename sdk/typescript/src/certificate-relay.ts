// A halt can leave the last certificates with a few validators, although more than a third of stake has executed and
// signed those results. This carries them to the others, which then serve the same state.
import type { ChainVerifier } from "./chain-verifier.js";
import { toError } from "./errors.js";
import type { ResultCertificate } from "./schema/chain.js";
import type { ValidatorLink } from "./validator-link.js";

const exchangeIntervalMs = 400;
const maxCertificateCount = 16;

export class CertificateRelay {
  /** Verified, and ascending. */
  private certificates: ResultCertificate[] = [];
  private readonly nextExchangeTimesMs = new WeakMap<ValidatorLink, number>();

  constructor(private readonly verifier: ChainVerifier) {}

  /** `link`'s validator serves the state of `height`. It gets the later certificates, and is asked for missing ones. */
  exchangeCertificates(link: ValidatorLink, height: bigint, timeoutMs: number): void {
    const nowMs = performance.now();
    if (nowMs < (this.nextExchangeTimesMs.get(link) ?? 0)) return;
    this.nextExchangeTimesMs.set(link, nowMs + exchangeIntervalMs);
    const { highestCertificate } = this.verifier;
    if (highestCertificate === undefined) return;
    this.addCertificate(highestCertificate);
    const certificates = this.certificates.filter(({ header }) => header.height > height);
    if (certificates.length > 0) link.sendMessage({ kind: "certificates", certificates });
    const after = this.certificates.length < maxCertificateCount ? 0n : highestCertificate.header.height;
    if (height > after)
      this.requestCertificates(link, after, timeoutMs).catch((error: unknown) => link.close(toError(error)));
  }

  private async requestCertificates(link: ValidatorLink, after: bigint, timeoutMs: number): Promise<void> {
    const { certificates } = await link.requestReply({ kind: "certificatesRequest", after }, "certificates", timeoutMs);
    for (const certificate of certificates.slice(-maxCertificateCount)) {
      const { epoch, height } = certificate.header;
      if (epoch > this.verifier.latestEpoch || this.hasCertificate(height)) continue;
      this.verifier.verifyCertificate(certificate);
      this.addCertificate(this.verifier.verifySignatures(certificate));
    }
  }

  private hasCertificate(height: bigint): boolean {
    return this.certificates.some(({ header }) => header.height === height);
  }

  private addCertificate(certificate: ResultCertificate): void {
    if (this.hasCertificate(certificate.header.height)) return;
    const { height } = (this.verifier.highestCertificate ?? certificate).header;
    this.certificates = [...this.certificates, certificate]
      .filter(({ header }) => header.height + BigInt(maxCertificateCount) > height)
      .sort((left, right) => Number(left.header.height - right.header.height));
  }
}
