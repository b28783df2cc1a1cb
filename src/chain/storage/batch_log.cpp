// Each segment starts with a checkpoint that lists the pending records of earlier segments, so recovery reads those
// records and the last segment only. Every start opens a new segment, so no position is ever written twice.
#include "storage/batch_log.hpp"

#include <spdlog/spdlog.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <mutex>
#include <ranges>
#include <set>

#include "storage/format.hpp"
#include "storage/log_segment.hpp"

namespace tuvalo::storage {
namespace {

using protocol::Hash;
using protocol::Height;

// Write-back starts after this much, which leaves little for sync() to wait for. See journal/decisions/batch-log.md.
constexpr uint64_t writeback_bytes = 256 << 10;
constexpr uint64_t page_size = 4096;
constexpr uint32_t max_segment_bytes = 1 << 30;
constexpr std::string_view unsynced_suffix = ".unsynced";

struct Checkpoint {
  std::vector<LogLocation> pending;
  std::map<uint64_t, Height> last_heights;
  TUVALO_FIELDS(pending, last_heights)
};

// What decides when a record stops being pending.
struct BatchPosition {
  protocol::ValidatorIndex lane = 0;
  uint64_t sequence = 0;
};
using BlockPosition = std::pair<protocol::Epoch, protocol::Round>;
using Position = std::variant<BatchPosition, BlockPosition>;

bool is_released(const Position& position, const protocol::Block& finalized) {
  if (const auto* batch = std::get_if<BatchPosition>(&position)) {
    return batch->sequence <= protocol::get_lane_tip(finalized.payload.lane_tips, batch->lane).sequence;
  }
  return std::get<BlockPosition>(position) <= BlockPosition(finalized.epoch, finalized.round);
}

struct PendingRecord {
  RecordType type;
  Position position;
  LogLocation location;
};
using PendingRecords = boost::unordered_flat_map<Hash, PendingRecord, FixedBytesHash>;

struct RecordDescription {
  RecordType type;
  Hash hash;
  Position position;
};

RecordDescription describe_record(const protocol::Batch& batch) {
  return {RecordType::batch, batch.header.hash, BatchPosition{batch.header.lane, batch.header.sequence}};
}

RecordDescription describe_record(const protocol::Hashed<protocol::Block>& block) {
  return {RecordType::block, block.hash, BlockPosition(block.epoch, block.round)};
}

// A batch and its witnesses are separate records, so the latter are indexed by the complement of its digest.
Hash make_witness_key(Hash digest) {
  for (uint8_t& byte : digest) byte = ~byte;
  return digest;
}

RecordDescription describe_record(const WitnessRecord& record) {
  const auto& [lane, sequence, digest] = record.batch;
  return {RecordType::witnesses, make_witness_key(digest), BatchPosition{lane, sequence}};
}

}  // namespace

struct BatchLog::State {
  FileSystem& file_system;
  const BatchLogOptions options;

  // Lock order: sync_mutex, append_mutex, index_mutex.
  std::mutex sync_mutex;
  StorageResult<> sync_result;

  std::mutex append_mutex;
  FilePtr file;
  FilePtr previous_file;
  uint64_t segment = 0;
  uint64_t write_offset = 0;
  uint64_t writeback_offset = 0;
  Bytes buffer;  // empty between appends
  PendingRecords buffered_records;
  std::map<uint64_t, FilePtr> dirty_files;  // by segment
  bool is_directory_dirty = false;

  std::mutex index_mutex;
  PendingRecords pending;
  std::map<uint64_t, uint64_t> segment_sizes;
  uint64_t total_bytes = 0;
  uint64_t written_bytes = 0;
  uint64_t appended_bytes = 0;  // since the last prune()
  // The highest height with a record in each segment. A segment that is not listed is needed by no height.
  std::map<uint64_t, Height> last_heights;

  // Adds a record to `buffer`. `write_payload` receives an Encoder.
  LogLocation buffer_record(RecordType type, const auto& write_payload) {
    const size_t begin = buffer.size();
    buffer.resize(begin + record_header_size);
    write_payload(Encoder(buffer));
    const LogLocation location{segment, static_cast<uint32_t>(write_offset + begin),
                               static_cast<uint32_t>(buffer.size() - begin)};
    write_record_header(MutableByteView(buffer).subspan(begin), type, location);
    return location;
  }

