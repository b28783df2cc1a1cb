#include "sim/gateway_bot.hpp"

#include <boost/json/serialize.hpp>

#include "exchange/decimal.hpp"
#include "util/overloaded.hpp"

namespace tuvalo::sim {
namespace {

namespace json = boost::json;
using gateway::ErrorCode;
using namespace protocol;

constexpr int64_t max_attempt_count = 6;
constexpr size_t page_row_count = 7;

std::string get_text(const json::object& object, std::string_view key) { return object.at(key).as_string().c_str(); }

}  // namespace

void GatewayBot::send_request(std::string_view route_name, net::HttpFields fields,
                              std::function<void(const GatewayResult&)> on_reply) {
  gateway_.send_request(route_name, std::move(fields),
                        [this, on_reply = std::move(on_reply)](const GatewayResult& result) {
                          digest_ = crypto::hash_encoded("sim/reply", std::pair(digest_, gateway::format_body(result)));
                          on_reply(result);
                        });
}

GatewayResult GatewayBot::wait_for_reply(std::string_view route_name, const net::HttpFields& fields) {
  const auto reply = std::make_shared<std::optional<GatewayResult>>();
  send_request(route_name, fields, [reply](const GatewayResult& result) { *reply = result; });
  cluster_.scheduler.run_until([&] { return reply->has_value(); }, 30s);
  GatewayResult result = reply->value_or(gateway::make_api_error(ErrorCode::unavailable, "There was no reply."));
  if (!result) cluster_.checker.fail("{} failed: {}", route_name, result.error().message);
  return result;
}

void GatewayBot::trade_for(Duration duration) {
  Scheduler& scheduler = cluster_.scheduler;
  for (const Instant end_time = scheduler.get_now() + duration; scheduler.get_now() < end_time;) {
    scheduler.run_for(scheduler.draw(100us, scheduler.draw_chance(60) ? 2ms : 100ms));
    // Mostly a recent name, and otherwise one that may be archived.
    const size_t age = scheduler.draw(scheduler.draw_chance(70) ? 4 : orders_.size() + 1);
    const std::string name = fmt::format("bot-{}", orders_.size() - std::min(orders_.size(), age + 1));
    const uint64_t percentile = orders_.empty() ? 0 : scheduler.draw(100);
    if (percentile < 35) {
      place_order(fmt::format("bot-{}", orders_.size()));
    } else if (percentile < 55) {
      place_order(name);
    } else if (percentile < 70) {
      send_order_request("DELETE /fapi/v1/order", name);
    } else if (percentile < 75) {
      send_order_request("PUT /fapi/v1/order", name,
                         {{"price", exchange::format_price(oracle_price, market_)},
                          {"quantity", exchange::format_size(Size(2), market_)}});
    } else {
      send_order_request("GET /fapi/v1/order", name);
    }
  }
}

void GatewayBot::place_order(const std::string& name) {
  Scheduler& scheduler = cluster_.scheduler;
  NamedOrder& order = orders_[name];
  if (order.attempt_count == max_attempt_count) return;
  const int64_t attempt = ++order.attempt_count;
  const Price price = oracle_price + static_cast<int64_t>(scheduler.draw(5)) - 2;
  const net::HttpFields fields{{"symbol", market_.name},
                               {"type", "LIMIT"},
                               {"side", scheduler.draw_chance(50) ? "BUY" : "SELL"},
                               {"timeInForce", scheduler.draw_chance(80) ? "GTC" : "GTX"},
                               {"price", exchange::format_price(price, market_)},
                               {"quantity", exchange::format_size(Size(attempt), market_)},
                               {"newClientOrderId", name},
                               {"newOrderRespType", scheduler.draw_chance(50) ? "ACK" : "RESULT"}};
  send_request("POST /fapi/v1/order", fields, [=, this, &order](const GatewayResult& result) {
    if (result) return add_report(name, result->as_object());
    if (result.error().code == ErrorCode::outcome_unknown) return;
    order.failed_attempts.insert(attempt);
    if (result.error().code == ErrorCode::duplicate_client_order_id && find_chain_order(name) == nullptr)
      cluster_.checker.fail("{} was refused as a duplicate, and the chain has no such order", name);
  });
}

void GatewayBot::send_order_request(std::string_view route_name, const std::string& name, net::HttpFields fields) {
  NamedOrder& order = orders_.at(name);
  fields.insert(fields.end(), {{"symbol", market_.name}, {"origClientOrderId", name}});
  const bool is_query = route_name.starts_with("GET");
  send_request(route_name, fields, [=, this, &order, attempt_count = order.attempt_count](const GatewayResult& result) {
    if (result) return add_report(name, result->as_object());
    if (!is_query || result.error().code != ErrorCode::no_such_order) return;
    for (int64_t attempt = 1; attempt <= attempt_count; ++attempt) order.failed_attempts.insert(attempt);
  });
}

void GatewayBot::add_report(const std::string& name, const json::object& order) {
  orders_.at(name).reports.push_back(order);
  const std::string chain_id = get_text(order, "chainOrderId");
  const auto order_id = order.at("orderId").to_number<uint64_t>();
  if (chain_ids_by_order_id_.try_emplace(order_id, chain_id).first->second != chain_id)
    cluster_.checker.fail("orderId {} was given to two orders", order_id);
}

void GatewayBot::read_chain() {
  const auto on_accepted = [&](const OrderAcceptedEvent& event) {
    if (!chain_orders_.emplace(event.order.client_order_id, ChainOrder{event.order.size}).second)
      cluster_.checker.fail("order {} was accepted twice", event.order.client_order_id);
  };
  const auto on_cancelled = [&](const OrderCancelledEvent& event) {
    chain_orders_.at(event.client_order_id).has_ended = true;
  };
  const auto on_fill = [&](const FillEvent& fill) {
    ChainOrder& order = chain_orders_.at(fill.client_order_id.value());
    order.filled_size += fill.size;
    order.has_ended = order.is_filled = fill.remaining_size == Size();
  };
  visit_updates(cluster_.checker, account_, read_height_, [&](const ResultHeader&, const AccountUpdate& update) {
    balance_ = update.balance;
    size_t address_index = 0;
    for (const TradingEvent& event : update.events) {
      std::visit(Overloaded{on_accepted, on_cancelled, on_fill, [](const auto&) {}}, event);
      if (std::holds_alternative<FillEvent>(event))
        chain_trades_.push_back(to_hex(update.stealth_addresses[address_index]));
      if (get_cash_change(event)) ++address_index;
    }
  });
  read_height_ = cluster_.checker.get_executed_height();
}

const GatewayBot::ChainOrder* GatewayBot::find_chain_order(const std::string& name) {
  read_chain();
  const auto found = chain_orders_.find(gateway::derive_chain_order_id(name));
  return found != chain_orders_.end() ? &found->second : nullptr;
}

// A report that is not current may show an open order that has filled or ended since.
void GatewayBot::check_report(const json::object& report, bool is_current) {
  const std::string status = get_text(report, "status");
  const std::string stage = get_text(report, "stage");
  const bool had_no_effect =
      stage == "dropped" || status == "REJECTED" || report.at("reason") == "cancelled_before_arrival";
  if (had_no_effect || (stage != "saved" && stage != "unknown")) return;
  const auto found = chain_orders_.find(std::stoull(get_text(report, "chainOrderId")));
  const Size filled_size = exchange::parse_size(get_text(report, "executedQty"), market_).value();
  const bool has_ended = status != "NEW" && status != "PARTIALLY_FILLED";
  const auto is_true = [&](const ChainOrder& order) {
    if (!has_ended && !is_current) return filled_size <= order.filled_size;
    return filled_size == order.filled_size && has_ended == order.has_ended &&
           (status == "UNKNOWN" || (status == "FILLED") == order.is_filled);
  };
  if (found == chain_orders_.end() || !is_true(found->second))
    cluster_.checker.fail("the chain contradicts the order {}", json::serialize(report));
}

void GatewayBot::check_answers() {
  read_chain();
  for (const auto& [name, order] : orders_) {
    const ChainOrder* accepted = find_chain_order(name);
    std::set<int64_t> failed_attempts = order.failed_attempts;
    for (const json::object& report : order.reports) {
      check_report(report, false);
      if (report.at("stage") == "dropped" || report.at("status") == "REJECTED")
        failed_attempts.insert(exchange::parse_size(get_text(report, "origQty"), market_).value().value);
    }
    if (accepted != nullptr && failed_attempts.contains(accepted->initial_size.value))
      cluster_.checker.fail("attempt {} of {} was reported as failed, and executed", accepted->initial_size, name);
  }
}

std::vector<json::object> GatewayBot::read_all_pages(std::string_view route_name, const char* cursor_name,
                                                     const char* id_name) {
  std::vector<json::object> rows;
  for (size_t page_count = 0; rows.size() == page_count * page_row_count; ++page_count) {
    net::HttpFields fields{{"limit", std::to_string(page_row_count)}};
    if (id_name == nullptr) {
      fields.insert(fields.end(), {{"startTime", "1"}, {cursor_name, std::to_string(page_count + 1)}});
    } else {
      fields.emplace_back(cursor_name,
                          std::to_string(rows.empty() ? 1 : rows.back().at(id_name).to_number<uint64_t>() + 1));
    }
    const json::value page = wait_for_reply(route_name, fields).value_or(json::array());
    for (const json::value& row : page.as_array()) rows.push_back(row.as_object());
  }
  return rows;
}

void GatewayBot::check_trades_and_incomes() {
  std::vector<std::string> trades;
  for (const json::object& trade : read_all_pages("GET /fapi/v1/userTrades", "fromId", "id"))
    trades.push_back(get_text(trade, "stealthAddress"));
  if (trades != chain_trades_)
    cluster_.checker.fail("the {} listed trades differ from the chain's {}", trades.size(), chain_trades_.size());
  Money income_sum;
  for (const json::object& income : read_all_pages("GET /fapi/v1/income", "page", nullptr))
    income_sum += exchange::parse_money(get_text(income, "income")).value();
  if (income_sum != balance_) cluster_.checker.fail("the incomes sum to {}, expected {}", income_sum, balance_);
}

void GatewayBot::check_lists(bool has_missed_updates) {
  wait_for_reply("GET /tuvalo/v1/barrier", {});
  read_chain();
  check_trades_and_incomes();
  if (has_missed_updates) wait_for_reply("POST /tuvalo/v1/acknowledgeOutage", {});
  std::set<ClientOrderId> listed_ids;
  for (const json::object& order : read_all_pages("GET /fapi/v1/allOrders", "orderId", "orderId")) {
    check_report(order, true);
    if (!has_missed_updates && order.at("status") == "UNKNOWN")
      cluster_.checker.fail("no update was missed, and the order {} is unknown", json::serialize(order));
    listed_ids.insert(std::stoull(get_text(order, "chainOrderId")));
    const net::HttpFields reference{{"orderId", json::serialize(order.at("orderId"))}};
    if (wait_for_reply("GET /fapi/v1/order", reference).value_or(order) != order)
      cluster_.checker.fail("the query of the order {} differs from its row", json::serialize(order));
    Size traded_size;
    const json::value trades = wait_for_reply("GET /fapi/v1/userTrades", reference).value_or(json::array());
    for (const json::value& trade : trades.as_array())
      traded_size += exchange::parse_size(get_text(trade.as_object(), "qty"), market_).value();
    if (traded_size != exchange::parse_size(get_text(order, "executedQty"), market_).value())
      cluster_.checker.fail("the trades of the order {} sum to {} lots", json::serialize(order), traded_size);
  }
  for (const auto& [id, order] : chain_orders_) {
    const bool may_be_unknown = has_missed_updates && order.has_ended && order.filled_size == Size();
    if (!may_be_unknown && !listed_ids.contains(id)) cluster_.checker.fail("allOrders lacks order {}", id);
  }
}

}  // namespace tuvalo::sim
