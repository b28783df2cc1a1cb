// The SDK's interface for one account. Everything that it reports is verified from the chain id.
import { EventEmitter, sleep } from "#platform";
import { openDefaultTransport } from "#transport";

import { AccountClient } from "./account-client.js";
import {
  anyBytes,
  anyFunction,
  anyObject,
  anyString,
  arrayOf,
  checked,
  createArgumentCheck,
  integerIn,
  anyBoolean,
  milliseconds,
  objectOf,
  oneOf,
  optional,
  satisfying,
} from "./argument-checks.js";
import type { Check } from "./argument-checks.js";
import { CertificateRelay } from "./certificate-relay.js";
import { defaultExpiryBlocks, maxExpiryBlocks } from "./chain-head.js";
import { ChainVerifier } from "./chain-verifier.js";
import type { Signer, TraderKeys } from "./crypto/keys.js";
import { SigningKey } from "./crypto/schnorr.js";
import { StealthChannel } from "./crypto/stealth.js";
import { getElapsedTimeMs } from "./elapsed-time.js";
import { CatchingUpError, TimeoutError, toError } from "./errors.js";
import * as keyChecks from "./key-checks.js";
import { LoginSigner } from "./login-signer.js";
import { promisePaths } from "./order-sender.js";
import type { PromisePath } from "./order-sender.js";
import { Order } from "./order.js";
import type { OrderHandle } from "./order.js";
import type { Genesis } from "./schema/chain.js";
import type { AccountSnapshot, AccountUpdate, MarketsSnapshot, PlaceOrder } from "./schema/trading.js";
import { SnapshotRead } from "./snapshot-read.js";
import type { ReadContext, ReadSubject } from "./snapshot-read.js";
import {
  encodeBatch,
  encodeRegistration,
  encodeSingleOperation,
  makeCancellation,
  makePlacement,
} from "./submission.js";
import type { Amendment, BatchOperation, EncodedBatch, Operation, OrderRequest } from "./submission.js";
import { parseAddress } from "./transport.js";
import type { OpenTransport } from "./transport.js";
import type { LinkContext, ValidatorLink } from "./validator-link.js";

export interface TraderOptions {
  /** 64 hexadecimal digits. It is all that the client trusts. */
  readonly chainId: string;
  /** Client addresses (`host:port`) of any validators. The others are learned from the chain. */
  readonly seeds: readonly string[];
  readonly signer: Signer;
  /** Tried first. By default the choice is random, which spreads clients over the validators. */
  readonly preferredValidator?: number;
  /**
   * `direct` asks the next leaders for pre-confirmations, over a connection to every validator. `light` has its one
   * validator ask. `automatic`, the default, is direct while the trader sends 20 orders a second or more.
   */
  readonly promisePath?: PromisePath;
  /** Updates above this height are delivered. By default, those from the time of connecting. */
  readonly resumeAfter?: bigint;
  /**
   * From `getCheckpoint` in an earlier run. It skips the epochs before it, so that connecting does not grow with the chain's
   * age. Its first validator set is trusted, so store it where only the program can write.
   */
  readonly checkpoint?: Uint8Array;
  /** How long an action may wait to be signed before it ends as `not_sent`. The default is 10,000. */
  readonly queueTimeoutMs?: number;
  /** How long `connect` and each read may take. The default is 10,000. */
  readonly timeoutMs?: number;
  /** The default is TLS in Node.js, and a WebSocket to each validator in a browser. See `createWebSocketTransport`. */
  readonly openTransport?: OpenTransport;
}

export interface TraderStatus {
  readonly state: "connecting" | "live" | "stalled" | "closed";
  /** The highest verified result, and an upper bound on the time since its block became final. */
  readonly height: bigint;
  readonly ageMs: number;
  readonly epoch: number;
  readonly validator: number | undefined;
  /** The path that an order would take now. */
  readonly promisePath: "direct" | "light";
  /** Every update up to it has been emitted. Store it and pass it as `resumeAfter` to miss no update across a restart. */
  readonly deliveredHeight: bigint;
}

export interface TraderEvents {
  /** Each of the account's updates, once and in order. */
  update: [update: AccountUpdate];
  /** After `subscribeToMarkets`: the markets, and each change of a mark, a funding rate or a parameter, up to 10 a second. */
  markets: [snapshot: MarketsSnapshot];
  /** The state changed. */
  status: [status: TraderStatus];
  /** A validator failed, timed out or sent a forgery. The client has already left it. */
  validatorFailure: [cause: Error, validator: number | undefined];
}

