// The first order ids of executed bundles that have not expired yet. An id commits to its expiry height, so each lookup
// touches one small bucket, and expiry clears a bucket at once.
#pragma once

#include "exchange/order_table.hpp"
#include "protocol/limits.hpp"
#include "protocol/types.hpp"

namespace tuvalo::execution {

class ReplayWindow {
 public:
  // Whether an order that expires at `expiry` may execute in the block at `height`.
  static bool is_in_window(protocol::Height expiry, protocol::Height height) {
    return expiry >= height && expiry <= height + protocol::max_expiry_blocks;
  }

  // The other functions take this hash of the id, so that it is computed once.
  static uint32_t compute_hash(ByteView id) {
    return static_cast<uint32_t>(FixedBytesHash{}(id.first(id_prefix_size)));
  }
  void prefetch(protocol::Height expiry, uint32_t hash) { get_bucket(expiry).indexes.prefetch(hash); }
  // Returns false if `id` is already present. `expiry` must be in the window.
  bool insert(protocol::Height expiry, const protocol::OrderId& id, uint32_t hash);
  // Forgets the orders that expire at `height`.
  void end_block(protocol::Height height);

  void encode_to(Encoder& encoder) const;
  void decode_from(Decoder& decoder);

 private:
  // Displacing another trader's order would take a second preimage of 128 bits.
  static constexpr size_t id_prefix_size = 16;
  using IdPrefix = FixedBytes<id_prefix_size>;
  struct Bucket {
    std::vector<IdPrefix> ids;
    exchange::OrderTable indexes{64};

    bool insert(const IdPrefix& id, uint32_t hash);
  };

  Bucket& get_bucket(protocol::Height expiry) { return buckets_[expiry.value % buckets_.size()]; }

  std::array<Bucket, protocol::max_expiry_blocks + 1> buckets_;
  size_t expected_id_count_ = 0;  // The capacity that a bucket starts with. It is not part of the state.
};

}  // namespace tuvalo::execution
