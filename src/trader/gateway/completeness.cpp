#include "gateway/completeness.hpp"

namespace tuvalo::gateway {
namespace {

tl::unexpected<ApiError> make_missing_rows_error(std::string_view subject, const MissingRows& missing,
                                                 std::string_view cause) {
  return make_api_error(ErrorCode::outcome_unknown,
                        "{} from time {} to {} are unknown: {}. To do without them, use a later startTime or POST "
                        "/tuvalo/v1/acknowledgeOutage.",
                        subject, missing.start_time_ms, missing.end_time_ms, cause);
}

// Orders get their ids when they are recovered, so only their times are bounded.
std::optional<MissingRows> locate_missing_rows(const HistoryGap& gap, RowKind kind, const OrderStore& store) {
  // A trigger order is never forced, so its id on the chain shows whether the store lacks it.
  if (gap.is_acknowledged || kind == RowKind::trigger_order) return std::nullopt;
  if (!gap.may_have_trades() && kind != RowKind::transfer) return std::nullopt;
  MissingRows missing{gap.start_time_ms, gap.end_time_ms};
  if (kind == RowKind::trade) {
    missing.previous_id = gap.previous_trade_id;
    const auto next = std::ranges::upper_bound(store.get_trades(), gap.last_height, {}, &Trade::height);
    if (next != store.get_trades().end()) missing.max_id = next->id - 1;
  } else if (kind == RowKind::income || kind == RowKind::transfer) {
    missing.previous_id = gap.previous_income_id;
    const bool precedes_counted_rows = gap.after_height == protocol::Height() && store.has_counted_row_ids();
    missing.max_id =
        precedes_counted_rows ? 0 : compute_first_income_id(compute_first_note_id(gap.last_height + 1)) - 1;
  }
  return missing;
}

ApiResult<> check_orders(const OrderStore& store, RowKind kind, const PageExtent& extent) {
  const std::optional<MissingRows> unlisted = store.find_unlisted_orders();
  if (kind != RowKind::forced_order && unlisted && extent.may_lack_rows(*unlisted)) {
    return make_missing_rows_error("Some orders that other clients placed", *unlisted,
                                   "they have ended, and this journal lacks their updates");
  }
  const std::optional<MissingRows>& misdated = store.find_misdated_orders();
  if (!misdated || extent.page.end_time_ms >= misdated->end_time_ms || !extent.may_lack_rows(*misdated)) return {};
  return make_api_error(ErrorCode::outcome_unknown,
                        "The creation times of some orders from time {} to {} are unknown: each is listed at the time "
                        "when the gateway learned of it. Use a later endTime, or POST /tuvalo/v1/acknowledgeOutage.",
                        misdated->start_time_ms, misdated->end_time_ms);
}

ApiResult<> check_kind(const OrderStore& store, RowKind kind, const PageExtent& extent) {
  if (kind >= RowKind::order) TUVALO_TRY(check_orders(store, kind, extent));
  for (const HistoryGap& gap : store.get_history_gaps()) {
    const std::optional<MissingRows> missing = locate_missing_rows(gap, kind, store);
    if (!missing || !extent.may_lack_rows(*missing)) continue;
    return make_missing_rows_error("The rows", *missing,
                                   "this journal lacks those updates. The gateway reads them from the statement if it "
                                   "has observer_url and the viewer key");
  }
  for (const auto& [key, missing] : store.get_evicted_rows().ranges) {
    const auto& [evicted_kind, market] = key;
    const bool is_selected = evicted_kind == kind && (!market || !extent.page.market || market == extent.page.market);
    if (!is_selected || !extent.may_lack_rows(missing)) continue;
    return make_missing_rows_error("Some rows", missing,
                                   "the gateway keeps only newer ones. The statement has every trade and income");
  }
  return {};
}

}  // namespace

bool PageExtent::may_lack_rows(const MissingRows& missing) const {
  if (page.start_time_ms > missing.end_time_ms || page.end_time_ms < missing.start_time_ms) return false;
  if (page.first_id > missing.max_id) return false;
  return !boundary_id || (page.has_start ? *boundary_id > missing.previous_id : *boundary_id < missing.max_id);
}

ApiResult<> check_completeness(const OrderStore& store, const std::vector<RowKind>& kinds, const PageExtent& extent) {
  for (const RowKind kind : kinds) TUVALO_TRY(check_kind(store, kind, extent));
  return {};
}

bool has_missing_orders(const OrderStore& store) {
  return store.find_unlisted_orders() || std::ranges::any_of(store.get_history_gaps(), [](const HistoryGap& gap) {
           return gap.may_have_trades() && !gap.is_acknowledged;
         });
}

}  // namespace tuvalo::gateway
