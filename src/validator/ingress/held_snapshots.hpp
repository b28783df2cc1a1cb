// The snapshots whose digests a validator has sent, kept until traders have had time to confirm and fetch them. The
// state itself is available only at the newest height.
#pragma once

#include <list>
#include <map>

#include "protocol/client_messages.hpp"
#include "util/time.hpp"

namespace tuvalo::ingress {

class HeldSnapshots {
 public:
  // The account and the digest.
  using Key = std::pair<protocol::AccountId, protocol::Hash>;

  // It covers a client's attempts at other validators.
  static constexpr Duration lifetime = 15s;
  // Of the encodings. The oldest snapshots make room.
  static constexpr size_t max_byte_count = protocol::max_validator_frame_bytes;

  void add_snapshot(const Key& key, protocol::AccountSnapshot snapshot, size_t byte_count, Instant now);
  // Null if it is not held. It is given once per add_snapshot(), so that copies stay within its read quota.
  const protocol::AccountSnapshot* claim_snapshot(const Key& key);
  void remove_old_snapshots(Instant now);

 private:
  struct Entry {
    Key key;
    protocol::AccountSnapshot snapshot;
    size_t byte_count = 0;
    Instant expiry_time;
    size_t unclaimed_count = 0;
  };

  std::list<Entry> entries_;  // By expiry time.
  std::map<Key, std::list<Entry>::iterator> index_;
  size_t byte_count_ = 0;
};

}  // namespace tuvalo::ingress
