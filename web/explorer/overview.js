// The summary, the latest blocks and the validators.
import {
  createElement,
  createFacts,
  createHash,
  createSpan,
  createSvgElement,
  getElement,
  isHovered,
  setContent,
  setTable,
} from "../common/dom.js";
import { formatDecimal, formatDuration, formatName, formatTime } from "../common/format.js";

/** @import { Block, Chain, Validator } from "./chain.js" */
/** @import { ChainStatus } from "../common/chain_status.js" */
/** @import { Column } from "../common/dom.js" */

const listedBlockCount = 12;

/** @type {(chain: Chain, status: ChainStatus) => void} */
export function renderSummary(chain, status) {
  const { validators, name, id } = chain;
  const blocks = chain.getRecentBlocks();
  const spanMs = blocks.length > 1 ? blocks[0].time_ms - blocks[blocks.length - 1].time_ms : 0;
  const orderCount = blocks.slice(0, -1).reduce((sum, block) => sum + block.order_count, 0);
  const hasRates = spanMs > 0 && status.state === "live";
  setContent("chain-identity", name, createHash(id));
  setContent(
    "summary",
    createFacts([
      ["Finalized height", formatDecimal(status.finalized_height)],
      ["Age of finality", formatDuration(status.age_ms)],
      ["Orders per second", hasRates ? formatDecimal(Math.round((1000 * orderCount) / spanMs)) : "–"],
      ["Block interval", hasRates ? formatDuration(spanMs / (blocks.length - 1)) : "–"],
      ["Epoch", formatDecimal(status.epoch ?? "–")],
      ["Validators", validators.length],
    ]),
  );
}

/** @param {Block[]} blocks */
function renderThroughput(blocks) {
  const peak = Math.max(...blocks.map((block) => block.order_count), 0);
  const bars = blocks.map((block, index) => `M${-index} 0h-0.7v${-2 - (98 * block.order_count) / (peak || 1)}h0.7z`);
  const frame = { viewBox: `${-blocks.length} -100 ${blocks.length} 100`, preserveAspectRatio: "none" };
  setContent(
    "throughput",
    createSvgElement("svg", frame, createSvgElement("path", { d: bars.join("") })),
    createElement("h3", {}, `Orders in each of the last ${blocks.length} blocks, at most ${formatDecimal(peak)}`),
  );
}

/** @param {Chain} chain */
export function renderBlocks(chain) {
  renderThroughput(chain.blocks);
  if (isHovered("#blocks td") || getElement("blocks").matches(":has(:focus-visible)")) return;
  const createLink = (/** @type {Block} */ { height }) =>
    createElement("button", { class: "link", "data-action": "select", "data-height": height }, formatDecimal(height));
  /** @type {Column<Block>[]} */
  const columns = [
    ["Height", createLink],
    ["Time, UTC", (block) => formatTime(block.time_ms), "muted"],
    ["Proposer", (block) => chain.getValidatorName(block.proposer), "fill"],
    ["Orders", (block) => formatDecimal(block.order_count), "number"],
    ["Outputs", (block) => formatDecimal(block.output_count), "number"],
    ["Hash", (block) => createHash(block.hash), "fill"],
  ];
  setTable("blocks", columns, chain.blocks.slice(0, listedBlockCount), "No block is final yet.");
}

/** @param {number} share From 0 to 1. */
function createShareBar(share) {
  const frame = { viewBox: "0 0 1 1", preserveAspectRatio: "none" };
  const bar = createSvgElement("svg", frame, createSvgElement("rect", { width: share, height: 1 }));
  return createElement("div", { class: "share" }, bar, createSpan("", `${(100 * share).toFixed(1)}%`));
}

/** @param {Chain} chain */
export function renderValidators(chain) {
  const { validators, state, validatorStates, jailedValidators } = chain;
  const blocks = chain.getRecentBlocks();
  // A jailed validator has voting stake only until its epoch ends.
  const rows = new Map([...jailedValidators, ...validators].map((entry) => [entry.index, { stake: 0, ...entry }]));
  const totalStake = validators.reduce((sum, validator) => sum + validator.stake, 0);
  const formatStake = (/** @type {number} */ microUsd) => formatDecimal(Math.floor(microUsd / 1e6));
  const countProposals = (/** @type {Validator} */ { index }) =>
    blocks.filter((block) => block.proposer === index).length;
  const createStatus = (/** @type {Validator} */ validator) => {
    if (jailedValidators.some(({ index }) => index === validator.index)) return createSpan("badge bad", "Jailed");
    const reportedState = validatorStates.find(({ index }) => index === validator.index)?.state ?? "unknown";
    if (state === "live" && reportedState !== "no_reply") {
      if (countProposals(validator) > 0) return createSpan("badge good", "Proposing");
      const expectedProposalCount = (blocks.length * validator.stake) / totalStake;
      if (expectedProposalCount >= 2) return createSpan("badge warning", "No recent block");
      if (reportedState === "live") return createSpan("badge good", "Live");
      if (reportedState === "unknown") return createSpan("badge muted", "No recent turn");
    }
    if (!state) return createSpan("badge warning", "Unknown");
    return createSpan(reportedState === "no_reply" ? "badge bad" : "badge warning", formatName(reportedState));
  };
  /** @type {Column<Validator>[]} */
  const columns = [
    ["Index", (validator) => validator.index, "muted"],
    ["Name", (validator) => validator.name, "name"],
    ["Stake, USD", (validator) => formatStake(validator.stake), "number"],
    ["Share", (validator) => createShareBar(validator.stake / totalStake), "fill"],
    ["Recent blocks", (validator) => (state === "live" ? countProposals(validator) : "–"), "number"],
    ["Status", createStatus],
  ];
  setContent("total-stake", `${formatStake(totalStake)} USD at stake`);
  setTable(
    "validators",
    columns,
    [...rows.values()].sort((left, right) => right.stake - left.stake),
    "",
  );
}
