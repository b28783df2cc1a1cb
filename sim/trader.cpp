#include "sim/trader.hpp"

#include <spdlog/spdlog.h>

namespace tuvalo::sim {

using namespace protocol;

namespace {

std::string format_id(const OrderId& id) { return to_hex(std::span(id).first(4)); }

crypto::TraderKeys derive_keys(HostId host) {
  return crypto::TraderKeys::from_seed(crypto::hash_encoded("sim/trader", host));
}

// Keeps the cancels, followed by the placements as post-only orders.
void convert_to_ladder(std::vector<AccountOperation>& operations) {
  std::erase_if(operations, [](AccountOperation& operation) {
    return !is_named_cancel(operation) && !std::holds_alternative<PlaceOrder>(std::get<TradingAction>(operation));
  });
  for (AccountOperation& operation : std::ranges::stable_partition(operations, is_named_cancel))
    std::get<PlaceOrder>(std::get<TradingAction>(operation)).time_in_force = TimeInForce::post_only;
}

}  // namespace

Trader::Trader(Cluster& cluster, HostId host, const TraderOptions& options)
    : cluster_(cluster),
      checker_(cluster.checker),
      host_(host),
      is_faulty_(options.is_faulty),
      keys_(derive_keys(host)),
      process_(cluster.create_process(host, conditions)),
      loop_(process_.create_loop("client", net::Priority::latency_critical)),
      client_(client::start_client({.verifier = client::ChainVerifier::create(cluster.genesis).value(),
                                    .preferred_validator = options.preferred_validator,
                                    .promise_path = options.promise_path},
                                   {loop_, process_, process_.get_random(), *this})
                  .value()) {
  if (!is_faulty_) cluster.add_deposit(DepositTarget::account, keys_.get_account_id(), 1'000'000);
  loop_.post([this] {
    if (!client_->add_account({keys_.account_key})) checker_.fail("trader {} could not add its account", host_);
    tick();
  });
}

Trader::~Trader() { process_.stop(); }

void Trader::schedule_order(Duration delay) {
  loop_.post_after(delay, [this] { submit_order(); });
}

void Trader::tick() {
  Scheduler& scheduler = cluster_.scheduler;
  if (is_trading_ && is_registered_ && is_faulty_) {
    for (uint64_t count = 1 + scheduler.draw(5); count > 0; --count) submit_faulty_bundle();
  } else if (is_trading_ && is_registered_) {
    for (uint64_t count = 1 + scheduler.draw(2); count > 0; --count) {
      if (scheduler.draw_chance(20))
        submit_batch();
      else
        submit_order();
    }
    if (++tick_count_ % 8 == 0) submit_transfer();
  } else if (is_trading_ && get_unresolved_count() == 0) {
    track(client_->register_account(keys_));
  }
  loop_.post_after(scheduler.draw(1ms, 200ms), [this] { tick(); });
}

TradingAction Trader::draw_action() {
  Scheduler& scheduler = cluster_.scheduler;
  const Price price = oracle_price + static_cast<int64_t>(scheduler.draw(5)) - 2;
  const Size size(1 + static_cast<int64_t>(scheduler.draw(3)));
  const ClientOrderId recent_id =
      next_client_order_id_ - 1 - scheduler.draw(std::min<uint64_t>(next_client_order_id_, 8));
  const uint64_t percentile = scheduler.draw(100);
  if (percentile < 20) return CancelOrder{recent_id};
  if (percentile < 28) return ModifyOrder{recent_id, 0, price, size};
  if (percentile < 36) return AmendOrder{recent_id, 0, price, size};
  if (percentile < 40) return CancelAll{};
  if (percentile < 42) return SetMakerProtection{0, 1'000, size + 3};
  PlaceOrder order{next_client_order_id_++, 0, scheduler.draw_chance(50) ? Side::buy : Side::sell, price, size};
  const int64_t gain_ticks = order.side == Side::buy ? 5 : -5;
  if (percentile < 52) {
    order.peg_offset = static_cast<int32_t>((price - oracle_price).value);
    order.price = price + gain_ticks;
  } else if (percentile < 56) {
    order.expiry_time_ms = client_->get_expiry(default_expiry_blocks).value_or(Expiry()).time_ms;
  } else if (percentile < 60) {
    order.take_profit_price = price + gain_ticks;
    order.stop_loss_price = price - gain_ticks;
  } else if (percentile < 62) {
    order = {order.client_order_id, 0,    order.side,        Price(0), size,
             TimeInForce::ioc,      true, OrderType::market, 500,      TriggerType::trailing_stop};
    order.trailing_bps = 10;
  }
  return order;
}

void Trader::submit_order() {
  Scheduler& scheduler = cluster_.scheduler;
  client::SubmitOptions options{
      .expiry_blocks = scheduler.draw_chance(80) ? default_expiry_blocks : 1 + scheduler.draw(max_expiry_blocks),
      .requires_predecessor = scheduler.draw_chance(5)};
  const AccountOperation operation = draw_action();
  options.requires_predecessor &= !is_named_cancel(operation);
  track(client_->submit(keys_.get_account_id(), operation, options));
}

// The recipient is the trader of the previous host, which may be unregistered or absent.
void Trader::submit_transfer() {
  const AccountId recipient = derive_keys(host_ - 1).get_account_id();
  track(client_->submit(keys_.get_account_id(), Transfer{min_transfer + static_cast<int64_t>(tick_count_), recipient}));
}

void Trader::submit_batch() {
  Scheduler& scheduler = cluster_.scheduler;
  std::vector<AccountOperation> operations(2 + scheduler.draw(scheduler.draw_chance(90) ? 4 : 40));
  for (AccountOperation& operation : operations) operation = draw_action();
  const bool is_atomic = scheduler.draw_chance(30);
  if (is_atomic && scheduler.draw_chance(80)) convert_to_ladder(operations);
  const client::BatchResult ids =
      client_->submit_batch(keys_.get_account_id(), operations,
                            {.requires_predecessor = scheduler.draw_chance(5) && !is_named_cancel(operations.front()),
                             .is_atomic = is_atomic});
  for (const OrderId& id : ids.value_or(std::vector<OrderId>())) track(id);
}

void Trader::submit_faulty_bundle() {
  Scheduler& scheduler = cluster_.scheduler;
  faulty_sequence_ += scheduler.draw(3);
  StreamPosition position{.id = scheduler.draw_chance(60) ? 0 : scheduler.draw(100),
                          .sequence = faulty_sequence_ + scheduler.draw(4),
                          .requires_predecessor = scheduler.draw_chance(10)};
  position.awaited_count = static_cast<uint16_t>(scheduler.draw(position.sequence));
  const Expiry expiry = *client_->get_expiry(1 + scheduler.draw(max_expiry_blocks));
  std::vector<Action> actions(scheduler.draw_chance(70) ? 1 : 2 + scheduler.draw(4));
  for (Action& action : actions) action = {expiry, AccountAction{keys_.get_account_id(), draw_action(), position}};
  const ChainId chain_id = compute_hash(cluster_.genesis);
  const crypto::SignedBundle bundle =
      crypto::sign_bundle(chain_id, keys_.account_key, encode_bundle(actions, scheduler.draw_chance(10)),
                          process_.get_random().generate_bytes<sizeof(crypto::Salt)>());
  if (!client_->submit_signed(keys_.get_account_id(), bundle)) return;
  for (const OrderId& id : crypto::compute_commitments(chain_id, bundle.get_view())) track(id);
}

void Trader::on_signed(const client::OrderRef& order, const client::SignedAction& action) {
  checker_.on_signed(order.id, *action.bundle, action.decode().value(), is_faulty_);
  if (action.index == 0) cluster_.promises.on_signed(*action.bundle);
}

void Trader::track(const client::SubmitResult& order_id) {
  if (!order_id) return;
  spdlog::debug("order {} is sent", format_id(*order_id));
  orders_.emplace(*order_id, OrderState::sent);
}

void Trader::resolve(const client::OrderRef& order, OrderState state) {
  spdlog::debug("order {} is {}", format_id(order.id), state == OrderState::saved ? "saved" : "dropped");
  if (std::exchange(orders_.at(order.id), state) != OrderState::sent) {
    checker_.fail("P3: order {} ended twice", format_id(order.id));
  }
}

void Trader::on_preconfirmed(const client::OrderRef& order, const client::PreconfirmedPtr& preconfirmed) {
  const Promise& promise = preconfirmed->message.promise.promise;
  spdlog::debug("order {} is promised for round {} of epoch {}", format_id(order.id), promise.round, promise.epoch);
}

void Trader::on_saved(const client::OrderRef& order, const client::Saved& saved) {
  resolve(order, OrderState::saved);
  ++saved_count_;
  is_registered_ |= saved.update.is_registered;
  const Checker::Execution* execution = checker_.find_execution(order.id);
  if (execution == nullptr || execution->height != saved.header.height || execution->outcome != saved.outcome) {
    checker_.fail("P1: order {} was reported saved with an outcome that the chain lacks", format_id(order.id));
  }
}

void Trader::on_dropped(const client::OrderRef& order) {
  resolve(order, OrderState::dropped);
  ++dropped_count_;
  checker_.on_dropped(order.id);
}

void Trader::on_unknown(const client::OrderRef& order, client::UnknownCause cause) {
  checker_.fail("P3: order {} ended as unknown: {}", format_id(order.id), get_name(cause));
}

void Trader::on_update(const ResultHeader& header, const AccountUpdate& update) {
  const execution::BlockResultPtr result = checker_.find_result(header.height);
  const std::optional<ProvenUpdate> expected =
      result ? result->updates.find_proven_update(update.account) : std::nullopt;
  if (!expected || expected->update != update) {
    checker_.fail("P2: trader {} got an update at height {} that the chain lacks", host_, header.height);
  }
  if (!update.is_registered) return;
  if (update.previous_height != std::exchange(last_update_height_, update.height)) {
    checker_.fail("P3: trader {} missed or repeated an update before height {}", host_, update.height);
  }
}

void Trader::on_updates_missed(const AccountId& /*account*/, Height height) {
  checker_.fail("P3: trader {} cannot get its updates up to height {}", host_, height);
}

void Trader::on_result(const Hashed<ResultHeader>& header) {
  const execution::BlockResultPtr result = checker_.find_result(header.height);
  if (!result || result->header.hash != header.hash) {
    checker_.fail("P2: trader {} accepted a false result at height {}", host_, header.height);
  }
}

void Trader::on_status(const client::ClientStatus& status) {
  spdlog::debug("the client is {} at height {}, on validator {}", get_name(status.state), status.height,
                status.validator ? std::to_string(*status.validator) : "none");
}

void Trader::on_connection_error(const Error& error) { spdlog::debug("connection error: {}", error.message); }

void Trader::check_history() {
  for (const auto& [id, state] : orders_) {
    if (state == OrderState::sent) checker_.fail("P3: order {} of trader {} never ended", format_id(id), host_);
  }
  for (const auto& [id, state] : orders_) {
    if (is_faulty_) continue;
    const Checker::Execution* execution = checker_.find_execution(id);
    const bool was_skipped = execution != nullptr && execution->outcome.refusal == Refusal(ActionRefusal::skipped);
    if (state != OrderState::dropped && !was_skipped) continue;
    for (const Promise& promise : cluster_.promises.list_promises(id)) {
      const BlockPtr block = checker_.find_block(promise.epoch, promise.round);
      const bool is_kept = block && !block->is_epoch_tail && !checker_.is_excused(block->proposer, block->height);
      if (is_kept) {
        checker_.fail("P3: order {} of trader {} was dropped, although block {} kept its promise", format_id(id), host_,
                      block->height);
      }
    }
  }
}

}  // namespace tuvalo::sim
