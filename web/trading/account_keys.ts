// Where an account's secret comes from, and where it is kept. A secret is a recovery phrase or a key file's text. It
// is stored only encrypted: under a password, or in a tab's session storage under a key that a sign-out deletes.
import { hkdf } from "@noble/hashes/hkdf.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { base64 } from "@scure/base";
import { entropyToMnemonic } from "@scure/bip39";
import { wordlist } from "@scure/bip39/wordlists/english.js";
import { deriveKeys, deriveSubAccount, formatAccountId, parseKeyFile } from "@tuvalo/sdk";
import type { Signer, TraderKeys } from "@tuvalo/sdk";
import { hexToBytes, isAddressEqual, recoverMessageAddress, stringToBytes } from "viem";
import type { Address } from "viem";
import { createSiweMessage } from "viem/siwe";

import type { Config } from "./config.js";
import type { WalletLink, WalletLinkStore } from "./linked_wallet.js";
import type { Wallet } from "./wallet.js";

const passwordIterationCount = 600_000;
const saltSize = 16;
const nonceSize = 12;

export const isKeyFile = (secret: string): boolean => secret.trim().startsWith("tuvalo-");

export const maxSubAccountIndex = 999;

export function openSecret(secret: string, subAccountIndex = 0): TraderKeys | Signer {
  const keys = isKeyFile(secret) ? parseKeyFile(secret) : deriveKeys(secret);
  if (subAccountIndex === 0) return keys;
  if (!("viewerKey" in keys)) throw new Error("A trade-only key has no sub-accounts.");
  return deriveSubAccount(keys as TraderKeys, subAccountIndex);
}

/**
 * An EIP-4361 message, so that a wallet warns when another site asks for it. Every byte is an input of the account's
 * keys: any change gives each trader a new, empty account.
 */
export function formatKeyMessage(
  { chainId, bridge }: Config,
  address: Address,
  { host, origin }: URL | Location,
): string {
  return createSiweMessage({
    domain: host,
    address,
    statement:
      "This signature is the secret key of your Tuvalo account. Whoever gets it can take your funds. " +
      `Sign it only on ${host}.`,
    uri: origin,
    version: "1",
    chainId: bridge.evmChainId,
    nonce: chainId,
    issuedAt: new Date(0),
  });
}

async function requestPhrase(config: Config, { client, address }: Wallet): Promise<string> {
  const message = formatKeyMessage(config, address, location);
  const signature = await client.signMessage({ account: address, message });
  const signer = await recoverMessageAddress({ message, signature }).catch(() => undefined);
  if (signer === undefined || !isAddressEqual(signer, address))
    throw new Error("A contract wallet cannot derive an account. Create one with a recovery phrase instead.");
  // Wallets differ in the sign of s and in the form of v, but not in r.
  const secretPart = hexToBytes(signature).subarray(0, 32);
  return entropyToMnemonic(hkdf(sha256, secretPart, undefined, stringToBytes("tuvalo/wallet-phrase"), 32), wordlist);
}

/** At a wallet's first use it signs twice, because one whose signatures vary could never open the account again. */
export async function derivePhrase(config: Config, wallet: Wallet, onSecondRequest: () => void): Promise<string> {
  const storageKey = `${config.chainId}/account-of/${wallet.address}`;
  const knownAccount = localStorage.getItem(storageKey);
  const phrase = await requestPhrase(config, wallet);
  const account = formatAccountId(deriveKeys(phrase).accountId);
  if (knownAccount === null) {
    onSecondRequest();
    if ((await requestPhrase(config, wallet)) !== phrase)
      throw new Error("This wallet signs differently each time. Create an account with a recovery phrase instead.");
    localStorage.setItem(storageKey, account);
  } else if (knownAccount !== account) {
    throw new Error(
      `This wallet no longer signs as it did for ${knownAccount}. Open that account with its recovery phrase.`,
    );
  }
  return phrase;
}

async function derivePasswordKey(password: string, salt: BufferSource): Promise<CryptoKey> {
  const bytes = new TextEncoder().encode(password.normalize("NFKC"));
  const material = await crypto.subtle.importKey("raw", bytes, "PBKDF2", false, ["deriveKey"]);
  const derivation = { name: "PBKDF2", hash: "SHA-256", salt, iterations: passwordIterationCount };
  return crypto.subtle.deriveKey(derivation, material, { name: "AES-GCM", length: 256 }, false, ["encrypt", "decrypt"]);
}

const importSessionKey = (text: string): Promise<CryptoKey> =>
  crypto.subtle.importKey("raw", base64.decode(text).slice(), "AES-GCM", false, ["encrypt", "decrypt"]);

