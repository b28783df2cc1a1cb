// Traders' reads. None of them runs on the execution runner. The replica names an account's latest
// update, and an UpdateFinder follows the history from there. Those searches run one per task of the archive runner, so
// storing a block waits for at most one, however many are queued. The accounts that are reading take turns.
#pragma once

#include "ledger/snapshotter.hpp"
#include "ledger/update_finder.hpp"

namespace tuvalo::ledger {

class AccountReader {
 public:
  AccountReader(Context& context, const Executor& executor, const Snapshotter& snapshotter)
      : context_(context), executor_(executor), snapshotter_(snapshotter) {}

  void read_certified_state(std::function<void(const execution::State*)> read);
  void read_updates(const protocol::AccountId& account, protocol::Height after, size_t max_count,
                    Ledger::UpdatesHandler on_read);
  void read_update_heights(std::vector<protocol::AccountId> accounts, protocol::Height height,
                           Ledger::UpdateHeightsHandler on_read);

  void add_certified_result(RecentResults::Entry entry);

 private:
  using LatestHeights = std::optional<std::vector<protocol::Height>>;
  struct QueuedRead {
    Instant expires_at;
    // Its argument is null if the read is refused.
    std::function<void(UpdateFinder*)> run;
  };

  void queue_read(const protocol::AccountId& account, Instant expires_at, std::function<void(UpdateFinder*)> run);
  void queue_search(PageSearch search, Instant started_at, Instant expires_at, const Ledger::UpdatesHandler& on_read);
  SearchState continue_search(UpdateFinder& finder, PageSearch& search);
  void queue_background_search(const protocol::AccountId& account, const UpdateLinksPtr& links,
                               protocol::Height height);
  void run_next_read();
  // Passes on the accounts' latest update heights on the replica runner, or nothing if there is no state at or above
  // `min_height`.
  void read_latest_heights(std::vector<protocol::AccountId> accounts, protocol::Height min_height,
                           std::function<void(LatestHeights)> on_read);

  Context& context_;
  const Executor& executor_;
  const Snapshotter& snapshotter_;
  // These belong to the archive runner.
  RecentResults recent_results_;
  UpdateLinkCache link_cache_;
  std::map<protocol::AccountId, std::deque<QueuedRead>> queued_reads_;
  std::deque<protocol::AccountId> reading_accounts_;  // the keys of `queued_reads_`, in the order of their turns
  size_t queued_read_count_ = 0;
};

}  // namespace tuvalo::ledger
