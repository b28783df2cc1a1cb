// The witnesses that a validator holds, and what it knows of its peers' copies. A state machine with no I/O or clock.
//
// It keeps the rule that no certified block waits for a witness that every honest validator has lost. For each batch,
// its guards (ranking.hpp) vote only with the witnesses synced in their own log, or with sync reports from more than a
// third of stake. Every quorum has an honest guard, so either way an honest validator has them on disk.
//
// Witnesses count as held only if each matches its entry. So no certified block has a copy of an order that keeps the
// promised entry and alters the witness.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "catch_up/digest_requests.hpp"
#include "catch_up/serve_quota.hpp"
#include "protocol/block.hpp"
#include "verification/ranking.hpp"
#include "verification/witness_messages.hpp"

namespace tuvalo::verification {

struct SendWitnessMessage {
  protocol::ValidatorIndex peer = 0;
  WitnessMessage message;
};
// It may wait for the next packet to each peer.
struct BroadcastSyncReport {
  SyncReport report;
};
// Voters are waiting for sync reports that may still be deferred.
struct FlushSyncReports {};
// Run execution::match_witnesses(). Unless the epoch key is missing, call on_witnesses_matched() or on_match_failed().
struct MatchWitnesses {
  protocol::BatchPtr batch;
  protocol::WitnessesPtr witnesses;
};
// Append them to the log.
struct LogWitnesses {
  protocol::LaneTip batch;
  protocol::WitnessesPtr witnesses;
};
// Make every earlier append durable, then call on_log_synced().
struct SyncLog {};
// Read the batch's witnesses from the log, and pass them, or null, to on_witnesses_loaded().
struct LoadWitnesses {
  protocol::Hash digest{};
  std::optional<protocol::ValidatorIndex> peer;  // that asked for them, unless this validator needs them itself
};
// find_witnesses() now returns those of this batch.
struct AnnounceWitnesses {
  protocol::Hash digest{};
};
// The witnesses of the block of require_block() no longer keep this validator from voting.
struct PermitVote {
  protocol::BlockPtr block;
};
using WitnessCommand = std::variant<SendWitnessMessage, BroadcastSyncReport, FlushSyncReports, MatchWitnesses,
                                    LogWitnesses, SyncLog, LoadWitnesses, AnnounceWitnesses, PermitVote>;

class WitnessPool {
 public:
  // `ranking` outlives the pool, and is always that of the current committee.
  explicit WitnessPool(const Ranking& ranking);

  // Call it after the ranking has changed its committee.
  void on_committee_changed();
  void set_quorum_round_trip(Duration round_trip) { quorum_round_trip_ = round_trip; }
  // While lanes push every witness to the upcoming leaders, no batch is proposed on trust.
  void set_leader_push(bool is_enabled) { has_leader_push_ = is_enabled; }
  void set_network_delay(Duration delay) {
    network_delay_ = delay;
    requests_.set_network_delay(delay);
  }
  catch_up::LinkMonitor& edit_links() { return requests_.edit_links(); }

  // For every batch, before any other call that names it.
  void on_batch(Instant now, const protocol::BatchPtr& batch);
  // Unchecked witnesses that came with the batch, because its sender takes this validator for a checker.
  void on_witnesses_pushed(const protocol::Hash& digest, const protocol::WitnessesPtr& witnesses);
  // Also for this validator's own batches, which need no MatchWitnesses.
  void on_witnesses_matched(const protocol::Hash& digest, const protocol::WitnessesPtr& witnesses);
  void on_match_failed(const MatchWitnesses& match);
  // Repeats each MatchWitnesses that has had no answer.
  void on_keys_changed();
  void on_message(Instant now, protocol::ValidatorIndex sender, const WitnessMessage& message);
  void on_witnesses_loaded(const LoadWitnesses& load, const protocol::WitnessesPtr& witnesses);
  void on_log_synced();
  // False while lanes push witnesses to every guard. No vote then waits for a report, so few syncs are needed.
  void set_reports_urgent(bool is_urgent) { are_reports_urgent_ = is_urgent; }
  // From now until a vote is permitted, witnesses are synced as they arrive.
  void on_proposal_due() { is_proposal_due_ = true; }
  // Every deferred message has left.
  void on_messages_flushed() { ++flush_count_; }
  void on_tick(Instant now);
  void forget_batches(const std::vector<protocol::Hash>& digests, const protocol::LaneTips& finalized_tips);

  // Leads to PermitVote, unless another block is required first.
  void require_block(Instant now, const protocol::BlockPtr& block, std::span<const protocol::BatchPtr> batches);
  // Leads to AnnounceWitnesses, if the log or a peer that is known to hold them has them.
  void fetch_witnesses(const protocol::Hash& digest);
  bool can_start_fetch(const protocol::Hash& digest) const;
  // The batches are final, so some peer has their witnesses, and fetch_witnesses() asks all in turn.
  void mark_final(Instant now, std::span<const protocol::BatchPtr> batches);
  // Null unless they are in memory.
  protocol::WitnessesPtr find_witnesses(const protocol::Hash& digest) const;
  // Whether voters can be expected to get the batch's witnesses.
  bool is_proposable(const protocol::Batch& batch) const;
  // False for a time after a block failed with witnesses of this lane missing.
  bool is_trusted(protocol::ValidatorIndex lane) const;

  std::vector<WitnessCommand> take_commands(Instant now);
  // As of take_commands(). A sync would have to be repeated for the witnesses that are about to be logged.
  bool is_sync_premature() const { return vote_ && !vote_->has_hedged && !vote_->unmatched_digests.empty(); }
  // When take_commands() starts to fetch what a vote still lacks.
  Instant get_hedge_time() const;

