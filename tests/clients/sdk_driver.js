// Sends a workload through the TypeScript SDK, and records every answer, update and read.
import { setImmediate } from "node:timers/promises";

import { Trader } from "@tuvalo/sdk";

export const withdrawalDestination = new Uint8Array(32).fill(7, 12);
const timeoutMs = 120_000;

export class SdkDriver {
  updates = [];
  snapshots = [];
  #startCount = 0;
  #cancelledOrders = new Set();

  constructor(log, nodes, signer, promisePath) {
    const seeds = nodes.validators.map((validator) => validator.client_address);
    this.log = log;
    this.options = { chainId: nodes.chain_id, seeds, signer, promisePath, timeoutMs };
  }

  /** Also replaces a running trader, as a program does after a crash. */
  async connect() {
    this.trader?.close();
    this.trader = new Trader({ ...this.options, resumeAfter: this.trader?.getStatus().deliveredHeight });
    ++this.#startCount;
    this.trader.on("update", (update) => this.updates.push(update));
    await this.trader.connect();
    return this;
  }

  async sendAction(action) {
    if (action.kind === "cancel") this.#cancelledOrders.add(action.order);
    const orderId = action.order && BigInt(action.order.number);
    const entry = this.log.addAction(action, { orderId, stream: `sdk-${this.#startCount}` });
    const handle = this.#submitAction(entry);
    entry.isPreconfirmed = (await handle.waitForPreconfirmation(timeoutMs)).state === "preconfirmed";
    const final = await handle.waitUntilFinal(timeoutMs);
    Object.assign(entry, { id: handle.id, final, answer: final.state === "unknown" ? "unknown" : "no_effect" });
    if (final.state === "saved") {
      entry.height = entry.maxHeight = Number(final.height);
      if (final.refusal === undefined) entry.answer = "executed";
      if (final.refusal === "duplicate_client_order_id") entry.answer = "duplicate";
    }
    if (entry.answer === "unknown" && action.kind === "place" && !this.#cancelledOrders.has(action.order)) {
      await this.sendAction(action);
    }
  }

  async recordSnapshot() {
    const { trader } = this;
    try {
      this.snapshots.push(await trader.readAccount());
    } catch (error) {
      if (trader === this.trader) throw error;
    }
  }

  /** Returns once `updates` holds every update so far, which the outcome of one more action proves. */
  async waitForAllUpdates() {
    const cancelUnusedId = () => this.trader.cancelOrder({ clientOrderId: 0n, market: 0 }, 40);
    while ((await cancelUnusedId().waitUntilFinal(timeoutMs)).state !== "saved");
    await setImmediate();
  }

  #submitAction({ kind, market, order, orderId: clientOrderId, price, totalSize, scope, timeoutMs, amount }) {
    const { trader } = this;
    if (kind === "place") {
      const request = { ...order, clientOrderId };
      delete request.number;
      return trader.placeOrder(request);
    }
    if (kind === "cancel") return trader.cancelOrder({ clientOrderId, market });
    if (kind === "amend") return trader.amendOrder({ clientOrderId, market, price, totalSize });
    if (kind === "cancelAll") return trader.submitOperation({ kind, market, scope });
    if (kind === "deadMan")
      return trader.submitOperation({ kind: "setDeadManSwitch", market, timeoutMs, scope: "all" });
    return trader.submitOperation({ kind, amount, destination: withdrawalDestination });
  }
}
