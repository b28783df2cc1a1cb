// The statement, which the SDK reads from an observer. It says which blocks it covers, and whether it is proven complete.
import { readStatement } from "@tuvalo/sdk";
import type { Statement, StatementEntry } from "@tuvalo/sdk";
import { bytesToHex } from "viem";

import { createElement, createHash, createSpan, onAction, setContent, setTable } from "../common/dom.js";
import type { Column } from "../common/dom.js";
import { formatDateTime, formatDecimal, formatName, getErrorMessage } from "../common/format.js";
import { addWithdrawal, maxRowCount } from "./account_record.js";
import type { AccountSession } from "./account_session.js";
import { getDialog } from "./controls.js";
import { formatExactUsd, formatPrice, formatSize, formatUsd } from "./figures.js";
import { formatStatementCsv, getEntryKind } from "./statement_csv.js";
import { createProfit, createSide } from "./tables.js";

/** The statement has each withdrawal's id, so one that this browser has not seen can be followed and redeemed. */
function createKind(entry: StatementEntry): HTMLElement | string {
  const name = formatName(getEntryKind(entry));
  if (entry.kind !== "withdrawal") return name;
  const attributes = { "data-action": "track", "data-id": bytesToHex(entry.withdrawalId), title: "Show its progress" };
  return createElement("button", { class: "link", ...attributes }, name);
}

const createLink = (action: string, label: string) =>
  createElement("button", { class: "link", "data-action": action }, label);

export class StatementView {
  private statement: (Statement & { isProvenComplete: boolean }) | undefined;
  private message = "Reading the statement…";
  /** The proof reads about 1 KB per block, so the trader asks for it. */
  private isProofRequested = false;
  /** The statement must reach it. */
  private requiredHeight = 0n;

  constructor(private readonly session: AccountSession) {
    onAction("prove", () => (this.isProofRequested = true));
    onAction("export", () => this.downloadCsv());
    onAction("track", ({ id }) => this.trackWithdrawal(id));
  }

  private get isBehind(): boolean {
    const height = this.statement?.height ?? -1n;
    return height < this.requiredHeight || height < this.session.settlementHeight;
  }

  /** Each read shows the observer tag prefixes, so it reads only after a change. */
  async updateEntries(): Promise<void> {
    const { config, keys, snapshot } = this.session;
    if (config.observerUrl === undefined || !("viewerKey" in keys)) {
      this.message =
        "viewerKey" in keys ? "This page has no observer to read from." : "A trade-only key cannot read the statement.";
      return;
    }
    if (this.requiredHeight === 0n) this.requiredHeight = snapshot?.height ?? 0n;
    const provesCompleteness = this.isProofRequested;
    if (!this.isBehind && !provesCompleteness) return;
    const options = { chainId: config.chainId, observerUrl: config.observerUrl, viewerKey: keys.viewerKey };
    try {
      const statement = await readStatement({ ...options, provesCompleteness, trustsObserver: !provesCompleteness });
      this.statement = { ...statement, isProvenComplete: provesCompleteness };
      if (provesCompleteness) this.isProofRequested = false;
    } catch (error) {
      this.message = `The statement cannot be read: ${getErrorMessage(error)}`;
      throw error;
    }
  }

  renderTable(): void {
    const { markets } = this.session;
    if (this.statement?.entries.every((entry) => !("market" in entry) || entry.market < markets.length) !== true) {
      setContent("activity-note");
      setContent("activity", createElement("p", { class: "empty" }, this.message));
      return;
    }
    const { height, isProvenComplete, entries } = this.statement;
    const scope = entries.length > maxRowCount ? `The newest ${maxRowCount} entries` : "Entries";
    const proofControl = this.isProofRequested ? "Proving…" : createLink("prove", "Prove complete");
    setContent(
      "activity-note",
      `${scope} up to block ${formatDecimal(String(height))}. `,
      createSpan("bad", this.isBehind ? "Newer ones may be missing. " : ""),
      ...(isProvenComplete
        ? [createSpan("good", "Proven complete.")]
        : ["The observer could have withheld some. ", proofControl]),
      " · ",
      createLink("export", "Export CSV"),
    );
    const columns: Column<StatementEntry>[] = [
      ["Time, UTC", (entry) => formatDateTime(Number(entry.timeMs)), "muted"],
      ["Block", (entry) => formatDecimal(String(entry.height)), "number muted"],
      ["Kind", createKind],
      ["Market", (entry) => ("market" in entry ? markets[entry.market].parameters.name : "")],
      ["Side", (entry) => (entry.kind === "fill" ? createSide(entry.side) : "")],
      [
        "Price",
        (entry) => (entry.kind === "fill" ? formatPrice(entry.price, markets[entry.market].parameters) : ""),
        "number",
      ],
      [
        "Size",
        (entry) => (entry.kind === "fill" ? formatSize(entry.size, markets[entry.market].parameters) : ""),
        "number",
      ],
      ["Fee", (entry) => ("fee" in entry ? formatExactUsd(entry.fee) : ""), "number"],
      ["Amount", (entry) => createProfit(entry.amount), "number"],
      ["Balance", (entry) => formatUsd(entry.balance), "number"],
      ["Stealth address", (entry) => createHash(bytesToHex(entry.stealthAddress).slice(2)), "fill"],
    ];
    setTable("activity", columns, entries.slice(-maxRowCount).toReversed(), "No entries.");
  }

  private trackWithdrawal(idText: string | undefined): void {
    for (const entry of this.statement?.entries ?? []) {
      if (entry.kind !== "withdrawal" || bytesToHex(entry.withdrawalId) !== idText) continue;
      const withdrawal = { id: entry.withdrawalId, amount: -entry.amount, destination: entry.destination };
      addWithdrawal(this.session.record, withdrawal, Number(entry.timeMs));
    }
    this.session.publishChange();
    getDialog("transfers").showModal();
  }

  private downloadCsv(): void {
    if (this.statement === undefined) return;
    const text = formatStatementCsv(
      this.statement.entries,
      this.session.markets.map(({ parameters }) => parameters),
    );
    const href = URL.createObjectURL(new Blob([text], { type: "text/csv" }));
    createElement("a", { href, download: `tuvalo-statement-to-block-${this.statement.height}.csv` }).click();
    setTimeout(() => URL.revokeObjectURL(href), 60_000);
  }
}
