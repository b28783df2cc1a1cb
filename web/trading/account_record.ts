// All that this browser remembers of an account, and how verified updates change it. It does no I/O. The record is
// stored whole, so its `resumeHeight` always matches the updates that it has applied.
import type { AccountUpdate, Operation, RefusalReason, TradingEvent } from "@tuvalo/sdk";
import { bytesToHex } from "viem";
import type { Hex } from "viem";

import type { OrderTerms } from "./figures.js";
import type { CancelReason } from "./refusals.js";

export const maxRowCount = 200;

type Fill = Extract<TradingEvent, { kind: "fill" }>;
export type ForcedFillType = Exclude<Fill["type"], "maker" | "taker">;

export type ActionOutcome =
  | { readonly state: "saved"; readonly refusal: RefusalReason | undefined }
  /** It had no effect, and never will. */
  | { readonly state: "dropped" }
  /** No validator still holds the updates that would tell. */
  | { readonly state: "unknown" };

export interface ActionRecord {
  /** The commitment that the chain's outcome names. */
  readonly id: string;
  readonly description: string;
  readonly kind: Operation["kind"];
  readonly market?: number;
  /** Of the order that it places or cancels. */
  readonly clientOrderId?: bigint;
  /** No block above it can execute the action. */
  readonly lastHeight: bigint;
  outcome?: ActionOutcome;
  /** The trader may have missed its outcome, so a notice stays until it is dismissed. */
  hasNotice: boolean;
}

export interface OrderRecord {
  terms: OrderTerms;
  readonly timeMs: number;
  state: "sent" | "preconfirmed" | "open" | "filled" | "cancelled" | "refused" | "dropped" | "unknown";
  reason?: RefusalReason | CancelReason;
  filledSize: bigint;
  /** The sum of each fill's price times its size. */
  filledTickLots: bigint;
  fee: bigint;
  preconfirmationMs?: number;
  savedMs?: number;
  isTriggered?: boolean;
  /** Set if the row is no order, but one block's fills by which the exchange closed a position. */
  readonly forcedType?: ForcedFillType;
  /** Of such a row, until the trader dismisses it. */
  hasNotice?: boolean;
}

export interface Deposit {
  readonly kind: "deposit";
  readonly timeMs: number;
  readonly amount: bigint;
  /**
   * In the state "missing", the wallet may have sent it, and its node knows no such transaction. In "interrupted", the
   * page that asked the wallet has closed, so no answer will come.
   */
  state: "signing" | "interrupted" | "sent" | "missing" | "included" | "final" | "credited" | "failed" | "untracked";
  /** The EVM chain's height before the wallet was asked. A credit that matches no deposit of this browser has none. */
  readonly firstBlock?: bigint;
  transactionHash?: Hex;
}

export interface Withdrawal {
  readonly kind: "withdrawal";
  readonly timeMs: number;
  readonly amount: bigint;
  readonly id: Hex;
  readonly destination: Hex;
  /** The contract has shown this, through the trader's wallet. */
  isPaid: boolean;
}

/** Between two accounts of the chain. `amount` is negative for the sender. */
export interface InternalTransfer {
  readonly kind: "transfer";
  readonly timeMs: number;
  readonly amount: bigint;
  readonly fee: bigint;
}

export type TransferRecord = Deposit | Withdrawal | InternalTransfer;

export interface AccountRecord {
  resumeHeight?: bigint;
  checkpoint?: Uint8Array;
  isRegistered: boolean;
  /** Updates were skipped, and any forced close in them has no row. It holds until the trader dismisses its notice. */
  hasSkipNotice?: boolean;
  /** The lists are oldest first. */
  actions: ActionRecord[];
  orders: OrderRecord[];
  transfers: TransferRecord[];
}

export const createRecord = (): AccountRecord => ({ isRegistered: false, actions: [], orders: [], transfers: [] });

export function isRecord(value: unknown): value is AccountRecord {
  const { resumeHeight = 0n, actions, orders, transfers } = Object(value) as Record<string, unknown>;
  const isRowList = (rows: unknown, field: string) =>
    Array.isArray(rows) && rows.every((row) => Object.hasOwn(Object(row) as object, field));
  return (
    typeof resumeHeight === "bigint" &&
    isRowList(actions, "lastHeight") &&
    isRowList(orders, "terms") &&
    isRowList(transfers, "amount")
  );
}

