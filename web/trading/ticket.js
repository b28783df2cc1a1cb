// The order ticket. It sends what was typed: the gateway refuses a value off the market's grid, and nothing rounds it.
import { createFacts, createSpan, getElement, getInput, onSubmit, setContent } from "../common/dom.js";
import { formatDecimal, formatMoney, formatName, getErrorMessage } from "../common/format.js";
import { marketRestrictions } from "../common/market_state.js";
import { ReplyError } from "../common/polling.js";
import { createStatus } from "./tables.js";

/** @import { ChainStatus } from "../common/chain_status.js" */
/** @import { Gateway, Market, Position } from "./gateway.js" */
/** @typedef {"done" | "refused" | "duplicate" | "unknown"} Outcome */

const unknownOutcomeCode = -1007;
const duplicateIdCode = -4116;
// A sentence with the limit that was broken follows the code.
const refusalCodePattern = /^The chain refused the action: \w+\. (?=.)/;

const getSideInputs = () => /** @type {HTMLInputElement[]} */ ([...document.getElementsByName("side")]);
const getSide = () => getSideInputs().find((input) => input.checked)?.value ?? "BUY";
/** @param {string} id */
const getValue = (id) => getInput(id).value.trim();

/** A disabled field is neither validated nor sent. @type {(id: string, isUsed: boolean) => void} */
function setFieldUsed(id, isUsed) {
  getInput(id).disabled = !isUsed;
  getInput(id).closest("label")?.toggleAttribute("hidden", !isUsed);
}

export class Ticket {
  #gateway;
  #onAccountChange;
  /** @type {Market | undefined} */
  #market;
  #markPrice = "";
  #isChainLive = false;
  #needsOutageAcknowledgement = false;
  #isSending = false;
  #positionSize = 0;
  #hasChosenReduceOnly = false;
  /** The client order ids of the orders whose reply was lost, by their terms. @type {Map<string, string>} */
  #unresolvedIds = new Map();

