#include "ingress/read_scheduler.hpp"

namespace tuvalo::ingress {

constexpr Duration repayment_interval = 10ms;

void ReadScheduler::submit_read(const crypto::AccountId& account, Read read) {
  if (debtors_.empty()) schedule_repayment();
  Debtor& debtor = debtors_[account];
  if (debtor.item_count > burst_item_count)
    return debtor.reads.push_back({clock_.get_now() + max_wait, std::move(read)});
  debtor.item_count += read(true);
}

void ReadScheduler::schedule_repayment() {
  runner_.post_after(repayment_interval, [weak = weak_from_this()] {
    if (const auto scheduler = weak.lock()) scheduler->repay_debts();
  });
}

void ReadScheduler::repay_debts() {
  const Instant now = clock_.get_now();
  uint64_t credit = items_per_second / (1s / repayment_interval);
  size_t unpaid_count = debtors_.size();
  for (auto& [account, debtor] : debtors_) {
    // What a small debtor does not need goes to the next ones.
    const uint64_t share = std::min(debtor.item_count, std::max<uint64_t>(1, credit / unpaid_count--));
    debtor.item_count -= share;
    credit -= std::min(credit, share);
    for (; !debtor.reads.empty(); debtor.reads.pop_front()) {
      const bool is_admitted = debtor.item_count <= burst_item_count;
      if (!is_admitted && now < debtor.reads.front().expires_at) break;
      debtor.item_count += debtor.reads.front().run(is_admitted);
    }
  }
  std::erase_if(debtors_, [](const auto& entry) { return entry.second.item_count == 0; });
  if (!debtors_.empty()) schedule_repayment();
}

}  // namespace tuvalo::ingress
