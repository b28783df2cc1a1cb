// The initiator of Noise_NX_25519_ChaChaPoly_SHA256 (the Noise Protocol Framework, revision 34):
//   -> e
//   <- e, ee, s, es
import { chacha20poly1305 } from "@noble/ciphers/chacha.js";
import { x25519 } from "@noble/curves/ed25519.js";
import { hkdf } from "@noble/hashes/hkdf.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";

const protocolName = utf8ToBytes("Noise_NX_25519_ChaChaPoly_SHA256"); // Exactly one hash long.
const keySize = 32;
const tagSize = 16;
const empty = new Uint8Array();

/** One direction of a channel. */
export class NoiseCipher {
  readonly #key: Uint8Array;
  #nextNonce = 0n;

  constructor(key: Uint8Array) {
    this.#key = key;
  }

  sealMessage(plaintext: Uint8Array, associatedData: Uint8Array = empty): Uint8Array {
    return this.#takeCipher(associatedData).encrypt(plaintext);
  }

  /** Throws unless `ciphertext` is the peer's next message. */
  openMessage(ciphertext: Uint8Array, associatedData: Uint8Array = empty): Uint8Array {
    try {
      return this.#takeCipher(associatedData).decrypt(ciphertext);
    } catch (cause) {
      throw new Error("a Noise message failed authentication", { cause });
    }
  }

  #takeCipher(associatedData: Uint8Array) {
    const nonce = new Uint8Array(12);
    new DataView(nonce.buffer).setBigUint64(4, this.#nextNonce++, true);
    return chacha20poly1305(this.#key, nonce, associatedData);
  }
}

export interface NoiseChannel {
  /** The responder has proven that it holds this X25519 key. The caller must authenticate it. */
  readonly staticKey: Uint8Array;
  readonly payload: Uint8Array;
  readonly handshakeHash: Uint8Array;
  readonly sender: NoiseCipher;
  readonly receiver: NoiseCipher;
}

export class NoiseInitiator {
  readonly firstMessage: Uint8Array;
  readonly #ephemeralSecret: Uint8Array;
  #hash: Uint8Array = protocolName;
  #chainingKey: Uint8Array = protocolName;

  /** `payload` travels in the clear. */
  constructor(prologue: Uint8Array, ephemeralSecret: Uint8Array, payload: Uint8Array = empty) {
    this.#ephemeralSecret = ephemeralSecret;
    const ephemeralKey = x25519.getPublicKey(ephemeralSecret);
    for (const part of [prologue, ephemeralKey, payload]) this.#mixHash(part);
    this.firstMessage = concatBytes(ephemeralKey, payload);
  }

  /** Call it once, with the responder's message. */
  finishHandshake(message: Uint8Array): NoiseChannel {
    const payloadOffset = 2 * keySize + tagSize;
    if (message.length < payloadOffset + tagSize) throw new Error(`the Noise reply has only ${message.length} bytes`);
    const ephemeralKey = message.subarray(0, keySize);
    this.#mixHash(ephemeralKey);
    const staticKey = this.#openField(ephemeralKey, message.subarray(keySize, payloadOffset));
    const payload = this.#openField(staticKey, message.subarray(payloadOffset));
    const [senderKey, receiverKey] = this.#deriveKeys(empty);
    const [sender, receiver] = [new NoiseCipher(senderKey), new NoiseCipher(receiverKey)];
    return { staticKey, payload, handshakeHash: this.#hash, sender, receiver };
  }

  #mixHash(data: Uint8Array): void {
    this.#hash = sha256(concatBytes(this.#hash, data));
  }

  #deriveKeys(input: Uint8Array): [Uint8Array, Uint8Array] {
    const output = hkdf(sha256, input, this.#chainingKey, empty, 2 * keySize);
    return [output.slice(0, keySize), output.slice(keySize)];
  }

  /** MixKey of the exchange with `peerKey`, then DecryptAndHash. */
  #openField(peerKey: Uint8Array, ciphertext: Uint8Array): Uint8Array {
    const [chainingKey, key] = this.#deriveKeys(x25519.getSharedSecret(this.#ephemeralSecret, peerKey));
    this.#chainingKey = chainingKey;
    const plaintext = new NoiseCipher(key).openMessage(ciphertext, this.#hash);
    this.#mixHash(ciphertext);
    return plaintext;
  }
}
