// Decides which leaders to ask for promises. It does no I/O.
//
// Each order goes to the next two leaders. While one is overdue, a third leader is asked as well, and a fourth if
// no promise follows. Every chosen leader gets the overdue orders that it has not had.
import type { MessageOf } from "./schema/messages.js";

const askedLeaderCount = 2;
export const hedgeDelayMs = 5;
const firstRetryDelayMs = 3;
const maxRetryExponent = 4;
// These two bound what a faulty validator's schedule can do.
const maxSlotCount = 8;
const maxPacketIntervalMs = 5;

interface LeaderState<Order extends object> {
  askedOrders: WeakSet<Order>;
  retryTimeMs: number;
  declineCount: number;
}

export class PromiseRouter<Order extends object> {
  /** By leader, in the order of their rounds. */
  private readonly endTimesMs = new Map<number, number>();
  private readonly leaders = new Map<number, LeaderState<Order>>();
  private packetIntervalMs = 0;
  private packetTimeMs = -Infinity;
  /** Since then a third leader has been asked, and none has promised. */
  private hedgeTimeMs: number | undefined;

  constructor(private readonly isReachable: (leader: number) => boolean) {}

  /** New orders should wait until then, and share a packet. */
  get nextPacketTimeMs(): number {
    return this.packetTimeMs + this.packetIntervalMs;
  }

  setSchedule({ slots, packetIntervalUs }: Omit<MessageOf<"leaderSchedule">, "kind">, nowMs: number): void {
    this.endTimesMs.clear();
    for (const { leader, remainingUs } of slots) {
      if (this.endTimesMs.size === maxSlotCount) break;
      if (!this.endTimesMs.has(leader)) this.endTimesMs.set(leader, nowMs + remainingUs / 1000);
    }
    this.packetIntervalMs = Math.min(packetIntervalUs / 1000, maxPacketIntervalMs);
  }

  onPromised(leader: number): void {
    this.getState(leader).declineCount = 0;
    this.hedgeTimeMs = undefined;
  }

  /** The leader has declined a request, or its connection was lost. It is skipped for an exponential backoff. */
  onDeclined(leader: number, nowMs: number): void {
    const state = this.getState(leader);
    state.askedOrders = new WeakSet();
    // Requests that were in flight together count once.
    if (nowMs < state.retryTimeMs) return;
    state.retryTimeMs = nowMs + firstRetryDelayMs * 2 ** state.declineCount;
    state.declineCount = Math.min(state.declineCount + 1, maxRetryExponent);
  }

  hasReachableLeaders(): boolean {
    const first = [...this.endTimesMs.keys()].slice(0, askedLeaderCount + 1);
    return first.length > 0 && first.filter(this.isReachable).length >= Math.min(first.length, askedLeaderCount);
  }

  /** Returns the orders to send, by leader. */
  planRequests(newOrders: readonly Order[], overdueOrders: readonly Order[], nowMs: number): Map<number, Order[]> {
    if (newOrders.length > 0) this.packetTimeMs = nowMs;
    const requests = new Map<number, Order[]>();
    const hedgeCount = this.countHedges(overdueOrders.length > 0, nowMs);
    for (const leader of this.rankLeaders(nowMs).slice(0, askedLeaderCount + hedgeCount)) {
      const { askedOrders } = this.getState(leader);
      const orders = [...overdueOrders, ...newOrders].filter((order) => !askedOrders.has(order));
      for (const order of orders) askedOrders.add(order);
      if (orders.length > 0) requests.set(leader, orders);
    }
    return requests;
  }

  /** A fifth leader is too far ahead of the chain to answer. */
  private countHedges(isOverdue: boolean, nowMs: number): number {
    this.hedgeTimeMs = isOverdue ? (this.hedgeTimeMs ?? nowMs) : undefined;
    if (this.hedgeTimeMs === undefined) return 0;
    return nowMs < this.hedgeTimeMs + hedgeDelayMs ? 1 : 2;
  }

  /** A leader whose time is up comes last, because it goes on promising while its round is late. */
  private rankLeaders(nowMs: number): number[] {
    return [...this.endTimesMs]
      .filter(([leader]) => this.isReachable(leader) && this.getState(leader).retryTimeMs <= nowMs)
      .sort(([, leftMs], [, rightMs]) => Number(leftMs <= nowMs) - Number(rightMs <= nowMs))
      .map(([leader]) => leader);
  }

  private getState(leader: number): LeaderState<Order> {
    let state = this.leaders.get(leader);
    if (state === undefined) {
      this.leaders.set(leader, (state = { askedOrders: new WeakSet(), retryTimeMs: -Infinity, declineCount: 0 }));
    }
    return state;
  }
}
