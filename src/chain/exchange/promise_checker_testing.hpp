// The exchange's promises about money, as conditions on its public views and events. It computes no margin, price or
// ranking, so it shares no logic with the engine or with the reference model.
#pragma once

#include <map>
#include <set>

#include "exchange/exchange.hpp"

namespace tuvalo::exchange::promises {

// What can be read from an exchange at one moment.
struct Observation {
  explicit Observation(const auto& exchange) : fund(exchange.get_insurance_fund()) {
    const auto sums = exchange.compute_totals();
    totals = {sums.equity, sums.insurance_fund, sums.fees, sums.bad_debt, sums.net_deposits};
    for (AccountIndex account = 0; account < exchange.get_account_count(); ++account)
      accounts.push_back(exchange.get_account_view(account));
    for (size_t market = 0; market < exchange.get_market_count(); ++market)
      markets.push_back({exchange.get_market_parameters(market), exchange.get_market_status(market)});
  }

  // A flat position in cross mode if the view lists none.
  protocol::PositionView get_position(AccountIndex account, protocol::MarketId market) const;

  std::vector<protocol::AccountView> accounts;
  std::vector<protocol::MarketView> markets;
  Totals totals;
  protocol::Money fund;
};

enum class StepKind : uint8_t {
  action,    // One action or transfer.
  prices,    // A block's votes and reports, and the move of the marks.
  block_end  // In a state too small to exceed any limit on work.
};

struct Step {
  StepKind kind = StepKind::action;
  const Observation& before;
  std::span<const AccountEvent> events;
  const Observation& after;
};

struct Group {
  protocol::Money equity;
  protocol::Money maintenance;  // Without settled positions.
  protocol::Money settled_maintenance;
};

// The margin group of the account's position in `market`.
Group get_group(const Observation& state, AccountIndex account, protocol::MarketId market);
// The lowest and the highest mark of `market` in `step`.
std::pair<protocol::Price, protocol::Price> get_mark_range(const Step& step, protocol::MarketId market);
int64_t compute_value(const protocol::MarketView& market, protocol::Price price, int64_t lots);
bool is_active(const protocol::MarketStatus& status);

// The fund's promise: a set of accounts that have traded only with each other never holds and withdraws more than it
// deposited.
class CoalitionChecker {
 public:
  // Requires that nobody in `start` has a position.
  explicit CoalitionChecker(const Observation& start);

  // The error names what the fund paid for first.
  [[nodiscard]] Result<> check_step(const Step& step);

 private:
  std::vector<AccountIndex> coalitions_;  // By account, the lowest index of its set.
  std::vector<protocol::Money> net_deposits_;
  std::string first_payment_;
};

// The promise of a pause: later losses in other markets never use up the net gain that its mark shows, so the other
// side of the paused market does not pay them if that mark is corrected. It keeps no gain that a position did not earn,
// or that the account's other positions had lost. Requires that all steps lie within two days.
class PauseChecker {
 public:
  explicit PauseChecker(const Observation& start)
      : markets_(start.markets.size()),
        floors_(start.accounts.size()),
        freeze_equities_(start.accounts.size()),
        net_profits_(start.accounts.size()) {}

  [[nodiscard]] Result<> check_step(const Step& step);
  // Call it after all other checks of `step`.
  void record_growth(const Step& step);
  // The last step must not close an account that it leaves with this much equity. `before` is the state before it.
  protocol::Money compute_safe_equity(const Observation& before, AccountIndex account) const;

 private:
  struct History {
    std::vector<protocol::Price> marks;
    std::vector<protocol::Price> marks_before_jumps;
    std::map<AccountIndex, size_t> growth_indexes;  // The size of `marks_before_jumps` when a position last grew.
    bool awaits_report = false;
    bool awaited_report = false;  // Before the last step.
    bool is_frozen = false;
  };

  // Returns whether `step` froze a mark.
  bool record_marks(const Step& step);
  // With the marks that were frozen at the end of the last step.
  protocol::Money compute_kept_profit(const Observation& state, AccountIndex account) const;
  protocol::Money compute_doubtful_gain(const Observation& state, AccountIndex account,
                                        const protocol::PositionView& position) const;
  // The same measure for the losses of the account's positions.
  protocol::Money compute_recent_loss(const Observation& state, AccountIndex account, bool counts_frozen_marks) const;
  // The kept profit that `step` takes back by correcting its mark.
  protocol::Money compute_corrected_profit(const Step& step, AccountIndex account) const;

  std::vector<History> markets_;
  std::vector<protocol::Money> floors_;           // By account, minus the kept profit that it spent before the pause.
  std::vector<protocol::Money> freeze_equities_;  // By account, its cross equity when a mark last froze.
  std::vector<protocol::Money>
      net_profits_;  // By account, the most that its kept profit exceeded its losses at a freeze.
};

// Checks every promise. It must see each step from `start` on.
class PromiseChecker {
 public:
  explicit PromiseChecker(const Observation& start)
      : coalitions_(start), pauses_(start), due_funding_(start.markets.size()) {}

  void check_step(const Step& step);
  const std::set<std::string>& get_violations() const { return violations_; }

 private:
  // Returns what each market charged a long per lot in `step`, in 10^-9 micro-USD.
  std::vector<__int128> take_charged_funding(const Step& step);

  CoalitionChecker coalitions_;
  PauseChecker pauses_;
  std::vector<__int128> due_funding_;
  std::set<std::string> violations_;
};

}  // namespace tuvalo::exchange::promises
