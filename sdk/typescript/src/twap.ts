// Trades a large size as equal immediate-or-cancel slices over time. It runs in this process, and stops with it.
import { sleep } from "#platform";

import type { RefusalReason } from "./schema/trading.js";
import type { Trader } from "./trader.js";

export interface TwapOptions {
  readonly market: number;
  readonly side: "buy" | "sell";
  /** In lots. The slices never fill more. */
  readonly size: bigint;
  readonly sliceCount: number;
  /** From the start of one slice to the start of the next. */
  readonly intervalMs: number;
  /** Slice `i` has this id plus `i`. */
  readonly firstClientOrderId: bigint;
  /** The limit of each slice. Without it, a slice is a market order. */
  readonly price?: bigint | undefined;
  /** For market orders. The default is that of `placeOrder`. */
  readonly maxSlippageBps?: number | undefined;
  readonly reduceOnly?: boolean | undefined;
  /** Stops it before the next slice. */
  readonly signal?: AbortSignal | undefined;
}

export interface TwapSlice {
  readonly clientOrderId: bigint;
  readonly size: bigint;
  /** For an `unknown` slice, zero says nothing. */
  readonly filledSize: bigint;
  readonly state: "saved" | "dropped" | "not_sent" | "unknown";
  readonly refusal: RefusalReason | undefined;
}

export interface TwapResult {
  readonly filledSize: bigint;
  readonly slices: readonly TwapSlice[];
}

/** A slice makes up for what earlier ones left unfilled, up to this many times the regular size. */
const maxCatchUpFactor = 3n;

const isClosed = (trader: Trader) => trader.getStatus().state === "closed";

async function executeSlice(
  trader: Trader,
  options: TwapOptions,
  clientOrderId: bigint,
  size: bigint,
): Promise<TwapSlice> {
  const { market, side, price, maxSlippageBps, reduceOnly = false } = options;
  const limit = price === undefined ? ({ type: "market" } as const) : { price };
  const slippage = maxSlippageBps === undefined ? {} : { maxSlippageBps };
  const order = { clientOrderId, market, side, size, reduceOnly, timeInForce: "ioc", ...limit, ...slippage } as const;
  // `placeOrder` would throw, and the caller would lose the earlier slices.
  if (isClosed(trader)) return { clientOrderId, size, filledSize: 0n, state: "not_sent", refusal: undefined };
  const progress = await trader.placeOrder(order).waitUntilFinal(Infinity);
  if (progress.state !== "saved")
    return { clientOrderId, size, filledSize: 0n, state: progress.state, refusal: undefined };
  let filledSize = 0n;
  for (const event of progress.events) {
    if (event.kind === "fill" && event.clientOrderId === clientOrderId) filledSize += event.size;
  }
  return { clientOrderId, size, filledSize, state: "saved", refusal: progress.refusal };
}

/**
 * Sends a slice only once the previous one is final, and never sooner than `intervalMs` after it. It stops after a slice
 * that is `unknown` or has a duplicate id, because that slice may have filled, and once the trader is closed.
 */
export async function runTwap(trader: Trader, options: TwapOptions): Promise<TwapResult> {
  const { size, intervalMs, firstClientOrderId, signal } = options;
  const sliceCount = BigInt(options.sliceCount);
  const maxSliceSize = maxCatchUpFactor * ((size + sliceCount - 1n) / sliceCount);
  const slices: TwapSlice[] = [];
  let filledSize = 0n;
  let startTimeMs = performance.now();
  for (let index = 0n; index < sliceCount; ++index) {
    // An abort rejects the wait.
    await sleep(Math.max(startTimeMs - performance.now(), 0), signal).catch(() => undefined);
    if (signal?.aborted) break;
    startTimeMs = performance.now() + intervalMs;
    const dueSize = (size * (index + 1n)) / sliceCount - filledSize;
    if (dueSize === 0n) continue;
    const slice = await executeSlice(
      trader,
      options,
      firstClientOrderId + index,
      dueSize < maxSliceSize ? dueSize : maxSliceSize,
    );
    slices.push(slice);
    filledSize += slice.filledSize;
    if (slice.state === "unknown" || slice.refusal === "duplicate_client_order_id" || isClosed(trader)) break;
  }
  return { filledSize, slices };
}