/** Returns the nonce, followed by the ciphertext. */
async function encryptSecret(key: CryptoKey, secret: string): Promise<Uint8Array> {
  const iv = crypto.getRandomValues(new Uint8Array(nonceSize));
  const ciphertext = await crypto.subtle.encrypt({ name: "AES-GCM", iv }, key, new TextEncoder().encode(secret));
  return Uint8Array.of(...iv, ...new Uint8Array(ciphertext));
}

async function decryptSecret(key: CryptoKey, bytes: Uint8Array): Promise<string> {
  const cipher = { name: "AES-GCM", iv: bytes.slice(0, nonceSize) };
  return new TextDecoder().decode(await crypto.subtle.decrypt(cipher, key, bytes.slice(nonceSize)));
}

const getAccountText = (secret: string): string => formatAccountId(openSecret(secret).accountId);

/** The secrets and backup marks of one chain. `account` is a secret's name, which starts with its account's id. */
export class SecretStore {
  constructor(private readonly chainId: string) {}

  /** Returns nothing if any tab has signed out of the account since this one stored its secret. */
  async readSessionSecret(): Promise<string | undefined> {
    const [account, ciphertext] = sessionStorage.getItem(`${this.chainId}/secret`)?.split(" ") ?? [];
    try {
      const key = await importSessionKey(localStorage.getItem(`${this.chainId}/session-key/${account}`) ?? "");
      return await decryptSecret(key, base64.decode(ciphertext));
    } catch {
      for (const name of ["secret", "sub-account"]) sessionStorage.removeItem(`${this.chainId}/${name}`);
      return undefined;
    }
  }

  /** All tabs of an account share one key, so `endSession` also reaches those that are closed or suspended. */
  async startSession(secret: string): Promise<void> {
    const account = getAccountText(secret);
    const keyName = `${this.chainId}/session-key/${account}`;
    const keyText = localStorage.getItem(keyName) ?? base64.encode(crypto.getRandomValues(new Uint8Array(32)));
    localStorage.setItem(keyName, keyText);
    const ciphertext = await encryptSecret(await importSessionKey(keyText), secret);
    sessionStorage.setItem(`${this.chainId}/secret`, `${account} ${base64.encode(ciphertext)}`);
  }

  /** Calls `onEnd` once another tab has ended the session, also if this one was in the back-forward cache then. */
  watchSession(onEnd: () => void): void {
    const checkSession = () => void this.readSessionSecret().then((secret) => secret ?? onEnd());
    for (const type of ["storage", "pageshow"]) addEventListener(type, checkSession);
    checkSession();
  }

  /** Zero is the secret's own account. */
  getSubAccountIndex(): number {
    return Number(sessionStorage.getItem(`${this.chainId}/sub-account`));
  }

  setSubAccountIndex(index: number): void {
    sessionStorage.setItem(`${this.chainId}/sub-account`, String(index));
  }

  endSession(secret: string): void {
    localStorage.removeItem(`${this.chainId}/session-key/${getAccountText(secret)}`);
  }

  getWalletLinkStore(secret: string): WalletLinkStore {
    const name = `${this.chainId}/wallet/${getAccountText(secret)}`;
    return {
      getLink: () => JSON.parse(localStorage.getItem(name) ?? "{}") as WalletLink,
      setLink: (link) => localStorage.setItem(name, JSON.stringify(link)),
    };
  }

  hasBackup(account: string): boolean {
    return localStorage.getItem(`${this.chainId}/backup/${account}`) !== null;
  }

  recordBackup(account: string): void {
    localStorage.setItem(`${this.chainId}/backup/${account}`, "");
  }

  listEncryptedAccounts(): string[] {
    const prefix = `${this.chainId}/encrypted/`;
    return Object.keys(localStorage).flatMap((key) => (key.startsWith(prefix) ? key.slice(prefix.length) : []));
  }

  async storeEncrypted(account: string, secret: string, password: string): Promise<void> {
    const salt = crypto.getRandomValues(new Uint8Array(saltSize));
    const ciphertext = await encryptSecret(await derivePasswordKey(password, salt), secret);
    localStorage.setItem(`${this.chainId}/encrypted/${account}`, base64.encode(Uint8Array.of(...salt, ...ciphertext)));
  }

  async readEncrypted(account: string, password: string): Promise<string> {
    const bytes = base64.decode(localStorage.getItem(`${this.chainId}/encrypted/${account}`) ?? "").slice();
    const key = await derivePasswordKey(password, bytes.subarray(0, saltSize));
    try {
      return await decryptSecret(key, bytes.subarray(saltSize));
    } catch (cause) {
      throw new Error("The password is wrong.", { cause });
    }
  }

  removeEncrypted(account: string): void {
    localStorage.removeItem(`${this.chainId}/encrypted/${account}`);
  }
}
