#include "gateway/market_topic.hpp"

#include "gateway/market_history.hpp"

namespace tuvalo::gateway {

ApiResult<MarketTopic> parse_market_topic(std::string_view name) {
  using Kind = MarketTopic::Kind;
  constexpr size_t max_symbol_length = 64;
  constexpr std::string_view candle_prefix = "@markPriceKline_";
  const std::string symbol(name.substr(0, name.find('@')));
  const std::string_view channel = name.substr(symbol.size());
  const uint64_t period_s = channel.ends_with("@1s") ? 1 : 3;
  if (name == "!contractInfo") return MarketTopic{Kind::contract_info};
  if (name == "!markPrice@arr" || name == "!markPrice@arr@1s") return MarketTopic{Kind::mark_price, "", period_s};
  if (!symbol.empty() && symbol.size() <= max_symbol_length) {
    if (channel == "@markPrice" || channel == "@markPrice@1s") return MarketTopic{Kind::mark_price, symbol, period_s};
    if (channel.starts_with(candle_prefix)) {
      const std::string interval(channel.substr(candle_prefix.size()));
      TUVALO_TRY(parse_interval_ms(interval));
      return MarketTopic{Kind::mark_candle, symbol, 1, interval};
    }
  }
  return make_api_error(ErrorCode::unsupported,
                        "The book is private: the market streams are SYMBOL@markPrice, !markPrice@arr, "
                        "SYMBOL@markPriceKline_INTERVAL and !contractInfo.");
}

}  // namespace tuvalo::gateway
