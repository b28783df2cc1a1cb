// Keeps the trading page's panels current.
import { createElement, createFacts, createSpan, getElement, getInput, onAction, setContent } from "../common/dom.js";
import { formatDecimal, formatDuration, formatName, getErrorMessage } from "../common/format.js";
import { fetchJson, startPolling } from "../common/polling.js";
import { Chart } from "./chart.js";
import { fetchMarkets } from "./gateway.js";
import { maxRowCount, renderAccount, renderOpenOrders, renderRecentOrders, renderStatement } from "./tables.js";
import { Ticket } from "./ticket.js";

/** @import { Level } from "./chart.js" */
/** @import { Account, Gateway, Market, Order, Quote } from "./gateway.js" */
/** @import { StatementEntry } from "./tables.js" */

const maxChartOrderCount = 8;

/** @param {string} id */
const getChoice = (id) => /** @type {HTMLInputElement} */ (getElement(id).querySelector(":checked")).value;

export class Workspace {
  #gateway;
  #chart = new Chart();
  #symbol = "";
  /** @type {Map<string, Market>} */
  #markets = new Map();
  /** @type {Quote[]} */
  #quotes = [];
  /** @type {Account | undefined} */
  #account;
  /** @type {Order[]} */
  #recentOrders = [];
  /** @type {Order[]} */
  #openOrders = [];
  /** The entries, or the text to show in their place. @type {StatementEntry[] | string} */
  #statement = "Reading the statement…";
  #refreshPrices = () => {};

