import { watchChainStatus } from "../common/chain_status.js";
import { getElement, getInput, onAction, onSubmit } from "../common/dom.js";
import { startPolling } from "../common/polling.js";
import { Chain } from "./chain.js";
import { showAddress, showBlock } from "./inspector.js";
import { renderBlocks, renderSummary, renderValidators } from "./overview.js";
import { updatePrices } from "./prices.js";

const chain = new Chain();

/** The address's fragment selects a block, so that it can be linked to. */
const refreshInspector = startPolling("the block", 3000, async () => {
  const [, address] = /^#address=([0-9a-f]{64})$/.exec(location.hash) ?? [];
  const [, height, firstIndex = 0] = /^#block=(\d{1,15})(?:&from=(\d{1,9}))?$/.exec(location.hash) ?? [];
  getElement("follow").hidden = !address && !height;
  if (address) return showAddress(chain, address);
  if (height) return showBlock(chain, Number(height), Number(firstIndex));
  const block = chain.blocks.find(({ order_count: orderCount }) => orderCount > 0) ?? chain.blocks[0];
  if (block && !getElement("block").matches(":hover")) await showBlock(chain, block.height, 0);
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
watchChainStatus("v1/status", "observer", (status) => {
  chain.state = status?.state;
  if (status) renderSummary(chain, status);
  renderValidators(chain);
});

addEventListener("hashchange", refreshInspector);
onAction("select", ({ height }) => (location.hash = `block=${height}`));
onAction("follow", () => (location.hash = ""));
onAction("page", ({ height, from }) => (location.hash = `block=${height}&from=${from}`));
onSubmit("search", () => {
  const text = getInput("search-text").value.trim().toLowerCase().replace(/^0x|,/g, "");
  location.hash = text.length === 64 ? `address=${text}` : `block=${text}`;
});
