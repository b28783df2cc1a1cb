#include "bridge/transactions.hpp"

#include <boost/algorithm/string/trim.hpp>
#include <boost/json.hpp>
#include <map>
#include <thread>

namespace tuvalo::bridge {

namespace json = boost::json;
using std::chrono::steady_clock;

namespace {

constexpr Duration redemption_poll_interval = 250ms;
// A checkpoint and a payment, and both again after a recovery.
constexpr size_t max_redemption_call_count = 4;
constexpr uint16_t max_lock_stake_bps = 3'333;  // as in the contract

Result<uint64_t> fetch_number(evm::RpcClient& rpc, const evm::Address& contract, ByteView call_data) {
  const Bytes reply = TUVALO_TRY(rpc.call_contract(contract, call_data));
  return evm::AbiReader(reply).read_uint(0);
}

// USDT refuses to change an allowance unless the old or the new one is zero.
Result<> approve_amount(evm::RpcClient& rpc, evm::TransactionSender& sender, const evm::Address& token,
                        const evm::Address& spender, uint64_t amount) {
  const auto approve = [&](uint64_t allowance) {
    return sender.execute_call({token, evm::encode_call("approve(address,uint256)",
                                                        {evm::encode_address(spender), evm::encode_uint(allowance)})});
  };
  const Bytes query = evm::encode_call("allowance(address,address)",
                                       {evm::encode_address(sender.get_address()), evm::encode_address(spender)});
  if (TUVALO_TRY(fetch_number(rpc, token, query)) > 0) TUVALO_TRY(approve(0));
  TUVALO_TRY(approve(amount));
  return {};
}

}  // namespace

Result<evm::Receipt> deploy_bytecode(evm::TransactionSender& sender, const Path& bytecode_file, ByteView arguments) {
  Result<Bytes> data = evm::parse_data(boost::trim_copy(TUVALO_TRY(launch::read_text_file(bytecode_file))));
  if (!data || data->empty()) return make_error("{} has no bytecode in hexadecimal", bytecode_file.string());
  data->insert(data->end(), arguments.begin(), arguments.end());
  const evm::Receipt receipt = TUVALO_TRY(sender.execute_call({.data = std::move(*data)}));
  if (!receipt.contract_address) return make_error("the deployment's receipt names no contract");
  return receipt;
}

Result<> check_periods(uint32_t dispute_s, uint32_t handover_s) {
  if (dispute_s > 0 && handover_s > dispute_s) return {};
  return make_error("--dispute-seconds is {}, expected at least 1 and less than --handover-seconds {}", dispute_s,
                    handover_s);
}

Result<evm::Receipt> deploy_bridge(evm::TransactionSender& sender, const Path& bytecode_file,
                                   const execution::BridgeView& view, const ContractSettings& settings) {
  if (!view.is_current) return make_error("the validator is catching up, or is not in the validator set");
  TUVALO_TRY(check_periods(settings.dispute_s, settings.handover_s));
  if (settings.lock_stake_bps == 0 || settings.lock_stake_bps > max_lock_stake_bps)
    return make_error("--lock-stake-bps is {}, expected 1 to {}", settings.lock_stake_bps, max_lock_stake_bps);
  // The chain would never credit a deposit whose id is taken.
  if (view.last_deposit_id >= settings.first_deposit_id) {
    return make_error("--first-deposit-id is {}, expected more than {}, which the chain has credited",
                      settings.first_deposit_id, *view.last_deposit_id);
  }
  const auto& [epoch, set] = *view.sets.rbegin();
  return deploy_bytecode(sender, bytecode_file, encode_constructor_arguments(view.chain_id, settings, epoch, set));
}

Result<evm::Address> fetch_token(evm::RpcClient& rpc, const evm::Address& contract) {
  const Bytes reply = TUVALO_TRY(rpc.call_contract(contract, evm::encode_call("token()")));
  if (reply.empty()) return make_error("the EVM chain has no contract at {}", evm::format_data(contract));
  return protocol::get_evm_address(TUVALO_TRY(evm::AbiReader(reply).read_word(0)));
}

Result<evm::Receipt> send_deposit(evm::RpcClient& rpc, evm::TransactionSender& sender, const evm::Address& contract,
                                  const protocol::Deposit& deposit) {
  if (deposit.amount.value < protocol::micro_usd_per_usd)
    return make_error("the contract takes no deposit below 1 USD");
  const evm::Address token = TUVALO_TRY(fetch_token(rpc, contract));
  if (TUVALO_TRY(fetch_number(rpc, contract, evm::encode_call("isLocked()"))) != 0)
    return make_error("the contract is locked, and takes no deposit until a recovery");
  const uint64_t balance = TUVALO_TRY(
      fetch_number(rpc, token, evm::encode_call("balanceOf(address)", {evm::encode_address(sender.get_address())})));
  if (balance < static_cast<uint64_t>(deposit.amount.value)) {
    return make_error("{} holds {} micro-USD of the token, expected {}", evm::format_data(sender.get_address()),
                      balance, deposit.amount);
  }
  TUVALO_TRY(approve_amount(rpc, sender, token, contract, deposit.amount.value));
  return sender.execute_call({contract, encode_deposit_call(deposit)});
}

Result<json::object> fetch_withdrawal(const std::string& bridge_url, const protocol::WithdrawalId& id) {
  net::HttpClient client(bridge_url, {.max_body_bytes = size_t{1} << 20});
  json::error_code error;
  json::value reply = json::parse(TUVALO_TRY(get_body(client.get("/v1/withdrawals/" + to_hex(id)))), error);
  if (!reply.is_object() || !reply.get_object()["state"].is_string())
    return make_error("{} is no bridge process", bridge_url);
  return std::move(reply.get_object());
}

Result<> redeem_withdrawal(const std::string& bridge_url, const protocol::WithdrawalId& id,
                           evm::TransactionSender& sender, const evm::Address& contract, Duration timeout,
                           std::ostream& progress) {
  TUVALO_TRY(net::parse_url(bridge_url));
  std::map<Bytes, uint64_t> call_blocks;  // where each call of this run was included
  bool is_stuck = false;
  // Returns the withdrawal's state.
  const auto advance = [&]() -> Result<std::string> {
    json::object status = TUVALO_TRY(fetch_withdrawal(bridge_url, id));
    std::string state(status["state"].get_string());
    if (!status["call_data"].is_string()) return state;
    const Bytes data = TUVALO_TRY(evm::parse_data(status["call_data"].get_string()));
    if (!is_redemption_call(data)) return make_error("the bridge process proposed a call that redeems nothing");
    if (const auto call = call_blocks.find(data); call != call_blocks.end()) {
      json::error_code error;
      is_stuck = status["evm_block"].to_number<uint64_t>(error) >= call->second;
      if (!is_stuck || state != "payable") return state;
      return make_error("{} micro-USD are paid, and {}", json::serialize(status["paid_micro_usd"]),
                        status["has_failed_transfer"] == true ? "the token refused the transfer"
                                                              : "the contract's limits allow no more now");
    }
    if (call_blocks.size() >= max_redemption_call_count) {
      is_stuck = true;
      return make_error("the bridge process proposed more than {} calls", max_redemption_call_count);
    }
    const evm::Receipt receipt = TUVALO_TRY(sender.execute_call({contract, data}, timeout));
    call_blocks[data] = receipt.block_number;
    progress << fmt::format("sent transaction {}\n", evm::format_data(receipt.transaction_hash));
    return state;
  };
  std::string last_state = "the timeout is 0";
  for (const auto deadline = steady_clock::now() + timeout; !is_stuck && steady_clock::now() < deadline;) {
    const Result<std::string> outcome = advance();
    const std::string state = outcome ? *outcome : outcome.error().message;
    if (std::exchange(last_state, state) != state) progress << state << '\n';
    if (state == "paid") return {};
    std::this_thread::sleep_for(redemption_poll_interval);
  }
  return make_error("the withdrawal is not paid in full, and it is safe to run this again: {}", last_state);
}

}  // namespace tuvalo::bridge
