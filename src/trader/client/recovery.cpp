#include "client/recovery.hpp"

namespace tuvalo::client {

using protocol::ValidatorInfo;

constexpr Duration poll_interval = 10ms;
constexpr Duration retry_delay = 20ms;
constexpr Duration reconnect_delay = 250ms;
constexpr Duration witness_idle_timeout = 10s;

constexpr size_t max_fetch_count = 64;
// A validator can announce an update a moment before its archive holds it.
constexpr size_t max_empty_reply_count = 3;
constexpr Duration min_fetch_duration = 5s;

constexpr size_t max_drop_round_count = 16;
// A round first asks only as much stake as it needs, and all validators by this many reply timeouts. Asking all at once
// would triple the handshakes just when overload makes them slow.
constexpr int64_t ask_all_timeout_factor = 2;
constexpr int64_t drop_round_timeout_factor = 4;
// Requests move on to other validators by themselves, so a short timeout would only discard slow handshakes.
constexpr int64_t witness_timeout_factor = 6;

void Recovery::fill_gap(AccountIndex account) {
  if (!fetches_.contains(account)) gap_queue_.insert(account);
}

void Recovery::prove_drops(AccountIndex account) {
  if (proving_accounts_.insert(account).second) drop_queue_.push_back(account);
}

Instant Recovery::get_next_deadline() const {
  if (is_busy()) return poll_time_ + poll_interval;
  return witnesses_.empty() ? Instant::max() : poll_time_ + witness_idle_timeout;
}

void Recovery::poll(Duration reply_timeout) {
  const Instant previous_poll_time = std::exchange(poll_time_, context_.get_now());
  const Instant now = poll_time_;
  std::erase_if(witnesses_, [&](const auto& entry) { return now - entry.second.use_time >= witness_idle_timeout; });
  if (!is_busy()) return;
  const std::vector<ValidatorInfo> targets = get_targets();

  std::erase_if(fetches_, [&](const auto& entry) { return !context_.accounts[entry.first].stream->has_gap(); });
  while (!gap_queue_.empty() && fetches_.size() < max_fetch_count) {
    const AccountIndex account = gap_queue_.extract(gap_queue_.begin()).value();
    if (context_.accounts[account].stream->has_gap()) fetches_.try_emplace(account, Fetch{now});
  }
  for (auto entry = fetches_.begin(); entry != fetches_.end();) {
    const AccountIndex account = entry->first;
    const bool has_ended = poll_fetch(account, entry->second, targets, reply_timeout);
    entry = has_ended ? fetches_.erase(entry) : std::next(entry);
    if (has_ended) listener_.on_gap_unavailable(account);
  }

  // A round that takes too long starts again with the newest height and validator set.
  std::erase_if(drop_rounds_, [&](const auto& entry) {
    const DropRound& round = entry.second;
    if (now - round.start_time < drop_round_timeout_factor * reply_timeout) return round.tally.is_finished();
    for (const auto& account : round.tally.get_undecided_accounts()) {
      drop_queue_.push_back(*context_.find_account_index(account));
    }
    return true;
  });
  if (!are_handshakes_slow()) {
    for (auto& [request_id, round] : drop_rounds_) round.wait += now - previous_poll_time;
  }
  start_drop_rounds();
  for (auto& [request_id, round] : drop_rounds_) poll_drop_round(request_id, round, targets, reply_timeout);
}

std::vector<ValidatorInfo> Recovery::get_targets() {
  std::vector<ValidatorInfo> targets = connector_.get_ranked_validators();
  if (const Link* primary = connector_.get_primary()) {
    std::ranges::rotate(targets, std::ranges::find(targets, *primary->get_validator(), &ValidatorInfo::index));
  }
  return targets;
}

Link* Recovery::find_ready_link(const ValidatorInfo& validator, Duration timeout) {
  Link* primary = connector_.get_primary();
  if (primary != nullptr && primary->get_validator() == validator.index) return primary;
  const auto [entry, is_new] = witnesses_.try_emplace(validator.index);
  Witness& witness = entry->second;
  if (!witness.link) {
    if (!is_new && poll_time_ - witness.use_time < reconnect_delay) return nullptr;
    witness.link = Link::open(context_, link_listener_, validator, false, witness_timeout_factor * timeout);
  }
  witness.use_time = poll_time_;
  return witness.link->is_ready() ? witness.link.get() : nullptr;
}

// Then an honest validator is among those connecting, and more handshakes would not finish sooner.
bool Recovery::are_handshakes_slow() const {
  const protocol::CommitteePtr committee = context_.get_verifier().get_latest_committee();
  protocol::Stake stake;
  for (const auto& [validator, witness] : witnesses_) {
    if (witness.link && !witness.link->is_ready()) stake += committee->get_stake(validator);
  }
  return committee->is_reached(protocol::Threshold::one_honest, stake);
}

void Recovery::on_close(const Link& link) {
  if (!link.get_validator()) return;
  const protocol::ValidatorIndex validator = *link.get_validator();
  for (auto& [request_id, round] : drop_rounds_) round.next_request_times.erase(validator);
  for (auto& [account, fetch] : fetches_) {
    if (fetch.asked == validator) fetch.deadline = Instant::min();
  }
  const auto found = witnesses_.find(validator);
  if (found != witnesses_.end() && found->second.link.get() == &link) found->second = {nullptr, context_.get_now()};
}

bool Recovery::poll_fetch(AccountIndex account, Fetch& fetch, const std::vector<ValidatorInfo>& targets,
                          Duration timeout) {
  if (fetch.deadline && poll_time_ >= *fetch.deadline) {
    fetch.deadline.reset();
    fetch.asked.reset();
    ++fetch.attempt_index;
  }
  if (fetch.asked || poll_time_ < fetch.next_request_time) return false;

  if (poll_time_ - fetch.start_time >= min_fetch_duration) {
    const protocol::CommitteePtr committee = context_.get_verifier().get_latest_committee();
    protocol::Stake stake;
    for (const protocol::ValidatorIndex validator : fetch.lacking) stake += committee->get_stake(validator);
    if (committee->is_reached(protocol::Threshold::quorum, stake)) return true;
  }

  if (!fetch.deadline) fetch.deadline = poll_time_ + timeout;
  const ValidatorInfo& target = targets[fetch.attempt_index % targets.size()];
  if (Link* link = find_ready_link(target, timeout)) {
    const Account& state = context_.accounts[account];
    link->log_in({&account, 1});
    link->send(protocol::UpdatesRequest{state.id, state.stream->get_delivered_height()});
    fetch.asked = target.index;
  }
  return false;
}

void Recovery::on_updates_reply(const Link& link, AccountIndex account, const protocol::UpdatesReply& reply,
                                bool has_advanced) {
  const auto found = fetches_.find(account);
  if (found == fetches_.end() || found->second.asked != link.get_validator()) return;
  Fetch& fetch = found->second;
  const Instant now = context_.get_now();
  if (has_advanced) {
    fetch = {.start_time = now, .attempt_index = fetch.attempt_index};
    return;
  }
  fetch.asked.reset();
  fetch.deadline.reset();
  fetch.next_request_time = now + retry_delay;
  UpdateStream& stream = *context_.accounts[account].stream;
  if (reply.failure || stream.has_proven_gap()) {
    // During a halt, validators also fail reads of an account whose latest update is executed but not yet certified.
    if (!context_.head.is_stalled(now, context_.options.timeouts.stall)) fetch.lacking.insert(*link.get_validator());
    ++fetch.attempt_index;
  } else if (++fetch.empty_reply_count >= max_empty_reply_count) {
    stream.set_suspected_gap({});
  }
}

void Recovery::start_drop_rounds() {
  while (!drop_queue_.empty() && drop_rounds_.size() < max_drop_round_count) {
    std::vector<DropQuery> queries;
    for (; !drop_queue_.empty() && queries.size() < protocol::max_request_account_count; drop_queue_.pop_front()) {
      const Account& account = context_.accounts[drop_queue_.front()];
      queries.push_back({account.id, account.stream->get_delivered_height()});
    }
    DropTally tally(context_.get_verifier().get_latest_committee(), context_.head.get_height(), queries);
    drop_rounds_.try_emplace(++last_request_id_, DropRound{std::move(tally), poll_time_});
  }
}

void Recovery::poll_drop_round(uint64_t request_id, DropRound& round, const std::vector<ValidatorInfo>& targets,
                               Duration timeout) {
  const protocol::Committee& committee = round.tally.get_committee();
  int64_t extra_count = round.wait * std::ssize(targets) / (ask_all_timeout_factor * timeout);
  protocol::Stake asked_stake;
  for (const ValidatorInfo& target : targets) {
    if (committee.find_validator(target.index) == nullptr) continue;
    if (committee.is_reached(protocol::Threshold::one_honest, asked_stake) && extra_count-- == 0) return;
    Instant& next_request_time = round.next_request_times[target.index];
    Link* link = poll_time_ >= next_request_time ? find_ready_link(target, timeout) : nullptr;
    const auto witness = witnesses_.find(target.index);
    const bool is_unreachable = link == nullptr && witness != witnesses_.end() && !witness->second.link;
    if (!is_unreachable) asked_stake += committee.get_stake(target.index);
    if (link == nullptr) continue;

    next_request_time = Instant::max();
    protocol::DropRequest request = round.tally.make_request(request_id, target.index);
    if (request.accounts.empty()) continue;
    std::vector<AccountIndex> accounts;
    accounts.reserve(request.accounts.size());
    for (const auto& account : request.accounts) accounts.push_back(*context_.find_account_index(account));
    link->log_in(accounts);
    link->send(std::move(request));
  }
}

Result<> Recovery::on_drop_reply(const Link& link, const protocol::DropReply& reply) {
  const auto found = drop_rounds_.find(reply.request_id);
  if (found == drop_rounds_.end() || found->second.tally.is_finished()) return {};
  DropRound& round = found->second;
  round.next_request_times[*link.get_validator()] = context_.get_now() + retry_delay;
  for (const DropDecision& decision : TUVALO_TRY(round.tally.add_reply(*link.get_validator(), reply))) {
    apply_decision(decision);
  }
  return {};
}

void Recovery::on_login_refused(const Link& link, AccountIndex account) {
  for (auto& [request_id, round] : drop_rounds_) {
    if (const auto decision = round.tally.add_login_refusal(*link.get_validator(), context_.accounts[account].id)) {
      apply_decision(*decision);
    }
  }
}

void Recovery::apply_decision(const DropDecision& decision) {
  const AccountIndex account = *context_.find_account_index(decision.account);
  proving_accounts_.erase(account);
  listener_.on_drop_decision(account, decision);
}

}  // namespace tuvalo::client
