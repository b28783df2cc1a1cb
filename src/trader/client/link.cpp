#include "client/link.hpp"

#include "client/signing_batch.hpp"

#include "net/endorsement.hpp"
#include "protocol/supported_version.hpp"

namespace tuvalo::client {
namespace {

constexpr net::ConnectionLimits connection_limits{protocol::max_validator_frame_bytes, size_t{256} << 20};
constexpr size_t login_grain = 32;
// Orders wait behind a LoginRequest, so accounts without orders log in a few at a time while orders flow. A validator
// checks this many without waiting for a worker thread.
constexpr size_t busy_login_chunk_size = 16;
constexpr Duration max_transfer_pause = 500ms;
constexpr Duration max_transfer_timeout = 256s;

// A validator's text reaches logs and terminals.
std::string sanitize_text(std::string text) {
  text.resize(std::min<size_t>(text.size(), 300));
  std::ranges::replace_if(text, [](char character) { return character < ' ' || character > '~'; }, '?');
  return text;
}

Result<> check_latest_version(Context& context) {
  const protocol::CommitteePtr latest = context.get_verifier().get_latest_committee();
  Result<> supported = latest ? protocol::check_epoch_version(latest->get_info()) : Result<>();
  context.has_unsupported_epoch = !supported;
  return supported;
}

}  // namespace

template <class Callback>
auto Link::bind_weakly(const Callback& callback) {
  return [weak = weak_from_this(), weak_owner = context_.owner, callback](auto&&... values) {
    const auto owner = weak_owner.lock();
    const LinkPtr link = weak.lock();
    if (owner && link && !link->has_failed_) callback(*link, std::forward<decltype(values)>(values)...);
  };
}

LinkPtr Link::open(Context& context, LinkListener& listener, const protocol::ValidatorInfo& validator,
                   bool is_subscribed, Duration timeout) {
  auto link = std::make_shared<Link>(context, listener);
  link->name_ = fmt::format("validator {} at {}", validator.index, sanitize_text(validator.addresses.client));
  link->validator_ = validator.index;
  const ChainVerifier& verifier = context.get_verifier();
  const uint64_t time_ms = net::compute_check_time_ms(context.environment.clock, verifier.get_epoch_time_ms());
  link->connect(net::parse_address(validator.addresses.client),
                net::make_endorsement_check(verifier.get_chain_id(), validator.consensus_key, time_ms), is_subscribed,
                timeout);
  return link;
}

LinkPtr Link::open_seed(Context& context, LinkListener& listener, const net::Address& address, Duration timeout) {
  auto link = std::make_shared<Link>(context, listener);
  link->name_ = "seed " + net::to_string(address);
  link->connect(address, net::accept_any_certificate, false, timeout);
  return link;
}

Link::~Link() {
  if (connection_) {
    connection_->close();
  } else if (cancel_handshake_) {
    cancel_handshake_();
  }
}

void Link::connect(const Result<net::Address>& address, const net::CertificateCheck& check_server, bool is_subscribed,
                   Duration timeout) {
  net::Loop& loop = context_.environment.loop;
  if (!address) {
    return loop.post(bind_weakly([cause = address.error().message](Link& link) { link.fail(cause); }));
  }
  loop.post_after(timeout, bind_weakly([timeout](Link& link) {
                    if (link.is_ready()) return;
                    link.has_timed_out_ = true;
                    link.fail(fmt::format("no status within {} ms", timeout / 1ms));
                  }));
  const auto on_start = [weak = weak_from_this()](Task cancel) {
    const LinkPtr link = weak.lock();
    if (!link) return cancel();
    link->cancel_handshake_ = std::move(cancel);
  };
  // The handshake ends just after the timer above, so that neither end computes one that nobody awaits.
  loop.get_network().connect({.address = *address,
                              .check_server = check_server,
                              .limits = connection_limits,
                              .timeout = timeout + 1ms,
                              .on_start = on_start},
                             bind_weakly([is_subscribed](Link& link, Result<net::ConnectionPtr> connection) {
                               if (!connection) return link.fail(connection.error().message);
                               link.start(std::move(*connection), is_subscribed);
                             }));
}

void Link::start(net::ConnectionPtr connection, bool is_subscribed) {
  connection_ = std::move(connection);
  has_updates_subscription_ = is_subscribed;
  connection_->start(
      {.on_frame = bind_weakly([](Link& link, ByteView frame) {
         if (const Result<> handled = link.handle_frame(frame); !handled) link.fail(handled.error().message);
       }),
       .on_close = bind_weakly([](Link& link, const net::CloseCause& cause) { link.fail(cause.message); })});
  const ChainVerifier& verifier = context_.get_verifier();
  protocol::Hello hello{.chain_id = verifier.get_chain_id(), .is_subscribed = is_subscribed};
  if (const protocol::CommitteePtr committee = verifier.get_latest_committee())
    hello.known_epoch = committee->get_epoch();
  hello_time_ = context_.get_now();
  status_requests_.push_back({{}, hello_time_});
  send(hello);
}

Result<> Link::handle_frame(ByteView frame) {
  auto message = TUVALO_TRY(decode<protocol::ValidatorMessage>(frame));
  transfer_.reset();
  record_progress(message);
  ChainVerifier& verifier = context_.get_verifier();
  if (const auto* disconnect = std::get_if<protocol::Disconnect>(&message)) {
    return make_error("{}: {}", get_name(disconnect->reason), sanitize_text(disconnect->detail));
  }
  if (const auto* reply = std::get_if<protocol::GenesisReply>(&message)) return verifier.add_genesis(reply->genesis);
  if (const auto* epochs = std::get_if<protocol::EpochProofs>(&message)) {
    for (const protocol::EpochProof& proof : epochs->proofs) TUVALO_TRY(verifier.add_epoch_proof(proof));
    return check_latest_version(context_);
  }
  if (const auto* status = std::get_if<protocol::Status>(&message)) {
    TUVALO_TRY(check_latest_version(context_));
    if (status->certificate && status->certificate->header.height != status->height)
      return make_error("a status of height {} has the certificate of another", status->height);
    if (!verifier.find_committee(status->epoch)) {
      // Each reply brings the next page of epoch proofs.
      hello_time_ = is_ready() ? hello_time_ : context_.get_now();
      send(protocol::StatusRequest{});
      return {};
    }
    epoch_ = status->epoch;
    if (!is_ready()) ready_time_ = context_.get_now();
  }
  if (!is_ready()) return make_error("a reply precedes the first status");
  if (const auto* reply = std::get_if<protocol::LoginReply>(&message);
      reply != nullptr && awaited_login_ &&
      std::ranges::count(reply->results, *awaited_login_, &protocol::LoginResult::account) > 0) {
    awaited_login_.reset();
  }
  return listener_.on_message(*this, message);
}

void Link::record_progress(const protocol::ValidatorMessage& message) {
  const auto advance_height = [this](protocol::Height height) {
    is_stalled_ = is_stalled_ && height <= height_;
    height_ = std::max(height_, height);
  };
  if (const auto* updates = std::get_if<protocol::ProvenUpdates>(&message)) {
    advance_height(updates->certificate.header.height);
  } else if (const auto* heartbeats = std::get_if<protocol::ProvenHeartbeats>(&message)) {
    advance_height(heartbeats->certificate.header.height);
  } else if (const auto* reply = std::get_if<protocol::LoginReply>(&message)) {
    for (const protocol::LoginResult& result : reply->results) advance_height(result.update_height_bound);
  } else if (const auto* status = std::get_if<protocol::Status>(&message)) {
    height_ = status->height;
    is_stalled_ = status->state != protocol::ChainState::live;
    status_request_time_.reset();
    // A reply has a certificate unless the request knew its height. A pushed status never has one.
    if (status_requests_.empty() || (!status->certificate && status->height > status_requests_.front().known_height))
      return;
    status_request_time_ = status_requests_.front().time;
    status_requests_.erase(status_requests_.begin());
  }
}

void Link::fail(const std::string& cause) {
  has_failed_ = true;
  if (connection_) connection_->close();
  listener_.on_close(*this, Error{fmt::format("{}: {}", name_, cause)});
}

void Link::send(const protocol::TraderMessage& message) {
  if (const auto* request = std::get_if<protocol::StatusRequest>(&message))
    status_requests_.push_back({request->known_height, context_.get_now()});
  connection_->send(encode(message));
}

bool Link::poll_transfer() {
  const size_t byte_count = connection_->get_partial_frame_bytes();
  if (byte_count == 0) return false;
  const Instant now = context_.get_now();
  if (!transfer_) transfer_ = Transfer{.deadline = now + context_.transfer_timeout};
  if (std::exchange(transfer_->byte_count, byte_count) < byte_count) transfer_->progress_time = now;
  if (now - transfer_->progress_time > max_transfer_pause) return false;
  if (now >= transfer_->deadline && !std::exchange(transfer_->has_timed_out, true))
    context_.transfer_timeout = std::min(2 * context_.transfer_timeout, max_transfer_timeout);
  return !transfer_->has_timed_out;
}

void Link::request_certified_status() {
  if (status_requests_.empty()) send(protocol::StatusRequest{});
}

void Link::log_in(std::span<const AccountIndex> accounts) {
  logins_.resize(context_.accounts.size());
  std::vector<Account*> missing;
  for (const AccountIndex account : accounts) {
    if (!logins_[account]) missing.push_back(&context_.accounts[account]);
    logins_[account] = true;
  }
  if (missing.empty()) return;

  InlinePool inline_pool;
  WorkerPool& pool = context_.options.signing_pool != nullptr ? *context_.options.signing_pool : inline_pool;
  const protocol::ChainId& chain_id = context_.get_verifier().get_chain_id();
  if (!context_.connection_key) {
    context_.connection_key = crypto::SigningKey::from_seed(context_.environment.random.generate_bytes<32>());
  }
  if (!connection_signature_) {
    connection_signature_ = context_.connection_key->sign(
        compute_signing_hash(chain_id, protocol::ConnectionStatement{connection_->get_channel_binding()}));
  }
  for (size_t offset = 0; offset < missing.size(); offset += protocol::max_request_account_count) {
    protocol::LoginRequest request{{}, context_.connection_key->get_public_key(), *connection_signature_};
    request.logins.resize(std::min(missing.size() - offset, protocol::max_request_account_count));
    pool.run_parallel(request.logins.size(), login_grain, [&](size_t begin, size_t end) {
      SigningBatch batch;
      for (size_t i = begin; i < end; ++i) {
        Account& account = *missing[offset + i];
        if (account.login_signature) continue;
        batch.add(account.key,
                  compute_signing_hash(chain_id, protocol::LoginStatement{request.connection_key, account.id}),
                  account.login_signature.emplace());
      }
      batch.sign_all();
      for (size_t i = begin; i < end; ++i) {
        const Account& account = *missing[offset + i];
        request.logins[i] = {account.id, account.key.get_public_key(), *account.login_signature};
      }
    });
    send(std::move(request));
  }
}

void Link::log_in_next_accounts(bool is_busy) {
  if (awaited_login_) return;
  std::vector<AccountIndex> accounts;
  const size_t chunk_size = is_busy ? busy_login_chunk_size : protocol::max_request_account_count;
  for (; next_login_index_ < context_.accounts.size() && accounts.size() < chunk_size; ++next_login_index_) {
    if (!is_logged_in(next_login_index_)) accounts.push_back(next_login_index_);
  }
  if (accounts.empty()) return;
  awaited_login_ = context_.accounts[accounts.back()].id;
  log_in(accounts);
}

void Link::subscribe_to_updates() {
  has_updates_subscription_ = true;
  send(protocol::Subscribe{.has_leader_schedule = has_schedule_subscription_});
  logins_.clear();
  next_login_index_ = 0;
  awaited_login_.reset();
}

void Link::set_schedule_subscription(bool is_subscribed) {
  if (std::exchange(has_schedule_subscription_, is_subscribed) == is_subscribed) return;
  send(protocol::Subscribe{has_updates_subscription_, is_subscribed});
}

void Link::subscribe_to_markets() {
  if (!std::exchange(has_markets_subscription_, true)) send(protocol::MarketsSubscription{});
}

void Link::forget_login(AccountIndex account) {
  if (is_logged_in(account)) logins_[account] = false;
}

}  // namespace tuvalo::client
