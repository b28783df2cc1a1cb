// The oracle prices, each with its change over the last minute, or since the page was opened.
import { createSpan, createSvgElement, setTable } from "../common/dom.js";
import { formatDecimal, formatTime } from "../common/format.js";
import { fetchJson } from "../common/polling.js";

/**
 * `name` and `price` are absent for a market that was listed after the genesis.
 * @typedef {{market: number, name?: string, price?: string, price_ticks: number, time_ms: number}} Price
 */

const maxSampleCount = 60;
const sparklineWidth = 120;
/** Prices in ticks, oldest first, by market. @type {number[][]} */
const histories = [];

/** @param {Price} price */
function createSparkline({ market }) {
  const samples = histories[market];
  const [low, high] = [Math.min(...samples), Math.max(...samples)];
  const getY = (/** @type {number} */ ticks) => (high > low ? 18 - (16 * (ticks - low)) / (high - low) : 10);
  const getX = (/** @type {number} */ index) => (sparklineWidth * index) / Math.max(samples.length - 1, 1);
  const points = samples.map((ticks, index) => `${getX(index)},${getY(ticks)}`);
  const line = createSvgElement("polyline", { class: "line", points: points.join(" ") });
  return createSvgElement("svg", { width: sparklineWidth, height: 20 }, line);
}

/** @param {Price} price */
function createChange({ market, price_ticks: ticks }) {
  const percent = 100 * (ticks / histories[market][0] - 1);
  if (percent === 0) return createSpan("muted", "0.00%");
  return createSpan(percent > 0 ? "good" : "bad", `${percent > 0 ? "+" : ""}${percent.toFixed(2)}%`);
}

/** @type {import("../common/dom.js").Column<Price>[]} */
const columns = [
  ["Market", (price) => price.name ?? `Market ${price.market}`],
  ["Price, USD", (price) => formatDecimal(price.price ?? `${price.price_ticks} ticks`), "number"],
  ["Change", createChange, "number"],
  ["Trend", createSparkline],
  ["Set at, UTC", (price) => formatTime(price.time_ms), "number muted"],
];

export async function updatePrices() {
  /** @type {{prices: Price[]}} */
  const { prices } = await fetchJson("v1/explorer/prices");
  for (const { market, price_ticks: ticks } of prices) {
    histories[market] = [...(histories[market] ?? []), ticks].slice(-maxSampleCount);
  }
  setTable("prices", columns, prices, "No recent block sets a price.");
}