/** A number in its place stands for `expiryBlocks`. */
export interface SubmitOptions {
  /** From 1 to 40, counted from signing. The default is 8. */
  readonly expiryBlocks?: number;
  /** The chain refuses the action as `predecessor_failed` unless this trader's previous one took effect. */
  readonly requiresPredecessor?: boolean;
}

export interface BatchOptions extends SubmitOptions {
  /** The operations are `cancelOrder`s and then post-only orders, which are placed only if every operation succeeds. */
  readonly isAtomic?: boolean;
}

const defaultTimeoutMs = 10_000;
const maxPendingOrderCount = 200_000;
const firstTransferTimeoutMs = 4000;
const maxReadExtensionMs = 300_000;
const pollIntervalMs = 5;
const staleReadDelayMs = 20;

const checkTraderOptions = createArgumentCheck("new Trader", {
  options: objectOf<TraderOptions>({
    chainId: anyString,
    seeds: arrayOf(anyString),
    signer: keyChecks.signer,
    preferredValidator: optional(integerIn(0, 2 ** 16 - 1)),
    promisePath: optional(oneOf(promisePaths)),
    resumeAfter: optional(satisfying("a bigint from 0", (value) => typeof value === "bigint" && value >= 0n)),
    checkpoint: optional(anyBytes),
    queueTimeoutMs: optional(milliseconds),
    timeoutMs: optional(milliseconds),
    openTransport: optional(anyFunction),
  }),
});
// The last three are those of every EventEmitter.
const checkEventName = oneOf([
  "update",
  "markets",
  "status",
  "validatorFailure",
  "error",
  "newListener",
  "removeListener",
]);
const checkExpiryBlocks = optional(integerIn(1, maxExpiryBlocks));
const submitFields = { expiryBlocks: checkExpiryBlocks, requiresPredecessor: optional(anyBoolean) };
const orExpiryBlocks =
  (checkFields: Check): Check =>
  (value, path) =>
    typeof value === "object" ? checkFields(value, path) : checkExpiryBlocks(value, `${path}.expiryBlocks`);
const checkSubmitOptions = orExpiryBlocks(objectOf<SubmitOptions>(submitFields));
const checkBatchOptions = orExpiryBlocks(objectOf<BatchOptions>({ ...submitFields, isAtomic: optional(anyBoolean) }));

/** The codec checks the other fields of an operation as it encodes them. */
function operationOf(kind: Operation["kind"]): Check {
  const checkKind = optional(oneOf([kind]));
  return (value, path) => {
    anyObject(value, path);
    checkKind((value as Partial<Operation>).kind, `${path}.kind`);
  };
}

function getMaxHeight(...heights: bigint[]): bigint {
  return heights.reduce((max, height) => (height > max ? height : max));
}

export class Trader extends EventEmitter<TraderEvents> {
  private readonly context: LinkContext;
  private readonly client: AccountClient;
  private readonly readContext: ReadContext;
  private closeReason: string | undefined;
  private connectedAtMs = Infinity;
  private lastFailure = "no validator has answered";
  /** It says more about a halted chain than the failures of unreachable validators that follow it. */
  private catchUpFailure: string | undefined;
  private reportedState: TraderStatus["state"] = "connecting";
  /** Verified and not yet emitted, in height order. */
  private readonly pendingUpdates: AccountUpdate[] = [];

  /** Creates a trader that is not connected, so that listeners can be added first. */
  constructor(private readonly options: TraderOptions) {
    super();
    checkTraderOptions([options]);
    (this as EventEmitter).on("newListener", (name) => typeof name === "symbol" || checkEventName(name, "the event"));
    if (options.seeds.length === 0) throw new Error("seeds must hold at least one validator's address");
    options.seeds.forEach(parseAddress);
    const { signer, openTransport = openDefaultTransport, promisePath = "automatic" } = options;
    const verifier = new ChainVerifier(options.chainId, options.checkpoint);
    if (options.resumeAfter !== undefined && options.resumeAfter < verifier.skippedHeight) {
      throw new RangeError(
        `resumeAfter is ${options.resumeAfter}, but the checkpoint starts at ${verifier.skippedHeight}; start without it`,
      );
    }
    this.context = {
      verifier,
      signer,
      openTransport,
      loginSigner: new LoginSigner(verifier, signer),
      transferTimeoutMs: firstTransferTimeoutMs,
    };
    // Listeners run in microtasks, where an exception of theirs cannot pass for a validator's fault.
    this.client = new AccountClient(this.context, options.resumeAfter, promisePath, {
      onUpdate: (update) => {
        this.pendingUpdates.push(update);
        queueMicrotask(() => this.emit("update", this.pendingUpdates.shift() as AccountUpdate));
      },
      onMarkets: (snapshot) => queueMicrotask(() => this.emit("markets", snapshot)),
      onFailure: this.reportFailure,
      onFatalError: (reason) => this.close(reason),
      onTick: () => this.reportState(),
    });
    const { session, witnesses } = this.client;
    this.readContext = {
      verifier,
      account: signer.accountId,
      session,
      witnesses,
      relay: new CertificateRelay(this.context.verifier),
      lastProver: undefined,
      lastReadHeight: 0n,
      lastAccountHeight: 0n,
      firstReadHeight: undefined,
      onForgery: this.reportFailure,
      getUpdateHeight: () => this.client.getUpdateHeight(),
    };
  }

