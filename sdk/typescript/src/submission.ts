// Checks and encodes the operations of one call of the trader, which stay together in one bundle.
import { parseAccountId } from "./account-id.js";
import { packAction } from "./action-slots.js";
import { encodeExactly } from "./codec.js";
import { maxBundleSlotCount, slotSize } from "./crypto/bundle.js";
import { Action, PlaceOrder, TradingAction } from "./schema/trading.js";

/** `recipient` is the text form of an account id, whose checksum catches a typo. */
export interface Transfer {
  readonly kind: "transfer";
  readonly amount: bigint;
  readonly recipient: string;
}
export type Operation = TradingAction | Transfer | Exclude<Action, { kind: "trading" | "register" | "transfer" }>;
export type OrderRequest = Pick<PlaceOrder, "clientOrderId" | "market" | "side" | "size"> & Partial<PlaceOrder>;
/** A `placeOrder` or an `amendOrder` may leave out the same fields as in the method of that name. */
export type BatchOperation = Operation | ({ kind: "placeOrder" } & OrderRequest) | ({ kind: "amendOrder" } & Amendment);
/** `totalSize` includes what has already filled. A field that is left out keeps its value. */
export type Amendment = Pick<PlaceOrder, "clientOrderId" | "market"> & { price?: bigint; totalSize?: bigint };

export interface EncodedAction {
  readonly slots: Uint8Array;
  /** A `cancelOrder` executes on arrival, whatever its sequence. */
  readonly isNamedCancel: boolean;
  /** Of the order that it places, changes or cancels. */
  readonly clientOrderId: bigint | undefined;
}

export interface EncodedBatch {
  readonly actions: readonly EncodedAction[];
  readonly slotCount: number;
  /**
   * Only `cancels` and `orders` share a bundle with other calls. Validators prefer a bundle of `cancels`, in which every
   * action lowers risk, and give a `revocation` its own allowance only if it is alone.
   */
  readonly kind: "cancels" | "orders" | "atomic" | "revocation" | "registration";
}

const orderDefaults = {
  price: 0n,
  timeInForce: "gtc",
  reduceOnly: false,
  type: "limit",
  maxSlippageBps: 0,
  trigger: "none",
  triggerPrice: 0n,
} as const;
const marketOrderDefaults = { ...orderDefaults, timeInForce: "ioc", maxSlippageBps: 500 } as const;

/** Returns a copy of `order` with the default of each optional field that is absent or undefined. */
function applyOrderDefaults(order: OrderRequest): PlaceOrder {
  const defaults = order.type === "market" ? marketOrderDefaults : orderDefaults;
  // A spread that overrides fields takes V8's slow path, at about 5 µs.
  const fields: Record<string, unknown> = Object.assign({}, defaults, order);
  for (const name in defaults) {
    if (fields[name] === undefined) fields[name] = defaults[name as keyof typeof defaults];
  }
  return fields as PlaceOrder;
}

export function makePlacement(order: OrderRequest): Operation {
  const terms = applyOrderDefaults(order);
  if (terms.type === "limit" && terms.maxSlippageBps !== 0) {
    throw new TypeError(`placeOrder: order.maxSlippageBps is ${terms.maxSlippageBps}, but a limit order takes none`);
  }
  return Object.assign(terms, { kind: "placeOrder" } as const);
}

/** Takes the two fields that name an order, or a whole order as it was placed or read. */
export function makeCancellation(order: Pick<PlaceOrder, "clientOrderId" | "market">): Operation {
  if (!("side" in order && "size" in order)) return Object.assign({}, order, { kind: "cancelOrder" } as const);
  encodeExactly(PlaceOrder, applyOrderDefaults(order as OrderRequest));
  return { kind: "cancelOrder", clientOrderId: order.clientOrderId, market: order.market };
}

function lowersRisk(operation: Operation): boolean {
  if (operation.kind === "placeOrder") return operation.reduceOnly;
  return operation.kind === "cancelOrder" || operation.kind === "cancelAll" || operation.kind === "setDeadManSwitch";
}

