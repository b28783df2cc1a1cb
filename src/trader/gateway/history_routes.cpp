#include <ranges>

#include "gateway/completeness.hpp"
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
  const Handler handler = [=](Services& services, const Parameters& parameters, const Reply& reply) -> ApiResult<> {
    const MarketsPtr markets = services.account.get_markets();
    std::vector<Row> rows = TUVALO_TRY(select(services.account.get_store(), *markets, parameters));
    auto format_rows = [=, rows = std::move(rows)] {
      json::array objects;
      objects.reserve(rows.size());
      for (const Row& row : rows) objects.push_back(describe(row, markets->get_market(get_market_id(row))));
      reply(std::move(objects));
    };
    services.account.wait_until_durable(
        services.account.get_store().get_next_order_id() - 1,
        [&services, reply, format_rows = std::move(format_rows)](const ApiResult<>& synced) mutable {
          if (!synced) return reply(tl::unexpected(synced.error()));
          services.query_runner.post(std::move(format_rows));
        });
    return {};
  };
  return require_synchronization({Access::signature, handler});
}

// A cursor need not be any order's id, so an id that matches none stays as it is.
LocalOrderId resolve_order_id(const OrderStore& store, uint64_t local_or_chain_id) {
  const Order* order = local_or_chain_id != 0 ? store.find_order_by_any_id(local_or_chain_id) : nullptr;
  return order != nullptr ? order->id : local_or_chain_id;
}

ApiResult<std::vector<Trade>> select_trades(const OrderStore& store, const Markets& markets,
                                            const Parameters& parameters) {
  const Page page = TUVALO_TRY(Page::parse(markets, parameters, 500, "fromId"));
  if (page.first_id > 0 && store.is_lost_trade_id(page.first_id - 1)) {
    return make_api_error(ErrorCode::outcome_unknown,
                          "fromId {} is from records of an earlier release that this journal lacks, so their trades "
                          "have other ids here. Continue from a startTime, and match trades by stealthAddress.",
                          page.first_id);
  }
  const uint64_t order_id = resolve_order_id(store, TUVALO_TRY(parameters.get_integer("orderId", UINT64_MAX, 0)));
  const Order* order = store.find_order(order_id);
  // A trade that the gateway saw before its order has the chain id.
  const uint64_t chain_id = order != nullptr && !order->forced_fill_type ? order->terms.client_order_id : order_id;
  const std::deque<Trade>& trades = store.get_trades();
  const auto first = std::ranges::lower_bound(trades, page.first_id, {}, &Trade::id);
  const auto is_match = [&](const Trade& trade) {
    return order_id == 0 || trade.order_id == order_id || trade.order_id == chain_id;
  };
  std::vector<Trade> rows = page.select<Trade>(first, trades.end(), [&](const Trade& trade) {
    return is_match(trade) && page.contains(trade.fill.market, trade.id, trade.time_ms) ? &trade : nullptr;
  });
  if (order != nullptr && order->is_filled_size_known()) {
    protocol::Size listed_size;
    for (const Trade& trade : trades | std::views::filter(is_match)) listed_size += trade.fill.size;
    if (listed_size == order->filled_size) return rows;
  }
  TUVALO_TRY(check_completeness(store, {RowKind::trade}, PageExtent::create(page, rows)));
  return rows;
}

ApiResult<std::vector<Income>> select_incomes(const OrderStore& store, const Markets& markets,
                                              const Parameters& parameters) {
  const Page page = TUVALO_TRY(Page::parse(markets, parameters, 100));
  const std::optional<std::string_view> type = parameters.find("incomeType");
  std::vector<Income> rows =
      page.select<Income>(store.get_incomes().begin(), store.get_incomes().end(), [&](const Income& income) {
        const bool is_match = !type || *type == format_income_type(income.type);
        return is_match && page.contains(income.market, income.id, income.time_ms) ? &income : nullptr;
      });
  std::vector<RowKind> kinds;
  const bool is_transfer =
      type == format_income_type(IncomeType::transfer) || type == format_income_type(IncomeType::internal_transfer);
  if (!is_transfer) kinds.push_back(RowKind::income);
  // A write-off is an INSURANCE_CLEAR without a market.
  if (!page.market && (!type || is_transfer || type == format_income_type(IncomeType::insurance_clear)))
    kinds.push_back(RowKind::transfer);
  TUVALO_TRY(check_completeness(store, kinds, PageExtent::create(page, rows)));
  return rows;
}

