// Seeded attacks on the insurance fund. Four accounts of one owner are the only traders of two markets. They open
// opposite positions at full leverage, bid at the price band, and withdraw all that they can, through spikes of the
// price, votes that raise margins, pauses and funding. It is a template so that it also runs on earlier rules.
#pragma once

#include <map>
#include <random>

#include "exchange/promise_checker_testing.hpp"
#include "util/assert.hpp"

namespace tuvalo::exchange::promises {

template <class Engine>
class Collusion {
 public:
  explicit Collusion(uint64_t seed) : random_(seed), base_price_(draw(0, 3) == 0 ? 20 : 10'000) {
    for (const char* name : {"FIRST", "SECOND"})
      TUVALO_ASSERT(engine_.add_market({.name = name, .impact_notional = protocol::Money(1)}));
    TUVALO_ASSERT(engine_.deposit_to_insurance_fund(protocol::Money(1'000 * balance)));
    for (AccountIndex account = 0; account < account_count; ++account)
      TUVALO_ASSERT(engine_.deposit(engine_.add_account(), protocol::Money(balance)));
  }

  // Returns the first gain of a coalition.
  Result<> run() {
    engine_.begin_block(0, 0);
    Observation before(engine_);
    CoalitionChecker checker(before);
    uint64_t time_ms = 0;
    for (uint64_t height = 1; height <= 25; ++height) {
      time_ms += draw(0, 9) == 0 ? protocol::funding_interval_ms : 5'000;
      engine_.begin_block(height, time_ms);
      for (const protocol::MarketId market : {0, 1}) change_market(market);
      if constexpr (requires { engine_.update_marks(); }) engine_.update_marks();
      for (int64_t count = draw(0, 6); count > 0; --count) run_action();
      engine_.end_block();
      std::vector<AccountEvent> events;
      for (const auto& [account, event] : engine_.get_events()) events.push_back({account, event});
      const Observation after(engine_);
      TUVALO_TRY(checker.check_step({StepKind::block_end, before, events, after}));
      before = after;
    }
    return {};
  }

 private:
  static constexpr AccountIndex account_count = 4;
  static constexpr int64_t balance = 10'000 * protocol::micro_usd_per_usd;

  int64_t draw(int64_t low, int64_t high) { return low + static_cast<int64_t>(random_() % (high - low + 1)); }

  void change_market(protocol::MarketId market) {
    const int64_t kind = draw(0, 99);
    int64_t price = engine_.get_market_status(market).oracle_price.value;
    if (kind < 15 || price == 0) {
      price = base_price_;
    } else if (kind < 23) {
      price = kind < 19 ? base_price_ * draw(2, 30) : 1 + base_price_ / draw(2, 30);
    } else if (kind < 55) {
      price = std::max<int64_t>(price * draw(95, 105) / 100, 1);
    } else if (kind < 62) {
      protocol::MarketParameters parameters = engine_.get_market_parameters(market);
      const auto maintenance_bps = static_cast<uint16_t>(draw(100, 1'000));
      parameters.tiers = {{protocol::Money(0), static_cast<uint16_t>(2 * maintenance_bps), maintenance_bps}};
      TUVALO_ASSERT(engine_.update_market(market, parameters));
    } else if (kind < 75) {
      std::ignore =
          engine_.set_market_state(market, kind < 65 ? protocol::MarketState::paused : protocol::MarketState::trading);
    }
    if (kind < 95) std::ignore = engine_.set_oracle_price(market, protocol::Price(price));
  }

  // A positive `size` buys.
  void place_order(AccountIndex account, protocol::MarketId market, int64_t size, int64_t price) {
    const protocol::Side side = size > 0 ? protocol::Side::buy : protocol::Side::sell;
    std::ignore = engine_.apply(account, protocol::PlaceOrder{++last_id_, market, side, protocol::Price(price),
                                                              protocol::Size(std::abs(size))});
  }

  void run_action() {
    const auto account = static_cast<AccountIndex>(draw(0, account_count - 1));
    const auto market = static_cast<protocol::MarketId>(draw(0, 1));
    const int64_t mark = std::max<int64_t>(engine_.get_market_status(market).oracle_price.value, 1);
    const protocol::AccountView view = engine_.get_account_view(account);
    const int64_t kind = draw(0, 99);
    if (kind < 15) {
      std::ignore = engine_.withdraw(account, view.withdrawable);
    } else if (kind < 25) {
      std::ignore = engine_.deposit(account, protocol::Money(balance));
    } else if (kind < 30) {
      std::ignore =
          engine_.apply(account, protocol::SetMarginMode{market, static_cast<protocol::MarginMode>(draw(0, 1))});
    } else if (kind < 65) {
      const int64_t size = Observation(engine_).get_position(account, market).size.value;
      const int64_t distance = mark * draw(-2, 10) / 100;
      place_order(account, market, -size, size > 0 ? mark + distance : mark - distance);
    } else {
      const int64_t lot_value = mark * engine_.get_market_parameters(market).tick_lot_value;
      const int64_t size = (view.cross_equity - view.initial_margin).value * draw(5, 19) / lot_value;
      // Mostly, the accounts stay in two pairs.
      const auto other = static_cast<AccountIndex>(kind < 95 ? account ^ 1 : draw(0, account_count - 1));
      for (const AccountIndex owner : {account, other}) std::ignore = engine_.apply(owner, protocol::CancelAll{market});
      place_order(account, market, size, mark);
      place_order(other, market, -size, mark);
    }
  }

  std::mt19937_64 random_;
  int64_t base_price_;
  Engine engine_;
  uint64_t last_id_ = 0;
};

// Returns each violation with its first seed.
template <class Engine>
std::map<std::string, uint64_t> search_collusions(uint64_t seed_count) {
  std::map<std::string, uint64_t> violations;
  for (uint64_t seed = 0; seed < seed_count; ++seed) {
    if (const Result<> result = Collusion<Engine>(seed).run(); !result)
      violations.emplace(result.error().message, seed);
  }
  return violations;
}

}  // namespace tuvalo::exchange::promises
