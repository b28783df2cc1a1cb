// Executes blocks on a model of the exchange, in the order that protocol/public_result.hpp gives, and compares the
// accounts' updates with the model's.
#pragma once

#include <functional>

#include "audit/exchange_model.hpp"
#include "audit/stream_checker.hpp"

namespace tuvalo::audit {

struct InitialAccounts {
  uint32_t trader_count = 0;
  int64_t balance = 0;
  std::vector<TraderIndex> registration_order{};           // Empty if it is ascending.
  std::function<AccountId(TraderIndex)> get_account_id{};  // Called only if a history holds a transfer.
  uint64_t registration_retry_count = 0;  // The registrations that the devnet signed beyond one for each trader.
  std::string missing_order_cause{};      // Not empty if `registration_order` is unknown, and assumed to be ascending.
};

// How a block differs from the recomputed one.
using Objection = std::optional<std::string>;

class BlockReplayer {
 public:
  BlockReplayer(const Genesis& genesis, const InitialAccounts& accounts, ModelFactory make_model);

  void add_requested_deposit(const DepositRecord& deposit) {
    requested_deposits_.emplace(deposit.trader, deposit.amount);
  }
  // `orders` are in execution order. After an objection the model's state is not the chain's.
  Objection replay_block(const PublishedResult& result, std::span<const ExecutedOrder> orders,
                         std::span<const UpdateRecord* const> updates);

  // The traders for which the last block has an update.
  const std::vector<TraderIndex>& get_updated_traders() const { return updated_traders_; }
  bool may_fund_pay() const { return model_->may_fund_pay(); }
  bool is_due_for_backstop(TraderIndex trader) const { return model_->is_due_for_backstop(account_indexes_[trader]); }

 private:
  struct ExpectedUpdate {
    bool is_present = false;
    std::vector<OrderOutcome> outcomes;
    std::vector<TradingEvent> events;
    std::vector<Withdraw> withdrawals;
    uint64_t first_fill_number = 0;
  };

  ExpectedUpdate& get_expected_update(TraderIndex trader);
  void collect_events();
  Objection apply_public_result(const PublicResult& result);
  Objection apply_deposits(std::span<const UpdateRecord* const> updates);
  std::optional<Refusal> apply_withdrawal(const ExecutedOrder& order, const Withdraw& request);
  std::optional<Refusal> apply_transfer(TraderIndex sender, const protocol::Transfer& request);
  std::optional<Refusal> apply_operation(const ExecutedOrder& order, uint64_t time_ms);
  void apply_resting_cancels(std::span<const ExecutedOrder> orders, uint64_t time_ms);
  void add_outcome(const ExecutedOrder& order, const std::optional<Refusal>& refusal);
  void apply_order(const ExecutedOrder& order, uint64_t time_ms);
  // Applies the first of `orders`, with the rest of its bundle if that is atomic. Returns how many it has applied.
  size_t apply_next_orders(std::span<const ExecutedOrder> orders, uint64_t time_ms);
  Objection compare_update(TraderIndex trader, const AccountUpdate& update);

  std::unique_ptr<ExchangeModel> model_;
  std::vector<reference::AccountIndex> account_indexes_;  // By trader.
  std::vector<TraderIndex> traders_;                      // By account.
  std::vector<uint64_t> fill_counts_;                     // By trader, of the fills that have numbers.
  std::vector<bool> are_funded_;                          // By trader.
  std::function<AccountId(TraderIndex)> get_account_id_;
  std::map<AccountId, TraderIndex> traders_by_id_;  // Filled for the first transfer.
  std::multiset<std::pair<TraderIndex, int64_t>> requested_deposits_;
  // The atomic bundles with a refused cancel. The cancels of a bundle that waits are in an earlier block than its
  // orders.
  std::set<Hash> failed_bundle_ids_;

  // Of the current block.
  protocol::ProtocolVersion version_ = 0;
  boost::unordered_flat_map<const ExecutedOrder*, TradingEvent> early_cancel_events_;
  std::vector<ExpectedUpdate> expected_updates_;  // By trader.
  std::vector<TraderIndex> updated_traders_;
};

}  // namespace tuvalo::audit
