// The package's functions, each behind the check of its arguments. Code inside the package calls the unchecked ones.
import * as platform from "#transport";

import * as accountIds from "./account-id.js";
import {
  anyBigInt,
  anyBoolean,
  anyBytes,
  anyFunction,
  anyString,
  anyValue,
  arrayOf,
  checked,
  integerIn,
  objectOf,
  oneOf,
  optional,
  satisfying,
} from "./argument-checks.js";
import * as codecs from "./codec.js";
import * as keys from "./crypto/keys.js";
import * as decimals from "./decimal.js";
import * as fees from "./fees.js";
import { accountId, traderKeys, viewerKey } from "./key-checks.js";
import * as orders from "./schema/place-order.js";
import type { Decimal } from "./schema/trading.js";
import * as statements from "./statement.js";
import { Trader } from "./trader.js";
import type * as transports from "./transport.js";
import * as twap from "./twap.js";
import * as webSockets from "./websocket-transport.js";

const codec = satisfying("a codec", (value) => typeof (value as { read?: unknown } | null)?.read === "function");
const positiveBigInt = satisfying("a bigint above 0", (value) => typeof value === "bigint" && value > 0n);
const unit = objectOf<Decimal>({
  mantissa: positiveBigInt,
  scale: integerIn(0, 255),
});
const checkPhraseOptions = objectOf<{ bip39Passphrase: string }>({ bip39Passphrase: optional(anyString) });

export const encode = checked({ codec, value: anyValue })(codecs.encode);
export const decode = checked({ codec, bytes: anyBytes, isPadded: optional(anyBoolean) })(codecs.decode);

export const generatePhrase = checked({})(keys.generatePhrase);
export const deriveKeys = checked({
  phrase: anyString,
  options: optional((value, path) => {
    if (typeof value === "string") {
      throw new TypeError(
        "a key file's passphrase is no part of the account; for a BIP-39 passphrase, pass { bip39Passphrase }",
      );
    }
    checkPhraseOptions(value, path);
  }),
})(keys.deriveKeys);
export const deriveSubAccount = checked({ keys: traderKeys, index: integerIn(0, 2 ** 32 - 1) })(keys.deriveSubAccount);
export const parseKeyFile = checked({ text: anyString })(keys.parseKeyFile);
export const parseViewerKey = checked({ text: anyString })(keys.parseViewerKey);
export const formatViewerKey = checked({ key: viewerKey })(keys.formatViewerKey);
export const parseAccountId = checked({ text: anyString })(accountIds.parseAccountId);
export const formatAccountId = checked({ accountId })(accountIds.formatAccountId);

const marketParameters = satisfying("the `parameters` of a market", (value) =>
  Array.isArray((value as { feeTiers?: unknown } | null | undefined)?.feeTiers),
);
export const getFeeRates = checked({ market: marketParameters, rollingVolume: anyBigInt })(fees.getFeeRates);
export const parseUnits = checked({ text: anyString, unit })(decimals.parseUnits);
export const formatUnits = checked({ count: anyBigInt, unit })(decimals.formatUnits);

export const getAttachedOrderId = checked({ entryId: anyBigInt, trigger: oneOf(["take_profit", "stop"]) })(
  orders.getAttachedOrderId,
);

export const runTwap = checked({
  trader: satisfying("a Trader", (value) => value instanceof Trader),
  options: objectOf<twap.TwapOptions>({
    market: integerIn(0, 2 ** 16 - 1),
    side: oneOf(["buy", "sell"]),
    size: positiveBigInt,
    sliceCount: integerIn(1, 100_000),
    intervalMs: integerIn(0, 2 ** 31 - 1),
    firstClientOrderId: anyBigInt,
    price: optional(positiveBigInt),
    maxSlippageBps: optional(integerIn(0, 2 ** 16 - 1)),
    reduceOnly: optional(anyBoolean),
    signal: optional(satisfying("an AbortSignal", (value) => value instanceof AbortSignal)),
  }),
})(twap.runTwap);

export const readStatement = checked({
  options: objectOf<statements.StatementOptions>({
    chainId: anyString,
    observerUrl: anyString,
    viewerKey,
    fromEpoch: optional(integerIn(0, 2 ** 32 - 1)),
    bucketSize: optional(integerIn(1, statements.maxBucketSize)),
    provesCompleteness: optional(anyBoolean),
    trustsObserver: optional(anyBoolean),
  }),
})(statements.readStatement);

export const openTlsTransport = checked({
  options: objectOf<transports.TransportOptions>({
    address: anyString,
    checkCertificate: anyFunction,
    signal: satisfying("an AbortSignal", (value) => value instanceof AbortSignal),
    onFrame: anyFunction,
    onPartialFrame: optional(anyFunction),
    onClose: anyFunction,
  }),
})(platform.openTlsTransport);

export const createWebSocketTransport = checked({
  options: optional(
    objectOf<webSockets.WebSocketOptions>({
      relayUrls: optional(arrayOf(anyString)),
      webSocketClass: optional(anyFunction),
    }),
  ),
})(webSockets.createWebSocketTransport);
