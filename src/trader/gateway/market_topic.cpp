#include "gateway/market_topic.hpp"

#include "gateway/market_history.hpp"

namespace tuvalo::gateway {
namespace {

// Returns MarketTopic::level_count. The rate has no effect, since events follow the polls of the reference venue.
std::optional<size_t> parse_depth_channel(std::string_view channel) {
  for (const std::string_view rate : {"@0ms", "@100ms", "@250ms", "@500ms"}) {
    if (channel.ends_with(rate)) channel.remove_suffix(rate.size());
  }
  constexpr std::pair<std::string_view, size_t> channels[] = {
      {"@depth", 0}, {"@depth5", 5}, {"@depth10", 10}, {"@depth20", 20}};
  for (const auto& [name, level_count] : channels) {
    if (channel == name) return level_count;
  }
  return std::nullopt;
}

}  // namespace

ApiResult<MarketTopic> parse_market_topic(std::string_view name) {
  using Kind = MarketTopic::Kind;
  constexpr size_t max_symbol_length = 64;
  const std::string symbol(name.substr(0, name.find('@')));
  const std::string_view channel = name.substr(symbol.size());
  const uint64_t period_s = channel.ends_with("@1s") ? 1 : 3;
  if (name == "!contractInfo") return MarketTopic{Kind::contract_info};
  if (name == "!markPrice@arr" || name == "!markPrice@arr@1s") return MarketTopic{Kind::mark_price, "", period_s};
  if (!symbol.empty() && symbol.size() <= max_symbol_length) {
    if (channel == "@markPrice" || channel == "@markPrice@1s") return MarketTopic{Kind::mark_price, symbol, period_s};
    if (channel == "@ticker") return MarketTopic{Kind::ticker, symbol};
    if (channel == "@bookTicker") return MarketTopic{Kind::book_ticker, symbol};
    // Hummingbot drops its connection, and the mark prices with it, if this subscription fails.
    if (channel == "@aggTrade") return MarketTopic{Kind::trade, symbol};
    if (const auto level_count = parse_depth_channel(channel))
      return MarketTopic{Kind::depth, symbol, 1, {}, *level_count};
    if (const bool is_mark = channel.starts_with("@markPriceKline_"); is_mark || channel.starts_with("@kline_")) {
      const std::string interval(channel.substr(channel.find('_') + 1));
      TUVALO_TRY(parse_interval_ms(interval));
      return MarketTopic{is_mark ? Kind::mark_candle : Kind::candle, symbol, 1, interval};
    }
  }
  return make_api_error(ErrorCode::unsupported,
                        "The book is private: the market streams are !markPrice@arr, !contractInfo, and SYMBOL@ with "
                        "markPrice, markPriceKline_INTERVAL, kline_INTERVAL, ticker, depth or bookTicker.");
}

}  // namespace tuvalo::gateway
