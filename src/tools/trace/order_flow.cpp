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
constexpr uint32_t retail_stops_per_10000 = 500;
constexpr uint32_t retail_post_only_per_10000 = 7'900;
constexpr int64_t max_batch_size = 20;
constexpr int64_t max_transfer_usd = 100;

// Distances from the base price, in parts per million.
constexpr int64_t max_oracle_offset_ppm = 300;
constexpr int64_t min_quote_offset_ppm = 400;
constexpr int64_t max_quote_offset_ppm = 3'000;
constexpr int64_t max_stop_offset_ppm = 80'000;
constexpr int64_t crash_ppm = 100'000;

// With 2.5% maintenance margin, a crash of 10% puts a long above 8.2x under water and one above 10x below zero.
constexpr uint64_t pairs_per_protective_stop = 8;
constexpr int64_t min_setup_leverage_percent = 840;
constexpr int64_t max_setup_leverage_percent = 1'100;
constexpr uint64_t setup_orders_per_pair = 4;

int64_t offset_price(Price price, int64_t offset_ppm) { return price.value + price.value * offset_ppm / 1'000'000; }

PlaceOrder make_market_order(protocol::ClientOrderId id, MarketId market, Side side, Size size) {
  return {id, market, side, Price(0), size, TimeInForce::ioc, false, protocol::OrderType::market};
}

PlaceOrder add_stop_trigger(PlaceOrder order, int64_t trigger_price) {
  order.trigger = protocol::TriggerType::stop;
  order.trigger_price = Price(trigger_price);
  return order;
}

}  // namespace

