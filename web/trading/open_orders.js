// The table of open orders, and the fate of each cancel that was sent from it.
import { createElement, createSpan, getElement, isHovered, onAction, setContent, setTable } from "../common/dom.js";
import { hasOutcome } from "./gateway.js";
import { maxRowCount, orderTermColumns, unreadOrdersText } from "./tables.js";

/** @import { ChainStatus } from "../common/chain_status.js" */
/** @import { Column } from "../common/dom.js" */
/** @import { Order } from "./gateway.js" */
/** @import { Ticket } from "./ticket.js" */
/**
 * `deadlineHeight` is set when blocks are first seen after an unknown outcome.
 * @typedef {{state: "sent" | "unknown" | "failed", deadlineHeight?: number}} Cancel
 */

// No action stays valid for more blocks.
const maxExpiryBlocks = 40;

/** @param {Order} order */
const createCancelButton = ({ symbol, clientOrderId }) =>
  createElement("button", { "data-action": "cancel", "data-symbol": symbol, "data-id": clientOrderId }, "Cancel");

export class OpenOrders {
  /** Newest first. @type {Order[]} */
  orders = [];
  #hasReadOrders = false;
  /** @type {Order[]} */
  #rows = [];
  /** By client order id, until the order ends. @type {Map<string, Cancel>} */
  #cancels = new Map();

  /**
   * @param {Ticket} ticket
   * @param {() => void} onChange
   */
  constructor(ticket, onChange) {
    onAction("cancel", async ({ symbol, id }, { detail: clickCount }) => {
      if (clickCount > 1) return;
      /** @type {Cancel} */
      const cancel = { state: "sent" };
      this.#cancels.set(id, cancel);
      onChange();
      const outcome = await ticket.cancelOrder(symbol, id);
      if (outcome !== "done") cancel.state = outcome === "unknown" ? "unknown" : "failed";
    });
  }

  /** `status` is from before the request for `orders`. @type {(orders: Order[], status?: ChainStatus) => void} */
  setOrders(orders, status) {
    this.orders = orders;
    this.#hasReadOrders = true;
    const notices = [];
    for (const [id, cancel] of this.#cancels) {
      const order = orders.find(({ clientOrderId }) => clientOrderId === id);
      if (!order) this.#cancels.delete(id);
      if (!order || cancel.state === "sent") continue;
      if (cancel.state === "unknown" && status?.state === "live") {
        cancel.deadlineHeight ??= status.finalized_height + maxExpiryBlocks;
        if (status.finalized_height > cancel.deadlineHeight) cancel.state = "failed";
      }
      const fate = cancel.state === "failed" ? "did not take effect" : "has no outcome yet";
      const state = hasOutcome(order) ? "is still open" : "itself has no outcome yet";
      const text = `The cancel of ${order.symbol} order ${id} ${fate}. The order ${state}. `;
      notices.push(createElement("p", {}, text, createCancelButton(order)));
    }
    getElement("cancel-notices").hidden = notices.length === 0;
    setContent("cancel-notices", ...notices);
  }

  /** While the pointer is over the table, no row moves: an ended order stays, and a new one goes last. */
  renderTable() {
    const indexOrders = (/** @type {Order[]} */ orders) => new Map(orders.map((order) => [order.clientOrderId, order]));
    const openOrders = indexOrders(this.orders);
    const heldRows = isHovered("#activity td") ? this.#rows : [];
    this.#rows = [...indexOrders([...heldRows, ...this.orders]).values()].slice(0, maxRowCount);
    const createControl = (/** @type {Order} */ order) => {
      if (!openOrders.has(order.clientOrderId)) return createSpan("badge muted", "Ended");
      const isCancelling = this.#cancels.get(order.clientOrderId)?.state === "sent";
      return isCancelling ? createSpan("badge warning", "Cancelling") : createCancelButton(order);
    };
    /** @type {Column<Order>[]} */
    const columns = [
      ...orderTermColumns,
      ["Status", (order) => (hasOutcome(order) ? "" : createSpan("badge warning", "No outcome yet"))],
      ["", createControl, "number control"],
    ];
    setContent("activity-note", this.orders.length > maxRowCount ? `The newest ${maxRowCount}` : "");
    setTable("activity", columns, this.#rows, this.#hasReadOrders ? "No open orders." : unreadOrdersText);
  }
}
