// Holds submitted actions until they can be sent, and then signs them in order. An action gets its expiry when it is
// signed, so the end of a long burst is as fresh as its start.
import { concatBytes, randomBytes } from "@noble/hashes/utils.js";

import { encode } from "./codec.js";
import { commitAction, saltSize } from "./crypto/envelope.js";
import { toError } from "./errors.js";
import type { SignedOrder } from "./order-tracker.js";
import type { Order } from "./order.js";
import { Expiry } from "./schema/trading.js";
import type { Session } from "./session.js";
import type { SigningPool } from "./signing-pool.js";
import type { LinkContext } from "./validator-link.js";

export interface QueuedOrder {
  readonly order: Order;
  readonly body: Uint8Array;
  readonly expiryBlocks: number;
  readonly deadlineMs: number;
}

export class SigningQueue {
  private readonly queued: QueuedOrder[] = [];
  private readonly signingSlices = new Set<QueuedOrder[]>();
  private lastDelivery = Promise.resolve();
  private isScheduled = false;

  constructor(
    private readonly context: LinkContext,
    private readonly session: Session,
    private readonly pool: SigningPool,
    private readonly onSigned: (orders: SignedOrder[]) => void,
  ) {}

  get length(): number {
    return this.queued.length;
  }

  addOrder(order: QueuedOrder): void {
    this.queued.push(order);
    this.scheduleSigning();
  }

  scheduleSigning(): void {
    if (this.isScheduled || this.queued.length === 0) return;
    this.isScheduled = true;
    setImmediate(() => {
      this.isScheduled = false;
      this.discardOverdueOrders();
      while (this.queued.length > 0 && this.session.canSign && this.pool.hasCapacity) {
        this.startSlice(this.queued.splice(0, this.pool.sliceSize));
      }
    });
  }

  discardOrders(reason: string): void {
    for (const slice of [...this.signingSlices, this.queued.splice(0)]) this.discardSlice(slice, reason);
  }

  private discardOverdueOrders(): void {
    const nowMs = performance.now();
    const firstTimelyIndex = this.queued.findIndex(({ deadlineMs }) => deadlineMs > nowMs);
    const overdue = this.queued.splice(0, firstTimelyIndex < 0 ? Infinity : firstTimelyIndex);
    this.discardSlice(overdue, "the order could not be signed and sent within queueTimeoutMs");
  }

  private discardSlice(slice: QueuedOrder[], reason: string): void {
    this.signingSlices.delete(slice);
    for (const { order } of slice.splice(0)) order.setFinal({ state: "not_sent", reason });
  }

  private startSlice(slice: QueuedOrder[]): void {
    this.signingSlices.add(slice);
    // Threads finish in any order, but orders must be sent in the order submitted.
    this.lastDelivery = Promise.all([this.signSlice(slice), this.lastDelivery]).then(([orders]) => {
      if (this.signingSlices.delete(slice)) this.onSigned(orders);
      this.scheduleSigning();
    });
  }

  private async signSlice(slice: QueuedOrder[]): Promise<SignedOrder[]> {
    const { verifier, signer } = this.context;
    const nowMs = performance.now();
    const salts = randomBytes(saltSize * slice.length);
    const unsigned = slice.map(({ order, body, expiryBlocks }, index) => {
      const expiry = this.session.head.computeExpiry(expiryBlocks, verifier.genesis.blockIntervalMs, nowMs);
      const salt = salts.subarray(saltSize * index, saltSize * (index + 1));
      const action = commitAction(
        verifier.chainId,
        signer.key.publicKey,
        concatBytes(encode(Expiry, expiry), body),
        salt,
      );
      return { order, action, expiryHeight: expiry.height };
    });
    try {
      const signatures = await this.pool.signDigests(unsigned.map(({ action }) => action.commitment));
      return unsigned.map((entry, index) => ({
        ...entry,
        action: { ...entry.action, signature: signatures[index] as Uint8Array },
      }));
    } catch (error) {
      this.discardSlice(slice, `signing failed: ${toError(error).message}`);
      return [];
    }
  }
}
