#include "observer/history_file.hpp"

namespace tuvalo::observer {
namespace {

uint64_t get_node_offset(uint8_t level, uint64_t index) {
  const uint64_t last_leaf = ((index + 1) << level) - 1;
  return (2 * last_leaf - std::popcount(last_leaf) + level) * sizeof(crypto::Hash);
}

// In the order of an accumulator's encoding.
std::vector<crypto::MerkleNode> list_peaks(uint64_t leaf_count) {
  std::vector<crypto::MerkleNode> peaks;
  for (uint8_t level = std::bit_width(leaf_count); level-- > 0;) {
    if ((leaf_count >> level) % 2 == 1) peaks.push_back({level, (leaf_count >> level) - 1});
  }
  return peaks;
}

}  // namespace

storage::StorageResult<> HistoryFile::open(const storage::Path& path) {
  storage::FileSystem& file_system = storage::get_posix_file_system();
  TUVALO_TRY(file_system.create_directory(path.parent_path()));
  file_ = TUVALO_TRY(file_system.open_file(path, storage::OpenMode::create));
  return file_system.sync_directory(path.parent_path());
}

storage::StorageResult<> HistoryFile::append_leaf(crypto::MerkleAccumulator& history, const crypto::Hash& leaf) {
  std::vector<crypto::MerkleNode> nodes;
  history.append(leaf, &nodes);
  Bytes hashes;
  for (const crypto::MerkleNode& node : nodes) Encoder(hashes).write(node.hash);
  return file_.load()->write(get_node_offset(0, nodes.front().index), hashes);
}

storage::StorageResult<> HistoryFile::put_peaks(const crypto::MerkleAccumulator& history) {
  const Bytes encoded = encode(history);
  Decoder decoder(encoded);
  for (const crypto::MerkleNode& peak : list_peaks(decoder.read<uint64_t>())) {
    TUVALO_TRY(file_.load()->write(get_node_offset(peak.level, peak.index), decoder.read<crypto::Hash>()));
  }
  return {};
}

std::optional<crypto::Hash> HistoryFile::read_node(uint8_t level, uint64_t index) const {
  crypto::Hash hash{};
  if (!file_.load()->read(get_node_offset(level, index), hash)) return std::nullopt;
  return hash;
}

std::optional<crypto::MerkleAccumulator> HistoryFile::read_accumulator(uint64_t leaf_count) const {
  Bytes encoded = encode(leaf_count);
  for (const crypto::MerkleNode& peak : list_peaks(leaf_count)) {
    const std::optional<crypto::Hash> hash = read_node(peak.level, peak.index);
    if (!hash) return std::nullopt;
    Encoder(encoded).write(*hash);
  }
  return Decoder(encoded).read<crypto::MerkleAccumulator>();
}

std::optional<crypto::Hash> HistoryFile::read_proven_leaf(uint64_t index,
                                                          const crypto::MerkleAccumulator& history) const {
  const std::optional<crypto::Hash> leaf = read_node(0, index);
  const auto path =
      crypto::build_accumulator_path(index, history.get_leaf_count(), std::bind_front(&HistoryFile::read_node, this));
  return leaf && path && crypto::compute_root_from_path(*leaf, *path) == history.get_root() ? leaf : std::nullopt;
}

}  // namespace tuvalo::observer
