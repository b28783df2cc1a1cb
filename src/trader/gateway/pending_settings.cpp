#include "gateway/pending_settings.hpp"

namespace tuvalo::gateway {
namespace {

using namespace protocol;

std::optional<MarketId> find_changed_market(const TradingAction& action) {
  if (const auto* change = std::get_if<SetLeverage>(&action)) return change->market;
  if (const auto* change = std::get_if<SetMarginMode>(&action)) return change->market;
  return std::nullopt;
}

}  // namespace

void PendingSettings::add_action(uint64_t sequence, const TradingAction& action, bool is_resumed) {
  if (!is_resumed) last_sequence_ = sequence;
  if (const auto market = find_changed_market(action)) markets_by_action_[sequence] = *market;
}

void PendingSettings::add_unsent_action(const TradingAction& action) {
  if (const auto market = find_changed_market(action)) ++failure_counts_[*market];
}

bool PendingSettings::resolve_action(uint64_t sequence, bool took_effect) {
  const auto node = markets_by_action_.extract(sequence);
  if (node && !took_effect) ++failure_counts_[node.mapped()];
  return !node.empty();
}

SettingsDependency PendingSettings::get_dependency(const PlaceOrder& order) const {
  SettingsDependency dependency = SettingsDependency::none;
  for (const auto& [sequence, market] : markets_by_action_) {
    if (market != order.market || order.reduce_only) continue;
    if (sequence != last_sequence_) return SettingsDependency::earlier;
    dependency = SettingsDependency::predecessor;
  }
  return dependency;
}

uint64_t PendingSettings::get_failure_count(const PlaceOrder& order) const {
  const auto found = failure_counts_.find(order.market);
  return found != failure_counts_.end() && !order.reduce_only ? found->second : 0;
}

}  // namespace tuvalo::gateway
