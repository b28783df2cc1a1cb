// The durable state of consensus, and the bookkeeping of which revision of it is synced.
#pragma once

#include "consensus/messages.hpp"
#include "consensus/safety_rules.hpp"

namespace tuvalo::consensus {

struct SafetyRecord {
  VotingState voting;
  // No proposal or promise of this epoch names a later round. It is raised ahead of need, so neither waits for a sync.
  Round leader_round_limit;
  // Kept so that a validator that has left an epoch can always prove to its peers that the epoch ended.
  std::optional<ProvenBlock> finalized;
  uint64_t clock_convergence_time_ms = 0;  // ChainClock::get_convergence_time_ms()
  TUVALO_FIELDS(voting, leader_round_limit, finalized, since_format<2>, clock_convergence_time_ms)
};

Bytes encode_safety_record(const SafetyRecord& record);
[[nodiscard]] Result<SafetyRecord> decode_safety_record(ByteView bytes);

// Numbers the changes to the record. One write is outstanding at a time, and changes made meanwhile share the next.
class RecordRevisions {
 public:
  // Returns the revision that will include the change.
  uint64_t mark_changed() { return changed_ = written_ + 1; }
  uint64_t get_latest() const { return changed_; }
  // True if the caller must write the record now.
  bool try_start_write();
  void finish_write() { synced_ = written_; }
  bool is_synced(uint64_t revision) const { return revision <= synced_; }

 private:
  uint64_t changed_ = 0;
  uint64_t written_ = 0;
  uint64_t synced_ = 0;
};

}  // namespace tuvalo::consensus
