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

Result<Transaction> TransactionSender::build_transaction(const Call& call, uint64_t nonce) {
  const uint64_t fee_limit_wei = options_.max_fee_gwei * wei_per_gwei;
  const uint64_t gas = TUVALO_TRY(rpc_.estimate_gas(get_address(), call));
  const uint64_t base_fee_wei = std::min(TUVALO_TRY(rpc_.fetch_block("latest")).base_fee_wei, fee_limit_wei);
  uint64_t priority_fee_wei = std::min(TUVALO_TRY(rpc_.fetch_quantity("eth_maxPriorityFeePerGas")), fee_limit_wei);
  uint64_t max_fee_wei = 2 * base_fee_wei + priority_fee_wei;
  if (attempts_.outbid_transaction) {
    priority_fee_wei = std::max(priority_fee_wei, increase_fee(attempts_.outbid_transaction->priority_fee_wei));
    max_fee_wei = std::max({max_fee_wei, priority_fee_wei, increase_fee(attempts_.outbid_transaction->max_fee_wei)});
  }
  return Transaction{.chain_id = TUVALO_TRY(rpc_.fetch_quantity("eth_chainId")),
                     .nonce = nonce,
                     .priority_fee_wei = std::min(priority_fee_wei, fee_limit_wei),
                     .max_fee_wei = std::min(max_fee_wei, fee_limit_wei),
                     .gas_limit = gas + gas / 4,
                     .call = call};
}

Result<std::optional<Word>> TransactionSender::send_with_nonce(const Call& call, uint64_t nonce, bool is_urgent) {
  if (!attempts_.last_transaction || attempts_.last_transaction->nonce != nonce) {
    attempts_ = {};
  } else if (steady_clock::now() < resend_time_ && (!is_urgent || attempts_.last_transaction->call == call)) {
    return std::nullopt;
  }
  attempts_.last_transaction = TUVALO_TRY(build_transaction(call, nonce));
  const Bytes signed_bytes = key_.sign_transaction(*attempts_.last_transaction);
  const Word hash = wallet::compute_keccak_256(signed_bytes);
  const auto reply = rpc_.call_method("eth_sendRawTransaction", {format_data(signed_bytes)});
  if (!rpc_.is_last_call_refused()) attempts_.sent_hashes.insert(hash);
  resend_time_ = steady_clock::now() + (reply ? options_.resend_interval : refusal_retry_interval);
  // A failure raises the fees only while the node holds a transaction whose fees are unknown. Otherwise a rate limit or
  // an empty gas balance would raise them to the maximum.
  if (reply || (!attempts_.has_accepted_transaction && rpc_.fetch_nonce(get_address(), "pending").value_or(0) > nonce))
    attempts_.outbid_transaction = attempts_.last_transaction;
  if (!reply) return tl::unexpected(reply.error());
  attempts_.has_accepted_transaction = true;
  return hash;
}

Result<Receipt> TransactionSender::execute_call(const Call& call, Duration timeout) {
  attempts_ = {};
  const uint64_t nonce = TUVALO_TRY(rpc_.fetch_nonce(get_address(), "pending"));
  if (const auto sent = send_with_nonce(call, nonce, true); !sent && !may_have_effect())
    return tl::unexpected(sent.error());
  for (const auto deadline = steady_clock::now() + timeout; steady_clock::now() < deadline;) {
    for (const Word& hash : attempts_.sent_hashes) {
      const std::optional<Receipt> receipt = rpc_.fetch_receipt(hash).value_or(std::nullopt);
      if (!receipt) continue;
      attempts_ = {};
      if (receipt->is_success) return *receipt;
      return make_error("transaction {} reverted", format_data(receipt->transaction_hash));
    }
    // A replacement fails once an earlier transaction is included, whose receipt the next round finds.
    std::ignore = send_with_nonce(call, nonce, false);
    std::this_thread::sleep_for(receipt_poll_interval);
  }
  return make_error("the transaction of {} with nonce {} is not included after {} s, and still may be",
                    format_data(get_address()), nonce, timeout / 1s);
}

}  // namespace tuvalo::evm
