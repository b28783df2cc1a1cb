// Every action of the page leaves through here. It is stored before it is sent, and unless the reply gives its outcome,
// a notice in every tab follows it until the gateway's state does. The page never retries an order, so no click has to
// be classified as a retry or as a new order.
import { createElement, getElement, onAction, setContent } from "../common/dom.js";
import { getErrorMessage } from "../common/format.js";
import { ReplyError, startPolling } from "../common/polling.js";
import { errorCodes, hadNoEffect, hasOutcome, isOpen } from "./gateway.js";
import { createOutcome } from "./tables.js";

/** @import { Action, ActionStore, StoredAction } from "./action_store.js" */
/** @import { Content } from "../common/dom.js" */
/** @import { Gateway, Order } from "./gateway.js" */
/**
 * `executed`: the order arrived, the cancel's order has ended, or the market has the leverage. `failed`: the action had
 * no effect and never will.
 * @typedef {{state: "unknown" | "executed" | "failed", order?: ?Order, leverage?: string, error?: unknown}} Outcome
 */

const endpoints = {
  order: { method: "POST", path: "fapi/v1/order", targetName: "newClientOrderId" },
  cancel: { method: "DELETE", path: "fapi/v1/order", targetName: "origClientOrderId" },
  leverage: { method: "POST", path: "fapi/v1/leverage", targetName: "leverage" },
};
// The browser repeats a request whose connection closes. The repeat can get these errors although the first executed.
const repeatErrorCodes = [
  errorCodes.duplicateId,
  errorCodes.timestamp,
  errorCodes.unavailable,
  errorCodes.notAuthorized,
];
// The gateway refuses a request that is older than its default recvWindow of 5 s.
const maxRequestAgeMs = 6000;
// After it, the trader may remove an action about which the gateway still has no answer.
const minUnknownDurationMs = 60_000;
const pollIntervalMs = 500;

/** @type {(action: string, data: Record<string, string>, label: string) => HTMLElement} */
function createButton(action, data, label) {
  const attributes = Object.entries({ action, ...data }).map(([name, value]) => [`data-${name}`, value]);
  return createElement("button", Object.fromEntries(attributes), label);
}

/** @type {(symbol: string, id: string) => HTMLElement} */
export const createCancelButton = (symbol, id) => createButton("cancel", { symbol, id }, "Cancel");

/** What follows the action's description. @type {(action: Action, outcome: Outcome) => Content[]} */
export function describeOutcome({ kind }, { state, order, leverage, error }) {
  if (state === "unknown") return ["has no outcome yet.", error ? ` ${getErrorMessage(error)}` : ""];
  if (kind === "leverage")
    return [state === "executed" ? "is in effect." : `is not in effect. The leverage is ${leverage}×.`];
  if (!order) return [`had no effect: the gateway ${kind === "order" ? "did not take it" : "has no such order"}.`];
  if (kind === "order") return [state === "executed" ? "had arrived: " : "had no effect: ", createOutcome(order)];
  if (state === "failed") return ["did not take effect. The order is still open."];
  return [order.status === "CANCELED" ? "is complete: " : "found the order ended: ", createOutcome(order)];
}

export class UnresolvedActions {
  #gateway;
  #store;
  #onChange;
  /** As last read from the store. @type {StoredAction[]} */
  #actions = [];
  /** The keys of those whose reply this tab awaits. @type {Set<string>} */
  #sendingKeys = new Set();
  /** By key. Each is of the request with `sendTimeMs`. @type {Map<string, {sendTimeMs: number, outcome: Outcome}>} */
  #outcomes = new Map();
  /** The keys of those whose outcome is being read. @type {Set<string>} */
  #readingKeys = new Set();

  /**
   * @param {Gateway} gateway
   * @param {ActionStore} store
   * @param {() => void} onChange
   */
  constructor(gateway, store, onChange) {
    this.#gateway = gateway;
    this.#store = store;
    this.#onChange = onChange;
    onAction("dismiss", ({ key }) => this.removeAction(key));
    startPolling("the unresolved actions", pollIntervalMs, async () => {
      await this.readActions();
      // A read can take the gateway's request timeout, and must not delay the notices of other tabs' actions.
      for (const action of this.#listNoticedActions()) this.#pollOutcome(action);
    });
  }

  /** Picks up the changes of other tabs. */
  async readActions() {
    this.#actions = await this.#store.readActions();
    this.#renderNotices();
  }

  /** The orders that have executed or may still, and whose notices the trader has not dismissed. */
  listUnconfirmedOrders() {
    return this.#listNoticedActions().filter(
      (action) => action.kind === "order" && this.#getOutcome(action).state !== "failed",
    );
  }

  /** Nothing if the action is not stored. @type {(key: string) => Outcome | undefined} */
  findOutcome(key) {
    const action = this.#actions.find((stored) => stored.key === key);
    return action && this.#getOutcome(action);
  }

  /** @param {string} key */
  isSending(key) {
    return this.#sendingKeys.has(key);
  }

