// The order ticket. It sends what was typed: the gateway refuses a value off the market's grid, and nothing rounds it.
import { createFacts, createSpan, getElement, getInput, onSubmit, setContent } from "../common/dom.js";
import { formatDecimal, formatMoney, formatName, getErrorMessage } from "../common/format.js";
import { marketRestrictions } from "../common/market_state.js";
import { ReplyError } from "../common/polling.js";
import { errorCodes, hadNoEffect, hasEndedUnfilled, hasOutcome, isOpen } from "./gateway.js";
import { createOutcome } from "./tables.js";
import { formatTerms, UnresolvedOrders } from "./unresolved_orders.js";

/** @import { ChainStatus } from "../common/chain_status.js" */
/** @import { Gateway, Market, Order, Position } from "./gateway.js" */
/** @typedef {"done" | "refused" | "unknown"} Outcome */

// The browser repeats a request whose connection closes. The repeat can get these errors although the first executed.
const repeatErrorCodes = [
  errorCodes.duplicateId,
  errorCodes.timestamp,
  errorCodes.unavailable,
  errorCodes.notAuthorized,
];
// A sentence with the limit that was broken follows the code.
const refusalCodePattern = /^The chain refused the action: \w+\. (?=.)/;

const getSideInputs = () => /** @type {HTMLInputElement[]} */ ([...document.getElementsByName("side")]);
const getSide = () => getSideInputs().find((input) => input.checked)?.value ?? "BUY";
/** @param {string} id */
const getValue = (id) => getInput(id).value.trim();

/** Nothing for an error that does not come from the gateway. @param {unknown} error */
const getErrorCode = (error) => (error instanceof ReplyError && Number(error.code) < 0 ? error.code : undefined);
/** @param {unknown} error */
const mayAnswerRepeat = (error) => repeatErrorCodes.includes(getErrorCode(error) ?? 0);

/** @type {(error?: unknown) => Outcome} */
function showFailure(error) {
  if ([undefined, errorCodes.unknownOutcome].includes(getErrorCode(error))) {
    const advice = "The outcome is unknown, and the action may still execute. Check Recent orders.";
    setContent("ticket-message", createSpan("warning", advice));
    return "unknown";
  }
  setContent("ticket-message", createSpan("bad", getErrorMessage(error).replace(refusalCodePattern, "Refused. ")));
  return "refused";
}

/** A disabled field is neither validated nor sent. @type {(id: string, isUsed: boolean) => void} */
function setFieldUsed(id, isUsed) {
  getInput(id).disabled = !isUsed;
  getInput(id).closest("label")?.toggleAttribute("hidden", !isUsed);
}

/**
 * A retry is matched without the options that a reload resets, so the order that had arrived can have others.
 * @type {(order: Order, parameters: Record<string, string>) => string}
 */
