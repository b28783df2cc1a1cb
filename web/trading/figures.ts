// Converts and formats ticks, lots and micro-USD. Only averages and cents are rounded.
import { formatUnits, microUsd } from "@tuvalo/sdk";
import type { AccountSnapshot, Decimal, MarketParameters, MarketsSnapshot } from "@tuvalo/sdk";

import { formatDateTime, formatDecimal, formatName } from "../common/format.js";

export type Market = MarketsSnapshot["markets"][number];
export type Position = AccountSnapshot["positions"][number];
type PlacedOrder = AccountSnapshot["openOrders"][number]["order"];
export type OrderTerms = Pick<
  PlacedOrder,
  | "clientOrderId"
  | "market"
  | "side"
  | "price"
  | "size"
  | "timeInForce"
  | "reduceOnly"
  | "type"
  | "maxSlippageBps"
  | "trigger"
  | "triggerPrice"
  | "trailingBps"
  | "takeProfitPrice"
  | "stopLossPrice"
  | "pegOffset"
  | "expiryTimeMs"
  | "isAttached"
>;

const maxDateMs = 253_402_300_799_000n; // The end of the year 9999.
const bpsPerUnit = 10_000n;
const ppmPerUnit = 1_000_000n;

export const getMagnitude = (value: bigint): bigint => (value < 0n ? -value : value);
const divideRoundingUp = (value: bigint, divisor: bigint) => (value + (value > 0n ? divisor - 1n : 0n)) / divisor;

export const formatCount = (count: bigint, unit: Decimal): string => formatDecimal(formatUnits(count, unit));
/** Zero stands for no price. */
export const formatPrice = (ticks: bigint, { tick }: MarketParameters): string =>
  ticks > 0n ? formatCount(ticks, tick) : "–";
export const formatSize = (lots: bigint, { lot }: MarketParameters): string => formatCount(lots, lot);
/** With two decimals, or as many more as the amount has. */
export const formatExactUsd = (amount: bigint): string => formatCount(amount, microUsd).replace(/0{1,4}$/, "");

export function formatUsd(amount: bigint): string {
  return formatCount((amount + (amount < 0n ? -5000n : 5000n)) / 10_000n, { mantissa: 1n, scale: 2 });
}

/** `tickLots` is the sum of price times size. The result has one more decimal than the tick. */
export function formatAveragePrice(tickLots: bigint, lots: bigint, { tick }: MarketParameters): string {
  if (lots === 0n) return "–";
  return formatCount((20n * tickLots * tick.mantissa + lots) / (2n * lots), { mantissa: 1n, scale: tick.scale + 1 });
}

export const getBaseAsset = ({ name }: MarketParameters): string => name.replace(/(?<=.)USD[CT]?$/, "");
export const getMarketState = ({ state, isMarkStale }: Market): string =>
  state === "trading" && isMarkStale ? "stale_price" : state;
export const getMaxLeverage = ({ tiers }: MarketParameters): number => Math.floor(10_000 / tiers[0].initialMarginBps);

export function formatOrderType({ type, trigger, trailingBps = 0, pegOffset, isAttached }: OrderTerms): string {
  if (trigger === "trailing_stop") return `Trailing stop ${trailingBps / 100}%`;
  if (trigger === "none") return pegOffset === undefined ? formatName(type) : "Pegged";
  const name = trigger === "stop" ? "stop" : "take-profit";
  return formatName(isAttached ? `attached ${name}` : `${name} ${type}`);
}

/** Each option follows a comma. */
export function formatOptions(terms: OrderTerms, { tick }: MarketParameters): string {
  const { pegOffset, expiryTimeMs = 0n, reduceOnly, isAttached } = terms;
  const options = [];
  if (pegOffset !== undefined) options.push(`offset ${pegOffset > 0n ? "+" : ""}${formatCount(pegOffset, tick)}`);
  if (reduceOnly && !isAttached) options.push("reduce only");
  if (expiryTimeMs > 0n && expiryTimeMs <= maxDateMs) options.push(`until ${formatDateTime(Number(expiryTimeMs))}`);
  return options.map((option) => `, ${option}`).join("");
}

/** A pegged order's `price` is only its limit. */
export function getRestingPrice({ price, pegOffset }: OrderTerms, { oraclePrice }: Market): bigint {
  return pegOffset === undefined ? price : oraclePrice + pegOffset;
}

export function formatTerms(terms: OrderTerms, parameters: MarketParameters): string {
  const price = terms.type === "limit" ? ` at ${formatPrice(terms.price, parameters)}` : "";
  const trigger = terms.triggerPrice === 0n ? "" : `, trigger ${formatPrice(terms.triggerPrice, parameters)}`;
  const size = `${formatSize(terms.size, parameters)} ${parameters.name}`;
  return `${formatOrderType(terms)} ${terms.side} ${size}${price}${trigger}${formatOptions(terms, parameters)}`;
}

/** A market order's limit follows the mark at its execution, so this assumes the present mark, or the trigger price. */
export function computeWorstPrice(terms: OrderTerms, { parameters, oraclePrice }: Market): bigint {
  if (terms.type === "limit") return terms.price;
  const trailingDistance = (oraclePrice * BigInt(terms.trailingBps ?? 0)) / bpsPerUnit;
  const mark = terms.triggerPrice || oraclePrice + (terms.side === "buy" ? trailingDistance : -trailingDistance);
  const distance = (mark * BigInt(Math.min(terms.maxSlippageBps, parameters.priceBandBps))) / bpsPerUnit;
  return terms.side === "buy" ? mark + distance : mark - distance;
}

export const computeFee = (value: bigint, feePpm: number): bigint =>
  divideRoundingUp(value * BigInt(feePpm), ppmPerUnit);
