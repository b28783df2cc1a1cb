#include "exchange/decimal.hpp"
#include "gateway/completeness.hpp"
#include "gateway/market_data_service.hpp"
#include "gateway/reference_venue.hpp"
#include "gateway/routes.hpp"

namespace tuvalo::gateway {
namespace {

struct MarketQuery {
  const Markets& markets;
  const MarketDataService& data;
  const Parameters& parameters;
  uint64_t now_ms = 0;
};

tl::unexpected<ApiError> make_unread_markets_error() {
  return make_api_error(ErrorCode::unavailable, "The gateway reaches too few validators to read the markets.");
}

Route make_public_query_route(std::function<ApiResult<json::value>(const ChainConnection&)> query) {
  return make_public_route([query = std::move(query)](PublicServices& services, const Parameters&, const Reply& reply) {
    reply(query(services.chain));
    return ApiResult<>();
  });
}

// `answer` runs on the query runner, where it delays no order.
Route make_market_route(ApiResult<json::value> (*answer)(const MarketQuery&), Access access = Access::open) {
  const auto handler = [answer](PublicServices& services, const Parameters& parameters,
                                const Reply& reply) -> ApiResult<> {
    services.query_runner.post(
        [=, &data = services.market_data, markets = TUVALO_TRY(get_read_markets(services.chain)),
         now_ms = services.chain.get_time_ms()] { reply(answer({*markets, data, parameters, now_ms})); });
    return ApiResult<>();
  };
  return make_public_route(handler, access);
}

// One object if the request names a symbol, and otherwise an array of all.
template <class Describe>
ApiResult<json::value> describe_markets(const Markets& markets, const Parameters& parameters,
                                        const Describe& describe) {
  if (const Market* market = TUVALO_TRY(markets.find_symbol(parameters))) return describe(*market);
  json::array all;
  for (const Market& market : markets.get_all()) all.push_back(describe(market));
  return all;
}

ApiResult<json::value> get_exchange_info(const MarketQuery& query) {
  json::array assets;
  assets.push_back({{"asset", "USDC"}, {"marginAvailable", true}, {"autoAssetExchange", "0"}});
  return json::object{
      {"timezone", "UTC"},           {"serverTime", query.now_ms},
      {"rateLimits", json::array()}, {"exchangeFilters", json::array()},
      {"assets", std::move(assets)}, {"symbols", TUVALO_TRY(describe_markets(query.markets, {}, describe_market))}};
}

ApiResult<json::value> get_premium_index(const MarketQuery& query) {
  return describe_markets(query.markets, query.parameters,
                          [&](const Market& market) { return describe_premium_index(market, query.now_ms); });
}

// Binance clients do not read isMarkStale. In a halt, the last marks are still the chain's.
Route make_premium_index_route() {
  return make_public_route([route = make_market_route(get_premium_index)](PublicServices& services,
                                                                          const Parameters& parameters,
                                                                          const Reply& reply) -> ApiResult<> {
    if (services.chain.are_markets_outdated() && services.chain.get_status().state != client::ClientState::stalled)
      return make_unread_markets_error();
    return route.public_handler(services, parameters, reply);
  });
}

ApiResult<json::value> get_funding_info(const MarketQuery& query) {
  return describe_markets(query.markets, {}, describe_funding_info);
}

ApiResult<json::value> list_funding_rates(const MarketQuery& query) {
  const Page page = TUVALO_TRY(Page::parse(query.markets, query.parameters, 100));
  const MarketHistory::FundingRates& rates = query.data.get_history().get_funding_rates();
  const auto find_rate = [&](const auto& entry) {
    return page.contains(entry.second.market, 0, entry.second.time_ms) ? &entry.second : nullptr;
  };
  const std::vector<FundingRate> selected = page.select<FundingRate>(rates.begin(), rates.end(), find_rate);
  const uint64_t first_time_ms = query.data.get_first_funding_time_ms();
  const bool is_newest_page_complete = !page.has_start && selected.size() == page.row_count &&
                                       (selected.empty() || selected.front().time_ms >= first_time_ms);
  if (page.start_time_ms < first_time_ms && !is_newest_page_complete) {
    return make_api_error(ErrorCode::outcome_unknown,
                          "The funding rates before time {} are unknown. The gateway fetches those of the last 60 days "
                          "after it starts. To do without them, use that time as startTime.",
                          first_time_ms);
  }
  json::array rows;
  for (const FundingRate& rate : selected) {
    rows.push_back(describe_funding_rate(rate, query.markets.get_market(rate.market)));
  }
  return rows;
}

ApiResult<json::value> list_price_history(const MarketQuery& query) {
  const Market& market = *TUVALO_TRY(query.markets.require_symbol(query.parameters));
  const uint64_t start_time_ms = TUVALO_TRY(query.parameters.get_integer("startTime", UINT64_MAX, 0));
  return query.data.get_price_history().describe_prices(market, start_time_ms);
}

ApiResult<json::value> get_leverage_brackets(const MarketQuery& query) {
  json::value brackets = TUVALO_TRY(describe_markets(query.markets, query.parameters, describe_leverage_brackets));
  return brackets.is_array() ? brackets : json::array(1, brackets);
}

json::value get_time(const ChainConnection& chain) { return json::object{{"serverTime", chain.get_time_ms()}}; }

json::object describe_status(const client::ClientStatus& status) {
  return {{"state", get_name(status.state)},
          {"finalized_height", status.height.value},
          {"age_ms", status.age / 1ms},
          {"validator", status.validator ? json::value(*status.validator) : json::value()}};
}

Route make_status_route() {
  Route route =
      make_public_query_route([](const ChainConnection& chain) { return describe_status(chain.get_status()); });
  route.handler = make_query_handler([](Services& services, const Parameters& /*parameters*/) {
    json::object status = describe_status(services.account.get_status());
    status["state"] = services.account.get_state_name();
    status["needs_outage_acknowledgement"] = services.account.needs_outage_acknowledgement();
    status["has_missing_orders"] = has_missing_orders(services.account.get_store());
    status["sent_bundle_count"] = services.account.get_sent_bundle_count();
    return status;
  });
  route.describes_account = true;
  return route;
}

ApiResult<json::value> refuse_private_data(const ChainConnection& /*chain*/) {
  return make_api_error(ErrorCode::unsupported,
                        "The book is private: there is no trade tape or open interest. See premiumIndex and klines.");
}

// `answer` runs on the venue's runner.
Route make_venue_route(ApiResult<json::value> (*answer)(ReferenceVenue&, const Markets&, const Parameters&)) {
  return make_public_route(
      [answer](PublicServices& services, const Parameters& parameters, const Reply& reply) -> ApiResult<> {
        ReferenceVenue* venue = services.upstreams.reference_venue;
        if (venue == nullptr) return make_missing_venue_error();
        const MarketsPtr markets = TUVALO_TRY(get_read_markets(services.chain));
        return venue->get_upstream().post_task([=] { reply(answer(*venue, *markets, parameters)); });
      });
}

ApiResult<json::value> get_depth(ReferenceVenue& venue, const Markets& markets, const Parameters& parameters) {
  const Market& market = *TUVALO_TRY(markets.require_symbol(parameters));
  return venue.describe_depth(market, TUVALO_TRY(parameters.get_integer("limit", 1'000, 500)));
}

ApiResult<json::value> get_book_tickers(ReferenceVenue& venue, const Markets& markets, const Parameters& parameters) {
  const Market* market = TUVALO_TRY(markets.find_symbol(parameters));
  return market != nullptr ? venue.describe_book_ticker(*market) : venue.list_book_tickers(markets);
}

}  // namespace

ApiResult<MarketsPtr> get_read_markets(const ChainConnection& chain) {
  if (!chain.has_read_markets()) return make_unread_markets_error();
  return chain.get_markets();
}

void add_market_routes(Routes& routes) {
  routes.insert({
      {"GET /fapi/v1/exchangeInfo", make_market_route(get_exchange_info)},
      {"GET /fapi/v1/premiumIndex", make_premium_index_route()},
      {"GET /fapi/v1/fundingInfo", make_market_route(get_funding_info)},
      {"GET /fapi/v1/fundingRate", make_market_route(list_funding_rates)},
      {"GET /fapi/v1/depth", make_venue_route(get_depth)},
      {"GET /fapi/v1/ticker/bookTicker", make_venue_route(get_book_tickers)},
      {"GET /fapi/v1/leverageBracket", make_market_route(get_leverage_brackets, Access::signature)},
      {"GET /tuvalo/v1/status", make_status_route()},
      {"GET /tuvalo/v1/prices", make_market_route(list_price_history)},
  });
  // Clients of the futures API also check their connection and their clock on the spot API.
  for (const char* prefix : {"/fapi/v1", "/api/v3"}) {
    routes.emplace(fmt::format("GET {}/ping", prefix),
                   make_public_query_route([](const ChainConnection&) { return json::object(); }));
    routes.emplace(fmt::format("GET {}/time", prefix), make_public_query_route(get_time));
  }
  for (const char* path : {"v1/trades", "v1/historicalTrades", "v1/aggTrades", "v1/openInterest"}) {
    routes.emplace(fmt::format("GET /fapi/{}", path), make_public_query_route(refuse_private_data));
  }
}

}  // namespace tuvalo::gateway