  // The buffered records become pending only once they can be read. They are discarded if the write fails.
  StorageResult<> write_buffer() {
    if (buffer.empty()) return {};
    StorageResult<> written = file->write(write_offset, buffer);
    const size_t size = buffer.size();
    buffer.clear();
    const PendingRecords records = std::exchange(buffered_records, {});
    TUVALO_TRY(written);
    write_offset += size;
    dirty_files.try_emplace(segment, file);
    if (write_offset - writeback_offset >= writeback_bytes) {
      const uint64_t end = write_offset - write_offset % page_size;
      file->start_writeback(writeback_offset, end - writeback_offset);
      // The cache stays at one segment. Memory that a hypervisor must first map costs five times as much to fill.
      if (previous_file) previous_file->drop_cache(end);
      writeback_offset = end;
    }
    const std::lock_guard lock(index_mutex);
    pending.insert(records.begin(), records.end());
    segment_sizes[segment] += size;
    total_bytes += size;
    written_bytes += size;
    appended_bytes += size;
    return {};
  }

  StorageResult<> start_segment() {
    Checkpoint checkpoint;
    {
      const std::lock_guard lock(index_mutex);
      for (const auto& [hash, record] : pending) checkpoint.pending.push_back(record.location);
      checkpoint.last_heights = last_heights;
    }
    std::ranges::sort(checkpoint.pending);
    previous_file = file;
    file = TUVALO_TRY(file_system.open_file(get_segment_path(options.directory, segment + 1), OpenMode::create));
    ++segment;
    write_offset = writeback_offset = 0;
    is_directory_dirty = true;
    buffer_record(RecordType::checkpoint, [&](Encoder encoder) {
      encoder.write_bytes(make_frame(FrameType::log_checkpoint, encode(checkpoint)));
    });
    return write_buffer();
  }

  std::optional<LogLocation> find_pending(const Hash& hash, RecordType type) {
    const std::lock_guard lock(index_mutex);
    const auto found = pending.find(hash);
    return found != pending.end() && found->second.type == type ? std::optional(found->second.location) : std::nullopt;
  }

  // Requires append_mutex.
  StorageResult<LogLocation> find_or_buffer(const auto& value) {
    const auto [type, hash, position] = describe_record(value);
    if (const auto location = find_pending(hash, type)) return *location;
    if (const auto found = buffered_records.find(hash); found != buffered_records.end()) return found->second.location;
    if (buffer.size() >= writeback_bytes || write_offset + buffer.size() >= options.segment_bytes) {
      TUVALO_TRY(write_buffer());
    }
    if (write_offset >= options.segment_bytes) TUVALO_TRY(start_segment());
    const LogLocation location = buffer_record(type, [&](Encoder encoder) { encoder.write(value); });
    buffered_records.emplace(hash, PendingRecord{type, position, location});
    return location;
  }

  // `values` holds pointers to records of one type. Those that are all pending do not wait for another append.
  StorageResult<std::vector<LogLocation>> append(const auto& values) {
    std::vector<LogLocation> locations;
    locations.reserve(values.size());
    for (const auto& value : values) {
      const RecordDescription record = describe_record(*value);
      const std::optional<LogLocation> location = find_pending(record.hash, record.type);
      if (!location) break;
      locations.push_back(*location);
    }
    if (locations.size() == values.size()) return locations;
    const std::lock_guard lock(append_mutex);
    while (locations.size() < values.size()) locations.push_back(TUVALO_TRY(find_or_buffer(*values[locations.size()])));
    TUVALO_TRY(write_buffer());
    return locations;
  }

  // After a failure the kernel still serves the unwritten pages but never writes them, so a marker tells the next start
  // to copy the segment. The marker needs no sync, because it matters only for as long as the page cache lasts.
  StorageResult<> sync_segment(uint64_t number, File& segment_file) const {
    StorageResult<> synced = segment_file.sync();
    if (!synced) std::ignore = file_system.open_file(get_marker_path(number), OpenMode::create);
    return synced;
  }

  Path get_marker_path(uint64_t number) const {
    return options.directory / format_numbered_name(number, unsynced_suffix);
  }

