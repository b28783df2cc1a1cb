#include "storage/output_paths.hpp"

#include "protocol/note.hpp"

namespace tuvalo::storage {
namespace {

constexpr size_t group_size = 16;
constexpr size_t output_size = crypto::StealthOutput::encoded_size;

// A count, and room for the longest path.
size_t get_slot_size(size_t output_count) {
  return sizeof(uint32_t) + std::bit_width((output_count - 1) / group_size) * sizeof(crypto::Hash);
}

}  // namespace

Bytes encode_output_paths(const crypto::MerkleTree& output_tree) {
  const size_t output_count = output_tree.get_leaf_count();
  Bytes record;
  for (size_t first = 0; first < output_count; first += group_size) {
    Encoder(record).write(output_tree.get_range_proof(first, std::min(group_size, output_count - first)).siblings);
    record.resize((first / group_size + 1) * get_slot_size(output_count));
  }
  return record;
}

StorageResult<OutputWithPath> read_output(const protocol::ResultHeader& header, uint32_t index,
                                          const HeightLog::Extent& outputs, const HeightLog::Extent& paths) {
  const size_t first = index - index % group_size;
  const size_t remaining_count = header.output_count - first;
  Bytes group_bytes(std::min(group_size, remaining_count) * output_size);
  const size_t distance_from_end = std::min<size_t>(outputs.size, remaining_count * output_size);
  TUVALO_TRY(outputs.file->read(outputs.offset + outputs.size - distance_from_end, group_bytes));
  Bytes slot(get_slot_size(header.output_count));
  TUVALO_TRY(paths.file->read(paths.offset + first / group_size * slot.size(), slot));

  OutputWithPath result{{}, {index, header.output_count}};
  std::vector<crypto::Hash> leaves;
  for (Decoder decoder(group_bytes); !decoder.get_remaining().empty();) {
    const auto output = decoder.read<crypto::StealthOutput>();
    if (first + leaves.size() == index) result.output = output;
    leaves.push_back(protocol::compute_output_leaf(output));
  }
  const crypto::Hash leaf = leaves[index - first];
  result.path.siblings = crypto::MerkleTree(std::move(leaves)).get_path(index - first).siblings;
  std::ranges::copy(Decoder(slot).read<std::vector<crypto::Hash>>(), std::back_inserter(result.path.siblings));
  if (crypto::compute_root_from_path(leaf, result.path) != header.output_root) {
    return make_storage_error(ErrorKind::damaged, "the stored outputs of height {} are damaged: root mismatch",
                              header.height);
  }
  return result;
}

}  // namespace tuvalo::storage
