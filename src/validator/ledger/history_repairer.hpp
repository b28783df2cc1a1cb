// Keeps the stored history complete: finds its gaps, scrubs it for damage, and binds a Backfill to the result store.
#pragma once

#include "ledger/history.hpp"

namespace tuvalo::ledger {

class HistoryRepairer {
 public:
  // Reads the lost gaps on the calling thread.
  explicit HistoryRepairer(Context& context);

  // Call it for consecutive epochs from 1. The copy in memory repairs the stored one.
  void add_epoch_proof(const protocol::EpochProof& proof);

  void set_key_ring(execution::KeyRing keys) { keys_ = std::move(keys); }
  // Call it while the validator is caught up. `newest` is the certified height.
  void on_tick(const TrustedRoot& newest);
  void on_reply(protocol::ValidatorIndex peer, const catch_up::HistoryReply& reply);
  // Checks and stores it.
  void store_history(catch_up::FetchedHistory fetched);
  // A state was loaded, which may have skipped heights.
  void invalidate_status();
  const HistoryStatus& get_status() const { return status_; }

 private:
  struct Scan {
    std::vector<catch_up::HistoryGap> gaps;
    protocol::Height first_update_height;   // lower updates are not kept
    protocol::Height oldest_update_height;  // the lowest that is stored
  };

  void scan_store(const TrustedRoot& newest);
  void on_scanned(const TrustedRoot& newest, Scan scan, bool starts_pass);
  void request_missing();
  void save_lost_gaps();

  Context& context_;
  catch_up::Backfill backfill_;
  std::vector<catch_up::HistoryGap> saved_lost_gaps_ = backfill_.get_lost_gaps();
  std::vector<EpochProofPtr> epoch_proofs_;
  size_t scrub_epoch_index_ = 0;  // belongs to the archive runner
  HistoryVotes votes_;            // belongs to the archive runner
  execution::KeyRing keys_;
  TrustedRoot pass_root_;
  HistoryStatus status_;
  Instant scan_at_{};
  bool is_scanning_ = false;
  bool is_scan_outdated_ = false;
  bool has_pass_stored_heights_ = false;
  bool is_throttled_ = false;      // the last reply held results below ArchivedHistory::first_needed_height
  protocol::Height scrub_height_;  // it descends, and starts again from the certified height
};

}  // namespace tuvalo::ledger
