#include "exchange/maker_protection.hpp"

#include "exchange/bulk_cancel.hpp"
#include "exchange/collateral.hpp"

namespace tuvalo::exchange {
namespace {

using protocol::MakerProtectionEvent;
using protocol::ProtectionStatus;

auto get_account_entries(const State& state, AccountIndex account) {
  return std::ranges::subrange(state.maker_protections.lower_bound({account, 0}),
                               state.maker_protections.lower_bound({account + 1, 0}));
}

void remove_protection(State& state, AccountIndex account, MarketId market) {
  state.maker_protections.erase({account, market});
  state.accounts[account].has_maker_protection = !get_account_entries(state, account).empty();
  state.emit(account, MakerProtectionEvent{market, ProtectionStatus::removed});
}

}  // namespace

int64_t MakerProtection::sum_filled_size(uint64_t time_ms) const {
  int64_t size = 0;
  for (const FillGroup& group : fill_groups) size += time_ms < group.last_time_ms + setting.window_ms ? group.size : 0;
  return size;
}

uint16_t MakerProtection::count_fills() const {
  int64_t count = 0;
  for (const FillGroup& group : fill_groups) count += group.count;
  return static_cast<uint16_t>(std::min<int64_t>(count, UINT16_MAX));
}

bool MakerProtection::is_tripped() const {
  return (setting.max_size.value != 0 && sum_filled_size() >= setting.max_size.value) ||
         (setting.max_fill_count != 0 && count_fills() >= setting.max_fill_count);
}

int64_t MakerProtection::get_allowance(uint64_t time_ms) const {
  if (is_tripped()) return 0;
  return setting.max_size.value == 0 ? max_size : setting.max_size.value - sum_filled_size(time_ms);
}

void MakerProtection::add_fill(uint64_t time_ms, int64_t size) {
  std::erase_if(fill_groups, [&](const FillGroup& group) { return time_ms >= group.last_time_ms + setting.window_ms; });
  if (fill_groups.empty() || (time_ms - fill_groups.back().first_time_ms) * fill_groups_per_window >= setting.window_ms)
    fill_groups.push_back({time_ms});
  FillGroup& group = fill_groups.back();
  group.last_time_ms = time_ms;
  group.size += size;
  group.count += group.count < UINT16_MAX ? 1 : 0;
}

TradingResult check_protection_fields(const protocol::SetMakerProtection& setting) {
  if (setting.max_size.value < 0 || setting.max_size.value > max_size) return refuse(TradingRefusal::invalid_size);
  if (setting.has_limit() == (setting.window_ms != 0)) return {};
  return refuse(setting.has_limit() ? TradingRefusal::invalid_timeout : TradingRefusal::invalid_size);
}

TradingResult apply_action(State& state, AccountIndex account, const protocol::SetMakerProtection& action) {
  TUVALO_TRY(check_protection_fields(action));
  Account& owner = state.accounts[account];
  if (action.window_ms == 0) {
    remove_protection(state, account, action.market);
  } else {
    if (find_maker_protection(state, account, action.market) == nullptr)
      TUVALO_TRY(check_backing(state, owner, count_maker_protections(state, account)));
    state.maker_protections[{account, action.market}] = {action};
    owner.has_maker_protection = true;
    state.emit(account, MakerProtectionEvent{action.market, ProtectionStatus::active});
  }
  // Otherwise a quote could count for funding with a limit that no taker of this block has met.
  state.get_block_work(owner).has_changed_margin = true;
  return {};
}

void count_quote_fill(State& state, AccountIndex account, MarketId market, int64_t size) {
  MakerProtection& protection = state.maker_protections.at({account, market});
  protection.add_fill(state.time_ms, size);
  if (!protection.is_tripped()) return;
  state.emit(account, MakerProtectionEvent{market, ProtectionStatus::tripped, Size(protection.sum_filled_size()),
                                           protection.count_fills()});
  cancel_orders(state, account, {.market = market, .is_quotes_only = true}, CancelReason::maker_protection);
}

int64_t count_maker_protections(const State& state, AccountIndex account) {
  return state.accounts[account].has_maker_protection ? std::ranges::distance(get_account_entries(state, account)) : 0;
}

void trim_maker_protections(State& state, AccountIndex account, int64_t kept_count) {
  if (!state.accounts[account].has_maker_protection) return;
  std::vector<MarketId> markets;
  for (const auto& [key, protection] : get_account_entries(state, account)) {
    if (kept_count-- <= 0) markets.push_back(key.second);
  }
  for (const MarketId market : markets) remove_protection(state, account, market);
}

}  // namespace tuvalo::exchange
