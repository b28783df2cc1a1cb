#include "evm/transaction_sender.hpp"

#include <thread>

#include "wallet/keccak.hpp"

namespace tuvalo::evm {
namespace {

using std::chrono::steady_clock;

constexpr Duration receipt_poll_interval = 100ms;
// After a refusal, such as of an underpriced replacement of a transaction that an earlier process sent.
constexpr Duration refusal_retry_interval = 1s;

// Nodes replace a transaction only if both fees are a tenth higher.
uint64_t increase_fee(uint64_t fee_wei) { return fee_wei + fee_wei / 4 + 1; }

}  // namespace

Result<std::optional<Word>> TransactionSender::send_call(const Call& call, uint64_t block, bool is_urgent) {
  return send_with_nonce(call, TUVALO_TRY(rpc_.fetch_nonce(get_address(), format_quantity(block))), is_urgent);
}

Result<std::optional<Word>> TransactionSender::send_with_nonce(const Call& call, uint64_t nonce, bool is_urgent) {
  const bool is_replacement = last_transaction_ && last_transaction_->nonce == nonce;
  if (is_replacement && steady_clock::now() < resend_time_ && (!is_urgent || last_transaction_->call == call))
    return std::nullopt;

  const uint64_t fee_limit_wei = options_.max_fee_gwei * wei_per_gwei;
  const uint64_t gas = TUVALO_TRY(rpc_.estimate_gas(get_address(), call));
  const uint64_t base_fee_wei = std::min(TUVALO_TRY(rpc_.fetch_block("latest")).base_fee_wei, fee_limit_wei);
  uint64_t priority_fee_wei = std::min(TUVALO_TRY(rpc_.fetch_quantity("eth_maxPriorityFeePerGas")), fee_limit_wei);
  uint64_t max_fee_wei = 2 * base_fee_wei + priority_fee_wei;
  if (is_replacement) {
    priority_fee_wei = std::max(priority_fee_wei, increase_fee(last_transaction_->priority_fee_wei));
    max_fee_wei = std::max({max_fee_wei, priority_fee_wei, increase_fee(last_transaction_->max_fee_wei)});
  }
  last_transaction_ = Transaction{.chain_id = TUVALO_TRY(rpc_.fetch_quantity("eth_chainId")),
                                  .nonce = nonce,
                                  .priority_fee_wei = std::min(priority_fee_wei, fee_limit_wei),
                                  .max_fee_wei = std::min(max_fee_wei, fee_limit_wei),
                                  .gas_limit = gas + gas / 4,
                                  .call = call};
  const Bytes signed_bytes = key_.sign_transaction(*last_transaction_);
  resend_time_ = steady_clock::now() + refusal_retry_interval;
  TUVALO_TRY(rpc_.call_method("eth_sendRawTransaction", {format_data(signed_bytes)}));
  resend_time_ = steady_clock::now() + options_.resend_interval;
  return wallet::compute_keccak_256(signed_bytes);
}

Result<Receipt> TransactionSender::execute_call(const Call& call, Duration timeout) {
  const uint64_t nonce = TUVALO_TRY(rpc_.fetch_nonce(get_address(), "pending"));
  last_transaction_.reset();
  std::vector<Word> hashes{TUVALO_TRY(send_with_nonce(call, nonce, true)).value()};
  for (const auto deadline = steady_clock::now() + timeout; steady_clock::now() < deadline;) {
    for (const Word& hash : hashes) {
      const std::optional<Receipt> receipt = rpc_.fetch_receipt(hash).value_or(std::nullopt);
      if (receipt && !receipt->is_success) return make_error("transaction {} reverted", format_data(hash));
      if (receipt) return *receipt;
    }
    // A replacement fails once an earlier transaction is included, whose receipt the next round finds.
    if (const auto hash = send_with_nonce(call, nonce, false).value_or(std::nullopt)) hashes.push_back(*hash);
    std::this_thread::sleep_for(receipt_poll_interval);
  }
  return make_error("transaction {} with nonce {} is not included after {} s, and still may be",
                    format_data(hashes.back()), nonce, timeout / 1s);
}

}  // namespace tuvalo::evm
