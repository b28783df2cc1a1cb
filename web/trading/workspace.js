// Keeps the trading page's panels current.
import { createElement, createFacts, createSpan, getElement, getInput, onAction, setContent } from "../common/dom.js";
import { formatDecimal, formatDuration, formatName } from "../common/format.js";
import { fetchJson, startPolling } from "../common/polling.js";
import { ActionStore } from "./action_store.js";
import { Chart } from "./chart.js";
import { fetchMarkets, hasOutcome } from "./gateway.js";
import { OpenOrders } from "./open_orders.js";
import { Statement } from "./statement.js";
import { createMarketName, maxRowCount, renderAccount, renderRecentOrders } from "./tables.js";
import { Ticket } from "./ticket.js";
import { initializeTransfers, renderWithdrawable } from "./transfers.js";
import { UnresolvedActions } from "./unresolved_actions.js";

/** @import { Level } from "./chart.js" */
/** @import { Account, Gateway, Market, Order, Quote } from "./gateway.js" */
/** @import { Identity } from "./transfers.js" */
/** @import { ChainStatus } from "../common/chain_status.js" */

const maxChartOrderCount = 8;

/** @param {string} id */
const getChoice = (id) => /** @type {HTMLInputElement} */ (getElement(id).querySelector(":checked")).value;

export class Workspace {
  #gateway;
  #chart = new Chart();
  #symbol = new URLSearchParams(location.search).get("market") ?? "";
  /** @type {Map<string, Market>} */
  #markets = new Map();
  /** @type {Quote[]} */
  #quotes = [];
  /** @type {Account | undefined} */
  #account;
  /** @type {Order[] | undefined} */
  #recentOrders;
  #openOrders;
  #statement;
  /** @type {ChainStatus | undefined} */
  #status;
  #refreshPrices = () => {};

  /**
   * @param {Gateway} gateway
   * @param {Identity} identity
   */
  constructor(gateway, identity) {
    this.#gateway = gateway;
    this.#statement = new Statement(gateway);
    initializeTransfers(identity);
    const store = new ActionStore(`${identity.chainId}/${identity.accountId}`);
    const actions = new UnresolvedActions(gateway, store, () => {
      this.ticket.showOutcomes();
      if (getChoice("tabs") === "open") this.#renderActivity();
    });
    this.ticket = new Ticket(gateway, actions, () =>
      [refreshOrders, refreshOpenOrders, refreshAccount].forEach((run) => run()),
    );
    this.#openOrders = new OpenOrders(this.ticket, actions);
    const refreshOrders = startPolling("the orders", 300, () => this.#updateRecentOrders());
    const refreshOpenOrders = startPolling("the open orders", 700, () => this.#updateOpenOrders());
    const refreshAccount = startPolling("the account", 700, () => this.#updateAccount());
    const refreshStatement = startPolling("the statement", 1000, () => this.#updateStatement());
    startPolling("the markets", 3000, () => this.#updateMarkets());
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
    onAction("prove", () => {
      this.#statement.provesCompleteness = true;
      this.#renderActivity();
      refreshStatement();
    });
    onAction("close", ({ symbol }) => {
      this.#selectMarket(symbol);
      const position = this.#findPosition();
      if (position) this.ticket.prepareClose(position);
    });
  }

  /** @param {ChainStatus} [status] */
  setChainStatus(status) {
    this.#status = status;
    this.ticket.setChainStatus(status);
  }

  #findPosition() {
    return this.#account?.positions.find(({ symbol }) => symbol === this.#symbol);
  }

  /** @param {string} symbol */
  #selectMarket(symbol) {
    this.#symbol = symbol;
    history.replaceState(null, "", `?${new URLSearchParams({ market: symbol })}`);
    this.#chart.clear();
    this.#renderMarkets();
    this.#refreshPrices();
  }

  async #updateMarkets() {
    this.#markets = await fetchMarkets();
    const [firstSymbol] = this.#markets.keys();
    if (firstSymbol && !this.#markets.has(this.#symbol)) this.#selectMarket(firstSymbol);
    this.#renderMarkets();
  }

  async #updateQuotes() {
    this.#quotes = await fetchJson("fapi/v1/premiumIndex");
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
      return createElement(
        "button",
        attributes,
        createMarketName(symbol, this.#markets),
        createSpan("muted", formatDecimal(markPrice)),
      );
    };
    setContent("markets", ...this.#quotes.filter(({ symbol }) => symbol.includes(filter)).map(createButton));

    const market = this.#markets.get(this.#symbol);
    const quote = this.#quotes.find(({ symbol }) => symbol === this.#symbol);
    if (!market || !quote) return;
    this.ticket.setMarket(market, quote.markPrice, this.#findPosition());
    const leverage = this.#findPosition()?.leverage;
    getInput("leverage").placeholder = leverage ? `Now ${leverage}×` : "The market's default";
    setContent("market-name", createMarketName(market.symbol, this.#markets));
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
    const levels = this.#openOrders.orders
      .filter((order) => order.symbol === market.symbol && hasOutcome(order))
      .slice(0, maxChartOrderCount)
      .map(({ side, type, origQty, price, stopPrice }) => ({
        label: `${formatName(type ?? "")} ${side.toLowerCase()} ${origQty}`,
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
    renderAccount(account, this.#markets);
    renderWithdrawable(account);
    this.#renderMarkets();
  }

  async #updateRecentOrders() {
    this.#recentOrders = await this.#gateway.sendRequest("GET", "tuvalo/v1/orders", { limit: String(maxRowCount) });
    this.ticket.setRecentOrders(this.#recentOrders ?? []);
    this.#renderActivity();
  }

  async #updateOpenOrders() {
    this.#openOrders.setOrders(await this.#gateway.fetchOpenOrders());
    const openCount = this.#openOrders.orders.filter(hasOutcome).length;
    const pendingCount = this.#openOrders.orders.length - openCount;
    setContent("open-label", `Open orders (${openCount}${pendingCount > 0 ? `, ${pendingCount} pending` : ""})`);
    this.#renderActivity();
  }

  // Each read asks the observer for tag prefixes, so the statement is read only while it is shown.
  async #updateStatement() {
    if (getChoice("tabs") !== "statement") return;
    await this.#statement.updateEntries(this.#status?.finalized_height ?? 0);
    this.#renderActivity();
  }

  #renderActivity() {
    const tab = getChoice("tabs");
    if (tab === "orders") renderRecentOrders(this.#recentOrders, Boolean(this.#status?.has_missing_orders));
    else if (tab === "open") this.#openOrders.renderTable();
    else this.#statement.renderTable();
  }
}
