#include "client/session.hpp"

namespace tuvalo::client {

// In block time. A sample costs a round trip and a certificate, and without one the reported age grows by 5% of this.
constexpr Duration idle_age_sample_interval = 4s;
// Above this age of a pushed result, the validator must state it.
constexpr Duration max_unsampled_age = 1s;
constexpr Duration min_age_sample_interval = 300ms;
// In block time. A reply to UpdatesRequest can be a little ahead of the pushes.
constexpr uint64_t max_push_delay_ms = 300;
// In block time. It bounds the passes over the accounts.
constexpr uint64_t heartbeat_check_interval_ms = 100;
// Validators push the markets at most 100 ms after a change.
constexpr Duration markets_push_timeout = 500ms;

Result<> Session::handle(Link& link, const protocol::ProvenHeartbeats& proven) {
  const protocol::Hashed<protocol::ResultHeader>& header = proven.certificate.header;
  if (&link != connector_.get_primary() || !is_known_epoch(header.epoch)) return {};
  TUVALO_TRY(context_.get_verifier().verify_heartbeats(proven));
  relay_.add_certificate(proven.certificate);
  const uint64_t previous_time_ms = context_.head.get_time_ms();
  advance_head(header, context_.get_now());
  for (const protocol::Heartbeat& heartbeat : proven.heartbeats) {
    const std::optional<AccountIndex> index = context_.find_account_index(heartbeat.account);
    if (!index) continue;
    Account& account = context_.accounts[*index];
    account.heartbeats.on_heartbeat(header.height, header.time_ms);
    account.update_height = std::max(account.update_height, heartbeat.update_height);
    account.stream->add_heartbeat(header.height, heartbeat.update_height);
    deliver_kept_updates(*index);
  }
  is_review_due_ = true;
  TUVALO_TRY(check_markets(header));
  return check_pushed_head(link, previous_time_ms, idle_age_sample_interval);
}

Result<> Session::check_pushed_head(Link& primary, uint64_t previous_time_ms, Duration age_sample_interval) {
  const Duration age = context_.head.get_age(context_.get_now());
  if (context_.head.get_extrapolation() >= (age > max_unsampled_age ? min_age_sample_interval : age_sample_interval))
    primary.request_certified_status();
  TUVALO_TRY(check_lag());
  if (context_.head.get_time_ms() == previous_time_ms) return {};
  return check_heartbeats(previous_time_ms - std::min(previous_time_ms, max_push_delay_ms));
}

Result<> Session::check_lag() {
  const Instant now = context_.get_now();
  const HeadTracker& head = context_.head;
  // It backs off with the other timeouts, since a client that is itself too slow sees a lag at every validator.
  lag_monitor_.set_confirmation_delay(monitor_.get_connect_timeout() * 3 / 5);
  if (!lag_monitor_.detect_lag(head.get_time_ms(), head.get_age(now), now)) return {};
  monitor_.increase_backoff(now);
  return make_error("it shows no recent block: height {} is too old by the client's clock, and has the age {} ms",
                    head.get_height(), head.get_age(now) / 1ms);
}

// A validator pushes a block's heartbeats before any later message, so its status shows which ones it owes.
Result<> Session::check_primary_status(const protocol::Status& status) {
  const HeadTracker& head = context_.head;
  TUVALO_TRY(check_lag());
  if (status.certificate && is_known_epoch(status.certificate->header.epoch))
    TUVALO_TRY(check_markets(status.certificate->header));
  if (status.height < head.get_height() || head.get_time_ms() < next_heartbeat_check_ms_) return {};
  for (Account& account : context_.accounts) {
    const bool is_logged_in = account.login_primary_count == primary_count_ && account.is_authorized == true;
    if (is_logged_in && status.height == head.get_height())
      account.heartbeats.on_status(head.get_height(), head.get_time_ms());
  }
  return check_heartbeats(head.get_time_ms());
}

Result<> Session::check_heartbeats(uint64_t time_ms) {
  if (time_ms < next_heartbeat_check_ms_) return {};
  next_heartbeat_check_ms_ = time_ms + heartbeat_check_interval_ms;
  for (AccountIndex index = 0; index < context_.accounts.size(); ++index) {
    Account& account = context_.accounts[index];
    const HeartbeatFinding finding = account.heartbeats.check_heartbeats(time_ms);
    if (finding == HeartbeatFinding::missing) recovery_.prove_drops(index);
    if (finding == HeartbeatFinding::withheld) {
      return make_error("it has withheld a heartbeat of account {} up to height {}",
                        crypto::format_account_id(account.id), context_.head.get_height());
    }
  }
  return {};
}

void Session::request_heartbeat_check() {
  Link* primary = connector_.get_primary();
  if (primary != nullptr && std::exchange(next_heartbeat_check_ms_, 0) != 0)
    primary->send(protocol::StatusRequest{context_.head.get_height()});
}

void Session::mark_registered(AccountIndex account, protocol::Height height) {
  HeartbeatMonitor& heartbeats = context_.accounts[account].heartbeats;
  if (heartbeats.is_missing()) request_heartbeat_check();
  heartbeats.on_registered(height);
}

// A direct client has its links already, and gets statements sooner. In a stall no heartbeat comes.
bool Session::needs_drop_statements(const Account& account) const {
  if (!account.heartbeats.is_registered() || account.is_authorized == false || leader_links_.is_enabled()) return true;
  // A client that is between validators, or sees the first blocks after a halt, gets a heartbeat sooner than
  // statements.
  return state_ == ClientState::stalled && connector_.get_primary() != nullptr &&
         !context_.head.has_advanced_since(context_.get_now() - context_.options.timeouts.stall);
}

void Session::subscribe_to_markets() {
  has_markets_subscription_ = true;
  request_poll();
}

Result<> Session::check_markets(const protocol::ResultHeader& header) {
  const Duration timeout = monitor_.scale_timeout(markets_push_timeout);
  if (!has_markets_subscription_ || !markets_monitor_.detect_withholding(header, timeout, context_.get_now()))
    return {};
  return make_error("it has withheld the markets up to height {}", header.height);
}

Result<> Session::handle(Link& link, protocol::ProvenMarkets& proven) {
  if (&link != connector_.get_primary() || !has_markets_subscription_) return {};
  // The parameters come only when they have changed, so they are kept even if this message cannot be verified.
  if (proven.parameters.empty()) proven.parameters = pushed_market_parameters_;
  pushed_market_parameters_ = proven.parameters;
  if (!is_known_epoch(proven.certificate.header.epoch)) return {};
  const protocol::MarketsSnapshot snapshot = TUVALO_TRY(context_.get_verifier().verify_markets(proven));
  markets_monitor_.on_push(proven.certificate.header);
  if (snapshot.height <= pushed_markets_height_) return {};
  pushed_markets_height_ = snapshot.height;
  context_.get_listener().on_markets(snapshot);
  return {};
}

}  // namespace tuvalo::client
