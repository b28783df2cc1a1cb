// Turns the deposits that an operator has seen on the other chain into sealed attestation records, and repeats each
// until it is credited. It holds them in memory only: after a restart the operator's feed submits them again.
#pragma once

#include <set>

#include "execution/state.hpp"

namespace tuvalo::execution {

// Not thread-safe. It reads the State, so it runs between blocks on the thread that applies them.
class DepositAttester {
 public:
  static constexpr size_t max_queued_deposit_count = size_t{1} << 19;

  DepositAttester(const crypto::SigningKey& consensus_key, crypto::RandomSource& random)
      : key_(consensus_key), random_(random) {}

  // Takes all of `deposits` or none. Fails on an invalid deposit, a full queue, or an id queued with other contents.
  [[nodiscard]] Result<> add_deposits(std::span<const protocol::Deposit> deposits);
  // Returns a record for this validator's lane if deposits are due. Call it after each block.
  std::optional<Bytes> poll_attestation(const State& state, const KeyRing& keys);
  // The deposits not yet known to be credited.
  size_t get_queued_count() const { return entries_.size(); }

 private:
  struct Entry {
    protocol::Deposit deposit;
    uint64_t retry_blocks = 0;
  };

  crypto::SigningKey key_;
  crypto::RandomSource& random_;
  std::map<uint64_t, Entry> entries_;
  std::set<std::pair<protocol::Height, uint64_t>> schedule_;  // due height and deposit id
};

}  // namespace tuvalo::execution