  // Requires append_mutex. The lost records stop being pending, so that their next append writes them again.
  StorageResult<> replace_lost_segment() {
    spdlog::warn("{} was removed, replaced or truncated; starting a new segment",
                 get_segment_path(options.directory, segment).string());
    {
      const std::lock_guard lock(index_mutex);
      boost::unordered::erase_if(pending, [&](const auto& entry) { return entry.second.location.segment == segment; });
    }
    TUVALO_TRY(file_system.create_directory(options.directory));
    return start_segment();
  }

  StorageResult<> sync() {
    std::unique_lock lock(append_mutex);
    if (!file->is_intact(write_offset)) TUVALO_TRY(replace_lost_segment());
    const auto files = std::exchange(dirty_files, {});
    const bool must_sync_directory = std::exchange(is_directory_dirty, false);
    lock.unlock();
    for (const auto& [number, dirty_file] : files) TUVALO_TRY(sync_segment(number, *dirty_file));
    if (must_sync_directory) TUVALO_TRY(file_system.sync_directory(options.directory));
    return {};
  }

  StorageResult<LogRecord> read_record(const LogLocation& location) const {
    const Path path = get_segment_path(options.directory, location.segment);
    const FilePtr segment_file = TUVALO_TRY(file_system.open_file(path, OpenMode::existing));
    return read_log_record(*segment_file, location.segment, location.offset);
  }

  StorageResult<Bytes> read_payload(RecordType type, const LogLocation& location) const {
    LogRecord record = TUVALO_TRY(read_record(location));
    if (record.type != type || record.location != location) {
      return make_storage_error(ErrorKind::damaged, "batch log segment {} has another record at offset {}",
                                location.segment, location.offset);
    }
    return std::move(record.payload);
  }

  void mark_needed(uint64_t record_segment, Height height) {
    last_heights[record_segment] = std::max(last_heights[record_segment], height);
  }

  class Recovery;
};

class BatchLog::State::Recovery {
 public:
  Recovery(State& state, const protocol::Block& finalized) : state_(state), finalized_(finalized) {}

  StorageResult<RecoveredLog> recover_records() {
    TUVALO_TRY(rewrite_unsynced_segments());
    const std::vector<uint64_t> segments =
        TUVALO_TRY(list_numbered_files(state_.file_system, state_.options.directory, segment_suffix));
    for (const uint64_t segment : segments) {
      state_.segment = segment;
      StorageResult<FilePtr> file = open_segment(segment);
      if (has_error(file, ErrorKind::damaged)) {
        ++recovered_.lost_record_count;
        continue;
      }
      const uint64_t size = TUVALO_TRY(TUVALO_TRY(std::move(file))->get_size());
      state_.total_bytes += state_.segment_sizes[segment] = size;
    }
    for (const uint64_t segment : std::views::reverse(segments)) {
      if (!state_.segment_sizes.contains(segment)) continue;
      const std::optional<Checkpoint> checkpoint = TUVALO_TRY(scan_segment(segment));
      if (!checkpoint) continue;
      for (const auto& [needed_segment, height] : checkpoint->last_heights) state_.mark_needed(needed_segment, height);
      for (const LogLocation& location : checkpoint->pending) TUVALO_TRY(add_record(state_.read_record(location)));
      break;
    }
    // A killed process may have left records in the page cache only.
    for (const uint64_t segment : used_segments_)
      TUVALO_TRY(state_.sync_segment(segment, *TUVALO_TRY(open_segment(segment))));
    std::ranges::sort(recovered_.blocks, {}, [](const protocol::BlockPtr& block) {
      return std::tie(block->epoch, block->round, block->hash);
    });
    return std::move(recovered_);
  }

 private:
  StorageResult<> rewrite_unsynced_segments() const {
    FileSystem& files = state_.file_system;
    const std::vector<uint64_t> segments =
        TUVALO_TRY(list_numbered_files(files, state_.options.directory, unsynced_suffix));
    for (const uint64_t segment : segments) {
      const Path path = get_segment_path(state_.options.directory, segment);
      const StorageResult<Bytes> contents = files.read_file(path);
      if (has_error(contents, ErrorKind::fatal)) return tl::unexpected(contents.error());
      if (contents) TUVALO_TRY(files.replace_file(path, *contents));
      TUVALO_TRY(files.remove_file(state_.get_marker_path(segment)));
    }
    return {};
  }