function encodeAction(action: Action): EncodedAction {
  const slots = packAction(encodeExactly(Action, action));
  const named = action.kind === "trading" && "clientOrderId" in action.action ? action.action : undefined;
  return { slots, isNamedCancel: named?.kind === "cancelOrder", clientOrderId: named?.clientOrderId };
}

const revocationKinds: readonly string[] = ["revokeKey", "revokeKeyAndCancelOrders"];
const plainKinds = new Set([...revocationKinds, "authorizeKey", "authorizeReadKey", "withdraw"]);

function isEncodedAsIs(operation: Operation): operation is Extract<Operation, Action> {
  return plainKinds.has(operation.kind);
}

function encodeOperation(operation: Operation): EncodedAction {
  if (isEncodedAsIs(operation)) return encodeAction(operation);
  if (operation.kind === "transfer") {
    if (typeof operation.recipient !== "string") {
      throw new TypeError("transfer: recipient must be a string, as formatAccountId returns");
    }
    return encodeAction({ ...operation, recipient: parseAccountId(operation.recipient) });
  }
  // A misspelled field is the more specific error, so this comes first.
  const action = encodeAction({ kind: "trading", action: operation });
  if (operation.kind === "amendOrder" && operation.price === undefined && operation.totalSize === undefined) {
    throw new TypeError("amendOrder: the amendment must have price or totalSize");
  }
  return action;
}

function makeBatch(actions: readonly EncodedAction[], kind: EncodedBatch["kind"]): EncodedBatch {
  return { actions, kind, slotCount: actions.reduce((count, { slots }) => count + slots.length / slotSize, 0) };
}

function getBatchKind(operations: readonly Operation[]): EncodedBatch["kind"] {
  if (operations.length === 1 && revocationKinds.includes(operations[0]?.kind ?? "")) return "revocation";
  return operations.every(lowersRisk) ? "cancels" : "orders";
}

export function encodeSingleOperation(operation: Operation): EncodedBatch {
  return makeBatch([encodeOperation(operation)], getBatchKind([operation]));
}

export function encodeRegistration(registration: Extract<Action, { kind: "register" }>): EncodedBatch {
  return makeBatch([encodeAction(registration)], "registration");
}

function checkAtomicShape(operations: readonly Operation[]): void {
  const firstOrderIndex = operations.findIndex(({ kind }) => kind !== "cancelOrder");
  const isQuote = (order: Operation) =>
    order.kind === "placeOrder" &&
    order.timeInForce === "post_only" &&
    order.type === "limit" &&
    order.trigger === "none" &&
    !order.takeProfitPrice &&
    !order.stopLossPrice;
  const index = operations.findIndex(
    (order, index) => firstOrderIndex >= 0 && index >= firstOrderIndex && !isQuote(order),
  );
  if (index < 0) return;
  throw new TypeError(
    `submitBatch: operations[${index}] is not a post_only limit order without a trigger or attachments, and with isAtomic only ` +
      "such orders may follow the leading cancelOrder operations",
  );
}

export function encodeBatch(requests: readonly BatchOperation[], isAtomic: boolean): EncodedBatch {
  if (requests.length === 0 || requests.length > maxBundleSlotCount) {
    throw new RangeError(
      `submitBatch: operations must hold 1 to ${maxBundleSlotCount} elements, not ${requests.length}`,
    );
  }
  const operations: Operation[] = [];
  const actions = requests.map((request, index) => {
    try {
      const operation = request.kind === "placeOrder" ? makePlacement(request) : (request as Operation);
      operations.push(operation);
      return encodeOperation(operation);
    } catch (error) {
      if (error instanceof Error) error.message = `submitBatch: operations[${index}]: ${error.message}`;
      throw error;
    }
  });
  if (isAtomic) checkAtomicShape(operations);
  const batch = makeBatch(actions, isAtomic ? "atomic" : getBatchKind(operations));
  if (batch.slotCount > maxBundleSlotCount) {
    throw new RangeError(
      `submitBatch: operations take ${batch.slotCount} slots, and the limit is ${maxBundleSlotCount}`,
    );
  }
  return batch;
}
