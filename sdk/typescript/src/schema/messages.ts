// The frames that a trader and a validator exchange, as docs/protocol.md lists them.
import {
  bool,
  bytes16,
  bytes32,
  bytes64,
  concatenatedList,
  enumeration,
  fixedBytes,
  list,
  option,
  string,
  struct,
  u8,
  u16,
  u32,
  u64,
  union,
} from "../codec.js";
import type { Infer } from "../codec.js";
import { bundleHeaderSize, slotSize, witnessDigestSize } from "../crypto/bundle.js";
import { proofSize } from "../crypto/proof.js";
import { EpochProof, Genesis, MerkleMultiProof, MerklePath, ResultCertificate } from "./chain.js";
import { AccountUpdate, AccountView, Heartbeat, MarketParameters, MarketStatus } from "./trading.js";

export const protocolVersion = 5;
/** The oldest version whose wire formats this SDK speaks. */
export const oldestWireVersion = 4;
/** Of all the bundles of one `submit` or `promiseRequest`. */
export const maxPacketSlotCount = 512;

export const LoginStatement = struct({ connectionKey: bytes32, account: bytes16 });
const Login = struct({ account: bytes16, key: bytes32, signature: bytes64 });
export type Login = Infer<typeof Login>;

const certificates = struct({ certificates: list(ResultCertificate) });

export const ProvenBundle = struct({
  header: fixedBytes(bundleHeaderSize),
  signer: bytes32,
  signature: bytes64,
  salt: bytes16,
  slots: concatenatedList(slotSize),
  proofs: concatenatedList(proofSize),
});

export const TraderMessage = union({
  hello: struct({ minVersion: u8, maxVersion: u8, chainId: bytes32, knownEpoch: option(u32), isSubscribed: bool }),
  loginRequest: struct({ logins: list(Login), connectionKey: bytes32, connectionSignature: bytes64 }),
  submit: struct({ envelopes: list(concatenatedList(1)), needsPromises: bool }),
  statusRequest: struct({ knownHeight: u64 }),
  updatesRequest: struct({ account: bytes16, after: u64 }),
  dropRequest: struct({ requestId: u64, epoch: u32, height: u64, accounts: list(bytes16) }),
  accountRequest: struct({ requestId: u64, account: bytes16, minHeight: u64, needsLists: bool }),
  marketsRequest: struct({ requestId: u64 }),
  promiseRequest: struct({ bundles: list(ProvenBundle) }),
  subscribe: struct({ hasUpdates: bool, hasLeaderSchedule: bool }),
  certificatesRequest: struct({ after: u64 }),
  certificates,
  marketsSubscription: struct({}),
});
export type TraderMessage = Infer<typeof TraderMessage>;

export const LeaderPromise = struct({ epoch: u32, round: u64, number: u32, root: bytes32 });

/** The first round whose leader may still take orders. */
const OpenRound = struct({ epoch: u32, round: u64 });
export type OpenRound = Infer<typeof OpenRound>;

const OrderFingerprint = struct({ orderId: bytes32, witnessDigest: fixedBytes(witnessDigestSize) });
export type OrderFingerprint = Infer<typeof OrderFingerprint>;

export const Preconfirmation = struct({
  promise: LeaderPromise,
  signature: bytes64,
  groupPath: MerklePath,
  indexes: list(u32),
  orders: list(OrderFingerprint),
  proof: MerkleMultiProof,
});
export type Preconfirmation = Infer<typeof Preconfirmation>;

export const ProvenUpdates = struct({
  certificate: ResultCertificate,
  indexes: list(u32),
  updates: list(AccountUpdate),
  proof: MerkleMultiProof,
});
export type ProvenUpdates = Infer<typeof ProvenUpdates>;

const ProvenHeartbeats = struct({
  certificate: ResultCertificate,
  indexes: list(u32),
  heartbeats: list(Heartbeat),
  proof: MerkleMultiProof,
});
export type ProvenHeartbeats = Infer<typeof ProvenHeartbeats>;

const ProvenAccount = struct({
  /** Of one heartbeat each, ascending. */
  proofs: list(ProvenHeartbeats),
  view: AccountView,
  /** The encoded `ListPage` of each heartbeat, or none. */
  pages: list(concatenatedList(1)),
});
export type ProvenAccount = Infer<typeof ProvenAccount>;

const ProvenMarkets = struct({
  certificate: ResultCertificate,
  /** In a push, empty if they are those of the connection's previous push. */
  parameters: list(MarketParameters),
  statuses: list(MarketStatus),
});
export type ProvenMarkets = Infer<typeof ProvenMarkets>;

export const DropStatement = struct({ epoch: u32, height: u64, accounts: list(bytes16), updateHeights: list(u64) });
export type DropStatement = Infer<typeof DropStatement>;

export const AdmissionRefusal = enumeration(
  "overloaded",
  "stalled",
  "connection_quota",
  "account_quota",
  "not_logged_in",
  "malformed_action",
  "expired",
  "expiry_too_far",
  "read_only_key",
);
export type AdmissionRefusal = Infer<typeof AdmissionRefusal>;

const DisconnectReason = enumeration(
  "malformed_message",
  "unsupported_version",
  "wrong_chain",
  "catching_up",
  "invalid_login",
  "limit_exceeded",
  "invalid_envelope",
  "unknown_epoch_key",
  "invalid_proof_or_signature",
  "batch_abandoned",
  "idle_timeout",
);
const ChainState = enumeration("live", "stalled", "catching_up");
const ReadFailure = enumeration("not_authorized", "unavailable", "unknown_account", "over_quota");

export const ValidatorMessage = union({
  disconnect: struct({ reason: DisconnectReason, detail: string }),
  genesisReply: struct({ genesis: Genesis }),
  epochProofs: struct({ proofs: list(EpochProof) }),
  status: struct({
    state: ChainState,
    epoch: u32,
    height: u64,
    ageMs: u64,
    certificate: option(ResultCertificate),
    isQuorumLost: bool,
  }),
  loginReply: struct({ results: list(struct({ account: bytes16, isAuthorized: bool, updateHeightBound: u64 })) }),
  preconfirmation: Preconfirmation,
  refusals: struct({ orders: list(struct({ orderId: bytes32, reason: AdmissionRefusal })) }),
  provenUpdates: ProvenUpdates,
  updatesReply: struct({ account: bytes16, failure: option(ReadFailure), blocks: list(ProvenUpdates) }),
  dropReply: struct({ requestId: u64, statement: DropStatement, signature: bytes64 }),
  accountReply: struct({
    requestId: u64,
    result: union({ success: ProvenAccount, failure: struct({ reason: ReadFailure }) }),
  }),
  marketsReply: struct({ requestId: u64, markets: option(ProvenMarkets) }),
  leaderSchedule: struct({ slots: list(struct({ leader: u16, remainingUs: u32 })), packetIntervalUs: u32 }),
  promiseDeclined: struct({ reason: enumeration("not_leading", "no_credit") }),
  openRound: OpenRound,
  certificates,
  provenHeartbeats: ProvenHeartbeats,
  provenMarkets: ProvenMarkets,
});
export type ValidatorMessage = Infer<typeof ValidatorMessage>;
export type MessageOf<Kind extends ValidatorMessage["kind"]> = Extract<ValidatorMessage, { kind: Kind }>;
