// The transactions that a person sends: the deployment, a deposit and a redemption. Each function blocks until its
// transactions are included.
#pragma once

#include <ostream>

#include "bridge/contract_calls.hpp"
#include "bridge/validator_client.hpp"

namespace tuvalo::bridge {

// The file has the creation bytecode in hexadecimal, as `make contracts` writes it.
[[nodiscard]] Result<evm::Receipt> deploy_bytecode(evm::TransactionSender& sender, const Path& bytecode_file,
                                                   ByteView arguments = {});
[[nodiscard]] Result<> check_periods(uint32_t dispute_s, uint32_t handover_s);
// Installs the newest set of `view`.
[[nodiscard]] Result<evm::Receipt> deploy_bridge(evm::TransactionSender& sender, const Path& bytecode_file,
                                                 const execution::BridgeView& view, const ContractSettings& settings);

[[nodiscard]] Result<evm::Address> fetch_token(evm::RpcClient& rpc, const evm::Address& contract);
// Approves the amount and deposits it. The contract chooses the id.
[[nodiscard]] Result<evm::Receipt> send_deposit(evm::RpcClient& rpc, evm::TransactionSender& sender,
                                                const evm::Address& contract, const protocol::Deposit& deposit);

// Returns the reply of the bridge process at `bridge_url`.
[[nodiscard]] Result<boost::json::object> fetch_withdrawal(const std::string& bridge_url,
                                                           const protocol::WithdrawalId& id);
// Sends whichever of the checkpoint and the payment nobody else sends, until the withdrawal is paid. A dishonest bridge
// process can waste the sender's gas or misreport the state, but can move none of its tokens.
[[nodiscard]] Result<> redeem_withdrawal(const std::string& bridge_url, const protocol::WithdrawalId& id,
                                         evm::TransactionSender& sender, const evm::Address& contract, Duration timeout,
                                         std::ostream& progress);

}  // namespace tuvalo::bridge
