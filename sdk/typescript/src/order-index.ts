// Finds the order that an outcome names. Outcomes nearly always come in their bundle's order, so this tries the
// successor of the last match first, and indexes the ids of a bundle's later orders only after a miss.
import type { SentBundle } from "./sent-bundle.js";

export interface OrderLocation {
  readonly bundle: SentBundle;
  readonly index: number;
}

export class OrderIndex {
  private readonly locations = new Map<string | undefined, OrderLocation>();
  /** Only their first orders are in `locations`. */
  private readonly unindexedBundles = new Set<SentBundle>();
  private lastMatch: OrderLocation | undefined;

  addBundle(bundle: SentBundle): void {
    this.locations.set(bundle.id, { bundle, index: 0 });
    this.unindexedBundles.add(bundle);
  }

  removeBundle(bundle: SentBundle): void {
    if (this.unindexedBundles.delete(bundle)) this.locations.delete(bundle.id);
    else for (const { order } of bundle.orders) this.locations.delete(order.id);
    if (this.lastMatch?.bundle === bundle) this.lastMatch = undefined;
  }

  findOrder(id: string): OrderLocation | undefined {
    const { bundle, index = 0 } = this.lastMatch ?? {};
    if (bundle?.orders[index + 1]?.order.id === id) return (this.lastMatch = { bundle, index: index + 1 });
    if (!this.locations.has(id)) this.indexBundles();
    return (this.lastMatch = this.locations.get(id));
  }

  private indexBundles(): void {
    for (const bundle of this.unindexedBundles)
      bundle.orders.forEach(({ order }, index) => this.locations.set(order.id, { bundle, index }));
    this.unindexedBundles.clear();
  }
}
