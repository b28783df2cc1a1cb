// P4, with P1 and P2, for one read: it names a certified height and that height's block, and does not understate its
// age.
#pragma once

#include "audit/cluster_reader.hpp"
#include "audit/read_log.hpp"

namespace tuvalo::audit {

void check_read(const ReadRecord& read, const std::vector<ChainEntry>& chain, uint64_t block_interval_ms,
                uint64_t clock_tolerance_ms, Findings& findings);

}  // namespace tuvalo::audit
