#include "audit/forced_fill_checker.hpp"

namespace tuvalo::audit {
namespace {

// A fresh mark reaches its report within this many blocks without a forced fill.
constexpr uint64_t period_blocks = 200;
constexpr protocol::ProtocolVersion first_checked_version = 5;

}  // namespace

ForcedFillChecker::ForcedFillChecker(const Genesis& genesis) {
  for (const protocol::MarketParameters& parameters : genesis.markets) markets_.push_back({parameters.price_band_bps});
}

void ForcedFillChecker::add_report(MarketId market, int64_t price) {
  MarketRecord& record = markets_.at(market);
  const Range report{price, price};
  // A stale or paused mark does not move, so only a report of a market that trades begins a period.
  if (record.state != protocol::MarketState::paused &&
      height_ > std::max(record.period_height, forced_fill_height_) + period_blocks) {
    record.previous_range = std::exchange(record.range, report);
    record.period_height = height_;
  }
  record.range = {std::min(record.range.low, price), std::max(record.range.high, price)};
}

std::optional<std::string_view> ForcedFillChecker::check_fill(const FillEvent& fill) const {
  const MarketRecord& record = markets_.at(fill.market);
  const __int128 low = std::min(record.range.low, record.previous_range.low);
  const __int128 high = std::max(record.range.high, record.previous_range.high);
  const __int128 price = fill.price.value;
  const bool is_buy = fill.side == protocol::Side::buy;
  if (fill.type == FillType::auto_deleverage && (price < low || price > high))
    return "deleveraging has a price outside the recent reports";
  if (fill.type == FillType::liquidation &&
      (is_buy ? (price - high) * 10'000 > high * record.band_bps : (low - price) * 10'000 > low * record.band_bps))
    return "a liquidation has a price outside the band around the recent reports";
  if (record.state == protocol::MarketState::delisted &&
      (is_buy ? fill.position_size.value > 0 : fill.position_size.value < 0))
    return "a position grows in a delisted market";
  return std::nullopt;
}

std::optional<std::string> ForcedFillChecker::check_block(const PublishedResult& result,
                                                          std::span<const UpdateRecord* const> updates) {
  height_ = result.get_height();
  for (const auto& [market, parameters] : result.public_result.market_changes) {
    if (market == markets_.size()) markets_.emplace_back();
    markets_.at(market).band_bps = parameters.price_band_bps;
  }
  for (const auto& [market, state, price] : result.public_result.market_states) {
    if (state == protocol::MarketState::settled && price.value != 0) add_report(market, price.value);
    markets_.at(market).state = state;
  }
  for (const auto& [market, price] : result.public_result.oracle_prices) add_report(market, price.value);
  for (const UpdateRecord* record : updates) {
    for (const TradingEvent& event : record->update.events) {
      const auto* fill = std::get_if<FillEvent>(&event);
      if (fill == nullptr) continue;
      if (fill->type == FillType::liquidation || fill->type == FillType::auto_deleverage) forced_fill_height_ = height_;
      if (const auto cause = result.block.version < first_checked_version ? std::nullopt : check_fill(*fill))
        return fmt::format("{}: trader {} has the event {}", *cause, record->trader, format_value(event));
    }
  }
  return std::nullopt;
}

}  // namespace tuvalo::audit
