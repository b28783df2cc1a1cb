// The changes of leverage and margin mode that have no outcome yet. An order that is requested after such a change, in
// its market, must execute under the new setting or not at all. Reduce-only orders are exempt.
#pragma once

#include <map>

#include "protocol/action.hpp"

namespace tuvalo::gateway {

enum class SettingsDependency : uint8_t {
  none,
  predecessor,  // The change is the stream's last action, so the chain can enforce the dependency.
  earlier,      // The order has to wait for the change's outcome.
};

class PendingSettings {
 public:
  // Call it for every action, with its sequence in the OrderStore. A resumed action belongs to an earlier stream.
  void add_action(uint64_t sequence, const protocol::TradingAction& action, bool is_resumed = false);
  // Returns whether that action was a change of settings.
  bool resolve_action(uint64_t sequence, bool took_effect);
  // Call it for every action that fails before it is sent.
  void add_unsent_action(const protocol::TradingAction& action);

  SettingsDependency get_dependency(const protocol::PlaceOrder& order) const;
  // If this value rises while the order waits, a change that it depends on has failed.
  uint64_t get_failure_count(const protocol::PlaceOrder& order) const;

 private:
  std::map<uint64_t, protocol::MarketId> markets_by_action_;
  std::map<protocol::MarketId, uint64_t> failure_counts_;
  std::optional<uint64_t> last_sequence_;
};

}  // namespace tuvalo::gateway
