// One directory holds the files HEIGHT-INDEX.chunk and HEIGHT-manifest. A snapshot is complete if its manifest exists.
#include "storage/snapshot_store.hpp"

#include <map>
#include <mutex>
#include <ranges>
#include <set>

#include "storage/format.hpp"

namespace tuvalo::storage {
namespace {

using protocol::Height;

constexpr size_t max_complete_count = 2;
constexpr size_t max_partial_count = 2;
constexpr size_t max_retained_count = 2;
constexpr uint64_t retention_commit_count = 6;

struct Snapshot {
  std::set<uint32_t> chunk_indexes;
  bool is_complete = false;
  uint64_t last_write_number = 0;
  uint64_t retention_end = 0;  // a value of State::commit_count
  bool is_superseded = false;
};

std::string get_manifest_name(Height height) { return format_numbered_name(height.value, "-manifest"); }

std::string get_chunk_name(Height height, uint32_t index) {
  return format_numbered_name(height.value, "-") + format_numbered_name(index, ".chunk");
}

}  // namespace

struct SnapshotStore::State {
  FileSystem& file_system;
  const Path directory;
  const StorageKey key;

  std::mutex write_mutex;  // held for the whole of each change
  uint64_t write_count = 0;
  std::mutex map_mutex;  // held to change `snapshots`, and to read it without write_mutex
  std::map<Height, Snapshot> snapshots;
  uint64_t commit_count = 0;

  StorageResult<> load_file(std::string_view name) {
    const size_t separator = name.find('-');
    const std::optional<uint64_t> number = parse_numbered_name(name.substr(0, separator), "");
    if (!number || separator == std::string_view::npos) return {};
    const Height height(*number);
    if (name == get_manifest_name(height)) {
      snapshots[height].is_complete = true;
    } else if (const auto index = parse_numbered_name(name.substr(separator + 1), ".chunk")) {
      snapshots[height].chunk_indexes.insert(*index);
    } else if (name.ends_with(".tmp")) {
      return file_system.remove_file(directory / name);
    }
    return {};
  }

  StorageResult<> write_sealed(FrameType type, const std::string& name, ByteView plaintext) {
    return file_system.replace_file(directory / name, make_frame(type, key.seal(name, plaintext)));
  }

  StorageResult<Bytes> read_sealed(FrameType type, const std::string& name) {
    const Bytes frame = TUVALO_TRY(file_system.read_file(directory / name));
    return key.open(name, TUVALO_TRY(open_frame(type, frame, directory / name)));
  }

  StorageResult<> remove_snapshot(Height height) {
    std::unique_lock lock(map_mutex);
    const auto removed = snapshots.extract(height);
    lock.unlock();
    if (removed.empty()) return {};
    // The manifest goes first, so that an interruption leaves a partial snapshot.
    TUVALO_TRY(file_system.remove_file(directory / get_manifest_name(height)));
    TUVALO_TRY(file_system.sync_directory(directory));
    for (const uint32_t index : removed.mapped().chunk_indexes) {
      TUVALO_TRY(file_system.remove_file(directory / get_chunk_name(height, index)));
    }
    return file_system.sync_directory(directory);
  }

  // Takes the retained snapshots out of `heights`, which descend. The oldest have precedence.
  void exclude_retained(std::vector<Height>& heights) {
    const std::lock_guard lock(map_mutex);
    size_t retained_count = 0;
    for (size_t index = heights.size(); index-- > 0 && retained_count < max_retained_count;) {
      Snapshot& snapshot = snapshots.at(heights[index]);
      if (snapshot.retention_end <= commit_count) continue;
      snapshot.is_superseded = true;
      ++retained_count;
      heights.erase(heights.begin() + static_cast<ptrdiff_t>(index));
    }
  }

