// P2: recomputes every account's update of each block from the recorded orders, and compares it with the one received.
// The first difference ends the recomputation, because every later state depends on it.
#pragma once

#include <set>

#include "audit/liquidation_checker.hpp"
#include "audit/matcher.hpp"
#include "audit/order_ledger.hpp"

namespace tuvalo::audit {

struct InitialAccounts {
  uint32_t trader_count = 0;
  int64_t balance = 0;
};

class FillChecker {
 public:
  // Above `complete_height` a run was ending, so its clients may have missed an update.
  FillChecker(const Genesis& genesis, InitialAccounts accounts, Height complete_height, Findings& findings);

  void check_block(const PublishedResult& result, std::span<const ExecutedOrder> orders,
                   std::span<const HeightRecords> records);
  void finish();

 private:
  using Objection = std::optional<std::string>;

  Account& get_account(TraderIndex trader);
  void apply_public_result(const PublishedResult& result);
  Objection apply_deposits(std::span<const UpdateRecord* const> updates);
  void apply_orders(std::span<const ExecutedOrder> orders);
  Objection compare_update(Account& account, const AccountUpdate& update, LiquidationChecker& liquidations);
  Objection recompute_block(const PublishedResult& result, std::span<const ExecutedOrder> orders,
                            std::span<const UpdateRecord* const> updates);
  Objection find_neglected_account();
  void end_block();

  Findings& findings_;
  Height complete_height_;
  ExchangeModel model_;
  Matcher matcher_{model_};
  std::multiset<std::pair<TraderIndex, int64_t>> requested_deposits_;
  std::map<TraderIndex, Height> insolvent_since_;
  bool is_stopped_ = false;
  uint64_t update_count_ = 0;
  uint64_t skipped_update_count_ = 0;
  uint64_t funding_rate_count_ = 0;
  std::array<uint64_t, 4> fill_counts_{};  // By FillType.
};

}  // namespace tuvalo::audit
