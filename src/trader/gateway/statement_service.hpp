// The account's statement, rebuilt on disk from an observer with the viewer key. Each request fetches only what is new.
#pragma once

#include <atomic>

#include "gateway/api_error.hpp"
#include "gateway/entry_file.hpp"
#include "util/task_runner.hpp"

namespace tuvalo::gateway {

struct StatementQuery {
  std::optional<uint64_t> first_index{};  // Without it, the newest entries are returned.
  uint64_t max_entry_count = UINT64_MAX;
  bool proves_completeness = false;
};

class StatementService {
 public:
  // `runner` blocks while the observer answers, so it must serve nothing else. `timer_runner` must not block.
  StatementService(const Platform& platform, TaskRunner& runner, TaskRunner& timer_runner,
                   const protocol::ChainId& chain_id, std::optional<crypto::ViewerKey> viewer_key)
      : platform_(platform),
        runner_(runner),
        timer_runner_(timer_runner),
        chain_id_(chain_id),
        viewer_key_(std::move(viewer_key)) {}

  // Call it before any read.
  void set_directory(const storage::Path& directory, const crypto::SecretKey& key);
  bool is_configured() const { return platform_.update_statement && viewer_key_; }

  // Thread-safe. Unless it fails, it calls `on_read` once, with an object that has a page of entries, and says how far
  // they reach and whether they are proven complete. If the update takes long, `on_read` gets an error and the update
  // continues.
  [[nodiscard]] ApiResult<> read_page(StatementQuery query, std::function<void(ApiResult<json::value>)> on_read);
  // On the runner, calls `on_entry` for every entry and then `on_end`, with an error unless the statement reaches
  // `min_height`. Needs is_configured().
  void read_entries(protocol::Height min_height, std::function<void(const statement::Entry&)> on_entry,
                    std::function<void(const Result<>&)> on_end);

 private:
  Result<EntryFile*> update_file(bool proves_completeness);
  ApiResult<json::value> describe_page(const StatementQuery& query);

  const Platform& platform_;
  TaskRunner& runner_;
  TaskRunner& timer_runner_;
  protocol::ChainId chain_id_;
  std::optional<crypto::ViewerKey> viewer_key_;
  std::atomic<size_t> queued_count_ = 0;
  std::atomic<uint64_t> fetched_entry_count_ = 0;
  std::optional<EntryFile> file_;
  // Separate, because an update without a proof of completeness would discard the proof so far.
  std::optional<EntryFile> proven_file_;
};

}  // namespace tuvalo::gateway
