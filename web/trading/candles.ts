// One market's candles of the mark: an observer's unproven history, and the marks that this page has verified since.
import { fetchJson } from "../common/polling.js";
import type { Market } from "./figures.js";

/** Prices are ticks. */
export interface Candle {
  readonly timeMs: number;
  readonly open: number;
  readonly high: number;
  readonly low: number;
  readonly close: number;
}

type CandleReply = { candles: Record<"time_ms" | `${"open" | "high" | "low" | "close"}_ticks`, number>[] };

const maxCandleCount = 200;

function mergeCandles(earlier: Candle | undefined, later: Candle): Candle {
  if (earlier === undefined) return later;
  return {
    ...later,
    open: earlier.open,
    high: Math.max(earlier.high, later.high),
    low: Math.min(earlier.low, later.low),
  };
}

export class CandleSeries {
  private history: Candle[] = [];
  private readonly liveCandles = new Map<number, Candle>();

  constructor(
    readonly marketId: number,
    readonly intervalMs: number,
  ) {}

  async fetchHistory(observerUrl: string): Promise<void> {
    const query = `market=${this.marketId}&interval_ms=${this.intervalMs}&count=${maxCandleCount}`;
    const { candles } = (await fetchJson(`${observerUrl}/v1/explorer/candles?${query}`)) as CandleReply;
    this.history = candles
      .slice(-maxCandleCount)
      .map((row) => ({
        timeMs: row.time_ms,
        open: row.open_ticks,
        high: row.high_ticks,
        low: row.low_ticks,
        close: row.close_ticks,
      }))
      .filter(
        (candle) => Object.values(candle).every(Number.isSafeInteger) && candle.timeMs <= Date.now() + this.intervalMs,
      );
  }

  addMark({ oraclePrice, oracleTimeMs }: Market): void {
    if (oraclePrice === 0n) return;
    const [price, timeMs] = [Number(oraclePrice), Number(oracleTimeMs) - (Number(oracleTimeMs) % this.intervalMs)];
    const mark = { timeMs, open: price, high: price, low: price, close: price };
    this.liveCandles.set(timeMs, mergeCandles(this.liveCandles.get(timeMs), mark));
    if (this.liveCandles.size > maxCandleCount) this.liveCandles.delete(Math.min(...this.liveCandles.keys()));
  }

  /** Oldest first. */
  listCandles(): Candle[] {
    const candles = new Map(this.history.map((candle) => [candle.timeMs, candle]));
    for (const [timeMs, live] of this.liveCandles) candles.set(timeMs, mergeCandles(candles.get(timeMs), live));
    return [...candles.values()].sort((left, right) => left.timeMs - right.timeMs);
  }
}
