#include "gateway/completeness.hpp"

namespace tuvalo::gateway {
namespace {

MissingRange describe_missing_rows(std::string_view subject, const MissingRows& missing, std::string_view cause) {
  return {missing,
          {ErrorCode::outcome_unknown,
           fmt::format("{} from time {} to {} are unknown: {}. To do without them, use a later startTime or POST "
                       "/tuvalo/v1/acknowledgeOutage.",
                       subject, missing.start_time_ms, missing.end_time_ms, cause)}};
}

// Orders get their ids when they are recovered, so only their times are bounded.
std::optional<MissingRows> locate_missing_rows(const HistoryGap& gap, RowKind kind, const OrderStore& store) {
  // A trigger order is never forced, so add_missing_orders() has each that the store lacks, or has without its trigger.
  if (gap.is_acknowledged || kind == RowKind::trigger_order) return std::nullopt;
  if (!gap.may_have_trades() && kind != RowKind::transfer) return std::nullopt;
  MissingRows missing{gap.start_time_ms, gap.end_time_ms};
  if (kind == RowKind::trade) {
    missing.previous_id = gap.previous_trade_id;
    if (const std::optional<uint64_t> next_id = store.find_next_trade_id(gap)) missing.max_id = *next_id - 1;
  } else if (kind == RowKind::income || kind == RowKind::transfer) {
    missing.previous_id = gap.previous_income_id;
    const bool precedes_counted_rows = gap.after_height == protocol::Height() && store.has_counted_row_ids();
    missing.max_id =
        precedes_counted_rows ? 0 : compute_first_income_id(compute_first_note_id(gap.last_height + 1)) - 1;
  }
  return missing;
}

void add_missing_orders(const OrderStore& store, RowKind kind, const Page& page, std::vector<MissingRange>& ranges) {
  if (const std::optional<MissingRows> unlisted = store.find_unlisted_orders();
      unlisted && kind != RowKind::forced_order) {
    ranges.push_back(describe_missing_rows("Some orders that other clients placed", *unlisted,
                                           "they have ended, and this journal lacks their updates"));
  }
  for (const auto& [market, missing] : store.get_unknown_attachments()) {
    if (kind == RowKind::forced_order || page.market.value_or(market) != market) continue;
    ranges.push_back(
        describe_missing_rows("The take-profits and stop-losses of some orders", missing,
                              "neither the chain nor the statement shows an attached order that ended without a fill"));
  }
  const std::optional<MissingRows>& misdated = store.find_misdated_orders();
  if (misdated && kind == RowKind::trigger_order) {
    ranges.push_back(describe_missing_rows("The triggers of some orders", *misdated,
                                           "neither the chain nor the statement shows a trigger that has fired"));
  }
  if (!misdated || page.end_time_ms >= misdated->end_time_ms) return;
  ranges.push_back(
      {*misdated,
       {ErrorCode::outcome_unknown,
        fmt::format("The creation times of some orders from time {} to {} are unknown: each is listed at the time "
                    "when the gateway learned of it. Use a later endTime, or POST /tuvalo/v1/acknowledgeOutage.",
                    misdated->start_time_ms, misdated->end_time_ms)}});
}

}  // namespace

MissingRange describe_evicted_rows(const MissingRows& rows) {
  return describe_missing_rows("Some rows", rows,
                               "the gateway keeps only newer ones. The statement has every trade and income");
}

std::vector<MissingRange> list_missing_ranges(const OrderStore& store, const std::vector<RowKind>& kinds,
                                              const Page& page) {
  std::vector<MissingRange> ranges;
  for (const RowKind kind : kinds) {
    if (kind >= RowKind::order) add_missing_orders(store, kind, page, ranges);
    for (const HistoryGap& gap : store.get_history_gaps()) {
      const std::optional<MissingRows> missing = locate_missing_rows(gap, kind, store);
      if (!missing) continue;
      ranges.push_back(describe_missing_rows("The rows", *missing,
                                             "this journal lacks those updates. The gateway reads them from the "
                                             "statement if it has observer_url and the viewer key"));
    }
    for (const auto& [key, missing] : store.get_evicted_rows().ranges) {
      const auto& [evicted_kind, market] = key;
      if (evicted_kind == kind && (!market || !page.market || market == page.market))
        ranges.push_back(describe_evicted_rows(missing));
    }
  }
  return ranges;
}

bool PageExtent::may_lack_rows(const MissingRows& missing) const {
  if (!page.overlaps(missing)) return false;
  return !boundary_id || (page.has_start ? *boundary_id > missing.previous_id : *boundary_id < missing.max_id);
}

ApiResult<> check_completeness(const std::vector<MissingRange>& ranges, const PageExtent& extent) {
  for (const auto& [rows, error] : ranges) {
    if (extent.may_lack_rows(rows)) return tl::unexpected(error);
  }
  return {};
}

bool has_missing_orders(const OrderStore& store) {
  return store.find_unlisted_orders() || !store.get_unknown_attachments().empty() ||
         std::ranges::any_of(store.get_history_gaps(),
                             [](const HistoryGap& gap) { return gap.may_have_trades() && !gap.is_acknowledged; });
}

}  // namespace tuvalo::gateway
