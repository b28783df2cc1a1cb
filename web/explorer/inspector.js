// One block, with everything that the public can see of an order in it.
import { createElement, createFacts, createHash, createSpan, setContent } from "../common/dom.js";
import { formatDateTime, formatDecimal } from "../common/format.js";
import { fetchJson, ReplyError } from "../common/polling.js";

/** @import { Block, Chain } from "./chain.js" */
/** @typedef {{order_id: string, lane: number, key_epoch: number, envelope: string}} PublicOrder */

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

/** @type {(chain: Chain, height: number) => Promise<Node[]>} */
async function fetchBlockContent(chain, height) {
  /** @type {[Block & {result_root: string, epoch: number}, {orders: PublicOrder[], stealth_addresses: string[]}]} */
  const [block, sample] = await Promise.all([
    fetchJson(`v1/blocks/${height}`),
    height > 0 ? fetchJson(`v1/explorer/sample?height=${height}`) : { orders: [], stealth_addresses: [] },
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
    createElement("h3", {}, "What the public sees of an order"),
    order ? createOrder(chain, order) : createElement("p", {}, absence),
    createElement("h3", {}, "What the public sees of a settlement"),
    createElement("p", {}, "One-time stealth addresses, mixed with padding. Only a trader's viewer key links them."),
    createElement("div", { class: "addresses" }, ...sample.stealth_addresses.map(createHash)),
  ];
}

/** @type {(chain: Chain, height: number) => Promise<void>} */
export async function showBlock(chain, height) {
  const content = await fetchBlockContent(chain, height).catch((error) => {
    if (!(error instanceof ReplyError)) throw error;
    return [createElement("p", { class: "empty" }, `The observer says: ${error.message}.`)];
  });
  setContent("block-title", `Block ${formatDecimal(height)}`);
  setContent("block", ...content);
}