  size_t get_byte_count() const { return byte_count_; }
  uint64_t get_fetch_count() const { return requests_.get_request_count(); }
  uint64_t get_hedged_vote_count() const { return hedged_vote_count_; }

 private:
  static constexpr catch_up::RequestLimits request_limits{
      .max_requests_per_peer = 64, .hedge_delay = 12ms, .min_timeout = 150ms, .max_timeout = 1s};

  enum class Durability : uint8_t { none, logged, synced };
  struct Entry {
    protocol::BatchPtr batch;
    Instant arrival_time;
    protocol::WitnessesPtr witnesses;
    protocol::WitnessesPtr unmatched;  // while a MatchWitnesses has no answer
    std::vector<protocol::ValidatorIndex> reporters;
    std::optional<protocol::ValidatorIndex> proposer;
    Durability durability = Durability::none;
    std::optional<uint64_t> report_flush_count;  // `flush_count_` when this validator reported it
    bool is_reported_synced = false;
    bool was_pushed = false;
    bool is_mismatched = false;     // the witnesses that the header names do not match the entries
    bool is_needed_in_log = false;  // by other guards
    bool is_fetching = false;
    bool is_awaited = false;  // by the pending vote
    bool is_final = false;
  };
  struct PendingVote {
    protocol::BlockPtr block;
    Instant start_time;
    std::vector<protocol::Hash> awaited_digests;  // at the start
    size_t awaited_count = 0;
    std::vector<protocol::Hash> unsynced_digests;  // of the block's witnesses that this validator has yet to report
    std::vector<protocol::Hash> unmatched_digests;
    bool needs_flush = false;
    bool has_hedged = false;
  };
  // A proposed batch whose witnesses may stall its block.
  struct WatchedBatch {
    Instant deadline;
    protocol::Hash digest{};
    bool is_last_check = false;
  };
  struct Distrust {
    Instant end_time;
    Duration duration{};
  };
  // A report that starts at a batch that has not arrived.
  struct EarlyReport {
    protocol::ValidatorIndex sender = 0;
    uint32_t mask = 0;
  };
  struct EarlyReportExpiry {
    Instant time;
    protocol::ValidatorIndex sender = 0;
    protocol::Hash digest{};
  };

  // Defined in witness_pool.cpp.
  Entry* find_entry(const protocol::Hash& digest);
  Duration get_queue_allowance() const;
  bool are_pushed_copies_queued(const protocol::Hash& digest) const;
  bool is_behind_finalized_tip(const Entry& entry) const;
  bool is_checker(const Entry& entry) const;
  void start_match(Entry& entry, const protocol::WitnessesPtr& witnesses);
  void hold_witnesses(Entry& entry, const protocol::WitnessesPtr& witnesses);
  void log_witnesses(Entry& entry);
  void add_report(protocol::ValidatorIndex sender, BatchSelection selection);
  void add_reporter(Entry& entry, protocol::ValidatorIndex reporter);
  void report_synced(std::span<Entry* const> synced);
  bool has_honest_reporter(const Entry& entry) const;
  void stop_awaiting(Entry& entry);
  void abandon_vote();
  void advance_vote();
  void watch_batch(const protocol::Hash& digest, bool is_last_check);
  bool has_earlier_key(const Entry& entry) const;
  void check_stalled_batches();
  void acquire_witnesses(Entry& entry);
  void distrust_lane(protocol::ValidatorIndex lane);

  // Defined in witness_fetching.cpp.
  void restart_fetch(Entry& entry);
  void on_request(protocol::ValidatorIndex sender, const WitnessRequest& request);
  void on_reply(protocol::ValidatorIndex sender, const WitnessReply& reply);
  void send_reply(protocol::ValidatorIndex peer, const protocol::Hash& digest, const protocol::WitnessesPtr& witnesses);
  catch_up::SourceTiers list_sources(const protocol::Hash& digest) const;
  void send_requests();

  const Ranking& ranking_;
  protocol::CommitteePtr committee_;
  std::vector<protocol::ValidatorIndex> peers_;  // of this committee and the one before
  boost::unordered_flat_map<protocol::Hash, Entry, FixedBytesHash> entries_;
  boost::unordered_flat_map<protocol::ValidatorIndex, Instant> last_heard_times_;  // of a batch or a message
  size_t byte_count_ = 0;

  boost::unordered_flat_map<protocol::Hash, std::vector<EarlyReport>, FixedBytesHash> early_reports_;
  std::deque<EarlyReportExpiry> early_report_expiries_;
  std::map<protocol::ValidatorIndex, size_t> early_report_counts_;

  std::vector<protocol::Hash> logged_digests_;   // since the last SyncLog
  std::vector<protocol::Hash> syncing_digests_;  // empty unless a SyncLog is in progress
  Instant sync_time_;
  bool are_reports_urgent_ = true;
  bool is_proposal_due_ = false;
  bool has_leader_push_ = false;
  uint64_t flush_count_ = 0;

  std::optional<PendingVote> vote_;
  Duration report_delay_{};  // from require_block() to a checker's awaited report, smoothed
  Duration quorum_round_trip_{};
  Duration network_delay_{};
  uint64_t hedged_vote_count_ = 0;

  protocol::LaneTips finalized_tips_;
  std::deque<WatchedBatch> watched_batches_;
  std::map<protocol::ValidatorIndex, Distrust> distrusts_;

  catch_up::DigestRequests requests_;
  bool has_request_work_ = false;
  catch_up::ServeQuota serve_quota_;
  std::map<protocol::ValidatorIndex, size_t> load_counts_;  // in progress, by peer

  Instant now_;
  std::vector<WitnessCommand> commands_;
};

}  // namespace tuvalo::verification
