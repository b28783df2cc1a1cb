// The account's figures, positions and recent orders.
import { createElement, createFacts, createSpan, setContent, setTable } from "../common/dom.js";
import { formatDecimal, formatDuration, formatMoney, formatName, formatTime } from "../common/format.js";
import { createMarketBadge } from "../common/market_state.js";

/** @import { Column } from "../common/dom.js" */
/** @import { Account, Market, Order, Position } from "./gateway.js" */

export const maxRowCount = 200;

/** Zero stands for no price. @param {string} price */
export const formatPrice = (price) => (Number(price) > 0 ? formatDecimal(price) : "–");
/** The gateway gives four more decimals than the tick has; one is enough. @param {string} price */
const formatAveragePrice = (price) => formatPrice(Number(price).toFixed((price.split(".")[1]?.length ?? 3) - 3));

/** @param {string} side */
export const createSide = (side) => createSpan(side.toUpperCase() === "BUY" ? "good" : "bad", formatName(side));

/** @param {string | number} usd */
export function createProfit(usd) {
  const text = formatMoney(usd);
  if (text === "0.00") return createSpan("muted", text);
  return Number(usd) > 0 ? createSpan("good", `+${text}`) : createSpan("bad", text);
}

/** @param {Position} position */
function createPositionSize({ positionAmt }) {
  const size = formatDecimal(positionAmt.replace("-", ""));
  return Number(positionAmt) > 0 ? createSpan("good", `Long ${size}`) : createSpan("bad", `Short ${size}`);
}

/** @param {Position} position */
function formatMargin({ marginType, leverage, isolatedMargin }) {
  return `${formatName(marginType)} ${leverage}×${marginType === "isolated" ? `, ${formatMoney(isolatedMargin)}` : ""}`;
}

/** @type {Column<Position>[]} */
const positionColumns = [
  ["Size", createPositionSize],
  ["Value", (position) => formatMoney(Math.abs(Number(position.notional))), "number"],
  ["Entry price", (position) => formatAveragePrice(position.entryPrice), "number"],
  ["Mark price", (position) => formatPrice(position.markPrice), "number"],
  ["Liquidation price", (position) => formatPrice(position.liquidationPrice), "number"],
  ["Unrealized PnL", (position) => createProfit(position.unrealizedProfit), "number"],
  ["Of it, funding", (position) => createProfit(-Number(position.unsettledFunding)), "number"],
  ["Margin", formatMargin, "muted"],
  ["", ({ symbol }) => createElement("button", { "data-action": "close", "data-symbol": symbol }, "Close…"), "number"],
];

/** @type {(symbol: string, markets: Map<string, Market>) => HTMLElement} */
export function createMarketName(symbol, markets) {
  const state = markets.get(symbol)?.state ?? "trading";
  return createSpan("", symbol, ...(state === "trading" ? [] : [" ", createMarketBadge(state)]));
}

/** @type {(account: Account, markets: Map<string, Market>) => void} */
export function renderAccount(account, markets) {
  /** @type {Column<Position>} */
  const marketColumn = ["Market", ({ symbol }) => createMarketName(symbol, markets)];
  const positions = account.positions.filter((position) => Number(position.positionAmt) !== 0);
  setTable("positions", [marketColumn, ...positionColumns], positions, "No open positions.");
  // These two decide the liquidation of the cross positions, and equal the totals unless a position is isolated.
  /** @type {[string, string][]} */
  const crossFacts = [
    ["Cross equity", formatMoney(account.totalCrossMarginBalance)],
    ["Cross maintenance", formatMoney(account.totalCrossMaintMargin)],
  ];
  setContent(
    "account",
    createFacts([
      ["Equity", formatMoney(account.totalMarginBalance)],
      ["Balance", formatMoney(account.totalWalletBalance)],
      ["Unrealized PnL", createProfit(account.totalUnrealizedProfit)],
      ["Initial margin", formatMoney(account.totalInitialMargin)],
      ["Maintenance margin", formatMoney(account.totalMaintMargin)],
      ["Available", formatMoney(account.availableBalance)],
      ...(positions.some(({ marginType }) => marginType === "isolated") ? crossFacts : []),
    ]),
  );
}

