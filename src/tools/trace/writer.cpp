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
                                  R"("maintenance_margin_bps":{},"price_band_bps":{},"maker_fee_ppm":{},)"
                                  R"("taker_fee_ppm":{}}})",
                                  markets.size(), market.initial_price, market.tick_lot_value,
                                  market.initial_margin_bps, market.maintenance_margin_bps, market.price_band_bps,
                                  market.maker_fee_ppm, market.taker_fee_ppm));
  }
  return fmt::format(R"({{"type":"header","version":1,"traders":{},"initial_balance":{},"markets":[{}]}})",
                     header.trader_count, header.initial_balance, fmt::join(markets, ","));
}

std::string format_optional_fields(const protocol::PlaceOrder& order) {
  std::string text;
  if (order.type != protocol::OrderType::limit)
    text = fmt::format(R"(,"order_type":"{}","max_slippage_bps":{})", get_name(order.type), order.max_slippage_bps);
  if (order.trigger != protocol::TriggerType::none)
    text += fmt::format(R"(,"trigger":"{}","trigger_price":{})", get_name(order.trigger), order.trigger_price);
  return text;
}

std::string format_scope(std::optional<protocol::MarketId> market) {
  return market ? fmt::format(R"(,"market":{})", *market) : "";
}

Result<std::string> format_action(uint32_t trader, const protocol::TradingAction& action) {
  const auto format_order = [&](std::string_view type, const auto& order) {
    return fmt::format(R"("{}","trader":{},"client_order_id":{},"market":{})", type, trader, order.client_order_id,
                       order.market);
  };
  if (const auto* order = std::get_if<protocol::PlaceOrder>(&action)) {
    if (order->has_extension()) return make_error("a trace holds no pegged, expiring, attached or trailing orders");
    return fmt::format(R"({},"side":"{}","price":{},"size":{},"time_in_force":"{}","reduce_only":{}{})",
                       format_order("order", *order), get_name(order->side), order->price, order->size,
                       get_name(order->time_in_force), order->reduce_only, format_optional_fields(*order));
  }
  if (const auto* cancel = std::get_if<protocol::CancelOrder>(&action)) return format_order("cancel", *cancel);
  if (const auto* modify = std::get_if<protocol::ModifyOrder>(&action)) {
    return fmt::format(R"({},"price":{},"size":{})", format_order("modify", *modify), modify->price, modify->size);
  }
  const auto* cancel_all = std::get_if<protocol::CancelAll>(&action);
  if (cancel_all != nullptr && cancel_all->scope == protocol::CancelScope::all) {
    return fmt::format(R"("cancel_all","trader":{}{})", trader, format_scope(cancel_all->market));
  }
  if (const auto* setting = std::get_if<protocol::SetDeadManSwitch>(&action)) {
    return fmt::format(R"("dead_man_switch","trader":{}{},"timeout_ms":{})", trader, format_scope(setting->market),
                       setting->timeout_ms);
  }
  return make_error("a trace holds only orders, cancels, modifies, cancel-alls and dead-man switches");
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
                 },
                 [&](const Transfer& transfer) -> Result<std::string> {
                   return fmt::format(R"("transfer","trader":{},"recipient":{},"amount":{})", event.trader,
                                      transfer.recipient, transfer.amount);
                 },
                 [&](const Withdrawal& withdrawal) -> Result<std::string> {
                   return fmt::format(R"("withdrawal","trader":{},"amount":{})", event.trader, withdrawal.amount);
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
