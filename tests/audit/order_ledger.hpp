// Follows each order of one history from the first height at which it may execute to its expiry, and compares what the
// chain did with what the client was told. It holds the orders of about 40 blocks.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>

#include "audit/cluster_reader.hpp"
#include "audit/preconfirmation_counter.hpp"

namespace tuvalo::audit {

struct ExecutedOrder {
  uint32_t position = 0;
  TraderIndex trader = 0;
  Hash id{};
  uint64_t expiry_time_ms = 0;
  TradingAction action;
  int64_t intended_time_us = 0;
  bool was_refused = false;
};

class OrderLedger {
 public:
  explicit OrderLedger(Findings& findings) : findings_(findings) {}

  // Returns the history's orders of the block, in execution order.
  std::vector<ExecutedOrder> add_block(const CertifiedBlock& block, const HeightRecords& records);
  // `records` are those of heights above the chain's last.
  void finish(const HeightRecords& records, const std::vector<ChainEntry>& chain);

 private:
  struct Order {
    OrderRecord record;
    Height executed_height = 0;
    Height outcome_height = 0;
  };
  struct IdHash {
    using is_avalanching = void;  // NOLINT(readability-identifier-naming): Boost looks for this name.
    size_t operator()(const Hash& id) const { return decode_value<uint64_t>(view_bytes(id).substr(0, 8)); }
  };

  void add_orders(const HeightRecords& records);
  std::vector<ExecutedOrder> find_orders_in_bodies(const FullBlock& bodies);
  void check_outcomes(const UpdateRecord& record, bool has_bodies, std::vector<ExecutedOrder>& executed);
  void check_update_link(const UpdateRecord& record);
  void retire_orders(Height last_expiry_height);
  void check_resolution(const Order& order);
  void count_reordered_orders(std::span<const ExecutedOrder> executed);

  Findings& findings_;
  Height height_ = 0;
  Height epoch_first_height_ = 0;
  std::map<Height, std::deque<Order>> orders_by_expiry_;
  boost::unordered_flat_map<Hash, Order*, IdHash> orders_by_id_;
  std::vector<Order> unresolved_orders_;
  PreconfirmationCounter preconfirmations_{findings_};
  boost::unordered_flat_map<TraderIndex, int64_t> newest_executed_times_us_;
  boost::unordered_flat_map<TraderIndex, Height> update_heights_;
  std::map<std::string_view, uint64_t> counts_;
};

}  // namespace tuvalo::audit
