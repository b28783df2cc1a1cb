// Counts attestations. A deposit is credited when a quorum attests the same id, target and amount, and its id is never
// credited again.
#pragma once

#include <map>

#include "protocol/records.hpp"
#include "util/range_set.hpp"

namespace tuvalo::execution {

class DepositTracker {
 public:
  // One validator's attestations that wait for a quorum. Past the limit it can only join those that others have opened.
  static constexpr uint32_t max_open_attestation_count = 1 << 18;

  // Returns true if this attestation completes the quorum.
  bool add_attestation(const protocol::Committee& committee, protocol::ValidatorIndex validator,
                       const protocol::Deposit& deposit);
  bool is_credited(uint64_t id) const { return credited_ids_.contains(id); }
  void remove_non_members(const protocol::Committee& committee);

  TUVALO_FIELDS(credited_ids_, attesters_, open_counts_)

 private:
  RangeSet credited_ids_;
  std::map<protocol::Deposit, std::vector<protocol::ValidatorIndex>> attesters_;
  std::map<protocol::ValidatorIndex, uint32_t> open_counts_;
};

}  // namespace tuvalo::execution