  /** Call it once. Resolves when the account is logged in. If it rejects, the trader is closed. */
  @checked({})
  async connect(): Promise<this> {
    try {
      if (this.closeReason === undefined)
        void this.client.session.run(this.options.seeds, this.options.preferredValidator);
      const { verifier } = this.context;
      const startTimeMs = performance.now();
      let previousEpoch = 0;
      let extensionMs = 0;
      // Past epochs come in pages and restart the timeout. New ones come singly and without end, so they must not.
      const updateExtensionMs = () => {
        if (verifier.latestEpoch > previousEpoch + 1) extensionMs = performance.now() - startTimeMs;
        previousEpoch = verifier.latestEpoch;
        return extensionMs;
      };
      await this.useLink("connecting", () => Promise.resolve(), updateExtensionMs);
      this.connectedAtMs = performance.now();
      return this;
    } catch (error) {
      this.close(toError(error).message);
      throw error;
    }
  }

  /** Ends unresolved orders as `unknown`. Resting orders stay in the book. */
  close(reason = "the trader was closed"): void {
    this.closeReason ??= reason;
    this.client.stop(this.closeReason);
    this.reportState();
  }

  /** Whether it has closed because validators no longer hold the updates after `resumeAfter`. */
  get hasMissedUpdates(): boolean {
    return this.client.hasMissedUpdates;
  }

  get genesis(): Genesis {
    return this.context.verifier.genesis;
  }

  /** For the option `checkpoint` of a later run. It requires that `connect` has resolved. */
  @checked({})
  getCheckpoint(): Uint8Array {
    return this.context.verifier.encodeCheckpoint();
  }

  @checked({})
  getStatus(): TraderStatus {
    const { head, link, validator, isStalled, isOutdated } = this.client.session;
    let state: TraderStatus["state"] = link === undefined ? "connecting" : "live";
    if (isStalled || isOutdated) state = "stalled";
    if (this.closeReason !== undefined) state = "closed";
    const [pendingUpdate] = this.pendingUpdates;
    return {
      state,
      height: head.height,
      ageMs: head.getAgeMs(performance.now()),
      epoch: this.context.verifier.latestEpoch,
      validator: link && validator?.index,
      promisePath: this.client.usesDirectPath() ? "direct" : "light",
      deliveredHeight: pendingUpdate === undefined ? this.client.tracker.deliveredHeight : pendingUpdate.height - 1n,
    };
  }

  /** Returns at once. Actions execute in the order submitted or not at all, except that a `cancelOrder` never waits. */
  @checked({ operation: anyObject, options: checkSubmitOptions })
  submitOperation(operation: Operation, options?: SubmitOptions | number): OrderHandle {
    return this.enqueueOperation(operation, options);
  }

  /**
   * Sends up to 128 operations in one bundle, which validators promise or refuse whole. Returns a handle for each. If it
   * throws, none is sent. `requiresPredecessor` applies to each operation.
   */
  @checked({ operations: arrayOf(anyObject), options: checkBatchOptions })
  submitBatch(operations: readonly BatchOperation[], options?: BatchOptions | number): OrderHandle[] {
    const isAtomic = typeof options === "object" && options.isAtomic === true;
    return [...this.enqueueBatch(encodeBatch(operations, isAtomic), options)];
  }

  /** The defaults are a `gtc` limit order, or for `type: "market"` an `ioc` within 5% of the mark. */
  @checked({ order: operationOf("placeOrder"), options: checkSubmitOptions })
  placeOrder(order: OrderRequest, options?: SubmitOptions | number): OrderHandle {
    return this.enqueueOperation(makePlacement(order), options);
  }

