// What makes a block a valid child of its parent. The rules depend on no clock and no local state.
#pragma once

#include "consensus/certificates.hpp"

namespace tuvalo::consensus {

// Whether a child of `parent` in `epoch` is an epoch tail.
bool is_epoch_tail_parent(const Block& parent, Epoch epoch);

Height get_child_height(const Block& parent, Epoch epoch);

// Checks height, time and payload. The caller checks the proposer and the parent's certificate.
[[nodiscard]] Result<> check_block(const Committee& committee, const Block& block, const Block& parent,
                                   SignatureChecker& checker);

}  // namespace tuvalo::consensus
