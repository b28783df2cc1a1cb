// Candles and tickers of the oracle's prices. The gateway follows the newest blocks, and asks the observer for more.
#include "gateway/market_data_service.hpp"
#include "gateway/observed_candles.hpp"
#include "gateway/routes.hpp"
#include "gateway/view_format.hpp"

namespace tuvalo::gateway {
namespace {

struct CandleRequest {
  protocol::MarketId market = 0;
  uint64_t interval_ms = 0;
  Page page;
  uint64_t required_time_ms = 0;  // As in CandleSeries::select_page().
  CandleSeries followed{};
  ApiResult<std::vector<Candle>> candles{};
  uint64_t last_time_ms = 0;  // Of the last block in `candles`.

  void select_candles(const CandleSeries& series) {
    candles = series.select_page(page, required_time_ms);
    last_time_ms = series.last_time_ms;
  }
  bool needs_observer() const { return !candles || !followed.is_complete_from(page.start_time_ms); }
};

using CandleHandler = std::function<ApiResult<json::value>(const std::vector<CandleRequest>&)>;

// A reply has the newest mark, and every price of an interval that has ended.
CandleRequest make_request(const Market& market, uint64_t interval_ms, const Page& page, uint64_t now_ms) {
  const uint64_t end_time_ms = get_open_time_ms(std::min(page.end_time_ms, now_ms), interval_ms) + interval_ms;
  const uint64_t newest_time_ms = std::max(market.status.oracle_time_ms, get_open_time_ms(now_ms, interval_ms));
  return {market.id, interval_ms, page,
          page.end_time_ms < now_ms ? std::min(newest_time_ms, end_time_ms) : newest_time_ms};
}

// Leaves `request` as it is if the observer fails.
void add_observed_candles(Upstream& observer, CandleRequest& request) {
  if (!request.needs_observer()) return;
  const auto observed = fetch_candles(observer, request.market, request.interval_ms, request.page);
  if (!observed) return;
  request.select_candles(request.followed.join_earlier(*observed));
  if (request.candles) return;
  const auto candles = observed->select_page(request.page, request.required_time_ms);
  const bool is_hiding_candles =
      candles && candles->empty() && request.page.end_time_ms >= request.followed.first_time_ms;
  if (candles && !is_hiding_candles && request.followed.is_after(*candles, request.required_time_ms))
    request.select_candles(*observed);
}

// Calls `describe` with the candles of each request, on a thread where it delays no order.
ApiResult<> read_candles(PublicServices& services, std::vector<CandleRequest> requests, CandleHandler describe,
                         const Reply& reply) {
  uint64_t required_time_ms = 0;
  for (const CandleRequest& request : requests) required_time_ms = std::max(required_time_ms, request.required_time_ms);
  Task answer = [&services, requests = std::move(requests), describe = std::move(describe), reply]() mutable {
    for (CandleRequest& request : requests) {
      request.followed = services.market_data.get_history().get_series(request.market, request.interval_ms,
                                                                       request.page.start_time_ms);
      request.select_candles(request.followed);
    }
    Upstream* observer = services.upstreams.observer;
    if (observer == nullptr || std::ranges::none_of(requests, &CandleRequest::needs_observer))
      return reply(describe(requests));
    const ApiResult<> posted = observer->post_task([=]() mutable {
      for (CandleRequest& request : requests) add_observed_candles(*observer, request);
      reply(describe(requests));
    });
    if (!posted) reply(tl::unexpected(posted.error()));
  };
  services.query_runner.post([&services, required_time_ms, answer = std::move(answer)] {
    services.market_data.wait_for_block(required_time_ms, [&services, answer] { services.query_runner.post(answer); });
  });
  return {};
}

ApiResult<> list_candles(PublicServices& services, const Parameters& parameters, const Reply& reply) {
  const MarketsPtr markets = TUVALO_TRY(get_read_markets(services.chain));
  const Market& market = *TUVALO_TRY(markets->require_symbol(parameters, parameters.find("pair") ? "pair" : "symbol"));
  const uint64_t interval_ms = TUVALO_TRY(parameters.get_text("interval").and_then(parse_interval_ms));
  const Page page = TUVALO_TRY(Page::parse(*markets, parameters, 500));
  const auto describe = [=](const std::vector<CandleRequest>& requests) -> ApiResult<json::value> {
    return requests.front().candles.map([&](const std::vector<Candle>& candles) -> json::value {
      json::array rows;
      for (const Candle& candle : candles) rows.emplace_back(describe_candle(candle, interval_ms, market));
      return rows;
    });
  };
  return read_candles(services, {make_request(market, interval_ms, page, services.chain.get_time_ms())}, describe,
                      reply);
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
  const uint64_t now_ms = services.chain.get_time_ms();
  std::vector<CandleRequest> requests;
  requests.reserve(markets.size());
  for (const Market& market : markets)
    requests.push_back(make_request(market, ticker_interval_ms, make_ticker_page(now_ms), now_ms));
  const auto describe = [markets, is_single = parameters.find("symbol").has_value()](
                            const std::vector<CandleRequest>& answered) -> ApiResult<json::value> {
    json::array rows;
    for (size_t index = 0; index < markets.size(); ++index) {
      const ApiResult<std::vector<Candle>>& candles = answered[index].candles;
      if (!candles) return tl::unexpected(candles.error());
      if (!candles->empty())
        rows.push_back(describe_day_ticker(*candles, answered[index].last_time_ms, markets[index]));
    }
    if (is_single && rows.empty())
      return make_api_error(ErrorCode::unavailable, "{} has had no price in 24 hours.", markets[0].parameters.name);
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
