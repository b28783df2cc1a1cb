// The order ticket. It never retries: every order that it sends is a new one.
import { formatUnits, getFeeRates } from "@tuvalo/sdk";
import type { Decimal } from "@tuvalo/sdk";

import { createFacts, createSpan, getElement, getInput, onAction, onSubmit, setContent } from "../common/dom.js";
import { formatDecimal, formatName } from "../common/format.js";
import { marketRestrictions } from "../common/market_state.js";
import { findOrder, isPending } from "./account_record.js";
import type { AccountSession } from "./account_session.js";
import { getChoice, getValue, readCount, readSignedCount, setFieldUsed } from "./controls.js";
import * as figures from "./figures.js";
import type { Market, OrderTerms, Position } from "./figures.js";
import { listUnconfirmedActions } from "./outcomes.js";
import { acceptClick } from "./repeated_clicks.js";
import { SubmissionLine } from "./submission_line.js";

const percentPerBasisPoint = { mantissa: 1n, scale: 2 };

function getOrderType(): Pick<OrderTerms, "type" | "trigger"> {
  const [type, trigger = "none"] = getValue("order-type").split(" ");
  return { type, trigger } as Pick<OrderTerms, "type" | "trigger">;
}

const isPegged = () => getValue("order-type").endsWith(" pegged");

function readPegOffset(tick: Decimal): bigint {
  const offset = readSignedCount("peg-offset", "offset", tick);
  if (offset !== BigInt.asIntN(32, offset)) throw new Error("The offset is too large.");
  return offset;
}

function readExpiryTime(): bigint | undefined {
  const minuteCount = getInput("expiry").disabled ? 0 : Number(getValue("expiry"));
  return minuteCount === 0 ? undefined : BigInt(Date.now() + 60_000 * minuteCount);
}

const hasTriggerPrice = (trigger: OrderTerms["trigger"]) => trigger === "stop" || trigger === "take_profit";

function readAttachedPrice(id: string, name: string, tick: Decimal): bigint | undefined {
  return getElement("attachments").hidden || getValue(id) === "" ? undefined : readCount(id, name, tick);
}

function readTrailingBps(): number {
  const stepCount = readCount("trailing-distance", "distance", { mantissa: 1n, scale: 1 });
  if (stepCount > 100n) throw new Error("The distance can be at most 10%.");
  return 10 * Number(stepCount);
}

export class Ticket {
  private readonly orderLine: SubmissionLine;
  private readonly cancelLine: SubmissionLine;
  private shownLine: SubmissionLine;
  private marketId = -1;
  private hasChosenReduceOnly = false;
  /** The order whose terms the fields still hold, unedited. */
  private typedOrderId: bigint | undefined;
  /** The ids of the earlier actions that the trader has confirmed the next order to be in addition to. */
  private confirmedIds = new Set<string>();

  constructor(private readonly session: AccountSession) {
    this.shownLine = this.orderLine = new SubmissionLine(session, "ticket-message");
    this.cancelLine = new SubmissionLine(session, "ticket-message");
    getElement("additional-order").addEventListener("input", () => {
      const actions = getInput("additional-order").checked ? listUnconfirmedActions(session, "placeOrder") : [];
      this.confirmedIds = new Set(actions.map(({ id }) => id));
    });
    getElement("reduce-only").addEventListener("input", () => (this.hasChosenReduceOnly = true));
    getElement("ticket").addEventListener("input", () => {
      this.typedOrderId = undefined;
      this.render();
    });
    onSubmit("ticket", () => this.placeOrder());
    onAction("cancel", ({ market, id }, event) => this.cancelOrder(Number(market), BigInt(id), event));
  }

  private get market(): Market {
    return this.session.markets[this.marketId];
  }

  /** Clears the values that were typed for another market. */
  selectMarket(marketId: number): void {
    if (marketId === this.marketId) return;
    this.marketId = marketId;
    const { oraclePrice, parameters } = this.market;
    for (const id of ["size", "trigger-price", "peg-offset", "take-profit", "stop-loss", "expiry"])
      getInput(id).value = "";
    getInput("price").value = oraclePrice > 0n ? formatUnits(oraclePrice, parameters.tick) : "";
    getInput("size").placeholder = formatUnits(1n, parameters.lot);
    this.hasChosenReduceOnly = false;
    this.typedOrderId = undefined;
  }

