// The account's figures, positions, orders and statement.
import { createElement, createFacts, createHash, createSpan, setContent, setTable } from "../common/dom.js";
import {
  formatDateTime,
  formatDecimal,
  formatDuration,
  formatMoney,
  formatMultiple,
  formatName,
  formatTime,
} from "../common/format.js";

/** @import { Column } from "../common/dom.js" */
/** @import { Account, Market, Order, Position } from "./gateway.js" */
/**
 * Money is in micro-USD. Only a fill has a side, a price and a size.
 * @typedef {{height: number, time_ms: number, kind: string, stealth_address: string, amount: number, balance: number,
 *   market?: number, fill_type?: string, side?: string, price_ticks: number, size_lots: number}} StatementEntry
 */

export const maxRowCount = 200;

/** Zero stands for no price. @param {string} price */
const formatPrice = (price) => (Number(price) > 0 ? formatDecimal(price) : "–");
/** The gateway gives four more decimals than the tick has; one is enough. @param {string} price */
const formatAveragePrice = (price) => formatPrice(Number(price).toFixed((price.split(".")[1]?.length ?? 3) - 3));

/** @param {string} side */
const createSide = (side) => createSpan(side.toUpperCase() === "BUY" ? "good" : "bad", formatName(side));

/** @param {string | number} usd */
function createProfit(usd) {
  const text = formatMoney(usd);
  if (text === "0.00") return createSpan("muted", text);
  return Number(usd) > 0 ? createSpan("good", `+${text}`) : createSpan("bad", text);
}

/** @param {Position} position */
function createPositionSize({ positionAmt }) {
  const size = formatDecimal(positionAmt.replace("-", ""));
  return Number(positionAmt) > 0 ? createSpan("good", `Long ${size}`) : createSpan("bad", `Short ${size}`);
}

/** @type {Column<Position>[]} */
const positionColumns = [
  ["Market", (position) => position.symbol],
  ["Size", createPositionSize],
  ["Value", (position) => formatMoney(Math.abs(Number(position.notional))), "number"],
  ["Entry price", (position) => formatAveragePrice(position.entryPrice), "number"],
  ["Mark price", (position) => formatPrice(position.markPrice), "number"],
  ["Liquidation price", (position) => formatPrice(position.liquidationPrice), "number"],
  ["Unrealized PnL", (position) => createProfit(position.unrealizedProfit), "number"],
  ["Margin", (position) => `${formatName(position.marginType)} ${position.leverage}×`, "muted"],
  ["", ({ symbol }) => createElement("button", { "data-action": "close", "data-symbol": symbol }, "Close…"), "number"],
];

/** @param {Account} account */
export function renderAccount(account) {
  const positions = account.positions.filter((position) => Number(position.positionAmt) !== 0);
  setTable("positions", positionColumns, positions, "No open positions.");
  setContent(
    "account",
    createFacts([
      ["Equity", formatMoney(account.totalMarginBalance)],
      ["Balance", formatMoney(account.totalWalletBalance)],
      ["Unrealized PnL", createProfit(account.totalUnrealizedProfit)],
      ["Initial margin", formatMoney(account.totalInitialMargin)],
      ["Maintenance margin", formatMoney(account.totalMaintMargin)],
      ["Available", formatMoney(account.availableBalance)],
    ]),
  );
}

