// An order, whose extension is encoded only if one of its fields is set. docs/protocol.md has the bytes.
import { describeUnknownField } from "../argument-checks.js";
import { bool, CodecError, enumeration, i32, i64, option, struct, u8, u16, u64 } from "../codec.js";
import type { Codec, Infer } from "../codec.js";

export const Side = enumeration("buy", "sell");

/** A bigint, like every other count of ticks. */
const TickOffset: Codec<bigint> = {
  read: (reader) => BigInt(i32.read(reader)),
  write(writer, value) {
    if (typeof value !== "bigint") throw new CodecError(`expected a bigint, not the ${typeof value} ${String(value)}`);
    i32.write(writer, Number(value));
  },
};

const headFields = {
  clientOrderId: u64,
  market: u16,
  side: Side,
  price: i64,
  size: i64,
  timeInForce: enumeration("gtc", "ioc", "fok", "post_only"),
  reduceOnly: bool,
  type: enumeration("limit", "market"),
  maxSlippageBps: u16,
};
const tailFields = { trigger: enumeration("none", "stop", "take_profit", "trailing_stop"), triggerPrice: i64 };
const Head = struct(headFields);
const Tail = struct(tailFields);
const Extension = struct({
  pegOffset: option(TickOffset),
  expiryTimeMs: u64,
  takeProfitPrice: i64,
  stopLossPrice: i64,
  trailingBps: u16,
  isAttached: bool,
});

/** A decoded order has only the fields that are set. */
type OrderExtension = {
  /** The order's price is the oracle's last report plus this many ticks, and `price` is the worst that it accepts. */
  readonly pegOffset?: bigint | undefined;
  /** The block time at which a resting or trigger order is cancelled. */
  readonly expiryTimeMs?: bigint | undefined;
  /** Attaches a take-profit that closes what this order opens. See `getAttachedOrderId`. */
  readonly takeProfitPrice?: bigint | undefined;
  /** Attaches a stop-loss likewise. */
  readonly stopLossPrice?: bigint | undefined;
  /** For a `trailing_stop`: 10 to 1,000, in steps of 10. */
  readonly trailingBps?: number | undefined;
  /** Only the chain sets it, on the orders that it attaches to an entry. */
  readonly isAttached?: boolean | undefined;
};

const emptyExtension: Infer<typeof Extension> = {
  pegOffset: undefined,
  expiryTimeMs: 0n,
  takeProfitPrice: 0n,
  stopLossPrice: 0n,
  trailingBps: 0,
  isAttached: false,
};
const extensionNames = Object.keys(emptyExtension) as (keyof OrderExtension)[];
const fieldNames = new Set([...Object.keys({ ...headFields, ...tailFields }), ...extensionNames]);
const alternativeNames = new Set(["kind", ...fieldNames]);
const extensionMarker = 0xff;

/** Returns the fields that are set, or undefined if none is. */
function selectExtension(order: OrderExtension): object | undefined {
  let fields: Record<string, unknown> | undefined;
  for (const name of extensionNames) {
    if (order[name] !== undefined && order[name] !== emptyExtension[name]) (fields ??= {})[name] = order[name];
  }
  return fields;
}

export type PlaceOrder = Infer<typeof Head> & Infer<typeof Tail> & OrderExtension;

export const PlaceOrder: Codec<PlaceOrder> = {
  read(reader, target = {}) {
    Head.read(reader, target);
    if (reader.bytes[reader.offset] === extensionMarker) {
      reader.advance(1);
      const extension = selectExtension(Extension.read(reader));
      if (extension === undefined) throw new CodecError("an order's extension is empty");
      Object.assign(target, extension);
    }
    return Tail.read(reader, target) as PlaceOrder;
  },
  write(writer, order) {
    const { isExact } = writer;
    const cause = isExact && describeUnknownField(order, order === writer.unionValue ? alternativeNames : fieldNames);
    if (cause) throw new CodecError(cause);
    // Each part sees the fields of the others. An error ends the use of the writer, so it need not restore the flag.
    writer.isExact = false;
    Head.write(writer, order);
    const extension = selectExtension(order);
    if (extension !== undefined) {
      u8.write(writer, extensionMarker);
      Extension.write(writer, { ...emptyExtension, ...extension });
    }
    Tail.write(writer, order);
    writer.isExact = isExact;
  },
};

/** The client order id of the take-profit or the stop-loss that is attached to the order `entryId`. */
export function getAttachedOrderId(entryId: bigint, trigger: "take_profit" | "stop"): bigint {
  return BigInt.asUintN(64, (1n << 63n) | (entryId << 1n) | (trigger === "stop" ? 1n : 0n));
}
