// P2: recomputes every account's update of each block from the recorded orders, and compares it with the one received.
// The first difference ends the recomputation, because every later state depends on it. It is a violation only while
// the audit has every input of the exchange.
#pragma once

#include <set>

#include "audit/block_replayer.hpp"
#include "audit/forced_fill_checker.hpp"
#include "audit/order_ledger.hpp"

namespace tuvalo::audit {

class FillChecker {
 public:
  // The reference model has only the current rules, so `make_upgrade_model` recomputes a chain that started under
  // earlier ones. It may be null for any other chain.
  FillChecker(const Genesis& genesis, const InitialAccounts& accounts, Findings& findings,
              ModelFactory make_upgrade_model = nullptr);

  // `orders.executed` is in execution order.
  void check_block(const PublishedResult& result, const BlockOrders& orders, std::span<const HeightRecords> records,
                   const BlockArrivals& arrivals = {});
  void finish(bool is_strict);

 private:
  // What the histories hold of one trader.
  struct Coverage {
    Height update_height = 0;    // Of its last recomputed update.
    Height received_height = 0;  // Of its last update in a history.
    Height covered_height = 0;   // A history must hold its updates up to this height. Zero before it appears in one.
  };

  enum class MissingInput : uint8_t { registration_order, orders, update };

  bool are_histories_complete() const;
  Coverage& extend_coverage(TraderIndex trader, Height run_last_height);
  std::vector<const UpdateRecord*> collect_records(std::span<const HeightRecords> records);
  uint64_t count_setup_copies(const BlockOrders& orders, const BlockArrivals& arrivals);
  void find_missing_inputs(protocol::ProtocolVersion version, uint64_t unknown_envelope_count,
                           std::span<const UpdateRecord* const> updates);
  void compare_with_reference(const PublishedResult& result, std::span<const ExecutedOrder> orders,
                              std::span<const UpdateRecord* const> updates);
  Objection recompute_block(const PublishedResult& result, std::span<const ExecutedOrder> orders,
                            std::span<const UpdateRecord* const> updates);
  Objection find_neglected_account();
  void find_missing_updates();
  void count_events(std::span<const UpdateRecord* const> updates);

  Findings& findings_;
  BlockReplayer replayer_;
  ForcedFillChecker forced_fill_checker_;
  // On a chain that started under earlier rules: the reference model, until it first differs.
  std::optional<BlockReplayer> reference_replayer_;
  std::optional<Height> last_reference_height_;
  Height height_ = 0;
  std::vector<Coverage> coverages_;  // By trader.
  std::map<TraderIndex, Height> insolvent_since_;
  uint64_t max_setup_slot_count_;
  uint64_t setup_slot_count_ = 0;
  std::set<Hash> setup_order_ids_;
  std::map<MissingInput, std::string> missing_inputs_;  // The first of each kind.
  std::string stop_cause_;
  uint64_t update_count_ = 0;
  uint64_t skipped_block_count_ = 0;
  uint64_t skipped_update_count_ = 0;
  uint64_t funding_rate_count_ = 0;
  uint64_t fired_trigger_count_ = 0;
  uint64_t extended_order_count_ = 0;
  uint64_t protection_trip_count_ = 0;
  uint64_t withdrawal_count_ = 0;
  uint64_t transfer_count_ = 0;
  uint64_t rebate_count_ = 0;
  std::map<FillType, uint64_t> fill_counts_;
};

}  // namespace tuvalo::audit