  /** @param {Gateway} gateway */
  constructor(gateway) {
    this.#gateway = gateway;
    const refreshOrders = startPolling("the orders", 300, () => this.#updateRecentOrders());
    const refreshOpenOrders = startPolling("the open orders", 700, () => this.#updateOpenOrders());
    const refreshAccount = startPolling("the account", 700, () => this.#updateAccount());
    const refreshStatement = startPolling("the statement", 1000, () => this.#updateStatement());
    this.ticket = new Ticket(gateway, () => [refreshOrders, refreshOpenOrders, refreshAccount].forEach((run) => run()));
    this.#refreshPrices = startPolling("the prices", 1000, () =>
      Promise.all([this.#updateQuotes(), this.#updateChart()]),
    );

    getElement("market-filter").addEventListener("input", () => this.#renderMarkets());
    getElement("chart-range").addEventListener("change", this.#refreshPrices);
    getElement("tabs").addEventListener("change", () => {
      this.#renderActivity();
      refreshStatement();
    });
    onAction("select", ({ symbol }) => this.#selectMarket(symbol));
    onAction("cancel", ({ symbol, id }) => this.ticket.cancelOrder(symbol, id));
    onAction("close", ({ symbol }) => {
      this.#selectMarket(symbol);
      const position = this.#findPosition();
      if (position) this.ticket.prepareClose(position);
    });
  }

  #findPosition() {
    return this.#account?.positions.find(({ symbol }) => symbol === this.#symbol);
  }

  /** @param {string} symbol */
  #selectMarket(symbol) {
    this.#symbol = symbol;
    this.#chart.clear();
    this.#renderMarkets();
    this.#refreshPrices();
  }

  async #updateQuotes() {
    /** @type {Quote[]} */
    const quotes = await fetchJson("fapi/v1/premiumIndex");
    if (quotes.length !== this.#markets.size) this.#markets = await fetchMarkets();
    this.#quotes = quotes;
    if (!this.#symbol && quotes.length > 0) this.#selectMarket(quotes[0].symbol);
    this.#renderMarkets();
  }

  #renderMarkets() {
    const filter = getInput("market-filter").value.trim().toUpperCase();
    const createButton = (/** @type {Quote} */ { symbol, markPrice }) => {
      const attributes = {
        "data-action": "select",
        "data-symbol": symbol,
        "aria-current": String(symbol === this.#symbol),
      };
      return createElement("button", attributes, symbol, createSpan("muted", formatDecimal(markPrice)));
    };
    setContent("markets", ...this.#quotes.filter(({ symbol }) => symbol.includes(filter)).map(createButton));

    const market = this.#markets.get(this.#symbol);
    const quote = this.#quotes.find(({ symbol }) => symbol === this.#symbol);
    if (!market || !quote) return;
    this.ticket.setMarket(market, quote.markPrice);
    const leverage = this.#findPosition()?.leverage;
    getInput("leverage").placeholder = leverage ? `Now ${leverage}×` : "The market's default";
    setContent("market-name", market.symbol);
    setContent(
      "market-facts",
      createFacts([
        ["Oracle price", formatDecimal(quote.markPrice)],
        ["Last funding, 1 h", `${(100 * Number(quote.lastFundingRate)).toFixed(4)}%`],
        ["Next funding in", formatDuration(Math.max(quote.nextFundingTime - Date.now(), 1000))],
      ]),
    );
  }

  async #updateChart() {
    const market = this.#markets.get(this.#symbol);
    if (!market) return;
    const startTimeMs = Date.now() - Number(getChoice("chart-range"));
    const samples = await fetchJson(`tuvalo/v1/prices?symbol=${market.symbol}&startTime=${startTimeMs}`);
    if (market.symbol !== this.#symbol) return;
    /** @type {Level[]} */
    const levels = this.#openOrders
      .filter(({ symbol }) => symbol === market.symbol)
      .slice(0, maxChartOrderCount)
      .map(({ side, type, origQty, price, stopPrice }) => ({
        label: `${formatName(type)} ${side.toLowerCase()} ${origQty}`,
        price: Number(type === "LIMIT" ? price : stopPrice),
        className: side === "BUY" ? "good" : "bad",
      }));
    const position = this.#findPosition();
    if (position) {
      levels.push({ label: "Entry", price: Number(position.entryPrice), className: "muted" });
      levels.push({ label: "Liquidation", price: Number(position.liquidationPrice), className: "warning" });
    }
    this.#chart.setData(samples, levels, market.tick);
  }

  async #updateAccount() {
    /** @type {Account} */
    const account = await this.#gateway.sendRequest("GET", "fapi/v3/account");
    this.#account = account;
    renderAccount(account);
  }

  async #updateRecentOrders() {
    this.#recentOrders = await this.#gateway.sendRequest("GET", "tuvalo/v1/orders", { limit: String(maxRowCount) });
    this.#renderActivity();
  }

  async #updateOpenOrders() {
    this.#openOrders = await this.#gateway.fetchOpenOrders();
    setContent("open-label", `Open orders (${this.#openOrders.length})`);
    this.#renderActivity();
  }

  // Each read asks the observer for tag prefixes, so the statement is read only while it is shown and incomplete.
  async #updateStatement() {
    if (getChoice("tabs") !== "statement") return;
    const lastEntry = typeof this.#statement === "string" ? undefined : this.#statement.at(-1);
    const [lastTrade] = await this.#gateway.sendRequest("GET", "fapi/v1/userTrades", { limit: "1" });
    const hasBalance = lastEntry?.balance === Math.round(1e6 * Number(this.#account?.totalWalletBalance));
    if (lastEntry && hasBalance && lastEntry.height >= (lastTrade?.height ?? 0)) return;
    this.#statement = await this.#gateway.sendRequest("GET", "tuvalo/v1/statement").catch(getErrorMessage);
    this.#renderActivity();
  }

  #renderActivity() {
    const tab = getChoice("tabs");
    if (tab === "orders") return renderRecentOrders(this.#recentOrders);
    if (tab === "open") return renderOpenOrders(this.#openOrders);
    if (typeof this.#statement !== "string") return renderStatement(this.#statement, [...this.#markets.values()]);
    setContent("activity-note");
    setContent("activity", createElement("p", { class: "empty" }, this.#statement));
  }
}
