// Maker protection.
#include <ranges>

#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

namespace {

// The sum of the groups that have a fill in the window that ends at `time_ms`.
FillGroup sum_window(const Protection& protection, uint64_t time_ms) {
  FillGroup sum;
  for (const FillGroup& group : protection.fill_groups | std::views::reverse) {
    if (time_ms - group.last_time_ms >= protection.setting.window_ms) break;
    sum.size += group.size;
    sum.count += group.count;
  }
  return sum;
}

}  // namespace

Refusal Model::act(AccountIndex account, const SetMakerProtection& action) {
  Trader& trader = traders_[account];
  const bool has_limit = action.max_size.value != 0 || action.max_fill_count != 0;
  if (action.max_size.value < 0 || action.max_size.value > raise_two(40) || (action.window_ms > 0 && !has_limit))
    return TradingRefusal::invalid_size;
  if (has_limit && action.window_ms == 0) return TradingRefusal::invalid_timeout;
  if (has_limit && !trader.protections.contains(action.market) &&
      !can_add_entry(account, std::ssize(trader.protections)))
    return TradingRefusal::insufficient_collateral;
  trader.protections.erase(action.market);
  if (has_limit) trader.protections[action.market] = {action};
  trader.margin_change_block = block_count_;
  events.push_back(
      {account, MakerProtectionEvent{action.market, has_limit ? ProtectionStatus::active : ProtectionStatus::removed}});
  return std::nullopt;
}

// Whether `order` may not rest.
bool Model::is_protection_tripped(AccountIndex account, const PlaceOrder& order) const {
  const auto& protections = traders_[account].protections;
  return !order.reduce_only && protections.contains(order.market) && protections.at(order.market).is_tripped;
}

int64_t Model::cap_quote_fill(const OpenOrder& resting, int64_t size) const {
  const auto& protections = traders_[resting.owner].protections;
  if (!is_quote(resting.order) || !protections.contains(resting.order.market) || bug_ == Bug::protection_caps_no_fill)
    return size;
  const Protection& protection = protections.at(resting.order.market);
  const int64_t max_size = protection.setting.max_size.value;
  return max_size == 0 ? size : std::min(size, max_size - sum_window(protection, time_ms_).size);
}

// Returns whether the fill trips the owner's protection.
bool Model::count_quote_fill(const OpenOrder& resting, int64_t size) {
  auto& protections = traders_[resting.owner].protections;
  if (!is_quote(resting.order) || !protections.contains(resting.order.market)) return false;
  Protection& protection = protections.at(resting.order.market);
  const SetMakerProtection setting = protection.setting;
  std::vector<FillGroup>& groups = protection.fill_groups;
  if (groups.empty() || 8 * (time_ms_ - groups.back().first_time_ms) >= setting.window_ms) groups.push_back({time_ms_});
  groups.back() = {groups.back().first_time_ms, time_ms_, groups.back().size + size, groups.back().count + 1};
  // No window reaches further back.
  if (groups.size() > 16) groups.erase(groups.begin());
  const FillGroup sum = sum_window(protection, time_ms_);
  protection.is_tripped =
      sum.count == setting.max_fill_count || (setting.max_size.value > 0 && sum.size >= setting.max_size.value);
  return protection.is_tripped;
}

// Call it within a Trial. A trip releases the margin of the quotes, which the caller then skips.
void Model::simulate_quote_fill(const OpenOrder& resting, int64_t size) {
  if (!count_quote_fill(resting, size)) return;
  Holding holding = get_holding(resting.owner, resting.order.market);
  holding.open_lots = {};
  set_holding(resting.owner, resting.order.market, holding);
}

void Model::cancel_quotes(AccountIndex account, MarketId market) {
  const FillGroup sum = sum_window(traders_[account].protections.at(market), time_ms_);
  events.push_back({account, MakerProtectionEvent{market, ProtectionStatus::tripped, Size(sum.size),
                                                  static_cast<uint16_t>(std::min<int64_t>(sum.count, 65'535))}});
  cancel_where(account, CancelReason::maker_protection,
               [&](const PlaceOrder& order) { return order.market == market && is_quote(order); });
}

void Model::trim_protections(AccountIndex account) {
  Integer kept_count = 16 + 4 * (get_collateral(account) / 1'000'000);
  auto& protections = traders_[account].protections;
  for (auto entry = protections.begin(); entry != protections.end();) {
    kept_count -= 1;
    if (kept_count < 0) events.push_back({account, MakerProtectionEvent{entry->first, ProtectionStatus::removed}});
    entry = kept_count < 0 ? protections.erase(entry) : std::next(entry);
  }
}

}  // namespace tuvalo::reference
