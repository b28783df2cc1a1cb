#include "consensus/replica.hpp"

#include <spdlog/spdlog.h>

#include "protocol/own_member.hpp"
#include "util/overloaded.hpp"

namespace tuvalo::consensus {
namespace {

// A longer interval between events means that this process was not running.
constexpr Duration stall_threshold = 12ms;
constexpr Duration stopped_execution_timeout = 500ms;
// No vote leaves before the record is synced, so after this long the validator reports that it does not vote.
constexpr Duration write_timeout = 3s;
constexpr uint64_t leader_reservation_rounds = max_promise_lead_rounds + 8;
constexpr size_t max_later_committee_count = 64;

// Absent for a message that belongs to no epoch.
std::optional<Epoch> get_message_epoch(const Message& message) {
  using Found = std::optional<Epoch>;
  return std::visit(Overloaded{[](const Proposal& proposal) -> Found { return proposal.block->epoch; },
                               [](const Vote& vote) -> Found { return vote.statement.epoch; },
                               [](const CommitVote& vote) -> Found { return vote.statement.epoch; },
                               [](const Timeout& timeout) -> Found { return timeout.timeout.statement.epoch; },
                               [](const auto&) -> Found { return std::nullopt; }},
                    message);
}

}  // namespace

Replica::Replica(StartState state, std::optional<SafetyRecord> record, SignatureChecker& checker,
                 health::PeerHealthTable& peers, Instant now, uint64_t wall_time_ms)
    : checker_(checker),
      peers_(peers),
      keys_(std::move(state.keys)),
      nonce_(state.nonce),
      block_interval_(state.block_interval),
      now_(now),
      rules_(record ? record->voting : VotingState{}),
      leader_round_limit_(record ? record->leader_round_limit : Round()),
      recorded_finality_(record ? record->finalized : std::nullopt),
      finalizer_(state.finalized_block),
      pacemaker_(state.block_interval, now),
      clock_(now, wall_time_ms, record ? record->clock_convergence_time_ms : 0),
      reputation_(peers),
      restart_(record.has_value()),
      executed_height_(state.finalized_block->height),
      executed_at_(now) {
  tree_.insert(state.finalized_block);
  clock_.on_certified_time(state.finalized_block->time_ms);
  peers_.set_own_executed_height(executed_height_);
  enter_epoch(std::move(state.committee));
  std::ranges::stable_sort(state.recovered_blocks, {}, [](const BlockPtr& block) { return block->epoch; });
  for (BlockPtr& block : state.recovered_blocks) {
    learn_committee(*block);
    tree_.insert(std::move(block));
  }
  advance();
}

void Replica::set_time(Instant now) {
  if (now - now_ > stall_threshold) {
    const Duration stall = now - now_ - max_tick_interval;
    pacemaker_.discount_stall(now, stall);
    peers_.discount_stall(stall);
  }
  now_ = now;
  check_lease();
}

void Replica::check_lease() {
  if (!lease_.is_valid(now_) && restart_.on_quorum_lost(epoch_->highest.get_ended_round())) ++nonce_;
}

void Replica::on_peer_activity(ValidatorIndex peer) {
  peers_.on_message(now_, peer);
  lease_.on_message(now_, peer);
}

void Replica::on_tick(uint64_t wall_time_ms) {
  clock_.set_wall_time(now_, wall_time_ms);
  clock_.update(now_, get_committee(), epoch_->own_index);
  send_heartbeats();
  advance();
  send_requests();
}

void Replica::on_message(ValidatorIndex sender, const Message& message) {
  if (sender == epoch_->own_index) return;
  on_peer_activity(sender);
  remember_signature(sender, message);
  dispatch(sender, message);
  advance();
}

void Replica::dispatch(ValidatorIndex sender, const Message& message) {
  const Epoch epoch = get_message_epoch(message).value_or(get_epoch());
  if (epoch == get_epoch()) {
    count_if_invalid(std::visit([&](const auto& alternative) { return handle(sender, alternative); }, message));
  } else if (epoch == get_epoch() + 1) {
    next_epoch_messages_.insert_or_assign({message.index(), sender}, message);
  }
}

void Replica::count_if_invalid(const Result<>& result) {
  if (result) return;
  // Logging at powers of two keeps a faulty peer from filling the log.
  if (std::has_single_bit(++counters_.invalid_message_count)) {
    spdlog::warn("invalid consensus message number {}: {}", counters_.invalid_message_count, result.error().message);
  }
}

void Replica::advance() {
  do {
    advance_finality();
    try_finish_restart();
    if (!may_sign()) continue;
    try_commit_vote();
    try_vote();
    try_timeout();
    try_propose();
  } while (release_synced_messages());
  write_safety_record();
}

void Replica::hold_until_synced(Message message) {
  held_messages_.push_back({std::move(message), revisions_.mark_changed()});
}

// This validator counts its own signature no sooner than its peers do, so none leaves inside a certificate either.
bool Replica::release_synced_messages() {
  const auto found = std::ranges::find_if(held_messages_,
                                          [&](const HeldMessage& held) { return revisions_.is_synced(held.revision); });
  if (found == held_messages_.end()) return false;
  const Message message = std::move(found->message);
  held_messages_.erase(found);
  commands_.emplace_back(BroadcastMessage{message});
  if (const auto plan = heartbeat_timer_.plan_after_broadcast(now_)) send_to_peers(make_heartbeat(), *plan);
  if (epoch_->own_index) dispatch(*epoch_->own_index, message);
  return true;
}

void Replica::write_safety_record() {
  // Writing a record before the restart rule allows it would make the loss of the old one undetectable.
  if (!has_record()) return;
  if (may_sign() && leader_round_limit_ < get_round() + max_promise_lead_rounds) revisions_.mark_changed();
  if (!revisions_.try_start_write()) return;
  write_deadline_ = now_ + write_timeout;
  if (may_sign()) leader_round_limit_ = std::max(leader_round_limit_, get_round() + leader_reservation_rounds);
  written_leader_round_limit_ = {rules_.get_epoch(), leader_round_limit_};
  const std::optional<ProvenBlock>& finalized = recorded_finality_ ? recorded_finality_ : finalizer_.get_proven_block();
  commands_.emplace_back(PersistSafetyRecord{
      encode_safety_record({rules_.get_state(), leader_round_limit_, finalized, clock_.get_convergence_time_ms()})});
}

void Replica::on_safety_record_synced() {
  revisions_.finish_write();
  write_deadline_ = Instant::max();
  if (const auto [epoch, limit] = written_leader_round_limit_; epoch == get_epoch()) {
    epoch_->synced_leader_round_limit = std::max(epoch_->synced_leader_round_limit, limit);
  }
  advance();
}

void Replica::advance_finality() {
  if (recorded_finality_) {
    const Epoch epoch = recorded_finality_->block->epoch;
    if (epoch <= get_epoch() || later_committees_.contains(epoch)) finalize(*std::exchange(recorded_finality_, {}));
  }
  if (epoch_->highest_commit) {
    const auto proven = find_finalized_block(*epoch_->highest_commit, get_finalized_round(), tree_, now_);
    if (proven) finalize(*proven);
  }
  if (const auto proven = find_finalized_block(epoch_->highest.qc, get_finalized_round(), tree_, now_)) {
    finalize(*proven);
  }
  // The node learns of a new epoch's blocks only once this validator can prove, after any crash, that the old one
  // ended.
  const bool is_report_due = finalizer_.get_reported_height() < finalizer_.get_newest_block()->height;
  if (is_report_due && (!has_record() || revisions_.is_synced(epoch_->first_revision))) {
    std::vector<Command> reports;
    finalizer_.report(tree_, now_, executed_height_, peers_.get_certified_height(), reports);
    for (Command& report : reports) {
      if (auto* finalized = std::get_if<BlockFinalized>(&report)) finalized->is_recorded = has_record();
      held_reports_.push_back({std::move(report), has_record() ? revisions_.mark_changed() : 0});
    }
  }
  for (; !held_reports_.empty() && revisions_.is_synced(held_reports_.front().revision); held_reports_.pop_front())
    commands_.push_back(std::move(held_reports_.front().command));
}

void Replica::finalize(const ProvenBlock& proven) {
  if (recorded_finality_ && recorded_finality_->block->height <= proven.block->height) recorded_finality_.reset();
  if (!finalizer_.add(proven, commands_)) return;
  tree_.insert(proven.block);
  clock_.on_certified_time(proven.block->time_ms);
  restart_.on_block_finalized(now_, *proven.block);
  const Epoch epoch = get_next_block_epoch(*proven.block);
  if (epoch <= get_epoch()) return;
  if (proven.block->payload.next_epoch) {
    // The voters of the block have checked that its next_epoch is a valid committee.
    const auto committee = Committee::create(get_committee().get_chain_id(), *proven.block->payload.next_epoch);
    if (!committee) return;
    later_committees_.insert_or_assign(epoch, *committee);
  }
  const CommitteePtr committee = later_committees_.at(epoch);
  commands_.emplace_back(EpochStarted{committee});
  enter_epoch(committee);
  if (has_record()) epoch_->first_revision = revisions_.mark_changed();
  for (const auto& [key, message] : std::exchange(next_epoch_messages_, {})) dispatch(key.second, message);
}

void Replica::learn_committee(const Block& block) {
  if (!block.payload.next_epoch || later_committees_.contains(block.epoch + 1)) return;
  const auto known = later_committees_.find(block.epoch);
  const Committee& committee = known != later_committees_.end() ? *known->second : get_committee();
  const std::optional<protocol::EpochProof> proof = block.get_epoch_proof();
  if (!proof) return;
  if (Result<CommitteePtr> next = protocol::verify_epoch_proof(committee, *proof, checker_)) add_committee(*next);
}

void Replica::add_committee(const CommitteePtr& committee) {
  const Epoch epoch = committee->get_epoch();
  if (epoch <= get_epoch()) return;
  later_committees_.try_emplace(epoch, committee);
  if (later_committees_.size() > max_later_committee_count) later_committees_.erase(later_committees_.begin());
}

void Replica::enter_epoch(CommitteePtr committee) {
  EpochState& state = epoch_.emplace(std::move(committee), checker_);
  const Epoch epoch = get_epoch();
  if (const auto member = protocol::find_own_member(get_committee().get_validators(), keys_)) {
    state.own_index = member->index;
    state.key = member->key;
  }
  const BlockPtr& finalized = finalizer_.get_newest_block();
  if (get_finalized_round() == Round()) state.start_hash = finalized->hash;
  state.highest.qc = make_epoch_start_qc(epoch, finalized->hash);
  lease_.set_committee(now_, state.committee, state.own_index);
  restart_.enter_epoch(now_, state.committee, state.own_index);
  if (rules_.get_epoch() < epoch) {
    rules_ = SafetyRules({.lock = state.highest});
    leader_round_limit_ = Round();
  } else if (rules_.get_epoch() == epoch) {
    const RoundCertificates& lock = rules_.get_state().lock;
    if (lock.qc.statement.round > Round()) state.highest.qc = lock.qc;
    state.highest.tc = lock.tc;
  }

  later_committees_.erase(later_committees_.begin(), later_committees_.upper_bound(epoch));
  held_messages_.clear();
  next_inquiry_at_ = now_;
  peers_.set_committee(now_, state.committee, state.own_index);
  reputation_.set_committee(state.committee, state.own_index);
  pacemaker_.enter_round(now_, RoundEnd::certified);
}

Round Replica::get_finalized_round() const {
  const Block& block = *finalizer_.get_newest_block();
  return block.epoch == get_epoch() ? block.round : Round();
}

// A slow executor holds the chain back by not voting. One that does not run at all, as during a snapshot
// download, would gain nothing by that, so it leaves the limit to the peers that execute.
bool Replica::is_voting() const {
  if (!may_sign()) return false;
  const auto keeps_up = [&](Height executed_height) {
    return finalizer_.get_newest_block()->height - std::min(executed_height, finalizer_.get_newest_block()->height) <=
           Height(health::max_execution_lag_blocks);
  };
  if (keeps_up(executed_height_)) return true;
  return now_ - executed_at_ > stopped_execution_timeout && keeps_up(peers_.get_certified_height());
}

std::optional<Instant> Replica::get_next_deadline() const {
  std::optional<Instant> deadline;
  const auto consider = [&](Instant instant) {
    if (instant > now_ && instant < deadline.value_or(now_ + max_tick_interval)) deadline = instant;
  };
  consider(get_round_deadline());
  consider(peers_.get_next_silence_deadline());
  consider(epoch_->round.next_proposal_request);
  if (find_proposal_parent()) consider(pacemaker_.get_proposal_time());
  return deadline;
}

}  // namespace tuvalo::consensus
