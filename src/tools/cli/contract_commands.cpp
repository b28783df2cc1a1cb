// The bridge process, and the commands that use the bridge contract.
#include <boost/json.hpp>
#include <iostream>

#include "bridge/migration.hpp"
#include "bridge/run.hpp"
#include "bridge/transactions.hpp"
#include "cli/commands.hpp"
#include "cli/session_options.hpp"
#include "crypto/account_id.hpp"
#include "exchange/decimal.hpp"
#include "launch/key_files.hpp"

namespace tuvalo::cli {
namespace {

using launch::Path;

// An EVM node and the account that pays for gas.
struct WalletOptions {
  net::Url rpc_url;
  evm::Address contract{};
  Path key_file;
};

const WalletOptions& add_wallet_options(Command& command) {
  auto& options = command.create_state<WalletOptions>();
  command.add_option("--rpc-url", "URL", options.rpc_url, bridge::parse_rpc_url, "An EVM node").require();
  command.add_option("--contract", "HEX", options.contract, evm::parse_address, "The bridge contract").require();
  command.add_option("--evm-key-file", options.key_file, "The sender's EVM key, in hexadecimal").require();
  return options;
}

// Makes `command` run `action` on the configuration that --config names.
void set_config_action(Command& command, std::function<Result<>(const bridge::Config&)> action) {
  auto& path = command.create_state<Path>();
  command.add_option("--config", path, "The bridge process's TOML configuration file").require();
  command.run = [&path, action = std::move(action)]() -> Result<> {
    return action(TUVALO_TRY(bridge::read_config(path)));
  };
}

Result<uint64_t> parse_micro_usd(const std::string& text) {
  const protocol::Money amount = TUVALO_TRY(exchange::parse_money(text));
  if (amount.value < 0) return make_error("the amount {} is negative", text);
  return amount.value;
}

void add_limit_options(Command& command, bridge::Limits& limits) {
  command.add_option("--hourly-limit", "USD", limits.hourly_micro_usd, parse_micro_usd, "Of all withdrawals").require();
  command.add_option("--daily-limit", "USD", limits.daily_micro_usd, parse_micro_usd, "At least the hourly limit")
      .require();
}

Result<> check_limits(const bridge::Limits& limits) {
  if (limits.hourly_micro_usd > 0 && limits.hourly_micro_usd <= limits.daily_micro_usd) return {};
  return make_error("--hourly-limit must be positive, and at most --daily-limit");
}

void print_receipt(const evm::Receipt& receipt) {
  std::cout << fmt::format("transaction = \"{}\"\nblock = {}\n", evm::format_data(receipt.transaction_hash),
                           receipt.block_number);
}

void add_process_command(Command& root) {
  Command& command = root.add_command("bridge", "Connect a validator to the bridge contract");
  auto& is_check_only = command.create_state<bool>();
  set_config_action(command, [&](const bridge::Config& config) -> Result<> {
    launch::apply_log_level(config.log_level);
    if (!is_check_only) return bridge::run_bridge(config);
    TUVALO_TRY(bridge::check_files(config));
    std::cout << "the configuration is valid\n";
    return {};
  });
  command.add_option("--check", is_check_only, "Only check the configuration and the files that it names");
}

void add_keygen_command(Command& group) {
  Command& command = group.add_command("keygen", "Create an EVM key that pays for gas, and print its address");
  auto& path = command.create_state<Path>();
  command.add_option("--output", path, "The key file to create").require();
  command.run = [&]() -> Result<> {
    const evm::AccountKey key =
        TUVALO_TRY(evm::AccountKey::from_secret(crypto::SecretKey(crypto::get_system_random().generate_bytes<32>())));
    TUVALO_TRY(key.create_file(path));
    std::cout << evm::format_data(key.get_address()) << '\n';
    return {};
  };
}

void add_deploy_command(Command& group) {
  Command& command = group.add_command("deploy", "Deploy the contract with the chain's present validator set");
  auto& settings = command.create_state<bridge::ContractSettings>();
  auto& bytecode_file = command.create_state<Path>();
  auto& is_successor = command.create_state<bool>();
  set_config_action(command, [&](const bridge::Config& config) -> Result<> {
    TUVALO_TRY(check_limits(settings.limits));
    if (config.contract && !is_successor)
      return make_error("evm.contract is set already, and a chain has one contract; --successor replaces it");
    if (is_successor) settings.predecessor = TUVALO_TRY(config.get_contract());
    if (settings.dispute_blocks == 0) settings.dispute_blocks = bridge::get_default_dispute_blocks(settings.dispute_s);
    const execution::BridgeView view =
        TUVALO_TRY(TUVALO_TRY(bridge::ValidatorClient::create(config)).fetch_live_view());
    evm::RpcClient rpc(config.rpc_url);
    evm::TransactionSender sender(rpc, TUVALO_TRY(evm::AccountKey::read_file(config.evm_key_file)), config.sender);
    const uint64_t final_block = TUVALO_TRY(rpc.fetch_block("finalized")).number;
    const evm::Receipt receipt = TUVALO_TRY(bridge::deploy_bridge(sender, bytecode_file, view, settings));
    std::cout << fmt::format("contract = \"{}\"\n", evm::format_data(receipt.contract_address.value()));
    if (is_successor) return {};
    std::cout << fmt::format("first_block = {}\n# Transfer {} USD to it before any bridge starts.\n", final_block,
                             exchange::format_money(protocol::Money(static_cast<int64_t>(view.inflow_micro_usd))));
    return {};
  });
  command.add_option("--bytecode", bytecode_file, "TuvaloBridge.hex, from `make contracts`").require();
  command.add_option("--token", "HEX", settings.token, evm::parse_address, "The collateral").require();
  add_limit_options(command, settings.limits);
  command.add_option("--relay-fee", "USD", settings.relay_fee_micro_usd, parse_micro_usd, "Per withdrawal").require();
  command.add_option("--first-deposit-id", settings.first_deposit_id, "Above every id that the chain has credited")
      .require();
  command.add_option("--dispute-seconds", settings.dispute_s, "From a checkpoint to its first payment");
  command.add_option("--dispute-blocks", settings.dispute_blocks,
                     "The least blocks in that time; 0 means one per 16 s");
  command.add_option("--successor", is_successor, "Deploy it locked, to take over the funds of evm.contract");
  command.add_option("--handover-seconds", settings.handover_s, "From a handover until its set can govern");
  command.add_option("--lock-stake-bps", settings.lock_stake_bps, "The share of stake that can lock");
}

void add_deposit_command(Command& group) {
  Command& command =
      group.add_command("deposit", "Approve and deposit tokens; the chain credits them once that is final");
  auto& deposit = command.create_state<protocol::Deposit>();
  auto& is_operator = command.create_state<bool>();
  command.add_option("amount", "USD", deposit.amount, parse_positive_usd, "At least 1").require();
  command
      .add_option("--account", "ID", deposit.account, crypto::parse_account_id, "As `key show` or `stake id` prints it")
      .require();
  command.footer = "Exits with 1 if nothing was deposited, and with 3 if a transaction may still be included.";
  command.add_option("--operator", is_operator, "Credit the balance from which this operator bonds");
  command.run = [&, &options = add_wallet_options(command)]() -> Result<> {
    if (is_operator) deposit.target = protocol::DepositTarget::operator_balance;
    evm::RpcClient rpc(options.rpc_url);
    evm::TransactionSender sender(rpc, TUVALO_TRY(evm::AccountKey::read_file(options.key_file)));
    Result<evm::Receipt> receipt = bridge::send_deposit(rpc, sender, options.contract, deposit);
    if (receipt || sender.may_have_effect()) command.failure_exit_code = possible_effect_exit_code;
    print_receipt(TUVALO_TRY(std::move(receipt)));
    return {};
  };
}

Result<bridge::ContractReader> create_reader(evm::RpcClient& rpc, const bridge::Config& config) {
  return bridge::ContractReader(rpc, config.first_block,
                                bridge::read_final_history(config.data_directory, TUVALO_TRY(config.get_contract())));
}

using ProposalFiller = std::function<Result<>(const bridge::Config&, evm::RpcClient&, const bridge::ContractState&)>;

// `fill_proposal` sets the fields of `proposal` that depend on its kind.
void set_proposal_action(Command& command, bridge::Proposal& proposal, ProposalFiller fill_proposal) {
  auto& output_path = command.create_state<Path>();
  auto& lifetime_s = command.create_state<uint32_t>() = 86'400;
  set_config_action(command, [&, fill_proposal = std::move(fill_proposal)](const bridge::Config& config) -> Result<> {
    evm::RpcClient rpc(config.rpc_url);
    const bridge::ContractStatePtr contract = TUVALO_TRY(TUVALO_TRY(create_reader(rpc, config)).read_state());
    proposal.contract = contract->summary.identity;
    proposal.statement.generation = contract->history.generation;
    proposal.statement.expiry_time_s = contract->head.time_s + lifetime_s;
    if (fill_proposal) TUVALO_TRY(fill_proposal(config, rpc, *contract));
    const std::string text = bridge::format_proposal(proposal);
    TUVALO_TRY(launch::create_text_file(output_path, text));
    std::cout << text;
    return {};
  });
  command.add_option("--output", output_path, "The proposal file to create").require();
  if (proposal.statement.kind == bridge::StatementKind::recovery)
    command.add_option("--lifetime-seconds", lifetime_s, "Until the contract refuses it");
}

const bool& add_stale_set_option(Command& command) {
  auto& allows_stale_set = command.create_state<bool>();
  command.add_option("--allow-stale-set", allows_stale_set, "Skip the check that the set is the chain's present one");
  return allows_stale_set;
}

void add_lock_proposal_command(Command& group) {
  Command& command = group.add_command("propose-lock", "Write a lock for operator keys to sign");
  set_proposal_action(command, command.create_state<bridge::Proposal>(), nullptr);
}

void add_recovery_proposal_command(Command& group) {
  Command& command = group.add_command(
      "propose-recovery",
      "Write a recovery, which cancels all checkpoints, installs the chain's present set and unlocks");
  auto& proposal = command.create_state<bridge::Proposal>();
  proposal.statement.kind = bridge::StatementKind::recovery;
  const bool& allows_stale_set = add_stale_set_option(command);
  set_proposal_action(command, proposal, [&](const bridge::Config& config, auto&, auto&) -> Result<> {
    TUVALO_TRY(check_limits(proposal.statement.limits));
    bridge::ValidatorClient validator = TUVALO_TRY(bridge::ValidatorClient::create(config));
    const execution::BridgeView view =
        TUVALO_TRY(allows_stale_set ? validator.fetch_view() : validator.fetch_live_view());
    proposal.statement.number = view.sets.rbegin()->first.value;
    proposal.next_set = view.sets.rbegin()->second;
    return {};
  });
  add_limit_options(command, proposal.statement.limits);
}

void add_move_proposal_command(Command& group) {
  Command& command = group.add_command("propose-move", "Write a move of the locked contract's funds to its successor");
  auto& proposal = command.create_state<bridge::Proposal>();
  auto& successor = command.create_state<evm::Address>();
  proposal.statement.kind = bridge::StatementKind::recovery;
  set_proposal_action(command, proposal, [&](auto&, evm::RpcClient& rpc, const bridge::ContractState& contract) {
    return bridge::prepare_move(rpc, contract, successor, proposal);
  });
  command.add_option("--successor", "HEX", successor, evm::parse_address, "From `deploy --successor`").require();
}

void add_sign_command(Command& group) {
  Command& command =
      group.add_command("sign", "Sign a proposal with the operator key, offline, and print what was signed");
  auto& proposal_path = command.create_state<Path>();
  auto& key_directory = command.create_state<Path>();
  auto& output_path = command.create_state<Path>();
  command.add_option("proposal", proposal_path, "The proposal file. Read it first: a recovery hands over all funds")
      .require();
  command.add_option("--keys", key_directory, "The directory with staking.key").require();
  command.add_option("--output", output_path, "The signature file to create").require();
  command.run = [&]() -> Result<> {
    constexpr launch::KeyKind kind = launch::KeyKind::staking;
    const bridge::Proposal proposal = TUVALO_TRY(bridge::read_proposal(proposal_path));
    const crypto::SigningKey key =
        TUVALO_TRY(launch::read_signing_key(launch::get_key_path(key_directory, kind), kind));
    TUVALO_TRY(launch::create_text_file(output_path, bridge::sign_proposal(proposal, key)));
    std::cout << bridge::format_proposal(proposal);
    return {};
  };
}

void add_submit_command(Command& group) {
  Command& command = group.add_command("submit", "Send a proposal with its signatures to the contract");
  auto& proposal_path = command.create_state<Path>();
  auto& signature_paths = command.create_state<std::vector<Path>>();
  command.add_option("proposal", proposal_path, "The proposal file").require();
  command.add_option("--signature", signature_paths, "A signature file; repeatable").require();
  const bool& allows_stale_set = add_stale_set_option(command);
  set_config_action(command, [&](const bridge::Config& config) -> Result<> {
    const bridge::Proposal proposal = TUVALO_TRY(bridge::read_proposal(proposal_path));
    evm::RpcClient rpc(config.rpc_url);
    bridge::ContractReader reader = TUVALO_TRY(create_reader(rpc, config));
    evm::TransactionSender sender(rpc, TUVALO_TRY(evm::AccountKey::read_file(config.evm_key_file)), config.sender);
    if (proposal.move) {
      print_receipt(TUVALO_TRY(bridge::execute_move(proposal, signature_paths, reader, sender, std::cerr)));
      return {};
    }
    const bridge::ContractStatePtr contract = TUVALO_TRY(reader.read_state());
    const Bytes data =
        TUVALO_TRY(bridge::encode_proposal_call(proposal, proposal.statement.kind, signature_paths, *contract));
    if (proposal.statement.kind == bridge::StatementKind::recovery && !allows_stale_set) {
      const auto view = TUVALO_TRY(TUVALO_TRY(bridge::ValidatorClient::create(config)).fetch_live_view());
      TUVALO_TRY(bridge::check_recovery_keys(proposal, view.sets.rbegin()->second));
    }
    print_receipt(TUVALO_TRY(sender.execute_urgent_call({config.contract, data})));
    return {};
  });
}

struct WithdrawalOptions {
  protocol::WithdrawalId id{};
  std::string bridge_url;
};

const WithdrawalOptions& add_withdrawal_options(Command& command) {
  auto& options = command.create_state<WithdrawalOptions>();
  command.add_option("--id", "HEX", options.id, parse_fixed_hex<sizeof options.id>, "The withdrawal's id").require();
  command.add_option("--bridge-url", options.bridge_url, "Any validator's bridge process, such as http://HOST:PORT")
      .require();
  return options;
}

}  // namespace

void add_redemption_commands(Command& withdrawal_group) {
  Command& status = withdrawal_group.add_command("status", "Print how far the bridge has taken a withdrawal, as JSON");
  status.run = [&options = add_withdrawal_options(status)]() -> Result<> {
    boost::json::object reply = TUVALO_TRY(bridge::fetch_withdrawal(options.bridge_url, options.id));
    reply.erase("call_data");
    std::cout << boost::json::serialize(reply) << '\n';
    return {};
  };

  Command& redeem = withdrawal_group.add_command("redeem", "Have the contract pay a withdrawal, with your own gas");
  auto& timeout_s = redeem.create_state<uint32_t>() = 3'600;
  redeem.run = [&, &options = add_withdrawal_options(redeem), &wallet = add_wallet_options(redeem)]() -> Result<> {
    evm::RpcClient rpc(wallet.rpc_url);
    TUVALO_TRY(bridge::fetch_token(rpc, wallet.contract));
    evm::TransactionSender sender(rpc, TUVALO_TRY(evm::AccountKey::read_file(wallet.key_file)));
    return bridge::redeem_withdrawal(options.bridge_url, options.id, sender, wallet.contract, timeout_s * 1s,
                                     std::cerr);
  };
  redeem.add_option("--timeout", timeout_s, "Seconds to wait for the payment");
}

void add_contract_commands(Command& root) {
  add_process_command(root);
  Command& group = root.add_command("contract", "Deposit into, deploy, lock, recover or replace the bridge contract");
  add_deposit_command(group);
  add_keygen_command(group);
  add_deploy_command(group);
  add_lock_proposal_command(group);
  add_recovery_proposal_command(group);
  add_move_proposal_command(group);
  add_sign_command(group);
  add_submit_command(group);
}

}  // namespace tuvalo::cli
