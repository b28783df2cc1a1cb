// The account's figures, positions and orders.
import { getFeeRates } from "@tuvalo/sdk";
import type { MarketParameters } from "@tuvalo/sdk";

import { createElement, createFacts, createSpan, isHovered, setContent, setTable } from "../common/dom.js";
import type { Column } from "../common/dom.js";
import { formatDateTime, formatDuration, formatName } from "../common/format.js";
import { createMarketBadge } from "../common/market_state.js";
import { isPending, maxRowCount } from "./account_record.js";
import type { OrderRecord } from "./account_record.js";
import type { AccountSession } from "./account_session.js";
import * as figures from "./figures.js";
import { formatPrice, formatSize, formatUsd } from "./figures.js";
import type { Market, Position } from "./figures.js";
import { createCancelButton, createStatus, createTriggeredBadge, describeOrderReason } from "./outcomes.js";
import { isRepeatPossible } from "./repeated_clicks.js";

const unreadText = "The account has not been read yet.";

export const createSide = (side: string): HTMLElement => createSpan(side === "buy" ? "good" : "bad", formatName(side));

export function createProfit(amount: bigint): HTMLElement {
  const text = formatUsd(amount);
  if (text === "0.00") return createSpan("muted", text);
  return amount > 0n ? createSpan("good", `+${text}`) : createSpan("bad", text);
}

export function createMarketName(market: Market): HTMLElement {
  const state = figures.getMarketState(market);
  return createSpan("", market.parameters.name, ...(state === "trading" ? [] : [" ", createMarketBadge(state)]));
}

/** An account's read can name a market before the markets' own push does. */
function addParameters<Row>(session: AccountSession, rows: readonly Row[], getMarketId: (row: Row) => number) {
  return rows.flatMap((row) => {
    const parameters = session.markets.at(getMarketId(row))?.parameters;
    return parameters ? [{ ...row, parameters }] : [];
  });
}

function createPositionButton(action: string, { market }: Position, label: string): HTMLElement {
  return createElement(
    "button",
    { "data-action": action, "data-market": market, class: action === "close" ? "" : "link" },
    label,
  );
}

function formatEntryPrice({ entryNotional, size }: Position, parameters: MarketParameters): string {
  const { getMagnitude } = figures;
  return figures.formatAveragePrice(
    getMagnitude(entryNotional),
    getMagnitude(size) * parameters.tickLotValue,
    parameters,
  );
}

function formatMargin({ mode, leverage, isolatedMargin }: Position): string {
  return `${formatName(mode)} ${leverage}×${mode === "isolated" ? `, ${formatUsd(isolatedMargin)}` : ""}`;
}

export function renderAccount(session: AccountSession, selectedMarket: MarketParameters): void {
  const { snapshot } = session;
  const positions = addParameters(
    session,
    snapshot?.positions.filter(({ size }) => size !== 0n) ?? [],
    (row) => row.market,
  );
  const columns: Column<(typeof positions)[number]>[] = [
    ["Position", (row) => createMarketName(session.markets[row.market])],
    [
      "Size",
      ({ size, parameters }) =>
        createSpan(
          size > 0n ? "good" : "bad",
          size > 0n ? "Long " : "Short ",
          formatSize(figures.getMagnitude(size), parameters),
        ),
    ],
    ["Entry price", (row) => formatEntryPrice(row, row.parameters), "number"],
    ["Mark price", (row) => formatPrice(row.markPrice, row.parameters), "number"],
    ["Liquidation", (row) => formatPrice(row.liquidationPrice, row.parameters), "number"],
    ["Unrealized PnL", (row) => createProfit(row.unrealizedPnl - row.unsettledFunding), "number"],
    ["Of it, funding", (row) => createProfit(-row.unsettledFunding), "number"],
    ["Margin", (row) => createPositionButton("open-margin", row, formatMargin(row))],
    ["", (row) => createPositionButton("close", row, "Close…"), "number"],
  ];
  setTable("positions", columns, positions, snapshot ? "No open positions." : unreadText);
  const opening = session.record.isRegistered
    ? ""
    : "Opening the account. A busy chain opens it with its first deposit. ";
  if (!snapshot) {
    setContent("account", createSpan("muted", opening || unreadText));
    return;
  }
  const { makerFeePpm, takerFeePpm } = getFeeRates(selectedMarket, snapshot.rollingVolume);
  const hasIsolatedPosition = positions.some(({ mode }) => mode === "isolated");
  const formatCrossLabel = (name: string) => formatName(hasIsolatedPosition ? `cross ${name}` : name);
  const facts: [string, Node | string][] = [
    ["Equity", formatUsd(snapshot.equity)],
    ["Balance", formatUsd(snapshot.balance)],
    ["Available", formatUsd(snapshot.available)],
    [formatCrossLabel("initial margin"), formatUsd(snapshot.initialMargin)],
    [formatCrossLabel("maintenance margin"), formatUsd(snapshot.maintenanceMargin)],
    ["Maker, taker fee", `${makerFeePpm / 10_000}%, ${takerFeePpm / 10_000}%`],
  ];
  if (selectedMarket.feeTiers.length > 0) facts.push(["14-day volume", formatUsd(snapshot.rollingVolume)]);
  // It decides the liquidation of the cross positions, and is the equity unless a position is isolated.
  if (hasIsolatedPosition) facts.push(["Cross equity", formatUsd(snapshot.crossEquity)]);
  setContent("account", createSpan("muted", opening), createFacts(facts));
}