  /** Fills in the order that closes `position`, for the trader to send. */
  prepareClose({ size }: Position): void {
    (getElement("side").querySelector(`[value=${size > 0n ? "sell" : "buy"}]`) as HTMLInputElement).checked = true;
    getInput("order-type").value = "market";
    getInput("size").value = formatUnits(figures.getMagnitude(size), this.market.parameters.lot);
    getInput("reduce-only").checked = this.hasChosenReduceOnly = true;
    this.typedOrderId = undefined;
    this.render();
    getInput("size").focus();
  }

  render(): void {
    this.resetFieldsAfterOrder();
    const { type, trigger } = getOrderType();
    setFieldUsed("price", type === "limit");
    setFieldUsed("time-in-force", type === "limit");
    setFieldUsed("slippage", type === "market");
    setFieldUsed("trigger-price", hasTriggerPrice(trigger));
    setFieldUsed("trailing-distance", trigger === "trailing_stop");
    setFieldUsed("peg-offset", isPegged());
    const canRest = type === "limit" && ["gtc", "post_only"].includes(getValue("time-in-force"));
    setFieldUsed("expiry", canRest || trigger !== "none");
    this.renderReduceOnly(trigger !== "none");
    getElement("attachments").hidden = trigger !== "none" || getInput("reduce-only").checked;
    this.renderEstimate();

    const state = figures.getMarketState(this.market);
    const restriction = this.describeRestriction();
    getElement("market-restriction").hidden = restriction === "";
    setContent("market-restriction", restriction);
    const takesOrders = this.session.isLive && state !== "paused" && state !== "settled";
    const asset = figures.getBaseAsset(this.market.parameters);
    setContent("size-label", `Size, ${asset}`);
    const label = `${formatName(getChoice("side"))} ${formatDecimal(getValue("size"))} ${asset}`;
    setContent("submit-order", takesOrders ? label : "Trading is unavailable");

    const earlier = listUnconfirmedActions(this.session, "placeOrder");
    const isConfirmed = earlier.every(({ id }) => this.confirmedIds.has(id));
    setFieldUsed("additional-order", earlier.length > 0);
    const earlierOrders = earlier.length === 1 ? "the order" : `the ${earlier.length} orders`;
    setContent("additional-label", `In addition to ${earlierOrders} at the top of the page`);
    getInput("additional-order").checked = earlier.length > 0 && isConfirmed;
    getInput("submit-order").disabled = !takesOrders || this.orderLine.isSending || !isConfirmed;
    if (this.isOrderOutdated()) this.orderLine.submission = undefined;
    this.shownLine.render();
  }

  /** Whether the exchange has closed a position in the last order's market since that order ended. */
  private isOrderOutdated(): boolean {
    const { record } = this.session;
    const order = findOrder(record, this.orderLine.submission?.action?.clientOrderId);
    const forcedClose = record.orders.findLast((row) => row.forcedType && row.terms.market === order?.terms.market);
    return order?.state === "filled" && forcedClose !== undefined && forcedClose.timeMs >= order.timeMs;
  }

  private describeRestriction(): string {
    const { markets, snapshot } = this.session;
    const state = figures.getMarketState(this.market);
    if (state in marketRestrictions) return marketRestrictions[state];
    for (const { market: id, size, mode } of snapshot?.positions ?? []) {
      const market = markets.at(id);
      if (size === 0n || mode !== "cross" || !(market?.state === "paused" || market?.isMarkStale)) continue;
      const cause = market.state === "paused" ? "is paused" : "has a late price";
      return `${market.parameters.name} ${cause}. Your position there holds equity, which backs no new order.`;
    }
    return "";
  }

  private renderReduceOnly(hasTrigger: boolean): void {
    const size = this.session.snapshot?.positions.find(({ market }) => market === this.marketId)?.size ?? 0n;
    const opposesPosition = getChoice("side") === "buy" ? size < 0n : size > 0n;
    const reduceOnly = getInput("reduce-only");
    // A default that is on stays on if the position closes while the trader types.
    if (!this.hasChosenReduceOnly)
      reduceOnly.checked = hasTrigger && (opposesPosition || (reduceOnly.checked && size === 0n));
    const effect = reduceOnly.checked ? "Ends with the position" : "Can open a position";
    setContent("trigger-effect", hasTrigger ? createSpan(reduceOnly.checked ? "muted" : "warning", effect) : "");
  }

