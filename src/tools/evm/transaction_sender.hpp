// Sends one account's transactions, one at a time, and replaces a stuck one at higher fees. It stores nothing: the
// nonce is the chain's, so after a restart or a reorganization the next transaction replaces whatever is pending.
//
// An urgent call, such as a lock, waits for no ordinary one: it takes the account's first unused nonce, with fees that
// transaction_fees.hpp reserves for it.
#pragma once

#include <map>

#include "evm/rpc_client.hpp"
#include "evm/transaction_fees.hpp"

namespace tuvalo::evm {

struct SenderOptions {
  uint32_t max_fee_gwei = 500;  // per gas, of an ordinary transaction
  Duration resend_interval = 36s;
};

// Not thread-safe. `rpc` must outlive it.
class TransactionSender {
 public:
  // send_call() leaves the price of this much gas in the account for urgent calls.
  static constexpr uint64_t reserved_gas = 1'000'000;

  TransactionSender(RpcClient& rpc, AccountKey key, SenderOptions options = {})
      : rpc_(rpc), key_(std::move(key)), options_(options) {}

  const Address& get_address() const { return key_.get_address(); }

  // Sends `call` with the account's next nonce as of `block_hash`, from which the caller has concluded that it is
  // needed. So a call that a later block holds is not repeated. Returns nothing while an accepted transaction with that
  // nonce is younger than the resend interval, unless `is_urgent` and it is another call. Repeats the error of a failed
  // attempt until the next one is due. An urgent call must revert once it has been executed.
  [[nodiscard]] Result<std::optional<Word>> send_call(const Call& call, const Word& block_hash, bool is_urgent);
  bool is_repeating_error() const { return attempts_.last_error && std::chrono::steady_clock::now() < resend_time_; }
  // Executes `call` at most once, and waits for its receipt. Fails if it reverts.
  [[nodiscard]] Result<Receipt> execute_call(const Call& call, Duration timeout = default_timeout) {
    return execute_for_purpose(call, timeout, Purpose::foreground);
  }
  // It also takes the next nonce once another process's transaction has taken its own.
  [[nodiscard]] Result<Receipt> execute_urgent_call(const Call& call) {
    return execute_for_purpose(call, default_timeout, Purpose::urgent);
  }
  // After execute_call() has failed: whether its transaction may still be included. A provider may pass a transaction
  // to several nodes and return the error of one, so only a receipt settles one that has been sent.
  bool may_have_effect() const { return !sent_hashes_.empty(); }

 private:
  static constexpr Duration default_timeout = 300s;

  // A background call comes from send_call(), and a foreground one from execute_call().
  enum class Purpose : uint8_t { background, foreground, urgent };

  // The transactions with one nonce.
  struct Attempts {
    uint64_t nonce = 0;
    std::optional<Call> last_call;
    bool is_urgent = false;            // of `last_call`
    std::optional<Error> last_error;   // of `last_call`
    std::optional<Fees> pending_fees;  // The next transaction must outbid them.
    bool has_accepted_transaction = false;
  };

  Result<uint64_t> fetch_urgent_nonce(uint64_t min_nonce);
  Result<Transaction> build_transaction(const Call& call, Purpose purpose);
  Result<std::optional<Word>> send_with_nonce(const Call& call, uint64_t nonce, Purpose purpose);
  std::optional<Receipt> find_receipt();
  Result<Receipt> execute_for_purpose(const Call& call, Duration timeout, Purpose purpose);

  RpcClient& rpc_;
  AccountKey key_;
  SenderOptions options_;
  Attempts attempts_;
  std::chrono::steady_clock::time_point resend_time_;
  // These are of execute_call().
  std::map<Word, uint64_t> sent_hashes_;  // with each nonce
  uint64_t gas_offset_ = 0;               // random, and added to the gas limit
  uint64_t next_nonce_ = 0;               // after that of the last receipt, which a backend that lags does not count
};

}  // namespace tuvalo::evm
