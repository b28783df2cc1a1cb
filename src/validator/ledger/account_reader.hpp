// Traders' reads of account history. The state names an account's latest update, and an UpdateFinder does the rest.
// Reads run one per task of the archive runner, so storing a block waits for at most one, however many are queued.
#pragma once

#include "ledger/executor.hpp"
#include "ledger/update_finder.hpp"

namespace tuvalo::ledger {

class AccountReader {
 public:
  AccountReader(Context& context, Executor& executor) : context_(context), executor_(executor) {}

  void read_updates(const protocol::AccountId& account, protocol::Height after, size_t max_count,
                    Ledger::UpdatesHandler on_read);
  void read_update_heights(std::vector<protocol::AccountId> accounts, protocol::Height height,
                           Ledger::UpdateHeightsHandler on_read);

  void add_readable_result(RecentResults::Entry entry);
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

  struct QueuedRead {
    Instant expires_at;
    // Its argument is null if the read is refused.
    std::function<void(UpdateFinder*)> run;
  };

  void queue_read(Instant expires_at, std::function<void(UpdateFinder*)> run);
  void queue_search(const PageSearch& search, Instant expires_at, const Ledger::UpdatesHandler& on_read);
  void run_next_read();
  // Passes on the accounts' latest update heights once those are stored, or nothing if there is no state at or above
  // `min_height` or they are not stored in time.
  void read_latest_heights(std::vector<protocol::AccountId> accounts, protocol::Height min_height,
                           std::function<void(LatestHeights)> on_read);

  Context& context_;
  Executor& executor_;
  protocol::Height readable_height_;
  std::vector<WaitingRead> waiting_reads_;
  // These belong to the archive runner.
  RecentResults recent_results_;
  std::deque<QueuedRead> queued_reads_;
};

}  // namespace tuvalo::ledger
