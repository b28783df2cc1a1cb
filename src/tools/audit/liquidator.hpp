// Recomputes a block's liquidations and final settlements: their order, slices and insurance payments, and where the
// block's limits interrupt them. It reads no update.
#pragma once

#include "audit/deleverager.hpp"
#include "audit/matcher.hpp"

namespace tuvalo::audit {

class Liquidator {
 public:
  Liquidator(ExchangeModel& model, Matcher& matcher) : model_(model), matcher_(matcher) {}

  void recompute_block();

 private:
  // Returns false if a bankrupt account may still wait.
  bool run_liquidations();
  void liquidate_account(Account& account, bool is_resumed);
  void liquidate_group(Account& account, Group group, bool is_resumed);
  void close_on_book(Account& account, MarketId id);
  // Returns whether all of `size` filled.
  bool match_slice(Account& account, MarketId id, int64_t size);
  void deleverage_group(Account& account, Group group, const std::vector<MarketId>& ids);
  // Cancels one order or closes one pair of positions. Returns false if none is left.
  bool continue_settlement(MarketId id);

  ExchangeModel& model_;
  Matcher& matcher_;
  LiquidationBudget budget_;
  Reviewer reviewer_{model_};
  Deleverager deleverager_{model_, reviewer_, budget_};
  int previous_version_ = 1;
  int discovery_wait_count_ = 0;  // Blocks for which liquidations have waited for Reviewer::review_accounts().
  Account* interrupted_account_ = nullptr;
};

}  // namespace tuvalo::audit
