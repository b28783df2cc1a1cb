#include "bridge/transactions.hpp"

#include <boost/algorithm/string/trim.hpp>
#include <boost/json.hpp>
#include <set>
#include <thread>

namespace tuvalo::bridge {

namespace json = boost::json;
using std::chrono::steady_clock;

namespace {

constexpr Duration redemption_poll_interval = 250ms;

}  // namespace

Result<evm::Receipt> deploy_bytecode(evm::TransactionSender& sender, const Path& bytecode_file, ByteView arguments) {
  Result<Bytes> data = evm::parse_data(boost::trim_copy(TUVALO_TRY(launch::read_text_file(bytecode_file))));
  if (!data || data->empty()) return make_error("{} has no bytecode in hexadecimal", bytecode_file.string());
  data->insert(data->end(), arguments.begin(), arguments.end());
  const evm::Receipt receipt = TUVALO_TRY(sender.execute_call({.data = std::move(*data)}));
  if (!receipt.contract_address) return make_error("the deployment's receipt names no contract");
  return receipt;
}

Result<evm::Receipt> deploy_bridge(evm::TransactionSender& sender, const Path& bytecode_file,
                                   const execution::BridgeView& view, const ContractSettings& settings) {
  if (!view.is_current) return make_error("the validator is catching up, or is not in the validator set");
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
  const Bytes approval = evm::encode_call("approve(address,uint256)",
                                          {evm::encode_address(contract), evm::encode_uint(deposit.amount.value)});
  TUVALO_TRY(sender.execute_call({TUVALO_TRY(fetch_token(rpc, contract)), approval}));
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
  std::set<Bytes> executed_calls;
  // Returns the withdrawal's state.
  const auto advance = [&]() -> Result<std::string> {
    json::object status = TUVALO_TRY(fetch_withdrawal(bridge_url, id));
    const std::string state(status["state"].get_string());
    if (!status["call_data"].is_string()) return state;
    const Bytes data = TUVALO_TRY(evm::parse_data(status["call_data"].get_string()));
    if (!is_redemption_call(data)) return make_error("the bridge process proposed a call that redeems nothing");
    if (executed_calls.contains(data)) {
      return fmt::format("{}, with {} micro-USD paid{}", state, json::serialize(status["paid_micro_usd"]),
                         status["has_failed_transfer"] == true ? "; the token refused the transfer" : "");
    }
    const evm::Receipt receipt = TUVALO_TRY(sender.execute_call({contract, data}, timeout));
    executed_calls.insert(data);
    progress << fmt::format("sent transaction {}\n", evm::format_data(receipt.transaction_hash));
    return state;
  };
  std::string last_state;
  for (const auto deadline = steady_clock::now() + timeout; steady_clock::now() < deadline;) {
    const Result<std::string> outcome = advance();
    const std::string state = outcome ? *outcome : outcome.error().message;
    if (std::exchange(last_state, state) != state) progress << state << '\n';
    if (state == "paid") return {};
    std::this_thread::sleep_for(redemption_poll_interval);
  }
  return make_error("the withdrawal is not paid in full after {} s, and it is safe to run this again: {}", timeout / 1s,
                    last_state);
}

}  // namespace tuvalo::bridge
