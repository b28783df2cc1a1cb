#include "gateway/database.hpp"

#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>

#include "gateway/transient_files.hpp"
#include "storage/rocksdb_options.hpp"

namespace tuvalo::gateway {
namespace {

constexpr size_t cache_bytes = 128 << 20;
constexpr double filter_bits_per_key = 10;
constexpr size_t small_write_buffer_bytes = 256 << 10;
constexpr size_t small_file_buffer_bytes = 4 << 10;
constexpr int small_open_file_count = 32;
// All small databases share these threads, which mostly wait for syncs.
constexpr int small_flush_thread_count = 8;
constexpr int small_compaction_thread_count = 4;

// Nearly every lookup is for a new client order id, which the filters answer without a read of the disk.
rocksdb::Options make_options(bool is_small) {
  rocksdb::BlockBasedTableOptions table;
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(filter_bits_per_key));
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.partition_filters = table.cache_index_and_filter_blocks = true;
  static const std::shared_ptr<rocksdb::Cache> shared_cache = rocksdb::NewLRUCache(cache_bytes);
  table.block_cache = shared_cache;
  rocksdb::Options options = storage::make_rocksdb_options();
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  if (is_small) {
    options.env = &get_transient_file_environment();
    options.env->IncBackgroundThreadsIfNeeded(small_flush_thread_count, rocksdb::Env::HIGH);
    options.env->IncBackgroundThreadsIfNeeded(small_compaction_thread_count, rocksdb::Env::LOW);
    options.compaction_style = rocksdb::kCompactionStyleUniversal;  // Each write makes a small file.
    options.writable_file_max_buffer_size = small_file_buffer_bytes;
    options.avoid_flush_during_shutdown = true;  // Only a failed write is still in memory then.
    options.table_cache_numshardbits = 0;
    options.stats_dump_period_sec = options.stats_persist_period_sec = 0;
    options.write_buffer_size = small_write_buffer_bytes;
    options.max_open_files = small_open_file_count;
  } else {
    options.memtable_whole_key_filtering = true;
    options.memtable_prefix_bloom_size_ratio = 0.02;
  }
  return options;
}

class RocksDatabase final : public Database {
 public:
  RocksDatabase(storage::Path directory, bool is_small) : directory_(std::move(directory)), is_small_(is_small) {}
  // Closing flushes the write-ahead log, and RocksDB asserts that a file is not written after a failure. A
  // small database has no log, and must release its lock, because the process goes on and can open it again.
  ~RocksDatabase() override {
    if (has_failed_write_ && !is_small_) std::ignore = database_.release();
  }

  Result<> open(const rocksdb::Options& options) {
    rocksdb::DB* database = nullptr;
    TUVALO_TRY(check_status(rocksdb::DB::Open(options, directory_.string(), &database)));
    database_.reset(database);
    return {};
  }

  Result<> write_changes(const Changes& changes) override {
    rocksdb::WriteBatch batch;
    for (const auto& [key, value] : changes)
      TUVALO_TRY(check_status(value ? batch.Put(key, *value) : batch.Delete(key)));
    rocksdb::WriteOptions options;
    // A flush is durable, and waiting for it keeps the write buffers of other databases from accumulating.
    options.sync = !is_small_;
    options.disableWAL = is_small_;
    rocksdb::Status status = database_->Write(options, &batch);
    if (status.ok() && is_small_) status = database_->Flush({});
    has_failed_write_ = !status.ok();
    return check_status(status);
  }

  Result<std::optional<std::string>> read_value(const std::string& key) const override {
    std::string value;
    const rocksdb::Status status = database_->Get({}, key, &value);
    if (status.IsNotFound()) return std::nullopt;
    TUVALO_TRY(check_status(status));
    return value;
  }

 private:
  Result<> check_status(const rocksdb::Status& status) const {
    if (status.ok()) return {};
    return make_error("cannot use {}: {}", directory_.string(), status.ToString());
  }

  storage::Path directory_;
  bool is_small_;
  std::unique_ptr<rocksdb::DB> database_;
  bool has_failed_write_ = false;
};

}  // namespace

Result<std::shared_ptr<Database>> open_rocksdb(const storage::Path& directory, bool is_new, bool is_small) {
  rocksdb::Options options = make_options(is_small);
  options.create_if_missing = is_new;
  if (is_new) {
    std::error_code error;
    std::filesystem::remove_all(directory, error);
    if (error) return make_error("cannot remove {}: {}", directory.string(), error.message());
    const storage::StorageResult<> created = storage::get_posix_file_system().create_directory(directory);
    if (!created) return make_error("{}", created.error().message);
  }
  auto database = std::make_shared<RocksDatabase>(directory, is_small);
  TUVALO_TRY(database->open(options));
  return database;
}

}  // namespace tuvalo::gateway
