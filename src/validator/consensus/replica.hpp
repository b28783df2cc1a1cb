// The implementation of Consensus, which joins the modules of this directory. An event only records what it brought;
// advance() then takes every step that has become possible.
//
//   replica.cpp          events, the safety record, finality and epochs
//   replica_voting.cpp   proposals, votes, timeouts and certificates
//   replica_peers.cpp    heartbeats, leader queries, status and block requests, and the restart inquiry
#pragma once

#include <deque>

#include "consensus/chain_clock.hpp"
#include "consensus/consensus.hpp"
#include "consensus/finality_time_bound.hpp"
#include "consensus/finalizer.hpp"
#include "consensus/heartbeat_timer.hpp"
#include "consensus/leader_reputation.hpp"
#include "consensus/pacemaker.hpp"
#include "consensus/quorum_lease.hpp"
#include "consensus/restart_rule.hpp"
#include "consensus/safety_record.hpp"
#include "consensus/status_poller.hpp"
#include "consensus/vote_collector.hpp"

namespace tuvalo::consensus {

class Replica {
 public:
  Replica(StartState state, std::optional<SafetyRecord> record, SignatureChecker& checker,
          health::PeerHealthTable& peers, Instant now, uint64_t wall_time_ms);

 private:
  friend class Consensus;

  // Votes and proposals are kept for this many rounds on either side of the current one.
  static constexpr uint64_t round_window = 16;

  struct ReceivedProposal {
    Proposal proposal;
    ProposalTiming timing;
    bool is_handled = false;  // voted for or rejected
    bool has_equivocated = false;
  };

  // A signed message and the revision of the safety record that covers it.
  struct HeldMessage {
    Message message;
    uint64_t revision = 0;
  };

  struct RoundState {
    TimeoutCollector timeouts;
    std::optional<Instant> timeout_sent_at;
    std::optional<std::pair<ValidatorIndex, Hash>> unknown_vote;  // a vote that arrived without its proposal
    Instant next_proposal_request;
    std::optional<Hash> payload_request;  // the parent's hash in the outstanding BuildPayload
    std::optional<Instant> payload_requested_at;
    bool has_proposed = false;
  };

  struct EpochState {
    EpochState(CommitteePtr epoch_committee, SignatureChecker& checker)
        : committee(std::move(epoch_committee)), votes(committee, checker), commit_votes(committee, checker) {}

    CommitteePtr committee;
    VoteCollector<protocol::VoteStatement> votes;
    VoteCollector<protocol::CommitStatement> commit_votes;
    std::optional<ValidatorIndex> own_index;
    const crypto::SigningKey* key = nullptr;
    std::optional<Hash> start_hash;  // unknown if this validator entered the epoch after its first block
    RoundCertificates highest;
    std::optional<CommitCertificate> highest_commit;
    std::map<Round, ReceivedProposal> proposals;
    std::optional<HeldMessage> vote_awaiting_payload;
    Round commit_voted_round;
    Round first_leader_round;
    Round first_promising_round;
    Round synced_leader_round_limit;
    uint64_t first_revision = 0;  // the revision of the safety record that enters the epoch
    RoundState round;
  };

  // replica.cpp
  void set_time(Instant now);
  void check_lease();
  void on_peer_activity(ValidatorIndex peer);
  void on_tick(uint64_t wall_time_ms);
  void on_message(ValidatorIndex sender, const Message& message);
  void dispatch(ValidatorIndex sender, const Message& message);
  void on_safety_record_synced();
  void advance();
  void hold_until_synced(Message message);
  bool release_synced_messages();
  void write_safety_record();
  void advance_finality();
  void finalize(const ProvenBlock& proven);
  void learn_committee(const Block& block);
  void add_committee(const CommitteePtr& committee);
  void enter_epoch(CommitteePtr committee);
  void count_if_invalid(const Result<>& result);

  // replica_voting.cpp
  Result<> handle(ValidatorIndex sender, const Proposal& proposal);
  Result<> handle(ValidatorIndex sender, const Vote& vote);
  Result<> handle(ValidatorIndex sender, const CommitVote& vote);
  Result<> handle(ValidatorIndex sender, const Timeout& timeout);
  Result<> check_justification(const Proposal& proposal);
  Result<> learn_certificates(const QuorumCertificate& qc, const std::optional<TimeoutCertificate>& tc);
  void adopt_qc(QuorumCertificate qc);
  void adopt_tc(TimeoutCertificate tc);
  void enter_round(RoundEnd previous_round_end);
  void try_commit_vote();
  void try_vote();
  void try_timeout();
  void try_propose();
  BlockPtr find_proposal_parent() const;
  void on_payload_built(Round round, const Hash& parent_hash, protocol::Payload payload);
  void propose(const BlockPtr& parent, protocol::Payload payload);
  void on_payload_available(const Hash& block_hash);
  bool is_in_window(Round round) const;

