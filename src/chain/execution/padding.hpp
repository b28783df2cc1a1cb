// How many stealth outputs and update leaves a block shows, given how many it has.
#pragma once

#include "block_io/effects.hpp"

namespace tuvalo::execution {

// Every block shows `min_padded_count` as long as it has at most half as many. Busier blocks add secret noise that
// grows with the count. An empty block would show by contrast when a stop, a liquidation or a dead-man switch fires.
inline constexpr size_t min_padded_count = 32;

// `noise` is secret, uniform and used for one count of one block.
size_t compute_padded_count(size_t real_count, const crypto::Hash& noise);

// The block of `effects` must have an epoch key.
size_t compute_update_leaf_count(const Effects& effects);

}  // namespace tuvalo::execution
