#include "terminal/actions.hpp"

#include <bit>

#include "exchange/decimal.hpp"
#include "exchange/limits.hpp"
#include "wallet/order_id_counter.hpp"

namespace tuvalo::terminal {
namespace {

using namespace protocol;

Result<OpenOrderView> find_open_order(Session& session, ClientOrderId id) {
  const AccountSnapshot snapshot = TUVALO_TRY(session.read_account());
  for (const OpenOrderView& open : snapshot.view.open_orders) {
    if (open.order.client_order_id == id) return open;
  }
  TUVALO_TRY(session.require_live_chain());
  return make_error("order {} is not open at height {}", id, snapshot.height);
}

// Whether the account has an opposing position of at least the order's size.
Result<bool> reduces_position(Session& session, const PlaceOrder& order) {
  const AccountSnapshot snapshot = TUVALO_TRY(session.read_account_summary());
  return std::ranges::any_of(snapshot.view.positions, [&](const PositionView& position) {
    return position.market == order.market && (order.side == Side::sell ? position.size : -position.size) >= order.size;
  });
}

client::OrderProgress include_block_events(const Session& session, client::OrderProgress progress, ClientOrderId id) {
  progress.outcome = select_order_events(session.get_saved_action(), id);
  return progress;
}

// The chain refuses the cancel of an id that was never used, and yet blocks that id.
Result<Report> describe_unmatched_cancel(Session& session, const CancelOrder& cancel,
                                         const client::OrderProgress& progress) {
  const ClientOrderId id = cancel.client_order_id;
  const Result<AccountSnapshot> snapshot = session.read_account(protocol::AccountDetail::with_used_ids);
  if (!snapshot) {
    session.mark_outcome_unknown();
    return make_error("order {} was not open at height {}, and the cancel may have blocked its id: {}", id,
                      progress.outcome->height, snapshot.error().message);
  }
  const auto has_id = [id](const auto& run) { return run.first <= id && id <= run.second; };
  const auto is_order = [id](const OpenOrderView& open) { return open.order.client_order_id == id; };
  const auto open = std::ranges::find_if(snapshot->view.open_orders, is_order);
  if (open != snapshot->view.open_orders.end() && open->order.market != cancel.market) {
    const auto get_market_name = [&](MarketId market) {
      return session.get_markets().get_market(market).parameters.name;
    };
    return make_error("refused at height {}: unknown_order. Order {} is open in {}, not in {}",
                      progress.outcome->height, id, get_market_name(open->order.market),
                      get_market_name(cancel.market));
  }
  if (std::ranges::any_of(snapshot->used_id_runs, has_id) || open != snapshot->view.open_orders.end())
    return tl::unexpected(session.describe_refusal(cancel, *progress.outcome));
  // The runs leave out attached orders, and used ids in old gaps, but never the highest of a bit length.
  const auto is_later = [id](const auto& run) {
    return run.second > id && std::bit_width(run.first) <= std::bit_width(id);
  };
  if (id >= first_attached_order_id || std::ranges::any_of(snapshot->used_id_runs, is_later)) {
    session.mark_outcome_unknown();
    return make_error(
        "order {} was not open at height {}. It may have filled or ended earlier; if not, its id is now blocked", id,
        progress.outcome->height);
  }
  Report report = describe_cancellations(progress, session.get_markets());
  report.insert({{"blocked_id", std::to_string(id)},
                 {"blocked_until_height", progress.outcome->height.value + exchange::blocked_id_blocks}});
  return report;
}

// Another program may have withdrawn from the account in the same block, so the authorization is found by its position.
WithdrawalAuthorization get_withdrawal(const SavedAction& action) {
  const auto is_withdrawal = [](const auto& event) { return std::holds_alternative<WithdrawalEvent>(event); };
  const auto earlier_events = std::span(action.update.events).first(action.outcome.first_event_index);
  return action.update.withdrawals.at(std::ranges::count_if(earlier_events, is_withdrawal));
}

}  // namespace

Result<std::optional<MarketId>> find_market_filter(Session& session, const std::optional<std::string>& name) {
  if (!name) return std::nullopt;
  return TUVALO_TRY(session.find_market_id(*name));
}

Result<Report> place_order(Session& session, const OrderRequest& request) {
  TUVALO_TRY(session.find_market_id(request.market));
  const uint64_t now_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  PlaceOrder order = TUVALO_TRY(make_order(request, session.get_markets(), now_ms));
  if (order.trigger != TriggerType::none && !request.reduce_only && !request.may_open_position) {
    order.reduce_only = TUVALO_TRY(reduces_position(session, order));
  }
  if (!request.id) order.client_order_id = wallet::reserve_order_id(session.get_chain_id(), session.get_account_id());
  const Result<client::OrderProgress> progress =
      session.execute(order, order.reduce_only ? HaltPolicy::send : HaltPolicy::refuse);
  if (progress) {
    return describe_placed_order(order, include_block_events(session, *progress, order.client_order_id),
                                 session.get_markets());
  }
  if (!session.is_outcome_unknown()) return tl::unexpected(progress.error());
  return make_error("{}. To retry without a second execution, add --id {}", progress.error().message,
                    order.client_order_id);
}

Result<Report> modify_order(Session& session, const ModifyRequest& request) {
  const OpenOrderView open = TUVALO_TRY(find_open_order(session, request.id));
  const PlaceOrder& order = open.order;
  if (order.trigger != TriggerType::none) {
    return make_error(
        "order {} waits for its trigger, and only a resting order can be modified; cancel it and place another",
        request.id);
  }
  const AmendOrder amendment = TUVALO_TRY(make_amendment(request, session.get_markets().get_market(order.market)));
  const bool is_reduction = !amendment.price && amendment.total_size <= open.order.size + open.filled_size;
  const client::OrderProgress progress =
      TUVALO_TRY(session.execute(amendment, is_reduction ? HaltPolicy::send : HaltPolicy::refuse));
  return describe_amendment(amendment, include_block_events(session, progress, request.id), session.get_markets());
}

Result<Report> cancel_order(Session& session, ClientOrderId id, const std::optional<std::string>& market_name) {
  std::optional<MarketId> market = TUVALO_TRY(find_market_filter(session, market_name));
  if (!market) market = TUVALO_TRY(find_open_order(session, id)).order.market;
  const CancelOrder cancel{id, *market};
  const client::OrderProgress progress = TUVALO_TRY(session.save_operation(cancel, HaltPolicy::send));
  const std::optional<Refusal>& refusal = progress.outcome->refusal;
  if (!refusal) return describe_cancellations(progress, session.get_markets());
  if (market_name && refusal == Refusal(TradingRefusal::unknown_order))
    return describe_unmatched_cancel(session, cancel, progress);
  return tl::unexpected(session.describe_refusal(cancel, *progress.outcome));
}

Result<Report> cancel_all_orders(Session& session, const std::optional<std::string>& market_name) {
  const CancelAll action{TUVALO_TRY(find_market_filter(session, market_name))};
  // Only the report needs the open orders, so the cancel waits for them only briefly.
  std::future<Result<AccountSnapshot>> read = session.start_heartbeat_read();
  read.wait_for(100ms);
  client::OrderProgress progress = TUVALO_TRY(session.execute(action, HaltPolicy::send));
  const auto fail_report = [&](std::string_view cause) {
    session.mark_outcome_unknown();
    return make_error("the orders were cancelled at height {}, but cannot be listed: {}", progress.outcome->height,
                      cause);
  };
  const SavedAction saved = session.get_saved_action();
  const std::optional<AccountSnapshot> snapshot = choose_initial_snapshot(read.get(), session.get_updates(), saved);
  if (!snapshot) {
    Report report = describe_finality(progress);
    report.insert(
        {{"cancelled_orders", nullptr},
         {"note",
          "any open orders were cancelled; they are not listed, because no validator proved them before the cancel"}});
    return report;
  }
  std::optional<std::vector<TradingEvent>> events;
  const auto collect_events = [&](std::span<const AccountUpdate> updates) {
    events = collect_cancellations(*snapshot, updates, saved, action.market);
    return events.has_value();
  };
  if (!session.wait_for_updates(collect_events)) return fail_report("their events did not arrive within --timeout");
  for (const TradingEvent& event : *events) {
    if (const Result<> listed = session.require_market(std::get<OrderCancelledEvent>(event).market); !listed)
      return fail_report(listed.error().message);
  }
  progress.outcome->events = std::move(*events);
  return describe_cancellations(progress, session.get_markets());
}

Result<Report> set_dead_man_switch(Session& session, const std::optional<std::string>& market_name, uint32_t timeout_ms,
                                   DeadManScope scope) {
  const SetDeadManSwitch action{TUVALO_TRY(find_market_filter(session, market_name)), timeout_ms, scope};
  Report report = describe_finality(TUVALO_TRY(session.execute(action, HaltPolicy::send)));
  report.insert({{"timeout_ms", timeout_ms}, {"scope", get_name(scope)}});
  return report;
}

Result<Report> set_maker_protection(Session& session, const ProtectionRequest& request) {
  const MarketId market_id = TUVALO_TRY(session.find_market_id(request.market));
  const gateway::Market market = session.get_markets().get_market(market_id);
  const SetMakerProtection setting = TUVALO_TRY(make_protection(request, market));
  Report report = describe_finality(TUVALO_TRY(session.execute(setting)));
  report.insert({{"market", market.parameters.name},
                 {"window_ms", setting.window_ms},
                 {"max_size", exchange::format_size(setting.max_size, market.parameters)},
                 {"max_fills", setting.max_fill_count}});
  return report;
}

Result<Report> set_leverage(Session& session, std::string_view market_name, uint16_t leverage) {
  const MarketId market = TUVALO_TRY(session.find_market_id(market_name));
  Report report = describe_finality(TUVALO_TRY(session.execute(SetLeverage{market, leverage})));
  report.insert({{"market", session.get_markets().get_market(market).parameters.name}, {"leverage", leverage}});
  return report;
}

Result<Report> withdraw_collateral(Session& session, const Withdraw& withdrawal) {
  const Result<client::OrderProgress> progress = session.execute(withdrawal);
  if (!progress && session.is_outcome_unknown()) {
    return make_error("{}. Look for the withdrawal in `tuvalo history` before retrying", progress.error().message);
  }
  if (!progress) return tl::unexpected(progress.error());
  const WithdrawalAuthorization authorization = get_withdrawal(session.get_saved_action());
  Report report = describe_finality(*progress);
  report.insert({{"id", to_hex(authorization.id)},
                 {"amount", exchange::format_money(authorization.amount)},
                 {"destination", to_hex(authorization.destination)}});
  return report;
}

}  // namespace tuvalo::terminal
