// One block, with everything that the public can see of an order in it.
import {
  createElement,
  createFacts,
  createHash,
  createSpan,
  getElement,
  isHovered,
  setContent,
} from "../common/dom.js";
import { formatDateTime, formatDecimal, getErrorMessage } from "../common/format.js";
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
      ["Time, UTC", height > 0 ? formatDateTime(block.time_ms) : "–"],
      ["Proposer", height > 0 ? chain.getValidatorName(block.proposer) : "None: the genesis"],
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

/** @typedef {{title: string, height?: number, firstIndex?: number, address?: string}} Target */

/** Returns nothing for an empty `fragment`, and only a title for an invalid one. @type {(fragment: string) => Target | undefined} */
function parseFragment(fragment) {
  if (!fragment) return undefined;
  const parameters = new URLSearchParams(fragment.slice(1).toLowerCase());
  const [, address] = /^\s*(?:0x)?([0-9a-f]{64})\s*$/.exec(parameters.get("address") ?? "") ?? [];
  if (address) return { title: "Stealth address", address };
  const height = parameters.get("block")?.trim().replaceAll(",", "") ?? "";
  const firstIndex = parameters.get("from") ?? "0";
  if (!/^\d{1,15}$/.test(height) || !/^\d{1,9}$/.test(firstIndex)) return { title: "Invalid link" };
  return { title: `Block ${formatDecimal(Number(height))}`, height: Number(height), firstIndex: Number(firstIndex) };
}

/** @type {(title: string, message: string) => void} */
function showMessage(title, message) {
  setContent("block-title", title);
  setContent("block", createElement("p", { class: "empty" }, message));
}

/** Removes the answer to the previous fragment. */
export function clearInspector() {
  showMessage(parseFragment(location.hash)?.title ?? "Block", "Loading…");
}

/** Shows the block or stealth address that the fragment selects, or else the newest block with orders. @param {Chain} chain */
export async function updateInspector(chain) {
  const fragment = location.hash;
  const target = parseFragment(fragment);
  const findMark = () => getElement("block").querySelector("mark");
  const wasMarked = findMark() !== null;
  getElement("follow").hidden = !target;
  let { height, firstIndex = 0 } = target ?? {};
  if (!target) {
    height = (chain.blocks.find((block) => block.order_count > 0) ?? chain.blocks[0])?.height;
    if (height === undefined || isHovered("#block:has(.facts)")) return;
  }
  const title = target?.title ?? "Block";
  try {
    if (target?.address) {
      const position = await fetchJson(`v1/explorer/output?address=${target.address}`);
      [height, firstIndex] = [position.height, position.index - (position.index % outputsPerPage)];
    }
    if (height === undefined)
      return showMessage(title, "A link needs #block=HEIGHT, or #address= and 64 hexadecimal digits.");
    const content = await fetchBlockContent(chain, height, firstIndex, target?.address);
    if (location.hash !== fragment) return;
    setContent("block-title", `Block ${formatDecimal(height)}`);
    setContent("block", ...content);
    if (!wasMarked) findMark()?.scrollIntoView({ block: "nearest" });
  } catch (error) {
    const prefix = error instanceof ReplyError ? "The observer says" : "The observer does not answer";
    if (location.hash === fragment) showMessage(title, `${prefix}: ${getErrorMessage(error)}.`);
  }
}
