import { watchChainStatus } from "../common/chain_status.js";
import { getInput, onAction, onSubmit } from "../common/dom.js";
import { startPolling } from "../common/polling.js";
import { Chain } from "./chain.js";
import { clearInspector, updateInspector } from "./inspector.js";
import { renderBlocks, renderSummary, renderValidators } from "./overview.js";
import { updatePrices } from "./prices.js";

const chain = new Chain();

/** The address's fragment selects a block, so that it can be linked to. */
const refreshInspector = startPolling("the block", 3000, () => updateInspector(chain));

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

addEventListener("hashchange", () => {
  clearInspector();
  refreshInspector();
});
onAction("select", ({ height }) => (location.hash = `block=${height}`));
onAction("follow", () => (location.hash = ""));
onAction("page", ({ height, from }) => (location.hash = `block=${height}&from=${from}`));
onSubmit("search", () => {
  const text = getInput("search-text").value.trim().toLowerCase().replace(/^0x|,/g, "");
  location.hash = text.length === 64 ? `address=${text}` : `block=${text}`;
});
