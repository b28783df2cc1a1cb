// Runs the SDK for one account, and keeps its record current. No signed action leaves before its id is on disk, so
// after any reload the chain's updates tell what became of it.
import { createWebSocketTransport, TimeoutError, Trader } from "@tuvalo/sdk";
import type { AccountSnapshot, OpenTransport, Operation, OrderHandle, Signer, TraderKeys } from "@tuvalo/sdk";

import { getErrorMessage } from "../common/format.js";
import * as records from "./account_record.js";
import type { AccountRecord, ActionRecord } from "./account_record.js";
import type { Config } from "./config.js";
import type { Market, OrderTerms } from "./figures.js";
import type { RecordStore } from "./record_store.js";

/** The most that the chain allows, which bounds every action's life. */
const maxExpiryBlocks = 40n;
/** Leaves time for the write to disk. */
const expiryBlocks = 30;
const noticeDelayMs = 3000;
const tickIntervalMs = 250;
const saveIntervalMs = 5000;
const registrationIntervalMs = 5000;
const reconnectDelayMs = 1000;
const maxFailureCount = 8;

export type PageOperation = Exclude<Operation, { kind: "placeOrder" }> | ({ kind: "placeOrder" } & OrderTerms);

/** One click. `action` is set once it is signed, and `failure` if it never will be. */
export interface Submission {
  readonly operation: PageOperation;
  readonly description: string;
  readonly handle: OrderHandle;
  readonly startTimeMs: number;
  action?: ActionRecord;
  failure?: string;
}

export const isResolved = ({ action, failure }: Submission): boolean =>
  action?.outcome !== undefined || failure !== undefined;

export class AccountSession {
  markets: readonly Market[] = [];
  snapshot: AccountSnapshot | undefined;
  /** Of the newest update that changed the balance. */
  settlementHeight = 0n;
  /** The last failure of each kind since the page was live, so that a dead validator does not hide what others say. */
  readonly failures = new Map<string, string>();
  trader: Trader | undefined;
  /** The highest verified height, while it is below the record's `resumeHeight` and so prevents a login. */
  heightBelowRecord: bigint | undefined;
  /** Those of this tab that have no outcome yet. */
  readonly submissions = new Set<Submission>();
  onChange = (): void => {};
  onUpdate = (): void => {};
  private isConnected = false;
  private nextRegistrationTimeMs = 0;
  private nextSaveTimeMs = 0;
  private lastClientOrderId = 0n;
  /** Frames wait for it. */
  private pendingWrite: Promise<void> | undefined;

  constructor(
    readonly config: Config,
    readonly keys: TraderKeys | Signer,
    readonly store: RecordStore,
  ) {
    records.resumeRecord(this.record);
    this.record.isRegistered ||= !("viewerKey" in keys);
    store.onRelease = () => this.closeTrader("The account is open in another tab.");
  }

  get record(): AccountRecord {
    return this.store.record;
  }

  get isLive(): boolean {
    return this.isConnected && this.trader?.getStatus().state === "live";
  }

  /** Returns once another tab has taken the account. */
  async run(): Promise<void> {
    const timer = setInterval(() => this.handleTick(), tickIntervalMs);
    const openTransport = this.delayFrames(createWebSocketTransport({ relayUrls: this.config.relayUrls }));
    while (!this.store.isReleased) {
      await this.runTrader(this.createTrader(openTransport));
      await new Promise((resolve) => setTimeout(resolve, reconnectDelayMs));
    }
    clearInterval(timer);
  }

  /** Ascending, as the chain prefers, and distinct between devices. */
  allocateClientOrderId(): bigint {
    const timeId = BigInt(Date.now()) * 1000n + BigInt(Math.floor(Math.random() * 1000));
    return (this.lastClientOrderId = timeId > this.lastClientOrderId ? timeId : this.lastClientOrderId + 1n);
  }

