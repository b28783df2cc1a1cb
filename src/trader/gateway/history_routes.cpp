#include <ranges>

#include "gateway/paging.hpp"
#include "gateway/routes.hpp"

namespace tuvalo::gateway {
namespace {

using protocol::FillType;

protocol::MarketId get_market_id(const Order& order) { return order.terms.market; }
protocol::MarketId get_market_id(const Trade& trade) { return trade.fill.market; }
protocol::MarketId get_market_id(const Income& income) { return income.market.value_or(0); }

// `select` copies the rows on the account's loop. They are formatted on the query runner, where they delay no order.
template <class Row, class Select>
Route make_list_route(json::object (*describe)(const Row&, const Market&), Select select) {
  return {Access::signature, [=](Services& services, const Parameters& parameters, const Reply& reply) -> ApiResult<> {
            const MarketsPtr markets = services.account.get_markets();
            std::vector<Row> rows = TUVALO_TRY(select(services.account.get_store(), *markets, parameters));
            services.query_runner.post([=, rows = std::move(rows)] {
              json::array objects;
              objects.reserve(rows.size());
              for (const Row& row : rows) objects.push_back(describe(row, markets->get_market(get_market_id(row))));
              reply(std::move(objects));
            });
            return {};
          }};
}

ApiResult<std::vector<Trade>> select_trades(const OrderStore& store, const Markets& markets,
                                            const Parameters& parameters) {
  const Page page = TUVALO_TRY(Page::parse(markets, parameters, 500, "fromId"));
  const uint64_t order_id = TUVALO_TRY(parameters.get_integer("orderId", UINT64_MAX, 0));
  const std::deque<Trade>& trades = store.get_trades();
  const auto first = std::ranges::lower_bound(trades, page.first_id, {}, &Trade::id);
  return page.select<Trade>(first, trades.end(), [&](const Trade& trade) {
    const bool is_match = order_id == 0 || trade.order_id == order_id;
    return is_match && page.contains(trade.fill.market, trade.id, trade.time_ms) ? &trade : nullptr;
  });
}

ApiResult<std::vector<Income>> select_incomes(const OrderStore& store, const Markets& markets,
                                              const Parameters& parameters) {
  const Page page = TUVALO_TRY(Page::parse(markets, parameters, 100));
  const std::optional<std::string_view> type = parameters.find("incomeType");
  return page.select<Income>(store.get_incomes().begin(), store.get_incomes().end(), [&](const Income& income) {
    const bool is_match = !type || *type == format_income_type(income.type);
    return is_match && page.contains(income.market, income.id, income.time_ms) ? &income : nullptr;
  });
}

template <class Predicate>
std::vector<Order> select_orders(const OrderStore& store, const Page& page, const Predicate& is_match) {
  const auto& orders = store.get_orders();
  return page.select<Order>(orders.lower_bound(page.first_id), orders.end(), [&](const auto& entry) {
    const Order& order = entry.second;
    return is_match(order) && page.contains(order.terms.market, order.id, order.create_time_ms) ? &order : nullptr;
  });
}

// It omits no order, since a cursor that has passed an id never returns to it.
ApiResult<std::vector<Order>> select_all_orders(const OrderStore& store, const Markets& markets,
                                                const Parameters& parameters) {
  const Page page = TUVALO_TRY(Page::parse(markets, parameters, 500, "orderId"));
  return select_orders(store, page, [](const Order&) { return true; });
}

ApiResult<std::vector<Order>> select_trigger_orders(const OrderStore& store, const Markets& markets,
                                                    const Parameters& parameters) {
  const Page page = TUVALO_TRY(Page::parse(markets, parameters, 500, "algoId"));
  return select_orders(store, page,
                       [](const Order& order) { return order.terms.trigger != protocol::TriggerType::none; });
}

ApiResult<std::vector<Order>> select_forced_orders(const OrderStore& store, const Markets& markets,
                                                   const Parameters& parameters) {
  const Page page = TUVALO_TRY(Page::parse(markets, parameters, 50));
  std::optional<FillType> type;
  if (parameters.find("autoCloseType")) {
    type = TUVALO_TRY(parameters.get_choice<FillType>(
        "autoCloseType", {{"LIQUIDATION", FillType::liquidation}, {"ADL", FillType::auto_deleverage}}));
  }
  return select_orders(store, page, [&](const Order& order) {
    return order.forced_fill_type && (!type || order.forced_fill_type == type);
  });
}

// An order that has no outcome yet is listed, because a bot takes its absence as proof that it did not execute.
auto make_open_order_selector(bool lists_triggers) {
  return [=](const OrderStore& store, const Markets& markets,
             const Parameters& parameters) -> ApiResult<std::vector<Order>> {
    const Market* market = TUVALO_TRY(markets.find_symbol(parameters));
    const uint64_t algo_id = TUVALO_TRY(parameters.get_integer("algoId", UINT64_MAX, 0));
    std::vector<Order> orders;
    for (const LocalOrderId id : store.get_unended_ids()) {
      const Order& order = *store.find_order(id);
      if (order.awaits_trigger() != lists_triggers || (algo_id != 0 && algo_id != id)) continue;
      if (market == nullptr || market->id == order.terms.market) orders.push_back(order);
    }
    return orders;
  };
}

// The newest orders of every stage, newest first.
ApiResult<std::vector<Order>> select_recent_orders(const OrderStore& store, const Markets& /*markets*/,
                                                   const Parameters& parameters) {
  const size_t row_count = TUVALO_TRY(parameters.get_integer("limit", max_row_count, 100));
  std::vector<Order> orders;
  for (const auto& [id, order] : store.get_orders() | std::views::reverse | std::views::take(row_count)) {
    orders.push_back(order);
  }
  return orders;
}

}  // namespace

void add_history_routes(Routes& routes) {
  routes.insert({
      {"GET /fapi/v1/openOrders", make_list_route(describe_order, make_open_order_selector(false))},
      {"GET /fapi/v1/openAlgoOrders", make_list_route(describe_algo_order, make_open_order_selector(true))},
      {"GET /fapi/v1/allOrders", make_list_route(describe_order, select_all_orders)},
      {"GET /fapi/v1/allAlgoOrders", make_list_route(describe_algo_order, select_trigger_orders)},
      {"GET /fapi/v1/forceOrders", make_list_route(describe_order, select_forced_orders)},
      {"GET /fapi/v1/userTrades", make_list_route(describe_trade, select_trades)},
      {"GET /fapi/v1/income", make_list_route(describe_income, select_incomes)},
      {"GET /tuvalo/v1/orders", make_list_route(describe_order, select_recent_orders)},
  });
}

}  // namespace tuvalo::gateway
