#include "client/reader.hpp"

#include <ranges>

namespace tuvalo::client {

using protocol::Height;
using protocol::ReadFailure;

constexpr Duration read_timeout = 5s;
constexpr Duration retry_delay = 20ms;
// More validators are asked once a handshake or a reply has taken this much longer than its round trips. For replies
// it doubles with each round, up to `max_backoff_exponent` times.
constexpr Duration hedge_delay = 100ms;
constexpr size_t max_backoff_exponent = 3;
constexpr int64_t handshake_round_trip_count = 4;
// In a stall, a read accepts an earlier state after the first delay, and relays certificates after the second.
constexpr Duration earlier_state_delay = 1s;
constexpr Duration relay_delay = 1500ms;
// A reply that was abandoned in transit has this long to start arriving from the next validator.
constexpr Duration transfer_retry_timeout = 2s;
// The rest wait in the client, so that the validator's own limit is not reached.
constexpr size_t max_outstanding_count = 32;

void Reader::read_account(const protocol::AccountId& account, protocol::AccountDetail detail,
                          Handler<protocol::AccountSnapshot> on_read) {
  add_read({account, std::move(on_read), detail});
}

void Reader::read_last_heartbeat(const protocol::AccountId& account, Handler<protocol::AccountSnapshot> on_read) {
  add_read({account, std::move(on_read), protocol::AccountDetail::with_open_orders, true});
}

void Reader::read_markets(Handler<protocol::MarketsSnapshot> on_read) { add_read({std::nullopt, std::move(on_read)}); }

void Reader::add_read(Read read) {
  read.known_height = std::max(context_.get_known_height(), last_read_height_);
  read.markets_height = markets_height_;
  read.start_time = context_.get_now();
  read.deadline = read.start_time + read_timeout;
  reads_.emplace(++last_request_id_, std::move(read));
}

bool Reader::is_receiving() const {
  const auto is_arriving = [](const auto& entry) {
    const LinkPtr link = entry.second.link.lock();
    return link && link->poll_transfer();
  };
  return is_busy() && std::ranges::any_of(reads_.begin()->second.requests, is_arriving);
}

Account& Reader::get_account(const Read& read) const {
  return context_.accounts[*context_.find_account_index(*read.account)];
}

bool Reader::has_waited_in_stall(const Read& read, Duration delay) const {
  const Instant now = context_.get_now();
  return now - read.start_time >= delay && context_.head.is_stalled(now, context_.options.timeouts.stall);
}

// A halt can leave every reachable validator below the client's height. Its prices must still be recent.
bool Reader::accepts_earlier_state(const Read& read, Height height) const {
  if (!has_waited_in_stall(read, earlier_state_delay) || height + protocol::max_expiry_blocks < read.known_height)
    return false;
  if (!read.account) return height >= last_read_height_;
  // The client must know of the account's latest update.
  const Account& account = get_account(read);
  return account.is_authorized == true && !account.stream->has_gap() && height >= account.update_height &&
         context_.subscribed_height >= context_.get_known_height();
}

void Reader::poll(Duration reply_timeout) {
  if (!is_busy()) return;
  const Instant now = context_.get_now();
  next_poll_time_ = now + retry_delay;
  // On a slow link, a second copy would delay the first.
  if (is_receiving()) {
    for (auto& [request_id, read] : reads_) {
      const Instant max_deadline = read.start_time + context_.options.max_read_duration;
      read.deadline = std::max(read.deadline, std::min(now + transfer_retry_timeout, max_deadline));
      read.round_deadline = std::max(read.round_deadline, now + hedge_delay);
    }
  }
  while (is_busy() && now >= reads_.begin()->second.deadline)
    fail_read(reads_.begin()->first, make_timeout_error(reads_.begin()->second));
  const Link* primary = connector_.get_primary();
  // In a stall the client tries one validator after another, and can be without a primary for long.
  if (primary == nullptr && !context_.head.is_stalled(now, context_.options.timeouts.stall)) return;
  if (primary != nullptr) {
    round_trip_ = primary->get_round_trip();
    if (std::exchange(primary_, primary->get_validator()) != primary->get_validator()) last_prover_.reset();
  }
  size_t count = 0;
  for (auto entry = reads_.begin(); entry != reads_.end() && count < max_outstanding_count; ++count) {
    auto& [request_id, read] = *entry++;
    std::erase_if(read.requests, [](const auto& request) { return request.second.link.expired(); });
    if (read.account && !context_.find_account_index(*read.account)) {
      fail_read(request_id,
                {fmt::format("account {} was not added to this client", crypto::format_account_id(*read.account))});
    } else if (has_round_ended(read)) {
      start_round(request_id, read, reply_timeout);
    }
  }
}

bool Reader::has_round_ended(const Read& read) const {
  const Instant now = context_.get_now();
  if (now < read.heartbeat_due_time) return false;
  if (read.round_number == 0 || now >= read.round_deadline) return true;
  const auto is_of_round = [&](const auto& entry) { return entry.second.round_number == read.round_number; };
  return now - read.round_start_time >= retry_delay && std::ranges::none_of(read.requests, is_of_round);
}

// The rounds ask 1, 3, 7, ... validators. One that is connecting counts for a while.
std::vector<Link*> Reader::choose_links(const Read& read, Duration reply_timeout) {
  std::vector<protocol::ValidatorInfo> targets = links_.get_targets();
  std::ranges::stable_partition(targets, [&](const auto& target) { return target.index == last_prover_; });
  const bool awaits_handshakes =
      context_.get_now() - read.start_time < hedge_delay + handshake_round_trip_count * round_trip_;
  size_t remaining_count = (size_t{2} << std::min<size_t>(read.round_number, std::bit_width(targets.size()))) - 1;
  std::vector<Link*> links;
  for (const protocol::ValidatorInfo& target : targets) {
    if (remaining_count == 0) break;
    if (read.requests.contains(target.index)) continue;
    Link* link = links_.find_ready_link(target, reply_timeout);
    if (link != nullptr) links.push_back(link);
    const bool is_awaited = (awaits_handshakes || !links.empty()) && !links_.is_unreachable(target.index);
    if (link != nullptr || is_awaited) --remaining_count;
  }
  return links;
}

void Reader::start_round(uint64_t request_id, Read& read, Duration reply_timeout) {
  if (read.round_number == 0 && read.account) {
    const Account& account = get_account(read);
    read.min_proof_height = std::max(account.update_height, account.read_height);
    read.head_time_ms = context_.head.get_time_ms();
  }
  const std::vector<Link*> links = choose_links(read, reply_timeout);
  if (links.empty()) return;
  read.round_start_time = context_.get_now();
  const int64_t backoff_factor = int64_t{1} << std::min(read.round_number++, max_backoff_exponent);
  read.round_deadline = read.round_start_time + 2 * round_trip_ + backoff_factor * hedge_delay;
  for (Link* link : links) {
    read.requests[*link->get_validator()] = {link->weak_from_this(), read.round_number};
    if (!read.account) {
      link->send(protocol::MarketsRequest{request_id});
      continue;
    }
    const AccountIndex account = *context_.find_account_index(*read.account);
    link->log_in({&account, 1});
    link->send(protocol::AccountRequest{request_id, *read.account, read.min_proof_height,
                                        read.detail != protocol::AccountDetail::summary});
  }
}

Error Reader::make_timeout_error(const Read& read) const {
  if (quota_refusal_time_ >= read.deadline - read_timeout) {
    return {
        fmt::format("over_quota: this client's reads exceeded the validator's quota for {} s; read less often, or "
                    "without the open orders",
                    read_timeout / 1s)};
  }
  return {
      fmt::format("no validator {} the read within {} s at height {} or above; the last verified height is {}, "
                  "with age {} ms",
                  connector_.get_primary() != nullptr ? "proved" : "answered", (read.deadline - read.start_time) / 1s,
                  read.known_height, context_.head.get_height(), context_.head.get_age(context_.get_now()) / 1ms)};
}

void Reader::fail_read(uint64_t request_id, const Error& error) {
  const auto node = reads_.extract(request_id);
  std::visit([&](const auto& on_read) { on_read(tl::unexpected(error)); }, node.mapped().on_read);
}

template <class Snapshot>
void Reader::finish_read(const Link& link, uint64_t request_id, Snapshot snapshot) {
  last_prover_ = link.get_validator();
  last_read_height_ = std::max(last_read_height_, snapshot.height);
  const auto node = reads_.extract(request_id);
  std::get<Handler<Snapshot>>(node.mapped().on_read)(std::move(snapshot));
}

std::optional<Error> Reader::find_final_error(const Link& link, const Read& read, ReadFailure failure) const {
  if (!link.is_current(read.known_height)) return std::nullopt;
  const Account& account = get_account(read);
  if (failure == ReadFailure::unknown_account && !account.heartbeats.is_registered())
    return Error{"unknown_account: the account is not registered"};
  // A read also fails between the end of a login and its renewal.
  if (failure == ReadFailure::not_authorized && account.is_authorized == false)
    return Error{"not_authorized: the key is revoked, expired or was never authorized"};
  return std::nullopt;
}

void Reader::add_failure(Link& link, uint64_t request_id, ReadFailure failure) {
  Read& read = reads_.at(request_id);
  if (failure == ReadFailure::over_quota) quota_refusal_time_ = context_.get_now();
  if (!link.is_current(read.known_height)) link.request_certified_status();
  const std::optional<Error> error = find_final_error(link, read, failure);
  if (!error) return;
  std::set<protocol::ValidatorIndex>& voters = read.failure_votes[failure];
  voters.insert(*link.get_validator());
  if (context_.has_stake(voters, protocol::Threshold::one_honest)) fail_read(request_id, *error);
}

Reader::Read* Reader::take_request(const Link& link, uint64_t request_id, bool is_of_account) {
  const auto found = reads_.find(request_id);
  if (found == reads_.end() || !link.get_validator()) return nullptr;
  Read& read = found->second;
  return read.account.has_value() == is_of_account && read.requests.erase(*link.get_validator()) > 0 ? &read : nullptr;
}

bool Reader::accept_heartbeat(Read& read, const protocol::ResultHeader& header) {
  // The validator is behind.
  if (protocol::is_heartbeat_superseded(header.time_ms, read.head_time_ms))
    return accepts_earlier_state(read, header.height);
  // An earlier heartbeat could hide an update that is never delivered, or that preceded Client::synchronize(). Its
  // marks could also precede those of an earlier read.
  const Account& account = get_account(read);
  const Height min_height =
      read.may_precede_start
          ? Height(0)
          : std::max({account.stream->get_first_height(), context_.synchronized_height, read.markets_height});
  if (header.height >= std::max(min_height, context_.resumed_height)) return true;
  // In a halt no heartbeat reaches `resumed_height`. A primary that has reached it has named the latest update.
  const bool covers_resumption =
      header.height >= context_.resumed_height ||
      (context_.subscribed_height >= context_.resumed_height && header.height >= account.update_height);
  if (covers_resumption && has_waited_in_stall(read, earlier_state_delay)) return true;
  if (read.heartbeat_due_time) return false;
  const uint64_t due_time_ms = header.time_ms + protocol::heartbeat_period_ms;
  const uint64_t wait_ms = due_time_ms - std::min(due_time_ms, context_.head.get_time_ms());
  read.heartbeat_due_time = context_.get_now() + std::chrono::milliseconds(wait_ms) + hedge_delay;
  read.round_number = 0;
  read.requests.clear();
  return false;
}

Result<> Reader::on_reply(Link& link, const protocol::AccountReply& reply) {
  Read* read = take_request(link, reply.request_id, true);
  if (read == nullptr) return {};
  if (has_waited_in_stall(*read, relay_delay))
    relay_.exchange_certificates(link, link.get_height(), context_.get_now());
  if (const auto* failure = std::get_if<ReadFailure>(&reply.result)) {
    add_failure(link, reply.request_id, *failure);
    return {};
  }
  const auto& proven = std::get<protocol::ProvenAccount>(reply.result);
  ChainVerifier& verifier = context_.get_verifier();
  const auto has_known_epoch = [&](const protocol::ProvenHeartbeats& proof) {
    return verifier.find_committee(proof.certificate.header.epoch) != nullptr;
  };
  if (!std::ranges::all_of(proven.proofs, has_known_epoch)) return {};
  protocol::AccountSnapshot snapshot = TUVALO_TRY(verifier.verify_account(*read->account, proven));
  if (snapshot.height < read->min_proof_height ||
      proven.pages.empty() != (read->detail == protocol::AccountDetail::summary))
    return make_error("the heartbeat of height {} does not match the read", snapshot.height);
  Account& account = get_account(*read);
  account.heartbeats.on_registered(snapshot.height);
  if (!accept_heartbeat(*read, proven.proofs.back().certificate.header)) return {};
  account.read_height = std::max(account.read_height, snapshot.height);
  if (read->detail < protocol::AccountDetail::with_used_ids) snapshot.used_id_runs.clear();
  finish_read(link, reply.request_id, std::move(snapshot));
  return {};
}

Result<> Reader::on_reply(Link& link, const protocol::MarketsReply& reply) {
  const Read* read = take_request(link, reply.request_id, false);
  if (read == nullptr || !reply.markets ||
      !context_.get_verifier().find_committee(reply.markets->certificate.header.epoch))
    return {};
  protocol::MarketsSnapshot snapshot = TUVALO_TRY(context_.get_verifier().verify_markets(*reply.markets));
  if (has_waited_in_stall(*read, relay_delay)) relay_.exchange_certificates(link, snapshot.height, context_.get_now());
  if (snapshot.height < read->known_height && !accepts_earlier_state(*read, snapshot.height)) return {};
  markets_height_ = std::max(markets_height_, snapshot.height);
  finish_read(link, reply.request_id, std::move(snapshot));
  return {};
}

}  // namespace tuvalo::client