  /** Takes the two fields that name an order, or a whole order as it was placed or read. */
  @checked({ order: operationOf("cancelOrder"), options: checkSubmitOptions })
  cancelOrder(order: Pick<PlaceOrder, "clientOrderId" | "market">, options?: SubmitOptions | number): OrderHandle {
    return this.enqueueOperation(makeCancellation(order), options);
  }

  /** Changes a resting order's price or total size. A fill that comes first never makes the order exceed that size. */
  @checked({ amendment: operationOf("amendOrder"), options: checkSubmitOptions })
  amendOrder({ price, totalSize, ...order }: Amendment, options?: SubmitOptions | number): OrderHandle {
    return this.enqueueOperation({ ...order, price, totalSize, kind: "amendOrder" }, options);
  }

  /** Creates the account of `keys`, which must be this trader's signer. */
  @checked({ keys: keyChecks.traderKeys, expiryBlocks: checkExpiryBlocks })
  registerAccount({ key, viewerKey }: TraderKeys, expiryBlocks = defaultExpiryBlocks): OrderHandle {
    const { verifier, signer } = this.context;
    if (key !== signer.key) throw new Error("registerAccount needs the keys that were passed as signer");
    const epoch = this.client.session.keyEpoch;
    const { possessionProof } = new StealthChannel(
      verifier.chainId,
      epoch,
      verifier.getEpochKeys(epoch).stealthKey,
      viewerKey,
    );
    const keys = { spendKey: viewerKey.spendPublicKey, viewerKey: new SigningKey(viewerKey.secret).publicKey };
    return this.enqueueBatch(
      encodeRegistration({ kind: "register", ...keys, possessionProof }),
      expiryBlocks,
    )[0] as Order;
  }

  /**
   * One validator proves the account's newest heartbeat, which is of its latest update or later, and values it at marks
   * of the last 0.9 s.
   */
  @checked({})
  readAccount(): Promise<AccountSnapshot> {
    return this.readSnapshot("openOrders");
  }

  /** Like `readAccount`, without open orders, and so quick for an account of any size. */
  @checked({})
  readAccountSummary(): Promise<AccountSnapshot> {
    return this.readSnapshot("summary");
  }

  /** Like `readAccount`, with `usedIdRuns`. */
  @checked({})
  readAccountWithUsedIds(): Promise<AccountSnapshot> {
    return this.readSnapshot("usedIds");
  }

  /** One validator proves this answer. A market's id is its index. */
  @checked({})
  readMarkets(): Promise<MarketsSnapshot> {
    return this.readSnapshot("markets");
  }

  /** Starts the event `markets`. */
  @checked({})
  subscribeToMarkets(): void {
    this.client.subscribeToMarkets();
  }

  private enqueueOperation(operation: Operation, options: SubmitOptions | number | undefined): Order {
    return this.enqueueBatch(encodeSingleOperation(operation), options)[0] as Order;
  }

  private enqueueBatch(batch: EncodedBatch, options: SubmitOptions | number | undefined): readonly Order[] {
    const { expiryBlocks = defaultExpiryBlocks, requiresPredecessor = false } =
      typeof options === "object" ? options : { expiryBlocks: options };
    if (this.closeReason !== undefined) throw new Error(this.closeReason);
    if (requiresPredecessor && batch.actions.some(({ isNamedCancel }) => isNamedCancel)) {
      throw new RangeError(
        "a cancelOrder cannot take requiresPredecessor, because it executes first in its block; " +
          "send it once the previous action is saved",
      );
    }
    const { queue, tracker } = this.client;
    if (queue.length + tracker.unresolvedCount + batch.actions.length > maxPendingOrderCount) {
      throw new RangeError(`more than ${maxPendingOrderCount} orders would be unresolved, which is the limit`);
    }
    const orders = batch.actions.map(() => new Order(this.describeStatus));
    const deadlineMs = getElapsedTimeMs() + (this.options.queueTimeoutMs ?? defaultTimeoutMs);
    queue.addSubmission({ batch, orders, requiresPredecessor, expiryBlocks, deadlineMs });
    return orders;
  }

