// Finds that the client's validator withholds pushes of the markets. Every result certifies their hash, so one that differs
// from that of the last push shows that a push is owed. Its C++ twin runs the same scenarios.
import { equalBytes } from "@noble/curves/utils.js";

import type { ResultHeader } from "./schema/chain.js";

export class MarketsMonitor {
  private pushed: { height: bigint; hash: Uint8Array } = { height: 0n, hash: new Uint8Array() };
  /** The first result that no push has covered. */
  private change: { height: bigint; timeMs: bigint; arrivalTimeMs: number } | undefined;

  /** The client has another validator. */
  resetDeadline(): void {
    this.change = undefined;
  }

  /** The header has certified a push. */
  onPush({ height, stateRoots }: ResultHeader): void {
    if (height < this.pushed.height || stateRoots === undefined) return;
    this.pushed = { height, hash: stateRoots.marketsHash };
    if (this.change !== undefined && height >= this.change.height) this.change = undefined;
  }

  /** The header is verified. Returns true if a push has been owed for `timeoutMs`, in both block time and real time. */
  detectWithholding({ height, timeMs, stateRoots }: ResultHeader, timeoutMs: number, nowMs: number): boolean {
    if (height <= this.pushed.height || stateRoots === undefined) return false;
    if (equalBytes(stateRoots.marketsHash, this.pushed.hash)) {
      // A change can be undone between two pushes.
      if (this.change !== undefined && height > this.change.height) this.change = undefined;
      return false;
    }
    this.change ??= { height, timeMs, arrivalTimeMs: nowMs };
    // Block time jumps after a halt, and real time while the event loop is blocked.
    return timeMs - this.change.timeMs >= timeoutMs && nowMs - this.change.arrivalTimeMs >= timeoutMs;
  }
}