type OrderRow = Pick<OrderRecord, "terms" | "filledSize" | "forcedType"> & {
  state?: OrderRecord["state"];
  parameters: MarketParameters;
};

function formatType({ terms, parameters, forcedType }: OrderRow): string {
  if (forcedType) return "Forced close";
  const trigger = terms.triggerPrice === 0n ? "" : ` at ${formatPrice(terms.triggerPrice, parameters)}`;
  return figures.formatOrderType(terms) + trigger + figures.formatOptions(terms, parameters);
}

/** An order in the state "unknown" may have fills that the page has not seen. */
const showIfKnown =
  <Row extends OrderRow>(format: (row: Row) => string) =>
  (row: Row) =>
    row.state === "unknown" ? "?" : format(row);

const termColumns: Column<OrderRow>[] = [
  ["Market", (row) => row.parameters.name],
  ["Side", (row) => createSide(row.terms.side)],
  ["Type", formatType, "wrapped"],
  ["Price", (row) => formatPrice(row.terms.price, row.parameters), "number"],
  ["Size", (row) => (row.terms.size === 0n ? "Position" : formatSize(row.terms.size, row.parameters)), "number"],
  ["Filled", showIfKnown((row) => formatSize(row.filledSize, row.parameters)), "number"],
];

function describeTimes({ timeMs, preconfirmationMs, savedMs }: OrderRecord): string {
  const preconfirmed = preconfirmationMs === undefined ? "" : `, pre-confirmed in ${formatDuration(preconfirmationMs)}`;
  return formatDateTime(timeMs) + preconfirmed + (savedMs === undefined ? "" : `, saved in ${formatDuration(savedMs)}`);
}

/** The status comes first, so that no width hides it. */
export function renderRecentOrders(session: AccountSession): void {
  const columns: Column<OrderRecord & OrderRow>[] = [
    ["Status", createStatus],
    [
      "Seen, UTC",
      (row) => createElement("span", { title: describeTimes(row) }, formatDateTime(row.timeMs).slice(11)),
      "muted",
    ],
    ...termColumns,
    [
      "Average",
      showIfKnown((row) => figures.formatAveragePrice(row.filledTickLots, row.filledSize, row.parameters)),
      "number",
    ],
    ["Fee", showIfKnown((row) => (row.filledSize > 0n ? figures.formatExactUsd(row.fee) : "–")), "number"],
    ["Reason", (row) => describeOrderReason(session, row), "wrapped muted"],
  ];
  setContent("activity-note", "The orders that this browser has seen.");
  const rows = addParameters(session, session.record.orders.toReversed(), ({ terms }) => terms.market);
  setTable("activity", columns, rows, "This browser has seen no orders yet.");
}

export class OpenOrders {
  private rows: OrderRow[] = [];

  constructor(private readonly session: AccountSession) {}

  renderLabel(): void {
    const { snapshot, record } = this.session;
    const pendingCount = record.orders.filter(isPending).length;
    const count = `${snapshot?.openOrders.length ?? "?"}${pendingCount > 0 ? `, ${pendingCount} pending` : ""}`;
    setContent("open-label", `Open orders (${count})`);
  }

  /** While the pointer is over the table, or just after a tap, no row moves: an ended order stays, and a new one goes last. */
  renderTable(): void {
    const { snapshot, record, submissions } = this.session;
    const indexRows = (rows: OrderRow[]) => new Map(rows.map((row) => [row.terms.clientOrderId, row]));
    // The chain lists the remaining size.
    const open = (snapshot?.openOrders ?? []).map(({ order, filledSize }) => ({
      terms: { ...order, size: order.size + filledSize },
      filledSize,
    }));
    const pending = record.orders.filter(isPending);
    const current = indexRows(
      addParameters(this.session, [...open, ...pending].toReversed(), ({ terms }) => terms.market),
    );
    const heldRows = isHovered("#activity td") || isRepeatPossible() ? this.rows : [];
    this.rows = [...indexRows([...heldRows, ...current.values()]).values()].slice(0, maxRowCount);
    const cancelledIds = [...submissions].map(
      ({ operation }) => operation.kind === "cancelOrder" && operation.clientOrderId,
    );
    const createControl = ({ terms: { market, clientOrderId } }: OrderRow) => {
      if (!current.has(clientOrderId)) return createSpan("badge muted", "Ended");
      if (cancelledIds.includes(clientOrderId)) return createSpan("badge warning", "Cancelling");
      return createCancelButton(market, clientOrderId);
    };
    const isListedAsPending = ({ terms }: OrderRow) =>
      pending.some((order) => order.terms.clientOrderId === terms.clientOrderId);
    const createRowStatus = (row: OrderRow) => {
      const { clientOrderId, type, trigger, timeInForce } = row.terms;
      if (isListedAsPending(row)) return createSpan("badge warning", "No outcome yet");
      // Only a fired order stays open without a trigger although it cannot rest.
      const isWaiting = trigger === "none" && (type === "market" || timeInForce === "ioc");
      return isWaiting && current.has(clientOrderId) ? createTriggeredBadge() : "";
    };
    const columns: Column<OrderRow>[] = [["", createControl, "control"], ...termColumns, ["Status", createRowStatus]];
    setContent("activity-note", current.size > maxRowCount ? `${maxRowCount} of ${current.size}` : "");
    setTable("activity", columns, this.rows, snapshot ? "No open orders." : unreadText);
  }
}
