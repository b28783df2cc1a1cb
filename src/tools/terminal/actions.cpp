#include "terminal/actions.hpp"

#include "exchange/decimal.hpp"
#include "wallet/order_id_counter.hpp"

namespace tuvalo::terminal {
namespace {

using namespace protocol;

Result<MarketId> find_order_market(Session& session, ClientOrderId id) {
  const AccountSnapshot snapshot = TUVALO_TRY(session.read_account());
  for (const OpenOrderView& open : snapshot.view.open_orders) {
    if (open.order.client_order_id == id) return open.order.market;
  }
  return make_error("order {} is not open at height {}", id, snapshot.height);
}

// Whether the account has an opposing position of at least the order's size.
Result<bool> reduces_position(Session& session, const PlaceOrder& order) {
  const AccountSnapshot snapshot = TUVALO_TRY(session.read_account_summary());
  return std::ranges::any_of(snapshot.view.positions, [&](const PositionView& position) {
    return position.market == order.market && (order.side == Side::sell ? position.size : -position.size) >= order.size;
  });
}

}  // namespace

Result<std::optional<MarketId>> find_market_filter(const Session& session, const std::optional<std::string>& name) {
  if (!name) return std::nullopt;
  return TUVALO_TRY(find_market(session.get_markets(), *name))->id;
}

Result<Report> place_order(Session& session, const OrderRequest& request) {
  PlaceOrder order = TUVALO_TRY(make_order(request, session.get_markets()));
  if (order.trigger != TriggerType::none && !request.reduce_only && !request.may_open_position) {
    order.reduce_only = TUVALO_TRY(reduces_position(session, order));
  }
  if (!request.id) order.client_order_id = wallet::reserve_order_id(session.get_chain_id(), session.get_account_id());
  const Result<client::OrderProgress> progress = session.execute(order);
  if (progress) return describe_placed_order(order, *progress, session.get_markets());
  if (!session.is_outcome_unknown()) return tl::unexpected(progress.error());
  return make_error("{}. To retry without a second execution, add --id {}", progress.error().message,
                    order.client_order_id);
}

Result<Report> modify_order(Session& session, const ModifyRequest& request) {
  const Market& market = session.get_markets().get_market(TUVALO_TRY(find_order_market(session, request.id)));
  const AmendOrder amendment = TUVALO_TRY(make_amendment(request, market));
  return describe_amendment(amendment, TUVALO_TRY(session.execute(amendment)), session.get_markets());
}

Result<Report> cancel_order(Session& session, ClientOrderId id, const std::optional<std::string>& market_name) {
  std::optional<MarketId> market = TUVALO_TRY(find_market_filter(session, market_name));
  if (!market) market = TUVALO_TRY(find_order_market(session, id));
  return describe_cancellations(TUVALO_TRY(session.execute(CancelOrder{id, *market})), session.get_markets());
}

Result<Report> cancel_all_orders(Session& session, const std::optional<std::string>& market_name) {
  const CancelAll action{TUVALO_TRY(find_market_filter(session, market_name))};
  return describe_cancellations(TUVALO_TRY(session.execute(action)), session.get_markets());
}

Result<Report> set_leverage(Session& session, std::string_view market_name, uint16_t leverage) {
  const Market& market = *TUVALO_TRY(find_market(session.get_markets(), market_name));
  Report report = describe_finality(TUVALO_TRY(session.execute(SetLeverage{market.id, leverage})));
  report.insert({{"market", market.parameters.name}, {"leverage", leverage}});
  return report;
}

Result<Report> withdraw_collateral(Session& session, const Withdraw& withdrawal) {
  const Result<client::OrderProgress> progress = session.execute(withdrawal);
  if (!progress && session.is_outcome_unknown()) {
    return make_error("{}. Look for the withdrawal in `tuvalo history` before retrying", progress.error().message);
  }
  if (!progress) return tl::unexpected(progress.error());
  const WithdrawalAuthorization authorization = session.get_withdrawal().value();
  Report report = describe_finality(*progress);
  report.insert({{"id", to_hex(authorization.id)},
                 {"amount", exchange::format_money(authorization.amount)},
                 {"destination", to_hex(authorization.destination)}});
  return report;
}

}  // namespace tuvalo::terminal
