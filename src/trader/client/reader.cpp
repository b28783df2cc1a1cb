#include "client/reader.hpp"

#include <ranges>

namespace tuvalo::client {

using protocol::ValidatorIndex;

constexpr Duration read_timeout = 5s;
constexpr Duration retry_delay = 20ms;
// More validators are asked once a handshake or a reply has taken this much longer than its round trips. For replies
// it doubles with each round, up to `max_backoff_exponent` times.
constexpr Duration hedge_delay = 100ms;
constexpr size_t max_backoff_exponent = 3;
constexpr int64_t handshake_round_trip_count = 4;
// In a stall, a read accepts a lower height after the first delay, relays certificates after the second, and returns an
// earlier answer after the third.
constexpr Duration lower_height_delay = 1s;
constexpr Duration relay_delay = 1500ms;
constexpr Duration earlier_snapshot_delay = 2500ms;
// A reply that was abandoned in transit has this long to start arriving from the next validator.
constexpr Duration transfer_retry_timeout = 2s;
// The rest wait in the client, so that the validator's own limit is not reached.
constexpr size_t max_outstanding_count = 32;

namespace {

// Prices from below it are too old to stand for those of `height`.
protocol::Height compute_min_price_height(protocol::Height height) {
  return height - std::min(height.value, protocol::max_expiry_blocks);
}

std::string_view describe_failure(bool has_votes, bool has_primary) {
  if (has_votes) return "validators with more than a third of stake did not confirm";
  return has_primary ? "no validator proved" : "no validator answered";
}

}  // namespace

void Reader::read_account(const protocol::AccountId& account, protocol::AccountDetail detail,
                          Handler<protocol::AccountSnapshot> on_read) {
  add({account, std::move(on_read), detail});
}

void Reader::read_markets(Handler<protocol::MarketsSnapshot> on_read) { add({std::nullopt, std::move(on_read)}); }

void Reader::add(Read read) {
  read.min_height = std::max(context_.get_known_height(), last_read_height_);
  read.start_time = context_.get_now();
  read.deadline = read.start_time + read_timeout;
  reads_.emplace(++last_request_id_, std::move(read));
}

bool Reader::is_receiving() const {
  const auto is_arriving = [](const auto& entry) {
    const LinkPtr link = entry.second.link.lock();
    return link && link->poll_transfer();
  };
  return is_busy() && (std::ranges::any_of(reads_.begin()->second.requests, is_arriving) || is_receiving_copy());
}

bool Reader::is_receiving_copy() const {
  return std::ranges::any_of(reads_ | std::views::take(max_outstanding_count), [](const auto& entry) {
    return entry.second.fetch && entry.second.fetch->is_receiving();
  });
}

bool Reader::has_honest_validator(const Validators& validators) const {
  return context_.has_stake(validators, protocol::Threshold::one_honest);
}

bool Reader::has_waited_in_stall(const Read& read, Duration delay) const {
  const Instant now = context_.get_now();
  return now - read.start_time >= delay && context_.head.is_stalled(now, context_.options.timeouts.stall);
}

std::optional<protocol::Height> Reader::find_update_height(const Read& read) const {
  if (!read.account) return protocol::Height(0);
  const Account& account = context_.accounts[*context_.find_account_index(*read.account)];
  if (account.is_authorized != true || account.stream->has_gap()) return std::nullopt;
  if (context_.subscribed_height < context_.head.get_height()) return std::nullopt;
  return std::max(account.update_height, context_.resumed_height);
}

// A halt can leave too little stake at the highest height. An earlier state then serves, if it has the latest update.
protocol::Height Reader::get_min_height(const Read& read) const {
  const auto update_height = has_waited_in_stall(read, lower_height_delay) ? find_update_height(read) : std::nullopt;
  if (!update_height) return read.min_height;
  return std::min(read.min_height,
                  std::max({*update_height, last_read_height_, compute_min_price_height(read.min_height)}));
}

// Without any vote, or with one above its head, the client itself may be cut off from a live chain.
const protocol::AccountSnapshot* Reader::find_earlier_snapshot(const Read& read) const {
  if (read.votes.empty() || read.fetch || !has_waited_in_stall(read, earlier_snapshot_delay)) return nullptr;
  const std::optional<protocol::Height> update_height = find_update_height(read);
  if (!update_height || read.max_reply_height > context_.head.get_height()) return nullptr;
  return confirmed_snapshots_.find_snapshot(*read.account, read.detail, *update_height,
                                            compute_min_price_height(read.min_height));
}

void Reader::poll(Duration reply_timeout) {
  if (!is_busy()) return;
  const Instant now = context_.get_now();
  next_poll_time_ = now + retry_delay;
  if (is_receiving()) {
    for (auto& [request_id, read] : reads_) {
      const Instant max_deadline = read.start_time + context_.options.max_read_duration;
      read.deadline = std::max(read.deadline, std::min(now + transfer_retry_timeout, max_deadline));
      // The round's other replies get twice as long as its first, so one that never ends cannot hold it.
      if (read.samples.empty())
        read.round_deadline = std::max(read.round_deadline, now + (now - read.round_start_time));
    }
  }
  while (is_busy() && now >= reads_.begin()->second.deadline) {
    fail(reads_.begin()->first, make_timeout_error(reads_.begin()->second));
  }
  const Link* primary = connector_.get_primary();
  // In a stall the client tries one validator after another, and can be without a primary for long.
  if (primary == nullptr && !context_.head.is_stalled(now, context_.options.timeouts.stall)) return;
  if (primary != nullptr) {
    round_trip_ = primary->get_round_trip();
    if (std::exchange(primary_, primary->get_validator()) != primary->get_validator()) last_confirmers_.clear();
  }
  // On a slow link, one copy delays all the others.
  const bool is_link_busy = is_receiving_copy();
  size_t count = 0;
  for (auto entry = reads_.begin(); entry != reads_.end() && count < max_outstanding_count; ++count) {
    auto& [request_id, read] = *entry++;
    if (read.fetch && !is_link_busy && !read.fetch->poll(now, slow_holders_)) read.fetch.reset();
    if (read.account && !context_.find_account_index(*read.account)) {
      fail(request_id,
           {fmt::format("account {} was not added to this client", crypto::format_account_id(*read.account))});
    } else if (const protocol::AccountSnapshot* snapshot = find_earlier_snapshot(read)) {
      finish_read(request_id, *snapshot);
    } else if (!read.fetch) {
      poll_rounds(request_id, read, reply_timeout);
    }
  }
}

void Reader::poll_rounds(uint64_t request_id, Read& read, Duration reply_timeout) {
  std::erase_if(read.requests, [](const auto& request) { return request.second.link.expired(); });
  if (has_round_ended(read)) start_round(read, reply_timeout);
  for (auto& [validator, request] : read.requests) {
    if (context_.get_now() >= request.send_time) {
      request.send_time = Instant::max();
      send_request(*request.link.lock(), request_id, read);
    }
    next_poll_time_ = std::min(next_poll_time_, request.send_time);
  }
}

bool Reader::has_round_ended(const Read& read) const {
  const Instant now = context_.get_now();
  if (now < read.heartbeat_due_time) return false;
  if (read.round_number == 0 || now >= read.round_deadline) return true;
  const auto is_of_round = [&](const auto& entry) { return entry.second.round_number == read.round_number; };
  return now - read.round_start_time >= retry_delay && std::ranges::none_of(read.requests, is_of_round);
}

bool Reader::can_answer(const Read& read, const Validators& validators) const {
  const bool expects_proof = !read.account || (read.min_proof_height && read.votes.empty());
  return expects_proof ? !validators.empty() : has_honest_validator(validators);
}

// The first round asks as few validators as can answer, and later ones 2, 6, 14, ... more validators. Returns no
// request while too few links are ready, because replies agree only if they are asked for together.
std::map<ValidatorIndex, Reader::Request> Reader::choose_requests(const Read& read, Duration reply_timeout) {
  std::vector<protocol::ValidatorInfo> targets = links_.get_targets();
  std::ranges::stable_partition(targets, [&](const auto& target) { return last_confirmers_.contains(target.index); });
  const bool awaits_handshakes =
      context_.get_now() - read.start_time < hedge_delay + handshake_round_trip_count * round_trip_;
  size_t extra_count = (size_t{2} << std::min<size_t>(read.round_number, std::bit_width(targets.size()))) - 2;
  std::map<ValidatorIndex, Request> requests;
  Validators ready;
  Validators expected;
  for (const protocol::ValidatorInfo& target : targets) {
    if (read.requests.contains(target.index)) continue;
    if (can_answer(read, expected) && extra_count-- == 0) break;
    Link* link = links_.find_ready_link(target, reply_timeout);
    if (link != nullptr || (awaits_handshakes && !links_.is_unreachable(target.index))) expected.insert(target.index);
    if (link == nullptr) continue;
    ready.insert(target.index);
    requests[target.index] = {link->weak_from_this(), offsets_.get_offset(target.index), read.round_number + 1};
  }
  // In a stall, any validator that has not voted may still have a proof, or show that the client is not cut off.
  for (const auto& [digest, votes] : read.votes) {
    if (!can_answer(read, ready))
      std::erase_if(requests, [&](const auto& request) { return votes.validators.contains(request.first); });
  }
  if (!can_answer(read, ready) && !has_waited_in_stall(read, lower_height_delay)) requests.clear();
  return requests;
}

void Reader::start_round(Read& read, Duration reply_timeout) {
  const std::chrono::milliseconds block_interval(context_.get_verifier().get_genesis()->block_interval_ms);
  if (read.round_number == 0 && read.account && read.detail != protocol::AccountDetail::with_used_ids) {
    const Account& account = context_.accounts[*context_.find_account_index(*read.account)];
    read.min_proof_height = std::max({account.update_height, account.read_height, context_.resumed_height});
    read.head_time_ms = context_.head.get_time_ms();
  }
  offsets_.adjust_offsets(std::exchange(read.samples, {}), block_interval);
  std::map<ValidatorIndex, Request> requests = choose_requests(read, reply_timeout);
  if (requests.empty()) return;
  const auto [min_offset, max_offset] =
      std::ranges::minmax(requests | std::views::values | std::views::transform(&Request::offset));
  const Instant now = read.round_start_time = context_.get_now();
  for (auto& [validator, request] : requests) request.send_time = now + (request.offset - min_offset);
  const int64_t backoff_factor = int64_t{1} << std::min(read.round_number++, max_backoff_exponent);
  read.round_deadline = now + (max_offset - min_offset) + 2 * round_trip_ + backoff_factor * hedge_delay;
  read.requests.merge(requests);
}

void Reader::send_request(Link& link, uint64_t request_id, const Read& read) const {
  if (!read.account) return link.send(protocol::MarketsRequest{request_id});
  const auto send = [&](const auto& request) { link.send(protocol::DigestRequest{request, read.min_proof_height}); };
  const AccountIndex account = *context_.find_account_index(*read.account);
  link.log_in({&account, 1});
  if (read.detail == protocol::AccountDetail::summary) {
    send(protocol::AccountSummaryRequest{request_id, *read.account});
  } else {
    send(protocol::AccountRequest{request_id, *read.account});
  }
}

Error Reader::make_timeout_error(const Read& read) const {
  if (quota_refusal_time_ >= read.deadline - read_timeout) {
    return {
        fmt::format("over_quota: this client's reads exceeded the validator's quota for {} s; read less often, or "
                    "without the open orders",
                    read_timeout / 1s)};
  }
  return {fmt::format("{} the read within {} s at height {} or above; the last verified height is {}, with age {} ms",
                      describe_failure(!read.votes.empty(), connector_.get_primary() != nullptr),
                      (read.deadline - read.start_time) / 1s, read.min_height, context_.head.get_height(),
                      context_.head.get_age(context_.get_now()) / 1ms)};
}

void Reader::fail(uint64_t request_id, const Error& error) {
  const auto node = reads_.extract(request_id);
  std::visit([&](const auto& on_read) { on_read(tl::unexpected(error)); }, node.mapped().on_read);
}

void Reader::finish_read(uint64_t request_id, protocol::AccountSnapshot snapshot) {
  const auto node = reads_.extract(request_id);
  const Read& read = node.mapped();
  last_read_height_ = std::max(last_read_height_, snapshot.height);
  protocol::Height& read_height = context_.accounts[*context_.find_account_index(*read.account)].read_height;
  read_height = std::max(read_height, snapshot.height);
  if (read.detail < protocol::AccountDetail::with_used_ids) snapshot.used_id_runs.clear();
  if (read.detail < protocol::AccountDetail::with_open_orders) snapshot.view.open_orders.clear();
  confirmed_snapshots_.add_snapshot(*read.account, read.detail, snapshot);
  std::get<Handler<protocol::AccountSnapshot>>(read.on_read)(std::move(snapshot));
}

std::optional<Error> Reader::find_final_error(const Link& link, const Read& read, protocol::ReadFailure failure) const {
  if (!link.is_current(read.min_height)) return std::nullopt;
  if (failure == protocol::ReadFailure::unknown_account) return Error{"unknown_account: the account is not registered"};
  // A read also fails between the end of a login and its renewal.
  const std::optional<AccountIndex> account = context_.find_account_index(*read.account);
  if (failure == protocol::ReadFailure::not_authorized && account && context_.accounts[*account].is_authorized == false)
    return Error{"not_authorized: the key is revoked, expired or was never authorized"};
  return std::nullopt;
}

bool Reader::accept_height(Link& link, Read& read, protocol::Height height) {
  const auto request = read.requests.extract(*link.get_validator());
  if (!request) return false;
  read.max_reply_height = std::max(read.max_reply_height, height);
  if (has_waited_in_stall(read, relay_delay)) relay_.exchange_certificates(link, height, context_.get_now());
  if (height < get_min_height(read)) return false;
  if (request.mapped().round_number == read.round_number)
    read.samples.push_back({request.key(), request.mapped().offset, height});
  return true;
}

bool Reader::add_vote(Read& read, const protocol::Hash& digest, ValidatorIndex validator) {
  Validators& confirmers = read.votes[digest].validators;
  confirmers.insert(validator);
  if (!has_honest_validator(confirmers)) return false;
  last_confirmers_ = confirmers;
  return true;
}

void Reader::add_failure(Link& link, uint64_t request_id, protocol::ReadFailure failure) {
  Read& read = reads_.at(request_id);
  if (read.fetch) read.fetch->on_failure(link);
  if (read.requests.erase(*link.get_validator()) == 0) return;
  if (failure == protocol::ReadFailure::over_quota) quota_refusal_time_ = context_.get_now();
  if (!link.is_current(read.min_height)) link.request_certified_status();
  if (has_waited_in_stall(read, relay_delay)) relay_.exchange_certificates(link, link.get_height(), context_.get_now());
  const std::optional<Error> error = find_final_error(link, read, failure);
  if (error && add_vote(read, crypto::hash_encoded("tuvalo/read-failure", failure), *link.get_validator()))
    fail(request_id, *error);
}

Reader::Read* Reader::find_read(const Link& link, uint64_t request_id, bool is_of_account) {
  const auto found = reads_.find(request_id);
  if (found == reads_.end() || !link.get_validator()) return nullptr;
  // A read without a round may name an account that was not added.
  Read& read = found->second;
  return read.round_number > 0 && read.account.has_value() == is_of_account ? &read : nullptr;
}

Result<> Reader::on_reply(Link& link, protocol::AccountReply& reply) {
  Read* read = find_read(link, reply.request_id, true);
  if (read == nullptr) return {};
  if (const auto* failure = std::get_if<protocol::ReadFailure>(&reply.result)) {
    add_failure(link, reply.request_id, *failure);
    return {};
  }
  auto& snapshot = std::get<protocol::AccountSnapshot>(reply.result);
  const protocol::Hash digest = protocol::compute_snapshot_digest(encode(snapshot));
  if (accept_height(link, *read, snapshot.height)) add_vote(*read, digest, *link.get_validator());
  const auto votes = read->votes.find(digest);
  if (votes != read->votes.end() && has_honest_validator(votes->second.validators)) {
    finish_read(reply.request_id, std::move(snapshot));
    return {};
  }
  if (read->fetch) read->fetch->on_failure(link);
  read->copies[*link.get_validator()] = {digest, std::move(snapshot)};
  return {};
}

Result<> Reader::on_reply(Link& link, const protocol::DigestReply& reply) {
  Read* read = find_read(link, reply.request_id, true);
  if (read == nullptr || !accept_height(link, *read, reply.height)) return {};
  auto& holders = read->votes[reply.digest].holders;
  std::erase_if(holders, [&](const auto& holder) { return holder.lock().get() == &link; });
  holders.push_back(link.weak_from_this());
  if (!add_vote(*read, reply.digest, *link.get_validator())) return {};
  for (auto& [validator, copy] : read->copies) {
    if (copy.first != reply.digest) continue;
    finish_read(reply.request_id, std::move(copy.second));
    return {};
  }
  if (read->fetch) return {};
  read->fetch.emplace(protocol::SnapshotRequest{reply.request_id, *read->account, reply.digest},
                      std::exchange(holders, {}), slow_holders_);
  read->fetch->poll(context_.get_now(), slow_holders_);
  return {};
}

Result<> Reader::on_reply(Link& link, protocol::ProofReply& reply) {
  Read* read = find_read(link, reply.request_id, true);
  const protocol::ResultHeader& header = reply.account.proof.certificate.header;
  if (read == nullptr || read->requests.erase(*link.get_validator()) == 0 || !read->min_proof_height ||
      !context_.get_verifier().find_committee(header.epoch))
    return {};
  TUVALO_TRY(context_.get_verifier().verify_account(reply.account));
  const protocol::Heartbeat& heartbeat = reply.account.proof.heartbeats[0];
  if (heartbeat.account != read->account || !protocol::is_detail_covered(heartbeat, read->detail) ||
      header.height < *read->min_proof_height)
    return make_error("the heartbeat of height {} does not match the read", header.height);
  if (protocol::is_heartbeat_superseded(header.time_ms, read->head_time_ms)) {
    // The validator is behind. In a halt all that answer may be, and then only their votes can end the read.
    if (context_.head.is_stalled(context_.get_now(), context_.options.timeouts.stall) && read->round_number > 1)
      read->min_proof_height.reset();
    return {};
  }
  // An earlier heartbeat could hide an update that is never delivered, or that preceded Client::synchronize().
  const Account& account = context_.accounts[*context_.find_account_index(heartbeat.account)];
  if (header.height < std::max(account.stream->get_first_height(), context_.synchronized_height) &&
      !has_waited_in_stall(*read, lower_height_delay)) {
    if (read->heartbeat_due_time) return {};
    const uint64_t due_time_ms = header.time_ms + protocol::heartbeat_period_ms;
    const uint64_t wait_ms = due_time_ms - std::min(due_time_ms, context_.head.get_time_ms());
    read->heartbeat_due_time = context_.get_now() + std::chrono::milliseconds(wait_ms) + hedge_delay;
    read->round_number = 0;
    read->requests.clear();
    return {};
  }
  last_confirmers_ = {*link.get_validator()};
  finish_read(reply.request_id, {header.height, std::move(reply.account.view)});
  return {};
}

Result<> Reader::on_reply(Link& link, const protocol::MarketsReply& reply) {
  Read* read = find_read(link, reply.request_id, false);
  if (read == nullptr) return {};
  if (!reply.markets || !context_.get_verifier().find_committee(reply.markets->certificate.header.epoch)) {
    read->requests.erase(*link.get_validator());
    return {};
  }
  protocol::MarketsSnapshot snapshot = TUVALO_TRY(context_.get_verifier().verify_markets(*reply.markets));
  if (!accept_height(link, *read, snapshot.height)) return {};
  last_confirmers_ = {*link.get_validator()};
  last_read_height_ = std::max(last_read_height_, snapshot.height);
  const auto node = reads_.extract(reply.request_id);
  std::get<Handler<protocol::MarketsSnapshot>>(node.mapped().on_read)(std::move(snapshot));
  return {};
}

}  // namespace tuvalo::client