/** @type {Record<string, [label: string, className: string]>} */
const statusBadges = {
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
export function createStatus({ stage, status, reason }) {
  const [label, className] = statusBadges[stage === "saved" ? status : stage] ?? [formatName(status), "muted"];
  return createSpan(
    `badge ${className}`,
    reason && reason !== "requested" ? `${label}: ${formatName(reason).toLowerCase()}` : label,
  );
}

/** An order that another program placed has no times. @type {(order: Order, timeUs: ?number) => string} */
const formatLatency = ({ submitTimeUs }, timeUs) =>
  submitTimeUs && timeUs ? formatDuration((timeUs - submitTimeUs) / 1000) : "–";

/** @type {Column<Order>[]} */
const orderTermColumns = [
  ["Time, UTC", (order) => formatTime(order.time), "muted"],
  [
    "Client order id",
    (order) => createElement("span", { title: order.clientOrderId }, order.clientOrderId),
    "fill muted",
  ],
  ["Market", (order) => order.symbol],
  ["Side", (order) => createSide(order.side)],
  ["Price", (order) => (order.type.endsWith("MARKET") ? "Market" : formatPrice(order.price)), "number"],
  ["Size", (order) => formatDecimal(order.origQty), "number"],
  ["Filled", (order) => formatDecimal(order.executedQty), "number"],
];

/** @param {Order[]} orders */
export function renderRecentOrders(orders) {
  /** @type {Column<Order>[]} */
  const columns = [
    ...orderTermColumns,
    ["Status", createStatus],
    ["Pre-confirmed", (order) => formatLatency(order, order.preconfirmedTimeUs), "number"],
    ["Saved", (order) => formatLatency(order, order.savedTimeUs), "number"],
    ["Block", (order) => formatDecimal(order.height ?? "–"), "number muted"],
  ];
  setContent("activity-note", "Pre-confirmed: a leader promised to include it. Saved: it executed in a final block.");
  setTable("activity", columns, orders, "No orders yet.");
}

/** @param {Order[]} orders */
export function renderOpenOrders(orders) {
  const createCancelButton = (/** @type {Order} */ { symbol, clientOrderId }) =>
    createElement("button", { "data-action": "cancel", "data-symbol": symbol, "data-id": clientOrderId }, "Cancel");
  /** @type {Column<Order>[]} */
  const columns = [
    ...orderTermColumns,
    ["Type", (order) => formatName(order.type) + (order.reduceOnly ? ", reduce only" : "")],
    ["Trigger", (order) => formatPrice(order.stopPrice), "number"],
    ["", createCancelButton, "number"],
  ];
  setContent("activity-note", orders.length > maxRowCount ? `The newest ${maxRowCount}` : "");
  setTable("activity", columns, orders.slice(0, maxRowCount), "No open orders.");
}

/** @type {(entries: StatementEntry[], markets: Market[]) => void} */
export function renderStatement(entries, markets) {
  const getMarket = (/** @type {StatementEntry} */ { market }) => (market === undefined ? undefined : markets[market]);
  /** @type {(entry: StatementEntry, count: number, unit: "tick" | "lot") => string} */
  const formatFillValue = (entry, count, unit) => {
    const market = getMarket(entry);
    return entry.kind === "fill" && market ? formatMultiple(count, market[unit]) : "";
  };
  /** @type {Column<StatementEntry>[]} */
  const columns = [
    ["Time, UTC", (entry) => formatDateTime(entry.time_ms), "muted"],
    ["Block", (entry) => formatDecimal(entry.height), "number muted"],
    ["Kind", (entry) => formatName(entry.fill_type ? `${entry.fill_type} fill` : entry.kind)],
    ["Market", (entry) => getMarket(entry)?.symbol ?? ""],
    ["Side", (entry) => (entry.side ? createSide(entry.side) : "")],
    ["Price", (entry) => formatFillValue(entry, entry.price_ticks, "tick"), "number"],
    ["Size", (entry) => formatFillValue(entry, entry.size_lots, "lot"), "number"],
    ["Amount", (entry) => createProfit(entry.amount / 1e6), "number"],
    ["Balance", (entry) => formatMoney(entry.balance / 1e6), "number"],
    ["Stealth address", (entry) => createHash(entry.stealth_address), "fill"],
  ];
  const scope = entries.length > maxRowCount ? `The newest ${maxRowCount} entries, found` : "Found";
  setContent("activity-note", `${scope} in public data with the viewer key, and verified.`);
  setTable("activity", columns, entries.slice(-maxRowCount).reverse(), "No entries.");
}
