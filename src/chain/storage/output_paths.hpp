// Internal to this library: Merkle paths of single outputs. The outputs of a height form groups of 16, and one
// fixed-size slot per group holds the path from the group to the root. The path inside a group is recomputed.
#pragma once

#include "storage/height_log.hpp"
#include "storage/result_store.hpp"

namespace tuvalo::storage {

Bytes encode_output_paths(const crypto::MerkleTree& output_tree);

// `outputs` is an encoded StoredOutputs, and `paths` the result of encode_output_paths().
[[nodiscard]] StorageResult<OutputWithPath> read_output(const protocol::ResultHeader& header, uint32_t index,
                                                        const HeightLog::Extent& outputs,
                                                        const HeightLog::Extent& paths);

}  // namespace tuvalo::storage
