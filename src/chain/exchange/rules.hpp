// The differences between the protocol versions that the live exchange and execution run. Version 4 sets no flag, so
// its blocks replay to their stored roots. Code branches on a flag, never on a version number.
#pragma once

#include "protocol/version.hpp"

namespace tuvalo::exchange {

struct Rules {
  static constexpr Rules from_version(protocol::ProtocolVersion version) { return {.is_version_5 = version >= 5}; }

  // Initializes the flags below, and selects the format of the exchange's state.
  bool is_version_5 = false;

  // Validator sets. A validator's report of a version counts towards an upgrade only while it is recent.
  bool requires_present_supporters = is_version_5;
  // Unbonded stake does not wait for the start of an epoch.
  bool releases_stake_within_epochs = is_version_5;
  // Stake that no longer counts starts to unbond, even while that of a later request still counts.
  bool starts_unbonding_in_parts = is_version_5;

  // Trading. docs/trading-rules.md describes the rules with every flag set.

  // The cancels of resting orders precede the stops and liquidations of their block's move.
  bool cancels_precede_mark_move = is_version_5;
  // A forced close ends once its group is safe, and its price stays near the mark. A turn's steps follow its notional.
  bool limits_forced_closes = is_version_5;
  // Every due trigger order that opposes a position of a closing group fires before its liquidation.
  bool fires_stops_before_closing = is_version_5;
  // A closing fill that leaves maintenance margin is allowed, and a costly one must leave the held losses.
  bool allows_closes_above_maintenance = is_version_5;
  // An isolated fill moves the margin of the lots that it opens, and no loss of a resting order. A reversal returns the
  // old margin.
  bool isolates_added_margin = is_version_5;
  // A reversing fill that lacks margin still trades the lots that close the position.
  bool splits_reversing_fills = is_version_5;
  // A pause drops the unfinished hour's premium, which a wrong mark may have set.
  bool drops_premium_at_pause = is_version_5;
  // A resting order that cannot fill blocks no order and sets no premium. None opens a position in a delisted market.
  bool ignores_unfillable_orders = is_version_5;
  // A pause keeps no gain from before a position's last growth, and none that the account's other positions have lost.
  bool keeps_only_earned_profit = is_version_5;
  // A maker's fee and volume are the same against a liquidation as against an order.
  bool pays_rebates_in_liquidations = is_version_5;
  // Waiting liquidations and fired trigger orders get further attempts in proportion to their notional.
  bool shares_retries_by_notional = is_version_5;
  // The protective orders of large positions pass a backlog of due trigger orders.
  bool fires_large_stops_in_backlog = is_version_5;
  // A liquidation price omits the funding that another market charges only once its mark is fresh.
  bool omits_deferred_funding = is_version_5;
  // Deleveraging takes hedged accounts last, and the rest of its move cannot take the equity of one that loses a leg.
  bool protects_deleveraged_hedges = is_version_5;
  // A resting order that was placed without a slippage is listed without one.
  bool keeps_zero_slippage = is_version_5;
  // The revocation of a key disarms the dead-man switches that it set.
  bool disarms_switches_of_revoked_keys = is_version_5;
  // The last entries of the withdrawal queue go by amount, from 1 USD on.
  bool shares_withdrawal_queue_by_amount = is_version_5;
};

}  // namespace tuvalo::exchange
