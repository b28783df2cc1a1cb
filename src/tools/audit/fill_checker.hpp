// P2: recomputes every account's update of each block from the recorded orders, and compares it with the one received.
// The first difference ends the recomputation, because every later state depends on it. It is a violation only while
// the histories hold every input of the exchange, and not once the chain has shown another client's orders.
#pragma once

#include <set>

#include "audit/insurance_checker.hpp"
#include "audit/liquidator.hpp"
#include "audit/order_ledger.hpp"

namespace tuvalo::audit {

struct InitialAccounts {
  uint32_t trader_count = 0;
  int64_t balance = 0;
  std::vector<TraderIndex> registration_order{};  // Empty if it is ascending.
};

class FillChecker {
 public:
  FillChecker(const Genesis& genesis, const InitialAccounts& accounts, Findings& findings);

  // `orders.executed` is in execution order.
  void check_block(const PublishedResult& result, const BlockOrders& orders, std::span<const HeightRecords> records,
                   const BlockArrivals& arrivals = {});
  void finish(bool is_strict);

 private:
  using Objection = std::optional<std::string>;

  Objection compare_updates(std::span<const UpdateRecord* const> updates);
  Account& get_account(TraderIndex trader);
  void apply_public_result(const PublishedResult& result);
  Objection apply_deposits(std::span<const UpdateRecord* const> updates);
  std::optional<Refusal> apply_withdrawal(Account& account, const Withdraw& request,
                                          std::optional<Refusal> reported_refusal);
  std::optional<Refusal> apply_order(Account& account, const ExecutedOrder& order);
  void apply_orders(std::span<const ExecutedOrder> orders);
  Objection compare_update(Account& account, const AccountUpdate& update);
  Objection recompute_block(const PublishedResult& result, std::span<const ExecutedOrder> orders,
                            std::span<const UpdateRecord* const> updates);
  Objection find_neglected_account();
  void end_block();
  std::vector<const UpdateRecord*> collect_records(std::span<const HeightRecords> records);
  uint64_t count_setup_copies(const BlockOrders& orders, const BlockArrivals& arrivals);
  void find_missing_inputs(uint64_t unknown_envelope_count, std::span<const UpdateRecord* const> updates);
  bool is_every_account_covered() const;

  Findings& findings_;
  ExchangeModel model_;
  Matcher matcher_{model_};
  Liquidator liquidator_{model_, matcher_};
  std::vector<uint32_t> account_indexes_;  // By trader.
  InsuranceChecker insurance_;
  std::multiset<std::pair<TraderIndex, int64_t>> requested_deposits_;
  std::map<TraderIndex, Height> insolvent_since_;
  uint64_t setup_envelope_count_ = 0;
  std::set<Hash> setup_order_ids_;
  std::string missing_input_;  // The first that the histories lack.
  std::string stop_cause_;
  uint64_t update_count_ = 0;
  uint64_t skipped_update_count_ = 0;
  uint64_t funding_rate_count_ = 0;
  uint64_t fired_trigger_count_ = 0;
  uint64_t withdrawal_count_ = 0;
  std::array<uint64_t, 5> fill_counts_{};  // By FillType.
};

}  // namespace tuvalo::audit