  /** Throws if it sends nothing. */
  submitOperation(operation: PageOperation, description: string): Submission {
    if (this.trader === undefined || !this.isLive) throw new Error("The page is not connected to a live chain.");
    this.advanceRecord(); // A first connection has no resumeHeight yet.
    const [handle] = this.trader.submitBatch([operation], expiryBlocks);
    const submission: Submission = { operation, description, handle, startTimeMs: performance.now() };
    this.submissions.add(submission);
    void this.followSubmission(submission);
    return submission;
  }

  async readSnapshot(): Promise<void> {
    if (this.trader === undefined || !this.isConnected) return;
    const { isRegistered } = this.record;
    this.snapshot = await this.trader.readAccount().catch((error: unknown) => {
      if (isRegistered) throw error;
      return this.snapshot;
    });
    this.onChange();
  }

  /** Call it after a change of the record that may be lost, since the chain's updates would repeat it. */
  publishChange(): void {
    this.advanceRecord();
    this.store.saveRecord().catch(() => {});
    this.onChange();
  }

  /** Only the trader can tell a wrong record from validators that are behind, so the page never calls it unasked. */
  resumeFromChainHeight(): void {
    if (this.heightBelowRecord === undefined) return;
    this.heightBelowRecord = undefined;
    this.closeTrader("The page connects again.");
    records.skipMissedUpdates(this.record);
    this.record.checkpoint = undefined;
    this.publishChange();
  }

  private createTrader(openTransport: OpenTransport): Trader {
    const { chainId, seeds } = this.config;
    const { resumeHeight: resumeAfter, checkpoint } = this.record;
    const options = { chainId, seeds, signer: this.keys, openTransport, promisePath: "light", resumeAfter } as const;
    try {
      return new Trader({ ...options, checkpoint });
    } catch {
      // The checkpoint starts above `resumeAfter`, or is of another release.
      return new Trader(options);
    }
  }

  private async runTrader(trader: Trader): Promise<void> {
    this.trader = trader;
    const closed = new Promise((resolve) => trader.on("status", ({ state }) => state === "closed" && resolve(state)));
    trader.on("validatorFailure", ({ message }) => {
      this.addFailure(message);
      const { height } = trader.getStatus();
      if (height > 0n) this.heightBelowRecord = height < (this.record.resumeHeight ?? 0n) ? height : undefined;
    });
    trader.on("markets", ({ markets }) => {
      this.markets = markets;
      this.onChange();
    });
    trader.on("update", (update) => {
      records.applyUpdate(this.record, update, Date.now());
      this.record.resumeHeight = update.height;
      if (update.stealthAddresses.length > 0) this.settlementHeight = update.height;
      this.publishChange();
      this.onUpdate();
    });
    try {
      trader.subscribeToMarkets();
      await trader.connect();
      this.isConnected = true;
      this.heightBelowRecord = undefined;
      await closed;
      this.isConnected = false;
      // A closed trader's methods throw its reason.
      await trader.readMarkets();
    } catch (error) {
      if (error instanceof TimeoutError) return;
      this.addFailure(getErrorMessage(error));
      if (!trader.hasMissedUpdates) return;
      this.record.hasSkipNotice ||= this.record.resumeHeight !== undefined;
      records.skipMissedUpdates(this.record);
    }
  }

  private addFailure(message: string): void {
    this.failures.set(message.replace(/^\S+:\d+: |\d/g, ""), message);
    if (this.failures.size > maxFailureCount) this.failures.delete([...this.failures.keys()][0]);
  }

  private closeTrader(reason: string): void {
    this.trader?.close(reason);
  }

  private advanceRecord(): void {
    if (this.trader !== undefined && this.isConnected)
      records.advanceRecord(this.record, this.trader.getStatus().deliveredHeight);
    records.trimRecord(this.record);
  }

