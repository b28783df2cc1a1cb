// The batches that a validator holds in memory, by digest: a cache of its log. A lane's unsolicited batches are bounded
// until a block uses them, so one validator cannot fill another's memory.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <set>

#include "protocol/batch.hpp"

namespace tuvalo::lanes {

enum class Origin : uint8_t {
  own,        // signed by this validator
  owner,      // from the lane's validator over an authenticated connection
  verified,   // from anyone, with a signature that has been checked
  announced,  // fetched because its lane's validator announced it
  requested,  // fetched for a block
};

// The batches between two tips of one lane.
struct Chain {
  enum class Status : uint8_t {
    complete,
    incomplete,  // `missing` is not in the pool
    invalid,     // the newer tip does not extend the older one, or is further from it than one block may go
  };
  Status status = Status::complete;
  std::vector<protocol::BatchPtr> batches;  // newest first
  protocol::LaneTip missing;
};

class BatchPool {
 public:
  // Returns false if the batch was already held or its lane is over its quota.
  bool insert(const protocol::BatchPtr& batch, Origin origin);
  // Null if absent.
  protocol::BatchPtr find(const protocol::Hash& digest) const;
  Chain find_chain(const protocol::LaneTip& from, const protocol::LaneTip& to) const;

  // The highest sequence below the tip's of which the lane has a batch here, or 0.
  uint64_t find_previous_sequence(const protocol::LaneTip& tip) const;

  // The highest sequence of the lane's evicted batches, or 0.
  uint64_t get_evicted_sequence(protocol::ValidatorIndex lane) const;

  // Frees the batches from their lane's quota and restarts their retention period.
  void retain(const std::vector<protocol::BatchPtr>& batches);
  // Checks the batch's signature, at most once.
  bool check_signature(const protocol::Hash& digest, const protocol::Committee& committee);
  // Whether the lane's validator made the batch, by its origin or by its signature.
  bool check_authenticity(const protocol::Hash& digest, const protocol::Committee& committee);

  void set_finalized_height(protocol::Height height) { finalized_height_ = height; }
  // Evicts the batches last used before `height`, and older ones first down to `max_byte_count`. Returns their digests.
  std::vector<protocol::Hash> evict(protocol::Height height, size_t max_byte_count);

  size_t get_byte_count() const { return byte_count_; }
  uint64_t get_inserted_byte_count(protocol::ValidatorIndex lane) const;

 private:
  struct Entry {
    protocol::BatchPtr batch;
    protocol::Height last_used_height;
    bool is_from_owner = false;
    bool is_charged = false;
    std::optional<bool> is_signature_valid;
  };
  struct Usage {
    size_t batch_count = 0;  // charged to the quota
    size_t byte_count = 0;
    uint64_t inserted_byte_count = 0;
    uint64_t evicted_sequence = 0;
    std::multiset<uint64_t> held_sequences;
  };

  void refund(Entry& entry);

  boost::unordered_flat_map<protocol::Hash, Entry, FixedBytesHash> entries_;
  std::deque<std::pair<protocol::Height, protocol::Hash>> use_order_;
  boost::unordered_flat_map<protocol::ValidatorIndex, Usage> lane_usage_;
  protocol::Height finalized_height_;
  size_t byte_count_ = 0;
};

}  // namespace tuvalo::lanes
