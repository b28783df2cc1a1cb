// An observer's binary HTTP endpoints. Replies are decoded here, and verified by the caller.
import { concatBytes } from "@noble/hashes/utils.js";

import type { ChainVerifier } from "./chain-verifier.js";
import { decode, list } from "./codec.js";
import type { Codec } from "./codec.js";
import { toError } from "./errors.js";
import { EpochProof, Genesis } from "./schema/chain.js";
import type { ResultCertificate } from "./schema/chain.js";

const requestTimeoutMs = 30_000;
const maxReplySize = 64 << 20;
export const maxRangeCount = 1024;

export class ObserverClient {
  constructor(
    private readonly url: string,
    readonly verifier: ChainVerifier,
  ) {}

  /** GETs `/v1/raw/PATH`, or POSTs `body` to it. */
  async fetchValue<T>(codec: Codec<T>, path: string, body?: Uint8Array): Promise<T> {
    const response = await fetch(`${this.url.replace(/\/+$/, "")}/v1/raw/${path}`, {
      method: body === undefined ? "GET" : "POST",
      body,
      redirect: "error",
      signal: AbortSignal.timeout(requestTimeoutMs),
    }).catch((error: unknown) => {
      throw toError(toError(error).cause ?? error);
    });
    const chunks: Uint8Array[] = [];
    let size = 0;
    // Not every browser can iterate over a stream.
    const reader = response.body?.getReader();
    for (let chunk; (chunk = (await reader?.read())?.value as Uint8Array | undefined);) {
      if ((size += chunk.length) > maxReplySize) {
        await reader?.cancel();
        throw new Error(`the reply to ${path} exceeds ${maxReplySize} bytes`);
      }
      chunks.push(chunk);
    }
    const bytes = concatBytes(...chunks);
    if (!response.ok)
      throw new Error(
        `${path} returned status ${response.status}: ${new TextDecoder().decode(bytes.subarray(0, 200))}`,
      );
    return decode(codec, bytes);
  }

  /** Fetches whatever epoch proofs the certificate needs, and verifies it. */
  async verifyCertificate(certificate: ResultCertificate): Promise<void> {
    const { verifier } = this;
    if (verifier.latestEpoch < 0) verifier.addGenesis(await this.fetchValue(Genesis, "genesis"));
    while (verifier.latestEpoch < certificate.header.epoch) {
      const nextEpoch = verifier.latestEpoch + 1;
      const proofs = await this.fetchValue(list(EpochProof), `epochs?from=${nextEpoch}&count=${maxRangeCount}`);
      for (const proof of proofs) verifier.addEpochProof(proof);
      if (verifier.latestEpoch < nextEpoch) throw new Error(`the proof of epoch ${nextEpoch} was omitted`);
    }
    verifier.verifyCertificate(certificate);
  }
}
