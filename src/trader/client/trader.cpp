#include "client/trader.hpp"

#include <boost/unordered/unordered_flat_map.hpp>
#include <condition_variable>
#include <future>

#include "net/system_runtime.hpp"

namespace tuvalo::client {
namespace {

// Shared by a trader and its handles, which may outlive it.
struct SharedStatus {
  std::mutex mutex;
  std::condition_variable changed;
  ClientStatus status;
  std::optional<bool> is_authorized;
  std::string connection_error;
  std::string catch_up_error;  // It has a height and its age, which other validators' errors must not hide.
};

// A longer wait would overflow its deadline.
Duration limit_timeout(Duration timeout) { return std::min<Duration>(timeout, std::chrono::years(100)); }

constexpr Duration epoch_poll_interval = 50ms;

protocol::Epoch get_latest_epoch(const ChainVerifier& verifier) {
  const protocol::CommitteePtr committee = verifier.get_latest_committee();
  return committee ? committee->get_epoch() : protocol::Epoch();
}

std::string describe_stall(const ClientStatus& status) {
  if (status.state != ClientState::stalled) return "";
  return fmt::format("; the chain is stalled at height {}, with age {} ms", status.height, status.age / 1ms);
}

}  // namespace

struct OrderHandle::State {
  std::shared_ptr<SharedStatus> shared;
  Instant submit_time;
  std::mutex mutex;
  std::condition_variable changed;
  Result<OrderProgress> progress = OrderProgress{};

  template <class Change>
  void update(const Change& change) {
    const std::lock_guard lock(mutex);
    change(progress);
    changed.notify_all();
  }

  Result<OrderProgress> wait_until(bool (*is_reached)(const OrderProgress&), Duration timeout) {
    std::unique_lock lock(mutex);
    if (changed.wait_for(lock, limit_timeout(timeout), [&] { return !progress || is_reached(*progress); }))
      return progress;
    const std::lock_guard status_lock(shared->mutex);
    return make_error("the order is still {} after {} ms and may yet execute{}", get_name(progress->state),
                      timeout / 1ms, describe_stall(shared->status));
  }
};

Result<OrderProgress> OrderHandle::wait_for_preconfirmation(Duration timeout) const {
  return state_->wait_until([](const OrderProgress& order) { return order.state != OrderState::sent; }, timeout);
}

Result<OrderProgress> OrderHandle::wait_for_sequencing(Duration timeout) const {
  return state_->wait_until(
      [](const OrderProgress& order) { return order.sequenced || order.state > OrderState::preconfirmed; }, timeout);
}

Result<OrderProgress> OrderHandle::wait_until_final(Duration timeout) const {
  return state_->wait_until([](const OrderProgress& order) { return order.is_final(); }, timeout);
}

Outcome make_outcome(const Saved& saved) {
  const protocol::AccountUpdate& update = saved.update;
  const auto events = update.get_events(saved.outcome);
  Outcome outcome{saved.header.height, saved.header.time_ms, saved.outcome.refusal, {events.begin(), events.end()}};
  const auto has_cash_change = [](const auto& event) { return protocol::get_cash_change(event).has_value(); };
  if (const auto address_count = std::ranges::count_if(events, has_cash_change); address_count > 0) {
    const auto first_index = std::count_if(update.events.data(), events.data(), has_cash_change);
    const auto addresses = std::span(update.stealth_addresses).subspan(first_index, address_count);
    outcome.stealth_addresses.assign(addresses.begin(), addresses.end());
  }
  return outcome;
}

namespace {

using HandleState = std::shared_ptr<OrderHandle::State>;

class ThreadedTrader final : public Trader, public Listener {
 public:
  explicit ThreadedTrader(Listener* listener) : listener_(listener != nullptr ? *listener : default_listener_) {}

  ~ThreadedTrader() override {
    runtime_.stop();
    for (const auto& [tag, state] : orders_) {
      state->update([](auto& progress) { progress = make_error("the trader was closed; the order may yet execute"); });
    }
  }

