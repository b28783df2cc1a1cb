// Names a batch body from its submission until it is final, across rebuilds of the lane.
#pragma once

#include "util/strong_int.hpp"

namespace tuvalo::lanes {

// The count of orders that the ingress has admitted up to and including that batch, so tokens ascend. It is zero for
// a batch that does not come from the ingress.
using BatchToken = StrongInt<struct BatchTokenTag, uint64_t>;

}  // namespace tuvalo::lanes
