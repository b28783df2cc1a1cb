// The traders of a generated workload: who sends what next. Timing and sharding are the generator's.
//
// Each market has a base price. The oracle stays within a few basis points of it and quotes stay outside that range, so
// post-only orders do not cross although no trader ever sees the book.
#pragma once

#include <deque>
#include <random>

#include "trace/generator.hpp"

namespace tuvalo::trace {

class OrderFlow {
 public:
  // Requires valid options.
  OrderFlow(const WorkloadOptions& options, const TraceHeader& header);

  // Market makers are the first traders. They need a deposit on top of the initial balance.
  uint32_t get_maker_count() const { return static_cast<uint32_t>(quotes_.size()); }
  protocol::Money get_maker_deposit() const;

  // The events have no time yet. A maker's action starts a batch, whose other actions continue_batch() returns.
  TraceEvent draw_action();
  bool is_in_batch() const { return batch_remaining_count_ > 0; }
  TraceEvent continue_batch();
  void end_batch() { batch_remaining_count_ = 0; }

  TraceEvent draw_cancel_all();
  TraceEvent draw_dead_man_switch();
  TraceEvent draw_deposit();
  TraceEvent draw_withdrawal();
  int64_t draw_between(int64_t low, int64_t high) { return low + static_cast<int64_t>(draw_below(high - low + 1)); }
  protocol::Price draw_oracle_price(protocol::MarketId market);

  // The orders that build a cascade's positions: pairs of a leveraged buy and a matching sell. Both are good until
  // cancelled, so they trade in whichever order they arrive. Some of the buyers then protect a part with a stop.
  uint64_t get_setup_order_count() const;
  // Requires `index` to count up from 0.
  TraceEvent draw_setup_order(uint64_t index);
  // Lowers every base price and makes traders take liquidity far more often.
  void crash_prices();

 private:
  struct Quote {
    protocol::ClientOrderId id = 0;  // Zero for none.
    protocol::MarketId market = 0;
    protocol::Side side = protocol::Side::buy;
  };

  uint64_t draw_below(uint64_t bound);
  bool draw_chance(uint32_t per_10000) { return draw_below(10'000) < per_10000; }
  // Index i has weight 1 / (i + 1).
  uint32_t draw_rank(size_t count);
  protocol::MarketId draw_market();
  std::optional<protocol::MarketId> draw_scope();
  uint32_t draw_retail_trader();
  protocol::PlaceOrder draw_stop_order(const Quote& order);
  Quote draw_quote(uint32_t trader);
  protocol::Price draw_passive_price(const Quote& quote);
  protocol::Size draw_size(protocol::MarketId market, int64_t mean_notional);
  protocol::Size get_size(protocol::MarketId market, int64_t notional) const;
  protocol::TradingAction draw_maker_action(uint32_t trader);
  protocol::TradingAction draw_retail_action(uint32_t trader);
  protocol::TradingAction draw_taker_order(uint32_t trader);

  WorkloadOptions options_;
  std::mt19937_64 random_;
  std::vector<uint64_t> cumulative_rank_weights_;
  std::vector<TraceMarket> markets_;  // `initial_price` is the current base price.
  std::vector<protocol::ClientOrderId> last_ids_;
  std::vector<std::deque<Quote>> quotes_;  // Per maker, oldest first.
  std::vector<Quote> retail_orders_;
  std::vector<protocol::Price> oracle_prices_;
  // Per maker: actions that its batches sent before their turn. It passes as many turns, which keeps its share.
  std::vector<uint32_t> advance_counts_;
  uint32_t batch_maker_ = 0;
  int64_t batch_remaining_count_ = 0;
  int64_t initial_balance_;
  uint32_t overleveraged_count_;
  size_t quotes_per_maker_;
  int64_t quote_notional_;
  int64_t retail_notional_;
  uint32_t takers_per_10000_;
  protocol::PlaceOrder setup_order_;
  std::deque<std::pair<uint32_t, protocol::PlaceOrder>> protective_stops_;  // With their traders, not sent yet.
  int64_t setup_notional_ = 0;
};

}  // namespace tuvalo::trace