  StorageResult<FilePtr> open_segment(uint64_t segment) const {
    return state_.file_system.open_file(get_segment_path(state_.options.directory, segment), OpenMode::existing);
  }

  // Adds the segment's records, and returns its checkpoint if that is intact.
  StorageResult<std::optional<Checkpoint>> scan_segment(uint64_t segment) {
    const Path path = get_segment_path(state_.options.directory, segment);
    const FilePtr file = TUVALO_TRY(open_segment(segment));
    std::optional<Checkpoint> checkpoint;
    for (uint64_t offset = 0; offset < state_.segment_sizes.at(segment);) {
      StorageResult<LogRecord> record = read_log_record(*file, segment, offset);
      if (record && record->type == RecordType::checkpoint) {
        const ByteView payload = TUVALO_TRY(open_frame(FrameType::log_checkpoint, record->payload, path));
        checkpoint = TUVALO_TRY(decode_stored<Checkpoint>(payload, path));
      } else {
        TUVALO_TRY(add_record(record));
      }
      StorageResult<uint32_t> size = record ? record->location.size : read_record_size(*file, segment, offset);
      if (has_error(size, ErrorKind::damaged)) {
        // The records after a damaged header cannot be found, but finalized heights may name them.
        state_.mark_needed(segment, finalized_.height);
        break;
      }
      offset += TUVALO_TRY(size);
    }
    return checkpoint;
  }

  StorageResult<> add_record(const StorageResult<LogRecord>& record) {
    if (has_error(record, ErrorKind::fatal)) return tl::unexpected(record.error());
    if (record && record->type == RecordType::batch) {
      const protocol::Hashed header(Decoder(record->payload).read<protocol::BatchHeader>());
      add_pending(record->location, {RecordType::batch, header.hash, BatchPosition{header.lane, header.sequence}});
    } else if (record && record->type == RecordType::witnesses) {
      add_pending(record->location, describe_record(WitnessRecord{Decoder(record->payload).read<protocol::LaneTip>()}));
    } else if (record && record->type == RecordType::block) {
      const Result<protocol::BlockPtr> block = decode<protocol::BlockPtr>(record->payload);
      if (!block) {
        ++recovered_.lost_record_count;
      } else if (add_pending(record->location, describe_record(**block))) {
        recovered_.blocks.push_back(*block);
      }
    } else if (!has_error(record, ErrorKind::missing)) {
      ++recovered_.lost_record_count;
    }
    return {};
  }

  // Returns false for a record that is released or already pending.
  bool add_pending(const LogLocation& location, const RecordDescription& record) {
    const auto& [type, hash, position] = record;
    if (is_released(position, finalized_)) {
      state_.mark_needed(location.segment, finalized_.height);
      return false;
    }
    used_segments_.insert(location.segment);
    return state_.pending.emplace(hash, PendingRecord{type, position, location}).second;
  }

