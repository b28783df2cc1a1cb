// BIP-340 from the system's libsecp256k1, through native/addon.c.
import { addon as loadedAddon } from "#platform";
import type { SchnorrBackend } from "./schnorr.js";

const keypairSize = 96;
const signatureSize = 64;

/** Returns nothing without the addon. */
export function loadNativeBackend(): SchnorrBackend | undefined {
  const addon = loadedAddon;
  if (addon === undefined) return undefined;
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
