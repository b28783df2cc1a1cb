// Recomputes a block's liquidations from version 3 on: their order, slices, insurance payments and deleveraging.
//
// Some inputs are in no update: the order of registration, which breaks ties, and the backlog of a block that reached a
// limit on work. Where one of them may matter, each step is applied only if the updates show it, and the
// LiquidationChecker takes over at the first that they do not.
#pragma once

#include <set>

#include "audit/liquidation_checker.hpp"
#include "audit/matcher.hpp"

namespace tuvalo::audit {

class Liquidator {
 public:
  // Returns the reported events of an account that follow its expected ones, without deferred cancels.
  using EventReader = std::function<std::span<const TradingEvent>(Account& account)>;

  Liquidator(ExchangeModel& model, Matcher& matcher, EventReader read_events)
      : model_(model), matcher_(matcher), read_events_(std::move(read_events)) {}

  // Returns where it stopped, or nothing if the block can have no further trade.
  std::optional<Slice> recompute_block();

 private:
  struct Ranking {
    uint64_t time_ms = 0;
    std::vector<std::pair<Int128, TraderIndex>> scores;  // The first to close is last.
    bool has_met_tie = false;
  };
  // Each pass after the first ranks the holders anew.
  enum class Pass : uint8_t { reused_ranking, new_ranking, with_hedges, at_mark };

  bool is_turn_uncertain() const { return block_.is_uncertain || block_.is_tied; }
  void note_backlog();
  void charge_work(int64_t work, int64_t step_count = 0);
  // Returns false, and stops the recomputation, if `event` is uncertain and is not the account's next.
  bool confirm_event(Account& account, const TradingEvent& event, bool is_uncertain = false);
  bool shows_turn(Account& account, Group group);
  Int128 limit_to_insurance(MarketId market, Int128 amount);

  void queue_account(Account& account);
  void review_accounts();
  void liquidate_account(Account& account);
  void liquidate_group(Account& account, Group group);
  void apply_trade(Account& maker, const PlannedFill& maker_fill, int64_t fee, bool is_uncertain = false);
  void close_on_book(Account& account, MarketId id);
  void match_slice(Account& account, Side side);

  void rank_holders(MarketId id, Side side);
  // Of the holders with the highest score, puts first one whose update shows the next trade.
  void resolve_tie(Ranking& ranking);
  void deleverage_position(Account& account, MarketId id);
  void close_against_ranking(Side side, Pass pass, int64_t& covered_ticks);

  ExchangeModel& model_;
  Matcher& matcher_;
  EventReader read_events_;
  std::map<std::pair<MarketId, Side>, Ranking> rankings_;  // By the side on which the holders close.
  // Until both have passed, the exchange may hold priorities or rankings other than those here.
  Height backlog_end_height_ = 0;
  uint64_t backlog_end_ms_ = 0;

  struct BlockState {
    bool has_backlog = false;
    bool is_uncertain = false;
    bool is_tied = false;  // In the turn of an account whose priority equals another's.
    bool has_stopped = false;
    bool may_delay_reviews = false;
    int64_t work = 0;  // An upper bound.
    int64_t step_count = 0;
    Slice slice;
    std::set<std::pair<Int128, TraderIndex>> queue;
    std::map<TraderIndex, Int128> priorities;
    std::map<TraderIndex, Int128> ranking_equities;
  };
  BlockState block_;
};

}  // namespace tuvalo::audit
