#include "trace/order_flow.hpp"

namespace tuvalo::trace {
namespace {

using protocol::MarketId;
using protocol::PlaceOrder;
using protocol::Price;
using protocol::Side;
using protocol::Size;
using protocol::TimeInForce;

constexpr uint32_t max_maker_count = 50;
constexpr uint32_t maker_actions_per_10000 = 8'800;
constexpr uint32_t normal_takers_per_10000 = 90;
constexpr uint32_t cascade_takers_per_10000 = 900;
constexpr uint32_t modifies_per_10000 = 300;
constexpr uint32_t retail_post_only_per_10000 = 7'500;

// Distances from the base price, in parts per million.
constexpr int64_t max_oracle_offset_ppm = 300;
constexpr int64_t min_quote_offset_ppm = 400;
constexpr int64_t max_quote_offset_ppm = 3'000;
constexpr int64_t crash_ppm = 100'000;

// With 2.5% maintenance margin, a crash of 10% puts a long above 8.2x under water and one above 10x below zero.
constexpr uint64_t overleveraged_per_1000 = 275;
constexpr int64_t min_setup_leverage_percent = 840;
constexpr int64_t max_setup_leverage_percent = 1'100;
constexpr uint64_t setup_orders_per_pair = 4;

int64_t offset_price(Price price, int64_t offset_ppm) { return price.value + price.value * offset_ppm / 1'000'000; }

}  // namespace

OrderFlow::OrderFlow(const WorkloadOptions& options, const TraceHeader& header)
    : options_(options),
      random_(options.seed),
      markets_(header.markets),
      last_ids_(options.trader_count),
      quotes_(std::clamp<uint32_t>(options.trader_count / 4, 1, max_maker_count)),
      retail_orders_(options.trader_count),
      initial_balance_(header.initial_balance.value),
      overleveraged_count_(static_cast<uint32_t>((options.trader_count * overleveraged_per_1000 + 500) / 1'000)),
      // A quote lives for about a third of a second.
      quotes_per_maker_(std::clamp<uint64_t>(
          std::ranges::max(options.rate_schedule, {}, &RateStep::actions_per_second).actions_per_second / 6 /
              quotes_.size(),
          4, 400)),
      // The bids can absorb about a fifth of a cascade, so the rest is auto-deleveraged at any number of traders.
      quote_notional_(4 * initial_balance_ * overleveraged_count_ /
                      static_cast<int64_t>(quotes_per_maker_ * quotes_.size())),
      retail_notional_(std::min(quote_notional_ / 8, initial_balance_ / 10)),
      takers_per_10000_(normal_takers_per_10000) {
  uint64_t total_weight = 0;
  for (size_t rank = 1; rank <= std::max(markets_.size(), quotes_.size()); ++rank) {
    cumulative_rank_weights_.push_back(total_weight += (uint64_t{1} << 32) / rank);
  }
}

protocol::Money OrderFlow::get_maker_deposit() const {
  return protocol::Money(initial_balance_ * std::max<int64_t>(options_.trader_count / 4, 1'000));
}

uint64_t OrderFlow::draw_below(uint64_t bound) {
  // The standard distributions differ between standard libraries.
  return static_cast<uint64_t>((static_cast<unsigned __int128>(random_()) * bound) >> 64);
}

uint32_t OrderFlow::draw_rank(size_t count) {
  const auto weights = std::span(cumulative_rank_weights_).first(count);
  return static_cast<uint32_t>(std::ranges::upper_bound(weights, draw_below(weights.back())) - weights.begin());
}

MarketId OrderFlow::draw_market() {
  return draw_chance(100 * options_.top_market_percent) ? 0 : static_cast<MarketId>(draw_rank(markets_.size()));
}

OrderFlow::Quote OrderFlow::draw_quote(uint32_t trader) {
  return {++last_ids_[trader], draw_market(), draw_chance(5'000) ? Side::buy : Side::sell};
}

Price OrderFlow::draw_passive_price(const Quote& quote) {
  const int64_t offset_ppm = draw_between(min_quote_offset_ppm, max_quote_offset_ppm);
  return Price(offset_price(markets_[quote.market].initial_price, quote.side == Side::buy ? -offset_ppm : offset_ppm));
}

Size OrderFlow::get_size(MarketId market, int64_t notional) const {
  return Size(
      std::max<int64_t>(notional / (markets_[market].initial_price.value * markets_[market].tick_lot_value), 1));
}

Size OrderFlow::draw_size(MarketId market, int64_t mean_notional) {
  return get_size(market, draw_between(mean_notional / 4, mean_notional * 7 / 4));
}

Price OrderFlow::draw_oracle_price(MarketId market) {
  return Price(
      offset_price(markets_[market].initial_price, draw_between(-max_oracle_offset_ppm, max_oracle_offset_ppm)));
}

TraderAction OrderFlow::draw_action() {
  const bool is_taker = draw_chance(takers_per_10000_);
  uint32_t trader = 0;
  if (!draw_chance(100 * options_.top_trader_percent)) {
    trader = !is_taker && draw_chance(maker_actions_per_10000)
                 ? draw_rank(quotes_.size())
                 : static_cast<uint32_t>(draw_between(get_maker_count(), options_.trader_count - 1));
  }
  if (is_taker) return {trader, draw_taker_order(trader)};
  return {trader, trader < get_maker_count() ? draw_maker_action(trader) : draw_retail_action(trader)};
}

protocol::TradingAction OrderFlow::draw_maker_action(uint32_t trader) {
  std::deque<Quote>& quotes = quotes_[trader];
  if (!quotes.empty() && draw_chance(modifies_per_10000)) {
    const Quote& quote = quotes[draw_below(quotes.size())];
    return protocol::ModifyOrder{quote.id, quote.market, draw_passive_price(quote),
                                 draw_size(quote.market, quote_notional_)};
  }
  if (quotes.size() >= quotes_per_maker_) {
    const protocol::CancelOrder cancel{quotes.front().id, quotes.front().market};
    quotes.pop_front();
    return cancel;
  }
  const Quote& quote = quotes.emplace_back(draw_quote(trader));
  return PlaceOrder{quote.id,
                    quote.market,
                    quote.side,
                    draw_passive_price(quote),
                    draw_size(quote.market, quote_notional_),
                    TimeInForce::post_only};
}

protocol::TradingAction OrderFlow::draw_retail_action(uint32_t trader) {
  Quote& order = retail_orders_[trader];
  if (order.id != 0) {
    const Quote old_order = std::exchange(order, {});
    if (draw_chance(100)) return protocol::CancelAll{old_order.market};
    return protocol::CancelOrder{old_order.id, old_order.market};
  }
  order = draw_quote(trader);
  // Behind the makers' quotes, because these orders rest for long and would otherwise be all that takers meet.
  const int64_t offset_ppm = order.side == Side::buy ? -max_quote_offset_ppm : max_quote_offset_ppm;
  return PlaceOrder{order.id,
                    order.market,
                    order.side,
                    Price(offset_price(draw_passive_price(order), offset_ppm)),
                    draw_size(order.market, retail_notional_),
                    draw_chance(retail_post_only_per_10000) ? TimeInForce::post_only : TimeInForce::gtc};
}

protocol::TradingAction OrderFlow::draw_taker_order(uint32_t trader) {
  const Quote order = draw_quote(trader);
  const int64_t offset_ppm = order.side == Side::buy ? 2 * max_quote_offset_ppm : -2 * max_quote_offset_ppm;
  return PlaceOrder{order.id,
                    order.market,
                    order.side,
                    Price(offset_price(markets_[order.market].initial_price, offset_ppm)),
                    draw_size(order.market, retail_notional_),
                    TimeInForce::ioc};
}

uint64_t OrderFlow::get_setup_order_count() const {
  const uint32_t pair_count = std::min(overleveraged_count_, (options_.trader_count - get_maker_count()) / 2);
  return options_.profile == Profile::cascade ? setup_orders_per_pair * pair_count : 0;
}

TraderAction OrderFlow::draw_setup_order(uint64_t index) {
  const bool is_buy = index % 2 == 0;
  if (index % setup_orders_per_pair == 0) {
    setup_notional_ = initial_balance_ * draw_between(min_setup_leverage_percent, max_setup_leverage_percent) / 100;
  }
  if (is_buy) {
    const MarketId market = draw_market();
    setup_order_ = {0, market, Side::buy, markets_[market].initial_price, get_size(market, setup_notional_ / 2)};
  }
  const auto trader = static_cast<uint32_t>(get_maker_count() + index / setup_orders_per_pair * 2 + (is_buy ? 0 : 1));
  setup_order_.client_order_id = ++last_ids_[trader];
  setup_order_.side = is_buy ? Side::buy : Side::sell;
  return {trader, setup_order_};
}

void OrderFlow::crash_prices() {
  for (TraceMarket& market : markets_) market.initial_price = Price(offset_price(market.initial_price, -crash_ppm));
  takers_per_10000_ = cascade_takers_per_10000;
}

}  // namespace tuvalo::trace
