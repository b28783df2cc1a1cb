// The exchange's promises about money, as conditions on its public views and events. It computes no margin, price or
// ranking, so it shares no logic with the engine or with the naive model.
#pragma once

#include "exchange/exchange.hpp"

namespace tuvalo::exchange::promises {

// What can be read from an exchange at one moment.
struct Observation {
  explicit Observation(const Exchange& exchange);

  // A flat position in cross mode if the view lists none.
  protocol::PositionView get_position(AccountIndex account, protocol::MarketId market) const;

  std::vector<protocol::AccountView> accounts;
  std::vector<protocol::MarketView> markets;
  Totals totals;
  protocol::Money fund;
};

// One call of the exchange.
struct Step {
  const Observation& before;
  std::span<const AccountEvent> events;
  const Observation& after;
};

// Each returns an error that names the first broken promise.
[[nodiscard]] Result<> check_step(const Step& step);
// The further promises of a `step` that ends a block, in a state too small to exceed any limit on work.
[[nodiscard]] Result<> check_block_end(const Step& step);

}  // namespace tuvalo::exchange::promises