  /**
   * @param {Gateway} gateway
   * @param {() => void} onAccountChange
   */
  constructor(gateway, onAccountChange) {
    this.#gateway = gateway;
    this.#onAccountChange = onAccountChange;
    getElement("reduce-only").addEventListener("input", () => (this.#hasChosenReduceOnly = true));
    getElement("ticket").addEventListener("input", () => this.#render());
    onSubmit("ticket", () => this.#placeOrder());
    onSubmit("leverage-form", () => this.#setLeverage());
    onSubmit("outage-notice", () => this.#acknowledgeOutage());
  }

  /**
   * Clears the values that were typed for another market.
   * @type {(market: Market, markPrice: string, position?: Position) => void}
   */
  setMarket(market, markPrice, position) {
    if (market.symbol !== this.#market?.symbol) {
      for (const id of ["size", "trigger-price", "leverage"]) getInput(id).value = "";
      getInput("price").value = Number(markPrice) > 0 ? markPrice : "";
      getInput("size").placeholder = `Multiples of ${market.lot}`;
      this.#hasChosenReduceOnly = false;
    }
    this.#market = market;
    this.#markPrice = markPrice;
    this.#positionSize = Number(position?.positionAmt ?? 0);
    this.#render();
  }

  /** @param {ChainStatus} [status] */
  setChainStatus(status) {
    this.#isChainLive = status?.state === "live";
    this.#needsOutageAcknowledgement = Boolean(status?.needs_outage_acknowledgement);
    getElement("outage-notice").hidden = !this.#needsOutageAcknowledgement;
    this.#render();
  }

  /** Fills in the order that closes `position`, for the trader to send. @param {Position} position */
  prepareClose({ positionAmt }) {
    const side = Number(positionAmt) > 0 ? "SELL" : "BUY";
    for (const input of getSideInputs()) input.checked = input.value === side;
    getInput("order-type").value = "MARKET";
    getInput("size").value = positionAmt.replace("-", "");
    getInput("reduce-only").checked = this.#hasChosenReduceOnly = true;
    this.#render();
    getInput("size").focus();
  }

  /** @type {(symbol: string, id: string) => Promise<Outcome>} */
  cancelOrder(symbol, id) {
    return this.#sendAction("DELETE", "order", { symbol, origClientOrderId: id }, (order) => [
      createStatus(order),
      ` ${id}`,
    ]);
  }

  #render() {
    const type = getValue("order-type");
    const isMarketOrder = type.endsWith("MARKET");
    setFieldUsed("price", !isMarketOrder);
    setFieldUsed("time-in-force", !isMarketOrder);
    setFieldUsed("slippage", isMarketOrder);
    const hasTrigger = type !== "LIMIT" && type !== "MARKET";
    setFieldUsed("trigger-price", hasTrigger);

    const opposesPosition = getSide() === "BUY" ? this.#positionSize < 0 : this.#positionSize > 0;
    const reduceOnly = getInput("reduce-only");
    // A default that is on stays on if the position closes while the trader types.
    if (!this.#hasChosenReduceOnly)
      reduceOnly.checked = hasTrigger && (opposesPosition || (reduceOnly.checked && this.#positionSize === 0));
    const effect = reduceOnly.checked ? "Ends with the position" : "Can open a position";
    setContent("trigger-effect", hasTrigger ? createSpan(reduceOnly.checked ? "muted" : "warning", effect) : "");
    const state = this.#market?.state ?? "";
    getElement("market-restriction").hidden = !marketRestrictions[state];
    setContent("market-restriction", marketRestrictions[state] ?? "");
    const takesOrders =
      this.#isChainLive && !this.#needsOutageAcknowledgement && state !== "paused" && state !== "settled";

    const baseAsset = this.#market?.baseAsset ?? "";
    const price = type === "MARKET" ? this.#markPrice : getValue(isMarketOrder ? "trigger-price" : "price");
    const value = Number(price) * Number(getValue("size"));
    setContent("size-label", `Size, ${baseAsset}`);
    setContent("estimate", createFacts([["Order value, USD", value > 0 ? formatMoney(value) : "–"]]));
    const label = `${formatName(getSide())} ${formatDecimal(getValue("size"))} ${baseAsset}`;
    setContent("submit-order", takesOrders ? label : "Trading is unavailable");
    getInput("submit-order").disabled = !takesOrders || !this.#market || this.#isSending;
  }

  async #placeOrder() {
    /** @type {Record<string, string>} */
    const parameters = { symbol: this.#market?.symbol ?? "", side: getSide(), newOrderRespType: "RESULT" };
    parameters.reduceOnly = String(getInput("reduce-only").checked);
    const fieldIds = {
      type: "order-type",
      quantity: "size",
      price: "price",
      timeInForce: "time-in-force",
      maxSlippageBps: "slippage",
      stopPrice: "trigger-price",
    };
    for (const [name, id] of Object.entries(fieldIds)) {
      if (!getInput(id).disabled) parameters[name] = getValue(id);
    }
    // The gateway refuses an id that may have executed, so a retry of the same terms reuses the id.
    const terms = JSON.stringify(parameters);
    const unresolvedId = this.#unresolvedIds.get(terms);
    const id = getValue("client-order-id") || unresolvedId || `web-${crypto.randomUUID().slice(-12)}`;
    parameters.newClientOrderId = id;

    this.#isSending = true;
    this.#render();
    const outcome = await this.#sendAction("POST", "order", parameters, (order) => [createStatus(order), ` ${id}`]);
    const isResolvedRetry = outcome === "duplicate" && id === unresolvedId;
    if (isResolvedRetry) {
      setContent("ticket-message", `Order ${id} had arrived, and was not duplicated. See Recent orders.`);
    }
    if (outcome === "unknown") {
      this.#unresolvedIds.set(terms, id);
      getInput("client-order-id").value = "";
    } else if (outcome === "done" || isResolvedRetry) {
      this.#unresolvedIds.delete(terms);
      this.#hasChosenReduceOnly = false;
      // An empty size keeps a second click from repeating the order.
      getInput("size").value = getInput("client-order-id").value = "";
    }
    this.#isSending = false;
    this.#render();
  }

  async #acknowledgeOutage() {
    setContent("outage-message");
    try {
      await this.#gateway.sendRequest("POST", "tuvalo/v1/acknowledgeOutage");
    } catch (error) {
      setContent("outage-message", getErrorMessage(error));
    }
  }

  async #setLeverage() {
    const [symbol, leverage] = [this.#market?.symbol ?? "", getValue("leverage")];
    await this.#sendAction("POST", "leverage", { symbol, leverage }, () => [`${symbol} has ${leverage}× leverage.`]);
    getInput("leverage").value = "";
  }

  /**
   * @param {string} method
   * @param {string} name The endpoint, under /fapi/v1/.
   * @param {Record<string, string>} parameters
   * @param {(reply: any) => (Node | string)[]} describeReply
   * @returns {Promise<Outcome>}
   */
  async #sendAction(method, name, parameters, describeReply) {
    setContent("ticket-message", createSpan("muted", "Sending…"));
    try {
      const reply = await this.#gateway.sendRequest(method, `fapi/v1/${name}`, parameters);
      setContent("ticket-message", ...describeReply(reply));
      return "done";
    } catch (error) {
      if (error instanceof ReplyError && error.code !== unknownOutcomeCode) {
        setContent("ticket-message", createSpan("bad", error.message.replace(refusalCodePattern, "Refused. ")));
        return error.code === duplicateIdCode ? "duplicate" : "refused";
      }
      const advice = "The outcome is unknown, and the action may still execute. Check Recent orders.";
      setContent("ticket-message", createSpan("warning", advice));
      return "unknown";
    } finally {
      this.#onAccountChange();
    }
  }
}
