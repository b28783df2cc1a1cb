// The order ticket. It sends what was typed: the gateway refuses a value off the market's grid, and nothing rounds it.
import { createFacts, createSpan, getElement, getInput, onSubmit, setContent } from "../common/dom.js";
import { formatDecimal, formatMoney, formatName, getErrorMessage } from "../common/format.js";
import { marketRestrictions } from "../common/market_state.js";
import { hadNoEffect, hasOutcome, isOpen } from "./gateway.js";
import { createOutcome } from "./tables.js";
import { describeOutcome } from "./unresolved_actions.js";

/** @import { ChainStatus } from "../common/chain_status.js" */
/** @import { Action } from "./action_store.js" */
/** @import { Gateway, Market, Order, Position } from "./gateway.js" */
/** @import { UnresolvedActions } from "./unresolved_actions.js" */

// By the name of the gateway's parameter.
const fieldIds = {
  type: "order-type",
  quantity: "size",
  price: "price",
  timeInForce: "time-in-force",
  maxSlippageBps: "slippage",
  stopPrice: "trigger-price",
};
// A sentence with the limit that was broken follows the code.
const refusalCodePattern = /^The chain refused the action: \w+\. (?=.)/;

const getSideInputs = () => /** @type {HTMLInputElement[]} */ ([...document.getElementsByName("side")]);
const getSide = () => getSideInputs().find((input) => input.checked)?.value ?? "BUY";
/** @param {string} id */
const getValue = (id) => getInput(id).value.trim();

/** @param {string} id */
export const getCancelKey = (id) => `cancel:${id}`;

/** A disabled field is neither validated nor sent. @type {(id: string, isUsed: boolean) => void} */
function setFieldUsed(id, isUsed) {
  getInput(id).disabled = !isUsed;
  getInput(id).closest("label")?.toggleAttribute("hidden", !isUsed);
}