  // replica_peers.cpp
  Result<> handle(ValidatorIndex sender, const Heartbeat& heartbeat);
  Result<> handle(ValidatorIndex sender, const StatusRequest& request);
  Result<> handle(ValidatorIndex sender, const StatusResponse& response);
  Result<> handle(ValidatorIndex sender, const BlockRequest& request);
  Result<> handle(ValidatorIndex sender, const BlockResponse& response);
  void remember_signature(ValidatorIndex sender, const Message& message);
  bool contradicts_record(const LatestSignatures& signatures);
  bool try_spend_response_budget(ValidatorIndex peer);
  void try_finish_restart();
  std::vector<ValidatorIndex> watch_leaders();
  void send_heartbeats();
  void send_to_peers(Heartbeat heartbeat, HeartbeatPlan plan);
  Heartbeat make_heartbeat() const;
  void send_requests();
  std::optional<ValidatorIndex> choose_peer(size_t offset, size_t attempt) const;
  std::optional<Round> get_first_leader_round() const;
  bool is_abstaining(Round round) const;
  bool is_skipped(Round round) const;
  bool should_skip_leader() const;
  Instant get_round_deadline() const;
  std::vector<LeaderSlot> get_upcoming_leaders(size_t count) const;
  // Whether `round` has no proposal, and its leader is down or abstains.
  bool is_leaderless(Round round) const;
  Round get_open_round(Round min_round) const;
  std::optional<Round> get_promise_round() const;
  Height compute_max_height(Round round) const;
  uint64_t count_skipped_rounds(Round end_round) const;
  Progress get_progress() const;
  std::optional<Height> find_max_certified_height() const;

  const Committee& get_committee() const { return *epoch_->committee; }
  Epoch get_epoch() const { return get_committee().get_epoch(); }
  Round get_round() const { return epoch_->highest.get_ended_round() + 1; }
  // Round 0 until a block of this epoch is final.
  Round get_finalized_round() const;
  bool may_sign() const { return epoch_->own_index && restart_.may_sign() && rules_.get_epoch() == get_epoch(); }
  bool has_record() const { return restart_.has_record(); }
  bool is_voting() const;
  std::optional<Instant> get_next_deadline() const;

  template <class Statement>
  Signature sign(const Statement& statement) {
    return checker_.sign(get_committee().get_chain_id(), statement, *epoch_->key);
  }

  SignatureChecker& checker_;
  health::PeerHealthTable& peers_;
  const std::vector<crypto::SigningKey> keys_;
  uint64_t nonce_;  // of the restart rule's inquiry
  const Duration block_interval_;
  Instant now_;
  std::vector<Command> commands_;
  Counters counters_;

  SafetyRules rules_;
  Round leader_round_limit_;
  uint64_t new_record_revision_ = 0;  // the revision that replaces a lost or contradicted record
  RecordRevisions revisions_;
  // A block is reported as final only once the safety record holds it. After a power loss, the validator can then still
  // tell that its peers have replaced a block that it confirmed.
  struct HeldReport {
    Command command;
    uint64_t revision = 0;
  };
  std::deque<HeldReport> held_reports_;
  Instant write_deadline_ = Instant::max();  // of the outstanding write of the record
  std::pair<Epoch, Round> written_leader_round_limit_;
  std::vector<HeldMessage> held_messages_;

  std::optional<EpochState> epoch_;
  std::map<Epoch, CommitteePtr> later_committees_;
  // The newest message of each type and sender for the next epoch. Proposals sort first.
  std::map<std::pair<size_t, ValidatorIndex>, Message> next_epoch_messages_;
  std::optional<ProvenBlock> recorded_finality_;  // from the safety record, until its committee is known

  BlockTree tree_;
  Finalizer finalizer_;
  Pacemaker pacemaker_;
  ChainClock clock_;
  FinalityTimeBound finality_time_bound_;
  LeaderReputation reputation_;
  HeartbeatTimer heartbeat_timer_;
  QuorumLease lease_;
  RestartRule restart_;
  StatusPoller poller_;

  Height executed_height_;
  Instant executed_at_;
  bool is_ready_to_lead_ = true;
  boost::container::flat_map<ValidatorIndex, LatestSignatures> latest_signatures_;
  boost::container::flat_map<ValidatorIndex, Instant> response_budgets_;
  Instant wide_watch_until_;
  Instant next_inquiry_at_;
  Instant next_later_epoch_notice_at_;
};

}  // namespace tuvalo::consensus
