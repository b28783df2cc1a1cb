// The ids of executed orders that have not expired yet. An id commits to its expiry height, so each lookup touches one
// small bucket, and expiry clears a bucket at once.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "protocol/limits.hpp"
#include "protocol/types.hpp"

namespace tuvalo::execution {

class ReplayWindow {
 public:
  // Whether an order that expires at `expiry` may execute in the block at `height`.
  static bool is_in_window(protocol::Height expiry, protocol::Height height) {
    return expiry >= height && expiry <= height + protocol::max_expiry_blocks;
  }

  // Returns false if `id` is already present. `expiry` must be in the window.
  bool insert(protocol::Height expiry, const protocol::OrderId& id) {
    return get_bucket(expiry).insert(crypto::truncate_bytes<id_prefix_size>(id)).second;
  }
  // Forgets the orders that expire at `height`.
  void end_block(protocol::Height height);

  void encode_to(Encoder& encoder) const;
  void decode_from(Decoder& decoder);

 private:
  // Displacing another trader's order would take a second preimage of 128 bits.
  static constexpr size_t id_prefix_size = 16;
  using IdPrefix = FixedBytes<id_prefix_size>;
  using Bucket = boost::unordered_flat_set<IdPrefix, FixedBytesHash>;

  Bucket& get_bucket(protocol::Height expiry) { return buckets_[expiry.value % buckets_.size()]; }

  std::array<Bucket, protocol::max_expiry_blocks + 1> buckets_;
};

}  // namespace tuvalo::execution
