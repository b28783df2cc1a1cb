// Turns the deposits that an operator has seen on the other chain into sealed attestation records, and repeats each
// until it is credited.
#pragma once

#include <deque>
#include <set>

#include "execution/state.hpp"

namespace tuvalo::execution {

struct DepositRequest {
  std::vector<protocol::Deposit> deposits;
  std::vector<uint64_t> retracted_ids{};  // An id that is also in `deposits` gets those contents instead.
  TUVALO_FIELDS(deposits, retracted_ids)
};

struct DepositQueueStatus {
  size_t queued_count = 0;  // deposits and retractions that are not yet known to have taken effect
  // The latest queued ids that a quorum then credited with other contents, or despite their retraction.
  std::deque<uint64_t> conflicting_ids{};
  // The request's ids that were credited in version 1, so that their contents cannot be compared.
  std::vector<uint64_t> unverified_ids{};
  bool is_refused = false;  // because of `unverified_ids`, so that nothing was queued
};

// Not thread-safe. It reads the State, so it runs between blocks on the thread that applies them.
class DepositAttester {
 public:
  static constexpr size_t max_queued_deposit_count = size_t{1} << 19;
  static constexpr size_t max_conflicting_id_count = 1024;

  DepositAttester(const crypto::SigningKey& consensus_key, crypto::RandomSource& random)
      : key_(consensus_key), random_(random) {}

  // Takes all of `request` or nothing. Fails on an invalid deposit, a full queue, an id that is queued or credited with
  // other contents, or the retraction of a credited id. `state` is null while none is loaded.
  [[nodiscard]] Result<DepositQueueStatus> apply_request(const DepositRequest& request, const State* state);
  // Returns a record for this validator's lane if deposits are due. Call it after each block.
  std::optional<Bytes> poll_attestation(const State& state, const KeyRing& keys);
  // The argument of restore_queue(). It includes the conflicting deposits, so that their conflicts are found again.
  DepositRequest list_queue() const;
  [[nodiscard]] Result<> restore_queue(const DepositRequest& queue);
  // Every queued deposit becomes due, because the chain ignores records under the previous key.
  void set_key(const crypto::SigningKey& consensus_key);

 private:
  struct Entry {
    protocol::Deposit deposit;
    uint64_t retry_blocks = 0;
    protocol::Height due_height{};  // zero until it is first sent
  };

  void add_entry(const protocol::Deposit& deposit);
  void discard_credited(const State& state);
  DepositQueueStatus get_status() const;
  // Whether the chain needs no further record of `entry`. Reports a conflict.
  bool check_finished(const Entry& entry, const State& state);

  crypto::SigningKey key_;
  crypto::RandomSource& random_;
  uint64_t sequence_ = 0;  // of the last record
  std::map<uint64_t, Entry> entries_;
  std::set<std::pair<protocol::Height, uint64_t>> schedule_;  // due height and deposit id
  std::deque<protocol::Deposit> conflicting_deposits_;
  bool has_unchecked_entries_ = false;  // restored, and not yet compared with a state
};

}  // namespace tuvalo::execution