  State& state_;
  const protocol::Block& finalized_;
  RecoveredLog recovered_;
  std::set<uint64_t> used_segments_;
};

BatchLog::BatchLog(std::unique_ptr<State> state) : state_(std::move(state)) {}
BatchLog::~BatchLog() = default;

StorageResult<RecoveredLog> BatchLog::open(FileSystem& file_system, const BatchLogOptions& options,
                                           const protocol::Block& finalized) {
  BatchLogOptions limited = options;
  limited.segment_bytes = std::min<uint64_t>({options.segment_bytes, options.max_bytes / 8, max_segment_bytes});
  TUVALO_TRY(file_system.create_directory(options.directory));
  std::unique_ptr<State> state(new State{file_system, std::move(limited)});
  RecoveredLog recovered = TUVALO_TRY(State::Recovery(*state, finalized).recover_records());
  TUVALO_TRY(state->start_segment());
  TUVALO_TRY(state->sync());
  recovered.log.reset(new BatchLog(std::move(state)));
  return recovered;
}

StorageResult<std::vector<LogLocation>> BatchLog::append_batches(std::span<const protocol::BatchPtr> batches) {
  return state_->append(batches);
}

StorageResult<> BatchLog::append_witnesses(std::span<const WitnessRecord> records) {
  TUVALO_TRY(state_->append(records | std::views::transform([](const WitnessRecord& record) { return &record; })));
  return {};
}

StorageResult<> BatchLog::append_block(const protocol::Hashed<protocol::Block>& block) {
  TUVALO_TRY(state_->append(std::array{&block}));
  return {};
}

StorageResult<> BatchLog::sync() {
  const std::lock_guard lock(state_->sync_mutex);
  if (state_->sync_result) state_->sync_result = state_->sync();
  return state_->sync_result;
}

std::optional<LogLocation> BatchLog::find_pending_batch(const Hash& digest) const {
  return state_->find_pending(digest, RecordType::batch);
}

StorageResult<Bytes> BatchLog::read_encoded_batch(const LogLocation& location) const {
  return state_->read_payload(RecordType::batch, location);
}

std::optional<LogLocation> BatchLog::find_pending_witnesses(const Hash& digest) const {
  return state_->find_pending(make_witness_key(digest), RecordType::witnesses);
}

StorageResult<protocol::WitnessesPtr> BatchLog::read_witnesses(const LogLocation& location) const {
  return TUVALO_TRY(read_witness_record(location)).witnesses;
}

StorageResult<WitnessRecord> BatchLog::read_witness_record(const LogLocation& location) const {
  const Bytes encoded = TUVALO_TRY(state_->read_payload(RecordType::witnesses, location));
  return decode_stored<WitnessRecord>(encoded, get_segment_path(state_->options.directory, location.segment));
}

StorageResult<protocol::BatchPtr> BatchLog::read_batch(const LogLocation& location) const {
  const Bytes encoded = TUVALO_TRY(read_encoded_batch(location));
  return decode_stored<protocol::BatchPtr>(encoded, get_segment_path(state_->options.directory, location.segment));
}

void BatchLog::release(const protocol::Block& finalized) {
  const std::lock_guard lock(state_->index_mutex);
  boost::unordered::erase_if(state_->pending, [&](const auto& entry) {
    if (!is_released(entry.second.position, finalized)) return false;
    state_->mark_needed(entry.second.location.segment, finalized.height);
    return true;
  });
}

StorageResult<> BatchLog::prune(Height max_pruned_height) {
  std::vector<uint64_t> removed_segments;
  {
    const std::lock_guard lock(state_->index_mutex);
    std::erase_if(state_->last_heights, [&](const auto& entry) { return entry.second <= max_pruned_height; });
    // Leaves room for what is appended until the next call, even if the rate doubles.
    const uint64_t max_bytes = state_->options.max_bytes;
    const uint64_t reserve_bytes = std::max(max_bytes / 16, 2 * std::exchange(state_->appended_bytes, 0));
    const uint64_t target_bytes = max_bytes - std::min(reserve_bytes, max_bytes / 2);
    if (state_->total_bytes <= target_bytes) return {};
    std::set<uint64_t> pending_segments;
    for (const auto& [hash, record] : state_->pending) pending_segments.insert(record.location.segment);
    // The last segment's checkpoint may not be durable yet, so the one before it stays too.
    auto& sizes = state_->segment_sizes;
    const auto first_kept = std::prev(sizes.end(), std::min<size_t>(2, sizes.size()));
    for (auto entry = sizes.begin(); entry != first_kept && state_->total_bytes > target_bytes;) {
      if (pending_segments.contains(entry->first) || state_->last_heights.contains(entry->first)) {
        ++entry;
        continue;
      }
      removed_segments.push_back(entry->first);
      state_->total_bytes -= entry->second;
      entry = sizes.erase(entry);
    }
  }
  for (const uint64_t segment : removed_segments) {
    TUVALO_TRY(state_->file_system.remove_file(get_segment_path(state_->options.directory, segment)));
  }
  return {};
}

uint64_t BatchLog::get_size_bytes() const {
  const std::lock_guard lock(state_->index_mutex);
  return state_->total_bytes;
}

uint64_t BatchLog::get_written_bytes() const {
  const std::lock_guard lock(state_->index_mutex);
  return state_->written_bytes;
}

}  // namespace tuvalo::storage
