// Counts attestations. A deposit is credited when a quorum attests the same id, target and amount, and its id is never
// credited again.
#pragma once

#include <map>

#include "protocol/records.hpp"

namespace tuvalo::execution {

class DepositTracker {
 public:
  // One validator's attestations that wait for a quorum. Past the limit it can only join those that others have opened.
  static constexpr uint32_t max_open_attestation_count = 1 << 18;

  // Returns true if this attestation completes the quorum.
  bool add_attestation(const protocol::Committee& committee, protocol::ValidatorIndex validator,
                       const protocol::Deposit& deposit);
  bool is_credited(uint64_t id) const;
  void remove_non_members(const protocol::Committee& committee);

  TUVALO_FIELDS(credited_ranges_, attesters_, open_counts_)

 private:
  void mark_credited(uint64_t id);

  std::map<uint64_t, uint64_t> credited_ranges_;  // first id to last id; consecutive ids take one entry
  std::map<protocol::Deposit, std::vector<protocol::ValidatorIndex>> attesters_;
  std::map<protocol::ValidatorIndex, uint32_t> open_counts_;
};

}  // namespace tuvalo::execution
