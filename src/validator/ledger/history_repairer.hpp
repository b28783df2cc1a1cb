// Keeps the stored history complete: finds its gaps, scrubs it for damage, and binds a Backfill to the result store.
#pragma once

#include "ledger/history.hpp"

namespace tuvalo::ledger {

class HistoryRepairer {
 public:
  explicit HistoryRepairer(Context& context) : context_(context) {}

  // Call it while the validator is caught up. `newest` is the certified height.
  void on_tick(const TrustedRoot& newest);
  void on_reply(protocol::ValidatorIndex peer, const catch_up::HistoryReply& reply);
  // A state was loaded, which may have skipped heights.
  void invalidate_status();
  const HistoryStatus& get_status() const { return status_; }

 private:
  void scan_store(const TrustedRoot& newest);
  void on_scanned(const TrustedRoot& newest, std::vector<catch_up::HistoryGap> gaps, bool starts_pass);
  void request_missing();

  Context& context_;
  catch_up::Backfill backfill_{context_.peers};
  TrustedRoot pass_root_;
  HistoryStatus status_;
  Instant scan_at_{};
  bool is_scanning_ = false;
  bool is_scan_outdated_ = false;
  bool has_pass_stored_heights_ = false;
  protocol::Height scrub_height_;  // it descends, and starts again from the certified height
};

}  // namespace tuvalo::ledger