export const isPending = ({ state }: OrderRecord): boolean => state === "sent" || state === "preconfirmed";

export const isInterrupted = (row: TransferRecord): boolean => row.kind === "deposit" && row.state === "interrupted";

/** Call it once for each load of the page. */
export function resumeRecord(record: AccountRecord): void {
  for (const action of record.actions) action.hasNotice ||= action.outcome === undefined;
  for (const row of record.transfers) if (row.kind === "deposit" && row.state === "signing") row.state = "interrupted";
}

export function isInProgress(transfer: TransferRecord): boolean {
  if (transfer.kind === "transfer") return false;
  if (transfer.kind === "withdrawal") return !transfer.isPaid;
  return transfer.state !== "credited" && transfer.state !== "failed" && transfer.state !== "untracked";
}

export function findOrder({ orders }: AccountRecord, clientOrderId: bigint | undefined): OrderRecord | undefined {
  return orders.findLast(({ terms }) => terms.clientOrderId === clientOrderId);
}

export function findPlacedOrder(record: AccountRecord, action: ActionRecord): OrderRecord | undefined {
  return action.kind === "placeOrder" ? findOrder(record, action.clientOrderId) : undefined;
}

/** No order has a negative id. */
const forcedCloseTerms = {
  clientOrderId: -1n,
  price: 0n,
  size: 0n,
  timeInForce: "ioc",
  reduceOnly: true,
  type: "market",
  maxSlippageBps: 0,
  trigger: "none",
  triggerPrice: 0n,
} as const;

function createOrder(terms: OrderTerms, timeMs: number): OrderRecord {
  return { terms, timeMs, state: "sent", filledSize: 0n, filledTickLots: 0n, fee: 0n };
}

export function addOrder(record: AccountRecord, terms: OrderTerms, timeMs: number): OrderRecord {
  const order = createOrder(terms, timeMs);
  record.orders.push(order);
  return order;
}

/** An order that took effect gets its state from its events. */
export function resolveAction(record: AccountRecord, action: ActionRecord, outcome: ActionOutcome): void {
  if (action.outcome !== undefined) return;
  action.outcome = outcome;
  action.hasNotice ||= outcome.state !== "saved";
  const order = findPlacedOrder(record, action);
  if (order === undefined) return;
  if (outcome.state !== "saved") order.state = outcome.state;
  else if (outcome.refusal !== undefined) [order.state, order.reason] = ["refused", outcome.refusal];
}

/**
 * A credit names only its amount. So it belongs to an earlier deposit of that amount only once that deposit's log has
 * been seen, and has a row of its own until then.
 */
export function matchCredits({ transfers }: AccountRecord): void {
  for (const deposit of [...transfers]) {
    if (deposit.kind !== "deposit" || (deposit.state !== "included" && deposit.state !== "final")) continue;
    const depositIndex = transfers.indexOf(deposit);
    const creditIndex = transfers.findIndex(
      (row, index) =>
        index > depositIndex && row.kind === "deposit" && row.firstBlock === undefined && row.amount === deposit.amount,
    );
    if (creditIndex < 0) continue;
    deposit.state = "credited";
    transfers.splice(creditIndex, 1);
  }
}

function addFill(order: OrderRecord, { size, price, fee }: Fill): void {
  order.filledSize += size;
  order.filledTickLots += price * size;
  order.fee += fee;
}

/** One row for each market, side and type among the forced fills of `events`. */
function listForcedCloses(events: readonly TradingEvent[], timeMs: number): OrderRecord[] {
  const rows = new Map<string, OrderRecord>();
  for (const fill of events) {
    if (fill.kind !== "fill" || fill.type === "maker" || fill.type === "taker") continue;
    const { market, side, type: forcedType } = fill;
    const key = `${market} ${side} ${forcedType}`;
    const terms = { ...forcedCloseTerms, market, side };
    const row = rows.get(key) ?? { ...createOrder(terms, timeMs), state: "filled", forcedType, hasNotice: true };
    addFill(row, fill);
    rows.set(key, { ...row, terms: { ...terms, size: row.filledSize } });
  }
  return [...rows.values()];
}

