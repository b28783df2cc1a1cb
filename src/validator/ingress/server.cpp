#include "ingress/server.hpp"

#include <spdlog/spdlog.h>

#include "util/assert.hpp"
#include "util/overloaded.hpp"

namespace tuvalo::ingress {
namespace {

// One block can give an account 40,000 fills, so a single message may take megabytes.
constexpr net::ConnectionLimits connection_limits{protocol::max_client_frame_bytes,
                                                  protocol::max_validator_frame_bytes};
constexpr size_t max_message_proof_count = 32;
constexpr Duration sweep_interval = 500ms;

}  // namespace

Result<std::shared_ptr<Ingress>> start_ingress(const Options& options, Environment environment) {
  auto server = std::make_shared<Server>(options, std::move(environment));
  TUVALO_TRY(server->listen());
  return server;
}

Server::Server(const Options& options, Environment environment)
    : options_(options),
      environment_(std::move(environment)),
      chain_id_(environment_.genesis->compute_chain_id()),
      genesis_frame_(std::make_shared<const Bytes>(
          encode(protocol::ValidatorMessage(protocol::GenesisReply{environment_.genesis})))),
      batcher_(options.batch_interval) {}

Result<> Server::listen() {
  // The listener has room for more, so that a new connection can displace one of a full pool.
  const size_t socket_count = options_.max_connection_count + compute_session_reserve(options_.max_connection_count);
  net::ListenOptions listen_options{
      .address = options_.address,
      .get_identity = std::bind_front(&net::IdentityIssuer::get_identity, &environment_.issuer),
      .limits = connection_limits,
      .max_connection_count = socket_count,
      .accepts_websocket = true};
  auto on_accept = [weak = weak_from_this()](net::ConnectionPtr connection) {
    if (const auto server = weak.lock()) server->accept(std::move(connection));
  };
  listener_ = TUVALO_TRY(environment_.loop.get_network().listen(std::move(listen_options), std::move(on_accept)));
  schedule(sweep_interval, &Server::close_idle_and_slow_sessions);
  schedule(sweep_interval, &Server::forget_idle_accounts);
  return {};
}

void Server::schedule(Duration delay, void (Server::*method)()) {
  environment_.loop.post_after(delay, [weak = weak_from_this(), method] {
    if (const auto server = weak.lock()) std::invoke(method, *server);
  });
}

void Server::set_timer(Instant& timer_deadline, Instant deadline, void (Server::*method)()) {
  if (deadline >= timer_deadline) return;
  timer_deadline = deadline;
  environment_.loop.post_after(deadline - get_now(), [weak = weak_from_this(), &timer_deadline, deadline, method] {
    const auto server = weak.lock();
    if (!server || timer_deadline != deadline) return;
    timer_deadline = Instant::max();
    std::invoke(method, *server);
  });
}

Statistics Server::get_statistics() const {
  Statistics statistics = statistics_;
  statistics.connection_count = sessions_.get_trader_session_count();
  statistics.login_count = sessions_.get_login_count();
  return statistics;
}

void Server::enter_epoch(const protocol::EpochProof& proof) {
  if (proof.info.epoch <= get_epoch()) return;
  TUVALO_ASSERT(proof.info.epoch == get_epoch() + 1);
  epoch_proofs_.push_back(proof);
  epoch_start_height_ = std::max(get_height(), proof.certificate.header.height);
  set_keys(keys_);
}

void Server::set_keys(const execution::KeyRing& keys) {
  keys_ = keys;
  const protocol::Epoch epoch = get_epoch();
  has_epoch_key_ = keys_.find_key(epoch) != nullptr;
  if (const execution::EpochKeyPtr key = keys_.find_key(has_epoch_key_ ? epoch : epoch - 1)) batch_key_ = key;
}

void Server::set_grant(const flow::Grant& grant, protocol::Height ordered_height) {
  credits_.set_grant(grant);
  expiry_window_.ordered_height = ordered_height;
  batcher_.set_min_interval(grant.min_batch_interval);
  batcher_.set_rationed(grant.bottleneck.has_value());
  forwarder_.set_hedging(!grant.bottleneck && !grant.is_network_busy);
}

void Server::charge_block(protocol::Height height, std::span<const execution::AccountActivity> activities) {
  // An account costs about a microsecond of cache misses, and a promise may be waiting for the lock.
  constexpr size_t step_account_count = 16;
  do {
    const size_t count = std::min(activities.size(), step_account_count);
    credits_.charge_block(get_now(), height, activities.first(count));
    activities = activities.subspan(count);
    environment_.loop.yield_lock();
  } while (!activities.empty());
}

void Server::set_status(const ChainStatus& status) {
  status_ = status;
  expiry_window_.is_stalled = status.state == protocol::ChainState::stalled;
  if (status.state == protocol::ChainState::catching_up) disconnect_all("the validator fell behind the chain");
  if (status.is_behind_quorum) disconnect_direct_clients();
}

void Server::accept(net::ConnectionPtr connection) {
  Session& session = sessions_.add(std::move(connection), get_now());
  // No handler runs once the session has closed its connection.
  session.connection->start({.on_frame = [this, id = session.id](ByteView frame) { on_frame(id, frame); },
                             .on_close = [this, &session](const net::CloseCause&) { sessions_.remove(session); }});
  schedule_eviction();
}

void Server::update_owner(Session& session, const protocol::AccountId& account) {
  if (session.owner || !credits_.is_funded(account)) return;
  sessions_.set_owner(session, OwnerKey::create(account, session.logins.at(account).key));
  schedule_eviction();
}

void Server::schedule_eviction() {
  if (sessions_.find_excess_session(options_.max_connection_count, options_.max_login_count) != nullptr)
    schedule(Duration::zero(), &Server::evict_excess_sessions);
}

void Server::evict_excess_sessions() {
  while (Session* session = sessions_.find_excess_session(options_.max_connection_count, options_.max_login_count)) {
    disconnect(*session, {DisconnectReason::limit_exceeded,
                          fmt::format("the validator is at its limit of {} connections or {} logins",
                                      options_.max_connection_count, options_.max_login_count)});
  }
}

void Server::on_frame(SessionId id, ByteView frame) {
  Result<protocol::TraderMessage> message;
  PreparedOrders prepared;
  EnvelopeOpeners& openers = update_shard_openers();
  const auto prepare_message = [&, may_promise = is_promising()] {
    message = decode<protocol::TraderMessage>(frame);
    if (!message) return;
    if (auto* request = std::get_if<protocol::PromiseRequest>(&*message))
      prepared = may_promise ? hash_orders(chain_id_, std::move(*request)) : count_orders(*request);
    if (const auto* submit = std::get_if<protocol::Submit>(&*message)) prepared = open_envelopes(openers, *submit);
  };
  environment_.loop.run_unlocked(std::ref(prepare_message));
  if (sessions_.find(id) == nullptr) return;
  Session& session = *sessions_.find(id);
  const Instant now = get_now();
  session.last_frame_time = now;
  session.work.take(work_quota, now, frame_work);
  if (!message) return disconnect(session, {DisconnectReason::malformed_message, message.error().message});
  if (session.has_hello == std::holds_alternative<protocol::Hello>(*message)) {
    return disconnect(session, {DisconnectReason::malformed_message, "Hello must be the first message, and only that"});
  }
  Handled handled = std::visit(
      Overloaded{[&](protocol::PromiseRequest& /*request*/) { return promise_bundles(session, std::move(prepared)); },
                 [&](protocol::Submit& submit) { return admit_bundles(session, prepared, submit.needs_promises); },
                 [&](auto& other) { return handle(session, other); }},
      *message);
  if (!handled) return disconnect(session, std::move(handled.error()));

  if (const Duration wait = session.work.get_wait(work_quota, now); wait > Duration::zero()) {
    pause(session);
    environment_.loop.post_after(wait + 1ms, bind_to_session(session.id, resume));
  }
}

Server::Handled Server::handle(Session& session, const protocol::Hello& hello) {
  if (const Result<> shared = protocol::check_version_range(hello.versions); !shared) {
    return make_disconnect(DisconnectReason::unsupported_version, shared.error().message);
  }
  if (hello.chain_id != chain_id_) {
    return make_disconnect(DisconnectReason::wrong_chain, "this validator serves chain " + to_hex(chain_id_));
  }
  if (!hello.known_epoch) session.connection->send(genesis_frame_);
  if (status_.state == protocol::ChainState::catching_up || !certificate_) {
    return make_disconnect(DisconnectReason::catching_up, fmt::format("finalized height is {}, with age {} ms",
                                                                      status_.finalized_height, make_status().age_ms));
  }
  session.has_hello = true;
  sessions_.set_subscribed(session, hello.is_subscribed);
  session.known_epoch = hello.known_epoch.value_or(protocol::Epoch());
  return handle(session, protocol::StatusRequest{});
}

Server::Handled Server::handle(Session& session, const protocol::StatusRequest& request) {
  protocol::Status status = make_status();
  if (request.known_height < get_height()) status.certificate = certificate_;
  session.announced_epoch = status.epoch;
  send(session, status);
  return {};
}

protocol::Status Server::make_status() const {
  const Duration age = std::max(Duration::zero(), get_now() - status_.finality_time);
  return {get_state_at_age(status_.state, age), get_epoch(),  get_height(),
          static_cast<uint64_t>(age / 1ms),     std::nullopt, status_.is_quorum_lost};
}

// A new epoch goes out with each connection's next message, so that thousands are not written to at once.
void Server::announce_epoch(Session& session) {
  if (session.known_epoch < get_epoch()) {
    const auto proofs = std::span(epoch_proofs_).subspan(session.known_epoch.value);
    const size_t proof_count = std::min(proofs.size(), max_message_proof_count);
    session.known_epoch = session.known_epoch + static_cast<uint32_t>(proof_count);
    session.work.take(work_quota, get_now(), read_work * static_cast<int64_t>(proof_count));
    session.connection->send(
        encode(protocol::ValidatorMessage(protocol::EpochProofs{{proofs.begin(), proofs.begin() + proof_count}})));
  }
  if (session.announced_epoch != get_epoch()) {
    session.announced_epoch = get_epoch();
    session.connection->send(encode(protocol::ValidatorMessage(make_status())));
  }
}

void Server::send(Session& session, const protocol::ValidatorMessage& message) {
  push_updates(session);
  announce_epoch(session);
  frame_.clear();
  Encoder(frame_).write(message);
  session.connection->send(frame_);
  // Replies can fill the whole limit between two periodic sweeps.
  unswept_byte_count_ += frame_.size();
  if (unswept_byte_count_ > options_.max_total_queued_bytes / 8) {
    unswept_byte_count_ = 0;
    schedule(Duration::zero(), &Server::close_slow_sessions);
  }
}

void Server::disconnect(Session& session, protocol::Disconnect cause) {
  ++statistics_.disconnect_counts.at(static_cast<size_t>(cause.reason));
  spdlog::debug("ingress: closing a connection: {}: {}", get_name(cause.reason), cause.detail);
  push_updates(session);
  session.connection->send(encode(protocol::ValidatorMessage(std::move(cause))));
  sessions_.remove(session);
}

void Server::disconnect_all(const std::string& detail) {
  for (const SessionId id : sessions_.get_ids()) {
    Session& session = *sessions_.find(id);
    if (session.has_hello) disconnect(session, {DisconnectReason::catching_up, detail});
  }
}

// They are connected to every validator, so they move at once. Staying would delay their outcomes, and soon this
// validator would refuse their orders (journal/decisions/slow-hosts.md).
void Server::disconnect_direct_clients() {
  for (const SessionId id : std::exchange(schedule_subscribers_, {})) {
    if (Session* session = sessions_.find(id))
      disconnect(*session, {DisconnectReason::catching_up, "the validator's execution is behind that of a quorum"});
  }
}

void Server::forget_idle_accounts() {
  constexpr Duration step_interval = 1ms;
  schedule(credits_.forget_idle_accounts(get_now()) ? sweep_interval : step_interval, &Server::forget_idle_accounts);
}

void Server::close_idle_and_slow_sessions() {
  schedule(sweep_interval, &Server::close_idle_and_slow_sessions);
  const Instant now = get_now();
  for (const SessionId id : sessions_.get_ids()) {
    Session& session = *sessions_.find(id);
    if (now - session.last_frame_time > options_.idle_timeout) {
      disconnect(session,
                 {DisconnectReason::idle_timeout, fmt::format("no message for {} ms", options_.idle_timeout / 1ms)});
    }
  }
  close_slow_sessions();
}

void Server::close_slow_sessions() {
  std::vector<std::pair<size_t, SessionId>> queues;
  size_t total_bytes = 0;
  for (const SessionId id : sessions_.get_ids()) {
    if (const size_t queued_bytes = sessions_.find(id)->connection->get_queued_bytes(); queued_bytes > 0) {
      queues.emplace_back(queued_bytes, id);
      total_bytes += queued_bytes;
    }
  }
  std::ranges::sort(queues, std::greater());
  for (const auto& [queued_bytes, id] : queues) {
    if (total_bytes <= options_.max_total_queued_bytes) break;
    total_bytes -= queued_bytes;
    Session& session = *sessions_.find(id);
    // An orderly close would keep the queue for seconds. With this limit, the next frame discards it.
    session.connection->set_limits({connection_limits.max_frame_bytes, 0});
    disconnect(session, {DisconnectReason::limit_exceeded, fmt::format("{} unread bytes", queued_bytes)});
  }
}

void Server::pause(Session& session) {
  if (session.pause_count++ == 0) session.connection->pause_reading();
}

void Server::resume(Session& session) {
  if (--session.pause_count == 0) session.connection->resume_reading();
}

}  // namespace tuvalo::ingress
