// A trader's keys: from a recovery phrase, from a key file, and as viewer key text. No error quotes a secret.
import { secp256k1 } from "@noble/curves/secp256k1.js";
import { bytesToHex, concatBytes, equalBytes, hexToBytes } from "@noble/curves/utils.js";
import { generateMnemonic, mnemonicToSeedSync, validateMnemonic } from "@scure/bip39";
import { wordlist } from "@scure/bip39/wordlists/english.js";

import { bytes16, bytes32, decode, encode, struct, u32, union } from "../codec.js";
import { computeTaggedHash } from "./hash.js";
import { SigningKey } from "./schnorr.js";

/** The account key, or a trade-only key that the account has authorized. */
export interface Signer {
  readonly key: SigningKey;
  readonly accountId: Uint8Array;
}

export interface TraderKeys extends Signer {
  readonly spendKey: SigningKey;
  readonly viewerKey: ViewerKey;
}

export interface ViewerKey {
  readonly secret: Uint8Array;
  readonly spendPublicKey: Uint8Array;
  readonly accountId: Uint8Array;
}

const viewerKeyPrefix = "tuvalo-viewer-1-";
const viewerKeyTag = "tuvalo/viewer-key-checksum";
const viewerKeyCodec = struct({ secret: bytes32, spendPublicKey: bytes32, accountId: bytes16 });
const keyFilePrefix = "tuvalo-trader-key-v1:";
const keyFileCodec = union({
  account: struct({ accountSecret: bytes32, spendSecret: bytes32, viewerSecret: bytes32 }),
  tradeOnly: struct({ secret: bytes32, accountId: bytes16 }),
});
const checksumSize = 4;

export function deriveScalar(seed: Uint8Array): Uint8Array {
  return secp256k1.utils.isValidSecretKey(seed) ? seed : deriveScalar(computeTaggedHash("tuvalo/scalar", seed));
}

function assembleKeys(accountSecret: Uint8Array, spendSecret: Uint8Array, viewerSecret: Uint8Array): TraderKeys {
  const key = new SigningKey(accountSecret);
  const spendKey = new SigningKey(spendSecret);
  const accountId = computeTaggedHash("tuvalo/account-id", key.publicKey).slice(0, 16);
  return {
    key,
    accountId,
    spendKey,
    viewerKey: { secret: viewerSecret, spendPublicKey: spendKey.publicKey, accountId },
  };
}

/** Returns a new 24-word recovery phrase. */
export function generatePhrase(): string {
  return generateMnemonic(wordlist, 256);
}

/**
 * Letter case and the white space between words do not matter. Each `bip39Passphrase` gives another account, which
 * `tuvalo key restore` cannot restore.
 */
export function deriveKeys(phrase: string, options: { readonly bip39Passphrase?: string } = {}): TraderKeys {
  const { bip39Passphrase: passphrase = "" } = options;
  const words = phrase.trim().toLowerCase().split(/\s+/);
  const unknownIndex = words.findIndex((word) => !wordlist.includes(word));
  if (unknownIndex >= 0) throw new Error(`word ${unknownIndex + 1} of the phrase is not in the BIP-39 English list`);
  if (!validateMnemonic(words.join(" "), wordlist)) {
    throw new Error(`the phrase of ${words.length} words has the wrong length or checksum`);
  }
  if (/\P{ASCII}/u.test(passphrase)) throw new Error("the passphrase must be ASCII");
  return deriveKeysFromSeed(mnemonicToSeedSync(words.join(" "), passphrase));
}

/**
 * The keys of an ordinary account that `keys` can always derive again. They reveal nothing of `keys`, and the chain
 * holds no link between the two. `index` 0 is the account of `keys` itself.
 */
export function deriveSubAccount(keys: TraderKeys, index: number): TraderKeys {
  if (index === 0) return keys;
  return deriveKeysFromSeed(
    computeTaggedHash("tuvalo/sub-account", concatBytes(keys.key.exportSecret(), encode(u32, index))),
  );
}

function deriveKeysFromSeed(seed: Uint8Array): TraderKeys {
  const deriveSecret = (name: string) => deriveScalar(computeTaggedHash(`tuvalo/${name}-key`, seed));
  return assembleKeys(deriveSecret("account"), deriveSecret("spend"), deriveSecret("viewer"));
}

function parseChecksummedText(text: string, prefix: string, tag: string, description: string): Uint8Array {
  const line = text.trim().toLowerCase();
  if (!line.startsWith(prefix)) throw new Error(`the ${description} does not start with "${prefix}"`);
  const digits = line.slice(prefix.length);
  const bytes = /^([0-9a-f]{2})+$/.test(digits) ? hexToBytes(digits) : new Uint8Array();
  const payload = bytes.subarray(0, -checksumSize);
  if (!equalBytes(computeTaggedHash(tag, payload).subarray(0, checksumSize), bytes.subarray(-checksumSize))) {
    throw new Error(`the ${description} is damaged: its checksum does not match`);
  }
  return payload;
}

/** Parses the content of an unencrypted key file of `tuvalo key`. A trade-only key gives a plain `Signer`. */
export function parseKeyFile(text: string): TraderKeys | Signer {
  const file = decode(keyFileCodec, parseChecksummedText(text, keyFilePrefix, keyFilePrefix, "unencrypted key file"));
  if (file.kind === "tradeOnly") return { key: new SigningKey(file.secret), accountId: file.accountId };
  return assembleKeys(file.accountSecret, file.spendSecret, file.viewerSecret);
}

export function parseViewerKey(text: string): ViewerKey {
  return decode(viewerKeyCodec, parseChecksummedText(text, viewerKeyPrefix, viewerKeyTag, "viewer key"));
}

export function formatViewerKey(key: ViewerKey): string {
  const payload = encode(viewerKeyCodec, key);
  const checksum = computeTaggedHash(viewerKeyTag, payload).subarray(0, checksumSize);
  return viewerKeyPrefix + bytesToHex(concatBytes(payload, checksum));
}
