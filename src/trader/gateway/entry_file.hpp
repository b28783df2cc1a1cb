// One statement on disk: its entries, each encrypted in a slot of fixed size, and the state from which an update
// resumes. The observer can rebuild it, so a damaged one starts again empty.
#pragma once

#include "crypto/secret.hpp"
#include "gateway/platform.hpp"

namespace tuvalo::gateway {

// Not thread-safe. It keeps no file open between calls.
class EntryFile {
 public:
  EntryFile(const Platform& platform, storage::Path path, const crypto::SecretKey& key)
      : platform_(platform), path_(std::move(path)), key_(key) {}

  // Extends the statement to the observer's newest height.
  [[nodiscard]] Result<> update_entries(const crypto::ViewerKey& viewer_key, statement::UpdateOptions options);
  // Its `entries` are not the whole list.
  const statement::Statement& get_statement() const { return statement_; }
  // Calls `on_entry` for the entries from `first_index` up to before `end_index`.
  [[nodiscard]] Result<> read_entries(uint64_t first_index, uint64_t end_index,
                                      const std::function<void(const statement::Entry&)>& on_entry);

 private:
  storage::Path get_state_path() const { return path_.string() + ".state"; }
  Result<> load_state();
  storage::StorageResult<> save_state(storage::File& file);
  void reset_state();

  const Platform& platform_;
  storage::Path path_;
  crypto::SecretKey key_;
  statement::Statement statement_;
  bool is_loaded_ = false;
  protocol::Height saved_height_;
};

}  // namespace tuvalo::gateway
