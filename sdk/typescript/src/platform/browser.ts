// The exports of node.ts for a browser, where the contracts of that module apply.
import { gcm } from "@noble/ciphers/aes.js";
import { x25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";

import type * as Node from "./node.js";

type Platform = typeof Node;

export { EventEmitter } from "events";
export const addon: Platform["addon"] = undefined;

export const sleep: Platform["sleep"] = (delayMs, signal) =>
  new Promise((resolve, reject) => {
    signal?.throwIfAborted();
    const onAbort = () => reject(signal?.reason as Error);
    signal?.addEventListener("abort", onAbort, { once: true });
    setTimeout(() => {
      signal?.removeEventListener("abort", onAbort);
      resolve();
    }, delayMs);
  });

const immediateTasks: (() => void)[] = [];
const immediateChannel = new MessageChannel();
immediateChannel.port1.addEventListener("message", () => immediateTasks.shift()?.());
immediateChannel.port1.start();

/** A browser delays nested timers and those of a hidden tab, but not messages. */
export const scheduleImmediate: Platform["scheduleImmediate"] = (task) => {
  immediateTasks.push(task);
  immediateChannel.port2.postMessage(undefined);
};

export const drawInteger: Platform["drawInteger"] = (limit) =>
  Math.floor(((crypto.getRandomValues(new Uint32Array(1))[0] as number) / 2 ** 32) * limit);

export const allocateBytes: Platform["allocateBytes"] = (size) => new Uint8Array(size);
export const joinBytes: Platform["joinBytes"] = concatBytes;
export const formatHex: Platform["formatHex"] = (bytes, start, end) => bytesToHex(bytes.subarray(start, end));
export const writeHex: Platform["writeHex"] = (target, offset, hex) => target.set(hexToBytes(hex), offset);

export const computeSha256: Platform["computeSha256"] = (parts) => sha256(concatBytes(...parts));

export const exchangeKeys: Platform["exchangeKeys"] = (secretKey, recipientKey) => ({
  publicKey: x25519.getPublicKey(secretKey),
  secret: x25519.getSharedSecret(secretKey, recipientKey),
});

export const sealAesGcm: Platform["sealAesGcm"] = (key, nonce, plaintext) => gcm(key, nonce).encrypt(plaintext);
