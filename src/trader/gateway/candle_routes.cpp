// Candles and tickers of the oracle's prices. The gateway has those since it started, and asks the observer for more.
#include "gateway/market_data_service.hpp"
#include "gateway/observed_candles.hpp"
#include "gateway/routes.hpp"
#include "gateway/view_format.hpp"

namespace tuvalo::gateway {
namespace {

// The gateway's own samples cover an observer's lag up to this.
constexpr uint64_t max_observer_lag_ms = api::minute_ms;

struct CandleRequest {
  protocol::MarketId market = 0;
  uint64_t interval_ms = 0;
  Page page;
  std::vector<Candle> candles{};  // The leading Page::get_end_index() that are known, ascending.
  bool is_complete = false;       // An interval without a candle had no price.

  void keep_leading_candles(const std::vector<Candle>& known) {
    Page leading_page = page;
    leading_page.row_count = page.get_end_index();
    leading_page.skipped_row_count = 0;
    candles = leading_page.select<Candle>(known.begin(), known.end(), [&](const Candle& candle) {
      return candle.time_ms <= page.end_time_ms ? &candle : nullptr;
    });
  }
};

using CandleHandler = std::function<ApiResult<json::value>(const std::vector<CandleRequest>&)>;

// Leaves `request` as it is if the observer fails.
void add_observed_candles(Upstream& observer, CandleRequest& request, uint64_t now_ms) {
  const auto observed = fetch_candles(observer, request.market, request.interval_ms, request.page, now_ms);
  if (!observed) return;
  request.is_complete = observed->has_first_block && observed->indexed_time_ms + max_observer_lag_ms >= now_ms;
  request.keep_leading_candles(observed->merge_samples(request.candles));
}

// Calls `describe` with the candles of each request, on a thread where it delays no order.
ApiResult<> read_candles(PublicServices& services, std::vector<CandleRequest> requests, CandleHandler describe,
                         const Reply& reply) {
  services.query_runner.post([&services, requests = std::move(requests), describe = std::move(describe), reply,
                              now_ms = services.chain.get_time_ms()]() mutable {
    for (CandleRequest& request : requests) {
      request.keep_leading_candles(services.market_data.get_history().list_candles(request.market, request.interval_ms,
                                                                                   request.page.start_time_ms));
    }
    Upstream* observer = services.upstreams.observer;
    if (observer == nullptr) return reply(describe(requests));
    const ApiResult<> posted = observer->post_task([=]() mutable {
      for (CandleRequest& request : requests) add_observed_candles(*observer, request, now_ms);
      reply(describe(requests));
    });
    if (!posted) reply(tl::unexpected(posted.error()));
  });
  return {};
}

// Fails if an interval that has ended lacks a candle, from the page's start time to its end.
ApiResult<> check_candles(std::span<const Candle> candles, const Page& page, uint64_t interval_ms, uint64_t now_ms) {
  const auto make_gap_error = [](uint64_t start_time_ms, uint64_t end_time_ms) {
    return make_api_error(ErrorCode::outcome_unknown,
                          "The gateway has no candles from time {} to {}: it records them only while it runs and the "
                          "price is fed, and no observer at observer_url has answered for the whole chain. Use a later "
                          "startTime, or none for the newest candles that it has.",
                          start_time_ms, end_time_ms);
  };
  uint64_t next_time_ms = page.start_time_ms;
  if (page.skipped_row_count > 0 && !candles.empty()) next_time_ms += page.skipped_row_count * interval_ms;
  for (const Candle& candle : candles) {
    if (candle.time_ms >= next_time_ms + interval_ms) return make_gap_error(next_time_ms, candle.time_ms);
    next_time_ms = candle.time_ms + interval_ms;
  }
  if (candles.size() == page.row_count || page.skipped_row_count > 0 || next_time_ms > now_ms) return {};
  const uint64_t open_time_ms = get_open_time_ms(next_time_ms + interval_ms - 1, interval_ms);
  if (open_time_ms > page.end_time_ms || open_time_ms + interval_ms > now_ms) return {};
  return make_gap_error(open_time_ms, std::min(page.end_time_ms, now_ms));
}

ApiResult<> list_candles(PublicServices& services, const Parameters& parameters, const Reply& reply) {
  const MarketsPtr markets = TUVALO_TRY(get_read_markets(services.chain));
  const Market& market = *TUVALO_TRY(markets->require_symbol(parameters, parameters.find("pair") ? "pair" : "symbol"));
  const uint64_t interval_ms = TUVALO_TRY(parameters.get_text("interval").and_then(parse_interval_ms));
  const Page page = TUVALO_TRY(Page::parse(*markets, parameters, 500));
  const auto describe =
      [=, now_ms = services.chain.get_time_ms()](const std::vector<CandleRequest>& requests) -> ApiResult<json::value> {
    const std::vector<Candle>& candles = requests.front().candles;
    const auto selected =
        page.select<Candle>(candles.begin(), candles.end(), [](const Candle& candle) { return &candle; });
    if (page.has_start && !requests.front().is_complete) TUVALO_TRY(check_candles(selected, page, interval_ms, now_ms));
    json::array rows;
    for (const Candle& candle : selected) rows.emplace_back(describe_candle(candle, interval_ms, market));
    return rows;
  };
  return read_candles(services, {{market.id, interval_ms, page}}, describe, reply);
}

// Clients take a ticker's price for the current one, so a market whose mark is stale has no ticker.
ApiResult<std::vector<Market>> select_priced_markets(const ChainConnection& chain, const Parameters& parameters) {
  const MarketsPtr markets = TUVALO_TRY(get_read_markets(chain));
  const auto has_price = [](const Market& market) {
    return !market.status.is_mark_stale && market.status.oracle_price.value > 0;
  };
  std::vector<Market> selected;
  if (const Market* market = TUVALO_TRY(markets->find_symbol(parameters))) {
    if (has_price(*market)) return std::vector{*market};
    return make_api_error(ErrorCode::unavailable, "The mark price of {} is stale.", market->parameters.name);
  }
  std::ranges::copy_if(markets->get_all(), std::back_inserter(selected), has_price);
  return selected;
}

ApiResult<> list_day_tickers(PublicServices& services, const Parameters& parameters, const Reply& reply) {
  const std::vector<Market> markets = TUVALO_TRY(select_priced_markets(services.chain, parameters));
  const Page page{.start_time_ms = services.chain.get_time_ms() - api::day_ms,
                  .end_time_ms = UINT64_MAX,
                  .row_count = api::day_ms / ticker_interval_ms + 1,
                  .has_start = true};
  std::vector<CandleRequest> requests;
  requests.reserve(markets.size());
  for (const Market& market : markets) requests.push_back({market.id, ticker_interval_ms, page});
  const auto describe = [markets, is_single = parameters.find("symbol").has_value()](
                            const std::vector<CandleRequest>& answered) -> ApiResult<json::value> {
    json::array rows;
    for (size_t index = 0; index < markets.size(); ++index)
      rows.push_back(describe_day_ticker(answered[index].candles, markets[index]));
    return is_single ? rows.front() : rows;
  };
  return read_candles(services, std::move(requests), describe, reply);
}

ApiResult<> list_price_tickers(PublicServices& services, const Parameters& parameters, const Reply& reply) {
  json::array rows;
  for (const Market& market : TUVALO_TRY(select_priced_markets(services.chain, parameters))) {
    rows.push_back({{"symbol", market.parameters.name},
                    {"price", format_price(market.status.oracle_price, market)},
                    {"time", market.status.oracle_time_ms}});
  }
  reply(parameters.find("symbol") ? rows.front() : rows);
  return {};
}

}  // namespace

void add_candle_routes(Routes& routes) {
  routes.insert({
      {"GET /fapi/v1/klines", make_public_route(list_candles)},
      {"GET /fapi/v1/markPriceKlines", make_public_route(list_candles)},
      {"GET /fapi/v1/indexPriceKlines", make_public_route(list_candles)},
      {"GET /fapi/v1/ticker/24hr", make_public_route(list_day_tickers)},
      {"GET /fapi/v1/ticker/price", make_public_route(list_price_tickers)},
      {"GET /fapi/v2/ticker/price", make_public_route(list_price_tickers)},
  });
}

}  // namespace tuvalo::gateway