template <class Predicate>
std::vector<Order> select_orders(const OrderStore& store, Page& page, const Predicate& is_match) {
  // Bots start paging from a small number such as 1, which can also be the chain id of another client's order.
  if (page.first_id >= OrderStore::min_order_id) page.first_id = resolve_order_id(store, page.first_id);
  const auto& orders = store.get_orders();
  return page.select<Order>(orders.lower_bound(page.first_id), orders.end(), [&](const auto& entry) -> const Order* {
    const Order& order = entry.second;
    if (order.is_outage_acknowledged && !order.is_filled_size_known()) return nullptr;
    return is_match(order) && page.contains(order.terms.market, order.id, order.create_time_ms) ? &order : nullptr;
  });
}

// Clients read a null filled size as zero, so no page has such an order.
ApiResult<std::vector<Order>> check_order_page(std::vector<Order> rows, RowKind kind, const Page& page,
                                               const OrderStore& store) {
  if (const auto row = std::ranges::find(rows, false, &Order::is_filled_size_known); row != rows.end()) {
    return make_api_error(ErrorCode::outcome_unknown,
                          "The fills of order {} are unknown: the gateway lacks its updates. The gateway reads "
                          "them from the statement if it has observer_url and the viewer key. To do without such "
                          "orders, use a later startTime or POST /tuvalo/v1/acknowledgeOutage.",
                          row->id);
  }
  // Clients filter a page by status, and so would omit an order that may have filled.
  for (const Order& order : rows) {
    if (order.status != OrderStatus::unknown || order.filled_size == protocol::Size() || order.is_outage_acknowledged)
      continue;
    return make_api_error(
        ErrorCode::outcome_unknown,
        "Order {} ended while this journal had no updates, and its fills do not show how. To list it with the status "
        "UNKNOWN, POST /tuvalo/v1/acknowledgeOutage.",
        order.id);
  }
  TUVALO_TRY(check_completeness(store, {kind}, PageExtent::create(page, rows)));
  return rows;
}

// It includes orders without an outcome, since a cursor that has passed an id never returns to it.
ApiResult<std::vector<Order>> select_all_orders(const OrderStore& store, const Markets& markets,
                                                const Parameters& parameters) {
  Page page = TUVALO_TRY(Page::parse(markets, parameters, 500, "orderId"));
  return check_order_page(select_orders(store, page, [](const Order&) { return true; }), RowKind::order, page, store);
}

ApiResult<std::vector<Order>> select_trigger_orders(const OrderStore& store, const Markets& markets,
                                                    const Parameters& parameters) {
  Page page = TUVALO_TRY(Page::parse(markets, parameters, 500, "algoId"));
  const auto has_trigger = [](const Order& order) { return order.terms.trigger != protocol::TriggerType::none; };
  return check_order_page(select_orders(store, page, has_trigger), RowKind::trigger_order, page, store);
}

ApiResult<std::vector<Order>> select_forced_orders(const OrderStore& store, const Markets& markets,
                                                   const Parameters& parameters) {
  Page page = TUVALO_TRY(Page::parse(markets, parameters, 50));
  std::optional<FillType> type;
  if (parameters.find("autoCloseType")) {
    type = TUVALO_TRY(parameters.get_choice<FillType>(
        "autoCloseType", {{"LIQUIDATION", FillType::liquidation}, {"ADL", FillType::auto_deleverage}}));
  }
  const auto is_match = [&](const Order& order) {
    return order.forced_fill_type && (!type || order.forced_fill_type == type);
  };
  return check_order_page(select_orders(store, page, is_match), RowKind::forced_order, page, store);
}

// An order that has no outcome yet is listed, because a bot takes its absence as proof that it did not execute.
auto make_open_order_selector(bool lists_triggers) {
  return [=](const OrderStore& store, const Markets& markets,
             const Parameters& parameters) -> ApiResult<std::vector<Order>> {
    const Market* market = TUVALO_TRY(markets.find_symbol(parameters));
    const uint64_t algo_id = resolve_order_id(store, TUVALO_TRY(parameters.get_integer("algoId", UINT64_MAX, 0)));
    std::vector<Order> orders;
    for (const LocalOrderId id : store.get_unended_ids()) {
      const Order& order = *store.find_order(id);
      if (order.awaits_trigger() != lists_triggers || (algo_id != 0 && algo_id != id)) continue;
      if (market == nullptr || market->id == order.terms.market) orders.push_back(order);
    }
    return orders;
  };
}

// The newest orders of every stage that the store has, newest first. The status says whether it lacks any.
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
