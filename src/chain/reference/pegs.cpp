// Orders pegged to the oracle's report.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

// Passes any order that is not pegged.
Refusal Model::check_peg(const PlaceOrder& order) const {
  if (!order.peg_offset) return std::nullopt;
  if (!is_fresh(order.market)) return TradingRefusal::stale_oracle;
  const int sign = to_sign(order.side);
  if (sign * get_price(order) > sign * order.price.value && bug_ != Bug::no_peg_limit) return TradingRefusal::peg_limit;
  return check_price(order.market, get_price(order));
}

// Why a resting order can no longer trade with anyone, if so.
std::optional<CancelReason> Model::find_lapse(const OpenOrder& resting) const {
  if (has_switch_expired(resting.owner, resting.order)) return CancelReason::dead_man_switch;
  return find_violated_term(resting.order);
}

std::optional<CancelReason> Model::find_violated_term(const PlaceOrder& order) const {
  if (has_expired(order)) return CancelReason::good_till_date;
  if (!order.peg_offset) return std::nullopt;
  if (!is_fresh(order.market)) return CancelReason::stale_oracle;
  if (check_peg(order) || get_value(order.market, get_price(order), order.size.value) > raise_two(56))
    return CancelReason::peg_limit;
  return std::nullopt;
}

void Model::resolve_crossed_order(OpenOrder open) {
  const PlaceOrder& order = open.order;
  if (const auto reason = find_lapse(open)) return cancel_order(open.owner, order.client_order_id, *reason);
  erase_order(open.owner, order.client_order_id);
  if (const Refusal refusal = check_entry(open.owner, order)) {
    report_cancel(open.owner, {order.client_order_id, order.market, CancelReason::peg_crossed, order.size, refusal});
  } else {
    enter(open.owner, order, open.filled);
  }
}

// A report may have moved pegged orders across fixed ones, and a post-only order may have crossed orders that cannot
// fill. The markets take turns at going first.
void Model::match_crossed_pegs() {
  steps_ = {};
  cancel_unfillable_orders();
  int count = 0;
  for (size_t turn = 0; turn < listings_.size(); ++turn) {
    const MarketId market = (height_ + turn) % listings_.size();
    for (; count < 4'096 && steps_.total < 8'192 && is_active(market); ++count) {
      const OpenOrder* bid = find_best(market, -1, -INT64_MAX);
      const OpenOrder* ask = bid == nullptr ? nullptr : find_best(market, 1, get_price(bid->order));
      if (ask == nullptr) break;
      const bool is_bid_first =
          find_violated_term(bid->order) || (bid->order.peg_offset && !find_violated_term(ask->order));
      resolve_crossed_order(is_bid_first ? *bid : *ask);
      cancel_unfillable_orders();
    }
  }
}

}  // namespace tuvalo::reference
