// Checks what clients were told against the certified chain, height by height. It holds only the records of the heights
// near the current one.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "check/certified_chain.hpp"
#include "check/fill_checker.hpp"
#include "execution/opened_block.hpp"

namespace tuvalo::check {

struct HistorySummary {
  uint64_t order_count = 0;
  uint64_t finalized_count = 0;
  uint64_t undecided_count = 0;  // Unresolved because the run ended before the chain decided.
  uint64_t update_count = 0;
  FillSummary fills;
};

class HistoryChecker {
 public:
  // `chain` must outlive it.
  HistoryChecker(const CertifiedChain& chain, std::vector<load::HistoryReader> histories, FillChecker fills);

  // Call it for each block once it is in the chain. `bodies` is null if no node holds the block's batches.
  [[nodiscard]] Result<> check_block(const api::PublishedResult& certified, const protocol::FullBlock* bodies);
  // Checks the orders that expire after the last block.
  [[nodiscard]] Result<HistorySummary> finish();

 private:
  struct Order {
    load::OrderRecord record;
    size_t history_index = 0;
    std::optional<protocol::Height> included_height;  // By the public batches, if a node still holds them.
    std::optional<protocol::Height> outcome_height;   // By the account's updates.
  };
  struct HeightRecords {
    std::vector<load::ResultRecord> results;
    std::vector<ReceivedUpdate> updates;
    std::vector<load::StallRecord> stalls;
    std::vector<Order> orders;  // Those that may execute from this height on.
  };

  Result<> read_records(protocol::Height height);
  Result<> activate_orders(std::span<const Order> orders);
  Result<> check_results(protocol::Height height, const HeightRecords& records) const;
  std::vector<ExecutedOrder> find_orders_in_batches(const protocol::FullBlock& bodies);
  std::vector<ExecutedOrder> find_orders_in_updates(const protocol::ResultHeader& header,
                                                    std::span<const ReceivedUpdate> updates);
  bool has_expired(const protocol::OrderId& id) const;
  Result<> check_outcomes(const ReceivedUpdate& update);
  Result<> check_continuity(const ReceivedUpdate& update);
  Result<> retire_orders(protocol::Height last_expiry_height);
  Result<> check_resolution(const Order& order);

  const CertifiedChain& chain_;
  std::vector<load::HistoryReader> histories_;
  FillChecker fills_;
  execution::EpochCursor cursor_;
  HistorySummary summary_;

  std::map<protocol::Height, HeightRecords> future_records_;
  // The orders that may execute at the current height, by expiry height, with an index by id.
  std::map<protocol::Height, std::deque<Order>> active_orders_;
  boost::unordered_flat_map<protocol::OrderId, Order*, FixedBytesHash> orders_by_id_;
  // The first 8 bytes of the ids of orders that expired lately, in two generations. Late copies of them are skipped.
  std::array<boost::unordered_flat_set<uint64_t>, 2> expired_ids_;
  // By history and trader.
  boost::unordered_flat_map<std::pair<size_t, uint32_t>, std::pair<protocol::Height, protocol::Money>> last_balances_;
};

}  // namespace tuvalo::check
