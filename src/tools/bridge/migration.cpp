#include "bridge/migration.hpp"

#include <thread>

namespace tuvalo::bridge {
namespace {

constexpr Duration poll_interval = 500ms;
// Above any balance plus the usage that the contract keeps from its earlier limits.
constexpr uint64_t move_limit_micro_usd = uint64_t{1} << 62;

bool is_paid(const Move& move, const ContractState& contract) {
  const Hash leaf = protocol::compute_hash(move.prove_leaf().authorization);
  return contract.history.get_payment(leaf).paid_micro_usd == move.amount_micro_usd;
}

// Returns an empty call during the dispute period.
Result<Bytes> encode_next_call(const Proposal& proposal, std::span<const Path> signature_files,
                               const ContractState& contract) {
  const auto encode_statement = [&](StatementKind kind) {
    return encode_proposal_call(proposal, kind, signature_files, contract);
  };
  const ContractHistory& history = contract.history;
  if (history.generation != proposal.statement.generation + 1) return encode_statement(StatementKind::recovery);
  if (is_paid(*proposal.move, contract)) return encode_statement(StatementKind::lock);
  if (history.is_locked) return make_error("the contract was locked before its payment; propose the move again");
  const auto checkpoint = std::ranges::find(history.checkpoints, proposal.move->compute_root(), &Checkpoint::root);
  if (checkpoint == history.checkpoints.end()) return encode_statement(StatementKind::checkpoint);
  if (contract.is_in_dispute(*checkpoint) || contract.is_held()) return Bytes();
  const ProvenWithdrawal leaf = proposal.move->prove_leaf();
  return encode_payment_call(checkpoint->root, {&leaf, 1});
}

}  // namespace

Result<> prepare_move(evm::RpcClient& rpc, const ContractState& contract, const evm::Address& successor,
                      Proposal& proposal) {
  if (!contract.history.is_locked) return make_error("the contract is not locked, so its balance may still change");
  const Bytes reply = TUVALO_TRY(rpc.call_contract(successor, evm::encode_call("getSummary()")));
  if (TUVALO_TRY(decode_summary(successor, reply)).predecessor != contract.summary.identity.address)
    return make_error("{} was not deployed as this contract's successor", evm::format_data(successor));
  if (contract.summary.balance_micro_usd == 0) return make_error("the contract has no funds");
  proposal.move = Move{successor, contract.summary.balance_micro_usd};
  const auto& [epoch, governing_set] = *contract.history.sets.begin();
  proposal.next_set = governing_set.members;
  for (execution::BridgeMember& member : proposal.next_set) member.consensus_key = member.operator_key;
  proposal.statement.number = epoch.value;
  proposal.statement.limits = {move_limit_micro_usd, move_limit_micro_usd};
  return {};
}

Result<evm::Receipt> execute_move(const Proposal& proposal, std::span<const Path> signature_files,
                                  ContractReader& reader, evm::TransactionSender& sender, std::ostream& progress) {
  std::optional<evm::Receipt> receipt;
  Bytes last_data;
  for (;; std::this_thread::sleep_for(poll_interval)) {
    const ContractStatePtr contract = TUVALO_TRY(reader.read_state());
    if (receipt && contract->head.number < receipt->block_number) continue;
    if (receipt && contract->history.is_locked && is_paid(*proposal.move, *contract)) return *receipt;
    const Bytes data = TUVALO_TRY(encode_next_call(proposal, signature_files, *contract));
    if (data.empty()) continue;
    if (std::exchange(last_data, data) == data)
      return make_error("transaction {} had no effect, and it is safe to run this again",
                        evm::format_data(receipt->transaction_hash));
    receipt = TUVALO_TRY(sender.execute_call({contract->summary.identity.address, data}));
    progress << fmt::format("sent transaction {}\n", evm::format_data(receipt->transaction_hash));
  }
}

}  // namespace tuvalo::bridge
