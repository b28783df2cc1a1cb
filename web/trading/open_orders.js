// The table of open orders.
import { createSpan, isHovered, onAction, setContent, setTable } from "../common/dom.js";
import { hasOutcome } from "./gateway.js";
import { maxRowCount, orderTermColumns, unreadOrdersText } from "./tables.js";
import { getCancelKey } from "./ticket.js";
import { createCancelButton } from "./unresolved_actions.js";

/** @import { Column } from "../common/dom.js" */
/** @import { Order } from "./gateway.js" */
/** @import { Ticket } from "./ticket.js" */
/** @import { UnresolvedActions } from "./unresolved_actions.js" */

export class OpenOrders {
  /** Newest first. @type {Order[]} */
  orders = [];
  #hasReadOrders = false;
  /** @type {Order[]} */
  #rows = [];
  #actions;

  /**
   * @param {Ticket} ticket
   * @param {UnresolvedActions} actions
   */
  constructor(ticket, actions) {
    this.#actions = actions;
    onAction("cancel", ({ symbol, id }, { detail: clickCount }) => clickCount <= 1 && ticket.cancelOrder(symbol, id));
  }

  /** @param {Order[]} orders */
  setOrders(orders) {
    this.orders = orders;
    this.#hasReadOrders = true;
  }

  /** While the pointer is over the table, no row moves: an ended order stays, and a new one goes last. */
  renderTable() {
    const indexOrders = (/** @type {Order[]} */ orders) => new Map(orders.map((order) => [order.clientOrderId, order]));
    const openOrders = indexOrders(this.orders);
    const heldRows = isHovered("#activity td") ? this.#rows : [];
    this.#rows = [...indexOrders([...heldRows, ...this.orders]).values()].slice(0, maxRowCount);
    const createControl = (/** @type {Order} */ order) => {
      if (!openOrders.has(order.clientOrderId)) return createSpan("badge muted", "Ended");
      const isCancelling = this.#actions.isSending(getCancelKey(order.clientOrderId));
      return isCancelling
        ? createSpan("badge warning", "Cancelling")
        : createCancelButton(order.symbol, order.clientOrderId);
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
