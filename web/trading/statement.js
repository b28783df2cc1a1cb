// The statement. It always says which blocks it covers, and whether it is proven complete.
import { createElement, createHash, createSpan, setContent, setTable } from "../common/dom.js";
import { formatDateTime, formatDecimal, formatMoney, formatName, getErrorMessage } from "../common/format.js";
import { createProfit, createSide, maxRowCount } from "./tables.js";

/** @import { Column } from "../common/dom.js" */
/** @import { Gateway } from "./gateway.js" */
/**
 * Money is in micro-USD. Only a fill has a side, a price and a size.
 * @typedef {{height: number, time_ms: number, kind: string, stealth_address: string, amount: number, balance: number,
 *   market?: number, symbol?: string, fill_type?: string, side?: string, price_ticks?: number, price_usd?: string,
 *   size_lots?: number, size?: string}} Entry
 * @typedef {{height: number, isProvenComplete: boolean, entryCount: number, entries: Entry[]}} Summary
 */

// An observer that follows the chain is within this many blocks of it.
const maxLagBlocks = 40;

/** @type {(decimal: string | undefined, count: number | undefined, unit: string) => string} */
const formatFillValue = (decimal, count, unit) =>
  count === undefined ? "" : formatDecimal(decimal ?? `${count} ${unit}`);

/** @type {Column<Entry>[]} */
const columns = [
  ["Time, UTC", (entry) => formatDateTime(entry.time_ms), "muted"],
  ["Block", (entry) => formatDecimal(entry.height), "number muted"],
  ["Kind", (entry) => formatName(entry.fill_type ? `${entry.fill_type} fill` : entry.kind)],
  ["Market", (entry) => entry.symbol ?? (entry.market === undefined ? "" : `Market ${entry.market}`)],
  ["Side", (entry) => (entry.side ? createSide(entry.side) : "")],
  ["Price", (entry) => formatFillValue(entry.price_usd, entry.price_ticks, "ticks"), "number"],
  ["Size", (entry) => formatFillValue(entry.size, entry.size_lots, "lots"), "number"],
  ["Amount", (entry) => createProfit(entry.amount / 1e6), "number"],
  ["Balance", (entry) => formatMoney(entry.balance / 1e6), "number"],
  ["Stealth address", (entry) => createHash(entry.stealth_address), "fill"],
];

export class Statement {
  /** The proof reads about 1 KB per block, so the trader asks for it. */
  provesCompleteness = false;
  #gateway;
  /** Or the text to show in its place. @type {Summary | string} */
  #summary = "Reading the statement…";
  #lagBlocks = 0;

  /** @param {Gateway} gateway */
  constructor(gateway) {
    this.#gateway = gateway;
  }

  /** @param {number} finalizedHeight */
  async updateEntries(finalizedHeight) {
    const parameters = { limit: String(maxRowCount), proveComplete: String(this.provesCompleteness) };
    /** @type {Summary | string} */
    const summary = await this.#gateway.sendRequest("GET", "tuvalo/v2/statement", parameters).catch(getErrorMessage);
    this.#summary = summary;
    if (typeof summary !== "string") this.#lagBlocks = finalizedHeight - summary.height;
  }

  renderTable() {
    if (typeof this.#summary === "string") {
      setContent("activity-note");
      return setContent("activity", createElement("p", { class: "empty" }, this.#summary));
    }
    const { height, isProvenComplete, entryCount, entries } = this.#summary;
    const scope =
      entryCount > entries.length ? `The newest ${entries.length} of ${formatDecimal(entryCount)} entries` : "Entries";
    const lag = `The observer lacks the last ${formatDecimal(this.#lagBlocks)} blocks. `;
    const proofControl = this.provesCompleteness
      ? "Proving…"
      : createElement("button", { class: "link", "data-action": "prove" }, "Prove complete");
    setContent(
      "activity-note",
      `${scope} up to block ${formatDecimal(height)}. `,
      createSpan("bad", this.#lagBlocks > maxLagBlocks ? lag : ""),
      isProvenComplete ? createSpan("good", "Proven complete.") : "The observer could have withheld some. ",
      isProvenComplete ? "" : proofControl,
    );
    setTable("activity", columns, entries.toReversed(), "No entries.");
  }
}
