#include <spdlog/spdlog.h>

#include "consensus/replica.hpp"

namespace tuvalo::consensus {
namespace {

// A validator sends frequent heartbeats, and makes promises, somewhat before its peers expect it to.
constexpr size_t watched_leader_count = 2;
constexpr size_t heartbeating_leader_count = watched_leader_count + 1;
// When two watched leaders fall quiet together, those after them may have failed too. They are then watched at once,
// rather than two per timeout.
constexpr size_t extra_watched_count = 6;
constexpr Duration wide_watch_duration = 60ms;
constexpr size_t promising_leader_count = 5;
constexpr uint64_t max_leader_search_rounds = 64;

constexpr Duration inquiry_interval = 50ms;
constexpr Duration fetch_retry_interval = 15ms;
constexpr Duration later_epoch_notice_interval = 100ms;
constexpr Duration response_cost = 5ms;
constexpr Duration max_response_debt = 50ms;

template <class Signed>
void keep_newest(std::optional<Signed>& kept, const Signed& received) {
  const auto get_position = [](const Signed& value) { return std::pair(value.statement.epoch, value.statement.round); };
  if (!kept || get_position(received) > get_position(*kept)) kept = received;
}

}  // namespace

Progress Replica::get_progress() const {
  return {get_epoch(), get_round(), epoch_->highest.qc.statement.round, finalizer_.get_newest_block()->height};
}

// A certificate names no height, but each round adds at most one.
std::optional<Height> Replica::find_max_certified_height() const {
  if (!may_sign()) return std::nullopt;
  const Progress own = get_progress();
  return own.finalized_height + (own.qc_round - std::min(own.qc_round, get_finalized_round())).value;
}

Result<> Replica::handle(ValidatorIndex sender, const Heartbeat& heartbeat) {
  const Progress own = get_progress();
  peers_.on_report(sender, heartbeat.report, heartbeat.progress.finalized_height, own.finalized_height);
  if (const auto round_trip =
          heartbeat.probe ? peers_.on_probe(now_, sender, heartbeat.probe->round_trip) : std::nullopt) {
    clock_.on_reading(now_, sender, heartbeat.probe->clock, *round_trip);
    if (const std::optional<Height> height = heartbeat.probe->max_certified_height)
      finality_time_bound_.on_report(sender, now_ - *round_trip, *height);
    if (const std::optional<uint64_t> age_ms = heartbeat.probe->block_age_ms)
      finality_time_bound_.on_peer_age(sender, now_ - *round_trip, *age_ms);
  }
  reputation_.on_heartbeat(sender, heartbeat);
  poller_.on_progress(now_, sender, heartbeat.progress, own);
  return {};
}

// The signatures are stored unverified; their signer verifies them.
void Replica::remember_signature(ValidatorIndex sender, const Message& message) {
  if (const auto* vote = std::get_if<Vote>(&message)) {
    keep_newest(latest_signatures_[sender].vote, *vote);
  } else if (const auto* commit_vote = std::get_if<CommitVote>(&message)) {
    keep_newest(latest_signatures_[sender].commit_vote, *commit_vote);
  } else if (const auto* timeout = std::get_if<Timeout>(&message)) {
    keep_newest(latest_signatures_[sender].timeout, timeout->timeout);
  }
}

bool Replica::try_spend_response_budget(ValidatorIndex peer) {
  Instant& paid_until = response_budgets_[peer];
  if (paid_until > now_ + max_response_debt) return false;
  paid_until = std::max(paid_until, now_) + response_cost;
  return true;
}

Result<> Replica::handle(ValidatorIndex sender, const StatusRequest& request) {
  // Until this validator is back in the epoch of its record, its certificates would understate what it has seen.
  const bool is_behind_record = rules_.get_epoch() > get_epoch();
  if (is_behind_record || !try_spend_response_budget(sender)) return {};
  StatusResponse response{request.nonce, std::nullopt, epoch_->highest, latest_signatures_[sender], has_record()};
  const std::optional<ProvenBlock>& proven = finalizer_.get_proven_block();
  if (proven && proven->block->height > request.finalized_height) response.finalized = proven;
  commands_.emplace_back(SendMessage{sender, std::move(response)});
  return {};
}

Result<> Replica::handle(ValidatorIndex sender, const StatusResponse& response) {
  if (const auto& proven = response.finalized; proven && proven->block->height > get_progress().finalized_height) {
    const auto later = later_committees_.find(proven->block->epoch);
    if (later != later_committees_.end() || proven->block->epoch == get_epoch()) {
      TUVALO_TRY(
          check_finality(later != later_committees_.end() ? *later->second : get_committee(), *proven, checker_));
      finalize(*proven);
    }
  }
  const Epoch epoch = response.certificates.get_epoch();
  if (epoch > get_epoch()) {
    if (now_ < next_later_epoch_notice_at_) return {};
    next_later_epoch_notice_at_ = now_ + later_epoch_notice_interval;
    if (!later_committees_.contains(epoch)) commands_.emplace_back(LaterEpochSeen{sender, epoch});
    return {};
  }
  if (epoch == get_epoch()) TUVALO_TRY(learn_certificates(response.certificates.qc, response.certificates.tc));
  if (response.nonce == nonce_ && restart_.is_inquiring() && rules_.get_epoch() == get_epoch()) {
    restart_.on_response(sender, response, contradicts_record(response.requester_signatures));
  }
  return {};
}

bool Replica::contradicts_record(const LatestSignatures& signatures) {
  if (!epoch_->own_index || rules_.get_epoch() != get_epoch()) return false;
  const auto is_above = [&](const auto& signed_value, Round recorded_round) {
    return signed_value && signed_value->statement.epoch == get_epoch() &&
           signed_value->statement.round > recorded_round &&
           checker_.is_valid(get_committee(), signed_value->statement, {*epoch_->own_index, signed_value->signature});
  };
  const VotingState& state = rules_.get_state();
  return is_above(signatures.vote, state.voted_round) || is_above(signatures.timeout, state.timeout_round) ||
         is_above(signatures.commit_vote, state.lock.qc.statement.round);
}

void Replica::try_finish_restart() {
  if (rules_.get_epoch() != get_epoch()) return;
  const bool had_record = has_record();
  const auto resumption = restart_.try_finish(now_, epoch_->highest, executed_height_, peers_.get_quorum_round_trip());
  if (has_record() && !had_record) {
    rules_.raise_lock(epoch_->highest);
    new_record_revision_ = revisions_.mark_changed();
  }
  if (!resumption) return;
  const auto [last_unsafe_round, may_have_promised, is_restart] = *resumption;
  if (may_have_promised) {
    epoch_->first_leader_round = std::max(leader_round_limit_, last_unsafe_round + max_promise_lead_rounds) + 1;
    epoch_->first_promising_round = last_unsafe_round + standby_margin_rounds + 1;
  }
  if (!is_restart) return;
  rules_.resume(epoch_->highest, last_unsafe_round);
  revisions_.mark_changed();
  pacemaker_.enter_round(now_, RoundEnd::certified);
  spdlog::info("consensus signs again in epoch {}: votes after round {}, proposals from round {}", get_epoch(),
               last_unsafe_round, epoch_->first_leader_round);
}

Result<> Replica::handle(ValidatorIndex sender, const BlockRequest& request) {
  if (!try_spend_response_budget(sender)) return {};
  for (const auto& [round, received] : epoch_->proposals) {
    const bool is_votable = round + 1 >= get_round() && received.proposal.block->hash == request.block_hash;
    if (is_votable) commands_.emplace_back(SendMessage{sender, received.proposal});
  }
  BlockResponse response = tree_.answer(request);
  if (!response.blocks.empty()) commands_.emplace_back(SendMessage{sender, std::move(response)});
  return {};
}

Result<> Replica::handle(ValidatorIndex /*sender*/, const BlockResponse& response) {
  for (const BlockPtr& block : tree_.accept(response)) learn_committee(*block);
  return {};
}

void Replica::send_requests() {
  const Progress own = get_progress();
  const StatusRequest status_request{nonce_, own.finalized_height};
  if (restart_.is_inquiring() && now_ >= next_inquiry_at_) {
    next_inquiry_at_ = now_ + inquiry_interval;
    for (const protocol::ValidatorInfo& validator : get_committee().get_validators()) {
      if (validator.index != epoch_->own_index && restart_.needs_response_from(validator.index)) {
        commands_.emplace_back(SendMessage{validator.index, status_request});
      }
    }
  }
  if (const auto peer = poller_.take_peer_to_ask(now_, own)) commands_.emplace_back(SendMessage{*peer, status_request});

  const Duration retry_interval = fetch_retry_interval + peers_.get_quorum_round_trip() / 2;
  for (const auto& [block_hash, attempt, needs_ancestors] : tree_.take_due_fetches(now_, retry_interval)) {
    const size_t first_peer = block_hash[0] + epoch_->own_index.value_or(0);
    if (const auto peer = choose_peer(first_peer, attempt)) {
      const Height known_height = needs_ancestors ? finalizer_.get_reported_height() : Height(UINT64_MAX);
      commands_.emplace_back(SendMessage{*peer, BlockRequest{block_hash, known_height}});
    }
  }
  // A leader that died while broadcasting reached only some validators, and each of those can forward its proposal.
  RoundState& state = epoch_->round;
  if (state.unknown_vote && now_ >= state.next_proposal_request && !epoch_->proposals.contains(own.round)) {
    const auto [voter, block_hash] = *std::exchange(state.unknown_vote, std::nullopt);
    commands_.emplace_back(SendMessage{voter, BlockRequest{block_hash, own.finalized_height}});
  }
}

// Cycles through the peers as `attempt` grows. An impaired one may be a block's only holder, so it is asked too, but
// not at first.
std::optional<ValidatorIndex> Replica::choose_peer(size_t offset, size_t attempt) const {
  std::vector<ValidatorIndex> candidates = peers_.list_peers();
  std::erase_if(candidates, [&](ValidatorIndex peer) {
    return attempt == 0 ? peers_.get_health(peer).is_impaired() : peers_.get_health(peer).is_silent;
  });
  if (candidates.empty()) return std::nullopt;
  return candidates[(offset + attempt) % candidates.size()];
}

// Returns the leaders that send frequent heartbeats.
std::vector<ValidatorIndex> Replica::watch_leaders() {
  const size_t extra_count = now_ < wide_watch_until_ ? extra_watched_count : 0;
  // The current leader stays watched after its proposal, because voters may need batches that only it holds.
  std::vector<ValidatorIndex> leaders{get_committee().get_leader(get_round())};
  for (const LeaderSlot& slot : get_upcoming_leaders(heartbeating_leader_count + extra_count))
    leaders.push_back(slot.leader);
  peers_.update(now_, std::span(leaders).first(std::min(leaders.size(), watched_leader_count + 1 + extra_count)));
  return leaders;
}

void Replica::send_heartbeats() {
  std::vector<ValidatorIndex> leaders = watch_leaders();
  if (peers_.get_overdue_count() >= watched_leader_count && now_ >= wide_watch_until_) {
    wide_watch_until_ = now_ + wide_watch_duration;
    leaders = watch_leaders();
  }
  reputation_.update(now_);
  const bool is_upcoming_leader = std::ranges::find(leaders, epoch_->own_index) != leaders.end();
  Heartbeat heartbeat = make_heartbeat();
  if (const auto plan = heartbeat_timer_.plan_on_tick(now_, heartbeat, is_upcoming_leader))
    send_to_peers(std::move(heartbeat), *plan);
}

void Replica::send_to_peers(Heartbeat heartbeat, HeartbeatPlan plan) {
  if (plan.has_probe) {
    peers_.update_quorum_round_trip();
    const std::optional<Height> max_certified_height = find_max_certified_height();
    if (max_certified_height) finality_time_bound_.on_report(*epoch_->own_index, now_, *max_certified_height);
    std::optional<uint64_t> block_age_ms;
    if (const std::optional<Instant> bound = finality_time_bound_.get_last_bound())
      block_age_ms = std::chrono::ceil<std::chrono::milliseconds>(now_ - *bound).count();
    for (const ValidatorIndex peer : peers_.list_peers()) {
      heartbeat.probe =
          Probe{peers_.make_probe(now_, peer), clock_.make_reading(now_), max_certified_height, block_age_ms};
      commands_.emplace_back(SendMessage{peer, heartbeat});
    }
  } else {
    commands_.emplace_back(BroadcastMessage{heartbeat, plan.is_deferrable});
  }
  heartbeat_timer_.on_sent(now_, std::move(heartbeat), plan);
}

Heartbeat Replica::make_heartbeat() const {
  return {.progress = get_progress(),
          .report = peers_.get_own_report(),
          .first_leader_round = get_first_leader_round(),
          .suspects = reputation_.get_suspects()};
}

// A validator that only follows says whether it could lead, so that it loses no turn when it joins.
std::optional<Round> Replica::get_first_leader_round() const {
  if (!is_ready_to_lead_ || restart_.is_inquiring() || rules_.get_epoch() != get_epoch()) return std::nullopt;
  return epoch_->first_leader_round;
}

bool Replica::is_abstaining(Round round) const {
  const ValidatorIndex leader = get_committee().get_leader(round);
  if (leader != epoch_->own_index) return reputation_.is_abstaining(leader, round);
  const std::optional<Round> first_round = get_first_leader_round();
  return !first_round || round < *first_round;
}

bool Replica::is_skipped(Round round) const {
  return reputation_.is_suspected_by_quorum(get_committee().get_leader(round)) || is_abstaining(round);
}

// Round trips show a growing queue too late. The proposal and the votes each wait in it, and a new round's would too.
Instant Replica::get_round_deadline() const {
  return pacemaker_.get_round_deadline(peers_.get_quorum_round_trip()) + 2 * peers_.compute_reported_network_delay();
}

bool Replica::should_skip_leader() const {
  const Round round = get_round();
  if (rules_.is_timeout_only(round)) return true;
  if (!pacemaker_.may_skip_leader(now_)) return false;
  if (is_abstaining(round) && !epoch_->proposals.contains(round)) return true;
  return reputation_.is_suspected_by_quorum(get_committee().get_leader(round));
}

std::vector<LeaderSlot> Replica::get_upcoming_leaders(size_t count) const {
  const RoundState& state = epoch_->round;
  const auto proposal = epoch_->proposals.find(get_round());
  const bool has_proposal = proposal != epoch_->proposals.end();
  const Round first_round = state.has_proposed || state.timeout_sent_at || has_proposal ? get_round() + 1 : get_round();
  Instant proposal_time = has_proposal && !state.timeout_sent_at
                              ? pacemaker_.get_next_proposal_time(proposal->second.timing)
                              : pacemaker_.get_proposal_time();
  count = std::min(count, get_committee().get_validators().size());
  std::vector<LeaderSlot> slots;
  slots.reserve(count);
  for (Round round = first_round; round < first_round + max_leader_search_rounds && slots.size() < count; ++round) {
    const ValidatorIndex leader = get_committee().get_leader(round);
    if (is_skipped(round) || reputation_.is_unfit(leader)) continue;
    if (std::ranges::find(slots, leader, &LeaderSlot::leader) == slots.end())
      slots.push_back({round, leader, proposal_time});
    proposal_time = std::max(proposal_time, now_) + block_interval_;
  }
  return slots;
}

Height Replica::compute_max_height(Round round) const {
  const auto& [qc, tc] = epoch_->highest;
  const BlockPtr block = tree_.find(qc.statement.block_hash);
  if (!block)
    return finalizer_.get_newest_block()->height + (round.value - std::min(round, get_finalized_round()).value);
  if (!tc) return block->height + (round.value - qc.statement.round.value);
  // Above the highest QC that a timeout certificate names, a chain has at most one block up to that certificate's
  // round. A second one would have shown a quorum the QC of the first.
  const uint64_t unknown_count =
      std::max(tc->get_highest_qc_round(), qc.statement.round).value - qc.statement.round.value;
  return block->height + unknown_count + 1 + (round.value - tc->round.value);
}

bool Replica::is_leaderless(Round round) const {
  // A suspect that is only slow often gets its block certified.
  const bool is_down = is_abstaining(round) || peers_.is_down(now_, get_committee().get_leader(round));
  return is_down && is_skipped(round) && !epoch_->proposals.contains(round);
}

Round Replica::get_open_round(Round min_round) const {
  Round round = std::max(min_round, epoch_->proposals.contains(get_round()) ? get_round() + 1 : get_round());
  while (round < get_round() + max_leader_search_rounds && is_leaderless(round)) ++round;
  return round;
}

uint64_t Replica::count_skipped_rounds(Round end_round) const {
  uint64_t count = 0;
  for (Round round = get_round(); round < end_round; ++round)
    count += is_skipped(round) && !epoch_->proposals.contains(round) ? 1 : 0;
  return count;
}

std::optional<Round> Replica::get_promise_round() const {
  if (!may_sign() || restart_.is_inquiring() || get_round() < epoch_->first_promising_round) return std::nullopt;
  // The restart rule covers the first rounds of an epoch without the record, so they need not wait for its sync.
  const Round covered_round = std::max(epoch_->synced_leader_round_limit, Round(max_promise_lead_rounds));
  const Round limit = std::min(get_round() + max_promise_lead_rounds, covered_round);
  for (const LeaderSlot& slot : get_upcoming_leaders(promising_leader_count)) {
    if (slot.leader == epoch_->own_index && slot.round <= limit) return slot.round;
  }
  return std::nullopt;
}

}  // namespace tuvalo::consensus
