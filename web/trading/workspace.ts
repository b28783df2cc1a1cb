// Keeps the trading page's panels current.
import { showChainState } from "../common/chain_status.js";
import { createElement, createFacts, createSpan, getElement, onAction, setContent } from "../common/dom.js";
import { formatDecimal, formatDuration } from "../common/format.js";
import { startPolling } from "../common/polling.js";
import type { AccountSession } from "./account_session.js";
import { CandleSeries } from "./candles.js";
import { Chart } from "./chart.js";
import type { Level } from "./chart.js";
import { getChoice, getValue } from "./controls.js";
import { formatOrderType, formatPrice, formatSize, getRestingPrice } from "./figures.js";
import type { Market } from "./figures.js";
import type { LinkedWallet } from "./linked_wallet.js";
import { MarginDialog } from "./margin.js";
import { initializeNotices, renderNotices } from "./outcomes.js";
import { StatementView } from "./statement.js";
import { createMarketName, OpenOrders, renderAccount, renderRecentOrders } from "./tables.js";
import { Ticket } from "./ticket.js";
import { Transfers } from "./transfers.js";

const maxChartOrderCount = 8;
const hourMs = 3_600_000;
const ppbPerPercent = 1e7;

export class Workspace {
  private marketName = new URLSearchParams(location.search).get("market") ?? "";
  private series: CandleSeries | undefined;
  private isRenderScheduled = false;
  private refreshCandles = (): void => {};
  private readonly chart = new Chart(() => this.scheduleRender());
  private readonly ticket: Ticket;
  private readonly margin: MarginDialog;
  private readonly openOrders: OpenOrders;
  private readonly statement: StatementView;
  private readonly transfers: Transfers;

  /** `getSubAccount` returns the id's text for an index. */
  constructor(
    private readonly session: AccountSession,
    wallet: LinkedWallet,
    getSubAccount: (index: number) => string,
  ) {
    this.ticket = new Ticket(session);
    this.margin = new MarginDialog(session);
    this.openOrders = new OpenOrders(session);
    this.statement = new StatementView(session);
    this.transfers = new Transfers(session, wallet, getSubAccount);
  }

  start(): void {
    const { session } = this;
    const { observerUrl } = session.config;
    initializeNotices(session);
    session.onChange = () => this.scheduleRender();
    session.onUpdate = startPolling("the account", 1000, () => session.readSnapshot());
    const refreshTransfers = startPolling("the transfers", 1000, () => this.transfers.updateProgress());
    const refreshStatement = startPolling("the statement", 1000, async () => {
      if (getChoice("tabs") === "statement") await this.statement.updateEntries();
    });
    if (observerUrl !== undefined)
      this.refreshCandles = startPolling("the chart", 30_000, async () => this.series?.fetchHistory(observerUrl));

    for (const id of ["market-filter", "chart-interval", "tabs"])
      getElement(id).addEventListener("input", () => this.render());
    getElement("tabs").addEventListener("input", refreshStatement);
    onAction("open-transfers", refreshTransfers);
    onAction("select", ({ market }) => this.selectMarket(market));
    onAction("open-margin", ({ market }) => {
      this.selectMarket(market);
      this.margin.open();
    });
    onAction("close", ({ market }) => {
      this.selectMarket(market);
      const position = session.snapshot?.positions.find((held) => held.market === Number(market));
      if (position) this.ticket.prepareClose(position);
    });
    getElement("account-menu").hidden = false;
  }

  private selectMarket(idText: string | undefined): void {
    if (idText === undefined) return;
    this.marketName = this.session.markets[Number(idText)].parameters.name;
    history.replaceState(null, "", `?${new URLSearchParams({ market: this.marketName })}`);
    this.render();
  }

  /** A hidden tab gets no animation frames, and updates only its title. */
  private scheduleRender(): void {
    if (this.session.store.isReleased) return;
    this.renderStatus();
    if (this.isRenderScheduled) return;
    this.isRenderScheduled = true;
    requestAnimationFrame(() => {
      this.isRenderScheduled = false;
      if (!this.session.store.isReleased) this.render();
    });
  }

