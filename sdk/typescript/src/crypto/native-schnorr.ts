// BIP-340 from the system's libsecp256k1, through native/addon.c.
import { createRequire } from "node:module";

import type { SchnorrBackend } from "./schnorr.js";

/** Each function returns whether it succeeded. The first two write their first argument. */
interface Addon {
  createKeypair(keypair: Uint8Array, secret: Uint8Array): boolean;
  signDigest(signature: Uint8Array, digest: Uint8Array, keypair: Uint8Array): boolean;
  verifySignature(signature: Uint8Array, digest: Uint8Array, publicKey: Uint8Array): boolean;
}

const keypairSize = 96;
const signatureSize = 64;

/** Returns nothing if the addon is for another platform, its library is missing, or Node.js allows no addons. */
export function loadNativeBackend(): SchnorrBackend | undefined {
  let addon: Addon;
  try {
    addon = createRequire(import.meta.url)("../addon.node") as Addon;
  } catch {
    return undefined;
  }
  return {
    name: "native",
    createSigner(secret) {
      const keypair = new Uint8Array(keypairSize);
      const signature = new Uint8Array(signatureSize);
      if (!addon.createKeypair(keypair, secret)) throw new RangeError("the secret key is not a valid scalar");
      return (digest) => {
        if (!addon.signDigest(signature, digest, keypair)) throw new Error("libsecp256k1 failed to sign");
        return signature.slice();
      };
    },
    createVerifier: (publicKey) => (digest, signature) =>
      signature.length === signatureSize && addon.verifySignature(signature, digest, publicKey),
  };
}
