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
constexpr Duration fallback_delay = 1s;
// A reply that was abandoned in transit has this long to start arriving from the next validator.
constexpr Duration transfer_retry_timeout = 2s;
// The rest wait in the client, so that the validator's own limit is not reached.
constexpr size_t max_outstanding_count = 32;

namespace {

// What turns ticks and lots into prices and sizes.
Bytes encode_units(const auto& markets) {
  Bytes encoding;
  Encoder encoder(encoding);
  for (const protocol::MarketParameters& market : markets)
    encoder.write(market.name, market.tick, market.lot, market.tick_lot_value);
  return encoding;
}

}  // namespace

void Reader::read_account(const protocol::AccountId& account, protocol::AccountDetail detail,
                          Handler<protocol::AccountSnapshot> on_read) {
  add({account, std::move(on_read), detail});
}

void Reader::read_markets(Handler<protocol::MarketsSnapshot> on_read) { add({std::nullopt, std::move(on_read)}); }

void Reader::add(Read read) {
  read.min_height = std::max(context_.get_known_height(), last_read_height_);
  if (!read.account) read.min_height = std::max(read.min_height, last_markets_height_);
  read.start_time = context_.get_now();
  read.deadline = read.start_time + read_timeout;
  reads_.emplace(++last_request_id_, std::move(read));
}

bool Reader::is_receiving() const {
  return is_busy() && std::ranges::any_of(reads_.begin()->second.requests, [](const auto& entry) {
           const LinkPtr link = entry.second.link.lock();
           return link && link->poll_transfer();
         });
}

bool Reader::has_honest_validator(const Validators& validators) const {
  return context_.has_stake(validators, protocol::Threshold::one_honest);
}

// A program needs the markets to send a cancel or to report a halt, also when too little stake is left to confirm them.
bool Reader::accepts_primary_alone(const Read& read) const {
  const Instant now = context_.get_now();
  const Duration timeout = fallback_delay + 2 * handshake_round_trip_count * round_trip_;
  if (read.account || now - read.first_vote_time.value_or(read.start_time) < timeout) return false;
  return !has_honest_validator(read.voters) || context_.head.is_stalled(now, context_.options.timeouts.stall);
}

// Programs poll the markets for prices, and confirming each reply would multiply that traffic.
bool Reader::accept_markets(const protocol::MarketsSnapshot& snapshot, bool is_confirmed) {
  Bytes units = encode_units(snapshot.markets | std::views::transform(&protocol::MarketView::parameters));
  if (!confirmed_units_) confirmed_units_ = encode_units(context_.get_verifier().get_genesis()->markets);
  if (!is_confirmed && units != *confirmed_units_) return false;
  confirmed_units_ = std::move(units);
  // An implausible height must not block later reads.
  if (snapshot.height <= context_.head.get_height() + protocol::max_expiry_blocks)
    last_markets_height_ = std::max(last_markets_height_, snapshot.height);
  return true;
}

// A halt can leave too little stake at the highest height. An earlier state then serves, if it has the latest update.
protocol::Height Reader::get_min_height(const Read& read) const {
  const Instant now = context_.get_now();
  if (read.voters.empty() || now - read.start_time < fallback_delay ||
      !context_.head.is_stalled(now, context_.options.timeouts.stall)) {
    return read.min_height;
  }
  if (!read.account) return std::min(read.min_height, last_read_height_);
  const Account& account = context_.accounts[*context_.find_account_index(*read.account)];
  if (account.is_authorized != true || account.stream->has_gap()) return read.min_height;
  return std::min(read.min_height, std::max({account.update_height, last_read_height_, context_.resumed_height}));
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
  if (primary == nullptr) return;
  round_trip_ = primary->get_round_trip();
  size_t count = 0;
  for (auto entry = reads_.begin(); entry != reads_.end() && count < max_outstanding_count; ++count) {
    auto& [request_id, read] = *entry++;
    if (read.account && !context_.find_account_index(*read.account)) {
      fail(request_id, {fmt::format("account {} was not added to this client", to_hex(*read.account))});
      continue;
    }
    std::erase_if(read.requests, [](const auto& request) { return request.second.link.expired(); });
    if (has_round_ended(read)) start_round(read, reply_timeout);
    for (auto& [validator, request] : read.requests) {
      if (now >= request.send_time) {
        request.send_time = Instant::max();
        send_request(*request.link.lock(), request_id, read);
      }
      next_poll_time_ = std::min(next_poll_time_, request.send_time);
    }
  }
}

bool Reader::has_round_ended(const Read& read) const {
  const Instant now = context_.get_now();
  if (read.round_number == 0 || now >= read.round_deadline) return true;
  const auto is_of_round = [&](const auto& entry) { return entry.second.round_number == read.round_number; };
  return now - read.round_start_time >= retry_delay && std::ranges::none_of(read.requests, is_of_round);
}

