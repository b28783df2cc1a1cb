// Draws a price line with its axes, and horizontal levels for a position and open orders.
import { createElement, createSvgElement, getElement, setContent } from "../common/dom.js";
import { formatDecimal, formatTime } from "../common/format.js";

/**
 * @typedef {[timeMs: number, price: string]} Sample
 * @typedef {{label: string, price: number, className: string}} Level
 * @typedef {{startMs: number, endMs: number, low: number, high: number, width: number, height: number,
 *   decimals: number, getX: (timeMs: number) => number, getY: (price: number) => number}} Scale
 */

const priceAxisWidth = 84;
const timeAxisHeight = 24;

/**
 * The multiples of the smallest of `steps` that leave at most `maxCount` intervals between `low` and `high`.
 * @type {(low: number, high: number, steps: number[], maxCount: number) => number[]}
 */
function computeGridValues(low, high, steps, maxCount) {
  const step = steps.find((candidate) => (high - low) / candidate <= maxCount) ?? high - low;
  const first = Math.ceil(low / step);
  return Array.from({ length: Math.floor(high / step) - first + 1 }, (_, index) => (first + index) * step);
}

/** @type {(samples: Sample[], tick: string, element: HTMLElement) => Scale} */
function computeScale(samples, tick, element) {
  const prices = samples.map(([, price]) => Number(price));
  const [lowest, highest] = [Math.min(...prices), Math.max(...prices)];
  const margin = Math.max(0.18 * (highest - lowest), 5 * Number(tick));
  const [low, high] = [lowest - margin, highest + margin];
  const endMs = samples[samples.length - 1][0];
  const startMs = Math.min(samples[0][0], endMs - 10_000);
  const [width, height] = [element.clientWidth - priceAxisWidth, element.clientHeight - timeAxisHeight];
  const getX = (/** @type {number} */ timeMs) => (width * (timeMs - startMs)) / (endMs - startMs);
  const getY = (/** @type {number} */ price) => (height * (high - price)) / (high - low);
  return { startMs, endMs, low, high, width, height, decimals: tick.split(".")[1]?.length ?? 0, getX, getY };
}

/** @type {(scale: Scale, levels: Level[]) => SVGElement} */
function drawAxes({ startMs, endMs, low, high, width, height, decimals, getX, getY }, levels) {
  const isCovered = (/** @type {number} */ y) => y < 8 || levels.some(({ price }) => Math.abs(getY(price) - y) < 17);
  const magnitude = Math.max(10 ** Math.floor(Math.log10((high - low) / 10)), 10 ** -decimals);
  const priceSteps = [1, 2, 5, 10, 20, 50].map((factor) => factor * magnitude);
  const timeSteps = [2, 5, 10, 15, 30, 60, 120, 300, 600, 900].map((seconds) => 1000 * seconds);
  const priceLines = computeGridValues(low, high, priceSteps, height / 28).flatMap((price) => [
    createSvgElement("path", { class: "grid", d: `M0 ${getY(price)}H${width}` }),
    isCovered(getY(price))
      ? ""
      : createSvgElement("text", { x: width + 10, y: getY(price) }, formatDecimal(price.toFixed(decimals))),
  ]);
  const timeLines = computeGridValues(startMs, endMs, timeSteps, width / 100).flatMap((timeMs) => [
    createSvgElement("path", { class: "grid", d: `M${getX(timeMs)} 0V${height}` }),
    getX(timeMs) < 28
      ? ""
      : createSvgElement("text", { x: getX(timeMs) - 25, y: height + 12 }, formatTime(timeMs).slice(0, 8)),
  ]);
  return createSvgElement("g", { class: "muted" }, ...priceLines, ...timeLines);
}

/** @type {(scale: Scale, level: Level) => SVGElement} */
function drawLevel({ width, decimals, getY }, { label, price, className }) {
  const y = getY(price);
  const tag = createSvgElement(
    "g",
    { class: "tag" },
    createSvgElement("rect", { x: width + 3, y: y - 9, width: priceAxisWidth - 7, height: 18, rx: 3 }),
    createSvgElement("text", { x: width + 10, y }, formatDecimal(price.toFixed(decimals))),
  );
  const line = createSvgElement("path", { class: "level", d: `M0 ${y}H${width}` });
  return createSvgElement("g", { class: className }, line, createSvgElement("text", { x: 14, y: y - 9 }, label), tag);
}

/** Marks the sample nearest to `pointerX`. @type {(scale: Scale, samples: Sample[], pointerX: number) => SVGElement} */
function drawCrosshair(scale, samples, pointerX) {
  const getDistance = (/** @type {Sample} */ [timeMs]) => Math.abs(scale.getX(timeMs) - pointerX);
  const [timeMs, price] = samples.reduce((best, sample) => (getDistance(sample) < getDistance(best) ? sample : best));
  const level = drawLevel(scale, { label: formatTime(timeMs), price: Number(price), className: "" });
  level.append(createSvgElement("path", { class: "level", d: `M${scale.getX(timeMs)} 0V${scale.height}` }));
  return level;
}

export class Chart {
  #element = getElement("chart");
  /** @type {{samples: Sample[], levels: Level[], tick: string} | undefined} */
  #data;
  /** @type {number | undefined} */
  #pointerX;

  constructor() {
    new ResizeObserver(() => this.#render()).observe(this.#element);
    for (const type of /** @type {const} */ (["pointermove", "pointerleave"])) {
      this.#element.addEventListener(type, ({ clientX }) => {
        this.#pointerX = type === "pointermove" ? clientX - this.#element.getBoundingClientRect().left : undefined;
        this.#render();
      });
    }
  }

  /** @type {(samples: Sample[], levels: Level[], tick: string) => void} */
  setData(samples, levels, tick) {
    this.#data = { samples, levels, tick };
    this.#render();
  }

  clear() {
    this.#data = undefined;
    this.#render();
  }

  #render() {
    if (!this.#data) return setContent("chart");
    const { samples, levels, tick } = this.#data;
    if (samples.length === 0) return setContent("chart", createElement("p", { class: "empty" }, "No recent price."));
    const scale = computeScale(samples, tick, this.#element);
    const points = samples.map(([timeMs, price]) => `${scale.getX(timeMs)} ${scale.getY(Number(price))}`).join("L");
    const lastPrice = { label: "", price: Number(samples[samples.length - 1][1]), className: "accent" };
    const visibleLevels = [...levels, lastPrice].filter(({ price }) => price > scale.low && price < scale.high);
    const { clientWidth: width, clientHeight: height } = this.#element;
    const drawing = createSvgElement(
      "svg",
      { width, height, role: "img", "aria-label": "Oracle price" },
      drawAxes(scale, visibleLevels),
      createSvgElement("path", { class: "area", d: `M${points}V${scale.height}H${scale.getX(samples[0][0])}z` }),
      createSvgElement("path", { class: "line", d: `M${points}` }),
      ...visibleLevels.map((level) => drawLevel(scale, level)),
      this.#pointerX === undefined ? "" : drawCrosshair(scale, samples, this.#pointerX),
    );
    setContent("chart", drawing);
  }
}
