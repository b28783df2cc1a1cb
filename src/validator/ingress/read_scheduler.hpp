// Limits the work of account reads, and shares it equally between accounts. A read is charged for its size after it has
// run, and the account's next read waits until that debt is repaid. An account without debt never waits.
// Each delegated key counts as an account, under its OwnerKey::share_id.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "crypto/keys.hpp"
#include "util/task_runner.hpp"

namespace tuvalo::ingress {

// Used only on `runner`, and owned by a std::shared_ptr.
class ReadScheduler : public std::enable_shared_from_this<ReadScheduler> {
 public:
  // Returns the number of items (orders and positions) that it read. Its argument is false if the read is refused.
  using Read = std::function<uint64_t(bool is_admitted)>;

  // For all accounts together. Copying, encoding and encrypting this many takes about a twentieth of a core.
  static constexpr uint64_t items_per_second = 400'000;
  // The debt up to which an account's reads do not wait.
  static constexpr uint64_t burst_item_count = 2'000;
  // It is below the SDKs' request timeout, so that a client sees the refusal.
  static constexpr Duration max_wait = 500ms;

  ReadScheduler(TaskRunner& runner, const Clock& clock) : runner_(runner), clock_(clock) {}

  // `read` is called exactly once, unless the scheduler is destroyed first.
  void submit_read(const crypto::AccountId& account, Read read);

 private:
  struct WaitingRead {
    Instant expires_at;
    Read run;
  };
  struct Debtor {
    uint64_t item_count = 0;
    std::deque<WaitingRead> reads;
  };

  void schedule_repayment();
  void repay_debts();

  TaskRunner& runner_;
  const Clock& clock_;
  std::map<crypto::AccountId, Debtor> debtors_;  // a repayment is scheduled unless it is empty
};

}  // namespace tuvalo::ingress
