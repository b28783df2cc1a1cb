// The traders of a generated workload: who sends what next. Timing and sharding are the generator's.
//
// Each market has a base price. The oracle stays within a few basis points of it and quotes stay outside that range, so
// post-only orders do not cross although no trader ever sees the book.
#pragma once

#include <deque>
#include <random>

#include "trace/generator.hpp"

namespace tuvalo::trace {

struct TraderAction {
  uint32_t trader = 0;
  protocol::TradingAction action;
};

class OrderFlow {
 public:
  // Requires valid options.
  OrderFlow(const WorkloadOptions& options, const TraceHeader& header);

  // Market makers are the first traders. They need a deposit on top of the initial balance.
  uint32_t get_maker_count() const { return static_cast<uint32_t>(quotes_.size()); }
  protocol::Money get_maker_deposit() const;

  TraderAction draw_action();
  protocol::Price draw_oracle_price(protocol::MarketId market);

  // The orders that build a cascade's positions: pairs of a leveraged buy and a matching sell. Both are good until
  // cancelled, so they trade in whichever order they arrive.
  uint64_t get_setup_order_count() const;
  // Requires `index` to count up from 0.
  TraderAction draw_setup_order(uint64_t index);
  // Lowers every base price and makes traders take liquidity far more often.
  void crash_prices();

 private:
  struct Quote {
    protocol::ClientOrderId id = 0;  // Zero for none.
    protocol::MarketId market = 0;
    protocol::Side side = protocol::Side::buy;
  };

  uint64_t draw_below(uint64_t bound);
  int64_t draw_between(int64_t low, int64_t high) { return low + static_cast<int64_t>(draw_below(high - low + 1)); }
  bool draw_chance(uint32_t per_10000) { return draw_below(10'000) < per_10000; }
  // Index i has weight 1 / (i + 1).
  uint32_t draw_rank(size_t count);
  protocol::MarketId draw_market();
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
  int64_t initial_balance_;
  uint32_t overleveraged_count_;
  size_t quotes_per_maker_;
  int64_t quote_notional_;
  int64_t retail_notional_;
  uint32_t takers_per_10000_;
  protocol::PlaceOrder setup_order_;
  int64_t setup_notional_ = 0;
};

}  // namespace tuvalo::trace
