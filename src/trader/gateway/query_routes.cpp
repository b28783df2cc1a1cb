#include <ranges>

#include "exchange/decimal.hpp"
#include "gateway/routes.hpp"

namespace tuvalo::gateway {
namespace {

constexpr uint64_t default_row_count = 500;
constexpr uint64_t max_row_count = 1'000;

// Binance's paging. With a start, a page holds the first rows from there on, and without one the newest.
struct Page {
  const Market* market = nullptr;
  uint64_t first_id = 0;
  uint64_t start_time_ms = 0;
  uint64_t end_time_ms = 0;
  size_t row_count = 0;
  bool has_start = false;

  static ApiResult<Page> parse(const Markets& markets, const Parameters& parameters, std::string_view first_id_name) {
    Page page;
    page.market = TUVALO_TRY(markets.find_symbol(parameters));
    page.first_id = TUVALO_TRY(parameters.get_integer(first_id_name, UINT64_MAX, 0));
    page.start_time_ms = TUVALO_TRY(parameters.get_integer("startTime", UINT64_MAX, 0));
    page.end_time_ms = TUVALO_TRY(parameters.get_integer("endTime", UINT64_MAX, UINT64_MAX));
    page.row_count = TUVALO_TRY(parameters.get_integer("limit", max_row_count, default_row_count));
    page.has_start = parameters.find_any({first_id_name, "startTime"}).has_value();
    return page;
  }

  bool contains(protocol::MarketId row_market, uint64_t id, uint64_t time_ms) const {
    return (market == nullptr || market->id == row_market) && id >= first_id && time_ms >= start_time_ms &&
           time_ms <= end_time_ms;
  }

