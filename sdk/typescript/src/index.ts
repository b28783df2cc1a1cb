// The public interface. docs/typescript-sdk.md is its manual.
export { ChainVerifier } from "./chain-verifier.js";
export { CodecError } from "./codec.js";
export type { Signer, TraderKeys, ViewerKey } from "./crypto/keys.js";
export { signatureBackend, SigningKey } from "./crypto/schnorr.js";
export { microUsd } from "./decimal.js";
export { TimeoutError, UnknownEpochError, UnsupportedVersionError, VerificationError } from "./errors.js";
export type { PromisePath } from "./order-sender.js";
export type {
  AnsweredProgress,
  FinalProgress,
  OrderHandle,
  OrderProgress,
  Outcome,
  SequencedProgress,
} from "./order.js";
export * from "./public-functions.js";
export type { Genesis } from "./schema/chain.js";
export { Preconfirmation } from "./schema/messages.js";
export type {
  AccountSnapshot,
  AccountUpdate,
  Decimal,
  FeeTier,
  MarketParameters,
  MarketsSnapshot,
  RefusalReason,
  TradingEvent,
} from "./schema/trading.js";
export type { Statement, StatementEntry, StatementOptions } from "./statement.js";
export { Trader } from "./trader.js";
export type { Amendment, BatchOperation, Operation, OrderRequest, Transfer } from "./submission.js";
export type { BatchOptions, SubmitOptions, TraderEvents, TraderOptions, TraderStatus } from "./trader.js";
export type { TwapOptions, TwapResult, TwapSlice } from "./twap.js";
export type { TlsCertificate } from "./endorsement.js";
export type { OpenTransport, Transport, TransportOptions } from "./transport.js";
export type { WebSocketOptions } from "./websocket-transport.js";
