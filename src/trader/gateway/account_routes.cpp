#include "exchange/decimal.hpp"
#include "gateway/routes.hpp"
#include "gateway/statement_service.hpp"

namespace tuvalo::gateway {
namespace {

using protocol::AccountView;

// `describe` gets the account, the markets, the market that the request names or null, and the time.
template <class Describe>
Route make_account_route(Describe describe) {
  return {Access::signature, [=](Services& services, const Parameters& parameters, const Reply& reply) -> ApiResult<> {
            AccountService& account = services.account;
            const MarketsPtr markets = account.get_markets();
            const Market* market = TUVALO_TRY(markets->find_symbol(parameters));
            account.read_account([=, &account](const ApiResult<AccountView>& view) {
              if (!view) return reply(tl::unexpected(view.error()));
              reply(describe(*view, *markets, market, account.get_time_ms()));
            });
            return {};
          }};
}

json::value list_positions(const AccountView& view, const Markets& markets, const Market* market, uint64_t now_ms) {
  json::array positions;
  for (const protocol::PositionView& position : view.positions) {
    if (market != nullptr && market->id != position.market) continue;
    positions.push_back(describe_position(position, markets.get_market(position.market), now_ms));
  }
  return positions;
}

ApiResult<> set_leverage(Services& services, const Parameters& parameters, const Reply& reply) {
  const Market& market = *TUVALO_TRY(services.account.get_markets()->require_symbol(parameters));
  const auto leverage = static_cast<uint16_t>(TUVALO_TRY(parameters.get_integer("leverage", UINT16_MAX)));
  return execute_action(services.account, protocol::SetLeverage{market.id, leverage},
                        {{"symbol", market.parameters.name},
                         {"leverage", leverage},
                         {"maxNotionalValue", exchange::format_money(find_notional_cap(market, leverage))}},
                        reply);
}

ApiResult<> set_margin_type(Services& services, const Parameters& parameters, const Reply& reply) {
  using protocol::MarginMode;
  const Market& market = *TUVALO_TRY(services.account.get_markets()->require_symbol(parameters));
  const MarginMode mode = TUVALO_TRY(parameters.get_choice<MarginMode>(
      "marginType", {{"CROSSED", MarginMode::cross}, {"ISOLATED", MarginMode::isolated}}));
  return execute_action(services.account, protocol::SetMarginMode{market.id, mode}, {{"code", 200}, {"msg", "success"}},
                        reply);
}

ApiResult<> transfer_margin(Services& services, const Parameters& parameters, const Reply& reply) {
  const Market& market = *TUVALO_TRY(services.account.get_markets()->require_symbol(parameters));
  const int type = TUVALO_TRY(parameters.get_choice<int>("type", {{"1", 1}, {"2", 2}}));
  const Result<protocol::Money> amount = exchange::parse_money(TUVALO_TRY(parameters.get_text("amount")));
  if (!amount) return make_api_error(ErrorCode::precision, "Parameter 'amount': {}.", amount.error().message);
  if (amount->value <= 0) return make_api_error(ErrorCode::invalid_parameter, "Parameter 'amount' must be above zero.");
  return execute_action(
      services.account, protocol::TransferIsolatedMargin{market.id, type == 1 ? *amount : -*amount},
      {{"code", 200}, {"msg", "success"}, {"type", type}, {"amount", exchange::format_money(*amount)}}, reply);
}

ApiResult<> set_countdown(Services& services, const Parameters& parameters, const Reply& reply) {
  const Market& market = *TUVALO_TRY(services.account.get_markets()->require_symbol(parameters));
  const auto timeout_ms = static_cast<uint32_t>(TUVALO_TRY(parameters.get_integer("countdownTime", UINT32_MAX)));
  return execute_action(services.account, protocol::SetDeadManSwitch{market.id, timeout_ms},
                        {{"symbol", market.parameters.name}, {"countdownTime", std::to_string(timeout_ms)}}, reply);
}

ApiResult<json::value> get_listen_key(Services& services, const Parameters& /*parameters*/) {
  return json::object{{"listenKey", services.stream.get_listen_key()}};
}

ApiResult<json::value> close_streams(Services& services, const Parameters& /*parameters*/) {
  services.stream.close_connections();
  return json::object();
}

ApiResult<> get_statement(Services& services, const Parameters& /*parameters*/, const Reply& reply) {
  return services.statement.read(reply);
}

}  // namespace

void add_account_routes(Routes& routes) {
  const Route account = make_account_route([](const AccountView& view, const Markets& markets, const Market*,
                                              uint64_t now_ms) { return describe_account(view, markets, now_ms); });
  const Route balance = make_account_route([](const AccountView& view, const Markets&, const Market*, uint64_t now_ms) {
    return json::array(1, describe_balance(view, now_ms));
  });
  for (const char* version : {"v2", "v3"}) {
    routes.emplace(fmt::format("GET /fapi/{}/account", version), account);
    routes.emplace(fmt::format("GET /fapi/{}/balance", version), balance);
    routes.emplace(fmt::format("GET /fapi/{}/positionRisk", version), make_account_route(list_positions));
  }
  routes.insert({
      {"POST /fapi/v1/leverage", {Access::signature, set_leverage}},
      {"POST /fapi/v1/marginType", {Access::signature, set_margin_type}},
      {"POST /fapi/v1/positionMargin", {Access::signature, transfer_margin}},
      {"POST /fapi/v1/countdownCancelAll", {Access::signature, set_countdown}},
      {"POST /fapi/v1/listenKey", {Access::api_key, make_query_handler(get_listen_key)}},
      {"PUT /fapi/v1/listenKey", {Access::api_key, make_query_handler(get_listen_key)}},
      {"DELETE /fapi/v1/listenKey", {Access::api_key, make_query_handler(close_streams)}},
      {"GET /tuvalo/v1/statement", {Access::signature, get_statement}},
  });
}

}  // namespace tuvalo::gateway
