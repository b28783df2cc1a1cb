// Draws candles with their axes, and horizontal levels for the mark, a position and open orders. Prices are ticks.
import type { Decimal } from "@tuvalo/sdk";

import { createElement, createSvgElement, getElement, setContent } from "../common/dom.js";
import { formatDateTime } from "../common/format.js";
import type { Candle } from "./candles.js";
import { formatCount } from "./figures.js";

export interface Level {
  readonly label: string;
  readonly price: number;
  readonly className: string;
}

export interface ChartData {
  readonly candles: readonly Candle[];
  readonly intervalMs: number;
  readonly levels: readonly Level[];
  readonly tick: Decimal;
}

type Scale = ReturnType<typeof computeScale>;

const priceAxisWidth = 84;
const timeAxisHeight = 24;
const [minCandleSpacing, maxCandleSpacing] = [8, 32];
const candlesPerTimeLabel = 10;
const dayMs = 86_400_000;

function computeScale({ candles, intervalMs, tick }: ChartData, element: HTMLElement) {
  const [width, height] = [element.clientWidth - priceAxisWidth, element.clientHeight - timeAxisHeight];
  const endMs = candles[candles.length - 1].timeMs;
  const spanCount = (endMs - candles[0].timeMs) / intervalMs + 4;
  const candleSpacing = Math.min(Math.max(width / spanCount, minCandleSpacing), maxCandleSpacing);
  const getX = (timeMs: number) => width - candleSpacing * (1.5 + (endMs - timeMs) / intervalMs);
  const visible = candles.filter(({ timeMs }) => timeMs === endMs || getX(timeMs) > 0);
  const [lowest, highest] = [Math.min(...visible.map(({ low }) => low)), Math.max(...visible.map(({ high }) => high))];
  const margin = Math.max(0.12 * (highest - lowest), 0.001 * highest, 5);
  const [low, high] = [lowest - margin, highest + margin];
  const getY = (price: number) => (height * (high - price)) / (high - low);
  const formatPrice = (price: number) => formatCount(BigInt(Math.round(price)), tick);
  return { visible, candleSpacing, intervalMs, endMs, low, high, width, height, getX, getY, formatPrice };
}

/** The multiples of `step` from `low` to `high`. */
function listMultiples(low: number, high: number, step: number): number[] {
  const first = Math.ceil(low / step);
  return Array.from({ length: Math.floor(high / step) - first + 1 }, (_, index) => (first + index) * step);
}

function drawAxes(scale: Scale, levels: Level[]): SVGElement {
  const { candleSpacing, intervalMs, endMs, low, high, width, height, getX, getY } = scale;
  const isCovered = (y: number) => y < 8 || levels.some(({ price }) => Math.abs(getY(price) - y) < 17);
  const magnitude = Math.max(10 ** Math.floor(Math.log10((high - low) / 10)), 1);
  const steps = [1, 2, 5, 10, 20, 50].map((factor) => factor * magnitude);
  const priceStep = steps.find((step) => (high - low) / step <= height / 32) ?? high - low;
  const priceLines = listMultiples(low, high, priceStep).flatMap((price) => [
    createSvgElement("path", { class: "grid", d: `M0 ${getY(price)}H${width}` }),
    isCovered(getY(price)) ? "" : createSvgElement("text", { x: width + 10, y: getY(price) }, scale.formatPrice(price)),
  ]);
  const startMs = endMs - (width / candleSpacing - 3) * intervalMs;
  const timeLines = listMultiples(startMs, endMs, candlesPerTimeLabel * intervalMs).flatMap((timeMs) => {
    const label = formatDateTime(timeMs).slice(...(intervalMs < dayMs ? [11, 16] : [5, 10]));
    return [
      createSvgElement("path", { class: "grid", d: `M${getX(timeMs)} 0V${height}` }),
      createSvgElement("text", { x: getX(timeMs) - 15, y: height + 12 }, label),
    ];
  });
  return createSvgElement("g", { class: "muted" }, ...priceLines, ...timeLines);
}

function drawCandle({ candleSpacing, getX, getY }: Scale, { timeMs, open, high, low, close }: Candle): SVGElement {
  const [x, top, bottom] = [getX(timeMs), getY(Math.max(open, close)), getY(Math.min(open, close))];
  const bodyWidth = 0.55 * candleSpacing;
  const d = `M${x} ${getY(high)}V${getY(low)}M${x - bodyWidth / 2} ${top}h${bodyWidth}V${bottom}h${-bodyWidth}z`;
  return createSvgElement("path", { class: `candle ${close < open ? "bad" : "good"}`, d });
}

function drawLevel({ width, getY, formatPrice }: Scale, { label, price, className }: Level): SVGElement {
  const y = getY(price);
  const tag = createSvgElement(
    "g",
    { class: "tag" },
    createSvgElement("rect", { x: width + 3, y: y - 9, width: priceAxisWidth - 7, height: 18, rx: 3 }),
    createSvgElement("text", { x: width + 10, y }, formatPrice(price)),
  );
  const line = createSvgElement("path", { class: "level", d: `M0 ${y}H${width}` });
  return createSvgElement("g", { class: className }, line, createSvgElement("text", { x: 14, y: y - 9 }, label), tag);
}

/** Marks the candle nearest to `pointerX`, and gives its prices. */
function drawCrosshair({ visible, height, getX, formatPrice }: Scale, pointerX: number): SVGElement {
  const getDistance = ({ timeMs }: Candle) => Math.abs(getX(timeMs) - pointerX);
  const candle = visible.reduce((best, other) => (getDistance(other) < getDistance(best) ? other : best));
  const prices = (["open", "high", "low", "close"] as const).map((name) => `${name} ${formatPrice(candle[name])}`);
  const label = createSvgElement("text", { x: 14, y: 12 }, `${formatDateTime(candle.timeMs)}: ${prices.join(", ")}`);
  return createSvgElement(
    "g",
    {},
    createSvgElement("path", { class: "level", d: `M${getX(candle.timeMs)} 0V${height}` }),
    label,
  );
}

export class Chart {
  private readonly element = getElement("chart");
  private pointerX: number | undefined;

  constructor(onPointerMove: () => void) {
    for (const type of ["pointermove", "pointerleave"] as const) {
      this.element.addEventListener(type, ({ clientX }) => {
        this.pointerX = type === "pointermove" ? clientX - this.element.getBoundingClientRect().left : undefined;
        onPointerMove();
      });
    }
  }

  render(data: ChartData): void {
    if (data.candles.length === 0) {
      setContent("chart", createElement("p", { class: "empty" }, "No recent price."));
      return;
    }
    const scale = computeScale(data, this.element);
    const levels = data.levels.filter(({ price }) => price > scale.low && price < scale.high);
    const { clientWidth: width, clientHeight: height } = this.element;
    const drawing = createSvgElement(
      "svg",
      { width, height, role: "img", "aria-label": "Candles of the mark price" },
      drawAxes(scale, levels),
      createSvgElement("g", {}, ...scale.visible.map((candle) => drawCandle(scale, candle))),
      ...levels.map((level) => drawLevel(scale, level)),
      this.pointerX === undefined ? "" : drawCrosshair(scale, this.pointerX),
    );
    setContent("chart", drawing);
  }
}
