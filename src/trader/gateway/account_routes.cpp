#include "exchange/decimal.hpp"
#include "gateway/order_request.hpp"
#include "gateway/routes.hpp"

namespace tuvalo::gateway {
namespace {

using protocol::AccountView;

struct AccountQuery {
  const AccountView& view;
  const Markets& markets;
  const Market* market = nullptr;  // The one that the request names, if any.
  uint64_t now_ms = 0;
  crypto::PublicKey own_key{};
};

Route make_account_route(std::function<json::value(const AccountQuery&)> describe, bool requires_symbol = false) {
  const Handler handler = [describe = std::move(describe), requires_symbol](
                              Services& services, const Parameters& parameters, const Reply& reply) -> ApiResult<> {
    TUVALO_TRY(services.account.get_markets()->find_symbol(parameters));
    if (requires_symbol) TUVALO_TRY(services.account.get_markets()->require_symbol(parameters));
    services.account.read_account([=, &services](const ApiResult<AccountViewPtr>& view) {
      if (!view) return reply(tl::unexpected(view.error()));
      services.query_runner.post([=, markets = services.account.get_markets(), now_ms = services.account.get_time_ms(),
                                  key = services.account.get_public_key()] {
        reply(describe({**view, *markets, *markets->find_symbol(parameters), now_ms, key}));
      });
    });
    return {};
  };
  return require_synchronization({Access::signature, handler});
}

// With `includes_unused`, a market that the account has not used has an empty position with the default settings.
std::map<protocol::MarketId, protocol::PositionView> select_positions(const AccountQuery& query, bool includes_unused) {
  const auto is_selected = [&](protocol::MarketId id) { return query.market == nullptr || query.market->id == id; };
  std::map<protocol::MarketId, protocol::PositionView> positions;
  for (const protocol::PositionView& position : query.view.positions) {
    if (is_selected(position.market)) positions.emplace(position.market, position);
  }
  for (const Market& market : query.markets.get_all()) {
    if (!includes_unused || !is_selected(market.id)) continue;
    positions.insert(
        {market.id,
         {.market = market.id, .mark_price = market.status.oracle_price, .leverage = get_max_leverage(market)}});
  }
  return positions;
}

json::array list_positions(const AccountQuery& query, bool includes_unused) {
  json::array rows;
  for (const auto& [id, position] : select_positions(query, includes_unused)) {
    rows.push_back(describe_position(position, query.markets.get_market(id), query.now_ms));
  }
  return rows;
}

json::value list_symbol_settings(const AccountQuery& query) {
  json::array rows;
  for (const auto& [id, position] : select_positions(query, true)) {
    rows.push_back(describe_symbol_settings(position, query.markets.get_market(id)));
  }
  return rows;
}

json::value describe_commission_rates(const AccountQuery& query) {
  const protocol::MarketParameters& market = query.market->parameters;
  const protocol::FeeTier rates = market.get_fee_rates(query.view.rolling_volume);
  return json::object{{"symbol", market.name},
                      {"makerCommissionRate", exchange::format_multiple(rates.maker_fee_ppm, {1, 6})},
                      {"takerCommissionRate", exchange::format_multiple(rates.taker_fee_ppm, {1, 6})}};
}

// Binance has one tier for all markets, so `feeTier` is the highest of any.
json::object add_tier_and_role(json::object account, const AccountQuery& query) {
  size_t tier = 0;
  for (const Market& market : query.markets.get_all())
    tier = std::max(tier, market.parameters.count_reached_fee_tiers(query.view.rolling_volume));
  account["feeTier"] = tier;
  const auto own_key = std::ranges::find(query.view.keys, query.own_key, &protocol::AuthorizedKey::key);
  account["canTrade"] = own_key == query.view.keys.end() || own_key->role == protocol::KeyRole::trade;
  return account;
}

json::value list_keys(const AccountQuery& query) {
  json::array rows;
  for (const auto& [key, expiry_time_ms, role] : query.view.keys) {
    rows.push_back(json::object{
        {"publicKey", to_hex(key)}, {"canTrade", role == protocol::KeyRole::trade}, {"expiryTime", expiry_time_ms}});
  }
  return rows;
}

// For a mode of Binance that is always off here. Turning it off succeeds.
Route make_mode_route(const char* parameter_name, const char* mode_name) {
  return {Access::signature, make_query_handler([=](Services&, const Parameters& parameters) -> ApiResult<json::value> {
            TUVALO_TRY(parameters.get_text(parameter_name));
            if (!TUVALO_TRY(parameters.get_flag(parameter_name)))
              return json::object{{"code", 200}, {"msg", "success"}};
            return make_api_error(ErrorCode::unsupported, "{} must be false: there is no {} mode.", parameter_name,
                                  mode_name);
          })};
}

ApiResult<> set_leverage(Services& services, const Parameters& parameters, const Reply& reply) {
  const Market& market = *TUVALO_TRY(services.account.get_markets()->require_symbol(parameters));
  const auto leverage = static_cast<uint16_t>(TUVALO_TRY(parameters.get_integer("leverage", UINT16_MAX)));
  return execute_action(services.account, market.id, protocol::SetLeverage{market.id, leverage},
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
  return execute_action(services.account, market.id, protocol::SetMarginMode{market.id, mode},
                        {{"code", 200}, {"msg", "success"}}, reply);
}

ApiResult<> transfer_margin(Services& services, const Parameters& parameters, const Reply& reply) {
  const Market& market = *TUVALO_TRY(services.account.get_markets()->require_symbol(parameters));
  const int type = TUVALO_TRY(parameters.get_choice<int>("type", {{"1", 1}, {"2", 2}}));
  const Result<protocol::Money> amount = exchange::parse_money(TUVALO_TRY(parameters.get_text("amount")));
  if (!amount) return make_api_error(ErrorCode::precision, "Parameter 'amount': {}.", amount.error().message);
  if (amount->value <= 0) return make_api_error(ErrorCode::invalid_parameter, "Parameter 'amount' must be above zero.");
  return execute_action(
      services.account, market.id, protocol::TransferIsolatedMargin{market.id, type == 1 ? *amount : -*amount},
      {{"code", 200}, {"msg", "success"}, {"type", type}, {"amount", exchange::format_money(*amount)}}, reply);
}

ApiResult<> set_countdown(Services& services, const Parameters& parameters, const Reply& reply) {
  const Market& market = *TUVALO_TRY(services.account.get_markets()->require_symbol(parameters));
  const auto timeout_ms = static_cast<uint32_t>(TUVALO_TRY(parameters.get_integer("countdownTime", UINT32_MAX)));
  using protocol::DeadManScope;
  const DeadManScope scope = TUVALO_TRY(parameters.get_choice<DeadManScope>(
      "scope", {{"EXCEPT_PROTECTIVE", DeadManScope::except_protective}, {"ALL", DeadManScope::all}},
      DeadManScope::except_protective));
  return execute_action(services.account, market.id, protocol::SetDeadManSwitch{market.id, timeout_ms, scope},
                        {{"symbol", market.parameters.name}, {"countdownTime", std::to_string(timeout_ms)}}, reply);
}

ApiResult<> set_maker_protection(Services& services, const Parameters& parameters, const Reply& reply) {
  const Market& market = *TUVALO_TRY(services.account.get_markets()->require_symbol(parameters));
  protocol::SetMakerProtection setting{market.id};
  setting.window_ms = TUVALO_TRY(parameters.get_integer("windowMs", UINT32_MAX));
  setting.max_fill_count = TUVALO_TRY(parameters.get_integer("maxFillCount", UINT16_MAX, 0));
  if (parameters.find("maxQuantity")) setting.max_size = TUVALO_TRY(parse_quantity(parameters, market, "maxQuantity"));
  if (setting.has_limit() != (setting.window_ms != 0)) {
    return make_api_error(ErrorCode::invalid_parameter,
                          "Send a 'windowMs' above 0 with 'maxQuantity' or 'maxFillCount', or 0 with neither.");
  }
  return execute_action(services.account, market.id, setting,
                        {{"symbol", market.parameters.name},
                         {"windowMs", setting.window_ms},
                         {"maxQuantity", exchange::format_size(setting.max_size, market.parameters)},
                         {"maxFillCount", setting.max_fill_count}},
                        reply);
}

ApiResult<json::value> get_listen_key(Services& services, const Parameters& /*parameters*/) {
  return json::object{{"listenKey", services.streams.get_listen_key()}};
}

ApiResult<json::value> close_streams(Services& services, const Parameters& /*parameters*/) {
  services.streams.close_user_connections();
  return json::object();
}

// Reads after the reply show the effect of every request that arrived before `time`.
ApiResult<> wait_for_barrier(Services& services, const Parameters& /*parameters*/, const Reply& reply) {
  services.account.wait_for_earlier_requests(
      make_continuation(reply, [reply, time_ms = services.account.get_time_ms()] {
        reply(json::object{{"time", time_ms}});
        return ApiResult<>();
      }));
  return {};
}

ApiResult<json::value> acknowledge_outage(Services& services, const Parameters& /*parameters*/) {
  services.account.acknowledge_outage();
  return json::object();
}

}  // namespace

void add_account_routes(Routes& routes) {
  for (const int version : {2, 3}) {
    const auto add_route = [&](const char* name, std::function<json::value(const AccountQuery&)> describe) {
      routes.emplace(fmt::format("GET /fapi/v{}/{}", version, name), make_account_route(std::move(describe)));
    };
    const bool includes_unused = version == 2;
    add_route("positionRisk", [=](const AccountQuery& query) { return list_positions(query, includes_unused); });
    add_route("balance",
              [](const AccountQuery& query) { return json::array(1, describe_balance(query.view, query.now_ms)); });
    add_route("account", [=](const AccountQuery& query) {
      json::object account = add_tier_and_role(describe_account(query.view, query.now_ms), query);
      account["positions"] = list_positions(query, includes_unused);
      return account;
    });
  }
  routes.insert({
      {"GET /fapi/v1/symbolConfig", make_account_route(list_symbol_settings)},
      {"GET /fapi/v1/commissionRate", make_account_route(describe_commission_rates, /*requires_symbol=*/true)},
      {"GET /fapi/v1/accountConfig", make_account_route([](const AccountQuery& query) {
         return add_tier_and_role(describe_account_settings(), query);
       })},
      {"GET /fapi/v1/positionSide/dual",
       {Access::signature, make_constant_handler(json::object{{"dualSidePosition", false}})}},
      {"GET /fapi/v1/multiAssetsMargin",
       {Access::signature, make_constant_handler(json::object{{"multiAssetsMargin", false}})}},
      {"POST /fapi/v1/positionSide/dual", make_mode_route("dualSidePosition", "hedge")},
      {"POST /fapi/v1/multiAssetsMargin", make_mode_route("multiAssetsMargin", "multi-asset")},
      {"POST /fapi/v1/leverage", {Access::signature, set_leverage}},
      {"POST /fapi/v1/marginType", {Access::signature, set_margin_type}},
      {"POST /fapi/v1/positionMargin", {Access::signature, transfer_margin}},
      {"POST /fapi/v1/countdownCancelAll", {Access::signature, set_countdown}},
      {"POST /tuvalo/v1/makerProtection", {Access::signature, set_maker_protection}},
      {"POST /fapi/v1/listenKey", require_synchronization({Access::api_key, make_query_handler(get_listen_key)})},
      {"PUT /fapi/v1/listenKey", require_synchronization({Access::api_key, make_query_handler(get_listen_key)})},
      {"DELETE /fapi/v1/listenKey", {Access::api_key, make_query_handler(close_streams)}},
      {"POST /tuvalo/v1/acknowledgeOutage", {Access::signature, make_query_handler(acknowledge_outage)}},
      {"GET /tuvalo/v1/keys", make_account_route(list_keys)},
      {"GET /tuvalo/v1/barrier", {Access::signature, wait_for_barrier}},
  });
}

}  // namespace tuvalo::gateway