  private readSnapshot(subject: "markets"): Promise<MarketsSnapshot>;
  private readSnapshot(subject: Exclude<ReadSubject, "markets">): Promise<AccountSnapshot>;
  private async readSnapshot(subject: ReadSubject): Promise<AccountSnapshot | MarketsSnapshot> {
    const name = subject === "markets" ? subject : "account";
    const { session, tracker } = this.client;
    let read: SnapshotRead | undefined;
    const runRound = async (link?: ValidatorLink) => {
      if (!session.isSynchronized && (session.isHaltSuspected || this.isHaltAssumed(link))) {
        await this.client.progressChecker.surveyValidators();
        // Only a login at the head names the account's latest update.
        if (getMaxHeight(session.link?.height ?? 0n, session.linkLossHeight) < session.head.height)
          throw new Error(`no validator that took the login has reached height ${session.head.height}`);
      } else if (!session.isSynchronized) {
        if (link !== undefined) await this.retryWithNewStatus(link, "the validator has shown no new block");
        if (read === undefined) throw new Error(this.lastFailure);
      }
      const minHeight = getMaxHeight(session.head.height, tracker.deliveredHeight, this.readContext.lastReadHeight);
      read ??= new SnapshotRead(this.readContext, subject, minHeight);
      const answer = await read.runRound();
      if (answer !== undefined) return answer;
      if (read.isOverQuota) throw new Error("over_quota");
      throw new Error(`no validator proved an answer at height ${read.minHeight} or above; ${this.describeStatus()}`);
    };
    const getExtensionMs = () => Math.min(read?.transferMs ?? 0, maxReadExtensionMs);
    const result = await this.useLink(`reading the ${name}`, runRound, getExtensionMs, runRound);
    if ("reason" in result) throw new Error(`cannot read the ${name}: ${result.reason}`);
    return result.snapshot;
  }

  /** Too few validators may be left to show a halt. One is believed if no other has shown a new block for long. */
  private isHaltAssumed(link: ValidatorLink | undefined): boolean {
    const { stallHeight, head } = this.client.session;
    const delayMs = Math.min(this.options.timeoutMs ?? Infinity, defaultTimeoutMs) / 2;
    return (link?.isStalled ?? stallHeight === head.height) && performance.now() > this.connectedAtMs + delayMs;
  }

  /** Fails an attempt of `useLink`. */
  private async retryWithNewStatus(link: ValidatorLink, cause: string): Promise<never> {
    if (!link.awaitsStatus) link.sendMessage({ kind: "statusRequest", knownHeight: this.client.session.head.height });
    await sleep(staleReadDelayMs);
    throw new Error(cause);
  }

  /**
   * Calls `use` with the current link, and again after each failure, until `timeoutMs` has passed. A stall can leave the
   * session without a link for long, and `useInStall` then replaces `use`.
   */
  private async useLink<T>(
    activity: string,
    use: (link: ValidatorLink) => Promise<T>,
    getExtensionMs = () => 0,
    useInStall?: () => Promise<T>,
  ): Promise<T> {
    const timeoutMs = this.options.timeoutMs ?? defaultTimeoutMs;
    const deadlineMs = performance.now() + timeoutMs;
    let attemptFailure: string | undefined;
    while (performance.now() < deadlineMs + getExtensionMs()) {
      attemptFailure = undefined;
      if (this.closeReason !== undefined) throw new Error(this.closeReason);
      const { link } = this.client.session;
      try {
        if (link !== undefined) return await use(link);
        if (useInStall !== undefined && this.client.session.isStalled) return await useInStall();
      } catch (error) {
        attemptFailure = toError(error).message;
      }
      await sleep(pollIntervalMs);
    }
    const cause = attemptFailure ?? this.lastFailure;
    const isOmitted =
      this.catchUpFailure === undefined || this.catchUpFailure === cause || this.connectedAtMs < Infinity;
    const earlierCause = isOmitted ? "" : `; earlier: ${this.catchUpFailure}`;
    throw new TimeoutError(`${activity} took more than ${timeoutMs} ms: ${cause}${earlierCause}`);
  }

  private readonly reportFailure = (cause: Error, validator: number | undefined): void => {
    this.lastFailure = cause.message;
    if (cause.cause instanceof CatchingUpError) this.catchUpFailure = cause.message;
    queueMicrotask(() => this.emit("validatorFailure", cause, validator));
  };

  private readonly describeStatus = (): string => {
    const { state, height, ageMs } = this.getStatus();
    return `the client is ${state} at height ${height}, which is ${ageMs} ms old`;
  };

  private reportState(): void {
    const status = this.getStatus();
    if (status.state !== this.reportedState) queueMicrotask(() => this.emit("status", status));
    this.reportedState = status.state;
  }
}