  Result<> start(TraderOptions options) {
    // New tags must differ from those of resumed actions.
    for (const ResumedAction& resumed : options.account.unresolved_actions)
      last_tag_ = std::max(last_tag_, resumed.tag);
    for (const AwaitedAction& awaited : options.account.awaited_actions) last_tag_ = std::max(last_tag_, awaited.tag);
    if (options.signing_thread_count > 0) {
      options.client.signing_pool =
          &runtime_.create_pool("tuvalo-sign", options.signing_thread_count, net::Priority::normal);
    }
    client_ =
        TUVALO_TRY(start_client(options.client, {loop_, runtime_.get_clock(), crypto::get_system_random(), *this}));
    const Duration timeout = limit_timeout(options.connect_timeout);
    auto deadline = std::chrono::steady_clock::now() + timeout;
    const std::future<void> synchronized = start_synchronization();
    protocol::Epoch epoch = get_latest_epoch(*options.client.verifier);
    bool is_synchronized = false;
    while (!is_synchronized && std::chrono::steady_clock::now() < deadline) {
      is_synchronized = synchronized.wait_for(std::min(timeout, epoch_poll_interval)) == std::future_status::ready;
      // Past epochs come in pages and restart the timeout. New ones come singly and without end, so they must not.
      const protocol::Epoch previous_epoch = std::exchange(epoch, get_latest_epoch(*options.client.verifier));
      if (epoch > previous_epoch + 1) deadline = std::chrono::steady_clock::now() + timeout;
    }
    // The login comes second, so that its validator has the block that authorized the key.
    if (is_synchronized) {
      account_id_ = TUVALO_TRY(
          call<Result<protocol::AccountId>>([&](const auto& done) { done(client_->add_account(options.account)); }));
    }
    std::unique_lock lock(shared_->mutex);
    const bool is_connected = shared_->changed.wait_until(
        lock, deadline, [&] { return shared_->is_authorized && shared_->status.state != ClientState::connecting; });
    if (!is_connected) {
      const std::string& cause = shared_->connection_error;
      const std::string earlier_cause = shared_->catch_up_error != cause ? shared_->catch_up_error : "";
      return make_error("no validator took the login within {} ms{}{}{}{}", options.connect_timeout / 1ms,
                        cause.empty() ? "" : "; last error: ", cause,
                        earlier_cause.empty() ? "" : "; earlier: ", earlier_cause);
    }
    if (!*shared_->is_authorized)
      return make_error("the key is not authorized for account {}", crypto::format_account_id(account_id_));
    return {};
  }

  const protocol::AccountId& get_account_id() const override { return account_id_; }

  ClientStatus get_status() override {
    return call<ClientStatus>([&](const auto& done) { done(client_->get_status()); });
  }

  bool synchronize(Duration timeout) override {
    return start_synchronization().wait_for(limit_timeout(timeout)) == std::future_status::ready;
  }

  OrderHandle submit(const protocol::AccountOperation& operation, uint64_t expiry_blocks) override {
    return post_order(
        [=, this](uint64_t tag) { return client_->enqueue(account_id_, operation, {tag, expiry_blocks}); });
  }

  std::vector<OrderHandle> submit_batch(std::vector<protocol::AccountOperation> operations,
                                        const BatchOptions& options) override {
    std::vector<HandleState> states(operations.size());
    std::ranges::generate(states, [this] { return make_state(); });
    std::vector<OrderHandle> handles(states.begin(), states.end());
    loop_.post([this, states = std::move(states), operations = std::move(operations), options = options]() mutable {
      options.first_tag = last_tag_ + 1;
      // The caller may not have seen that error yet, and the chain would test the action before the unsent one.
      const BatchResult ids = options.requires_predecessor && is_last_unsent_
                                  ? tl::unexpected(SubmitError::predecessor_not_sent)
                                  : client_->submit_batch(account_id_, operations, options);
      for (const HandleState& state : states) track_order(state, ids);
    });
    return handles;
  }

  OrderHandle register_account(const crypto::TraderKeys& keys) override {
    return post_order([keys, this](uint64_t tag) { return client_->register_account(keys, {tag}); });
  }

  Result<protocol::AccountSnapshot> read_account(protocol::AccountDetail detail) override {
    return call<Result<protocol::AccountSnapshot>>(
        [&](const auto& done) { client_->read_account(account_id_, detail, done); });
  }

  Result<protocol::AccountSnapshot> read_last_heartbeat() override {
    return call<Result<protocol::AccountSnapshot>>(
        [&](const auto& done) { client_->read_last_heartbeat(account_id_, done); });
  }

  void subscribe_to_markets() override {
    call<bool>([&](const auto& done) {
      client_->subscribe_to_markets();
      done(true);
    });
  }

  Result<protocol::MarketsSnapshot> read_markets() override {
    return call<Result<protocol::MarketsSnapshot>>([&](const auto& done) { client_->read_markets(done); });
  }

 private:
  std::future<void> start_synchronization() {
    const auto promise = std::make_shared<std::promise<void>>();
    std::future<void> future = promise->get_future();
    loop_.post([this, promise] { client_->synchronize([promise] { promise->set_value(); }); });
    return future;
  }

  // Runs `body(done)` on the loop and waits for the value that it passes to `done`.
  template <class T, class Body>
  T call(const Body& body) {
    const auto promise = std::make_shared<std::promise<T>>();
    std::future<T> future = promise->get_future();
    loop_.post([body, promise] { body([promise](T value) { promise->set_value(std::move(value)); }); });
    return future.get();
  }

  HandleState make_state() {
    auto state = std::make_shared<OrderHandle::State>();
    state->shared = shared_;
    state->submit_time = runtime_.get_clock().get_now();
    return state;
  }