  private render(): void {
    const { session } = this;
    renderNotices(session);
    this.transfers.render();
    getElement("workspace").hidden = session.markets.length === 0;
    if (session.markets.length === 0) return;
    const marketId = this.resolveMarket();
    this.renderMarkets(marketId);
    this.renderChart(marketId);
    this.ticket.selectMarket(marketId);
    this.ticket.render();
    this.margin.render(marketId);
    renderAccount(session, session.markets[marketId].parameters);
    this.openOrders.renderLabel();
    const tab = getChoice("tabs");
    if (tab === "orders") renderRecentOrders(session);
    else if (tab === "open") this.openOrders.renderTable();
    else this.statement.renderTable();
  }

  /** Returns the id of the market that the link or the trader has named, or else 0 with a notice. */
  private resolveMarket(): number {
    const names = this.session.markets.map(({ parameters }) => parameters.name);
    const id = names.includes(this.marketName)
      ? names.indexOf(this.marketName)
      : names.findIndex((name) => name.toUpperCase() === this.marketName.toUpperCase());
    getElement("link-notice").hidden = id >= 0 || this.marketName === "";
    setContent("link-notice", `The market in this page's link does not exist. This is ${names[0]} instead.`);
    return Math.max(id, 0);
  }

  private renderStatus(): void {
    const { trader, isLive, failures } = this.session;
    const { state, height = 0n, ageMs = 0 } = trader?.getStatus() ?? {};
    const block = `${formatDecimal(String(height))}, ${Number.isFinite(ageMs) ? formatDuration(ageMs) : "some time"} ago`;
    setContent("finality", height > 0n ? `Verified block ${block}` : "");
    if (isLive) {
      showChainState("good", "Live", "");
      return;
    }
    if (state !== "stalled" || height === 0n) {
      showChainState("warning", "Connecting", `No validator serves the page yet. ${[...failures.values()].join("; ")}`);
      return;
    }
    const explanation =
      `Nothing has been finalized since block ${block}, or this page has lost its connections. ` +
      "Everything below is out of date, and saved orders are safe.";
    showChainState("bad", "No new blocks", explanation);
  }

  private renderMarkets(selectedId: number): void {
    const filter = getValue("market-filter").toUpperCase();
    const createButton = (market: Market, id: number) => {
      if (!market.parameters.name.toUpperCase().includes(filter)) return [];
      const attributes = { "data-action": "select", "data-market": id, "aria-current": String(id === selectedId) };
      const price = createSpan("muted", formatPrice(market.oraclePrice, market.parameters));
      return createElement("button", attributes, createMarketName(market), price);
    };
    setContent("markets", ...this.session.markets.flatMap(createButton));
    const market = this.session.markets[selectedId];
    setContent("market-name", createMarketName(market));
    const facts = createFacts([
      ["Mark price", formatPrice(market.oraclePrice, market.parameters)],
      ["Last funding", `${(Number(market.fundingRatePpb) / ppbPerPercent).toFixed(4)}%`],
      ["Next in", formatDuration(Math.max(hourMs - (Date.now() % hourMs), 1000))],
    ]);
    setContent("market-facts", facts);
  }

  private renderChart(marketId: number): void {
    const intervalMs = Number(getChoice("chart-interval"));
    if (this.series?.marketId !== marketId || this.series.intervalMs !== intervalMs) {
      this.series = new CandleSeries(marketId, intervalMs);
      this.refreshCandles();
    }
    const { markets, snapshot } = this.session;
    const { parameters, oraclePrice } = markets[marketId];
    this.series.addMark(markets[marketId]);
    const levels: Level[] = (snapshot?.openOrders ?? [])
      .filter(({ order }) => order.market === marketId)
      .slice(0, maxChartOrderCount)
      .map(({ order }) => ({
        label: `${formatOrderType(order)} ${order.side} ${formatSize(order.size, parameters)}`,
        price: Number(order.trigger === "none" ? getRestingPrice(order, markets[marketId]) : order.triggerPrice),
        className: order.side === "buy" ? "good" : "bad",
      }));
    const position = snapshot?.positions.find(({ market, size }) => market === marketId && size !== 0n);
    if (position) {
      const entryPrice = Math.abs(Number(position.entryNotional) / Number(position.size * parameters.tickLotValue));
      levels.push({ label: "Entry", price: entryPrice, className: "muted" });
      levels.push({ label: "Liquidation", price: Number(position.liquidationPrice), className: "warning" });
    }
    levels.push({ label: "", price: Number(oraclePrice), className: "accent" });
    this.chart.render({ candles: this.series.listCandles(), intervalMs, levels, tick: parameters.tick });
  }
}
