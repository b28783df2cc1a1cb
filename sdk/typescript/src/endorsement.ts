// A validator's consensus key vouches for its short-lived TLS key. docs/protocol.md has the format.
import { bytesToHex, equalBytes } from "@noble/curves/utils.js";

import type { ChainVerifier } from "./chain-verifier.js";
import { bytes32, bytes64, decode, encode, list, struct, u64 } from "./codec.js";
import { VerificationError } from "./errors.js";

/** The handshake proves that the server holds `tlsKey`, and nothing about `endorsement`. */
export interface TlsCertificate {
  /** An Ed25519 public key. */
  readonly tlsKey: Uint8Array;
  /** Empty if the certificate has none. */
  readonly endorsement: Uint8Array;
}

const Endorsement = struct({ expiryMs: u64, signers: list(struct({ key: bytes32, signature: bytes64 })) });
const EndorsedStatement = struct({ tlsKey: bytes32, expiryMs: u64 });

/** Throws unless `consensusKey` has endorsed the certificate for the verifier's chain, and that has not expired. */
export function verifyEndorsement(
  verifier: ChainVerifier,
  consensusKey: Uint8Array,
  { tlsKey, endorsement }: TlsCertificate,
): void {
  const keyName = `consensus key ${bytesToHex(consensusKey)}`;
  if (endorsement.length === 0) throw new VerificationError("no consensus key has signed the TLS certificate");
  const { expiryMs, signers } = decode(Endorsement, endorsement);
  const signer = signers.find(({ key }) => equalBytes(key, consensusKey));
  if (signer === undefined) throw new VerificationError(`the TLS certificate does not name the validator's ${keyName}`);
  const digest = verifier.computeDigest("tuvalo/tls-endorsement", encode(EndorsedStatement, { tlsKey, expiryMs }));
  if (!verifier.getVerifyingKey(consensusKey).verifySignature(digest, signer.signature)) {
    throw new VerificationError(`the TLS certificate's signature of ${keyName} is invalid, or is for another chain`);
  }
  // Both times must have passed the expiry, so a wall clock that is ahead refuses no validator.
  if (expiryMs < verifier.epochTimeMs && expiryMs < Date.now()) {
    throw new VerificationError(`the TLS certificate of ${keyName} expired at Unix time ${expiryMs} ms`);
  }
}
