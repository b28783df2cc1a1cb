// Sends one account's transactions, one at a time, and replaces a stuck one at higher fees. It stores nothing: the
// nonce is the chain's, so after a restart or a reorganization the next transaction replaces whatever is pending.
#pragma once

#include <set>

#include "evm/rpc_client.hpp"

namespace tuvalo::evm {

inline constexpr uint64_t wei_per_gwei = 1'000'000'000;

struct SenderOptions {
  uint32_t max_fee_gwei = 500;  // per gas
  Duration resend_interval = 36s;
};

// Not thread-safe. `rpc` must outlive it.
class TransactionSender {
 public:
  TransactionSender(RpcClient& rpc, AccountKey key, SenderOptions options = {})
      : rpc_(rpc), key_(std::move(key)), options_(options) {}

  const Address& get_address() const { return key_.get_address(); }

  // Sends `call` with the account's next nonce as of `block`, from which the caller has concluded that it is needed. So
  // a call that a later block holds is not repeated. Returns nothing while a transaction with that nonce is younger
  // than the resend interval, unless `is_urgent` and it is another call.
  [[nodiscard]] Result<std::optional<Word>> send_call(const Call& call, uint64_t block, bool is_urgent);
  // Executes `call` at most once, and waits for its receipt. Fails if it reverts.
  [[nodiscard]] Result<Receipt> execute_call(const Call& call, Duration timeout = 300s);
  // After execute_call() has failed: whether its transaction may still be included.
  bool may_have_effect() const { return !attempts_.sent_hashes.empty(); }

 private:
  // The transactions with one nonce.
  struct Attempts {
    std::optional<Transaction> last_transaction;
    std::optional<Transaction> outbid_transaction;  // The next one's fees must exceed its fees.
    bool has_accepted_transaction = false;
    std::set<Word> sent_hashes;  // of those that the node has not refused
  };

  Result<Transaction> build_transaction(const Call& call, uint64_t nonce);
  Result<std::optional<Word>> send_with_nonce(const Call& call, uint64_t nonce, bool is_urgent);

  RpcClient& rpc_;
  AccountKey key_;
  SenderOptions options_;
  Attempts attempts_;
  std::chrono::steady_clock::time_point resend_time_;
};

}  // namespace tuvalo::evm
