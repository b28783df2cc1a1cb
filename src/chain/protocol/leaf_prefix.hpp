// The part of a promise's leaf that validators keep to tell whether a block carried the order.
#pragma once

#include "protocol/types.hpp"

namespace tuvalo::protocol {

// To pass another order off as one of a million promised ones, a leader would need about 2^108 hashes.
using LeafPrefix = FixedBytes<16>;

inline LeafPrefix get_leaf_prefix(const Hash& leaf) { return crypto::truncate_bytes<sizeof(LeafPrefix)>(leaf); }

}  // namespace tuvalo::protocol
