// Builds an account's open orders and used ids from the verified pages of its heartbeats. Its C++ twin runs the same
// scenarios.
import { VerificationError } from "./errors.js";
import type { ListPage } from "./schema/trading.js";

type Lists = Pick<ListPage, "openOrders" | "usedIdRuns">;

function applyPage(lists: Lists, changes: ListPage): Lists {
  const changedIds = new Set(changes.changedIds);
  const openOrders = lists.openOrders
    .filter(({ order }) => !changedIds.has(order.clientOrderId))
    .concat(changes.openOrders)
    .sort((left, right) => Number(left.order.clientOrderId - right.order.clientOrderId));
  const runs = lists.usedIdRuns.concat(changes.usedIdRuns).sort((left, right) => Number(left.first - right.first));
  const usedIdRuns: { first: bigint; last: bigint }[] = [];
  for (const { first, last } of runs) {
    const previous = usedIdRuns.at(-1);
    if (previous === undefined || first > previous.last + 1n) usedIdRuns.push({ first, last });
    else if (last > previous.last) previous.last = last;
  }
  return { openOrders, usedIdRuns };
}

export class PageChain {
  lists: Lists = { openOrders: [], usedIdRuns: [] };
  private height = 0n;
  private updateHeight: bigint | undefined;

  /**
   * `page` belongs to the heartbeat of `height`, which names `updateHeight`. Throws unless the first page is complete, and
   * each later one directly follows its predecessor.
   */
  addPage(height: bigint, updateHeight: bigint, page: ListPage): void {
    if (page.baseUpdateHeight !== this.updateHeight || height <= this.height)
      throw new VerificationError(`the page of height ${height} does not follow that of height ${this.height}`);
    this.lists = applyPage(this.lists, page);
    this.height = height;
    this.updateHeight = updateHeight;
  }
}
