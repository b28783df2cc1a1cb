// Keys, with big-endian integers:
//   't' epoch 4, tag prefix 5, height 6, index 4    no value
//   'm' height 6                                     no value
//   'b'                                              the backfill height
//   'c' epoch 4                                      the epoch's output count
//   'p'                                              the progress
// In the address index:
//   'a' epoch 4, address prefix 5, height 6         no value
//   'p'                                              the last height
// The epoch comes first, so that compaction never rewrites an ended epoch.
#include "observer/tag_index.hpp"

#include <rocksdb/db.h>
#include <rocksdb/table.h>

#include "api/market_directory.hpp"

namespace tuvalo::observer {
namespace {

using protocol::Epoch;
using storage::ErrorKind;

constexpr size_t prefix_size = api::TagPrefix::max_bit_count / 8;
constexpr size_t height_size = 6;
constexpr size_t position_offset = 1 + sizeof(uint32_t) + prefix_size;
constexpr const char* progress_key = "p";
constexpr const char* backfill_key = "b";
constexpr const char* market_key_prefix = "m";

void append_big_endian(std::string& key, uint64_t value, size_t size) {
  while (size-- > 0) key.push_back(static_cast<char>(value >> (8 * size)));
}

uint64_t parse_big_endian(std::string_view bytes) {
  uint64_t value = 0;
  for (const uint8_t byte : to_bytes(bytes)) value = value << 8 | byte;
  return value;
}

std::string make_epoch_key(char type, Epoch epoch) {
  std::string key(1, type);
  append_big_endian(key, epoch.value, sizeof(uint32_t));
  return key;
}

std::string make_bucket_key(Epoch epoch, uint64_t leading_bits) {
  std::string key = make_epoch_key('t', epoch);
  append_big_endian(key, leading_bits, prefix_size);
  return key;
}

std::string make_address_key(Epoch epoch, const crypto::StealthAddress& address) {
  return make_epoch_key('a', epoch).append(to_text(ByteView(address).first(prefix_size)));
}

std::string append_height(std::string key, protocol::Height height) {
  append_big_endian(key, height.value, height_size);
  return key;
}

StorageResult<> check_status(const rocksdb::Status& status) {
  if (status.ok()) return {};
  if (!status.IsCorruption())
    return make_storage_error(ErrorKind::fatal, "the tag index failed: {}", status.ToString());
  return make_storage_error(ErrorKind::damaged,
                            "the tag index is damaged ({}): delete the directory \"index\" to rebuild it",
                            status.ToString());
}

StorageResult<std::unique_ptr<rocksdb::DB>> open_database(const storage::Path& directory) {
  rocksdb::Options options;
  options.create_if_missing = true;
  options.compression = rocksdb::kNoCompression;  // tags are random
  options.write_buffer_size = 32 << 20;
  options.max_open_files = 512;
  options.max_log_file_size = 1 << 20;  // By default the text log grows for as long as the process runs.
  options.keep_log_file_num = 2;
  options.level_compaction_dynamic_level_bytes = true;
  rocksdb::DB* database = nullptr;
  TUVALO_TRY(check_status(rocksdb::DB::Open(options, directory.string(), &database)));
  return std::unique_ptr<rocksdb::DB>(database);
}

StorageResult<std::optional<protocol::Height>> read_height(rocksdb::DB& database, const char* key) {
  std::string value;
  const rocksdb::Status status = database.Get({}, key, &value);
  if (status.IsNotFound()) return std::nullopt;
  TUVALO_TRY(check_status(status));
  return protocol::Height(parse_big_endian(value));
}

StorageResult<std::vector<protocol::Height>> scan_heights(rocksdb::DB& database, const std::string& key_prefix,
                                                          protocol::Height first, size_t max_count) {
  const std::unique_ptr<rocksdb::Iterator> iterator(database.NewIterator({}));
  std::vector<protocol::Height> heights;
  for (iterator->Seek(append_height(key_prefix, first));
       iterator->Valid() && iterator->key().starts_with(key_prefix) && heights.size() < max_count; iterator->Next()) {
    heights.emplace_back(parse_big_endian(iterator->key().ToStringView().substr(key_prefix.size())));
  }
  TUVALO_TRY(check_status(iterator->status()));
  return heights;
}

}  // namespace

TagIndex::TagIndex(std::unique_ptr<rocksdb::DB> database) : database_(std::move(database)) {}
TagIndex::~TagIndex() = default;

StorageResult<std::unique_ptr<TagIndex>> TagIndex::open(const storage::Path& directory) {
  auto database = TUVALO_TRY(open_database(directory));
  return std::unique_ptr<TagIndex>(new TagIndex(std::move(database)));
}

StorageResult<> TagIndex::add_outputs(const protocol::ResultHeader& header,
                                      std::span<const crypto::StealthOutput> outputs) {
  rocksdb::WriteBatch batch;
  for (size_t index = 0; index < outputs.size(); ++index) {
    std::string key =
        make_bucket_key(header.epoch, api::TagPrefix::from_tag(outputs[index].tag, api::TagPrefix::max_bit_count).bits);
    append_big_endian(key, header.height.value, height_size);
    append_big_endian(key, index, sizeof(uint32_t));
    TUVALO_TRY(check_status(batch.Put(key, {})));
  }
  return check_status(database_->Write({}, &batch));
}

StorageResult<std::vector<OutputPosition>> TagIndex::find_outputs(std::span<const api::EpochBucket> buckets,
                                                                  size_t max_count) const {
  rocksdb::ReadOptions options;
  options.fill_cache = false;  // tags are never looked up twice
  const std::unique_ptr<rocksdb::Iterator> iterator(database_->NewIterator(options));
  std::vector<OutputPosition> positions;
  for (const auto& [epoch, prefix] : buckets) {
    const int free_bit_count = api::TagPrefix::max_bit_count - prefix.bit_count;
    const std::string last_key = make_bucket_key(epoch, ((prefix.bits + 1) << free_bit_count) - 1);
    for (iterator->Seek(make_bucket_key(epoch, prefix.bits << free_bit_count));
         iterator->Valid() && positions.size() <= max_count; iterator->Next()) {
      const std::string_view key = iterator->key().ToStringView();
      if (key.substr(0, position_offset) > last_key) break;
      const protocol::Height height(parse_big_endian(key.substr(position_offset, height_size)));
      positions.push_back({height, static_cast<uint32_t>(parse_big_endian(key.substr(position_offset + height_size)))});
    }
    TUVALO_TRY(check_status(iterator->status()));
  }
  return positions;
}

StorageResult<> TagIndex::add_market_height(const api::PublishedResult& result) {
  if (!api::changes_markets(result.public_result)) return {};
  return check_status(database_->Put({}, append_height(market_key_prefix, result.block->height), {}));
}

StorageResult<std::vector<protocol::Height>> TagIndex::find_market_heights(protocol::Height after,
                                                                           size_t max_count) const {
  return scan_heights(*database_, market_key_prefix, after + 1, max_count);
}

StorageResult<std::optional<protocol::Height>> TagIndex::read_backfill_height() const {
  return read_height(*database_, backfill_key);
}

StorageResult<> TagIndex::write_backfill_height(protocol::Height height) {
  return check_status(database_->Put({}, backfill_key, append_height({}, height)));
}

StorageResult<> TagIndex::commit(ByteView progress, const OutputCounts& changed_counts) {
  rocksdb::WriteBatch batch;
  TUVALO_TRY(check_status(batch.Put(progress_key, to_text(progress))));
  for (const auto& [epoch, count] : changed_counts) {
    std::string value;
    append_big_endian(value, count, sizeof count);
    TUVALO_TRY(check_status(batch.Put(make_epoch_key('c', epoch), value)));
  }
  rocksdb::WriteOptions options;
  options.sync = true;
  return check_status(database_->Write(options, &batch));
}

StorageResult<Bytes> TagIndex::read_progress() const {
  std::string value;
  const rocksdb::Status status = database_->Get({}, progress_key, &value);
  if (!status.IsNotFound()) TUVALO_TRY(check_status(status));
  return Bytes(value.begin(), value.end());
}

StorageResult<OutputCounts> TagIndex::read_output_counts() const {
  const std::unique_ptr<rocksdb::Iterator> iterator(database_->NewIterator({}));
  OutputCounts counts;
  for (iterator->Seek("c"); iterator->Valid() && iterator->key().starts_with("c"); iterator->Next()) {
    const Epoch epoch(parse_big_endian(iterator->key().ToStringView().substr(1)));
    counts[epoch] = parse_big_endian(iterator->value().ToStringView());
  }
  TUVALO_TRY(check_status(iterator->status()));
  return counts;
}

AddressIndex::AddressIndex(std::unique_ptr<rocksdb::DB> database) : database_(std::move(database)) {}
AddressIndex::~AddressIndex() = default;

StorageResult<std::unique_ptr<AddressIndex>> AddressIndex::open(const storage::Path& directory) {
  auto database = TUVALO_TRY(open_database(directory));
  return std::unique_ptr<AddressIndex>(new AddressIndex(std::move(database)));
}

StorageResult<> AddressIndex::add_outputs(const protocol::ResultHeader& header,
                                          std::span<const crypto::StealthOutput> outputs) {
  rocksdb::WriteBatch batch;
  for (const crypto::StealthOutput& output : outputs) {
    TUVALO_TRY(
        check_status(batch.Put(append_height(make_address_key(header.epoch, output.address), header.height), {})));
  }
  TUVALO_TRY(check_status(batch.Put(progress_key, append_height({}, header.height))));
  return check_status(database_->Write({}, &batch));
}

StorageResult<protocol::Height> AddressIndex::read_last_height() const {
  return TUVALO_TRY(read_height(*database_, progress_key)).value_or(protocol::Height(0));
}

StorageResult<std::vector<protocol::Height>> AddressIndex::find_heights(Epoch epoch,
                                                                        const crypto::StealthAddress& address) const {
  return scan_heights(*database_, make_address_key(epoch, address), {}, SIZE_MAX);
}

}  // namespace tuvalo::observer
