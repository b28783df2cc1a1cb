#include <ranges>

#include "gateway/completeness.hpp"
#include "gateway/routes.hpp"

namespace tuvalo::gateway {
namespace {

using protocol::FillType;

// Gives a list's rows. It runs on the query runner, where reading the archive delays no order, and owns what it reads.
template <class Row>
using RowReader = std::function<ApiResult<std::vector<Row>>()>;

// `select` runs on the account's loop, and returns a RowReader.
template <class Row, class Select>
Route make_list_route(json::object (*describe)(const Row&, const Market&), Select select) {
  const Handler handler = [=](Services& services, const Parameters& parameters, const Reply& reply) -> ApiResult<> {
    const MarketsPtr markets = services.account.get_markets();
    RowReader<Row> read_rows = TUVALO_TRY(select(services.account, parameters));
    auto format_rows = [=, read_rows = std::move(read_rows)] {
      const ApiResult<std::vector<Row>> rows = read_rows();
      if (!rows) return reply(tl::unexpected(rows.error()));
      json::array objects;
      objects.reserve(rows->size());
      for (const Row& row : *rows) objects.push_back(describe(row, markets->get_market(get_market_id(row))));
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

// A page's rows, with the ranges that the gateway lacked when it copied the store's.
template <class Row>
struct ListedPage {
  std::vector<Row> rows;
  std::vector<MissingRange> missing_ranges;

  ApiResult<std::vector<Row>> take_complete_rows(const Page& page) {
    TUVALO_TRY(check_completeness(missing_ranges, PageExtent::create(page, rows)));
    return std::move(rows);
  }
};

// Copies the matches among `stored_rows`, an ascending range of the store. The reader adds those of the archive, and
// passes the page to `check_page`.
template <class Row, class CheckPage>
RowReader<Row> make_page_reader(const AccountService& account, const auto& stored_rows, const RowQuery<Row>& query,
                                const std::vector<RowKind>& kinds, const CheckPage& check_page) {
  const OrderStore& store = account.get_store();
  Page leading_page = query.page;
  leading_page.row_count = query.page.get_end_index();
  leading_page.skipped_row_count = 0;
  const auto find_row = [&](const Row& row) { return query.is_match(row) ? &row : nullptr; };
  ListedPage<Row> listed{leading_page.select<Row>(stored_rows.begin(), stored_rows.end(), find_row),
                         list_missing_ranges(store, kinds, query.page)};
  return [query, check_page, listed = std::move(listed), archive = account.get_archive(),
          extent = ArchiveExtent::create(store)]() mutable -> ApiResult<std::vector<Row>> {
    if (archive) {
      Result<RowSelection<Row>> merged = archive->merge_rows(query, extent, std::move(listed.rows));
      if (!merged) return make_api_error(ErrorCode::unavailable, "{}.", merged.error().message);
      listed.rows = std::move(merged->rows);
      if (merged->removed_rows) listed.missing_ranges.push_back(describe_evicted_rows(*merged->removed_rows));
    }
    listed.rows =
        query.page.template select<Row>(listed.rows.begin(), listed.rows.end(), [](Row& row) { return &row; });
    return check_page(listed);
  };
}

// A cursor need not be any order's id, so an id that matches none stays as it is.
ApiResult<LocalOrderId> resolve_cursor(AccountService& account, uint64_t local_or_chain_id) {
  if (local_or_chain_id == 0) return 0;
  const Order* order = TUVALO_TRY(account.find_order_by_any_id(local_or_chain_id));
  return order != nullptr ? order->id : local_or_chain_id;
}

// If the trades add up to the order's filled size, no gap has one of them.
bool has_all_trades(const Order& order, const std::vector<Trade>& trades) {
  protocol::Size listed_size;
  for (const Trade& trade : trades) listed_size += trade.fill.size;
  return order.is_filled_size_known() && listed_size == order.filled_size;
}

RowReader<Trade> make_order_trades_reader(const AccountService& account, const Page& page, const Order& order) {
  // A trade that the gateway saw before its order has the chain id.
  const auto is_match = [id = order.id, chain_id = order.forced_fill_type ? order.id : order.terms.client_order_id](
                            const Trade& trade) { return trade.order_id == id || trade.order_id == chain_id; };
  const Page whole_list{.end_time_ms = UINT64_MAX, .row_count = SIZE_MAX};
  const auto select_page = [page, order](ListedPage<Trade>& listed) {
    if (has_all_trades(order, listed.rows)) listed.missing_ranges.clear();
    listed.rows = page.select<Trade>(listed.rows.begin(), listed.rows.end(), [&](const Trade& trade) {
      return page.contains(trade.fill.market, trade.id, trade.time_ms) ? &trade : nullptr;
    });
    return listed.take_complete_rows(page);
  };
  return make_page_reader<Trade>(account, account.get_store().get_trades(),
                                 {.page = whole_list, .is_match = is_match, .order_id = order.id}, {RowKind::trade},
                                 select_page);
}

ApiResult<RowReader<Trade>> select_trades(AccountService& account, const Parameters& parameters) {
  const OrderStore& store = account.get_store();
  const Page page = TUVALO_TRY(Page::parse(*account.get_markets(), parameters, 500, "fromId"));
  if (page.first_id > 0 && store.is_lost_trade_id(page.first_id - 1)) {
    return make_api_error(ErrorCode::outcome_unknown,
                          "fromId {} is from records of an earlier release that this journal lacks, so their trades "
                          "have other ids here. Continue from a startTime, and match trades by stealthAddress.",
                          page.first_id);
  }
  const uint64_t order_id = TUVALO_TRY(parameters.get_integer("orderId", UINT64_MAX, 0));
  if (const Order* order = order_id != 0 ? TUVALO_TRY(account.resolve_order_id(order_id)) : nullptr)
    return make_order_trades_reader(account, page, *order);
  RowQuery<Trade> query{page, [=](const Trade& trade) {
                          return (order_id == 0 || trade.order_id == order_id) &&
                                 page.contains(trade.fill.market, trade.id, trade.time_ms);
                        }};
  if (order_id != 0) query.order_id = order_id;
  return make_page_reader(account, store.get_trades(), query, {RowKind::trade},
                          [page](ListedPage<Trade>& listed) { return listed.take_complete_rows(page); });
}

ApiResult<RowReader<Income>> select_incomes(AccountService& account, const Parameters& parameters) {
  const Page page = TUVALO_TRY(Page::parse(*account.get_markets(), parameters, 100));
  const std::string type(parameters.find("incomeType").value_or(""));
  RowQuery<Income> query{page, [=](const Income& income) {
                           return (type.empty() || type == format_income_type(income.type)) &&
                                  page.contains(income.market, income.id, income.time_ms);
                         }};
  std::vector<RowKind> kinds;
  const bool is_transfer =
      type == format_income_type(IncomeType::transfer) || type == format_income_type(IncomeType::internal_transfer);
  if (is_transfer) query.kind = RowKind::transfer;
  if (!is_transfer) kinds.push_back(RowKind::income);
  // A write-off is an INSURANCE_CLEAR without a market.
  if (!page.market && (type.empty() || is_transfer || type == format_income_type(IncomeType::insurance_clear)))
    kinds.push_back(RowKind::transfer);
  return make_page_reader(account, account.get_store().get_incomes(), query, kinds,
                          [page](ListedPage<Income>& listed) { return listed.take_complete_rows(page); });
}

// Clients read a null filled size as zero, so no page has such an order.
ApiResult<> check_order_fills(const std::vector<Order>& rows) {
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
  return {};
}

ApiResult<RowReader<Order>> make_order_reader(AccountService& account, Page page, RowKind kind,
                                              const std::function<bool(const Order&)>& is_match) {
  // Bots start paging from a small number such as 1, which can also be the chain id of another client's order.
  if (page.first_id >= OrderStore::min_order_id) page.first_id = TUVALO_TRY(resolve_cursor(account, page.first_id));
  RowQuery<Order> query{page, [=](const Order& order) {
                          if (order.is_outage_acknowledged && !order.is_filled_size_known()) return false;
                          return is_match(order) && page.market.value_or(order.terms.market) == order.terms.market &&
                                 page.overlaps(locate_row(order));
                        }};
  if (kind != RowKind::order) query.kind = kind;
  const auto& orders = account.get_store().get_orders();
  const auto stored_orders =
      std::ranges::subrange(orders.lower_bound(page.first_id), orders.end()) | std::views::values;
  return make_page_reader(account, stored_orders, query, {kind}, [page](ListedPage<Order>& listed) {
    return check_order_fills(listed.rows).and_then([&] { return listed.take_complete_rows(page); });
  });
}

// It includes orders without an outcome, since a cursor that has passed an id never returns to it.
ApiResult<RowReader<Order>> select_all_orders(AccountService& account, const Parameters& parameters) {
  const Page page = TUVALO_TRY(Page::parse(*account.get_markets(), parameters, 500, "orderId"));
  return make_order_reader(account, page, RowKind::order, [](const Order&) { return true; });
}

ApiResult<RowReader<Order>> select_trigger_orders(AccountService& account, const Parameters& parameters) {
  const Page page = TUVALO_TRY(Page::parse(*account.get_markets(), parameters, 500, "algoId"));
  const auto has_trigger = [](const Order& order) { return order.terms.trigger != protocol::TriggerType::none; };
  return make_order_reader(account, page, RowKind::trigger_order, has_trigger);
}

ApiResult<RowReader<Order>> select_forced_orders(AccountService& account, const Parameters& parameters) {
  const Page page = TUVALO_TRY(Page::parse(*account.get_markets(), parameters, 50));
  std::optional<FillType> type;
  if (parameters.find("autoCloseType")) {
    type = TUVALO_TRY(parameters.get_choice<FillType>(
        "autoCloseType", {{"LIQUIDATION", FillType::liquidation}, {"ADL", FillType::auto_deleverage}}));
  }
  return make_order_reader(account, page, RowKind::forced_order, [type](const Order& order) {
    return order.forced_fill_type && (!type || order.forced_fill_type == type);
  });
}

// An order that has no outcome yet is listed, because a bot takes its absence as proof that it did not execute.
auto make_open_order_selector(bool lists_triggers) {
  return [=](AccountService& account, const Parameters& parameters) -> ApiResult<RowReader<Order>> {
    const OrderStore& store = account.get_store();
    const Market* market = TUVALO_TRY(account.get_markets()->find_symbol(parameters));
    const uint64_t requested_id = TUVALO_TRY(parameters.get_integer("algoId", UINT64_MAX, 0));
    const Order* requested = requested_id != 0 ? TUVALO_TRY(account.resolve_order_id(requested_id)) : nullptr;
    const uint64_t algo_id = requested != nullptr ? requested->id : requested_id;
    std::vector<Order> orders;
    for (const LocalOrderId id : store.get_unended_ids()) {
      const Order& order = *store.find_order(id);
      if (order.awaits_trigger() != lists_triggers || (algo_id != 0 && algo_id != id)) continue;
      if (market == nullptr || market->id == order.terms.market) orders.push_back(order);
    }
    return [orders = std::move(orders)]() mutable { return std::move(orders); };
  };
}

// The newest orders of every stage that the gateway has, newest first. The status says whether it lacks any.
ApiResult<RowReader<Order>> select_recent_orders(AccountService& account, const Parameters& parameters) {
  const size_t row_count = TUVALO_TRY(parameters.get_integer("limit", max_row_count, 100));
  const RowQuery<Order> query{{.end_time_ms = UINT64_MAX, .row_count = row_count}, [](const Order&) { return true; }};
  return make_page_reader(
      account, account.get_store().get_orders() | std::views::values, query, {},
      [](ListedPage<Order>& listed) { return std::vector(listed.rows.rbegin(), listed.rows.rend()); });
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
