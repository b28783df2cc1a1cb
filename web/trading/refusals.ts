// The chain's refusals and cancel reasons, in a trader's words.
import type { MarketParameters, RefusalReason, TradingEvent } from "@tuvalo/sdk";

import { formatName } from "../common/format.js";
import { formatUsd, getMaxLeverage } from "./figures.js";

export type CancelReason = Extract<TradingEvent, { kind: "orderCancelled" }>["reason"];
type Reason = RefusalReason | CancelReason;

const tryAgain = "It arrived too late. Try again.";
const needsDeposit = "The account is not open yet. Make a deposit first.";

const texts: Partial<Record<Reason, string>> = {
  unknown_account: needsDeposit,
  not_registered: needsDeposit,
  deposit_required: needsDeposit,
  unknown_market: "This market does not exist.",
  unknown_order: "The order had already filled or ended.",
  duplicate_client_order_id: "Another order of this account had the same id. Try again.",
  client_order_id_too_old: "Another program uses this account's order ids, or this computer's clock is wrong.",
  cancelled_before_arrival: "Its cancel arrived first.",
  invalid_price: "The price is not valid in this market.",
  invalid_size: "The size is not valid in this market.",
  invalid_amount: "The amount is not valid.",
  invalid_order_type: "These order options cannot be combined.",
  overflow: "The order is too large.",
  below_min_notional: "The order is below this market's minimum.",
  outside_price_band: "The price is too far from the market price.",
  invalid_leverage: "This market does not allow that leverage.",
  stale_oracle: "A market of this order or of your positions is paused or has a late price, so you can only close.",
  insufficient_margin: "You do not have enough free margin.",
  insufficient_collateral: "Your collateral is too small for that many open orders.",
  reduce_only_would_increase: "It is reduce-only, and you have no position for it to reduce.",
  post_only_would_cross: "It is post-only, and would have traded at once.",
  fill_or_kill_unfilled: "The book could not fill all of it at that price.",
  would_trigger_immediately: "Its stop or take-profit price has already been passed.",
  too_many_orders: "You have too many open orders. Cancel some, or deposit more.",
  position_or_orders_open: "Close your position and cancel your orders in this market first.",
  no_isolated_position: "You have no isolated position in this market.",
  withdrawals_gated: "Withdrawals are suspended until the exchange has covered a loss.",
  withdrawal_queue_full: "Too many withdrawals are waiting. Try again later.",
  below_min_withdrawal: "The smallest withdrawal is 1 USD.",
  below_min_transfer: "The smallest transfer is 1 USD.",
  unknown_recipient: "That account is not open yet. Open a new sub-account once, under Account.",
  transfer_on_hold: "Money that you have just received can be sent on in a few seconds.",
  invalid_destination: "Money cannot be sent there.",
  market_paused: "The market is paused. You can only cancel.",
  market_delisted: "The market is delisted. You can only close positions.",
  market_settled: "The market has been settled and closed.",
  dead_man_switch_fired: "This account's dead-man switch has just fired. Try again in a few seconds.",
  dead_man_switch: "This account's dead-man switch fired.",
  work_limit: "The exchange was too busy for an order this large. Try again, or use a smaller size.",
  match_limit: "It met more orders than one order may. Send the rest again.",
  liquidation_pending: "The exchange is working through a large price move. Try again in a moment.",
  unauthorized_key: "This key may no longer act for the account.",
  trade_only_key: "This key can trade, but cannot move funds.",
  expired: tryAgain,
  skipped: tryAgain,
  requested: "",
  cancel_all: "",
  immediate_or_cancel: "Nothing more was offered within its worst price.",
  self_trade: "It would have traded with another order of yours.",
  reduce_only: "The position that it would reduce has ended.",
  liquidation: "Your account was liquidated.",
  trigger_refused: "It was refused when it triggered.",
  total_size_filled: "Its new size had already filled.",
  open_interest_cap: "The market has reached its cap on open interest.",
  maker_protection: "Your maker protection reached its limit.",
  maker_protection_tripped: "Your maker protection has tripped in this market. Set it again to place resting orders.",
  peg_limit: "The oracle price plus the offset is beyond the order's limit.",
  peg_crossed: "The oracle price moved the order across another one.",
  invalid_expiry: "The order's expiry has passed.",
  good_till_date: "The order has expired.",
  invalid_trailing_bps: "A trailing distance must be from 0.1% to 10%, in steps of 0.1%.",
  linked_order: "A linked order has fired, or the entry opened no position.",
};

/** With `parameters`, the text states the limit that was broken. */
export function describeReason(reason: Reason, parameters?: MarketParameters): string {
  if (parameters && reason === "below_min_notional")
    return `An order must be worth at least ${formatUsd(parameters.minNotional)} USD.`;
  if (parameters && reason === "outside_price_band")
    return `A buy can be at most ${parameters.priceBandBps / 100}% above the market price, and a sell that far below it.`;
  if (parameters && reason === "invalid_leverage")
    return `The highest leverage here is ${getMaxLeverage(parameters)}×.`;
  return texts[reason] ?? `${formatName(reason)}.`;
}