/** @param {Record<string, string>} parameters */
function formatTerms({ side, type, quantity, symbol, price, stopPrice, reduceOnly }) {
  const prices = `${price ? ` at ${price}` : ""}${stopPrice ? `, trigger ${stopPrice}` : ""}`;
  const option = reduceOnly === "true" ? ", reduce only" : "";
  return `${formatName(type)} ${side.toLowerCase()} ${quantity} ${symbol}${prices}${option}`;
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
  #actions;
  /** The open order that the ticket's message follows. @type {Order | undefined} */
  #shownOrder;
  /** The action whose outcome the ticket's message awaits. @type {{action: Action, editCount: number} | undefined} */
  #awaitedAction;
  #editCount = 0;
  /** The keys of the earlier orders that the trader has confirmed the next order to be in addition to. */
  #confirmedKeys = new Set();

  /**
   * @param {Gateway} gateway
   * @param {UnresolvedActions} actions
   * @param {() => void} onAccountChange
   */
  constructor(gateway, actions, onAccountChange) {
    this.#gateway = gateway;
    this.#actions = actions;
    this.#onAccountChange = onAccountChange;
    getElement("additional-order").addEventListener("input", () => {
      const orders = getInput("additional-order").checked ? actions.listUnconfirmedOrders() : [];
      this.#confirmedKeys = new Set(orders.map(({ key }) => key));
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

  /** @type {(symbol: string, id: string) => Promise<void>} */
  cancelOrder(symbol, id) {
    const description = `The cancel of ${symbol} order ${id}`;
    return this.#sendAction({ kind: "cancel", key: getCancelKey(id), symbol, target: id, description });
  }

  /** Keeps the message about an open order current. @param {Order[]} orders */
  setRecentOrders(orders) {
    const shown = this.#shownOrder;
    const order = orders.find(({ clientOrderId }) => clientOrderId === shown?.clientOrderId);
    if (shown && order && isOpen(shown) && hasOutcome(order) && order.updateTime > shown.updateTime)
      this.#showOrder(order);
  }

  /** Call it when the unresolved actions or their outcomes have changed. */
  showOutcomes() {
    const awaited = this.#awaitedAction;
    const outcome = awaited && this.#actions.findOutcome(awaited.action.key);
    if (awaited && !outcome) this.#showMessage();
    if (awaited && outcome && outcome.state !== "unknown") {
      this.#showMessage(`${awaited.action.description} `, ...describeOutcome(awaited.action, outcome));
      const order = awaited.action.kind === "order" && outcome.state === "executed" ? outcome.order : undefined;
      this.#shownOrder = order ?? undefined;
      if (order) this.#resetFields(order, awaited.editCount);
    }
    this.#render();
  }

  /** @param {...(Node | string | number)} content */
  #showMessage(...content) {
    this.#shownOrder = this.#awaitedAction = undefined;
    setContent("ticket-message", ...content);
  }

  /** @param {Order} order */
  #showOrder(order) {
    this.#showMessage(createOutcome(order), ` ${order.clientOrderId}`);
    this.#shownOrder = order;
  }

  /** @param {unknown} error */
  #showError(error) {
    this.#showMessage(createSpan("bad", getErrorMessage(error).replace(refusalCodePattern, "Refused. ")));
  }

  #needsConfirmation() {
    return this.#actions.listUnconfirmedOrders().some(({ key }) => !this.#confirmedKeys.has(key));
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
    const earlierCount = this.#actions.listUnconfirmedOrders().length;
    setFieldUsed("additional-order", earlierCount > 0);
    const earlierOrders = earlierCount === 1 ? "the order" : `the ${earlierCount} orders`;
    setContent("additional-label", `In addition to ${earlierOrders} at the top of the page`);
    getInput("additional-order").checked = earlierCount > 0 && !this.#needsConfirmation();
    getInput("submit-order").disabled = !takesOrders || !this.#market || this.#isSending || this.#needsConfirmation();
  }

  async #placeOrder() {
    const symbol = this.#market?.symbol ?? "";
    /** @type {Record<string, string>} */
    const parameters = { symbol, side: getSide(), newOrderRespType: "RESULT" };
    parameters.reduceOnly = String(getInput("reduce-only").checked);
    for (const [name, id] of Object.entries(fieldIds)) {
      if (!getInput(id).disabled) parameters[name] = getValue(id);
    }
    const typedId = getValue("client-order-id");
    const id = typedId || `web-${crypto.randomUUID().slice(-12)}`;
    const editCount = this.#editCount;
    this.#isSending = true;
    this.#render();
    this.#showMessage(createSpan("muted", "Sending…"));
    try {
      await this.#checkNewOrder(typedId);
      const description = `Order ${id} (${formatTerms(parameters)})`;
      await this.#sendAction(
        { kind: "order", key: `order:${id}`, symbol, target: id, description },
        parameters,
        editCount,
      );
    } catch (error) {
      this.#showError(`The order was not sent: ${getErrorMessage(error)}`);
    }
    this.#isSending = false;
    this.#render();
  }

  /**
   * Throws unless the trader knows of every earlier order, and an order with `typedId` can only be the next one. Then
   * dismisses the notices of the orders that had arrived.
   * @param {string} typedId
   */
  async #checkNewOrder(typedId) {
    const earlier = typedId ? await this.#gateway.fetchOrder(typedId) : null;
    await this.#actions.readActions();
    const orders = this.#actions.listUnconfirmedOrders();
    if ((earlier && !hadNoEffect(earlier)) || orders.some(({ target }) => target === typedId))
      throw new Error(`an earlier order has the client order id ${typedId}.`);
    if (this.#needsConfirmation()) throw new Error("another tab has sent one. See the notice at the top of the page.");
    for (const { key } of orders) {
      if (this.#actions.findOutcome(key)?.state === "executed") await this.#actions.removeAction(key);
    }
    this.#confirmedKeys.clear();
  }

  /** Leaves the fields alone if they have changed since `editCount`. @type {(order: Order, editCount: number) => void} */
  #resetFields(order, editCount) {
    if (editCount !== this.#editCount || order.symbol !== this.#market?.symbol) return;
    getInput("client-order-id").value = "";
    const isUnfinishedClose =
      order.reduceOnly && !isOpen(order) && order.status !== "FILLED" && order.reason !== "reduce_only";
    if (isUnfinishedClose) return;
    this.#hasChosenReduceOnly = false;
    // An empty size keeps a second click from repeating the order.
    getInput("size").value = "";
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
    if (!/^[1-9]\d{0,3}$/.test(leverage))
      return this.#showError("The leverage must be a whole number, from 1 to the market's maximum.");
    getInput("leverage").value = "";
    const description = `A leverage of ${leverage}× in ${symbol}`;
    await this.#sendAction({ kind: "leverage", key: crypto.randomUUID(), symbol, target: leverage, description });
  }

  /** @type {(action: Action, parameters?: Record<string, string>, editCount?: number) => Promise<void>} */
  async #sendAction(action, parameters = {}, editCount = 0) {
    this.#showMessage(createSpan("muted", "Sending…"));
    try {
      const reply = await this.#actions.sendAction(action, parameters);
      if (!reply) {
        const advice = "The outcome is unknown, and the action may still execute. A notice follows it.";
        this.#showMessage(createSpan("warning", advice));
        this.#awaitedAction = { action, editCount };
        this.showOutcomes();
      } else if (action.kind === "leverage") {
        this.#showMessage(`${action.symbol} has ${action.target}× leverage.`);
      } else {
        this.#showOrder(reply);
        if (action.kind === "order") this.#resetFields(reply, editCount);
      }
    } catch (error) {
      this.#showError(error);
    }
    this.#onAccountChange();
  }
}
