// What became of orders and other actions, as badges, messages and notices.
import { createElement, createSpan, getElement, onAction, setContent } from "../common/dom.js";
import { formatDecimal } from "../common/format.js";
import { findPlacedOrder } from "./account_record.js";
import type { ActionRecord, ForcedFillType, OrderRecord } from "./account_record.js";
import type { AccountSession, Submission } from "./account_session.js";
import { formatAveragePrice, formatExactUsd, formatSize } from "./figures.js";
import { describeReason } from "./refusals.js";

type Content = Node | string;

const damagedRecordText =
  "This browser's record of your orders and transfers was damaged, and starts anew. Check your positions and statement.";
const skipText =
  "This page was closed for longer than validators keep updates. Check your statement for fills and liquidations. ";
const activationFeeText = "If it was that account's first money, a fee of 1 USD was taken from it.";
const writeFailureText = "The browser cannot store data, so the page sends nothing. Free some disk space, or reload.";

const badges: Record<OrderRecord["state"], [label: string, className: string]> = {
  sent: ["Sent", "muted"],
  preconfirmed: ["Pre-confirmed", "warning"],
  open: ["Open", "accent"],
  filled: ["Filled", "good"],
  cancelled: ["Cancelled", "muted"],
  refused: ["Refused", "bad"],
  dropped: ["Not executed", "bad"],
  unknown: ["Unknown", "warning"],
};

const forcedCloseNames: Record<ForcedFillType, [label: string, explanation: string]> = {
  liquidation: ["Liquidated", "Your equity was below the maintenance margin."],
  auto_deleverage: ["Deleveraged", "The book could not absorb another trader's liquidation."],
  settlement: ["Settled", "The validators have settled the market."],
};

export const createTriggeredBadge = (): HTMLElement => createSpan("badge warning", "Triggered, waiting to fill");

export function createStatus({ state, filledSize, forcedType, isTriggered }: OrderRecord): HTMLElement {
  if (forcedType) return createSpan("badge bad", forcedCloseNames[forcedType][0]);
  if (isTriggered && state === "open") return createTriggeredBadge();
  const isPartial = filledSize > 0n && (state === "open" || state === "cancelled");
  const [label, className] = badges[state];
  return createSpan(`badge ${className}`, isPartial ? `${label}, partly filled` : label);
}

export function describeOrderReason(session: AccountSession, { reason, terms, forcedType }: OrderRecord): string {
  if (forcedType) return forcedCloseNames[forcedType][1];
  return reason === undefined ? "" : describeReason(reason, session.markets.at(terms.market)?.parameters);
}

function describeOrder(session: AccountSession, order: OrderRecord): Content[] {
  const { terms, filledSize, filledTickLots, fee } = order;
  const parameters = session.markets.at(terms.market)?.parameters;
  let fills = "";
  if (parameters && filledSize > 0n && order.state !== "unknown") {
    const whole = filledSize < terms.size ? ` of ${formatSize(terms.size, parameters)}` : "";
    const price = formatAveragePrice(filledTickLots, filledSize, parameters);
    fills = ` ${formatSize(filledSize, parameters)}${whole} at an average of ${price}, fee ${formatExactUsd(fee)} USD.`;
  }
  return [createStatus(order), `${fills} ${describeOrderReason(session, order)}`];
}

function describeRefusal(session: AccountSession, { outcome, market }: ActionRecord): string | undefined {
  if (outcome?.state !== "saved" || outcome.refusal === undefined) return undefined;
  return describeReason(outcome.refusal, market === undefined ? undefined : session.markets.at(market)?.parameters);
}

function describeAction(session: AccountSession, action: ActionRecord): Content[] {
  const { description, outcome } = action;
  if (outcome === undefined) return [`${description} has no outcome yet, and may still execute.`];
  if (outcome.state === "dropped") return [`${description} had no effect, and never will.`];
  if (outcome.state === "unknown") return [`${description} is too old to trace. Check your positions and statement.`];
  const refusal = describeRefusal(session, action);
  if (refusal !== undefined) return [`${description} was refused. ${refusal}`];
  const order = findPlacedOrder(session.record, action);
  if (action.kind === "transfer") return [`${description} took effect. ${activationFeeText}`];
  return order ? [`${description} had arrived: `, ...describeOrder(session, order)] : [`${description} took effect.`];
}