// The first round asks as little stake as can confirm, and later ones 2, 6, 14, ... more validators. Returns no request
// while too few links are ready, because replies agree only if they are asked for together.
std::map<ValidatorIndex, Reader::Request> Reader::choose_requests(const Read& read, Duration reply_timeout) {
  if (!read.account && read.voters.empty() && context_.get_now() - read.start_time < fallback_delay) {
    Link& primary = *connector_.get_primary();
    if (read.requests.contains(*primary.get_validator())) return {};
    return {{*primary.get_validator(), Request{primary.weak_from_this(), {}, read.round_number + 1}}};
  }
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
    if (has_honest_validator(expected) && extra_count-- == 0) break;
    Link* link = links_.find_ready_link(target, reply_timeout);
    if (link != nullptr || (awaits_handshakes && !links_.is_unreachable(target.index))) expected.insert(target.index);
    if (link == nullptr) continue;
    ready.insert(target.index);
    requests[target.index] = {link->weak_from_this(), offsets_.get_offset(target.index), read.round_number + 1};
  }
  if (!has_honest_validator(ready) && !accepts_primary_alone(read)) requests.clear();
  return requests;
}

void Reader::start_round(Read& read, Duration reply_timeout) {
  const std::chrono::milliseconds block_interval(context_.get_verifier().get_genesis()->block_interval_ms);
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
  const AccountIndex account = *context_.find_account_index(*read.account);
  link.log_in({&account, 1});
  if (read.detail == protocol::AccountDetail::summary) {
    link.send(protocol::AccountSummaryRequest{request_id, *read.account});
  } else {
    link.send(protocol::AccountRequest{request_id, *read.account});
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
                      read.voters.empty() && connector_.get_primary() == nullptr
                          ? "no validator answered"
                          : "validators with more than a third of stake did not confirm",
                      (read.deadline - read.start_time) / 1s, read.min_height, context_.head.get_height(),
                      context_.head.get_age(context_.get_now()) / 1ms)};
}

void Reader::fail(uint64_t request_id, const Error& error) {
  const auto node = reads_.extract(request_id);
  std::visit([&](const auto& on_read) { on_read(tl::unexpected(error)); }, node.mapped().on_read);
}

std::optional<Error> Reader::find_final_error(const Link& link, const Read& read, protocol::ReadFailure failure) const {
  if (!read.account || !link.is_current(read.min_height)) return std::nullopt;
  if (failure == protocol::ReadFailure::unknown_account) return Error{"unknown_account: the account is not registered"};
  // A read also fails between the end of a login and its renewal.
  const std::optional<AccountIndex> account = context_.find_account_index(*read.account);
  if (failure == protocol::ReadFailure::not_authorized && account && context_.accounts[*account].is_authorized == false)
    return Error{"not_authorized: the key is revoked, expired or was never authorized"};
  return std::nullopt;
}

template <class Snapshot>
void Reader::add_reply(Link& link, uint64_t request_id, std::variant<Snapshot, protocol::ReadFailure>& result) {
  const auto found = reads_.find(request_id);
  if (found == reads_.end() || !link.get_validator()) return;
  Read& read = found->second;
  const ValidatorIndex validator = *link.get_validator();
  const auto request = read.requests.extract(validator);
  if (!request || !std::holds_alternative<Handler<Snapshot>>(read.on_read)) return;

  std::optional<Error> error;
  if (const auto* failure = std::get_if<protocol::ReadFailure>(&result)) {
    if (*failure == protocol::ReadFailure::over_quota) quota_refusal_time_ = context_.get_now();
    if (!link.is_current(read.min_height)) link.request_certified_status();
    error = find_final_error(link, read, *failure);
    if (!error) return;
  } else {
    const protocol::Height height = std::get<Snapshot>(result).height;
    if (height < get_min_height(read)) return;
    if (request.mapped().round_number == read.round_number)
      read.samples.push_back({validator, request.mapped().offset, height});
  }
  if (read.voters.empty()) read.first_vote_time = context_.get_now();
  read.voters.insert(validator);
  Validators& confirmers = read.votes[crypto::hash_encoded("tuvalo/read-answer", result)];
  confirmers.insert(validator);
  const bool is_confirmed = has_honest_validator(confirmers);
  bool is_accepted = is_confirmed;
  if constexpr (std::is_same_v<Snapshot, protocol::MarketsSnapshot>) {
    is_accepted = accept_markets(std::get<Snapshot>(result), is_confirmed) ||
                  (&link == connector_.get_primary() && accepts_primary_alone(read));
  }
  if (!is_accepted) return;

  if (is_confirmed) last_confirmers_ = confirmers;
  if (error) return fail(request_id, *error);
  if (is_confirmed) last_read_height_ = std::max(last_read_height_, std::get<Snapshot>(result).height);
  const auto node = reads_.extract(found);
  std::get<Handler<Snapshot>>(node.mapped().on_read)(std::move(std::get<Snapshot>(result)));
}

void Reader::on_reply(Link& link, protocol::AccountReply& reply) { add_reply(link, reply.request_id, reply.result); }

void Reader::on_reply(Link& link, protocol::MarketsReply& reply) { add_reply(link, reply.request_id, reply.result); }

}  // namespace tuvalo::client