  // Takes the next tag.
  void track_order(const HandleState& state, const auto& submitted) {
    ++last_tag_;
    is_last_unsent_ = !submitted;
    if (submitted) {
      orders_.emplace(last_tag_, state);
      return;
    }
    state->update([&](Result<OrderProgress>& progress) {
      progress = make_error("the order was not sent: {}", get_name(submitted.error()));
    });
  }

  template <class Submit>
  OrderHandle post_order(Submit submit_order) {
    const HandleState state = make_state();
    loop_.post(
        [this, state, submit_order = std::move(submit_order)] { track_order(state, submit_order(last_tag_ + 1)); });
    return OrderHandle(state);
  }

  template <class Change>
  void advance(const OrderRef& order, OrderState new_state, const Change& change) {
    const auto found = orders_.find(order.tag);
    if (found == orders_.end()) return;
    const Duration latency = runtime_.get_clock().get_now() - found->second->submit_time;
    found->second->update([&](Result<OrderProgress>& progress) {
      progress->state = new_state;
      progress->id = order.id;
      change(*progress);
      if (new_state == OrderState::preconfirmed)
        (progress->sequenced ? progress->sequencing_latency : progress->preconfirmation_latency) = latency;
      if (progress->is_final()) progress->final_latency = latency;
    });
    if (new_state >= OrderState::saved) orders_.erase(found);
  }

  template <class Change>
  void update_shared(const Change& change) {
    const std::lock_guard lock(shared_->mutex);
    change(*shared_);
    shared_->changed.notify_all();
  }

  void on_signed(const OrderRef& order, const SignedAction& action) override { listener_.on_signed(order, action); }
  void on_preconfirmed(const OrderRef& order, const PreconfirmedPtr& preconfirmed) override {
    listener_.on_preconfirmed(order, preconfirmed);
    advance(order, OrderState::preconfirmed, [&](OrderProgress& progress) { progress.preconfirmed = preconfirmed; });
  }
  void on_sequenced(const OrderRef& order, const PreconfirmedPtr& promise) override {
    listener_.on_sequenced(order, promise);
    advance(order, OrderState::preconfirmed, [&](OrderProgress& progress) { progress.sequenced = promise; });
  }
  void on_refused(const OrderRef& order, protocol::AdmissionRefusal reason) override {
    listener_.on_refused(order, reason);
    advance(order, OrderState::refused, [&](OrderProgress& progress) { progress.admission_refusal = reason; });
  }
  void on_saved(const OrderRef& order, const Saved& saved) override {
    listener_.on_saved(order, saved);
    advance(order, OrderState::saved, [&](OrderProgress& progress) { progress.outcome = make_outcome(saved); });
  }
  void on_dropped(const OrderRef& order) override {
    listener_.on_dropped(order);
    advance(order, OrderState::dropped, [](OrderProgress&) {});
  }
  void on_unknown(const OrderRef& order, UnknownCause cause) override {
    listener_.on_unknown(order, cause);
    advance(order, OrderState::unknown, [](OrderProgress&) {});
  }
  void on_update(const protocol::ResultHeader& header, const protocol::AccountUpdate& update) override {
    listener_.on_update(header, update);
  }
  void on_updates_missed(const protocol::AccountId& account, protocol::Height height) override {
    listener_.on_updates_missed(account, height);
  }
  void on_login(const protocol::AccountId& account, bool is_authorized) override {
    listener_.on_login(account, is_authorized);
    update_shared([&](SharedStatus& shared) { shared.is_authorized = is_authorized; });
  }
  void on_markets(const protocol::MarketsSnapshot& snapshot) override { listener_.on_markets(snapshot); }
  void on_result(const protocol::Hashed<protocol::ResultHeader>& header) override { listener_.on_result(header); }
  void on_status(const ClientStatus& status) override {
    listener_.on_status(status);
    update_shared([&](SharedStatus& shared) { shared.status = status; });
  }
  void on_connection_error(const Error& error) override {
    listener_.on_connection_error(error);
    const bool is_catching_up =
        error.message.find(get_name(protocol::DisconnectReason::catching_up)) != std::string::npos;
    update_shared([&](SharedStatus& shared) {
      shared.connection_error = error.message;
      if (is_catching_up) shared.catch_up_error = error.message;
    });
  }

  net::SystemRuntime runtime_;
  net::Loop& loop_ = runtime_.create_loop("tuvalo-trader", net::Priority::latency_critical);
  Listener default_listener_;
  Listener& listener_;
  std::shared_ptr<SharedStatus> shared_ = std::make_shared<SharedStatus>();
  protocol::AccountId account_id_{};
  std::shared_ptr<Client> client_;
  boost::unordered_flat_map<uint64_t, HandleState> orders_;  // By tag.
  uint64_t last_tag_ = 0;
  bool is_last_unsent_ = false;  // The action with `last_tag_`.
};

}  // namespace

Result<std::unique_ptr<Trader>> Trader::connect(TraderOptions options) {
  auto trader = std::make_unique<ThreadedTrader>(options.listener);
  TUVALO_TRY(trader->start(std::move(options)));
  return trader;
}

}  // namespace tuvalo::client