  private handleTick(): void {
    const nowMs = performance.now();
    for (const submission of this.submissions) {
      const { action, startTimeMs } = submission;
      if (isResolved(submission)) this.submissions.delete(submission);
      else if (action !== undefined && nowMs - startTimeMs > noticeDelayMs) action.hasNotice = true;
    }
    if (this.isLive) this.failures.clear();
    if (this.isLive && !this.record.isRegistered && nowMs >= this.nextRegistrationTimeMs) void this.registerAccount();
    if (this.isLive && nowMs >= this.nextSaveTimeMs) {
      this.nextSaveTimeMs = nowMs + saveIntervalMs;
      this.record.checkpoint = this.trader?.getCheckpoint();
      this.publishChange();
      return;
    }
    this.advanceRecord();
    this.onChange();
  }

  /** A chain with many empty accounts refuses it until a deposit has arrived. A repeat has no effect. */
  private async registerAccount(): Promise<void> {
    this.nextRegistrationTimeMs = Infinity;
    const handle = this.trader?.registerAccount(this.keys as TraderKeys, expiryBlocks);
    const result = await handle?.waitUntilFinal().catch(() => undefined);
    this.nextRegistrationTimeMs = performance.now() + registrationIntervalMs;
    if (result?.state !== "saved" || (result.refusal ?? "already_registered") !== "already_registered") return;
    this.record.isRegistered = true;
    this.publishChange();
    this.onUpdate();
  }

  private async followSubmission(submission: Submission): Promise<void> {
    const { handle, startTimeMs } = submission;
    const answer = await handle.waitForPreconfirmation(Infinity);
    const order = submission.action && records.findPlacedOrder(this.record, submission.action);
    if (order?.state === "sent" && answer.state === "preconfirmed") {
      [order.state, order.preconfirmationMs] = ["preconfirmed", performance.now() - startTimeMs];
      this.onChange();
    }
    const result = await handle.waitUntilFinal(Infinity);
    if (order && result.state === "saved") order.savedMs = performance.now() - startTimeMs;
    if (submission.action === undefined) submission.failure = "The page lost its connection first.";
    else if (result.state === "dropped") records.resolveAction(this.record, submission.action, result);
    else if (result.state === "saved")
      records.resolveAction(this.record, submission.action, { state: "saved", refusal: result.refusal });
    this.publishChange();
  }

  /** Adds the actions that the SDK has just signed to the record. Returns whether there were any. */
  private recordSignedActions(): boolean {
    const signed = [...this.submissions].filter(({ handle, action, failure }) => handle.id && !action && !failure);
    for (const submission of signed) {
      const { operation, description, handle } = submission;
      submission.action = {
        id: handle.id as string,
        description,
        kind: operation.kind,
        market: "market" in operation ? operation.market : undefined,
        clientOrderId: "clientOrderId" in operation ? operation.clientOrderId : undefined,
        lastHeight: (this.trader as Trader).getStatus().height + maxExpiryBlocks,
        hasNotice: false,
      };
      this.record.actions.push(submission.action);
      if (operation.kind === "placeOrder") records.addOrder(this.record, operation, Date.now());
    }
    return signed.length > 0;
  }

  /** Holds every frame, in order, while a signed action is not on disk. */
  private delayFrames(openTransport: OpenTransport): OpenTransport {
    return async (options) => {
      const transport = await openTransport(options);
      const sendFrame = (frame: Uint8Array) => {
        if (this.recordSignedActions()) this.holdFrames(() => this.store.saveRecord());
        if (this.pendingWrite === undefined) {
          transport.sendFrame(frame);
          return;
        }
        this.holdFrames(() => options.signal.aborted || transport.sendFrame(frame));
      };
      return { channelBinding: transport.channelBinding, sendFrame };
    };
  }

  /** If `step` fails, the trader closes, and the held frames never leave. */
  private holdFrames(step: () => unknown): void {
    const write: Promise<void> = (this.pendingWrite ?? Promise.resolve())
      .then(step)
      .catch((error: unknown) => this.closeTrader(`The browser could not store it: ${getErrorMessage(error)}`))
      .then(() => {
        if (this.pendingWrite === write) this.pendingWrite = undefined;
      });
    this.pendingWrite = write;
  }
}
