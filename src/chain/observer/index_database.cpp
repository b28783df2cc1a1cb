#include "observer/index_database.hpp"

#include <spdlog/spdlog.h>

#include "storage/rocksdb_options.hpp"

namespace tuvalo::observer {
namespace {

using storage::ErrorKind;
using storage::StorageResult;

constexpr const char* first_write_key = "v";
constexpr const char* write_key_prefix = "s";

std::string make_write_key(uint64_t number) {
  std::string key = write_key_prefix;
  append_big_endian(key, number, sizeof number);
  return key;
}

}  // namespace

void append_big_endian(std::string& key, uint64_t value, size_t size) {
  while (size-- > 0) key.push_back(static_cast<char>(value >> (8 * size)));
}

uint64_t parse_big_endian(std::string_view bytes) {
  uint64_t value = 0;
  for (const uint8_t byte : to_bytes(bytes)) value = value << 8 | byte;
  return value;
}

StorageResult<std::unique_ptr<IndexDatabase>> IndexDatabase::open(const storage::Path& directory) {
  std::unique_ptr<IndexDatabase> index(new IndexDatabase(directory));
  TUVALO_TRY(index->open_database());
  size_t write_key_count = 0;
  std::unique_ptr<rocksdb::Iterator> iterator = index->create_iterator();
  for (iterator->Seek(write_key_prefix); iterator->Valid() && iterator->key().starts_with(write_key_prefix);
       iterator->Next()) {
    index->write_count_ = parse_big_endian(iterator->key().ToStringView().substr(1));
    ++write_key_count;
  }
  TUVALO_TRY(index->check_status(iterator->status()));
  iterator.reset();
  const bool has_first_write = TUVALO_TRY(index->read_value(first_write_key)).has_value();
  index->is_known_complete_ = has_first_write && write_key_count == 1;
  if (!index->is_known_complete_ && (has_first_write || write_key_count > 0)) TUVALO_TRY(index->erase_all());
  return index;
}

IndexDatabase::~IndexDatabase() {
  // Closing flushes the write-ahead log, and RocksDB asserts that a file is not written after a failure.
  if (!write_result_) std::ignore = database_.release();
}

StorageResult<> IndexDatabase::open_database() {
  rocksdb::DB* database = nullptr;
  TUVALO_TRY(check_status(rocksdb::DB::Open(storage::make_rocksdb_options(), directory_.string(), &database)));
  database_.reset(database);
  return {};
}

StorageResult<> IndexDatabase::erase_all() {
  spdlog::error("the index {} is damaged and lacks entries; rebuilding it", directory_.string());
  database_.reset();
  write_count_ = 0;
  TUVALO_TRY(check_status(rocksdb::DestroyDB(directory_.string(), {})));
  return open_database();
}

StorageResult<> IndexDatabase::write_batch(rocksdb::WriteBatch& batch, bool is_synced) {
  const std::lock_guard lock(write_mutex_);
  if (!write_result_) return write_result_;
  TUVALO_TRY(check_status(write_count_ == 0 ? batch.Put(first_write_key, {})
                                            : batch.SingleDelete(make_write_key(write_count_))));
  TUVALO_TRY(check_status(batch.Put(make_write_key(++write_count_), {})));
  rocksdb::WriteOptions options;
  options.sync = is_synced;
  return write_result_ = check_status(database_->Write(options, &batch));
}

StorageResult<> IndexDatabase::put_value(const std::string& key, const std::string& value) {
  rocksdb::WriteBatch batch;
  TUVALO_TRY(check_status(batch.Put(key, value)));
  return write_batch(batch);
}

StorageResult<std::optional<std::string>> IndexDatabase::read_value(const std::string& key) const {
  std::string value;
  const rocksdb::Status status = database_->Get({}, key, &value);
  if (status.IsNotFound()) return std::nullopt;
  TUVALO_TRY(check_status(status));
  return value;
}

std::unique_ptr<rocksdb::Iterator> IndexDatabase::create_iterator(bool fills_cache) const {
  rocksdb::ReadOptions options;
  options.fill_cache = fills_cache;
  return std::unique_ptr<rocksdb::Iterator>(database_->NewIterator(options));
}

bool IndexDatabase::has_all_files() const {
  // A compaction would otherwise remove listed files.
  if (!database_->DisableFileDeletions().ok()) return false;
  std::vector<rocksdb::LiveFileMetaData> tables;
  database_->GetLiveFilesMetaData(&tables);
  std::vector<std::string> names;
  uint64_t manifest_bytes = 0;
  bool has_all = database_->GetLiveFiles(names, &manifest_bytes, false).ok();
  const auto has_file = [this](const std::string& name, uint64_t min_bytes) {
    std::error_code error;
    return std::filesystem::file_size(directory_.string() + name, error) >= min_bytes && !error;
  };
  for (const rocksdb::LiveFileMetaData& table : tables) has_all = has_all && has_file(table.name, table.size);
  for (const std::string& name : names) {
    if (name.starts_with("/MANIFEST")) has_all = has_all && has_file(name, manifest_bytes);
  }
  return database_->EnableFileDeletions(false).ok() && has_all;
}

StorageResult<> IndexDatabase::check_status(const rocksdb::Status& status) const {
  if (status.ok()) return {};
  if (!status.IsCorruption())
    return make_storage_error(ErrorKind::fatal, "the index {} failed: {}", directory_.string(), status.ToString());
  return make_storage_error(ErrorKind::damaged,
                            "the index {} is damaged ({}): delete the directory \"index\" to rebuild it",
                            directory_.string(), status.ToString());
}

}  // namespace tuvalo::observer
