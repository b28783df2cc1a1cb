// Reads of one account's history. The state names its latest update, and each stored update names the one before, so
// every answer follows an unbroken chain of links: a gap in the store gives "unknown", never a wrong answer.
#pragma once

#include "sync/executor.hpp"

namespace tuvalo::sync {

class AccountReader {
 public:
  AccountReader(Context& context, Executor& executor) : context_(context), executor_(executor) {}

  void read_updates(const protocol::AccountId& account, protocol::Height after, size_t max_count,
                    Ledger::UpdatesHandler on_read);
  void read_update_heights(std::vector<protocol::AccountId> accounts, protocol::Height height,
                           Ledger::UpdateHeightsHandler on_read);

  // Every block up to `readable_height` is stored, or is queued on the archive runner. Also call it on each tick.
  void resume_reads(protocol::Height readable_height);

 private:
  using LatestHeights = std::optional<std::vector<protocol::Height>>;
  struct WaitingRead {
    protocol::Height height;
    Instant expires_at;
    LatestHeights latest_heights;
    std::function<void(LatestHeights)> resume;
  };

  // Passes on the accounts' latest update heights once those are stored, or nothing if there is no state at or above
  // `min_height` or they are not stored in time.
  void read_latest_heights(std::vector<protocol::AccountId> accounts, protocol::Height min_height,
                           std::function<void(LatestHeights)> on_read);

  Context& context_;
  Executor& executor_;
  protocol::Height readable_height_;
  std::vector<WaitingRead> waiting_reads_;
};

}  // namespace tuvalo::sync
