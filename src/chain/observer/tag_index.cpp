// Keys, with big-endian integers:
//   't' epoch 4, tag prefix 5, height 6, index 4    no value
//   'm' height 6                                     no value
//   'b'                                              the backfill height
//   'c' epoch 4                                      the epoch's output count
//   'e'                                              the accumulator over the heights added below the checkpoint
//   'p'                                              the progress
// In the address index:
//   'a' epoch 4, address prefix 5, height 6         no value
//   'p'                                              the last height
// IndexDatabase uses 's' and 'v'. The epoch comes first, so that compaction never rewrites an ended epoch.
#include "observer/tag_index.hpp"

#include "api/market_directory.hpp"
#include "observer/index_database.hpp"
#include "storage/format.hpp"

namespace tuvalo::observer {
namespace {

using protocol::Epoch;

constexpr size_t prefix_size = api::TagPrefix::max_bit_count / 8;
constexpr size_t height_size = 6;
constexpr size_t position_offset = 1 + sizeof(uint32_t) + prefix_size;
constexpr const char* progress_key = "p";
constexpr const char* backfill_key = "b";
constexpr const char* early_history_key = "e";
constexpr const char* market_key_prefix = "m";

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

StorageResult<std::optional<protocol::Height>> read_height(const IndexDatabase& database, const char* key) {
  const std::optional<std::string> value = TUVALO_TRY(database.read_value(key));
  if (!value) return std::nullopt;
  return protocol::Height(parse_big_endian(*value));
}

StorageResult<std::vector<protocol::Height>> scan_heights(const IndexDatabase& database, const std::string& key_prefix,
                                                          protocol::Height first, size_t max_count) {
  const auto iterator = database.create_iterator();
  std::vector<protocol::Height> heights;
  for (iterator->Seek(append_height(key_prefix, first));
       iterator->Valid() && iterator->key().starts_with(key_prefix) && heights.size() < max_count; iterator->Next()) {
    heights.emplace_back(parse_big_endian(iterator->key().ToStringView().substr(key_prefix.size())));
  }
  TUVALO_TRY(database.check_status(iterator->status()));
  return heights;
}

}  // namespace

TagIndex::TagIndex(std::unique_ptr<IndexDatabase> database) : database_(std::move(database)) {}
TagIndex::~TagIndex() = default;

StorageResult<std::unique_ptr<TagIndex>> TagIndex::open(const storage::Path& directory) {
  auto database = TUVALO_TRY(IndexDatabase::open(directory));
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
    TUVALO_TRY(database_->check_status(batch.Put(key, {})));
  }
  return database_->write_batch(batch);
}

StorageResult<std::vector<OutputPosition>> TagIndex::find_outputs(std::span<const api::EpochBucket> buckets,
                                                                  size_t max_count) const {
  const auto iterator = database_->create_iterator(false);  // tags are never looked up twice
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
    TUVALO_TRY(database_->check_status(iterator->status()));
  }
  return positions;
}

StorageResult<> TagIndex::add_market_height(const api::PublishedResult& result) {
  if (!api::changes_markets(result.public_result)) return {};
  return database_->put_value(append_height(market_key_prefix, result.block->height), {});
}

StorageResult<std::vector<protocol::Height>> TagIndex::find_market_heights(protocol::Height after,
                                                                           size_t max_count) const {
  return scan_heights(*database_, market_key_prefix, after + 1, max_count);
}

StorageResult<std::optional<protocol::Height>> TagIndex::read_backfill_height() const {
  return read_height(*database_, backfill_key);
}

StorageResult<> TagIndex::write_backfill_height(protocol::Height height) {
  return database_->put_value(backfill_key, append_height({}, height));
}

StorageResult<> TagIndex::commit(ByteView progress, const OutputCounts& changed_counts,
                                 const crypto::MerkleAccumulator& early_history) {
  rocksdb::WriteBatch batch;
  TUVALO_TRY(database_->check_status(batch.Put(early_history_key, to_text(encode(early_history)))));
  TUVALO_TRY(database_->check_status(batch.Put(progress_key, to_text(progress))));
  for (const auto& [epoch, count] : changed_counts) {
    std::string value;
    append_big_endian(value, count, sizeof count);
    TUVALO_TRY(database_->check_status(batch.Put(make_epoch_key('c', epoch), value)));
  }
  return database_->write_batch(batch, true);
}

