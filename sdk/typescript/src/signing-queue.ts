// Holds submitted actions until they can be sent, and then signs them in order. An action gets its expiry when it is
// signed, so the end of a long burst is as fresh as its start. Each turn of the event loop handles one slice, so
// replies are read and the chain's head stays current during a burst.
import { randomBytes } from "@noble/hashes/utils.js";

import type { ActionStream } from "./action-stream.js";
import { joinBytes } from "./bytes.js";
import { encode } from "./codec.js";
import { commitAction, saltSize } from "./crypto/envelope.js";
import { toError } from "./errors.js";
import type { SignedOrder } from "./order-tracker.js";
import type { Order } from "./order.js";
import { Expiry, StreamPosition } from "./schema/trading.js";
import type { Session } from "./session.js";
import type { SigningPool } from "./signing-pool.js";
import type { LinkContext } from "./validator-link.js";

export interface QueuedOrder {
  readonly order: Order;
  readonly body: Uint8Array;
  readonly kind: "register" | "namedCancel" | "ordered";
  readonly requiresPredecessor: boolean;
  readonly expiryBlocks: number;
  readonly deadlineMs: number;
}

interface Slice {
  readonly queued: QueuedOrder[];
  signed?: SignedOrder[];
}

function markNotSent(orders: QueuedOrder[], reason: string): void {
  for (const { order } of orders) order.setFinal({ state: "not_sent", reason });
}

export class SigningQueue {
  private readonly queued: QueuedOrder[] = [];
  /** Threads finish in any order, but slices leave in this one. */
  private readonly slices: Slice[] = [];
  /** No stream orders a registration before the next actions, so those wait here until it has ended. */
  private registration: Order | undefined;
  private isScheduled = false;

  constructor(
    private readonly context: LinkContext,
    private readonly session: Session,
    private readonly pool: SigningPool,
    private readonly stream: ActionStream,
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
    if (this.isScheduled || this.queued.length + this.slices.length === 0) return;
    this.isScheduled = true;
    setImmediate(() => {
      this.isScheduled = false;
      this.discardOverdueOrders();
      this.advanceSlices();
    });
  }

  discardOrders(reason: string): void {
    for (const { queued } of this.slices.splice(0)) markNotSent(queued.splice(0), reason);
    markNotSent(this.queued.splice(0), reason);
  }

  private discardOverdueOrders(): void {
    const nowMs = performance.now();
    const firstTimelyIndex = this.queued.findIndex(({ deadlineMs }) => deadlineMs > nowMs);
    const overdue = this.queued.splice(0, firstTimelyIndex < 0 ? Infinity : firstTimelyIndex);
    if (overdue.length > 0) this.stream.discardPosition();
    markNotSent(overdue, "the order could not be signed and sent within queueTimeoutMs");
  }

  private advanceSlices(): void {
    const signed = this.slices[0]?.signed;
    if (signed !== undefined) {
      this.slices.shift();
      this.onSigned(signed);
      this.scheduleSigning();
    }
    if (this.queued.length === 0 || !this.session.canSign || this.slices.length === this.pool.maxSliceCount) return;
    if (this.registration?.isFinal === false) return;
    const sliceSize = this.pool.getSliceSize(this.queued.length);
    const registrationIndex = this.queued.slice(0, sliceSize).findIndex(({ kind }) => kind === "register");
    this.registration = this.queued[registrationIndex]?.order;
    const slice: Slice = { queued: this.queued.splice(0, registrationIndex + 1 || sliceSize) };
    this.slices.push(slice);
    void this.signSlice(slice.queued).then((orders) => {
      slice.signed = orders;
      this.scheduleSigning();
    });
    this.scheduleSigning();
  }

  private async signSlice(slice: QueuedOrder[]): Promise<SignedOrder[]> {
    const { verifier, signer } = this.context;
    const nowMs = performance.now();
    const salts = randomBytes(saltSize * slice.length);
    const unsigned = slice.map(({ order, body, kind, requiresPredecessor, expiryBlocks }, index) => {
      const position = kind === "register" ? undefined : this.stream.takePosition(requiresPredecessor);
      const { height, timeMs } = this.session.head.computeExpiry(
        expiryBlocks,
        verifier.genesis.blockIntervalMs,
        nowMs,
        this.session.link?.minRoundTripMs,
      );
      const expiry = { height: kind === "ordered" ? this.stream.raiseExpiryHeight(height) : height, timeMs };
      const salt = salts.subarray(saltSize * index, saltSize * (index + 1));
      const action = commitAction(
        verifier.chainId,
        signer.key.publicKey,
        joinBytes(encode(Expiry, expiry), body, position ? encode(StreamPosition, position) : new Uint8Array()),
        salt,
      );
      return {
        order,
        action,
        expiryHeight: expiry.height,
        sequence: Number(position?.sequence ?? 0),
        isNamedCancel: kind === "namedCancel",
        witnessDigest: undefined,
        sealed: undefined,
        copyCount: 0,
      };
    });
    try {
      const signatures = await this.pool.signDigests(unsigned.map(({ action }) => action.commitment));
      return unsigned.map((entry, index) =>
        Object.assign(entry, { action: Object.assign(entry.action, { signature: signatures[index] as Uint8Array }) }),
      );
    } catch (error) {
      for (const { sequence } of unsigned) this.stream.stopWaitingFor(sequence);
      markNotSent(slice, `signing failed: ${toError(error).message}`);
      return [];
    }
  }
}
