// A statement as CSV (RFC 4180), with exact decimals.
import { formatUnits, microUsd } from "@tuvalo/sdk";
import type { MarketParameters, StatementEntry } from "@tuvalo/sdk";
import { bytesToHex } from "viem";

const headings = "time_utc,height,kind,market,side,price_usd,size,fee_usd,amount_usd,balance_usd,stealth_address";

/** A spreadsheet runs a cell that starts with =, +, - or @ as a formula, even if it is quoted. */
export function quoteText(text: string): string {
  return `"${(/^\s*[=+\-@]|^[\t\r\n]/.test(text) ? `'${text}` : text).replaceAll('"', '""')}"`;
}

export const getEntryKind = (entry: StatementEntry): string =>
  entry.kind === "fill" ? `${entry.fillType}_fill` : entry.kind;

function formatRow(entry: StatementEntry, markets: readonly MarketParameters[]): string {
  const fill = entry.kind === "fill" ? entry : undefined;
  return [
    new Date(Number(entry.timeMs)).toISOString(),
    entry.height,
    getEntryKind(entry),
    "market" in entry ? quoteText(markets[entry.market].name) : "",
    fill?.side,
    fill && formatUnits(fill.price, markets[fill.market].tick),
    fill && formatUnits(fill.size, markets[fill.market].lot),
    "fee" in entry ? formatUnits(entry.fee, microUsd) : "",
    formatUnits(entry.amount, microUsd),
    formatUnits(entry.balance, microUsd),
    bytesToHex(entry.stealthAddress),
  ].join(",");
}

/** `markets` has every market that `entries` name. */
export function formatStatementCsv(entries: readonly StatementEntry[], markets: readonly MarketParameters[]): string {
  return [headings, ...entries.map((entry) => formatRow(entry, markets)), ""].join("\r\n");
}
