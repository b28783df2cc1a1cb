// Loads native/addon.c: BIP-340 from the system's libsecp256k1, and SHA-256 from the OpenSSL of Node.js.
import { createRequire } from "node:module";

/** Each function returns whether it succeeded. All but `verifySignature` write their first argument. */
export interface Addon {
  createKeypair(keypair: Uint8Array, secret: Uint8Array): boolean;
  signDigest(signature: Uint8Array, digest: Uint8Array, keypair: Uint8Array): boolean;
  verifySignature(signature: Uint8Array, digest: Uint8Array, publicKey: Uint8Array): boolean;
  /** Splits `inputs` into one equal part for each 32 bytes of `digests`, and hashes `prefix`, the part and `suffix`. */
  hashEach(digests: Uint8Array, prefix: Uint8Array, inputs: Uint8Array, suffix: Uint8Array): boolean;
}

function loadAddon(): Addon | undefined {
  try {
    return createRequire(import.meta.url)("../addon.node") as Addon;
  } catch {
    return undefined;
  }
}

/** Undefined if the addon is for another platform, a library is missing, or Node.js allows no addons. */
export const addon = loadAddon();
