// The argument checks of keys.
import { bytesOf, objectOf, optional, satisfying } from "./argument-checks.js";
import type { TraderKeys, ViewerKey } from "./crypto/keys.js";
import { SigningKey } from "./crypto/schnorr.js";

const key = satisfying("a SigningKey", (value) => value instanceof SigningKey);

export const accountId = bytesOf(16);
export const viewerKey = objectOf<ViewerKey>({ secret: bytesOf(32), spendPublicKey: bytesOf(32), accountId });
export const traderKeys = objectOf<TraderKeys>({ key, accountId, spendKey: key, viewerKey });
/** `TraderKeys` are a signer too. */
export const signer = objectOf<TraderKeys>({ key, accountId, spendKey: optional(key), viewerKey: optional(viewerKey) });
