// The markets' states and oracle prices, each with its change over the last minute, or since the page was opened.
import { createSpan, createSvgElement, setTable } from "../common/dom.js";
import { formatDecimal, formatTime } from "../common/format.js";
import { createMarketBadge } from "../common/market_state.js";
import { fetchJson, ReplyError } from "../common/polling.js";

/**
 * A market has no price until the observer has found its last one, and no name if the observer lacks the block that listed it.
 * @typedef {{market: number, name?: string, state?: string, is_price_stale?: boolean, price?: string,
 *   price_ticks?: number, time_ms?: number}} Price
 */

const maxSampleAgeMs = 60_000;
const sparklineWidth = 90;
/** Oldest first, by market. @type {{ticks: number, timeMs: number}[][]} */
const histories = [];

/** @param {Price} price */
function createSparkline({ market }) {
  const samples = (histories[market] ?? []).map((sample) => sample.ticks);
  const [low, high] = [Math.min(...samples), Math.max(...samples)];
  const getY = (/** @type {number} */ ticks) => (high > low ? 18 - (16 * (ticks - low)) / (high - low) : 10);
  const getX = (/** @type {number} */ index) => (sparklineWidth * index) / Math.max(samples.length - 1, 1);
  const points = samples.map((ticks, index) => `${getX(index)},${getY(ticks)}`);
  const line = createSvgElement("polyline", { class: "line", points: points.join(" ") });
  return createSvgElement("svg", { width: sparklineWidth, height: 20 }, line);
}

/** @param {Price} price */
function createChange({ market, price_ticks: ticks }) {
  if (!ticks) return "–";
  const percent = 100 * (ticks / histories[market][0].ticks - 1);
  if (percent === 0) return createSpan("muted", "0.00%");
  return createSpan(percent > 0 ? "good" : "bad", `${percent > 0 ? "+" : ""}${percent.toFixed(2)}%`);
}

/** @type {import("../common/dom.js").Column<Price>[]} */
const columns = [
  ["Market", (price) => price.name ?? `Market ${price.market}`],
  [
    "State",
    (price) =>
      createMarketBadge(price.is_price_stale && price.state === "trading" ? "stale_price" : (price.state ?? "unknown")),
  ],
  [
    "Price, USD",
    (price) => formatDecimal(price.price ?? (price.price_ticks ? `${price.price_ticks} ticks` : "–")),
    "number",
  ],
  ["Change", createChange, "number"],
  ["Trend", createSparkline],
  ["Set at, UTC", (price) => (price.time_ms ? formatTime(price.time_ms) : "–"), "number muted"],
];

export async function updatePrices() {
  /** @type {{prices: Price[]}} */
  const { prices } = await fetchJson("v1/explorer/prices");
  /** An observer that is still indexing its older blocks lists no markets. @type {{markets: Price[]}} */
  const { markets } = await fetchJson("v1/explorer/markets").catch((error) => {
    if (!(error instanceof ReplyError)) throw error;
    return { markets: [] };
  });
  const rows = new Map(markets.map((entry) => [entry.market, entry]));
  const timeMs = Date.now();
  histories.forEach((samples, market) => {
    histories[market] = samples.filter((sample) => timeMs - sample.timeMs < maxSampleAgeMs);
  });
  for (const price of prices) {
    const { market, price_ticks: ticks = 0 } = price;
    rows.set(market, { ...rows.get(market), ...price });
    histories[market] = [...(histories[market] ?? []), { ticks, timeMs }];
  }
  setTable("prices", columns, [...rows.values()], "No market is listed.");
}
