#include "storage/update_record.hpp"

#include "storage/format.hpp"
#include "storage/padding.hpp"

namespace tuvalo::storage {

struct UpdateIndex {
  std::vector<crypto::AccountId> account_ids;
  std::vector<uint64_t> offsets;  // Of each update, then of the end of the last.
  uint64_t chunks_offset = 0;
  crypto::MerkleTree tree;

  // Its memory in updates, with the fixed part of an index.
  size_t get_weight() const { return account_ids.size() + 16; }
};

namespace {

using protocol::Height;

constexpr size_t chunk_size = 32 << 10;
constexpr size_t sealed_chunk_size = chunk_size + StorageKey::overhead_size;

struct DirectoryEntry {
  crypto::AccountId account_id{};
  crypto::Hash leaf{};
  uint32_t size = 0;
  TUVALO_FIELDS(account_id, leaf, size)
};

// Section 0 is the directory, and section i + 1 is chunk i.
std::string get_context(Height height, size_t section) { return fmt::format("updates/{}/{}", height, section); }

class UpdateReader {
 public:
  UpdateReader(const StorageKey& key, Height height, const HeightLog::Extent& extent, uint64_t chunks_offset = 0)
      : key_(key), height_(height), extent_(extent), chunks_offset_(chunks_offset) {}

  StorageResult<std::vector<DirectoryEntry>> read_directory() {
    FixedBytes<4> size_bytes{};
    TUVALO_TRY(extent_.file->read(extent_.offset, size_bytes));
    const auto size = std::bit_cast<uint32_t>(size_bytes);
    chunks_offset_ = size_bytes.size() + size;
    const Bytes plaintext = TUVALO_TRY(read_section(0, size_bytes.size(), size));
    return decode_stored<std::vector<DirectoryEntry>>(plaintext, get_context(height_, 0));
  }

  StorageResult<std::shared_ptr<const UpdateIndex>> read_index() {
    std::vector<crypto::AccountId> account_ids;
    std::vector<uint64_t> offsets{0};
    std::vector<crypto::Hash> leaves;
    const std::vector<DirectoryEntry> directory = TUVALO_TRY(read_directory());
    account_ids.reserve(directory.size());
    offsets.reserve(directory.size() + 1);
    leaves.reserve(directory.size());
    for (const DirectoryEntry& entry : directory) {
      account_ids.push_back(entry.account_id);
      offsets.push_back(offsets.back() + entry.size);
      leaves.push_back(entry.leaf);
    }
    return std::make_shared<const UpdateIndex>(
        UpdateIndex{std::move(account_ids), std::move(offsets), chunks_offset_, crypto::MerkleTree(std::move(leaves))});
  }

  // `offset` is into the concatenated updates. Requires `chunks_offset` or an earlier read_directory().
  StorageResult<Bytes> read_range(uint64_t offset, size_t size) {
    Bytes bytes;
    while (bytes.size() < size) {
      const uint64_t position = offset + bytes.size();
      if (const size_t index = position / chunk_size; index != chunk_index_) {
        chunk_ = TUVALO_TRY(read_section(index + 1, chunks_offset_ + index * sealed_chunk_size, sealed_chunk_size));
        chunk_index_ = index;
      }
      if (position % chunk_size >= chunk_.size()) {
        return make_storage_error(ErrorKind::damaged, "the updates of height {} are damaged: they end early", height_);
      }
      const ByteView available = ByteView(chunk_).subspan(position % chunk_size);
      Encoder(bytes).write_bytes(available.first(std::min(available.size(), size - bytes.size())));
    }
    return bytes;
  }

 private:
  StorageResult<Bytes> read_section(size_t section, uint64_t offset, uint64_t max_size) const {
    Bytes sealed(std::min(max_size, extent_.size - std::min<uint64_t>(offset, extent_.size)));
    TUVALO_TRY(extent_.file->read(extent_.offset + offset, sealed));
    return key_.open(get_context(height_, section), sealed);
  }