function applyEvent(record: AccountRecord, event: TradingEvent, timeMs: number): void {
  if (event.kind === "deposit") {
    record.transfers.push({ kind: "deposit", timeMs, amount: event.amount, state: "credited" });
    matchCredits(record);
  }
  if (event.kind === "transfer") record.transfers.push({ ...event, timeMs });
  if (event.kind === "orderAccepted") {
    const order = findOrder(record, event.order.clientOrderId) ?? addOrder(record, event.order, timeMs);
    [order.terms, order.state, order.reason] = [event.order, "open", undefined];
  }
  const order = "clientOrderId" in event ? findOrder(record, event.clientOrderId) : undefined;
  // The totals of an order whose earlier fills may have been skipped would be too low.
  if (order === undefined || order.state === "unknown") return;
  if (event.kind === "orderModified")
    order.terms = { ...order.terms, price: event.price, size: order.filledSize + event.remainingSize };
  if (event.kind === "orderCancelled") [order.state, order.reason] = ["cancelled", event.refusal ?? event.reason];
  if (event.kind === "orderTriggered") order.isTriggered = true;
  if (event.kind === "fill") {
    addFill(order, event);
    if (event.remainingSize === 0n) order.state = "filled";
  }
}

export function applyUpdate(record: AccountRecord, update: AccountUpdate, timeMs: number): void {
  record.isRegistered ||= update.isRegistered;
  const unresolved = new Map(
    record.actions.filter(({ outcome }) => !outcome).map((action) => [`0x${action.id}`, action]),
  );
  for (const { orderId, refusal } of update.outcomes) {
    const action = unresolved.get(bytesToHex(orderId));
    if (action) resolveAction(record, action, { state: "saved", refusal: refusal?.reason });
  }
  for (const event of update.events) applyEvent(record, event, timeMs);
  record.orders.push(...listForcedCloses(update.events, timeMs));
  for (const withdrawal of update.withdrawals) addWithdrawal(record, withdrawal, timeMs);
}

/** Does nothing if the record has it. */
export function addWithdrawal(
  { transfers }: AccountRecord,
  { id, amount, destination }: AccountUpdate["withdrawals"][number],
  timeMs: number,
): void {
  const fields = { id: bytesToHex(id), destination: bytesToHex(destination) };
  if (!transfers.some((row) => row.kind === "withdrawal" && row.id === fields.id))
    transfers.push({ kind: "withdrawal", timeMs, amount, ...fields, isPaid: false });
}

/** Every update up to `deliveredHeight` has been applied, so an action that has expired by then never executed. */
export function advanceRecord(record: AccountRecord, deliveredHeight: bigint): void {
  record.resumeHeight = deliveredHeight;
  for (const action of record.actions) {
    if (action.lastHeight <= deliveredHeight) resolveAction(record, action, { state: "dropped" });
  }
}

/** Gives up the updates after `resumeHeight`, and claims nothing about what they would have changed. */
export function skipMissedUpdates(record: AccountRecord): void {
  record.resumeHeight = undefined;
  for (const action of record.actions) resolveAction(record, action, { state: "unknown" });
  for (const order of record.orders) if (order.state === "open") order.state = "unknown";
  for (const transfer of record.transfers) {
    if (transfer.kind === "deposit" && isInProgress(transfer)) transfer.state = "untracked";
  }
}

/** Keeps the newest rows of each list, and all that still need the trader's attention. */
export function trimRecord(record: AccountRecord): void {
  const trim = <Row>(rows: Row[], isKept: (row: Row) => boolean) =>
    rows.filter((row, index) => index >= rows.length - maxRowCount || isKept(row));
  record.actions = record.actions.filter(({ outcome, hasNotice }) => outcome === undefined || hasNotice);
  const namedIds = new Set(record.actions.map(({ clientOrderId }) => clientOrderId));
  record.orders = trim(
    record.orders,
    ({ terms, hasNotice }) => hasNotice === true || namedIds.has(terms.clientOrderId),
  );
  record.transfers = trim(record.transfers, isInProgress);
}
