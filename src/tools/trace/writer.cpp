#include "trace/writer.hpp"

#include <fmt/format.h>

#include "trace/line_file.hpp"
#include "util/overloaded.hpp"

namespace tuvalo::trace {
namespace {

std::string format_header(const TraceHeader& header) {
  std::vector<std::string> markets;
  markets.reserve(header.markets.size());
  for (const TraceMarket& market : header.markets) {
    markets.push_back(fmt::format(R"({{"market":{},"initial_price":{},"tick_lot_value":{},"initial_margin_bps":{},)"
                                  R"("maintenance_margin_bps":{},"price_band_bps":{}}})",
                                  markets.size(), market.initial_price, market.tick_lot_value,
                                  market.initial_margin_bps, market.maintenance_margin_bps, market.price_band_bps));
  }
  return fmt::format(R"({{"type":"header","version":1,"traders":{},"initial_balance":{},"markets":[{}]}})",
                     header.trader_count, header.initial_balance, fmt::join(markets, ","));
}

Result<std::string> format_action(uint32_t trader, const protocol::TradingAction& action) {
  const auto format_order = [&](std::string_view type, const auto& order) {
    return fmt::format(R"("{}","trader":{},"client_order_id":{},"market":{})", type, trader, order.client_order_id,
                       order.market);
  };
  const auto* order = std::get_if<protocol::PlaceOrder>(&action);
  if (order != nullptr && order->type == protocol::OrderType::limit && order->trigger == protocol::TriggerType::none) {
    return fmt::format(R"({},"side":"{}","price":{},"size":{},"time_in_force":"{}","reduce_only":{})",
                       format_order("order", *order), get_name(order->side), order->price, order->size,
                       get_name(order->time_in_force), order->reduce_only);
  }
  if (const auto* cancel = std::get_if<protocol::CancelOrder>(&action)) return format_order("cancel", *cancel);
  if (const auto* modify = std::get_if<protocol::ModifyOrder>(&action)) {
    return fmt::format(R"({},"price":{},"size":{})", format_order("modify", *modify), modify->price, modify->size);
  }
  const auto* cancel_all = std::get_if<protocol::CancelAll>(&action);
  if (cancel_all != nullptr && cancel_all->scope == protocol::CancelScope::all) {
    return fmt::format(R"("cancel_all","trader":{}{})", trader,
                       cancel_all->market ? fmt::format(R"(,"market":{})", *cancel_all->market) : "");
  }
  return make_error("a trace holds only limit orders, cancels, modifies and cancel-alls");
}

// Returns the line from the value of "type" to the last field.
Result<std::string> format_payload(const TraceEvent& event) {
  return std::visit(
      Overloaded{[&](const protocol::TradingAction& action) { return format_action(event.trader, action); },
                 [](const OraclePrice& price) -> Result<std::string> {
                   return fmt::format(R"("oracle_price","market":{},"price":{})", price.market, price.price);
                 },
                 [&](const Deposit& deposit) -> Result<std::string> {
                   return fmt::format(R"("deposit","trader":{},"amount":{})", event.trader, deposit.amount);
                 }},
      event.payload);
}

}  // namespace

Result<uint64_t> write_trace(TraceSource& source, const std::filesystem::path& path) {
  LineWriter writer = TUVALO_TRY(LineWriter::create(path));
  TUVALO_TRY(writer.write_line(format_header(source.get_header())));
  uint64_t event_count = 0;
  for (TraceEvent event; TUVALO_TRY(source.read_event(event)); ++event_count) {
    const std::string payload = TUVALO_TRY(format_payload(event));
    TUVALO_TRY(writer.write_line(fmt::format(R"({{"time_us":{},"type":{}}})", event.time_us, payload)));
  }
  TUVALO_TRY(writer.close());
  return event_count;
}

}  // namespace tuvalo::trace