  const StorageKey& key_;
  Height height_;
  const HeightLog::Extent& extent_;
  uint64_t chunks_offset_;
  std::optional<size_t> chunk_index_;
  Bytes chunk_;
};

}  // namespace

Bytes seal_updates(const StorageKey& key, Height height, std::span<const StoredUpdate> updates) {
  std::vector<DirectoryEntry> directory;
  directory.reserve(updates.size());
  size_t update_bytes = 0;
  for (const StoredUpdate& update : updates) update_bytes += update.update.size();
  const size_t padded_size = updates.empty() ? 0 : get_padded_size(update_bytes, update_padding_bytes);
  Bytes plaintext;
  plaintext.reserve(padded_size);
  for (const StoredUpdate& update : updates) {
    directory.push_back({update.account_id, update.leaf, static_cast<uint32_t>(update.update.size())});
    Encoder(plaintext).write_bytes(update.update);
  }
  plaintext.resize(padded_size);
  Bytes record = encode(key.seal(get_context(height, 0), encode(directory)));
  record.reserve(record.size() + (plaintext.size() / chunk_size + 1) * sealed_chunk_size);
  for (size_t offset = 0; offset < plaintext.size(); offset += chunk_size) {
    const ByteView chunk = ByteView(plaintext).subspan(offset, std::min(chunk_size, plaintext.size() - offset));
    Encoder(record).write_bytes(key.seal(get_context(height, offset / chunk_size + 1), chunk));
  }
  return record;
}

StorageResult<std::vector<StoredUpdate>> read_updates(const StorageKey& key, Height height,
                                                      const HeightLog::Extent& extent) {
  UpdateReader reader(key, height, extent);
  const std::vector<DirectoryEntry> directory = TUVALO_TRY(reader.read_directory());
  std::vector<StoredUpdate> updates;
  uint64_t offset = 0;
  for (const DirectoryEntry& entry : directory) {
    Bytes update = TUVALO_TRY(reader.read_range(offset, entry.size));
    updates.push_back({entry.account_id, entry.leaf, std::move(update)});
    offset += entry.size;
  }
  return updates;
}

StorageResult<std::optional<StoredUpdateWithPath>> UpdateIndexCache::read_update(const StorageKey& key, Height height,
                                                                                 const HeightLog::Extent& extent,
                                                                                 const crypto::AccountId& account_id) {
  IndexPtr index = find_index({extent.checksum, height});
  if (!index) {
    index = TUVALO_TRY(UpdateReader(key, height, extent).read_index());
    add_index({extent.checksum, height}, index);
  }
  const size_t position = std::ranges::find(index->account_ids, account_id) - index->account_ids.begin();
  if (position == index->account_ids.size()) return std::nullopt;
  UpdateReader reader(key, height, extent, index->chunks_offset);
  const uint64_t offset = index->offsets[position];
  Bytes update = TUVALO_TRY(reader.read_range(offset, index->offsets[position + 1] - offset));
  return StoredUpdateWithPath{std::move(update), index->tree.get_path(position)};
}

UpdateIndexCache::IndexPtr UpdateIndexCache::find_index(const Key& key) {
  const std::lock_guard lock(mutex_);
  const auto found = indexes_.find(key);
  return found != indexes_.end() ? found->second : nullptr;
}

// It evicts at random. Searches pass over the same heights in turn, and would always miss in a full LRU cache.
void UpdateIndexCache::add_index(const Key& key, const IndexPtr& index) {
  const std::lock_guard lock(mutex_);
  while (!indexes_.empty() && total_weight_ + index->get_weight() > max_update_count) {
    const auto next = indexes_.upper_bound(key);
    total_weight_ -= indexes_.extract(next != indexes_.end() ? next : indexes_.begin()).mapped()->get_weight();
  }
  if (indexes_.try_emplace(key, index).second) total_weight_ += index->get_weight();
}

}  // namespace tuvalo::storage