/** @type {Record<string, [label: string, className: string]>} */
const statusBadges = {
  queued: ["Queued", "muted"],
  sent: ["Sent", "muted"],
  preconfirmed: ["Pre-confirmed", "warning"],
  refused: ["Refused", "bad"],
  dropped: ["Dropped", "bad"],
  unknown: ["Unknown", "warning"],
  NEW: ["Open", "accent"],
  PARTIALLY_FILLED: ["Partly filled", "accent"],
  FILLED: ["Filled", "good"],
  CANCELED: ["Cancelled", "muted"],
  REJECTED: ["Rejected", "bad"],
};

/** The status says what an order did, but only once the order is saved. @param {Order} order */
export function createStatus({ stage, status, reason, reasonText }) {
  const [label, className] = statusBadges[stage === "saved" ? status : stage] ?? [formatName(status), "muted"];
  const cause = reason?.replace(/^(requested$|dropped(: )?)/, "");
  return createElement(
    "span",
    { class: `badge ${className}`, title: reasonText ?? "" },
    cause ? `${label}: ${formatName(cause).toLowerCase()}` : label,
  );
}

/** The status, with the filled size unless that is zero or the whole. @param {Order} order */
export function createOutcome(order) {
  const isPartial = Number(order.executedQty) > 0 && order.status !== "FILLED";
  return createSpan(
    "",
    isPartial ? `${order.executedQty} filled of ${order.origQty ?? "an unknown size"}. ` : "",
    createStatus(order),
  );
}

/** An order that another program placed has no times. @type {(order: Order, timeUs: ?number) => string} */
const formatLatency = ({ submitTimeUs }, timeUs) =>
  submitTimeUs && timeUs ? formatDuration((timeUs - submitTimeUs) / 1000) : "–";

/** @type {Column<Order>[]} */
export const orderTermColumns = [
  ["Time, UTC", (order) => formatTime(order.time), "muted"],
  [
    "Client order id",
    (order) => createElement("span", { title: order.clientOrderId }, order.clientOrderId),
    "fill muted",
  ],
  ["Market", (order) => order.symbol],
  ["Side", (order) => createSide(order.side)],
  [
    "Price",
    (order) => (order.type?.endsWith("MARKET") ? "Market" : order.price ? formatPrice(order.price) : "Unknown"),
    "number",
  ],
  [
    "Size",
    (order) => (order.origQty && Number(order.origQty) === 0 ? "Position" : formatDecimal(order.origQty ?? "Unknown")),
    "number",
  ],
  ["Filled", (order) => formatDecimal(order.executedQty ?? "Unknown"), "number"],
  ["Type", (order) => formatName(order.origType ?? "Unknown") + (order.reduceOnly ? ", reduce only" : "")],
  ["Trigger", (order) => formatPrice(order.stopPrice ?? "0"), "number"],
];

export const unreadOrdersText = "The gateway has not given the orders yet.";

/** @type {(orders: Order[] | undefined, hasMissingOrders: boolean) => void} */
export function renderRecentOrders(orders, hasMissingOrders) {
  /** @type {Column<Order>[]} */
  const columns = [
    ...orderTermColumns,
    ["Status", createStatus],
    ["Pre-confirmed", (order) => formatLatency(order, order.preconfirmedTimeUs), "number"],
    ["Saved", (order) => formatLatency(order, order.savedTimeUs), "number"],
    ["Block", (order) => formatDecimal(order.height ?? "–"), "number muted"],
  ];
  const legend = "Pre-confirmed: a leader promised to include it. Saved: it executed in a final block.";
  const warning = "Orders that ended while the gateway was not running may be missing.";
  setContent("activity-note", hasMissingOrders ? createSpan("warning", `${warning} `) : "", legend);
  const emptyText = hasMissingOrders ? "The gateway has seen no orders." : "No orders yet.";
  setTable("activity", columns, orders ?? [], orders ? emptyText : unreadOrdersText);
}
