// The sender's side of HPKE (RFC 9180) in base mode, with DHKEM(X25519, HKDF-SHA256), HKDF-SHA256 and AES-128-GCM.
import { exchangeKeys, sealAesGcm } from "#platform";
import { expand, extract } from "@noble/hashes/hkdf.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";

const empty = new Uint8Array();
const kemSuite = concatBytes(utf8ToBytes("HPKE-v1KEM"), hexToBytes("0020"));
const hpkeSuite = concatBytes(utf8ToBytes("HPKE-v1HPKE"), hexToBytes("002000010001"));

function extractLabeled(suite: Uint8Array, salt: Uint8Array, label: string, input: Uint8Array): Uint8Array {
  return extract(sha256, concatBytes(suite, utf8ToBytes(label), input), salt);
}

function expandLabeled(suite: Uint8Array, key: Uint8Array, label: string, info: Uint8Array, size: number): Uint8Array {
  return expand(sha256, key, concatBytes(Uint8Array.of(0, size), suite, utf8ToBytes(label), info), size);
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
    return { sequence, ciphertext: sealAesGcm(this.#key, nonce, plaintext) };
  }
}
