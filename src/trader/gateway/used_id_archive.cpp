#include "gateway/used_id_archive.hpp"

#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>

#include "crypto/hash.hpp"
#include "storage/rocksdb_options.hpp"

namespace tuvalo::gateway {
namespace {

constexpr size_t id_key_size = 12;
constexpr size_t cache_bytes = 256 << 20;
constexpr double filter_bits_per_key = 10;

// Its size differs from id_key_size.
std::string make_batch_key(uint64_t batch_index) { return std::string(to_text(encode(batch_index))); }

// Nearly every lookup is for a new name, which the filters answer without a read of the disk.
rocksdb::Options make_options() {
  rocksdb::BlockBasedTableOptions table;
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(filter_bits_per_key));
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.partition_filters = table.cache_index_and_filter_blocks = true;
  static const std::shared_ptr<rocksdb::Cache> shared_cache = rocksdb::NewLRUCache(cache_bytes);
  table.block_cache = shared_cache;
  rocksdb::Options options = storage::make_rocksdb_options();
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  return options;
}

Result<> check_status(const rocksdb::Status& status, const storage::Path& directory) {
  if (status.ok()) return {};
  return make_error("cannot use {}: {}", directory.string(), status.ToString());
}

}  // namespace

Result<UsedIdArchive> UsedIdArchive::open(const storage::Path& directory, const crypto::SecretKey& key,
                                          uint64_t batch_count) {
  rocksdb::Options options = make_options();
  options.create_if_missing = batch_count == 0;
  if (batch_count == 0) {
    std::error_code error;
    std::filesystem::remove_all(directory, error);
    if (error) return make_error("cannot remove {}: {}", directory.string(), error.message());
    const storage::StorageResult<> created = storage::get_posix_file_system().create_directory(directory);
    if (!created) return make_error("{}", created.error().message);
  }
  UsedIdArchive archive(directory, key);
  rocksdb::DB* database = nullptr;
  TUVALO_TRY(check_status(rocksdb::DB::Open(options, directory.string(), &database), directory));
  // Closing flushes the write-ahead log, and RocksDB asserts that a file is not written after a failure.
  archive.database_.reset(database, [has_failed_write = archive.has_failed_write_](rocksdb::DB* closed) {
    if (!*has_failed_write) delete closed;
  });
  // With a truncated manifest or log, RocksDB opens without some of its writes.
  for (uint64_t index = 0; index < batch_count; ++index) {
    if (!TUVALO_TRY(archive.has_key(make_batch_key(index))))
      return make_error("{} is damaged: it lacks batch {} of {}", directory.string(), index + 1, batch_count);
  }
  return archive;
}

Result<> UsedIdArchive::add_batch(uint64_t batch_index, const std::vector<protocol::ClientOrderId>& ids) const {
  rocksdb::WriteBatch batch;
  for (const protocol::ClientOrderId id : ids) TUVALO_TRY(check_status(batch.Put(make_id_key(id), {}), directory_));
  TUVALO_TRY(check_status(batch.Put(make_batch_key(batch_index), {}), directory_));
  rocksdb::WriteOptions options;
  options.sync = true;
  const rocksdb::Status status = database_->Write(options, &batch);
  if (!status.ok()) *has_failed_write_ = true;
  return check_status(status, directory_);
}

Result<bool> UsedIdArchive::contains(protocol::ClientOrderId id) const { return has_key(make_id_key(id)); }

std::string UsedIdArchive::make_id_key(protocol::ClientOrderId id) const {
  const crypto::Hash hash = crypto::compute_prf(key_.bytes, "gateway/used-id-1", id);
  return {hash.begin(), hash.begin() + id_key_size};
}

Result<bool> UsedIdArchive::has_key(const std::string& key) const {
  std::string value;
  const rocksdb::Status status = database_->Get({}, key, &value);
  if (status.IsNotFound()) return false;
  TUVALO_TRY(check_status(status, directory_));
  return true;
}

}  // namespace tuvalo::gateway
