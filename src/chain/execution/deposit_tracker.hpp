// Counts attestations. A deposit is credited when a quorum attests the same id, target and amount, and its id is never
// credited again.
#pragma once

#include <boost/container/flat_map.hpp>
#include <map>

#include "protocol/records.hpp"
#include "util/range_set.hpp"

namespace tuvalo::execution {

class DepositTracker {
 public:
  // One validator's attestations that wait for a quorum. Past the limit it can only join those that others have opened.
  static constexpr uint32_t max_open_attestation_count = 1 << 18;

  // Returns false unless `sequence` exceeds that of every earlier record of `attester`, so a replay counts for nothing.
  bool advance_sequence(const protocol::PublicKey& attester, uint64_t sequence);
  // Returns true if this attestation completes the quorum. It replaces the validator's earlier
  // attestation of the id.
  bool add_attestation(const protocol::Committee& committee, protocol::ValidatorIndex validator,
                       const protocol::Deposit& deposit);
  // Keeps 32 more bits of a credited deposit, at twice the size. The short checksum detects mistakes, but stolen keys
  // could credit a deposit to another account that has the same one, and no bridge would see the conflict.
  void extend_checksum(const protocol::Deposit& deposit);
  bool is_credited(uint64_t id) const { return credited_ids_.contains(id); }
  std::optional<uint64_t> get_last_credited_id() const { return credited_ids_.get_last(); }
  // Whether the id of `deposit` was credited with these contents. Returns nothing if the id is not credited, or was
  // credited in version 1, which kept no contents.
  std::optional<bool> matches_credited(const protocol::Deposit& deposit) const;
  bool has_open_attestation(protocol::ValidatorIndex validator, uint64_t id) const;
  void remove_non_members(const protocol::Committee& committee);

  TUVALO_FIELDS(credited_ids_, attesters_, open_counts_, checksum_pages_, since_format<4>, extension_pages_)
  // By consensus key. State encodes it.
  std::map<protocol::PublicKey, uint64_t> last_sequences;

 private:
  using ChecksumPages = std::map<uint64_t, boost::container::flat_map<uint8_t, uint32_t>>;

  // Removes those of `validator` that have the id of `kept` and other contents.
  void remove_other_attestations(protocol::ValidatorIndex validator, const protocol::Deposit& kept);

  RangeSet credited_ids_;
  std::map<protocol::Deposit, std::vector<protocol::ValidatorIndex>> attesters_;
  std::map<protocol::ValidatorIndex, uint32_t> open_counts_;
  // Of credited deposits, by id / 256 and then id % 256, so consecutive ids take 5 bytes each in a snapshot.
  ChecksumPages checksum_pages_;
  ChecksumPages extension_pages_;
};

}  // namespace tuvalo::execution