  // `rows` and the result are ascending. `describe` returns nothing for a row outside the page.
  template <class Rows, class Describe>
  json::array select(const Rows& rows, const Describe& describe) const {
    json::array selected;
    const auto collect = [&](auto row, const auto& end) {
      for (; row != end && selected.size() < row_count; ++row) {
        if (std::optional<json::object> object = describe(*row)) selected.push_back(std::move(*object));
      }
    };
    has_start ? collect(rows.begin(), rows.end()) : collect(rows.rbegin(), rows.rend());
    if (!has_start) std::reverse(selected.begin(), selected.end());
    return selected;
  }
};

ApiResult<json::value> list_trades(Services& services, const Parameters& parameters) {
  const Markets& markets = *services.account.get_markets();
  const Page page = TUVALO_TRY(Page::parse(markets, parameters, "fromId"));
  const uint64_t order_id = TUVALO_TRY(parameters.get_integer("orderId", UINT64_MAX, 0));
  return page.select(services.account.get_store().get_trades(), [&](const Trade& trade) -> std::optional<json::object> {
    if (!page.contains(trade.fill.market, trade.id, trade.time_ms)) return std::nullopt;
    if (order_id != 0 && trade.fill.client_order_id != order_id) return std::nullopt;
    return describe_trade(trade, markets.get_market(trade.fill.market));
  });
}

// An order that is neither pre-confirmed nor saved is not listed as a Binance order.
bool is_listed(const Order& order) { return order.status != OrderStatus::pending || order.timeline.leader; }

ApiResult<json::value> list_all_orders(Services& services, const Parameters& parameters) {
  const Markets& markets = *services.account.get_markets();
  const Page page = TUVALO_TRY(Page::parse(markets, parameters, "orderId"));
  return page.select(services.account.get_store().get_orders(), [&](const auto& entry) -> std::optional<json::object> {
    const Order& order = entry.second;
    if (!is_listed(order) || !page.contains(order.terms.market, order.get_id(), order.create_time_ms))
      return std::nullopt;
    return describe_order(order, markets.get_market(order.terms.market));
  });
}

Route make_open_orders_route(bool lists_triggers) {
  return {Access::signature,
          make_query_handler([=](Services& services, const Parameters& parameters) -> ApiResult<json::value> {
            const Markets& markets = *services.account.get_markets();
            const Market* market = TUVALO_TRY(markets.find_symbol(parameters));
            const OrderStore& store = services.account.get_store();
            json::array orders;
            for (const protocol::ClientOrderId id : store.get_unended_ids()) {
              const Order& order = *store.find_order(id);
              if (!is_listed(order) || order.awaits_trigger() != lists_triggers) continue;
              if (market != nullptr && market->id != order.terms.market) continue;
              orders.push_back((lists_triggers ? describe_algo_order : describe_order)(
                  order, markets.get_market(order.terms.market)));
            }
            return orders;
          })};
}

// The newest orders of every stage, newest first.
ApiResult<json::value> list_recent_orders(Services& services, const Parameters& parameters) {
  const size_t row_count = TUVALO_TRY(parameters.get_integer("limit", max_row_count, 100));
  const OrderStore& store = services.account.get_store();
  std::vector<const Order*> orders;
  for (const protocol::ClientOrderId id : store.get_unended_ids()) orders.push_back(store.find_order(id));
  for (const protocol::ClientOrderId id : store.get_ended_ids() | std::views::reverse | std::views::take(row_count)) {
    orders.push_back(store.find_order(id));
  }
  std::ranges::sort(orders, std::greater(),
                    [](const Order* order) { return std::pair(order->create_time_ms, order->get_id()); });
  json::array rows;
  for (const Order* order : orders | std::views::take(row_count)) {
    rows.push_back(describe_order(*order, services.account.get_markets()->get_market(order->terms.market)));
  }
  return rows;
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

ApiResult<json::value> get_exchange_info(Services& services, const Parameters& /*parameters*/) {
  json::array assets;
  assets.push_back({{"asset", "USDC"}, {"marginAvailable", true}});
  return json::object{{"timezone", "UTC"},
                      {"serverTime", services.account.get_time_ms()},
                      {"rateLimits", json::array()},
                      {"exchangeFilters", json::array()},
                      {"assets", std::move(assets)},
                      {"symbols", TUVALO_TRY(describe_markets(*services.account.get_markets(), {}, describe_market))}};
}

ApiResult<json::value> get_premium_index(Services& services, const Parameters& parameters) {
  return describe_markets(*services.account.get_markets(), parameters, [&](const Market& market) {
    return describe_premium_index(market, services.account.get_time_ms());
  });
}

ApiResult<json::value> list_price_history(Services& services, const Parameters& parameters) {
  const Market& market = *TUVALO_TRY(services.account.get_markets()->require_symbol(parameters));
  const uint64_t start_time_ms = TUVALO_TRY(parameters.get_integer("startTime", UINT64_MAX, 0));
  return services.account.get_price_history().describe_prices(market, start_time_ms);
}

ApiResult<json::value> get_leverage_brackets(Services& services, const Parameters& parameters) {
  json::value brackets =
      TUVALO_TRY(describe_markets(*services.account.get_markets(), parameters, describe_leverage_brackets));
  return brackets.is_array() ? brackets : json::array(1, brackets);
}

ApiResult<json::value> get_commission_rate(Services& services, const Parameters& parameters) {
  const protocol::MarketParameters& market =
      TUVALO_TRY(services.account.get_markets()->require_symbol(parameters))->parameters;
  return json::object{{"symbol", market.name},
                      {"makerCommissionRate", exchange::format_multiple(market.maker_fee_ppm, {1, 6})},
                      {"takerCommissionRate", exchange::format_multiple(market.taker_fee_ppm, {1, 6})}};
}

ApiResult<json::value> get_time(Services& services, const Parameters& /*parameters*/) {
  return json::object{{"serverTime", services.account.get_time_ms()}};
}

ApiResult<json::value> get_chain_status(Services& services, const Parameters& /*parameters*/) {
  const client::ClientStatus status = services.account.get_status();
  return json::object{{"state", get_name(status.state)},
                      {"finalized_height", status.height.value},
                      {"age_ms", status.age / 1ms},
                      {"validator", status.validator ? json::value(*status.validator) : json::value()}};
}

Handler make_constant_handler(const ApiResult<json::value>& result) {
  return make_query_handler([result](Services&, const Parameters&) { return result; });
}

}  // namespace

void add_query_routes(Routes& routes) {
  routes.insert({
      {"GET /fapi/v1/ping", {Access::open, make_constant_handler(json::object())}},
      {"GET /fapi/v1/time", {Access::open, make_query_handler(get_time)}},
      {"GET /fapi/v1/exchangeInfo", {Access::open, make_query_handler(get_exchange_info)}},
      {"GET /fapi/v1/premiumIndex", {Access::open, make_query_handler(get_premium_index)}},
      {"GET /fapi/v1/leverageBracket", {Access::signature, make_query_handler(get_leverage_brackets)}},
      {"GET /fapi/v1/commissionRate", {Access::signature, make_query_handler(get_commission_rate)}},
      {"GET /fapi/v1/positionSide/dual",
       {Access::signature, make_constant_handler(json::object{{"dualSidePosition", false}})}},
      {"GET /fapi/v1/openOrders", make_open_orders_route(false)},
      {"GET /fapi/v1/openAlgoOrders", make_open_orders_route(true)},
      {"GET /fapi/v1/allOrders", {Access::signature, make_query_handler(list_all_orders)}},
      {"GET /fapi/v1/userTrades", {Access::signature, make_query_handler(list_trades)}},
      {"GET /tuvalo/v1/status", {Access::open, make_query_handler(get_chain_status)}},
      {"GET /tuvalo/v1/prices", {Access::open, make_query_handler(list_price_history)}},
      {"GET /tuvalo/v1/orders", {Access::signature, make_query_handler(list_recent_orders)}},
  });
  const Handler refuse = make_constant_handler(
      make_api_error(ErrorCode::unsupported,
                     "The book is private: there is no depth, trade tape or open interest. See premiumIndex."));
  for (const char* path :
       {"v1/depth", "v1/trades", "v1/historicalTrades", "v1/aggTrades", "v1/klines", "v1/openInterest",
        "v1/ticker/24hr", "v1/ticker/bookTicker", "v1/ticker/price", "v2/ticker/price"}) {
    routes.emplace(fmt::format("GET /fapi/{}", path), Route{Access::open, refuse});
  }
}

}  // namespace tuvalo::gateway
