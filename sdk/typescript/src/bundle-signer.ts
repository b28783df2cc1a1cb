// Gives submitted actions their stream positions and their expiry, and signs them as one bundle.
import { randomBytes } from "@noble/hashes/utils.js";

import { requiresPredecessorFlag } from "./action-slots.js";
import { getFirstAwaited } from "./action-stream.js";
import type { ActionStream, StreamPosition } from "./action-stream.js";
import { joinBytes } from "#platform";
import { maxExpiryBlocks } from "./chain-head.js";
import { encode } from "./codec.js";
import { formatOrderId, saltSize, signBundle, slotSize } from "./crypto/bundle.js";
import { Prover } from "./crypto/proof.js";
import { SentBundle } from "./sent-bundle.js";
import type { Order } from "./order.js";
import { BundleHeader } from "./schema/trading.js";
import type { Session } from "./session.js";
import type { EncodedBatch } from "./submission.js";
import type { LinkContext } from "./validator-link.js";

/** One call of the trader. */
export interface Submission {
  readonly batch: EncodedBatch;
  /** One for each action of `batch`. */
  readonly orders: readonly Order[];
  readonly requiresPredecessor: boolean;
  readonly expiryBlocks: number;
  /** By `getElapsedTimeMs`. */
  readonly deadlineMs: number;
}

const noStream: StreamPosition = { id: 0n, sequence: 0, awaitedCount: 0, requiresPredecessor: false };

export class BundleSigner {
  private prover: Prover | undefined;
  /** The last action that was signed. It executes above `height`. */
  private predecessor: { readonly order: Order; readonly height: bigint } | undefined;

  constructor(
    private readonly context: LinkContext,
    private readonly session: Session,
    private readonly stream: ActionStream,
  ) {}

  /** Whether an action that requires the last one must wait for its outcome, because the chain may forget the stream. */
  isPredecessorOverdue(): boolean {
    const { predecessor } = this;
    if (predecessor === undefined || predecessor.order.isFinal) return false;
    return this.session.head.height > predecessor.height + BigInt(maxExpiryBlocks / 2);
  }

  /** The first of `submissions` gives the bundle its kind and its expiry. */
  signSubmissions(submissions: readonly Submission[], nowMs: number): SentBundle {
    const { verifier, signer } = this.context;
    const [{ batch, expiryBlocks }] = submissions as [Submission];
    const isRegistration = batch.kind === "registration";
    const parts: Uint8Array[] = [];
    const placed = [];
    let firstPosition: StreamPosition | undefined;
    let slotIndex = 0;
    for (const { batch, orders, requiresPredecessor } of submissions) {
      for (const [index, { slots, isNamedCancel }] of batch.actions.entries()) {
        const position = isRegistration ? noStream : this.stream.takePosition(requiresPredecessor);
        firstPosition ??= position;
        if (position.requiresPredecessor) slots[0] = (slots[0] as number) | requiresPredecessorFlag;
        parts.push(slots);
        placed.push({ order: orders[index] as Order, sequence: position.sequence, isNamedCancel, slotIndex });
        slotIndex += slots.length / slotSize;
      }
    }
    const { head, link } = this.session;
    const { blockIntervalMs, proofIterationCount } = verifier.genesis;
    const { height, timeMs } = head.computeExpiry(expiryBlocks, blockIntervalMs, nowMs, link?.minRoundTripMs);
    const mayWait = !isRegistration && placed.some(({ isNamedCancel }) => !isNamedCancel);
    let expiryHeight = mayWait ? this.stream.raiseExpiryHeight(height) : height;
    if (firstPosition?.requiresPredecessor === true && this.predecessor?.order.isFinal === false) {
      // In a later block the chain may have forgotten the stream.
      const lastHeight = this.predecessor.height + 1n + BigInt(maxExpiryBlocks);
      if (expiryHeight > lastHeight) expiryHeight = lastHeight;
    }
    this.predecessor = { order: placed.at(-1)?.order as Order, height: head.height };
    const { id, sequence, awaitedCount } = firstPosition ?? noStream;
    const header = encode(BundleHeader, {
      account: isRegistration ? new Uint8Array(signer.accountId.length) : signer.accountId,
      expiry: { height: expiryHeight, timeMs },
      streamId: id,
      firstSequence: BigInt(sequence),
      awaitedCount,
      isAtomic: batch.kind === "atomic",
      reserved: 0,
    });
    this.prover ??= new Prover(proofIterationCount);
    const content = { header, salt: randomBytes(saltSize), slots: joinBytes(...parts) };
    const plain = signBundle(verifier.chainId, signer.key, this.prover, content);
    for (const { order, slotIndex } of placed) order.id = formatOrderId(plain, slotIndex);
    return new SentBundle(plain, placed, expiryHeight, getFirstAwaited(firstPosition ?? noStream));
  }
}
