// One block, with everything that the public can see of an order in it.
import { createElement, createFacts, createHash, createSpan, getElement, setContent } from "../common/dom.js";
import { formatDateTime, formatDecimal } from "../common/format.js";
import { fetchJson, ReplyError } from "../common/polling.js";

/** @import { Block, Chain } from "./chain.js" */
/** @typedef {{order_id: string, lane: number, key_epoch: number, envelope: string}} PublicOrder */

const outputsPerPage = 32;

/** @type {(chain: Chain, order: PublicOrder) => HTMLElement} */
function createOrder(chain, order) {
  const createEncrypted = () => createSpan("muted", "encrypted");
  const facts = createFacts([
    ["Order id", createSpan("accent", `${order.order_id.slice(0, 12)}…`)],
    ["Received by", chain.getValidatorName(order.lane)],
    ["Key of epoch", order.key_epoch],
    ["Trader", createEncrypted()],
    ["Market and side", createEncrypted()],
    ["Price and size", createEncrypted()],
  ]);
  const [before, after = ""] = order.envelope.split(order.order_id);
  const envelope = createElement("code", { class: "envelope" }, before, createSpan("accent", order.order_id), after);
  return createElement("div", { class: "order" }, facts, envelope);
}

/** @type {(block: Block, firstIndex: number, addresses: string[], foundAddress?: string) => HTMLElement[]} */
function createOutputs({ height, output_count: outputCount }, firstIndex, addresses, foundAddress) {
  const endIndex = firstIndex + addresses.length;
  const range = addresses.length > 0 ? `${formatDecimal(firstIndex + 1)} to ${formatDecimal(endIndex)}` : "none";
  const createPageButton = (/** @type {string} */ label, /** @type {number} */ from) =>
    createElement("button", { class: "link", "data-action": "page", "data-height": height, "data-from": from }, label);
  const createAddress = (/** @type {string} */ address) =>
    address === foundAddress ? createElement("mark", {}, createHash(address)) : createHash(address);
  return [
    createElement(
      "h3",
      {},
      createSpan("", `Settlement outputs: ${range} of ${formatDecimal(outputCount)}`),
      firstIndex > 0 ? createPageButton("Previous", Math.max(firstIndex - outputsPerPage, 0)) : "",
      endIndex < outputCount ? createPageButton("Next", endIndex) : "",
    ),
    createElement("p", {}, "One-time stealth addresses, mixed with padding. Only a trader's viewer key links them."),
    createElement("div", { class: "addresses" }, ...addresses.map(createAddress)),
  ];
}

/** @type {(chain: Chain, height: number, firstIndex: number, foundAddress?: string) => Promise<Node[]>} */
async function fetchBlockContent(chain, height, firstIndex, foundAddress) {
  /** @type {[Block & {result_root: string, epoch: number}, {orders: PublicOrder[], stealth_addresses: string[]}]} */
  const [block, sample] = await Promise.all([
    fetchJson(`v1/blocks/${height}`),
    height > 0
      ? fetchJson(`v1/explorer/sample?height=${height}&from=${firstIndex}&count=${outputsPerPage}`)
      : { orders: [], stealth_addresses: [] },
  ]);
  const [order] = sample.orders;
  const absence =
    block.order_count > 0 ? "This observer does not hold the block's orders." : "This block has no orders.";
  return [
    createFacts([
      ["Time, UTC", formatDateTime(block.time_ms)],
      ["Proposer", chain.getValidatorName(block.proposer)],
      ["Orders", formatDecimal(block.order_count)],
      ["Outputs", formatDecimal(block.output_count)],
      ["Hash", createHash(block.hash)],
      ["Result root", createHash(block.result_root)],
    ]),
    createElement(
      "h3",
      {},
      `What the public sees of an order${order ? `: the first of ${formatDecimal(block.order_count)}` : ""}`,
    ),
    order ? createOrder(chain, order) : createElement("p", {}, absence),
    ...createOutputs(block, firstIndex, sample.stealth_addresses, foundAddress),
  ];
}

/** Rethrows any error that is not the observer's reply. @param {unknown} error */
function describeReplyError(error) {
  if (!(error instanceof ReplyError)) throw error;
  return [createElement("p", { class: "empty" }, `The observer says: ${error.message}.`)];
}

/** @type {(chain: Chain, height: number, firstIndex: number, foundAddress?: string) => Promise<void>} */
export async function showBlock(chain, height, firstIndex, foundAddress) {
  const content = await fetchBlockContent(chain, height, firstIndex, foundAddress).catch(describeReplyError);
  setContent("block-title", `Block ${formatDecimal(height)}`);
  setContent("block", ...content);
}

/** Shows the block that holds `address`, and marks it. @type {(chain: Chain, address: string) => Promise<void>} */
export async function showAddress(chain, address) {
  const findMark = () => getElement("block").querySelector("mark");
  if (findMark()?.textContent === address) return;
  try {
    const { height, index } = await fetchJson(`v1/explorer/output?address=${address}`);
    await showBlock(chain, height, index - (index % outputsPerPage), address);
    findMark()?.scrollIntoView({ block: "nearest" });
  } catch (error) {
    setContent("block", ...describeReplyError(error));
    setContent("block-title", "Stealth address");
  }
}
