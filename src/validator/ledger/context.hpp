// What all parts of the ledger share. The stores are thread-safe; everything else that changes belongs to the core
// runner.
#pragma once

#include "catch_up/committee_chain.hpp"
#include "catch_up/peer_table.hpp"
#include "ledger/fork_evidence.hpp"
#include "ledger/ledger.hpp"
#include "storage/snapshot_store.hpp"

namespace tuvalo::ledger {

// This validator in one committee.
struct Member {
  protocol::ValidatorIndex index = 0;
  const crypto::SigningKey* key = nullptr;
};

struct Context : LedgerEnvironment {
  protocol::Genesis genesis;
  LedgerOptions options;
  std::unique_ptr<storage::BatchLog> log;
  std::unique_ptr<storage::ResultStore> results;
  std::unique_ptr<storage::SnapshotStore> snapshots;

  catch_up::CommitteeChain committees;
  catch_up::PeerTable peers;
  LedgerCounters counters;
  bool has_failed = false;
  bool has_found_fork = false;
  std::unique_ptr<storage::DirectoryLock> log_lock;  // null if the log is in the data directory itself
  std::unique_ptr<storage::LeafStore> leaves;
  ArchivedHistory archived{};

  // Runs `work` on `runner`, then passes its result to `on_done` on the core runner.
  template <class Runner, class Work, class OnDone>
  void run_task(Runner& runner, Work work, OnDone on_done) const {
    runner.post([&core = runners.core, work = std::move(work), on_done = std::move(on_done)]() mutable {
      core.post([result = work(), on_done = std::move(on_done)]() mutable { on_done(std::move(result)); });
    });
  }

  // Returns whether the write succeeded. A failure stops the node. Thread-safe.
  template <class T>
  bool check_write(const storage::StorageResult<T>& result) {
    if (!result) report_fatal_error(result.error());
    return result.has_value();
  }

  // Returns nothing for missing or damaged data. Any other failure also stops the node. Thread-safe.
  template <class T>
  std::optional<T> check_read(storage::StorageResult<T> result) {
    if (result) return std::move(*result);
    report_read_error(result.error());
    return std::nullopt;
  }

  void report_fatal_error(const Error& error);
  // Blocks the core runner until the evidence is durable, so that nothing is signed in between.
  void stop_at_fork(const ForkEvidence& evidence);
  // The same from another runner.
  void report_fork(ForkEvidence evidence);
  void report_read_error(const storage::StorageError& error);
  void send_messages(catch_up::Outbox outbox);

  std::optional<Member> find_member(const protocol::Committee& committee) const;
  // The first of the `update_retention_blocks` heights that end at `height`. An update is served with its certificate,
  // so those of pruned results are useless too. Thread-safe.
  protocol::Height get_first_useful_update_height(protocol::Height height) const {
    return std::max(height - std::min(height.value, options.update_retention_blocks) + 1,
                    results->get_first_result_height());
  }
};

}  // namespace tuvalo::ledger
