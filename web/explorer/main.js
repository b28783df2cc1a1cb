import { watchChainStatus } from "../common/chain_status.js";
import { getElement, getInput, onAction, onSubmit } from "../common/dom.js";
import { startPolling } from "../common/polling.js";
import { Chain } from "./chain.js";
import { showBlock } from "./inspector.js";
import { renderBlocks, renderSummary, renderValidators } from "./overview.js";
import { updatePrices } from "./prices.js";

const chain = new Chain();

/** The address's fragment selects a block, so that it can be linked to. */
function getSelectedHeight() {
  const match = /^#block=(\d{1,15})$/.exec(location.hash);
  return match ? Number(match[1]) : undefined;
}

const refreshInspector = startPolling("the block", 3000, async () => {
  const selectedHeight = getSelectedHeight();
  getElement("follow").hidden = selectedHeight === undefined;
  if (selectedHeight === undefined && getElement("block").matches(":hover")) return;
  const height = selectedHeight ?? (chain.blocks.find((block) => block.order_count > 0) ?? chain.blocks[0])?.height;
  if (height !== undefined) await showBlock(chain, height);
});

startPolling("the validators", 2000, () => chain.updateValidators());
startPolling("the prices", 1000, updatePrices);
startPolling("the blocks", 400, async () => {
  const isFirstUpdate = chain.blocks.length === 0;
  await chain.updateBlocks();
  renderBlocks(chain);
  renderValidators(chain);
  if (isFirstUpdate) refreshInspector();
});
watchChainStatus("v1/status", "observer", (status) => status && renderSummary(chain, status));

addEventListener("hashchange", refreshInspector);
onAction("select", ({ height }) => (location.hash = `block=${height}`));
onAction("follow", () => (location.hash = ""));
onSubmit("search", () => (location.hash = `block=${getInput("search-height").value.replaceAll(",", "")}`));