OrderFlow::OrderFlow(const WorkloadOptions& options, const TraceHeader& header)
    : options_(options),
      random_(options.seed),
      markets_(header.markets),
      last_ids_(options.trader_count),
      quotes_(std::clamp<uint32_t>(options.trader_count / 4, 1, max_maker_count)),
      retail_orders_(options.trader_count),
      oracle_prices_(markets_.size()),
      advance_counts_(quotes_.size()),
      initial_balance_(header.initial_balance.value),
      overleveraged_count_((options.trader_count - get_maker_count()) / 2),
      // A quote lives for about a third of a second.
      quotes_per_maker_(std::clamp<uint64_t>(
          std::ranges::max(options.rate_schedule, {}, &RateStep::actions_per_second).actions_per_second / 6 /
              quotes_.size(),
          4, 400)),
      // The bids can absorb about a fifth of a cascade's positions, so all but the smallest cascades are
      // auto-deleveraged.
      quote_notional_(4 * initial_balance_ * std::max(overleveraged_count_, 1U) /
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

std::optional<MarketId> OrderFlow::draw_scope() {
  return draw_chance(2'500) ? std::nullopt : std::optional(draw_market());
}

uint32_t OrderFlow::draw_retail_trader() {
  return static_cast<uint32_t>(draw_between(get_maker_count(), options_.trader_count - 1));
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
  return oracle_prices_[market] = Price(
             offset_price(markets_[market].initial_price, draw_between(-max_oracle_offset_ppm, max_oracle_offset_ppm)));
}

TraceEvent OrderFlow::draw_action() {
  while (true) {
    const bool is_taker = draw_chance(takers_per_10000_);
    uint32_t trader = 0;
    if (!draw_chance(100 * options_.top_trader_percent))
      trader = !is_taker && draw_chance(maker_actions_per_10000) ? draw_rank(quotes_.size()) : draw_retail_trader();
    if (is_taker) return {0, trader, draw_taker_order(trader)};
    if (trader >= get_maker_count()) return {0, trader, draw_retail_action(trader)};
    if (advance_counts_[trader] == 0) {
      batch_maker_ = trader;
      batch_remaining_count_ =
          draw_between(1, std::min<int64_t>(max_batch_size, static_cast<int64_t>(quotes_per_maker_)) - 1);
      return {0, trader, draw_maker_action(trader)};
    }
    --advance_counts_[trader];
  }
}

TraceEvent OrderFlow::continue_batch() {
  --batch_remaining_count_;
  ++advance_counts_[batch_maker_];
  return {0, batch_maker_, draw_maker_action(batch_maker_)};
}

TraceEvent OrderFlow::draw_cancel_all() {
  const uint32_t trader = draw_rank(quotes_.size());
  const std::optional<MarketId> market = draw_scope();
  std::erase_if(quotes_[trader], [&](const Quote& quote) { return market.value_or(quote.market) == quote.market; });
  return {0, trader, protocol::CancelAll{market}};
}

// Busy makers mostly set their switch again in time, and the others' switches fire.
TraceEvent OrderFlow::draw_dead_man_switch() {
  return {0, draw_rank(quotes_.size()),
          protocol::SetDeadManSwitch{draw_scope(), static_cast<uint32_t>(draw_between(0, 10) * 300)}};
}

TraceEvent OrderFlow::draw_deposit() {
  return {0, draw_retail_trader(),
          Deposit{protocol::Money(draw_between(1, max_transfer_usd) * protocol::micro_usd_per_usd)}};
}

TraceEvent OrderFlow::draw_withdrawal() {
  const TraceEvent deposit = draw_deposit();
  return {0, deposit.trader, Withdrawal{std::get<Deposit>(deposit.payload).amount}};
}

// Half are close enough to the mark for the next few price updates to fire them.
PlaceOrder OrderFlow::draw_stop_order(const Quote& order) {
  const int64_t sign = order.side == Side::buy ? 1 : -1;
  const int64_t offset_ppm = draw_between(0, draw_chance(5'000) ? max_oracle_offset_ppm : max_stop_offset_ppm);
  return add_stop_trigger(
      make_market_order(order.id, order.market, order.side, draw_size(order.market, retail_notional_)),
      offset_price(oracle_prices_[order.market], sign * offset_ppm) + sign);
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
  if (draw_chance(retail_stops_per_10000)) return draw_stop_order(order);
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
  if (draw_chance(5'000))
    return make_market_order(order.id, order.market, order.side, draw_size(order.market, retail_notional_));
  const int64_t offset_ppm = order.side == Side::buy ? 2 * max_quote_offset_ppm : -2 * max_quote_offset_ppm;
  return PlaceOrder{order.id,
                    order.market,
                    order.side,
                    Price(offset_price(markets_[order.market].initial_price, offset_ppm)),
                    draw_size(order.market, retail_notional_),
                    TimeInForce::ioc};
}

uint64_t OrderFlow::get_setup_order_count() const {
  const uint64_t stop_count = (overleveraged_count_ + pairs_per_protective_stop - 1) / pairs_per_protective_stop;
  return options_.profile == Profile::cascade ? setup_orders_per_pair * overleveraged_count_ + stop_count : 0;
}

TraceEvent OrderFlow::draw_setup_order(uint64_t index) {
  if (index >= setup_orders_per_pair * overleveraged_count_) {
    auto [trader, stop] = protective_stops_.front();
    protective_stops_.pop_front();
    stop.client_order_id = ++last_ids_[trader];
    stop.reduce_only = true;
    return {0, trader, stop};
  }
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
  if (index % (setup_orders_per_pair * pairs_per_protective_stop) == 0) {
    const PlaceOrder stop =
        make_market_order(0, setup_order_.market, Side::sell, Size(setup_order_.size.value / 20 + 1));
    protective_stops_.emplace_back(trader,
                                   add_stop_trigger(stop, offset_price(setup_order_.price, -max_stop_offset_ppm)));
  }
  return {0, trader, setup_order_};
}

void OrderFlow::crash_prices() {
  for (TraceMarket& market : markets_) market.initial_price = Price(offset_price(market.initial_price, -crash_ppm));
  takers_per_10000_ = cascade_takers_per_10000;
}

}  // namespace tuvalo::trace
