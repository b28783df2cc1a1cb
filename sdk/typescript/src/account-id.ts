// The text form of an account id: bech32m (BIP-350) with the prefix "tuvalo". It needs nothing of Node.js.
import { bech32m } from "@scure/base";

const prefix = "tuvalo";
const textLength = 39;

export function formatAccountId(accountId: Uint8Array): string {
  return bech32m.encode(prefix, bech32m.toWords(accountId));
}

/** Accepts lower case or upper case, but no mixture. Throws for any text with up to four wrong characters. */
export function parseAccountId(text: string): Uint8Array {
  if (!text.toLowerCase().startsWith(`${prefix}1`)) {
    throw new Error(
      `an account id starts with "${prefix}1"; the hexadecimal form has no checksum, and is not accepted`,
    );
  }
  if (text.length !== textLength) throw new Error(`an account id has ${textLength} characters, not ${text.length}`);
  if (/[a-z]/.test(text) && /[A-Z]/.test(text)) throw new Error("the account id mixes upper and lower case");
  const decoded = /^\w+$/.test(text) ? bech32m.decodeUnsafe(text) : undefined;
  const accountId = decoded?.prefix === prefix ? bech32m.fromWordsUnsafe(decoded.words) : undefined;
  if (!accountId) throw new Error("the account id is mistyped: its checksum does not match");
  return accountId;
}