function describeArrival({ reduceOnly, timeInForce }, parameters) {
  const differences = [];
  if (reduceOnly === (parameters.reduceOnly !== "true"))
    differences.push(reduceOnly ? "reduce-only" : "not reduce-only");
  if (timeInForce && parameters.timeInForce && timeInForce !== parameters.timeInForce) differences.push(timeInForce);
  if (differences.length === 0) return " had arrived, and was not duplicated.";
  return ` had arrived, and is ${differences.join(" and ")}. The order with your other options was not placed.`;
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
  #unresolvedOrders;
  /** The order that the ticket's message follows. @type {{id: string, note: string, order?: Order} | undefined} */
  #shownOrder;
  #editCount = 0;

  /**
   * @param {Gateway} gateway
   * @param {() => void} onAccountChange
   */
  constructor(gateway, onAccountChange) {
    this.#gateway = gateway;
    this.#onAccountChange = onAccountChange;
    this.#unresolvedOrders = new UnresolvedOrders(gateway, (id, order) => {
      if (this.#shownOrder?.id !== id || this.#shownOrder.order) return;
      if (order) this.#showOrder(order);
      else setContent("ticket-message", createSpan("bad", `Order ${id} had no effect.`));
    });
    getElement("reduce-only").addEventListener("input", () => (this.#hasChosenReduceOnly = true));
    getElement("ticket").addEventListener("input", () => {
      ++this.#editCount;
      this.#render();
    });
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
    ++this.#editCount;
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
    return this.#sendAction("DELETE", "order", { symbol, origClientOrderId: id }, (order) => {
      this.#unresolvedOrders.removeOrder(id);
      this.#showOrder(order);
    });
  }

  /** Keeps the message about an open order current. @param {Order[]} orders */
  setRecentOrders(orders) {
    const { id, note, order: shown } = this.#shownOrder ?? {};
    const order = orders.find(({ clientOrderId }) => clientOrderId === id);
    if (shown && order && isOpen(shown) && hasOutcome(order) && order.updateTime > shown.updateTime)
      this.#showOrder(order, note);
  }

  /** @type {(order: Order, note?: string) => void} */
  #showOrder(order, note = "") {
    this.#shownOrder = { id: order.clientOrderId, note, order };
    setContent("ticket-message", createOutcome(order), ` ${order.clientOrderId}${note}`);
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
    const editCount = this.#editCount;
    this.#isSending = true;
    this.#render();
    this.#showProgress();
    try {
      const order = await this.#sendOrder(parameters, getValue("client-order-id"));
      if (order && editCount === this.#editCount && order.symbol === this.#market?.symbol) this.#resetFields(order);
    } catch (error) {
      setContent("ticket-message", createSpan("bad", `The order was not sent: ${getErrorMessage(error)}`));
    }
    this.#isSending = false;
    this.#render();
    this.#onAccountChange();
  }

  /**
   * Shows the outcome, and returns the order if the gateway has it. Throws if the browser cannot store its id.
   * @type {(parameters: Record<string, string>, typedId: string) => Promise<Order | undefined>}
   */
  async #sendOrder(parameters, typedId) {
    // The gateway refuses an id that may have executed, so a retry of the same terms reuses the id.
    const terms = formatTerms(parameters);
    const { id: unresolvedId, minTimeMs: firstTimeMs = 0 } = this.#unresolvedOrders.findEntry(terms) ?? {};
    const id = typedId || unresolvedId || `web-${crypto.randomUUID().slice(-12)}`;
    const isRetry = id === unresolvedId;
    const minTimeMs = typedId && !isRetry ? Date.now() : firstTimeMs;
    this.#unresolvedOrders.addOrder(id, terms, minTimeMs);
    try {
      const { order, hadArrived } = await this.#postOrder({ ...parameters, newClientOrderId: id }, minTimeMs);
      if (order.stage === "dropped") this.#unresolvedOrders.keepOrder(id);
      else this.#unresolvedOrders.removeOrder(id);
      if (isRetry && !typedId && hadArrived && hasEndedUnfilled(order)) return this.#sendOrder(parameters, "");
      this.#showOrder(order, hadArrived ? describeArrival(order, parameters) : "");
      return order;
    } catch (error) {
      const isUnknown = showFailure(error) === "unknown";
      if (isUnknown || isRetry) this.#unresolvedOrders.keepOrder(id);
      else this.#unresolvedOrders.removeOrder(id);
      if (isUnknown) this.#shownOrder = { id, note: "" };
      if (isUnknown && getValue("client-order-id") === id) getInput("client-order-id").value = "";
      return undefined;
    }
  }

  /**
   * Throws the gateway's error only if the order had no effect. One from before `minTimeMs` is another order.
   * @type {(parameters: Record<string, string>, minTimeMs: number) => Promise<{order: Order, hadArrived: boolean}>}
   */
  async #postOrder(parameters, minTimeMs) {
    try {
      return { order: await this.#gateway.sendRequest("POST", "fapi/v1/order", parameters), hadArrived: false };
    } catch (error) {
      if (!mayAnswerRepeat(error)) throw error;
      const order = await this.#gateway.fetchOrder(parameters.newClientOrderId).catch((cause) => {
        throw new Error("the order could not be read", { cause });
      });
      if (!order || hadNoEffect(order) || order.time < minTimeMs) throw error;
      return { order, hadArrived: true };
    }
  }

  /** @param {Order} order */
  #resetFields(order) {
    getInput("client-order-id").value = "";
    const isUnfinishedClose =
      order.reduceOnly && !isOpen(order) && order.status !== "FILLED" && order.reason !== "reduce_only";
    if (isUnfinishedClose) return;
    this.#hasChosenReduceOnly = false;
    // An empty size keeps a second click from repeating the order.
    getInput("size").value = "";
  }

  #showProgress() {
    this.#shownOrder = undefined;
    setContent("ticket-message", createSpan("muted", "Sending…"));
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
    if (!/^[1-9]\d{0,3}$/.test(leverage)) {
      this.#shownOrder = undefined;
      setContent(
        "ticket-message",
        createSpan("bad", "The leverage must be a whole number, from 1 to the market's maximum."),
      );
      return;
    }
    await this.#sendAction("POST", "leverage", { symbol, leverage }, () =>
      setContent("ticket-message", `${symbol} has ${leverage}× leverage.`),
    );
    getInput("leverage").value = "";
  }

  /**
   * @param {string} method
   * @param {string} name The endpoint, under /fapi/v1/.
   * @param {Record<string, string>} parameters
   * @param {(reply: any) => void} showReply
   * @returns {Promise<Outcome>}
   */
  async #sendAction(method, name, parameters, showReply) {
    this.#showProgress();
    try {
      showReply(await this.#gateway.sendRequest(method, `fapi/v1/${name}`, parameters));
      return "done";
    } catch (error) {
      return showFailure(mayAnswerRepeat(error) ? undefined : error);
    } finally {
      this.#onAccountChange();
    }
  }
}
