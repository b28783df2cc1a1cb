#include "gateway/chain_connection.hpp"

#include <spdlog/spdlog.h>

#include "protocol/supported_version.hpp"

namespace tuvalo::gateway {

// Changes are pushed. A read shows that there has been none.
constexpr uint64_t market_refresh_ticks = 20;
constexpr Duration max_markets_age = 5s;
// 2,500 reads a second take about half of the work quota.
constexpr Duration read_interval = 400us;
constexpr Duration read_burst_duration = 200ms;
// Between two ticks.
constexpr Duration max_pause = 1s;

void ChainConnection::start() {
  environment_.loop.post([this] {
    auto client = client::start_client(options_, {environment_.loop, environment_.clock, environment_.random, *this});
    if (!client) return environment_.on_failure(client.error());
    client_ = std::move(*client);
    client_->subscribe_to_markets();
    tick();
  });
}

void ChainConnection::attach(const protocol::AccountId& account, AccountListener& listener) {
  listeners_.emplace(account, &listener);
  if (is_ready_) listener.add_to_client();
}

client::Listener& ChainConnection::find_listener(const protocol::AccountId& account) {
  const auto found = listeners_.find(account);
  return found != listeners_.end() && found->second != nullptr ? *found->second : null_listener_;
}

void ChainConnection::call_listeners(void (AccountListener::*function)()) {
  if (!is_ready_) return;
  for (const auto& [account, listener] : listeners_) {
    if (listener != nullptr) (listener->*function)();
  }
}

void ChainConnection::tick() {
  environment_.loop.post_after(tick_interval, [this] { tick(); });
  if (was_paused()) {
    ++status_change_count_;
    is_confirmed_ = false;
  }
  tick_time_ = environment_.clock.get_now();
  check_protocol_version();
  confirm_connection();
  if (++tick_count_ % market_refresh_ticks == 0 || !markets_) refresh_markets();
}

// The failure waits for one tick, in which the replies to unresolved requests leave.
void ChainConnection::check_protocol_version() {
  const protocol::CommitteePtr committee = get_verifier().get_latest_committee();
  const Result<> supported = committee ? protocol::check_epoch_version(committee->get_info()) : Result<>();
  if (!supported)
    environment_.loop.post_after(tick_interval, [this, error = supported.error()] { environment_.on_failure(error); });
}

// An overdue status shows no halt, so requests wait for the connection to be confirmed, as they do on a live chain.
client::ClientStatus ChainConnection::get_status() const {
  client::ClientStatus status = client_->get_status();
  if (status.is_status_overdue) status.state = client::ClientState::live;
  return status;
}

// After a pause of the process, the client says `live` until it has asked its validator again.
bool ChainConnection::was_paused() const { return environment_.clock.get_now() - tick_time_ > max_pause; }

bool ChainConnection::is_confirmed() const {
  return is_confirmed_ && !was_paused() && !client_->get_status().is_status_overdue;
}

void ChainConnection::confirm_connection() {
  if (is_confirmed_ || get_status().state != client::ClientState::live || std::exchange(is_confirming_, true)) return;
  client_->synchronize([this, change_count = status_change_count_] {
    is_confirming_ = false;
    is_confirmed_ = change_count == status_change_count_ && get_status().state == client::ClientState::live;
    environment_.loop.post([this] {
      confirm_connection();
      call_listeners(&AccountListener::on_connection_change);
    });
  });
}

void ChainConnection::on_status(const client::ClientStatus& status) {
  if (!markets_) refresh_markets();
  const bool is_stalled = status.state == client::ClientState::stalled;
  if (std::exchange(is_stalled_, is_stalled) != is_stalled) {
    spdlog::warn("the chain is {} at height {}", get_name(status.state), status.height);
  }
  ++status_change_count_;
  is_confirmed_ = false;
  confirm_connection();
  call_listeners(&AccountListener::on_connection_change);
}

void ChainConnection::on_connection_error(const Error& error) {
  environment_.on_connection_error(error);
  const Instant now = environment_.clock.get_now();
  if (now - error_log_time_ < 1s) return;
  error_log_time_ = now;
  spdlog::warn("{}", error.message);
}

void ChainConnection::schedule_read(Task start_read) {
  const Instant now = environment_.clock.get_now();
  read_end_time_ = std::max(read_end_time_, now) + read_interval;
  const Duration delay = read_end_time_ - now - read_burst_duration;
  delay > Duration::zero() ? environment_.loop.post_after(delay, std::move(start_read)) : start_read();
}

bool ChainConnection::are_markets_outdated() const {
  return !markets_read_time_ || environment_.clock.get_now() - *markets_read_time_ > max_markets_age;
}

void ChainConnection::refresh_markets() {
  if (markets_ && are_markets_outdated()) markets_ = markets_->copy_with_stale_marks();
  if (get_status().state == client::ClientState::connecting || markets_read_.is_running()) return;
  markets_read_.add_reader([this](const ApiResult<>& read) {
    // Without a read, the genesis gives the names and units with which the gateway can start and send cancels.
    if (!read && !markets_) {
      if (const auto markets = Markets::create_from_genesis(*get_verifier().get_genesis()))
        markets_ = (*markets)->copy_with_stale_marks();
    }
    if (!markets_ || std::exchange(is_ready_, true)) return;
    call_listeners(&AccountListener::add_to_client);
    environment_.on_ready();
  });
}

Result<> ChainConnection::set_markets(const protocol::MarketsSnapshot& snapshot) {
  if (snapshot.height < markets_height_) return {};
  Result<MarketsPtr> markets = markets_ ? markets_ : Markets::create_from_genesis(*get_verifier().get_genesis());
  if (markets) markets = Markets::create(snapshot.markets, markets->get());
  if (!markets) {
    on_connection_error(markets.error());
    return tl::unexpected(markets.error());
  }
  const MarketsPtr previous = std::exchange(markets_, std::move(*markets));
  markets_read_time_ = environment_.clock.get_now();
  if (std::exchange(markets_height_, snapshot.height) != snapshot.height) environment_.on_markets(markets_);
  if (previous && previous->get_all().size() != markets_->get_all().size())
    call_listeners(&AccountListener::on_connection_change);
  return {};
}

// The first read adds the accounts, so the pushes wait for it.
void ChainConnection::on_markets(const protocol::MarketsSnapshot& snapshot) {
  if (is_ready_) static_cast<void>(set_markets(snapshot));
}

void ChainConnection::start_markets_read(const CompletionHandler& on_read) {
  client_->read_markets([this, on_read](const Result<protocol::MarketsSnapshot>& snapshot) {
    const Result<> set = snapshot.and_then([this](const auto& markets) { return set_markets(markets); });
    if (!set) return on_read(make_api_error(ErrorCode::unavailable, "{}.", set.error().message));
    on_read({});
  });
}

void ChainConnection::require_market(protocol::MarketId market, CompletionHandler on_known) {
  if (markets_->has_market(market)) return on_known({});
  markets_read_.add_reader([this, market, on_known = std::move(on_known)](const ApiResult<>& /*read*/) {
    if (markets_->has_market(market)) return on_known({});
    on_known(make_api_error(ErrorCode::unavailable, "The parameters of market {} could not be read.", market));
  });
}

void ChainConnection::on_preconfirmed(const client::OrderRef& order, const client::PreconfirmedPtr& preconfirmed) {
  find_listener(order.account).on_preconfirmed(order, preconfirmed);
}

void ChainConnection::on_sequenced(const client::OrderRef& order, const client::PreconfirmedPtr& promise) {
  find_listener(order.account).on_sequenced(order, promise);
}

void ChainConnection::on_refused(const client::OrderRef& order, protocol::AdmissionRefusal reason) {
  find_listener(order.account).on_refused(order, reason);
}

void ChainConnection::on_saved(const client::OrderRef& order, const client::Saved& saved) {
  find_listener(order.account).on_saved(order, saved);
}

void ChainConnection::on_dropped(const client::OrderRef& order) { find_listener(order.account).on_dropped(order); }

void ChainConnection::on_unknown(const client::OrderRef& order, client::UnknownCause cause) {
  find_listener(order.account).on_unknown(order, cause);
}

void ChainConnection::on_update(const protocol::ResultHeader& header, const protocol::AccountUpdate& update) {
  find_listener(update.account).on_update(header, update);
}

void ChainConnection::on_updates_missed(const protocol::AccountId& account, protocol::Height height) {
  find_listener(account).on_updates_missed(account, height);
}

void ChainConnection::on_login(const protocol::AccountId& account, bool is_authorized) {
  find_listener(account).on_login(account, is_authorized);
}

}  // namespace tuvalo::gateway
