// The fingerprints of the signatures and certificates that were verified most recently, in bounded memory.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "protocol/types.hpp"

namespace tuvalo::protocol {

// Holds at least the last `generation_size` fingerprints, and at most twice as many. Not thread-safe.
class VerifiedCache {
 public:
  explicit VerifiedCache(size_t generation_size) : generation_size_(generation_size) {}

  bool contains(const Hash& fingerprint) const { return recent_.contains(fingerprint) || older_.contains(fingerprint); }

  void insert(const Hash& fingerprint) {
    if (recent_.size() >= generation_size_) {
      older_.swap(recent_);
      recent_.clear();
    }
    recent_.insert(fingerprint);
  }

 private:
  size_t generation_size_;
  boost::unordered_flat_set<Hash, FixedBytesHash> recent_;
  boost::unordered_flat_set<Hash, FixedBytesHash> older_;
};

}  // namespace tuvalo::protocol
