#include "client/session.hpp"

namespace tuvalo::client {

// In block time. A sample costs a round trip and a certificate, and without one the reported age grows by 5% of this.
constexpr Duration idle_age_sample_interval = 4s;
// Above this age of a pushed result, the validator must state it.
constexpr Duration max_unsampled_age = 1s;
constexpr Duration min_age_sample_interval = 300ms;
// A validator that states higher ages counts as stalled. One that only pushes old results would never be left.
constexpr Duration max_pushed_age = 2s;
// In block time. It bounds the passes over the accounts.
constexpr uint64_t heartbeat_check_interval_ms = 100;
// Validators push the markets at most 100 ms after a change.
constexpr Duration markets_push_timeout = 500ms;

Result<> Session::handle(Link& link, const protocol::ProvenHeartbeats& proven) {
  const protocol::Hashed<protocol::ResultHeader>& header = proven.certificate.header;
  if (&link != connector_.get_primary() || !is_known_epoch(header.epoch)) return {};
  TUVALO_TRY(context_.get_verifier().verify_heartbeats(proven));
  relay_.add_certificate(proven.certificate);
  advance_head(header, context_.get_now());
  for (const protocol::Heartbeat& heartbeat : proven.heartbeats) {
    const std::optional<AccountIndex> index = context_.find_account_index(heartbeat.account);
    if (!index) continue;
    Account& account = context_.accounts[*index];
    account.has_heartbeats = true;
    account.heartbeat_time_ms = std::max(account.heartbeat_time_ms.value_or(0), header.time_ms);
    account.update_height = std::max(account.update_height, heartbeat.update_height);
    account.stream->add_heartbeat(header.height, heartbeat.update_height);
    deliver_kept_updates(*index);
  }
  is_review_due_ = true;
  TUVALO_TRY(check_markets(header));
  return check_pushed_head(link, idle_age_sample_interval);
}

Result<> Session::check_pushed_head(Link& primary, Duration age_sample_interval) {
  const Duration age = context_.head.get_age(context_.get_now());
  if (context_.head.get_extrapolation() >= (age > max_unsampled_age ? min_age_sample_interval : age_sample_interval))
    primary.request_certified_status();
  return check_lag(std::min(age, max_pushed_age));
}

Result<> Session::check_lag(Duration age) {
  if (!lag_monitor_.detect_lag(context_.head.get_time_ms(), age, context_.get_now())) return {};
  return make_error("its newest block, of height {}, is well over {} ms old by the client's clock",
                    context_.head.get_height(), age / 1ms);
}

// A validator pushes a block's heartbeats before any later message, so its status shows which ones it owes.
Result<> Session::check_primary_status(const protocol::Status& status) {
  const HeadTracker& head = context_.head;
  TUVALO_TRY(check_lag(head.get_age(context_.get_now())));
  if (status.certificate && is_known_epoch(status.certificate->header.epoch))
    TUVALO_TRY(check_markets(status.certificate->header));
  if (status.height < head.get_height() || head.get_time_ms() < next_heartbeat_check_ms_) return {};
  next_heartbeat_check_ms_ = head.get_time_ms() + heartbeat_check_interval_ms;
  for (Account& account : context_.accounts) {
    // A registered account is owed one within a period of its login.
    const bool is_logged_in = account.login_primary_count == primary_count_ && account.is_authorized == true;
    if (!account.heartbeat_time_ms && account.has_heartbeats && is_logged_in && status.height == head.get_height())
      account.heartbeat_time_ms = head.get_time_ms();
    if (account.heartbeat_time_ms &&
        protocol::is_heartbeat_superseded(*account.heartbeat_time_ms, head.get_time_ms())) {
      return make_error("it has withheld a heartbeat of account {} up to height {}",
                        crypto::format_account_id(account.id), status.height);
    }
  }
  return {};
}

// A direct client has its links already, and gets statements sooner. In a stall no heartbeat comes.
bool Session::needs_drop_statements(const Account& account) const {
  return !account.has_heartbeats || account.is_authorized == false || leader_links_.is_enabled() ||
         state_ == ClientState::stalled;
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
