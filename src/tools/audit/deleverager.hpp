// Recomputes auto-deleveraging: the rankings, which can take and last several blocks, and the trades against them.
#pragma once

#include <queue>

#include "audit/liquidation_budget.hpp"
#include "audit/reviewer.hpp"

namespace tuvalo::audit {

// Trades `maker_fill` against the liquidated account `taker`, whose slice has `slice_size` lots left before it.
void apply_liquidation_trade(ExchangeModel& model, Account& maker, const PlannedFill& maker_fill, Account& taker,
                             int64_t slice_size, Int128 fee);

class Deleverager {
 public:
  Deleverager(ExchangeModel& model, Reviewer& reviewer, LiquidationBudget& budget)
      : model_(model), reviewer_(reviewer), budget_(budget) {}

  // Closes as much of the position as the budget allows. Returns false if a holder paid less than its share.
  bool close_position(Account& account, MarketId id);
  void expire_rankings();
  void clear_rankings() { rankings_.clear(); }

 private:
  struct Ranking {
    std::priority_queue<std::pair<Int128, uint32_t>> scores;  // Each with the complement of the account's index.
    uint64_t time_ms = 0;
    std::optional<uint32_t> next_holder;  // Present while the ranking is incomplete.
    uint32_t requester = 0;
    int rebuild_count = 0;  // For the position of `requester`.
  };

  // The position that is being closed.
  struct Request {
    Account& account;
    MarketId id = 0;
    Side side = Side::buy;
    int64_t deficit_ticks = 0;  // From the mark to the bankruptcy price. Negative for a solvent group.
    int64_t covered_ticks = 0;  // The part that the fund pays.
    int64_t recent_ticks = 0;   // What a holder without profit can be charged.
    bool is_paid = true;

    int64_t get_size() const { return std::abs(account.positions[id].size); }
  };

  Int128 compute_score(Account& holder, MarketId id);
  // Returns false if the budget ran out first.
  bool complete_ranking(Ranking& ranking, const Request& request);
  void limit_cover(Request& request);
  void close_against_first_holder(Ranking& ranking, Request& request);
  bool is_at_mark(const Ranking& ranking) const { return ranking.rebuild_count >= (model_.version > 2 ? 3 : 2); }

  ExchangeModel& model_;
  Reviewer& reviewer_;
  LiquidationBudget& budget_;
  std::map<std::pair<MarketId, Side>, Ranking> rankings_;  // By the side on which the holders close.
  boost::unordered_flat_map<uint32_t, Int128> ranking_equities_;
};

}  // namespace tuvalo::audit