  private renderEstimate(): void {
    const { parameters } = this.market;
    let [price, value, fee] = ["–", "–", "–"];
    try {
      const terms = this.readTerms(0n);
      const worstPrice = figures.computeWorstPrice(terms, this.market);
      const notional = worstPrice * terms.size * parameters.tickLotValue;
      const rates = getFeeRates(parameters, this.session.snapshot?.rollingVolume ?? 0n);
      const feePpm = terms.timeInForce === "post_only" ? rates.makerFeePpm : rates.takerFeePpm;
      price = figures.formatPrice(worstPrice, parameters);
      [value, fee] = [figures.formatUsd(notional), figures.formatExactUsd(figures.computeFee(notional, feePpm))];
    } catch {
      // The fields are incomplete. Sending the order says which.
    }
    const { type, trigger } = getOrderType();
    const basis = type === "limit" ? "" : trigger === "none" ? ", at this mark" : ", at the trigger";
    setContent(
      "estimate",
      createFacts([
        [`Worst price${basis}`, price],
        ["Value at that price", value],
        ["Fee at that price", fee],
      ]),
    );
  }

  private readTerms(clientOrderId: bigint): OrderTerms {
    const { tick, lot, priceBandBps } = this.market.parameters;
    const { type, trigger } = getOrderType();
    const maxSlippageBps = type === "market" ? Number(readCount("slippage", "slippage", percentPerBasisPoint)) : 0;
    if (maxSlippageBps > priceBandBps) throw new Error(`The slippage can be at most ${priceBandBps / 100}%.`);
    return {
      clientOrderId,
      market: this.marketId,
      side: getChoice("side") as OrderTerms["side"],
      size: readCount("size", "size", lot),
      price: type === "limit" ? readCount("price", "price", tick) : 0n,
      timeInForce: type === "limit" ? (getValue("time-in-force") as OrderTerms["timeInForce"]) : "ioc",
      reduceOnly: getInput("reduce-only").checked,
      type,
      maxSlippageBps,
      trigger,
      triggerPrice: hasTriggerPrice(trigger) ? readCount("trigger-price", "trigger price", tick) : 0n,
      trailingBps: trigger === "trailing_stop" ? readTrailingBps() : undefined,
      pegOffset: isPegged() ? readPegOffset(tick) : undefined,
      expiryTimeMs: readExpiryTime(),
      takeProfitPrice: readAttachedPrice("take-profit", "take-profit price", tick),
      stopLossPrice: readAttachedPrice("stop-loss", "stop-loss price", tick),
    };
  }

  private placeOrder(): void {
    this.render();
    if (getInput("submit-order").disabled) return;
    this.shownLine = this.orderLine;
    this.orderLine.submit(() => {
      const terms = this.readTerms(this.session.allocateClientOrderId());
      this.typedOrderId = terms.clientOrderId;
      for (const action of listUnconfirmedActions(this.session, "placeOrder"))
        action.hasNotice = action.outcome === undefined;
      this.confirmedIds.clear();
      return [{ kind: "placeOrder", ...terms }, `Your order (${figures.formatTerms(terms, this.market.parameters)})`];
    });
  }

  private cancelOrder(market: number, clientOrderId: bigint, event: MouseEvent): void {
    if (event.detail > 1) return;
    this.shownLine = this.cancelLine;
    if (!acceptClick(String(clientOrderId), event)) {
      this.cancelLine.showError("The rows had just moved, so that click cancelled nothing.");
      return;
    }
    const terms = this.session.snapshot?.openOrders.find(({ order }) => order.clientOrderId === clientOrderId)?.order;
    const name = terms ? ` (${figures.formatTerms(terms, this.session.markets[market].parameters)})` : "";
    for (const action of this.session.record.actions) {
      if (action.kind === "cancelOrder" && action.clientOrderId === clientOrderId && action.outcome)
        action.hasNotice = false;
    }
    this.cancelLine.submit(() => [{ kind: "cancelOrder", market, clientOrderId }, `The cancel of your order${name}`]);
  }

  /** The size becomes empty, or what is left of a close, so that a second click repeats nothing that took effect. */
  private resetFieldsAfterOrder(): void {
    const order = this.typedOrderId === undefined ? undefined : findOrder(this.session.record, this.typedOrderId);
    if (order === undefined || isPending(order)) return;
    this.typedOrderId = undefined;
    const isUnfinishedClose = order.terms.reduceOnly && order.state === "cancelled" && order.reason !== "reduce_only";
    if (isUnfinishedClose)
      getInput("size").value = formatUnits(order.terms.size - order.filledSize, this.market.parameters.lot);
    if (isUnfinishedClose || order.state === "refused" || order.state === "dropped") return;
    this.hasChosenReduceOnly = false;
    for (const id of ["size", "take-profit", "stop-loss", "expiry"]) getInput(id).value = "";
  }
}