  StorageResult<> remove_superseded() {
    std::vector<Height> superseded;
    std::vector<std::pair<uint64_t, Height>> partial;
    size_t complete_count = 0;
    for (const auto& [height, snapshot] : std::views::reverse(snapshots)) {
      if (complete_count == max_complete_count || snapshot.is_superseded) {
        superseded.push_back(height);
      } else if (snapshot.is_complete) {
        ++complete_count;
      } else {
        partial.emplace_back(snapshot.last_write_number, height);
      }
    }
    exclude_retained(superseded);
    std::ranges::sort(partial, std::greater());
    for (size_t rank = max_partial_count; rank < partial.size(); ++rank) superseded.push_back(partial[rank].second);
    for (const Height height : superseded) TUVALO_TRY(remove_snapshot(height));
    return {};
  }
};

SnapshotStore::SnapshotStore(std::unique_ptr<State> state) : state_(std::move(state)) {}
SnapshotStore::~SnapshotStore() = default;

StorageResult<std::unique_ptr<SnapshotStore>> SnapshotStore::open(FileSystem& file_system, const Path& directory,
                                                                  const StorageKey& key) {
  TUVALO_TRY(file_system.create_directory(directory));
  std::unique_ptr<State> state(new State{file_system, directory, key});
  const std::vector<std::string> names = TUVALO_TRY(file_system.list_directory(directory));
  for (const std::string& name : names) TUVALO_TRY(state->load_file(name));
  TUVALO_TRY(state->remove_superseded());
  return std::unique_ptr<SnapshotStore>(new SnapshotStore(std::move(state)));
}

StorageResult<> SnapshotStore::put_chunk(Height height, uint32_t index, ByteView chunk) {
  const std::lock_guard write_lock(state_->write_mutex);
  TUVALO_TRY(state_->write_sealed(FrameType::snapshot_chunk, get_chunk_name(height, index), chunk));
  {
    const std::lock_guard lock(state_->map_mutex);
    Snapshot& snapshot = state_->snapshots[height];
    snapshot.chunk_indexes.insert(index);
    snapshot.is_superseded = false;
    snapshot.last_write_number = ++state_->write_count;
  }
  return state_->remove_superseded();
}

StorageResult<> SnapshotStore::commit(Height height, uint32_t chunk_count, ByteView manifest) {
  const std::lock_guard write_lock(state_->write_mutex);
  const std::vector<uint32_t> indexes = get_chunk_indexes(height);
  if (chunk_count > 0 && (indexes.size() < chunk_count || indexes[chunk_count - 1] != chunk_count - 1)) {
    return make_storage_error(ErrorKind::missing, "the snapshot at height {} lacks some of its {} chunks", height,
                              chunk_count);
  }
  TUVALO_TRY(state_->write_sealed(FrameType::snapshot_manifest, get_manifest_name(height), manifest));
  {
    const std::lock_guard lock(state_->map_mutex);
    state_->snapshots[height].is_complete = true;
    state_->snapshots[height].is_superseded = false;
    ++state_->commit_count;
  }
  return state_->remove_superseded();
}

StorageResult<> SnapshotStore::remove_snapshot(Height height) {
  const std::lock_guard write_lock(state_->write_mutex);
  return state_->remove_snapshot(height);
}

void SnapshotStore::extend_retention(Height height) {
  const std::lock_guard lock(state_->map_mutex);
  if (const auto found = state_->snapshots.find(height); found != state_->snapshots.end() && found->second.is_complete)
    found->second.retention_end = state_->commit_count + retention_commit_count;
}

std::vector<Height> SnapshotStore::get_complete_heights() const {
  const std::lock_guard lock(state_->map_mutex);
  std::vector<Height> heights;
  for (const auto& [height, snapshot] : std::views::reverse(state_->snapshots)) {
    if (snapshot.is_complete && !snapshot.is_superseded) heights.push_back(height);
  }
  return heights;
}

std::vector<uint32_t> SnapshotStore::get_chunk_indexes(Height height) const {
  const std::lock_guard lock(state_->map_mutex);
  const auto found = state_->snapshots.find(height);
  if (found == state_->snapshots.end()) return {};
  return {found->second.chunk_indexes.begin(), found->second.chunk_indexes.end()};
}

StorageResult<Bytes> SnapshotStore::get_manifest(Height height) const {
  return state_->read_sealed(FrameType::snapshot_manifest, get_manifest_name(height));
}

StorageResult<Bytes> SnapshotStore::get_chunk(Height height, uint32_t index) const {
  return state_->read_sealed(FrameType::snapshot_chunk, get_chunk_name(height, index));
}

}  // namespace tuvalo::storage
