// The orders whose reply the page has not received. Each is stored before it is sent, so a retry reuses its client
// order id after a reload or from another tab too, and a notice follows it to its outcome.
import { createElement, getElement, onAction, setContent } from "../common/dom.js";
import { formatName } from "../common/format.js";
import { startPolling } from "../common/polling.js";
import { hadNoEffect, hasEndedUnfilled } from "./gateway.js";
import { createOutcome } from "./tables.js";

/** @import { Gateway, Order } from "./gateway.js" */
/**
 * An order with this `id` from before `minTimeMs` is another order.
 * @typedef {{id: string, terms: string, sendTimeMs: number, minTimeMs: number}} Entry
 */

const keyPrefix = "unresolved-order:";
// The gateway refuses a request that is older than its default recvWindow of 5 s.
const maxRequestAgeMs = 6000;
// Once a notice has shown for this long that an order arrived, the same terms make a new order.
const arrivalNoticeDurationMs = 300_000;
const pollIntervalMs = 1000;

/**
 * Equal for two attempts at one order, however its numbers were typed. It omits the options that a reload resets.
 * @param {Record<string, string>} parameters
 */
export function formatTerms({ side, type, quantity, symbol, price, stopPrice }) {
  const prices = `${price ? ` at ${Number(price)}` : ""}${stopPrice ? `, trigger ${Number(stopPrice)}` : ""}`;
  return `${formatName(type)} ${side.toLowerCase()} ${Number(quantity)} ${symbol}${prices}`;
}

/** Oldest first. @returns {Entry[]} */
function readEntries() {
  return Object.entries(localStorage)
    .filter(([key]) => key.startsWith(keyPrefix))
    .map(([, text]) => JSON.parse(text))
    .sort((left, right) => left.sendTimeMs - right.sendTimeMs);
}

export class UnresolvedOrders {
  #gateway;
  #onOutcome;
  /** Those whose request this tab still awaits. @type {Set<string>} */
  #sendingIds = new Set();
  /** Null for an order that the gateway did not take. @type {Map<string, {order: ?Order, shownMs: number}>} */
  #outcomes = new Map();

  /**
   * @param {Gateway} gateway
   * @param {(id: string, order: ?Order) => void} onOutcome
   */
  constructor(gateway, onOutcome) {
    this.#onOutcome = onOutcome;
    this.#gateway = gateway;
    onAction("dismiss-order", ({ id }) => this.removeOrder(id));
    this.#renderNotices();
    startPolling("the unresolved orders", pollIntervalMs, () => this.#updateOutcomes());
  }

  /** @param {string} terms */
  findEntry(terms) {
    return readEntries().findLast((entry) => entry.terms === terms);
  }

  /**
   * Call it before the order is sent, and then `keepOrder` or `removeOrder`.
   * @type {(id: string, terms: string, minTimeMs: number) => void}
   */
  addOrder(id, terms, minTimeMs) {
    localStorage.setItem(keyPrefix + id, JSON.stringify({ id, terms, sendTimeMs: Date.now(), minTimeMs }));
    this.#sendingIds.add(id);
    this.#outcomes.delete(id);
  }

  /** @param {string} id */
  keepOrder(id) {
    this.#sendingIds.delete(id);
    this.#renderNotices();
  }

  /** @param {string} id */
  removeOrder(id) {
    localStorage.removeItem(keyPrefix + id);
    this.#outcomes.delete(id);
    this.keepOrder(id);
  }

  async #updateOutcomes() {
    const entries = readEntries().filter(({ id }) => !this.#sendingIds.has(id));
    await Promise.all(entries.map((entry) => this.#updateOutcome(entry)));
    this.#renderNotices();
  }

  /** @param {Entry} entry */
  async #updateOutcome({ id, sendTimeMs, minTimeMs }) {
    const mayStillArrive = Date.now() - sendTimeMs < maxRequestAgeMs;
    const found = await this.#gateway.fetchOrder(id).catch(() => undefined);
    const order = found && found.time < minTimeMs ? null : found;
    const isCurrent = readEntries().some((entry) => entry.id === id && entry.sendTimeMs === sendTimeMs);
    if (!isCurrent || order === undefined || (order === null && mayStillArrive)) {
      this.#outcomes.delete(id);
      return;
    }
    const shownMs = (this.#outcomes.get(id)?.shownMs ?? 0) + pollIntervalMs;
    this.#outcomes.set(id, { order, shownMs });
    this.#onOutcome(id, order);
    if (order && !hadNoEffect(order) && (hasEndedUnfilled(order) || shownMs > arrivalNoticeDurationMs)) {
      this.removeOrder(id);
    }
  }

  /** @param {Entry} entry */
  #createNotice({ id, terms }) {
    const order = this.#outcomes.get(id)?.order;
    const subject = `Order ${id} (${terms}) `;
    const advice = "Sending the same terms again will not repeat it. ";
    const button = createElement("button", { "data-action": "dismiss-order", "data-id": id }, "Dismiss");
    if (order === undefined) return createElement("p", {}, `${subject}has no outcome yet. ${advice}`, button);
    if (order === null) return createElement("p", {}, `${subject}had no effect: the gateway did not take it. `, button);
    const [verb, ending] = hadNoEffect(order) ? ["had no effect", ""] : ["had arrived", advice];
    return createElement("p", {}, `${subject}${verb}: `, createOutcome(order), ` ${ending}`, button);
  }

  #renderNotices() {
    const entries = readEntries().filter(({ id }) => !this.#sendingIds.has(id));
    getElement("order-notices").hidden = entries.length === 0;
    setContent("order-notices", ...entries.map((entry) => this.#createNotice(entry)));
  }
}
