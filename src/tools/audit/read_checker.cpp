#include "audit/read_checker.hpp"

namespace tuvalo::audit {

void check_read(const ReadRecord& read, const std::vector<ChainEntry>& chain, uint64_t block_interval_ms,
                uint64_t clock_tolerance_ms, Findings& findings) {
  const NodeStatus& status = read.status;
  findings.add_count("reads_" + status.state, 1);
  if (status.height >= chain.size()) {
    return findings.add_violation(Promise::safe_halt, "{} reports the finalized height {}, but only {} is certified",
                                  read.node_name, status.height, chain.size() - 1);
  }
  if (read.header && status.height > 0) {
    if (read.header->block_hash != chain[status.height].block_hash) {
      findings.add_violation(Promise::finality, "{} served a block at height {} that the nodes have replaced",
                             read.node_name, status.height);
    } else if (recompute_hash(*read.header) != chain[status.height].result_root) {
      findings.add_violation(Promise::determinism, "{} served another result at height {}", read.node_name,
                             status.height);
    }
  }
  // The genesis block has no time, so its age is not checked. It is at least as old as block 1.
  if (chain.size() == 1) return;
  const uint64_t block_time_ms = chain[std::max<Height>(status.height, 1)].time_ms;
  if (status.request_time_ms <= block_time_ms + clock_tolerance_ms) return;
  const uint64_t age_ms = status.request_time_ms - block_time_ms;
  // The larger of a validator's limit and an observer's.
  const uint64_t max_live_age_ms = std::max<uint64_t>(1'500, 4 * block_interval_ms);
  const bool is_falsely_live = status.is_live() && age_ms > max_live_age_ms + clock_tolerance_ms;
  if (is_falsely_live || (status.height > 0 && status.age_ms + clock_tolerance_ms < age_ms)) {
    findings.add_violation(Promise::safe_halt, "block {} was {} ms old, but {} reported {} ms and the state {}",
                           status.height, age_ms, read.node_name, status.age_ms, status.state);
  }
}

}  // namespace tuvalo::audit
