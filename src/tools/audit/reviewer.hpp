// Recomputes which accounts each block values, and the queue of those that it finds under their maintenance margin.
// docs/trading-rules.md, "Finding the accounts", has the rules.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "audit/exchange_model.hpp"

namespace tuvalo::audit {

class Reviewer {
 public:
  explicit Reviewer(ExchangeModel& model) : model_(model) {}

  // Returns false if the block's work ran out before every crossed review level was visited.
  bool review_accounts();
  // Returns whether the account can be liquidated, and then queues it at its current priority.
  bool queue_if_due(Account& account);
  // Returns null if the queue is empty.
  Account* take_next_account();
  bool has_priority_below(int64_t priority) const { return !queue_.empty() && queue_.begin()->first < priority; }

 private:
  bool visit_crossed_levels(MarketId id, Side side, int64_t& work);
  void review_account(Account& account);
  void set_review_levels(Account& account);

  ExchangeModel& model_;
  absl::btree_set<std::pair<Int128, uint32_t>> queue_;
  boost::unordered_flat_map<uint32_t, Int128> priorities_;
  boost::unordered_flat_set<uint32_t> valued_accounts_;  // For a level that the current block found crossed.
};

}  // namespace tuvalo::audit
