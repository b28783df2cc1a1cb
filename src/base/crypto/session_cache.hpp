// The keys of traders' sessions under one epoch key, shared by all threads that open envelopes. No call waits for
// another thread: a race with a writer is a miss, which costs only a key exchange.
#pragma once

#include <atomic>

#include "crypto/hpke.hpp"

namespace tuvalo::crypto {

// A set-associative cache with second-chance eviction. Sets are allocated on first use.
class SessionCache {
 public:
  static constexpr size_t default_max_session_count = size_t{1} << 18;

  explicit SessionCache(size_t max_session_count = default_max_session_count);
  SessionCache(const SessionCache&) = delete;
  SessionCache& operator=(const SessionCache&) = delete;
  ~SessionCache();

  std::optional<HpkeContext> find(const X25519PublicKey& encapsulated_key) const;
  // Does nothing if the key is present, or if another thread is inserting into the same set.
  void insert(const X25519PublicKey& encapsulated_key, const HpkeContext& context);

 private:
  class Set;

  std::vector<std::atomic<Set*>> sets_;  // Owned.
};

}  // namespace tuvalo::crypto
