#include "client/recovery.hpp"

namespace tuvalo::client {

using protocol::ValidatorInfo;

constexpr Duration poll_interval = 10ms;
constexpr Duration retry_delay = 20ms;
constexpr Duration max_busy_retry_delay = 500ms;

// Per validator, and so also per poll_interval. It keeps a link within the validator's work quota and limit of reads.
constexpr size_t max_fetch_count = 64;
// A validator can announce an update a moment before its archive holds it.
constexpr size_t max_empty_reply_count = 3;
constexpr Duration min_fetch_duration = 5s;
// For one validator's next answer.
constexpr Duration retention_search_timeout = 3s;
// A validator that is busy may be searching hours of updates. A faulty one can claim so for this long.
constexpr Duration max_busy_duration = 300s;
constexpr size_t full_page_block_count = 32;

constexpr Duration update_check_interval = 2s;
constexpr size_t max_drop_round_count = 16;
// Periodic checks leave the other rounds to expired orders.
constexpr size_t max_check_round_count = 4;
// A round first asks only as much stake as it needs, and all validators by this many reply timeouts. Asking all at once
// would triple the handshakes just when overload makes them slow.
constexpr int64_t ask_all_timeout_factor = 2;
constexpr int64_t drop_round_timeout_factor = 4;
// Each doubles that timeout, or replies that take longer would be requested and discarded without end.
constexpr int max_late_round_count = 3;
// A direct client needs no handshake to ask the rest.
constexpr Duration direct_ask_all_delay = 100ms;

namespace {

// Only current validators are asked, and they may have discarded an earlier key.
bool has_lost_signer(const protocol::Committee& committee, const protocol::Committee& latest) {
  return &committee != &latest && std::ranges::any_of(committee.get_validators(), [&](const ValidatorInfo& signer) {
    const ValidatorInfo* current = latest.find_validator(signer.index);
    return current == nullptr || current->consensus_key != signer.consensus_key;
  });
}

}  // namespace

void Recovery::fill_gap(AccountIndex account) {
  if (fetches_.contains(account)) return;
  const bool is_proven = context_.accounts[account].stream->has_proven_gap();
  const auto [entry, is_new] = queued_gaps_.try_emplace(account, is_proven);
  if (is_new || (is_proven && !std::exchange(entry->second, true))) {
    (is_proven ? proven_gap_queue_ : suspected_gap_queue_).push_back(account);
  }
}

// Outcomes wait behind proven gaps, and a failover can make every account suspected.
std::optional<AccountIndex> Recovery::take_queued_gap() {
  for (std::deque<AccountIndex>* queue : {&proven_gap_queue_, &suspected_gap_queue_}) {
    while (!queue->empty()) {
      const AccountIndex account = queue->front();
      queue->pop_front();
      if (queued_gaps_.erase(account) > 0 && context_.accounts[account].stream->has_gap()) return account;
    }
  }
  return std::nullopt;
}

// The primary gets the first fetches, and leader links those that it has no room for.
void Recovery::start_fetches(const std::vector<ValidatorInfo>& targets) {
  std::erase_if(fetches_, [&](const auto& entry) { return !context_.accounts[entry.first].stream->has_gap(); });
  request_counts_.clear();
  std::vector<size_t> fetch_counts(targets.size());
  for (const auto& [account, fetch] : fetches_) {
    ++fetch_counts[fetch.attempt_index % targets.size()];
    if (fetch.asked) ++request_counts_[*fetch.asked];
  }
  for (size_t index = 0; index < targets.size(); ++index) {
    if (index > 0 && links_.find_shared_link(targets[index].index) == nullptr) continue;
    while (fetch_counts[index]++ < max_fetch_count && fetches_.size() < max_fetch_count * targets.size()) {
      const std::optional<AccountIndex> account = take_queued_gap();
      if (!account) return;
      fetches_.try_emplace(*account, Fetch{poll_time_, index});
    }
  }
}

void Recovery::prove_drops(AccountIndex account) {
  if (proving_accounts_.insert(account).second) drop_queue_.push_back(account);
}

void Recovery::on_certified_height(protocol::Height height) {
  // Validators sign no drop statement for epoch 0.
  if (context_.get_verifier().get_latest_committee()->get_epoch() == protocol::Epoch(0)) return;
  if (next_check_time_ == Instant::max()) next_check_time_ = context_.get_now() + update_check_interval;
  certified_height_ = std::max(certified_height_, height);
}

void Recovery::restart_check_timer() {
  if (next_check_time_ != Instant::max()) next_check_time_ = context_.get_now() + update_check_interval;
}

// Without heartbeats nothing shows that the primary withholds an account's newest update, so other validators are asked
// for its height.
void Recovery::queue_update_checks() {
  if (drop_rounds_.size() >= max_check_round_count) return;
  if (next_checked_account_ == 0) check_height_ = certified_height_;
  for (; next_checked_account_ < context_.accounts.size(); ++next_checked_account_) {
    if (drop_queue_.size() >= protocol::max_request_account_count) return;
    const Account& account = context_.accounts[next_checked_account_];
    if (!account.heartbeats.is_watching() && account.stream && account.is_authorized != false &&
        !account.stream->has_proven_gap())
      prove_drops(next_checked_account_);
  }
  next_checked_account_ = 0;
  next_check_time_ = poll_time_ + update_check_interval;
}

Instant Recovery::get_next_deadline() const {
  return std::max(poll_time_ + poll_interval, is_busy() ? Instant::min() : next_check_time_);
}

void Recovery::poll(Duration reply_timeout) {
  const Instant previous_poll_time = std::exchange(poll_time_, context_.get_now());
  const Instant now = poll_time_;
  if (now >= next_check_time_) queue_update_checks();
  if (!is_busy()) return;
  const std::vector<ValidatorInfo> targets = links_.get_targets();

  start_fetches(targets);
  for (auto entry = fetches_.begin(); entry != fetches_.end();) {
    const AccountIndex account = entry->first;
    const bool has_ended = poll_fetch(account, entry->second, targets, reply_timeout);
    entry = has_ended ? fetches_.erase(entry) : std::next(entry);
    if (has_ended) listener_.on_gap_unavailable(account);
  }

  // A round that takes too long or has lost a signer starts again with the newest height and validator set.
  std::erase_if(drop_rounds_, [&](const auto& entry) {
    const DropRound& round = entry.second;
    if (round.tally.is_finished()) {
      late_round_count_ = 0;
      expired_request_id_.reset();
      return true;
    }
    if (now - round.start_time >= (drop_round_timeout_factor << late_round_count_) * reply_timeout) {
      expired_request_id_ = entry.first;
    } else if (!has_lost_signer(round.tally.get_committee(), *context_.get_verifier().get_latest_committee())) {
      return false;
    }
    for (const auto& account : round.tally.get_undecided_accounts()) {
      drop_queue_.push_back(*context_.find_account_index(account));
    }
    return true;
  });
  if (!links_.are_handshakes_slow()) {
    for (auto& [request_id, round] : drop_rounds_) round.wait += now - previous_poll_time;
  }
  start_drop_rounds();
  for (auto& [request_id, round] : drop_rounds_) poll_drop_round(request_id, round, targets, reply_timeout);
}

void Recovery::on_close(const Link& link) {
  if (!link.get_validator()) return;
  const protocol::ValidatorIndex validator = *link.get_validator();
  for (auto& [request_id, round] : drop_rounds_) round.next_request_times.erase(validator);
  for (auto& [account, fetch] : fetches_) {
    if (fetch.asked == validator) fetch.deadline = Instant::min();
  }
}

uint64_t Recovery::RetentionSearch::get_step_blocks() const {
  return std::min(max_step_blocks, (std::max(available_height, unavailable_height) - unavailable_height).value / 2);
}

// Validators prune at different heights, so each in turn is asked for older updates than those found so far. A
// timeout shows no absence, so the search goes round until a quorum has answered it to the end.
bool Recovery::try_continue_search(Fetch& fetch, const UpdateStream& stream,
                                   const std::vector<ValidatorInfo>& targets) const {
  const std::optional<RetentionSearch>& search = fetch.search;
  const bool is_on_target = search && search->attempt_index == fetch.attempt_index;
  if (is_on_target && search->get_step_blocks() > 0 && poll_time_ < search->deadline) return true;
  if (search && search->get_step_blocks() == 0)
    fetch.searched.insert(targets[search->attempt_index % targets.size()].index);
  fetch.attempt_index = search ? search->attempt_index + 1 : 0;
  fetch.deadline.reset();
  fetch.search = RetentionSearch{.unavailable_height = stream.get_delivered_height(),
                                 .available_height = stream.get_gap_end(context_.head.get_height()),
                                 .deadline = poll_time_ + retention_search_timeout,
                                 .attempt_index = fetch.attempt_index};
  const bool has_asked_enough =
      fetch.attempt_index >= targets.size() && context_.has_stake(fetch.searched, protocol::Threshold::quorum);
  return !has_asked_enough && fetch.search->get_step_blocks() > 0;
}

bool Recovery::poll_fetch(AccountIndex account, Fetch& fetch, const std::vector<ValidatorInfo>& targets,
                          Duration timeout) {
  if (fetch.deadline && poll_time_ >= *fetch.deadline && !(fetch.asked && links_.is_receiving_from(*fetch.asked))) {
    fetch.deadline.reset();
    fetch.asked.reset();
    ++fetch.attempt_index;
  }
  if (fetch.asked || poll_time_ < fetch.next_request_time) return false;

  const Account& state = context_.accounts[account];
  const bool is_unavailable = poll_time_ - std::max(fetch.start_time, fetch.busy_time) >= min_fetch_duration &&
                              context_.has_stake(fetch.lacking, protocol::Threshold::quorum);
  if ((fetch.search || is_unavailable) && !try_continue_search(fetch, *state.stream, targets)) return true;
  const protocol::Height after = fetch.search ? fetch.search->available_height - fetch.search->get_step_blocks()
                                              : state.stream->get_delivered_height();

  const ValidatorInfo& target = targets[fetch.attempt_index % targets.size()];
  if (request_counts_[target.index] >= max_fetch_count) return false;
  // A busy validator may answer late. Asking the next costs a direct client no handshake, so it backs off only once it
  // has asked them all.
  const auto pass_count = static_cast<int64_t>(1 + fetch.attempt_index / targets.size());
  const Duration direct_timeout = std::min(timeout, pass_count * context_.options.timeouts.connect);
  if (!fetch.deadline) fetch.deadline = poll_time_ + (links_.uses_leader_links() ? direct_timeout : timeout);
  if (Link* link = links_.find_ready_link(target, timeout)) {
    link->log_in({&account, 1});
    link->send(protocol::UpdatesRequest{state.id, after});
    fetch.asked = target.index;
    ++request_counts_[target.index];
  } else if (links_.uses_leader_links()) {
    fetch.deadline = Instant::min();
  }
  return false;
}

void Recovery::on_updates_reply(Link& link, AccountIndex account, const protocol::UpdatesReply& reply,
                                bool has_advanced) {
  const auto found = fetches_.find(account);
  if (found == fetches_.end() || found->second.asked != link.get_validator()) return;
  Fetch& fetch = found->second;
  const Instant now = context_.get_now();
  UpdateStream& stream = *context_.accounts[account].stream;
  if (has_advanced) {
    // A validator that answers with short pages could keep the client behind for ever.
    const bool is_page_short = reply.blocks.size() < full_page_block_count && stream.has_proven_gap();
    fetch = {.start_time = now, .attempt_index = fetch.attempt_index + (is_page_short ? 1 : 0)};
    return;
  }
  fetch.asked.reset();
  fetch.deadline.reset();
  fetch.next_request_time = now + retry_delay;
  // Neither failure says whether the validator holds the updates, and a revoked key can be authorized again.
  if (reply.failure == protocol::ReadFailure::over_quota || reply.failure == protocol::ReadFailure::not_authorized) {
    if (context_.accounts[account].is_authorized == false) fetch.start_time = now;
    if (now - fetch.start_time < max_busy_duration) fetch.busy_time = now;
    if (fetch.search) {
      fetch.search->deadline = std::max(fetch.search->deadline, fetch.busy_time + retention_search_timeout);
    } else {
      fetch.next_request_time =
          now + std::min(max_busy_retry_delay, retry_delay * static_cast<int64_t>(++fetch.attempt_index));
    }
  } else if (std::optional<RetentionSearch>& search = fetch.search) {
    const protocol::Height after = search->available_height - search->get_step_blocks();
    (reply.failure ? search->unavailable_height : search->available_height) = after;
    search->max_step_blocks += search->get_step_blocks();
    search->deadline = now + retention_search_timeout;
    fetch.next_request_time = now;
  } else if (reply.failure || stream.has_proven_gap()) {
    // During a halt, validators also fail reads of an account whose latest update is executed but not yet certified.
    if (!context_.head.is_stalled(now, context_.options.timeouts.stall)) fetch.lacking.insert(*link.get_validator());
    ++fetch.attempt_index;
  } else if (link.get_height() < std::min(stream.get_suspected_height(), context_.head.get_height())) {
    // It has not reached the gap, unless its last status is old.
    link.request_certified_status();
    ++fetch.attempt_index;
  } else if (++fetch.empty_reply_count >= max_empty_reply_count) {
    stream.set_suspected_gap({});
  } else if (fetch.empty_reply_count == 1) {
    fetch.attempt_index = 0;  // This validator may lag the primary, which reported the gap.
  }
}

void Recovery::start_drop_rounds() {
  while (!drop_queue_.empty() && drop_rounds_.size() < max_drop_round_count) {
    std::vector<DropQuery> queries;
    for (; !drop_queue_.empty() && queries.size() < protocol::max_request_account_count; drop_queue_.pop_front()) {
      const Account& account = context_.accounts[drop_queue_.front()];
      queries.push_back({account.id, account.stream->get_delivered_height()});
    }
    const protocol::Height height = std::max(context_.head.get_height(), check_height_);
    DropTally tally(context_.get_verifier().get_latest_committee(), height, queries);
    drop_rounds_.try_emplace(++last_request_id_, DropRound{std::move(tally), poll_time_});
  }
}

void Recovery::poll_drop_round(uint64_t request_id, DropRound& round, const std::vector<ValidatorInfo>& targets,
                               Duration timeout) {
  const protocol::Committee& committee = round.tally.get_committee();
  int64_t extra_count = round.wait * std::ssize(targets) / (ask_all_timeout_factor * timeout);
  if (links_.uses_leader_links() && round.wait >= direct_ask_all_delay) extra_count = std::ssize(targets);
  protocol::Stake asked_stake;
  for (const ValidatorInfo& target : targets) {
    if (committee.find_validator(target.index) == nullptr) continue;
    if (committee.is_reached(protocol::Threshold::one_honest, asked_stake) && extra_count-- == 0) return;
    Instant& next_request_time = round.next_request_times[target.index];
    Link* link = poll_time_ >= next_request_time ? links_.find_ready_link(target, timeout) : nullptr;
    if (!links_.is_unreachable(target.index)) asked_stake += committee.get_stake(target.index);
    if (link == nullptr) continue;

    // A leader link can be replaced without on_close(), which loses the reply.
    next_request_time = poll_time_ + ask_all_timeout_factor * context_.options.timeouts.connect;
    protocol::DropRequest request = round.tally.make_request(request_id, target.index);
    if (request.accounts.empty()) continue;
    std::vector<AccountIndex> accounts;
    accounts.reserve(request.accounts.size());
    for (const auto& account : request.accounts) accounts.push_back(*context_.find_account_index(account));
    link->log_in(accounts);
    link->send(std::move(request));
    if (check_height_ > protocol::Height(0) && !links_.is_primary(*link)) link->request_certified_status();
  }
}

Result<> Recovery::on_drop_reply(const Link& link, const protocol::DropReply& reply) {
  if (reply.request_id <= expired_request_id_) {
    expired_request_id_.reset();
    late_round_count_ = std::min(late_round_count_ + 1, max_late_round_count);
  }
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
    if (link.get_height() < round.tally.get_height()) continue;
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
