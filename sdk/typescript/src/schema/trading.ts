// Markets, actions and account updates, in the order and with the fields of docs/protocol.md.
import {
  bool,
  bytes16,
  bytes32,
  CodecError,
  compact,
  enumeration,
  hashed,
  i32,
  i64,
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
import type { Codec, Infer } from "../codec.js";
import { PlaceOrder, Side } from "./place-order.js";

export const Decimal = struct({ mantissa: i64, scale: u8 });
export type Decimal = Infer<typeof Decimal>;

const plainMarketFields = {
  name: string,
  tick: Decimal,
  lot: Decimal,
  tickLotValue: i64,
  tiers: list(struct({ notionalFloor: i64, initialMarginBps: u16, maintenanceMarginBps: u16 })),
  minNotional: i64,
  makerFeePpm: u32,
  takerFeePpm: u32,
  priceBandBps: u32,
  oracleMaxAgeMs: u32,
  impactNotional: i64,
  maxFundingRatePpm: u32,
  liquidationSliceNotional: i64,
  insuranceBudget: i64,
};

/** The fee rates of accounts whose `rollingVolume` is at least `minVolume`. A negative `makerFeePpm` is a rebate. */
const FeeTier = struct({ minVolume: i64, makerFeePpm: i32, takerFeePpm: u32 });
export type FeeTier = Infer<typeof FeeTier>;
const FeeTiers = list(FeeTier);

export type MarketParameters = Infer<ReturnType<typeof struct<typeof plainMarketFields>>> & {
  /** The most that a fill may raise the notional of all longs to, in micro-USD. Zero for no cap. */
  readonly maxOpenInterest: bigint;
  /** Ascending. */
  readonly feeTiers: readonly FeeTier[];
};

/** A field that is encoded, after the `u32` `marker`, only if it is not empty. */
function markedField<T>(marker: number, codec: Codec<T>, empty: T, isEmpty: (value: T) => boolean): Codec<T> {
  return {
    read(reader) {
      if (u32.read(reader) !== marker) {
        reader.offset -= 4;
        return empty;
      }
      const value = codec.read(reader);
      if (isEmpty(value)) throw new CodecError("an encoded maxOpenInterest is zero, or an encoded feeTiers is empty");
      return value;
    },
    write(writer, value) {
      if (isEmpty(value)) return;
      u32.write(writer, marker);
      codec.write(writer, value);
    },
  };
}

/** Neither marker is a length of `name`. */
export const MarketParameters: Codec<MarketParameters> = struct({
  maxOpenInterest: markedField(0xffff_ffff, i64, 0n, (cap) => cap === 0n),
  feeTiers: markedField(0xffff_fffe, FeeTiers, [], (tiers) => tiers.length === 0),
  ...plainMarketFields,
});

export { PlaceOrder, Side };
export const FillType = enumeration("maker", "taker", "liquidation", "auto_deleverage", "settlement");
const MarginMode = enumeration("cross", "isolated");
const orderReference = { clientOrderId: u64, market: u16 };

const deadManScopes = ["except_protective", "all"] as const;
type DeadManScope = (typeof deadManScopes)[number];
const allOrdersMarker = 2;

/** `all` is one byte that is no tag of an option, and the default has no byte. */
const DeadManScope: Codec<DeadManScope | undefined> = {
  read(reader) {
    if (u8.read(reader) === allOrdersMarker) return "all";
    reader.offset -= 1;
    return "except_protective";
  },
  write(writer, value = "except_protective") {
    if (!deadManScopes.includes(value)) throw new CodecError(`expected ${deadManScopes.join(" or ")}, not ${value}`);
    if (value === "all") u8.write(writer, allOrdersMarker);
  },
};

const SetDeadManSwitch = struct({ scope: DeadManScope, market: option(u16), timeoutMs: u32 }) as Codec<{
  /** The default, `except_protective`, keeps the reduce-only stops and take-profits of open positions. */
  readonly scope?: DeadManScope | undefined;
  readonly market: number | undefined;
  readonly timeoutMs: number;
}>;

export const TradingAction = union({
  placeOrder: PlaceOrder,
  cancelOrder: struct(orderReference),
  modifyOrder: struct({ ...orderReference, price: i64, size: i64 }),
  cancelAll: struct({ market: option(u16), scope: enumeration("all", "resting", "triggers") }),
  setDeadManSwitch: SetDeadManSwitch,
  setLeverage: struct({ market: u16, leverage: u16 }),
  setMarginMode: struct({ market: u16, mode: MarginMode }),
  transferIsolatedMargin: struct({ market: u16, amount: i64 }),
  amendOrder: struct({ ...orderReference, price: option(i64), totalSize: option(i64) }),
  setMakerProtection: struct({ market: u16, windowMs: u32, maxSize: i64, maxFillCount: u16 }),
});
export type TradingAction = Infer<typeof TradingAction>;

export const Action = union({
  trading: struct({ action: TradingAction }),
  authorizeKey: struct({ key: bytes32, expiryTimeMs: u64 }),
  revokeKey: struct({ key: bytes32 }),
  withdraw: struct({ amount: i64, destination: bytes32 }),
  register: struct({ spendKey: bytes32, viewerKey: bytes32, possessionProof: bytes16 }),
  transfer: struct({ amount: i64, recipient: bytes16 }),
  authorizeReadKey: struct({ key: bytes32, expiryTimeMs: u64 }),
  revokeKeyAndCancelOrders: struct({ key: bytes32 }),
});
export type Action = Infer<typeof Action>;

const Expiry = struct({ height: u64, timeMs: u64 });
export type Expiry = Infer<typeof Expiry>;

/** `awaitedCount` is that of the first action. For a registration, `account` and the stream's fields are zero. */
export const BundleHeader = struct({
  account: bytes16,
  expiry: Expiry,
  streamId: u64,
  firstSequence: u64,
  awaitedCount: u16,
  isAtomic: bool,
  reserved: enumeration(0),
});

const TradingRefusal = enumeration(
  "unknown_account",
  "unknown_market",
  "unknown_order",
  "duplicate_client_order_id",
  "cancelled_before_arrival",
  "invalid_price",
  "invalid_size",
  "invalid_amount",
  "invalid_order_type",
  "invalid_leverage",
  "invalid_timeout",
  "overflow",
  "below_min_notional",
  "outside_price_band",
  "stale_oracle",
  "insufficient_margin",
  "reduce_only_would_increase",
  "post_only_would_cross",
  "fill_or_kill_unfilled",
  "would_trigger_immediately",
  "too_many_orders",
  "position_or_orders_open",
  "no_isolated_position",
  "withdrawals_gated",
  "market_paused",
  "market_delisted",
  "market_settled",
  "insufficient_collateral",
  "dead_man_switch_fired",
  "work_limit",
  "client_order_id_too_old",
  "liquidation_pending",
  "transfer_on_hold",
  "unknown_recipient",
  "maker_protection_tripped",
  "peg_limit",
  "invalid_expiry",
  "invalid_trailing_bps",
);
const ActionRefusal = enumeration(
  "expired",
  "malformed_action",
  "not_registered",
  "unauthorized_key",
  "trade_only_key",
  "already_registered",
  "invalid_possession_proof",
  "deposit_required",
  "too_many_keys",
  "unknown_key",
  "invalid_key_expiry",
  "below_min_withdrawal",
  "withdrawal_queue_full",
  "skipped",
  "predecessor_failed",
  "too_many_streams",
  "invalid_destination",
  "bundle_failed",
  "invalid_atomic_bundle",
  "below_min_transfer",
);
const Refusal = union({ trading: struct({ reason: TradingRefusal }), action: struct({ reason: ActionRefusal }) });
export type RefusalReason = Infer<typeof Refusal>["reason"];

const CancelReason = enumeration(
  "requested",
  "cancel_all",
  "dead_man_switch",
  "immediate_or_cancel",
  "self_trade",
  "reduce_only",
  "insufficient_margin",
  "liquidation",
  "match_limit",
  "trigger_refused",
  "total_size_filled",
  "market_settled",
  "insufficient_collateral",
  "stale_oracle",
  "open_interest_cap",
  "maker_protection",
  "peg_limit",
  "peg_crossed",
  "good_till_date",
  "linked_order",
);

export const TradingEvent = union({
  orderAccepted: struct({ order: PlaceOrder }),
  orderModified: struct({ ...orderReference, price: i64, remainingSize: i64 }),
  orderCancelled: struct({
    ...orderReference,
    reason: CancelReason,
    remainingSize: i64,
    refusal: option(TradingRefusal),
  }),
  orderTriggered: struct(orderReference),
  fill: struct({
    clientOrderId: option(u64),
    market: u16,
    side: Side,
    type: FillType,
    price: i64,
    size: i64,
    remainingSize: i64,
    realizedPnl: i64,
    fee: i64,
    amount: i64,
    positionSize: i64,
    entryNotional: i64,
  }),
  liquidation: struct({ isolatedMarket: option(u16), equity: i64, maintenanceMargin: i64 }),
  funding: struct({ market: u16, amount: i64 }),
  deposit: struct({ amount: i64 }),
  withdrawal: struct({ amount: i64 }),
  writeOff: struct({ amount: i64 }),
  marginSettings: struct({ market: u16, leverage: u16, mode: MarginMode, isolatedMargin: i64 }),
  transfer: struct({ amount: i64, fee: i64 }),
  makerProtection: struct({
    market: u16,
    status: enumeration("active", "tripped", "removed"),
    filledSize: i64,
    fillCount: u16,
  }),
});
export type TradingEvent = Infer<typeof TradingEvent>;

const OrderOutcome = struct({
  orderId: bytes32,
  position: u32,
  refusal: option(Refusal),
  firstEventIndex: u32,
  eventCount: u32,
});
const positionFields = { market: u16, size: i64, entryNotional: i64 };

const UpdateHeader = struct({
  account: bytes16,
  height: u64,
  kind: enumeration("unregistered", "registered", "withFillNumber", "compact"),
});
const UpdateBody = struct({
  previousHeight: u64,
  salt: bytes16,
  outcomes: list(OrderOutcome),
  events: list(TradingEvent),
  balance: i64,
  positions: list(struct(positionFields)),
  firstNoteIndex: u64,
  stealthAddresses: list(bytes32),
  withdrawals: list(struct({ id: bytes16, amount: i64, destination: bytes32 })),
});

const CompactUpdateBody = compact(struct({ body: UpdateBody, firstFillNumber: u64 }));

type UpdateFields = Omit<Infer<typeof UpdateHeader>, "kind"> &
  Infer<typeof UpdateBody> & {
    readonly isRegistered: boolean;
    /** Of the first fill, counting from 1 the account's fills since protocol version 3. Absent without such a fill. */
    readonly firstFillNumber?: bigint;
    /** The encoding has variable-length integers, as for every registered account from protocol version 4 on. */
    readonly isCompact?: true;
  };

export const AccountUpdate = hashed<UpdateFields>("tuvalo/account-update", {
  read(reader) {
    const { account, height, kind } = UpdateHeader.read(reader);
    if (kind === "compact") {
      const { body, firstFillNumber } = CompactUpdateBody.read(reader);
      const update = { account, height, isRegistered: true, ...body, isCompact: true } as const;
      return firstFillNumber === 0n ? update : { ...update, firstFillNumber };
    }
    const update = { account, height, isRegistered: kind !== "unregistered", ...UpdateBody.read(reader) };
    if (kind !== "withFillNumber") return update;
    const firstFillNumber = u64.read(reader);
    if (firstFillNumber === 0n) throw new CodecError("firstFillNumber is zero");
    return { ...update, firstFillNumber };
  },
  write(writer, update) {
    const { account, height, isRegistered, firstFillNumber } = update;
    if (update.isCompact) {
      UpdateHeader.write(writer, { account, height, kind: "compact" });
      CompactUpdateBody.write(writer, { body: update, firstFillNumber: firstFillNumber ?? 0n });
      return;
    }
    const kindWithoutFillNumber = isRegistered ? "registered" : "unregistered";
    UpdateHeader.write(writer, { account, height, kind: firstFillNumber ? "withFillNumber" : kindWithoutFillNumber });
    UpdateBody.write(writer, update);
    if (firstFillNumber) u64.write(writer, firstFillNumber);
  },
});
export type AccountUpdate = Infer<typeof AccountUpdate>;

const PositionView = struct({
  ...positionFields,
  markPrice: i64,
  unrealizedPnl: i64,
  unsettledFunding: i64,
  initialMargin: i64,
  positionInitialMargin: i64,
  maintenanceMargin: i64,
  liquidationPrice: i64,
  leverage: u16,
  mode: MarginMode,
  isolatedMargin: i64,
});

const openOrders = list(struct({ order: PlaceOrder, filledSize: i64 }));
const usedIdRuns = list(struct({ first: u64, last: u64 }));

const accountViewFields = {
  balance: i64,
  equity: i64,
  crossEquity: i64,
  initialMargin: i64,
  maintenanceMargin: i64,
  withdrawable: i64,
  available: i64,
  positions: list(PositionView),
  openOrders,
  rollingVolume: i64,
  keys: list(struct({ key: bytes32, expiryTimeMs: u64, role: enumeration("trade", "read_only") })),
};
export const AccountView = struct(accountViewFields);

export const AccountSnapshot = struct({
  height: u64,
  ...accountViewFields,
  usedIdRuns,
});
export type AccountSnapshot = Infer<typeof AccountSnapshot>;

/** An account's lists, or with `baseUpdateHeight` their changes since a heartbeat that names that update. */
export const ListPage = struct({ baseUpdateHeight: option(u64), changedIds: list(u64), openOrders, usedIdRuns });
export type ListPage = Infer<typeof ListPage>;

const marketStatusFields = {
  oraclePrice: i64,
  oracleTimeMs: u64,
  fundingRatePpb: i64,
  fundingTimeMs: u64,
  state: enumeration("trading", "paused", "delisted", "settled"),
  isMarkStale: bool,
};
export const MarketStatus = struct(marketStatusFields);
export const MarketViews = list(struct({ parameters: MarketParameters, ...marketStatusFields }));

export interface MarketsSnapshot {
  readonly height: bigint;
  readonly markets: Infer<typeof MarketViews>;
}

/** Each registered account has one per period of block time, and one in each block that updates it. */
export const Heartbeat = hashed(
  "tuvalo/heartbeat",
  struct({ account: bytes16, salt: bytes16, updateHeight: u64, viewHash: bytes32, pageHash: bytes32 }),
);
export const heartbeatPeriodMs = 896n;

/** Whether the chain has had a later heartbeat of an account by the block time `timeMs`. */
export function isHeartbeatSuperseded(heartbeatTimeMs: bigint, timeMs: bigint): boolean {
  return timeMs >= heartbeatTimeMs + heartbeatPeriodMs;
}
