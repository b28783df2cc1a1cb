// Fills in, from archives, the heights below the checkpoint at which an observer began to follow the chain.
#pragma once

#include "observer/archive.hpp"
#include "segments/segment_reader.hpp"

namespace tuvalo::observer {

// Stores the next heights of one segment. Returns false if none is missing, or if no archive has the next.
[[nodiscard]] StorageResult<bool> store_early_results(Archive& archive, segments::SegmentReader& reader);

}  // namespace tuvalo::observer
