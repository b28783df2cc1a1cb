import { createElement } from "./dom.js";
import { formatName } from "./format.js";

/** What a market takes in each state but "trading". @type {Record<string, string>} */
export const marketRestrictions = {
  stale_price: "The price feed is late, so this market takes only orders that close a position.",
  paused: "The validators have paused this market. It takes only cancels.",
  delisted: "The validators have delisted this market. It takes only orders that close a position.",
  settled: "The validators have settled this market, which closes every position at the final price.",
};

/** @param {string} state */
export function createMarketBadge(state) {
  const attributes = {
    class: state === "trading" ? "badge good" : "badge warning",
    title: marketRestrictions[state] ?? "",
  };
  return createElement("span", attributes, formatName(state));
}
