// The ledger's control flow on the core runner. ledger_service.cpp has the path of a block from the queue to the store,
// and catch_up.cpp decides where blocks and states come from.
#pragma once

#include "catch_up/block_fetcher.hpp"
#include "ledger/account_reader.hpp"
#include "ledger/archive.hpp"
#include "ledger/fetch_record.hpp"
#include "ledger/fork_detector.hpp"
#include "ledger/history_repairer.hpp"
#include "ledger/log_writer.hpp"
#include "ledger/result_certifier.hpp"
#include "ledger/server.hpp"
#include "ledger/snapshot_certifier.hpp"
#include "ledger/snapshot_fetcher.hpp"
#include "ledger/suspect_lanes.hpp"

namespace tuvalo::ledger {

class LedgerService {
 public:
  LedgerService(Context context, storage::SafetyFile signed_results_file, storage::SafetyFile fetched_blocks_file,
                const RecoveredLedger& recovered);

  void on_tick(Duration network_delay);
  void on_message(protocol::ValidatorIndex sender, catch_up::Message message);
  void on_block_finalized(const protocol::BlockPtr& block);
  void require_record(protocol::Height height) { unrecorded_height_ = std::max(unrecorded_height_, height); }
  void on_block_proposed(protocol::BlockPtr block, const std::vector<protocol::BatchPtr>& batches);
  void append_block(protocol::BlockPtr block);
  void set_key_ring(execution::KeyRing keys);
  void request_epoch_proofs(protocol::ValidatorIndex peer);
  // Posts advance(), unless it is already posted.
  void schedule_advance();
  LedgerStatus get_status() const;

  Context& get_context() { return context_; }
  LogWriter& get_log_writer() { return log_writer_; }
  ForkDetector& get_fork_detector() { return fork_detector_; }
  Archive& get_archive() { return archive_; }
  HistoryRepairer& get_history_repairer() { return history_repairer_; }
  AccountReader& get_account_reader() { return account_reader_; }

 private:
  void advance();
  void submit_block();
  bool try_speculate();
  bool try_predict_verdicts();
  // Whether a rollback would wait neither for a backlog of the replica nor for its encoding of a snapshot.
  bool is_replica_current() const;
  void copy_executed_state(Executor::StateHandler on_copied);
  void on_executed(const ExecutedBlockPtr& block);
  std::optional<protocol::ValidatorSignature> sign_result(const ExecutedBlock& block,
                                                          const protocol::Committee& committee);
  void handle_certifier_output();
  void on_certified(const protocol::ResultCertificate& certificate);
  void on_mismatch(const protocol::ResultStatement& certified);
  bool add_epoch_proof(const protocol::EpochProof& proof);
  protocol::Height get_snapshot_height() const;

  // In catch_up.cpp.
  void load_state(protocol::Height height);
  void load_local_state();
  void on_state_loaded(Checkpoint& checkpoint);
  void discard_state();
  void choose_state();
  void start_download(const catch_up::SnapshotOffer& offer);
  void on_snapshot_stored(const catch_up::SnapshotOffer& offer);
  // Empty while no state is loaded.
  std::optional<protocol::Height> get_state_height() const;
  void acquire_blocks();
  // For the lowest gap in the queue, and for the highest among the hashes that are known to be final.
  std::vector<catch_up::AncestorRequest> find_missing_ancestors() const;
  // Narrows that highest gap with blocks from the batch log.
  void link_held_ancestors();
  void add_ready_block(ReadyBlock block);
  void exchange_statuses();
  void update_caught_up();
  bool has_reached_quorum();
  void on_status(protocol::ValidatorIndex peer, catch_up::PeerStatus status);
  void on_epoch_proofs(protocol::ValidatorIndex peer, const catch_up::EpochProofReply& reply);
  void on_block_reply(protocol::ValidatorIndex peer, catch_up::BlockReply reply);
  catch_up::PeerStatus make_peer_status(bool is_reply_expected) const;
  // The highest height that is known to be final.
  protocol::Height get_target_height() const { return std::max(queue_.get_finalized_height(), trusted_height_); }
  // For how long the next block or its key has been lacking.
  Duration get_wait_duration() const { return context_.clock.get_now() - progress_at_; }

  Context context_;
  LogWriter log_writer_{context_};
  Executor executor_;
  Snapshotter snapshotter_{context_};
  SnapshotCertifier snapshot_certifier_{context_, snapshotter_.get_offers()};
  Archive archive_;
  HistoryRepairer history_repairer_{context_};
  FetchRecord fetch_record_;
  ForkDetector fork_detector_{context_, fetch_record_.get_links()};
  Server server_{context_, snapshotter_};
  AccountReader account_reader_{context_, executor_, snapshotter_};
  ResultCertifier certifier_{context_.checker};
  BlockQueue queue_;
  catch_up::BlockFetcher block_fetcher_{context_.committees, context_.peers, context_.checker};
  // Every peer that claims a later epoch is asked, so that a false claim delays nothing.
  catch_up::RequestScheduler proof_scheduler_{{.max_requests_per_peer = 1, .hedge_delay = 0ms, .min_timeout = 100ms}};
  SnapshotFetcher snapshot_fetcher_;

  execution::KeyRing keys_{context_.committees.get_newest().get_chain_id()};
  bool is_started_ = false;
  bool is_loading_ = false;
  bool is_advance_scheduled_ = false;
  bool is_caught_up_ = false;
  uint64_t repeat_gain_blocks_ = 0;  // what another snapshot must gain; zero unless one was downloaded in this catch-up
  bool is_verdict_poll_scheduled_ = false;

  std::optional<protocol::FullBlock> proposed_block_;  // the newest, with undecided envelopes presumed valid
  SuspectLanes suspect_lanes_;
  protocol::Height executed_snapshot_height_;
  protocol::BlockPtr executed_block_;
  std::deque<ExecutedBlockPtr> uncertified_blocks_;
  TrustedRoot certified_root_;
  uint64_t certified_time_ms_ = 0;
  protocol::Epoch certified_epoch_;
  // What the host has been told. These exceed the heights above while a mismatch is repaired.
  std::optional<protocol::Height> reported_executed_height_;
  protocol::Height reported_certified_height_;

  protocol::Height recovered_height_;
  protocol::Height trusted_height_;
  protocol::Height unrecorded_height_;               // up to it, blocks from consensus wait for `fetch_record_` too
  std::optional<protocol::Height> required_height_;  // to count as caught up
  // Blocks up to it are taken only with a certificate, because a wrong verdict may have caused the mismatch.
  protocol::Height mismatch_height_;
  Duration network_delay_{};
  Instant level_at_;  // when no later block than the executed one was last known
  Instant progress_at_{};
  Instant advanced_at_{};
  Instant replay_resumes_at_{};
  bool is_confirming_snapshot_ = false;  // the fork check before a download is unanswered
  Instant status_sent_at_{};
  Instant ancestor_requested_at_{};
};

}  // namespace tuvalo::ledger
