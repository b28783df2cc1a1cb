// The sender's side of HPKE (RFC 9180) in base mode, with DHKEM(X25519, HKDF-SHA256), HKDF-SHA256 and AES-128-GCM.
import { createCipheriv, createPrivateKey, createPublicKey, diffieHellman } from "node:crypto";

import { expand, extract } from "@noble/hashes/hkdf.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";

import { joinBytes } from "../bytes.js";

const empty = new Uint8Array();
const kemSuite = concatBytes(utf8ToBytes("HPKE-v1KEM"), hexToBytes("0020"));
const hpkeSuite = concatBytes(utf8ToBytes("HPKE-v1HPKE"), hexToBytes("002000010001"));

function extractLabeled(suite: Uint8Array, salt: Uint8Array, label: string, input: Uint8Array): Uint8Array {
  return extract(sha256, concatBytes(suite, utf8ToBytes(label), input), salt);
}

function expandLabeled(suite: Uint8Array, key: Uint8Array, label: string, info: Uint8Array, size: number): Uint8Array {
  return expand(sha256, key, concatBytes(Uint8Array.of(0, size), suite, utf8ToBytes(label), info), size);
}

// The DER that precedes the 32 bytes of an X25519 key, from RFC 8410.
const privateKeyPrefix = hexToBytes("302e020100300506032b656e04220420");
const publicKeyPrefix = hexToBytes("302a300506032b656e032100");

/** OpenSSL needs no tables, whose construction would delay the first order. It throws for a key of small order. */
function exchangeKeys(secretKey: Uint8Array, recipientKey: Uint8Array): { publicKey: Uint8Array; secret: Uint8Array } {
  const toDer = (prefix: Uint8Array, key: Uint8Array) => Buffer.from(concatBytes(prefix, key).buffer);
  const privateKey = createPrivateKey({ key: toDer(privateKeyPrefix, secretKey), format: "der", type: "pkcs8" });
  const publicKey = createPublicKey({ key: toDer(publicKeyPrefix, recipientKey), format: "der", type: "spki" });
  return {
    publicKey: createPublicKey(privateKey).export({ format: "der", type: "spki" }).subarray(publicKeyPrefix.length),
    secret: diffieHellman({ privateKey, publicKey }),
  };
}

export class HpkeSender {
  readonly encapsulatedKey: Uint8Array;
  readonly #key: Uint8Array;
  readonly #baseNonce: Uint8Array;
  #nextSequence = 0n;

  constructor(recipientKey: Uint8Array, info: Uint8Array, ephemeralSecret: Uint8Array) {
    const { publicKey, secret: kemSecret } = exchangeKeys(ephemeralSecret, recipientKey);
    this.encapsulatedKey = publicKey;
    const kemKey = extractLabeled(kemSuite, empty, "eae_prk", kemSecret);
    const kemContext = concatBytes(this.encapsulatedKey, recipientKey);
    const sharedSecret = expandLabeled(kemSuite, kemKey, "shared_secret", kemContext, 32);
    const context = concatBytes(
      Uint8Array.of(0),
      extractLabeled(hpkeSuite, empty, "psk_id_hash", empty),
      extractLabeled(hpkeSuite, empty, "info_hash", info),
    );
    const secret = extractLabeled(hpkeSuite, sharedSecret, "secret", empty);
    this.#key = expandLabeled(hpkeSuite, secret, "key", context, 16);
    this.#baseNonce = expandLabeled(hpkeSuite, secret, "base_nonce", context, 12);
  }

  sealMessage(plaintext: Uint8Array): { sequence: bigint; ciphertext: Uint8Array } {
    const sequence = this.#nextSequence++;
    const nonce = this.#baseNonce.slice();
    const view = new DataView(nonce.buffer);
    view.setBigUint64(4, view.getBigUint64(4) ^ sequence);
    const cipher = createCipheriv("aes-128-gcm", this.#key, nonce);
    return { sequence, ciphertext: joinBytes(cipher.update(plaintext), cipher.final(), cipher.getAuthTag()) };
  }
}