  /**
   * Resolves to the reply, or to nothing if only `findOutcome` has the outcome. Throws only if the action had no effect.
   * @type {(action: Action, parameters?: Record<string, string>) => Promise<any>}
   */
  async sendAction(action, parameters = {}) {
    const stored = { ...action, sendTimeMs: Date.now() };
    this.#sendingKeys.add(action.key);
    this.#renderNotices();
    try {
      await this.#store.writeAction(stored).catch((cause) => {
        throw new Error(`Nothing was sent, because the browser cannot store it: ${getErrorMessage(cause)}`, { cause });
      });
      this.#actions = [...this.#actions.filter(({ key }) => key !== action.key), stored];
      return await this.#sendRequest(stored, parameters);
    } finally {
      this.#actions = await this.#store.readActions().catch(() => this.#actions);
      this.#sendingKeys.delete(action.key);
      this.#renderNotices();
    }
  }

  /** @param {string} key */
  async removeAction(key) {
    await this.#store.removeAction(key);
    this.#outcomes.delete(key);
    await this.readActions();
  }

  /** @type {(action: StoredAction, parameters: Record<string, string>) => Promise<any>} */
  async #sendRequest(action, parameters) {
    const { method, path, targetName } = endpoints[action.kind];
    const fields = { symbol: action.symbol, [targetName]: action.target, timestamp: String(action.sendTimeMs) };
    // If a write fails, the action stays stored as it is, and gets a notice.
    const updateStore = (/** @type {boolean} */ keepsNotice) =>
      (keepsNotice
        ? this.#store.writeAction({ ...action, isAnswered: true })
        : this.#store.removeAction(action.key)
      ).catch(() => {});
    try {
      const reply = await this.#gateway.sendRequest(method, path, { ...parameters, ...fields });
      await updateStore(action.kind === "order" && reply.stage === "dropped");
      return reply;
    } catch (error) {
      const code = error instanceof ReplyError ? (error.code ?? 0) : 0;
      if (code >= 0 || code === errorCodes.unknownOutcome) return undefined;
      const mayHaveExecuted =
        repeatErrorCodes.includes(code) && (await this.#updateOutcome({ ...action, isAnswered: true })) !== "failed";
      // The notice of a failed cancel stays, since its order can still fill.
      await updateStore(mayHaveExecuted || action.kind === "cancel");
      if (mayHaveExecuted) return undefined;
      throw error;
    }
  }

  #listNoticedActions() {
    return this.#actions.filter(({ key }) => !this.#sendingKeys.has(key));
  }

  /** @type {(action: StoredAction) => Outcome} */
  #getOutcome({ key, sendTimeMs }) {
    const known = this.#outcomes.get(key);
    return known?.sendTimeMs === sendTimeMs ? known.outcome : { state: "unknown" };
  }

  /** @param {StoredAction} action */
  async #pollOutcome(action) {
    const { state, order } = this.#getOutcome(action);
    const isFinal = state !== "unknown" && !(order && isOpen(order));
    if (isFinal || this.#readingKeys.has(action.key)) return;
    this.#readingKeys.add(action.key);
    await this.#updateOutcome(action);
    this.#readingKeys.delete(action.key);
    this.#renderNotices();
  }

  /** @param {StoredAction} action */
  async #updateOutcome(action) {
    /** @type {Outcome} */
    let outcome;
    try {
      outcome = await this.#readState(action);
      // The absence of an effect is final only once the request can no longer arrive, and the gateway has resolved it.
      const needsBarrier = outcome.state === "failed" || action.kind === "leverage";
      if (needsBarrier && this.#getOutcome(action).state === "unknown") {
        const { time } = await this.#gateway.sendRequest("GET", "tuvalo/v1/barrier");
        const mayArrive = !action.isAnswered && time < action.sendTimeMs + maxRequestAgeMs;
        outcome = mayArrive ? { state: "unknown" } : await this.#readState(action);
      }
    } catch (error) {
      const known = this.#getOutcome(action);
      outcome = known.state === "unknown" ? { state: "unknown", error } : known;
    }
    if ((this.#outcomes.get(action.key)?.sendTimeMs ?? 0) <= action.sendTimeMs)
      this.#outcomes.set(action.key, { sendTimeMs: action.sendTimeMs, outcome });
    return outcome.state;
  }

  /** The outcome if no request is on its way. @type {(action: Action) => Promise<Outcome>} */
  async #readState({ kind, symbol, target }) {
    if (kind === "leverage") {
      const [settings] = await this.#gateway.sendRequest("GET", "fapi/v1/symbolConfig", { symbol });
      const leverage = String(settings.leverage);
      return { state: leverage === target ? "executed" : "failed", leverage };
    }
    const order = await this.#gateway.fetchOrder(target);
    if (order && !hasOutcome(order)) return { state: "unknown" };
    const hasEffect = order && (kind === "order" ? !hadNoEffect(order) : !isOpen(order));
    return { state: hasEffect ? "executed" : "failed", order };
  }

  /** @param {StoredAction} action */
  #createNotice(action) {
    const { kind, key, symbol, target, description, sendTimeMs } = action;
    const outcome = this.#getOutcome(action);
    const buttons = [];
    if (kind === "cancel" && outcome.state !== "executed") buttons.push(createCancelButton(symbol, target));
    if (outcome.state !== "unknown") buttons.push(createButton("dismiss", { key }, "Dismiss"));
    else if (outcome.error && Date.now() - sendTimeMs > minUnknownDurationMs)
      buttons.push(createButton("dismiss", { key }, "Dismiss without an outcome"));
    const text = [`${description} `, ...describeOutcome(action, outcome)];
    return createElement("p", {}, ...text, ...buttons.flatMap((button) => [" ", button]));
  }

  #renderNotices() {
    const actions = this.#listNoticedActions();
    getElement("action-notices").hidden = actions.length === 0;
    setContent("action-notices", ...actions.map((action) => this.#createNotice(action)));
    this.#onChange();
  }
}
