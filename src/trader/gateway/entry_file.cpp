#include "gateway/entry_file.hpp"

#include "crypto/aead.hpp"

namespace tuvalo::gateway {
namespace {

constexpr std::string_view state_context = "gateway/statement-state-1";
constexpr uint64_t slots_per_transfer = 4'096;
// Without a new entry, the state is saved after this many blocks.
constexpr uint64_t save_interval_blocks = 10'000;

size_t get_slot_size() {
  static const size_t size = encode(statement::Entry()).size() + crypto::aead_overhead_size;
  return size;
}

Bytes make_slot_context(uint64_t index) { return encode(std::string("gateway/statement-entry-1"), index); }

Error convert_error(const storage::StorageError& error) { return {error.message}; }

// Writes runs of consecutive slots with one call.
class SlotWriter {
 public:
  explicit SlotWriter(storage::File& file) : file_(file) {}

  void write_slot(uint64_t index, ByteView slot) {
    const uint64_t slot_count = buffer_.size() / slot.size();
    if (index != first_index_ + slot_count || slot_count == slots_per_transfer) {
      std::ignore = flush();
      first_index_ = index;
    }
    buffer_.insert(buffer_.end(), slot.begin(), slot.end());
  }

  // Returns the first error of any write.
  storage::StorageResult<> flush() {
    if (result_ && !buffer_.empty()) result_ = file_.write(first_index_ * get_slot_size(), buffer_);
    buffer_.clear();
    return result_;
  }

 private:
  storage::File& file_;
  uint64_t first_index_ = 0;
  Bytes buffer_;
  storage::StorageResult<> result_;
};

}  // namespace

Result<> EntryFile::load_state() {
  const Bytes sealed = TUVALO_TRY(platform_.file_system.read_file(get_state_path()).map_error(convert_error));
  const Bytes bytes = TUVALO_TRY(crypto::open_bytes(key_, to_bytes(state_context), sealed));
  Decoder decoder(bytes);
  decoder.read(statement_, statement_.positions, statement_.entry_count);
  saved_height_ = statement_.height;
  return decoder.is_valid() ? Result<>() : make_error("{}", decoder.get_failure());
}

storage::StorageResult<> EntryFile::save_state(storage::File& file) {
  TUVALO_TRY(file.sync());
  saved_height_ = statement_.height;
  const Bytes state = encode(statement_, statement_.positions, statement_.entry_count);
  return platform_.file_system.replace_file(get_state_path(),
                                            crypto::seal_bytes(key_, to_bytes(state_context), state, platform_.random));
}

void EntryFile::reset_state() {
  statement_ = {};
  std::ignore = platform_.file_system.remove_file(get_state_path());
}

Result<> EntryFile::update_entries(const crypto::ViewerKey& viewer_key, statement::UpdateOptions options) {
  storage::FileSystem& files = platform_.file_system;
  if (!std::exchange(is_loaded_, true) && !load_state()) statement_ = {};
  TUVALO_TRY(files.create_directory(path_.parent_path()).map_error(convert_error));
  const storage::FilePtr file = TUVALO_TRY(files.open_file(path_, storage::OpenMode::create).map_error(convert_error));
  if (!file->is_intact(statement_.entry_count * get_slot_size())) reset_state();
  SlotWriter writer(*file);
  std::optional<uint64_t> first_written_index;
  options.on_entry = [&, on_entry = options.on_entry](uint64_t index, const statement::Entry& entry) {
    first_written_index = std::min(index, first_written_index.value_or(index));
    writer.write_slot(index, crypto::seal_bytes(key_, make_slot_context(index), encode(entry), platform_.random));
    if (on_entry) on_entry(index, entry);
  };
  const uint64_t previous_count = statement_.entry_count;
  Result<> updated = platform_.update_statement(statement_, viewer_key, options);
  // A proof can start again from the first entry. If it fails, the state is the old one, and the slots are mixed.
  if (!updated && first_written_index.value_or(previous_count) < previous_count) {
    reset_state();
    return updated;
  }
  storage::StorageResult<> stored = writer.flush();
  if (stored && (first_written_index || statement_.height > saved_height_ + save_interval_blocks))
    stored = save_state(*file);
  if (stored) return updated;
  reset_state();
  return stored.map_error(convert_error);
}

Result<> EntryFile::read_entries(uint64_t first_index, uint64_t end_index,
                                 const std::function<void(const statement::Entry&)>& on_entry) {
  const auto read_slots = [&]() -> Result<> {
    const storage::FilePtr file =
        TUVALO_TRY(platform_.file_system.open_file(path_, storage::OpenMode::read_only).map_error(convert_error));
    for (uint64_t index = first_index; index < end_index;) {
      Bytes slots(std::min(slots_per_transfer, end_index - index) * get_slot_size());
      TUVALO_TRY(file->read(index * get_slot_size(), slots).map_error(convert_error));
      for (ByteView rest = slots; !rest.empty(); rest = rest.subspan(get_slot_size()), ++index) {
        const Bytes bytes = TUVALO_TRY(crypto::open_bytes(key_, make_slot_context(index), rest.first(get_slot_size())));
        on_entry(TUVALO_TRY(decode<statement::Entry>(bytes)));
      }
    }
    return {};
  };
  const Result<> read = read_slots();
  if (read) return {};
  reset_state();
  return make_error("cannot read {}, which the next request rebuilds: {}", path_.string(), read.error().message);
}

}  // namespace tuvalo::gateway
