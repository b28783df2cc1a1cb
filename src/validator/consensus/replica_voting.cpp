#include "consensus/block_rules.hpp"
#include "consensus/replica.hpp"

namespace tuvalo::consensus {
namespace {

constexpr Duration timeout_rebroadcast_interval = 200ms;
// A vote usually overtakes its proposal by less than this.
constexpr Duration proposal_request_delay = 5ms;

Result<> report_invalid_votes(std::string_view type, const std::vector<ValidatorIndex>& signers) {
  if (signers.empty()) return {};
  return make_error("the {} signature of validator {} is invalid", type, signers.front());
}

}  // namespace

bool Replica::is_in_window(Round round) const {
  return round <= get_round() + round_window && round + round_window >= get_round();
}

Result<> Replica::handle(ValidatorIndex /*sender*/, const Proposal& proposal) {
  const protocol::Hashed<Block>& block = *proposal.block;
  if (block.round < get_round() && !is_in_window(block.round)) return {};
  const auto known = epoch_->proposals.find(block.round);
  const bool is_first = known == epoch_->proposals.end();
  if (!is_first && (known->second.has_equivocated || known->second.proposal.block->hash == block.hash)) return {};

  const ValidatorIndex leader = get_committee().get_leader(block.round);
  const protocol::ProposalStatement statement{get_block_ref(block)};
  if (block.proposer != leader || !checker_.is_valid(get_committee(), statement, {leader, proposal.signature})) {
    return make_error("the proposal of round {} is not signed by its leader {}", block.round, leader);
  }
  if (!is_first) {
    const Proposal& first = known->second.proposal;
    known->second.has_equivocated = true;
    commands_.emplace_back(EquivocationFound{EquivocationFound::Type::proposal, leader, get_block_ref(*first.block),
                                             first.signature, statement, proposal.signature});
    return {};
  }
  TUVALO_TRY(check_justification(proposal));
  TUVALO_TRY(learn_certificates(block.parent, proposal.tc));
  const Duration transit = std::min(peers_.get_round_trip(leader), peers_.get_quorum_round_trip()) / 2;
  epoch_->proposals.emplace(block.round,
                            ReceivedProposal{proposal, {now_ - transit, Duration(proposal.build_time_us)}});
  if (block.round == get_round()) pacemaker_.on_proposal(now_, peers_.get_quorum_round_trip());
  if (block.hash == epoch_->highest.qc.statement.block_hash) tree_.insert(proposal.block);
  return {};
}

// Verifies both certificates even if they are not new, because the safety rules and participation rely on them.
Result<> Replica::check_justification(const Proposal& proposal) {
  const Block& block = *proposal.block;
  const QuorumCertificate& qc = block.parent;
  const Round previous_round = proposal.tc ? proposal.tc->round : qc.statement.round;
  if (previous_round + 1 != block.round || qc.statement.round >= block.round || qc.statement.epoch != block.epoch) {
    return make_error("the proposal of round {} has no certificate of the round before", block.round);
  }
  if (qc.statement.round > Round()) {
    TUVALO_TRY(checker_.check(get_committee(), qc.statement, qc.signatures, Threshold::quorum));
  } else if (qc.statement.block_hash != epoch_->start_hash || !qc.signatures.empty()) {
    return make_error("the proposal of round {} does not extend the first block of the epoch", block.round);
  }
  return proposal.tc ? check_timeout_certificate(get_committee(), *proposal.tc, checker_) : Result<>();
}

Result<> Replica::handle(ValidatorIndex sender, const Vote& vote) {
  const Round round = vote.statement.round;
  if (get_committee().find_validator(sender) == nullptr || !is_in_window(round)) return {};
  const bool is_needed = round > epoch_->highest.qc.statement.round;
  auto outcome = epoch_->votes.add(sender, vote.statement, vote.signature, is_needed);
  if (outcome.equivocation) commands_.emplace_back(*outcome.equivocation);
  if (RoundState& state = epoch_->round; round == get_round() && !epoch_->proposals.contains(round)) {
    if (!state.unknown_vote) state.next_proposal_request = now_ + proposal_request_delay;
    state.unknown_vote.emplace(sender, vote.statement.block_hash);
  }
  if (outcome.quorum) adopt_qc({vote.statement, std::move(*outcome.quorum)});
  return report_invalid_votes("vote", outcome.invalid_signers);
}

Result<> Replica::handle(ValidatorIndex sender, const CommitVote& vote) {
  const Round round = vote.statement.round;
  const Round committed_round = epoch_->highest_commit ? epoch_->highest_commit->statement.round : Round();
  if (round <= std::max(committed_round, get_finalized_round())) return {};
  if (get_committee().find_validator(sender) == nullptr || !is_in_window(round)) return {};
  auto outcome = epoch_->commit_votes.add(sender, vote.statement, vote.signature, true);
  if (outcome.equivocation) commands_.emplace_back(*outcome.equivocation);
  if (outcome.quorum) epoch_->highest_commit = CommitCertificate{vote.statement, std::move(*outcome.quorum)};
  return report_invalid_votes("commit vote", outcome.invalid_signers);
}

Result<> Replica::handle(ValidatorIndex sender, const Timeout& timeout) {
  const TimeoutStatement& statement = timeout.timeout.statement;
  TUVALO_TRY(learn_certificates(timeout.certificates.qc, timeout.certificates.tc));
  if (statement.round != get_round() || epoch_->round.timeouts.contains(sender)) return {};
  // Otherwise a timeout certificate could demand a quorum certificate that does not exist.
  if (statement.qc_round > epoch_->highest.qc.statement.round) {
    return make_error("the timeout of validator {} reports round {} without its certificate", sender,
                      statement.qc_round);
  }
  if (!checker_.is_valid(get_committee(), statement, {sender, timeout.timeout.signature})) {
    return make_error("the timeout signature of validator {} is invalid", sender);
  }
  if (auto tc = epoch_->round.timeouts.add(get_committee(), sender, timeout.timeout)) adopt_tc(std::move(*tc));
  return {};
}

Result<> Replica::learn_certificates(const QuorumCertificate& qc, const std::optional<TimeoutCertificate>& tc) {
  if (qc.statement.round > epoch_->highest.qc.statement.round) {
    TUVALO_TRY(checker_.check(get_committee(), qc.statement, qc.signatures, Threshold::quorum));
    adopt_qc(qc);
  }
  if (tc && tc->round >= get_round()) {
    TUVALO_TRY(check_timeout_certificate(get_committee(), *tc, checker_));
    adopt_tc(*tc);
  }
  return {};
}

void Replica::adopt_qc(QuorumCertificate qc) {
  const BlockRef certified = qc.statement;
  const bool ends_round = certified.round >= get_round();
  epoch_->highest.qc = std::move(qc);
  ProposalTiming timing{now_};
  const auto received = epoch_->proposals.find(certified.round);
  if (received != epoch_->proposals.end() && received->second.proposal.block->hash == certified.block_hash) {
    tree_.insert(received->second.proposal.block);
    timing = received->second.timing;
  }
  pacemaker_.on_block_certified(now_, timing);
  reputation_.on_leader_succeeded(get_committee().get_leader(certified.round));
  if (epoch_->highest.tc && epoch_->highest.tc->round <= certified.round) epoch_->highest.tc.reset();
  if (ends_round) enter_round(RoundEnd::certified);
}

void Replica::adopt_tc(TimeoutCertificate tc) {
  const ValidatorIndex leader = get_committee().get_leader(tc.round);
  // A leader that abstains toward some validators only is not skipped in time, and must be penalized by those too.
  const bool was_skipped = (is_abstaining(tc.round) || reputation_.is_suspected_by_quorum(leader)) &&
                           !pacemaker_.is_overdue(now_, peers_.get_quorum_round_trip());
  const bool is_failure = tc.round == get_round() && !was_skipped && !rules_.is_timeout_only(tc.round);
  if (is_failure) reputation_.on_leader_failed(now_, leader, block_interval_);
  // Others may have failed with the leader, and the next block must not depend on them as relays or checkers.
  if (tc.round == get_round() && peers_.get_health(leader).is_silent && !peers_.is_down(now_, leader)) {
    if (heartbeat_timer_.is_quiet(now_)) send_to_peers(make_heartbeat(), {});
    peers_.schedule_silence_check(now_);
  }
  ++(is_failure ? counters_.timed_out_round_count : counters_.skipped_round_count);
  epoch_->highest.tc = std::move(tc);
  enter_round(is_failure ? RoundEnd::timed_out : RoundEnd::skipped);
  tree_.prune_uncertified(epoch_->highest.qc.statement, get_round());
}

void Replica::enter_round(RoundEnd previous_round_end) {
  ++counters_.round_count;
  epoch_->round = {};
  pacemaker_.enter_round(now_, previous_round_end);
  if (get_round().value <= round_window) return;
  const Round oldest_round = get_round() - round_window;
  epoch_->votes.erase_before(oldest_round);
  epoch_->commit_votes.erase_before(oldest_round);
  epoch_->proposals.erase(epoch_->proposals.begin(), epoch_->proposals.lower_bound(oldest_round));
}

void Replica::try_commit_vote() {
  const QuorumCertificate& qc = epoch_->highest.qc;
  if (qc.statement.round <= epoch_->commit_voted_round) return;
  epoch_->commit_voted_round = qc.statement.round;
  if (!rules_.try_commit_vote(qc)) return;
  const protocol::CommitStatement statement{qc.statement};
  hold_until_synced(CommitVote{statement, sign(statement)});
}

// A vote for the round just certified is late, but still counts as participation.
void Replica::try_vote() {
  if (epoch_->proposals.empty()) return;
  auto& [round, received] = *epoch_->proposals.rbegin();
  if (received.is_handled || round + 1 < get_round() || !is_voting()) return;
  const BlockPtr& block = received.proposal.block;
  const BlockPtr parent = tree_.find_or_fetch(block->get_parent_hash(), now_);
  if (!parent) return;
  clock_.on_certified_time(parent->time_ms);
  if (!pacemaker_.is_block_time_acceptable(*block, *parent, clock_.get_time_ms(now_), peers_.get_quorum_round_trip()))
    return;
  received.is_handled = true;
  const Result<> validity = check_block(get_committee(), *block, *parent, checker_);
  count_if_invalid(validity);
  if (!validity) return;
  tree_.insert(block);
  learn_committee(*block);
  if (!rules_.try_vote(round, {block->parent, received.proposal.tc})) return;
  const protocol::VoteStatement statement{get_block_ref(*block)};
  epoch_->vote_awaiting_payload = HeldMessage{Vote{statement, sign(statement)}, revisions_.mark_changed()};
  commands_.emplace_back(RequirePayload{block, parent});
}

void Replica::on_payload_available(const Hash& block_hash) {
  std::optional<HeldMessage>& held = epoch_->vote_awaiting_payload;
  if (!held || std::get<Vote>(held->message).statement.block_hash != block_hash) return;
  held_messages_.push_back(*std::exchange(held, std::nullopt));
  advance();
}

void Replica::try_timeout() {
  RoundState& state = epoch_->round;
  const Round round = get_round();
  if (round <= get_finalized_round()) return;
  if (state.timeout_sent_at) {
    const bool is_held = !state.timeouts.contains(*epoch_->own_index);
    if (is_held || now_ - *state.timeout_sent_at < timeout_rebroadcast_interval) return;
  } else if (now_ < get_round_deadline() && !state.timeouts.is_quorum_lost(get_committee(), peers_) &&
             !should_skip_leader()) {
    return;
  }
  const VotingState& recorded = rules_.get_state();
  const TimeoutStatement statement{get_epoch(), round, epoch_->highest.qc.statement.round};
  const bool is_recorded = state.timeout_sent_at && recorded.lock.qc.statement.round == statement.qc_round;
  if (!rules_.try_timeout(round, epoch_->highest)) return;
  state.timeout_sent_at = now_;
  Timeout timeout{{statement, sign(statement)}, epoch_->highest};
  if (is_recorded) {
    held_messages_.push_back({std::move(timeout), revisions_.get_latest()});
  } else {
    hold_until_synced(std::move(timeout));
  }
}

// Null unless this validator is to propose in the current round and holds the parent.
BlockPtr Replica::find_proposal_parent() const {
  const Round round = get_round();
  if (get_committee().get_leader(round) != epoch_->own_index || is_abstaining(round)) return nullptr;
  if (epoch_->round.has_proposed || epoch_->round.timeout_sent_at) return nullptr;
  if (round > epoch_->synced_leader_round_limit) return nullptr;
  const Round qc_round = epoch_->highest.qc.statement.round;
  if (qc_round < get_finalized_round()) return nullptr;
  if (epoch_->highest.tc && qc_round < epoch_->highest.tc->get_highest_qc_round()) return nullptr;
  return tree_.find(epoch_->highest.qc.statement.block_hash);
}

void Replica::try_propose() {
  const BlockPtr parent = find_proposal_parent();
  if (!parent || now_ < pacemaker_.get_proposal_time()) return;
  if (is_epoch_tail_parent(*parent, get_epoch())) {
    propose(parent, {});
  } else if (std::exchange(epoch_->round.payload_request, parent->hash) != parent->hash) {
    epoch_->round.payload_requested_at = now_;
    commands_.emplace_back(BuildPayload{get_round(), parent});
  }
}

void Replica::on_payload_built(Round round, const Hash& parent_hash, protocol::Payload payload) {
  if (round != get_round() || epoch_->round.payload_request != parent_hash) return;
  epoch_->round.payload_request.reset();
  const BlockPtr parent = find_proposal_parent();
  if (parent && parent->hash == parent_hash) propose(parent, std::move(payload));
  advance();
}

void Replica::propose(const BlockPtr& parent, protocol::Payload payload) {
  epoch_->round.has_proposed = true;
  QuorumCertificate qc = epoch_->highest.qc;
  if (qc.statement.round > Round()) epoch_->votes.add_late_signatures(qc.statement, qc.signatures);
  const auto block = std::make_shared<const protocol::Hashed<Block>>(
      Block{.epoch = get_epoch(),
            .round = get_round(),
            .height = get_child_height(*parent, get_epoch()),
            .is_epoch_tail = is_epoch_tail_parent(*parent, get_epoch()),
            .proposer = *epoch_->own_index,
            .time_ms = std::max(clock_.get_time_ms(now_), parent->time_ms + 1),
            .parent = std::move(qc),
            .payload = std::move(payload),
            .version = get_committee().get_version()});
  const Duration build_time = std::min(now_ - epoch_->round.payload_requested_at.value_or(now_), max_build_time);
  // The synced leader_round_limit already covers this round.
  held_messages_.push_back(
      {Proposal{block, epoch_->highest.tc, sign(protocol::ProposalStatement{get_block_ref(*block)}),
                static_cast<uint16_t>(build_time / 1us)}});
}

}  // namespace tuvalo::consensus
