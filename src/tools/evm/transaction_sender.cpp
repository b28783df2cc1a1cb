#include "evm/transaction_sender.hpp"

#include <thread>

#include "crypto/random.hpp"
#include "wallet/keccak.hpp"

namespace tuvalo::evm {
namespace {

using std::chrono::steady_clock;

constexpr Duration receipt_poll_interval = 100ms;
// After a refusal, such as of an underpriced replacement of a transaction that an earlier process sent.
constexpr Duration refusal_retry_interval = 1s;
// execute_call() retries for this long before anything is sent, because the next request may reach another backend.
constexpr Duration preparation_timeout = 3s;
// Signatures are deterministic. Without a random gas limit, two processes that make the same call would sign the same
// transaction, and each would take its receipt for its own.
constexpr uint64_t gas_offset_count = 16'384;

// The texts are those of geth, reth, Nethermind and anvil. A missed one only delays a transaction.
bool is_already_known(const Error& error) {
  return std::ranges::any_of(std::array{"already known", "AlreadyKnown", "already imported"},
                             [&](const char* text) { return error.message.find(text) != std::string::npos; });
}

bool is_underpriced_replacement(const Error& error) {
  return error.message.find("replacement transaction underpriced") != std::string::npos;
}

}  // namespace

// It ignores pending transactions.
Result<uint64_t> TransactionSender::fetch_urgent_nonce(uint64_t min_nonce) {
  return std::max(min_nonce, TUVALO_TRY(rpc_.fetch_nonce(get_address(), "latest")));
}

Result<std::optional<Word>> TransactionSender::send_call(const Call& call, const Word& block_hash, bool is_urgent) {
  sent_hashes_.clear();
  const Result<uint64_t> nonce = rpc_.fetch_nonce(get_address(), select_block(block_hash));
  if (is_urgent) return send_with_nonce(call, TUVALO_TRY(fetch_urgent_nonce(nonce.value_or(0))), Purpose::urgent);
  if (!nonce) return tl::unexpected(nonce.error());
  return send_with_nonce(call, *nonce, Purpose::background);
}

Result<Transaction> TransactionSender::build_transaction(const Call& call, Purpose purpose) {
  const uint64_t gas = std::min<uint64_t>(TUVALO_TRY(rpc_.estimate_gas(get_address(), call)), UINT32_MAX);
  const FeeInputs inputs{.fee_limit_wei = options_.max_fee_gwei * wei_per_gwei,
                         .base_fee_wei = TUVALO_TRY(rpc_.fetch_block("latest")).base_fee_wei,
                         .suggested_priority_fee_wei = TUVALO_TRY(rpc_.fetch_quantity("eth_maxPriorityFeePerGas")),
                         .gas_limit = gas + gas / 4 + (purpose == Purpose::foreground ? gas_offset_ : 0),
                         .balance_wei = TUVALO_TRY(rpc_.fetch_balance(get_address())),
                         .pending_fees = attempts_.pending_fees};
  const Fees fees = purpose == Purpose::urgent ? choose_urgent_fees(inputs) : choose_ordinary_fees(inputs);
  const uint64_t required_gas = inputs.gas_limit + (purpose == Purpose::background ? reserved_gas : 0);
  if (inputs.balance_wei != UINT64_MAX && inputs.balance_wei / std::max<uint64_t>(required_gas, 1) < fees.max_fee_wei) {
    return make_error("{} has {} wei, which is too little for the transaction's gas{}", format_data(get_address()),
                      inputs.balance_wei, purpose == Purpose::background ? " and the reserve for a lock" : "");
  }
  return Transaction{.chain_id = TUVALO_TRY(rpc_.fetch_quantity("eth_chainId")),
                     .nonce = attempts_.nonce,
                     .priority_fee_wei = fees.priority_fee_wei,
                     .max_fee_wei = fees.max_fee_wei,
                     .gas_limit = inputs.gas_limit,
                     .call = call};
}

Result<std::optional<Word>> TransactionSender::send_with_nonce(const Call& call, uint64_t nonce, Purpose purpose) {
  const bool is_urgent = purpose == Purpose::urgent;
  if (attempts_.nonce != nonce) attempts_ = {.nonce = nonce};
  const bool skips_wait = is_urgent && attempts_.last_call != call && !(attempts_.is_urgent && attempts_.last_error);
  if (attempts_.last_call && steady_clock::now() < resend_time_ && !skips_wait) {
    if (attempts_.last_error) return tl::unexpected(*attempts_.last_error);
    return std::nullopt;
  }
  const Transaction transaction = TUVALO_TRY(build_transaction(call, purpose));
  const Bytes signed_bytes = key_.sign_transaction(transaction);
  const Word hash = wallet::compute_keccak_256(signed_bytes);
  sent_hashes_[hash] = nonce;
  const auto reply = rpc_.call_method("eth_sendRawTransaction", {format_data(signed_bytes)});
  const bool is_accepted = reply || is_already_known(reply.error());
  attempts_.last_call = call;
  attempts_.is_urgent = is_urgent;
  attempts_.last_error = is_accepted ? std::nullopt : std::optional(reply.error());
  resend_time_ = steady_clock::now() + (is_accepted ? options_.resend_interval : refusal_retry_interval);
  // A failure raises the fees only while the node holds a transaction whose fees are unknown. Otherwise a rate limit or
  // an empty gas balance would raise them to the maximum.
  if (is_accepted || (is_urgent && is_underpriced_replacement(reply.error())) ||
      (!attempts_.has_accepted_transaction && rpc_.fetch_nonce(get_address(), "pending").value_or(0) > nonce))
    attempts_.pending_fees = Fees{transaction.priority_fee_wei, transaction.max_fee_wei};
  if (!is_accepted) return tl::unexpected(reply.error());
  attempts_.has_accepted_transaction = true;
  return hash;
}

// An urgent call may have succeeded with one nonce and reverted with the next.
std::optional<Receipt> TransactionSender::find_receipt() {
  std::optional<Receipt> found;
  for (const auto& [hash, nonce] : sent_hashes_) {
    const std::optional<Receipt> receipt = rpc_.fetch_receipt(hash).value_or(std::nullopt);
    if (!receipt) continue;
    next_nonce_ = std::max(next_nonce_, nonce + 1);
    if (!found || receipt->is_success) found = receipt;
  }
  if (found) sent_hashes_.clear();
  return found;
}

Result<Receipt> TransactionSender::execute_for_purpose(const Call& call, Duration timeout, Purpose purpose) {
  attempts_ = {};
  gas_offset_ = crypto::get_system_random().generate_u64() % gas_offset_count;
  sent_hashes_.clear();
  const auto send = [&]() -> Result<std::optional<Word>> {
    uint64_t nonce = std::max(next_nonce_, attempts_.nonce);
    if (purpose == Purpose::urgent) {
      nonce = TUVALO_TRY(fetch_urgent_nonce(nonce));
    } else if (!may_have_effect()) {
      nonce = std::max(nonce, TUVALO_TRY(rpc_.fetch_nonce(get_address(), "pending")));
    }
    return send_with_nonce(call, nonce, purpose);
  };
  for (const auto start_time = steady_clock::now();; std::this_thread::sleep_for(receipt_poll_interval)) {
    // A replacement fails once an earlier transaction is included, whose receipt then follows.
    const Result<std::optional<Word>> sent = send();
    const auto elapsed_time = steady_clock::now() - start_time;
    if (!sent && !may_have_effect() && elapsed_time >= std::min(timeout, preparation_timeout))
      return tl::unexpected(sent.error());
    if (const std::optional<Receipt> receipt = find_receipt()) {
      if (receipt->is_success) return *receipt;
      return make_error("transaction {} reverted", format_data(receipt->transaction_hash));
    }
    if (elapsed_time < timeout) continue;
    return make_error("the transaction of {} with nonce {} is not included after {} s, and still may be{}",
                      format_data(get_address()), attempts_.nonce, timeout / 1s,
                      sent ? "" : ": " + sent.error().message);
  }
}

}  // namespace tuvalo::evm
