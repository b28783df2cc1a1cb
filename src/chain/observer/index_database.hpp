// Internal to this library: a RocksDB database that notices lost writes, and is not written after a failure.
//
// With a truncated manifest or log, RocksDB opens without some earlier writes and yet applies later ones. So the first
// write puts the key 'v', and each write replaces the key 's' + its predecessor's number with one for its own. A gap
// leaves two such keys, or no 'v'. Every function is thread-safe.
#pragma once

#include <rocksdb/db.h>

#include <mutex>

#include "storage/file_system.hpp"

namespace tuvalo::observer {

void append_big_endian(std::string& key, uint64_t value, size_t size);
uint64_t parse_big_endian(std::string_view bytes);

class IndexDatabase {
 public:
  // A database that lacks writes is replaced with an empty one.
  [[nodiscard]] static storage::StorageResult<std::unique_ptr<IndexDatabase>> open(const storage::Path& directory);
  ~IndexDatabase();

  // False for a database that was empty or had no numbered write when it was opened.
  bool is_known_complete() const { return is_known_complete_; }
  // No other function may be in progress.
  [[nodiscard]] storage::StorageResult<> erase_all();

  [[nodiscard]] storage::StorageResult<> write_batch(rocksdb::WriteBatch& batch, bool is_synced = false);
  [[nodiscard]] storage::StorageResult<> put_value(const std::string& key, const std::string& value);
  [[nodiscard]] storage::StorageResult<std::optional<std::string>> read_value(const std::string& key) const;
  std::unique_ptr<rocksdb::Iterator> create_iterator(bool fills_cache = true) const;
  // Whether every table and the manifest that the database needs to open again are in its directory, and whole.
  bool has_all_files() const;
  // The error names the directory.
  [[nodiscard]] storage::StorageResult<> check_status(const rocksdb::Status& status) const;

 private:
  explicit IndexDatabase(storage::Path directory) : directory_(std::move(directory)) {}
  storage::StorageResult<> open_database();

  const storage::Path directory_;
  std::unique_ptr<rocksdb::DB> database_;
  bool is_known_complete_ = false;
  std::mutex write_mutex_;
  uint64_t write_count_ = 0;
  storage::StorageResult<> write_result_;
};

}  // namespace tuvalo::observer
