// Generates one trader's actions from a seed. Prices and sizes are in ticks and lots.
import { createHash } from "node:crypto";

export class Random {
  #drawCount = 0;

  constructor(seed) {
    this.seed = seed;
  }

  drawBelow(limit) {
    return createHash("sha256").update(`${this.seed}/${this.#drawCount++}`).digest().readUInt32LE() % limit;
  }

  drawElement(elements) {
    return elements[this.drawBelow(elements.length)];
  }

  removeElement(elements) {
    return elements.splice(this.drawBelow(elements.length), 1)[0];
  }
}

const weights = { limit: 44, market: 8, trigger: 8, cancel: 18, amend: 14, cancelAll: 3, deadMan: 3, withdraw: 2 };
const kinds = Object.entries(weights).flatMap(([kind, weight]) => Array(weight).fill(kind));
// Cancels and amendments name recent orders, so many of those are still in flight.
const recentOrderCount = 12;

export class Workload {
  #orderCount = 0;
  // An order gets at most one cancel and one amendment, so each event on the chain has one possible cause.
  #candidates = { cancel: [], amend: [] };

  constructor(seed) {
    this.random = new Random(seed);
  }

  /** `variant` lets a driver choose among the ways to send the action. */
  generateAction(markets) {
    const { random } = this;
    const kind = random.drawElement(kinds);
    const action = { kind, market: random.drawBelow(markets.length), variant: random.drawBelow(8) };
    if (kind === "cancelAll") return { ...action, scope: random.drawElement(["resting", "triggers"]) };
    // A fired switch refuses orders for 40 blocks, so the other market has none.
    if (kind === "deadMan") return { ...action, market: 1, timeoutMs: random.drawElement([0, 0, 100, 400]) };
    if (kind === "withdraw") return { ...action, amount: BigInt(20_000_000 + random.drawBelow(1_000_000)) };
    if (this.#candidates[kind]?.length > 0) {
      const order = random.removeElement(this.#candidates[kind]);
      if (kind === "cancel") return { ...action, market: order.market, order };
      const totalSize = order.size + BigInt(random.drawBelow(3));
      return { ...action, market: order.market, order, price: order.price + 1n, totalSize };
    }
    return { ...action, kind: "place", order: this.#generateOrder(kind, action.market, markets[action.market]) };
  }

  #generateOrder(kind, market, { oraclePrice, parameters }) {
    const { random } = this;
    const minSize = (2n * parameters.minNotional) / (oraclePrice * parameters.tickLotValue) + 1n;
    const side = random.drawElement(["buy", "sell"]);
    const distance = (oraclePrice * BigInt(random.drawBelow(12) - 2)) / 10_000n;
    const price = side === "buy" ? oraclePrice - distance : oraclePrice + distance;
    const size = minSize * BigInt(1 + random.drawBelow(5));
    const order = { number: ++this.#orderCount, market, side, size, type: "market", price: 0n, timeInForce: "ioc" };
    if (kind === "trigger") {
      Object.assign(order, { trigger: "stop", triggerPrice: 2n * oraclePrice - price });
    } else if (kind !== "market") {
      Object.assign(order, { type: "limit", price, timeInForce: random.drawElement(["gtc", "gtc", "post_only"]) });
      this.#candidates.amend = [...this.#candidates.amend, order].slice(-recentOrderCount);
    }
    this.#candidates.cancel = [...this.#candidates.cancel, order].slice(-recentOrderCount);
    return order;
  }
}
