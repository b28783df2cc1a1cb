// The status indicator, and the banner that makes a halt plain to see. It also polls in a hidden tab, for the title.
import { createElement, createSpan, getElement, setContent } from "./dom.js";
import { formatDecimal, formatDuration, unknownAgeMs } from "./format.js";
import { fetchJson, ReplyError } from "./polling.js";

/** @typedef {{state: string, finalized_height: number, age_ms: number, epoch?: number, is_age_estimated?: boolean}} ChainStatus */

const pollIntervalMs = 400;
const pageTitle = document.title;

/**
 * Returns a severity, a label and an explanation.
 * @type {(status: ChainStatus | ReplyError | undefined, serverName: string) => [string, string, string]}
 */
function describeStatus(status, serverName) {
  if (!status) return ["bad", "Disconnected", `The ${serverName} does not answer. Everything below is out of date.`];
  if (status instanceof ReplyError) {
    return [
      "bad",
      "No live chain",
      `The chain is halted, or the ${serverName} has not reached it yet. ${status.message}`,
    ];
  }
  if (status.state === "live") return ["good", "Live", ""];
  const age = `${status.is_age_estimated && status.age_ms < unknownAgeMs ? "an estimated " : ""}${formatDuration(status.age_ms)}`;
  const lastBlock = `block ${formatDecimal(status.finalized_height)}, ${age} ago`;
  if (status.state !== "stalled") return ["warning", "Catching up", `The ${serverName} is at ${lastBlock}.`];
  const explanation =
    `Nothing has been finalized since ${lastBlock}. No order executes until blocks resume, and saved orders are safe. ` +
    `If other nodes are live, this ${serverName} has lost its connections.`;
  return ["bad", "Chain halted", explanation];
}

/**
 * Shows the banner unless `explanation` is empty.
 * @type {(severity: string, label: string, explanation: string) => void}
 */
export function showChainState(severity, label, explanation) {
  document.title = explanation ? `${label} · ${pageTitle}` : pageTitle;
  document.body.dataset.severity = severity;
  setContent("chain-state", createSpan(`badge ${severity}`, label));
  getElement("banner").hidden = !explanation;
  setContent("banner", createElement("strong", { role: "alert" }, label), explanation);
}

/**
 * Calls `onStatus` after each request, with nothing if it failed.
 * @type {(target: string, serverName: string, onStatus: (status?: ChainStatus) => void) => Promise<void>}
 */
export async function watchChainStatus(target, serverName, onStatus) {
  /** @type {ChainStatus | ReplyError | undefined} */
  const status = await fetchJson(target, {}, 2000).catch((error) => (error instanceof ReplyError ? error : undefined));
  setTimeout(watchChainStatus, pollIntervalMs, target, serverName, onStatus);
  showChainState(...describeStatus(status, serverName));
  onStatus(status instanceof ReplyError ? undefined : status);
}