/** The message beside the control that sent it. */
export function describeSubmission(session: AccountSession, { action, failure, description }: Submission): Content[] {
  if (failure !== undefined) return [createSpan("bad", `${description} was not sent. ${failure}`)];
  if (action?.outcome === undefined && action?.hasNotice)
    return [createSpan("warning", "No outcome yet, and it may still execute. A notice follows it.")];
  const order = action && findPlacedOrder(session.record, action);
  if (order) return describeOrder(session, order);
  if (action?.outcome === undefined) return [createSpan("muted", "Sending…")];
  const refusal = describeRefusal(session, action);
  return refusal === undefined ? describeAction(session, action) : [createSpan("bad", `Refused. ${refusal}`)];
}

/** The actions of `kind` that a trader who saw no answer might repeat, although they may have taken effect. */
export function listUnconfirmedActions({ record }: AccountSession, kind: ActionRecord["kind"]): ActionRecord[] {
  const hadNoEffect = ({ outcome }: ActionRecord) =>
    outcome?.state === "dropped" || (outcome?.state === "saved" && outcome.refusal !== undefined);
  return record.actions.filter((action) => action.kind === kind && action.hasNotice && !hadNoEffect(action));
}

export function createCancelButton(market: number, clientOrderId: bigint): HTMLElement {
  const attributes = { "data-action": "cancel", "data-market": market, "data-id": String(clientOrderId) };
  return createElement("button", attributes, "Cancel");
}

function createHeightNotice(recordHeight: bigint, chainHeight: bigint): HTMLElement {
  const text =
    `This browser's record is at block ${formatDecimal(String(recordHeight))}, but the validators have shown only ` +
    `block ${formatDecimal(String(chainHeight))}. If they are behind, the page connects once they catch up. If the ` +
    "record is wrong, continue without it, and check your positions and statement. ";
  const button = createElement("button", { "data-action": "resume-from-chain" }, "Continue from the chain's block");
  return createElement("p", {}, createSpan("", text), button);
}

const getNoticeKey = ({ forcedType, terms }: OrderRecord) => `${forcedType} ${terms.market} ${terms.side}`;

const createDismissButton = (id: string) =>
  createElement("button", { "data-action": "dismiss", "data-id": id }, "Dismiss");

/** A liquidation can take many blocks, whose rows share one notice. */
function createForcedCloseNotices(session: AccountSession): HTMLElement[] {
  const totals = new Map<string, OrderRecord>();
  for (const row of session.record.orders.filter(({ hasNotice }) => hasNotice)) {
    const total = totals.get(getNoticeKey(row)) ?? { ...row, filledSize: 0n, filledTickLots: 0n, fee: 0n };
    for (const field of ["filledSize", "filledTickLots", "fee"] as const) total[field] += row[field];
    totals.set(getNoticeKey(row), total);
  }
  return [...totals].map(([key, total]) => {
    const { side, market } = total.terms;
    const position = `${side === "sell" ? "long" : "short"} ${session.markets.at(market)?.parameters.name ?? ""}`;
    const content = [`Your ${position} position: `, ...describeOrder(session, total), " "];
    return createElement("p", {}, ...content, createDismissButton(key));
  });
}

export function initializeNotices(session: AccountSession): void {
  onAction("resume-from-chain", () => session.resumeFromChainHeight());
  onAction("dismiss", ({ id }) => {
    for (const action of session.record.actions) if (action.id === id) action.hasNotice = false;
    for (const order of session.record.orders) if (getNoticeKey(order) === id) order.hasNotice = false;
    if (id === "skip") session.record.hasSkipNotice = false;
    session.publishChange();
  });
}

/** A notice without an outcome cannot be dismissed. */
export function renderNotices(session: AccountSession): void {
  const createNotice = (action: ActionRecord) => {
    const notice = createElement("p", {}, ...describeAction(session, action), " ");
    const target = session.snapshot?.openOrders.find(
      ({ order }) => order.clientOrderId === action.clientOrderId,
    )?.order;
    if (action.kind === "cancelOrder" && action.outcome?.state === "dropped" && target)
      notice.append("The order is still open. ", createCancelButton(target.market, target.clientOrderId), " ");
    if (action.outcome) notice.append(createDismissButton(action.id));
    return notice;
  };
  const notices = session.record.actions.filter(({ hasNotice }) => hasNotice).map(createNotice);
  notices.unshift(...createForcedCloseNotices(session));
  if (session.record.hasSkipNotice) notices.push(createElement("p", {}, skipText, createDismissButton("skip")));
  const { wasDamaged, hasWriteFailure } = session.store;
  if (session.heightBelowRecord !== undefined)
    notices.push(createHeightNotice(session.record.resumeHeight ?? 0n, session.heightBelowRecord));
  if (wasDamaged) notices.push(createElement("p", {}, damagedRecordText));
  if (hasWriteFailure) notices.push(createElement("p", {}, writeFailureText));
  getElement("action-notices").hidden = notices.length === 0;
  setContent("action-notices", ...notices);
}