StorageResult<crypto::MerkleAccumulator> TagIndex::read_early_history() const {
  const std::optional<std::string> value = TUVALO_TRY(database_->read_value(early_history_key));
  if (!value) return crypto::MerkleAccumulator();
  return storage::decode_stored<crypto::MerkleAccumulator>(to_bytes(*value), "the tag index");
}

StorageResult<Bytes> TagIndex::read_progress() const {
  const std::string value = TUVALO_TRY(database_->read_value(progress_key)).value_or("");
  return Bytes(value.begin(), value.end());
}

StorageResult<OutputCounts> TagIndex::read_output_counts() const {
  const auto iterator = database_->create_iterator();
  OutputCounts counts;
  for (iterator->Seek("c"); iterator->Valid() && iterator->key().starts_with("c"); iterator->Next()) {
    const Epoch epoch(parse_big_endian(iterator->key().ToStringView().substr(1)));
    counts[epoch] = parse_big_endian(iterator->value().ToStringView());
  }
  TUVALO_TRY(database_->check_status(iterator->status()));
  return counts;
}

StorageResult<bool> TagIndex::has_all_outputs(protocol::Height last_height, const OutputCounts& counts) const {
  if (database_->is_known_complete()) return true;
  uint64_t missing_count = 0;
  for (const auto& [epoch, count] : counts) missing_count += count;
  const auto iterator = database_->create_iterator(false);
  for (iterator->Seek("t"); iterator->Valid() && iterator->key().starts_with("t"); iterator->Next())
    missing_count -=
        parse_big_endian(iterator->key().ToStringView().substr(position_offset, height_size)) <= last_height.value;
  TUVALO_TRY(database_->check_status(iterator->status()));
  return missing_count == 0;
}

StorageResult<> TagIndex::erase_all() { return database_->erase_all(); }

bool TagIndex::has_all_files() const { return database_->has_all_files(); }

bool AddressIndex::has_all_files() const { return database_->has_all_files(); }

AddressIndex::AddressIndex(std::unique_ptr<IndexDatabase> database) : database_(std::move(database)) {}
AddressIndex::~AddressIndex() = default;

StorageResult<std::unique_ptr<AddressIndex>> AddressIndex::open(const storage::Path& directory) {
  auto database = TUVALO_TRY(IndexDatabase::open(directory));
  // Adding every height again fills any gap.
  if (!database->is_known_complete()) TUVALO_TRY(database->put_value(progress_key, append_height({}, {})));
  return std::unique_ptr<AddressIndex>(new AddressIndex(std::move(database)));
}

StorageResult<> AddressIndex::add_outputs(const protocol::ResultHeader& header,
                                          std::span<const crypto::StealthOutput> outputs) {
  rocksdb::WriteBatch batch;
  for (const crypto::StealthOutput& output : outputs) {
    TUVALO_TRY(database_->check_status(
        batch.Put(append_height(make_address_key(header.epoch, output.address), header.height), {})));
  }
  TUVALO_TRY(database_->check_status(batch.Put(progress_key, append_height({}, header.height))));
  return database_->write_batch(batch);
}

StorageResult<> AddressIndex::rewind() {
  rocksdb::WriteBatch batch;
  TUVALO_TRY(database_->check_status(batch.Put(progress_key, append_height({}, {}))));
  return database_->write_batch(batch, true);
}

StorageResult<protocol::Height> AddressIndex::read_last_height() const {
  return TUVALO_TRY(read_height(*database_, progress_key)).value_or(protocol::Height(0));
}

StorageResult<std::vector<protocol::Height>> AddressIndex::find_heights(Epoch epoch,
                                                                        const crypto::StealthAddress& address) const {
  return scan_heights(*database_, make_address_key(epoch, address), {}, SIZE_MAX);
}

}  // namespace tuvalo::observer
