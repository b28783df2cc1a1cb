// Follows each order of one history from the first height at which it may execute to its expiry, and compares what the
// chain did with what the client was told. It holds the orders of about 40 blocks.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>

#include "audit/cluster_reader.hpp"
#include "audit/preconfirmation_counter.hpp"
#include "audit/stream_checker.hpp"

namespace tuvalo::audit {

// What the histories together know of one block.
struct BlockOrders {
  std::vector<ExecutedOrder> executed;
  uint64_t known_envelope_count = 0;  // Copies and late orders included, but not those without a known outcome.
  bool is_pruned = false;
};

class OrderLedger {
 public:
  explicit OrderLedger(Findings& findings) : findings_(findings) {}

  // Adds the history's orders of the block to `orders`.
  void add_block(const CertifiedBlock& block, const HeightRecords& records, BlockOrders& orders);
  // `records` are those of heights above the chain's last.
  void finish(const HeightRecords& records, const std::vector<ChainEntry>& chain);

 private:
  struct Order {
    OrderRecord record;
    Arrival arrival{};          // Of its first valid copy. Zero if no stored body holds one.
    Height carried_height = 0;  // Of its first copy, valid or not.
    Height outcome_height = 0;
    bool may_have_waited = false;
    bool was_skipped = false;
  };
  struct IdHash {
    using is_avalanching = void;  // NOLINT(readability-identifier-naming): Boost looks for this name.
    size_t operator()(const Hash& id) const { return std::bit_cast<std::array<uint64_t, 4>>(id)[0]; }
  };

  void add_orders(const HeightRecords& records);
  // Returns the number of slots that the history explains.
  uint64_t find_carried_orders(std::span<const CarriedOrder> carried_orders, bool are_presented);
  bool may_be_in_pruned_block(const OrderRecord& record) const;
  uint8_t count_slots(const OrderRecord& record) const;
  // Zero unless the order expired lately.
  uint8_t find_expired_slot_count(const Hash& id) const;
  Order* accept_outcome(TraderIndex trader, const OrderOutcome& outcome);
  void check_update_link(const UpdateRecord& record);
  void retire_orders(Height last_expiry_height);
  void check_resolution(const Order& order);

  Findings& findings_;
  Height height_ = 0;
  protocol::ProtocolVersion version_ = 0;  // of the block at `height_`
  Height pruned_height_ = 0;               // The last whose bodies no node holds.
  std::map<Height, std::deque<Order>> orders_by_expiry_;
  boost::unordered_flat_map<Hash, Order*, IdHash> orders_by_id_;
  std::vector<Order> unresolved_orders_;
  PreconfirmationCounter preconfirmations_{findings_};
  StreamChecker streams_{findings_};
  // Hashes of the ids of orders that expired lately, with their slot counts, in two generations.
  std::array<boost::unordered_flat_map<size_t, uint8_t>, 2> expired_ids_;
  boost::unordered_flat_map<TraderIndex, std::pair<Height, int64_t>> last_balances_;
  std::map<std::string_view, uint64_t> counts_;
};

}  // namespace tuvalo::audit
