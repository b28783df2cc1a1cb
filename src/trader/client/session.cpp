#include "client/session.hpp"

namespace tuvalo::client {
namespace {

constexpr Duration stall_report_interval = 1s;
// With a connection, a late status usually means that the client's own loop is behind, and probes detect the rest.
constexpr Duration connected_status_slack = 10s;

// A read is held if its reply was still arriving this long after it began.
constexpr Duration slow_read_duration = 500ms;
constexpr Duration max_read_hold = 5s;

// Above this age the reported state is `stalled`, however far the failover timeouts have backed off.
Duration get_max_live_age(const Timeouts& timeouts) { return timeouts.idle_probe_delay + 4 * timeouts.stall; }

std::string_view describe_cause(MonitorAction action) {
  switch (action) {
    case MonitorAction::leave_unconfirmed:
      return "an order got neither pre-confirmation nor refusal";
    case MonitorAction::leave_stalled:
      return "it shows no recent block";
    case MonitorAction::leave_dropping:
      return "orders that it takes keep being dropped";
    case MonitorAction::leave_refusing:
      return "it refuses every order";
    default:
      return "a status request got no reply";
  }
}

}  // namespace

Result<std::shared_ptr<Client>> start_client(ClientOptions options, Environment environment) {
  if (!options.verifier) return make_error("ClientOptions::verifier is null, expected one that holds the chain id");
  if (options.seeds.empty() && !options.verifier->get_genesis()) {
    return make_error("ClientOptions::seeds is empty and the verifier holds no genesis, so no validator is known");
  }
  if (!crypto::is_valid_slot_count(options.max_bundle_size)) {
    return make_error("ClientOptions::max_bundle_size is {}, expected 1 to {}", options.max_bundle_size,
                      crypto::max_bundle_slot_count);
  }
  auto session = std::make_shared<Session>(std::move(options), environment);
  session->start();
  return session;
}

Session::Session(ClientOptions options, Environment environment)
    : context_{std::move(options), environment},
      monitor_(context_.options.timeouts),
      connector_(context_, *this),
      recovery_(context_, witness_links_, *this),
      reader_(context_, connector_, witness_links_, relay_) {}

void Session::start() {
  context_.owner = weak_from_this();
  request_poll();
}

void Session::request_poll() {
  if (std::exchange(is_poll_posted_, true)) return;
  context_.environment.loop.post([weak = weak_from_this()] {
    const auto session = weak.lock();
    if (!session) return;
    session->is_poll_posted_ = false;
    session->poll();
  });
}

// A timer cannot be cancelled, so one is added only if it is earlier than the one that is set.
void Session::set_timer(Instant deadline) {
  if (deadline >= timer_deadline_) return;
  timer_deadline_ = deadline;
  const Instant now = context_.get_now();
  context_.environment.loop.post_after(std::max(deadline, now) - now, [weak = weak_from_this(), deadline] {
    const auto session = weak.lock();
    if (!session || session->timer_deadline_ != deadline) return;
    session->timer_deadline_ = Instant::max();
    session->poll();
  });
}

// A direct client has its connections already, so its moves cost no handshake.
bool Session::avoids_handshakes() const {
  const Instant now = context_.get_now();
  return now < halt_monitor_.get_end_time() || (halt_monitor_.is_recovering(now) && !uses_direct_path());
}

bool Session::is_urgent() const {
  return reader_.is_busy() || (!avoids_handshakes() && (orders_.get_unresolved_count() > 0 || is_stall_doubtful()));
}

Demand Session::get_demand() {
  const auto oldest = orders_.find_oldest_unanswered(context_.head.get_height());
  return {oldest ? std::optional(oldest->send_time) : std::nullopt,
          is_urgent() || state_ == ClientState::connecting,
          is_primary_stalled_ || state_ == ClientState::connecting,
          status_time_,
          stall_time_,
          leader_links_.is_usable() ? std::optional(block_interval_) : std::nullopt,
          leader_links_.get_frame_time(),
          lag_monitor_.is_confirming(context_.get_now()),
          halt_monitor_.get_end_time()};
}

void Session::poll() {
  watch_primary();
  watch_lag();
  probe_other_validator();
  release_held_reads(context_.get_now() - max_read_hold);
  if (synchronizer_.is_busy()) poll_synchronizer();
  if (Link* promoted = connector_.promote_link(leader_links_)) {
    adopt_primary(*promoted);
    // Its last status may name an earlier epoch.
    promoted->send(protocol::StatusRequest{context_.head.get_height()});
  }
  refusal_search_.poll(monitor_.get_connect_timeout());
  if (std::exchange(is_review_due_, false) || refusal_search_.has_finished_keys()) review_orders();
  orders_.erase_resolved_bundles();
  bundle_queued_actions();
  sign_bundles();
  send_orders();
  if (Link* primary = connector_.get_primary()) {
    primary->set_schedule_subscription(leader_links_.is_usable());
    if (has_markets_subscription_) primary->subscribe_to_markets();
    send_remaining_logins(*primary);
    if (primary->has_all_logins()) {
      context_.subscribed_height =
          std::max(context_.subscribed_height, std::min(primary->get_height(), context_.head.get_height()));
    }
  }
  leader_links_.poll(connector_.get_primary(), orders_.get_unresolved_count() > 0, monitor_.get_connect_timeout());
  leader_links_.set_schedule_source(schedule_source_.get_leader());
  witness_links_.poll();
  reader_.poll(monitor_.get_connect_timeout());
  if (context_.get_now() >= recovery_.get_next_deadline()) recovery_.poll(monitor_.get_connect_timeout());
  connector_.poll(is_urgent(), monitor_.get_connect_timeout());
  report_status();

  Instant deadline =
      std::min({connector_.get_next_deadline(is_urgent()), recovery_.get_next_deadline(), reader_.get_next_deadline(),
                leader_links_.get_next_deadline(), witness_links_.get_next_deadline(),
                refusal_search_.get_next_deadline(), synchronizer_.get_next_deadline()});
  if (connector_.get_primary() != nullptr) {
    deadline = std::min(deadline, monitor_.get_next_deadline(get_demand()));
    if (!login_retries_.empty()) deadline = std::min(deadline, login_retries_.front().first);
  } else {
    deadline = std::min(deadline, context_.get_now() + context_.options.timeouts.unresolved_probe_delay);
  }
  if (state_ == ClientState::live) {
    const Duration remaining = get_max_live_age(context_.options.timeouts) - get_status().age;
    deadline = std::min(deadline, context_.get_now() + (remaining >= 0ms ? remaining + 1ms : stall_report_interval));
  }
  set_timer(deadline);
}

void Session::watch_primary() {
  Link* primary = connector_.get_primary();
  if (primary == nullptr) return;
  // Timeouts count from the end of a requested transfer, as they do from a new connection.
  if (reader_.is_receiving() || (recovery_.is_busy() && primary->poll_transfer())) {
    transfer_time_ = context_.get_now();
    monitor_.on_transfer(transfer_time_);
    stall_prober_.on_progress(transfer_time_);
  }
  const Demand demand = get_demand();
  const Instant now = context_.get_now();
  // With many clients on a loop that is behind, probes and moves would put it further behind.
  if (!leader_links_.is_enabled() && now >= monitor_.get_next_deadline(demand) && primary->has_unread_input() &&
      monitor_.try_postpone_deadline(demand, now))
    return;
  const MonitorAction action = monitor_.poll(demand, now);
  if (action == MonitorAction::send_probe || action == MonitorAction::probe_all_validators) {
    // A move to another dead validator would delay the resent orders until their successors have passed them.
    const bool is_overdue = context_.get_now() > monitor_.get_frame_time() + block_interval_;
    if (action == MonitorAction::probe_all_validators ||
        (is_overdue && orders_.get_unresolved_count() > 0 && state_ == ClientState::live))
      leader_links_.probe_links();
    primary->send(protocol::StatusRequest{context_.head.get_height()});
  } else if (action != MonitorAction::none) {
    leave_primary(action);
  }
}

void Session::leave_primary(MonitorAction action) {
  const LinkPtr primary = connector_.get_primary()->shared_from_this();
  // Only a new primary makes the client send its orders again.
  const bool is_resend_due = resend_height_.has_value();
  on_close(*primary, {fmt::format("leaving validator {}: {}", *primary->get_validator(), describe_cause(action))});
  if (action == MonitorAction::leave_stalled) resend_height_ = context_.head.get_height() + 1;
  // If the client's own host or link delays the reply, it delays a handshake more, and a move would add to that load.
  const bool is_silent = action == MonitorAction::leave_silent ||
                         (action == MonitorAction::leave_unconfirmed && monitor_.is_probe_unanswered());
  if (is_silent && !is_resend_due && !leader_links_.is_enabled()) connector_.retain_link(primary);
}

// The validator chooses when it sends, so a timer drives this check too. Results queue behind a long reply.
void Session::watch_lag() {
  Link* primary = connector_.get_primary();
  if (primary == nullptr || transfer_time_ > context_.get_now() - slow_read_duration) return;
  if (const Result<> checked = check_lag(); !checked) {
    on_close(*primary, {fmt::format("leaving validator {}: {}", *primary->get_validator(), checked.error().message)});
    resend_height_ = context_.head.get_height() + 1;
    return;
  }
  set_timer(lag_monitor_.get_next_deadline(context_.head.get_time_ms(), context_.get_now()));
}

void Session::probe_other_validator() {
  if (connector_.get_primary() == nullptr || orders_.get_unresolved_count() == 0) return;
  if (avoids_handshakes()) return;
  // Each probe costs a light client a handshake. It moves in a stall anyway, unless promises show that blocks go on.
  if (!uses_direct_path() && is_primary_stalled_ && !monitor_.has_preconfirmation_since(stall_time_)) return;
  const Duration timeout = monitor_.scale_timeout(context_.options.timeouts.lag);
  const Instant move_time = stall_prober_.get_move_time(monitor_.scale_timeout(context_.options.timeouts.stall));
  if (context_.get_now() >= move_time) {
    monitor_.increase_backoff(context_.get_now());
    return leave_lagging_primary(stall_prober_.get_better_validator());
  }
  if (context_.get_now() >= stall_prober_.get_probe_time(timeout)) {
    const std::vector<protocol::ValidatorInfo> targets = witness_links_.get_targets();
    if (targets.size() < 2) return;
    const protocol::ValidatorInfo& target = targets[1 + stall_prober_.get_probe_count() % (targets.size() - 1)];
    // A new link gets a certified status by itself.
    if (Link* link = witness_links_.find_ready_link(target, monitor_.get_connect_timeout()))
      link->request_certified_status();
    stall_prober_.on_probe(context_.get_now());
  }
  set_timer(std::min(stall_prober_.get_probe_time(timeout), move_time));
}

void Session::leave_lagging_primary(protocol::ValidatorIndex better_validator) {
  Link& primary = *connector_.get_primary();
  on_close(primary, {fmt::format("leaving validator {}: validator {} shows a newer block", *primary.get_validator(),
                                 better_validator)});
  connector_.set_next_target(better_validator);
}

void Session::adopt_primary(Link& link) {
  monitor_.on_connected(link.get_round_trip(), context_.get_now());
  block_interval_ = std::chrono::milliseconds(context_.get_verifier().get_genesis()->block_interval_ms);
  stall_prober_.on_progress(context_.get_now());
  min_round_trip_ = link.get_round_trip();
  orders_.record_move();
  schedule_source_.reset_to_primary();
  ++primary_count_;
  is_primary_new_ = true;
  halt_monitor_.on_move(context_.get_now());
  login_retries_.clear();
  for (Account& account : context_.accounts) account.heartbeats.on_logout();
  if (primary_count_ > 1) lag_monitor_.on_move(context_.head.get_time_ms(), context_.get_now());
  markets_monitor_.reset_deadline();
  recovery_.restart_check_timer();
}

void Session::on_close(Link& link, const Error& error) {
  const LinkPtr closed = link.shared_from_this();
  if (&link == connector_.get_primary()) resend_height_.reset();
  recovery_.on_close(link);
  is_review_due_ = is_review_due_ || context_.has_unsupported_epoch;
  leader_links_.release(link);
  witness_links_.release(link);
  if (link.get_validator()) {
    router_.on_declined(context_.get_now(), *link.get_validator());
    schedule_source_.on_close(*link.get_validator());
  }
  request_poll();
  if (!connector_.release(link)) return;
  if (link.has_timed_out()) monitor_.increase_backoff(context_.get_now());
  context_.get_listener().on_connection_error(error);
}

void Session::report_status() {
  const Instant now = context_.get_now();
  const Timeouts& timeouts = context_.options.timeouts;
  const HeadTracker& head = context_.head;
  if (state_ != ClientState::connecting) {
    // An idle client's head grows old between probes, so its age counts as of the last status, unless that is overdue.
    const Duration slack = connector_.get_primary() != nullptr ? connected_status_slack : Duration::zero();
    const bool is_status_overdue = now - status_time_ > timeouts.idle_probe_delay + timeouts.stall + slack;
    // The slack of a new connection must not end a stall.
    const bool is_stalled =
        head.is_stalled(is_status_overdue || state_ == ClientState::stalled ? now : status_time_, timeouts.stall);
    const bool was_primary_stalled = std::exchange(is_primary_stalled_, is_stalled || head.is_age_overstated());
    if (was_primary_stalled && !is_primary_stalled_) monitor_.reset_backoff();
    if (!was_primary_stalled) stall_time_ = now;
    const ClientState state =
        is_stalled && !head.is_advancing(now, timeouts.stall) ? ClientState::stalled : ClientState::live;
    // Expired orders cannot wait for a heartbeat in a stall.
    if (std::exchange(state_, state) != state) {
      is_review_due_ = true;
      request_poll();
    }
  }

  const ClientStatus status = get_status();
  const bool is_repeat_due = status.state == ClientState::stalled && now - report_time_ >= stall_report_interval;
  if (status.state == reported_status_.state && status.validator == reported_status_.validator && !is_repeat_due)
    return;
  reported_status_ = status;
  report_time_ = now;
  context_.get_listener().on_status(status);
}

ClientStatus Session::get_status() const {
  const Link* primary = connector_.get_primary();
  // The monotonic clock stops while the host is suspended, and the wall clock does not.
  const Duration offset = context_.get_wall_clock_offset();
  const Duration suspension = offset - std::min(offset, sample_clock_offset_.value_or(offset));
  const Instant now = context_.get_now();
  const Timeouts& timeouts = context_.options.timeouts;
  const Duration age = context_.head.get_age(now) + suspension;
  const bool is_overdue = state_ == ClientState::live && age > get_max_live_age(timeouts) &&
                          !context_.head.is_advancing(now, timeouts.stall);
  return {is_overdue ? ClientState::stalled : state_, context_.head.get_height(), age,
          primary != nullptr ? primary->get_validator() : std::nullopt, is_overdue};
}

std::optional<protocol::Height> Session::get_delivered_height(const protocol::AccountId& account) const {
  const std::optional<AccountIndex> index = context_.find_account_index(account);
  if (!index || !context_.accounts[*index].stream) return std::nullopt;
  return context_.accounts[*index].stream->get_delivered_height();
}

bool Session::is_fetching_updates(const protocol::AccountId& account) const {
  const std::optional<AccountIndex> index = context_.find_account_index(account);
  if (!index) return false;
  const Account& state = context_.accounts[*index];
  return state.login_primary_count != primary_count_ || (state.stream && state.stream->has_gap());
}

void Session::synchronize(std::function<void()> on_synchronized) {
  synchronizer_.start(std::move(on_synchronized));
  request_poll();
}

void Session::poll_synchronizer() {
  Link* primary = connector_.get_primary();
  synchronizer_.poll(primary);
  if (primary == nullptr) return;
  const std::optional<Synchronizer::Target> target = synchronizer_.find_target();
  if (!target) return;
  const protocol::ValidatorIndex validator = *primary->get_validator();
  const bool is_lagging = synchronizer_.is_lagging(validator);
  const bool has_better_validator = is_lagging && !synchronizer_.is_lagging(target->validator);
  if (std::min(primary->get_height(), context_.head.get_height()) >= target->height && !has_better_validator) {
    if (target->is_halted) context_.head.on_halt();
    report_status();
    // The previous validator's age lasts until the next result.
    if (state_ == ClientState::stalled && !is_lagging && !target->is_halted) return;
    context_.synchronized_height = context_.head.get_height();
    synchronizer_.finish();
  } else if (is_lagging) {
    leave_lagging_primary(target->validator);
    synchronizer_.clear_observations();
  }
}

template <class Snapshot>
std::function<void(Result<Snapshot>)> Session::await_current_head(std::function<void(Result<Snapshot>)> on_read) {
  return [this, start_time = context_.get_now(), on_read = std::move(on_read)](Result<Snapshot> snapshot) {
    if (held_reads_.empty() && transfer_time_ < start_time + slow_read_duration) return on_read(std::move(snapshot));
    held_reads_.emplace_back(context_.get_now(), [on_read, snapshot = std::move(snapshot)] { on_read(snapshot); });
    if (Link* primary = connector_.get_primary()) primary->send(protocol::StatusRequest{context_.head.get_height()});
  };
}

void Session::release_held_reads(Instant time) {
  while (!held_reads_.empty() && held_reads_.front().first <= time) {
    const Task deliver_read = std::move(held_reads_.front().second);
    held_reads_.pop_front();
    deliver_read();
  }
  if (!held_reads_.empty()) set_timer(held_reads_.front().first + max_read_hold);
}

void Session::read_account(const protocol::AccountId& account, protocol::AccountDetail detail,
                           std::function<void(Result<protocol::AccountSnapshot>)> on_read) {
  reader_.read_account(account, detail, await_current_head(std::move(on_read)));
  request_poll();
}

void Session::read_last_heartbeat(const protocol::AccountId& account,
                                  std::function<void(Result<protocol::AccountSnapshot>)> on_read) {
  reader_.read_last_heartbeat(account, await_current_head(std::move(on_read)));
  request_poll();
}

void Session::read_markets(std::function<void(Result<protocol::MarketsSnapshot>)> on_read) {
  reader_.read_markets(await_current_head(std::move(on_read)));
  request_poll();
}

}  // namespace tuvalo::client
