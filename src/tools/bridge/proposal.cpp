#include "bridge/proposal.hpp"

namespace tuvalo::bridge {
namespace {

using launch::TomlSchema;

struct SignatureFile {
  protocol::PublicKey operator_key{};
  std::map<StatementKind, protocol::Signature> signatures;
};

// The first is `proposal.statement`.
std::vector<Statement> list_statements(const Proposal& proposal) {
  if (!proposal.move) return {proposal.statement};
  const uint64_t generation = proposal.statement.generation + 1;
  return {proposal.statement,
          {StatementKind::checkpoint, generation, 1, proposal.move->compute_root()},
          {StatementKind::lock, generation}};
}

Result<std::string> parse_kind(const std::string& text) {
  if (text != "lock" && text != "recovery" && text != "move") return make_error("expected lock, recovery or move");
  return text;
}

void bind_proposal(TomlSchema& schema, Proposal& proposal) {
  Statement& statement = proposal.statement;
  schema.require_version(1);
  schema.mark_required("kind");
  std::string kind(proposal.move ? "move" : get_name(statement.kind));
  schema.bind_text("kind", kind, std::identity(), parse_kind);
  statement.kind = kind == "lock" ? StatementKind::lock : StatementKind::recovery;
  schema.require("chain_id", proposal.contract.chain_id);
  schema.require("evm_chain_id", proposal.contract.evm_chain_id);
  schema.mark_required("contract");
  schema.bind_text("contract", proposal.contract.address, evm::format_data, evm::parse_address);
  schema.require("generation", statement.generation);
  if (statement.kind == StatementKind::lock) return;
  if (kind == "move") {
    Move& move = proposal.move ? *proposal.move : proposal.move.emplace();
    schema.mark_required("successor");
    schema.bind_text("successor", move.successor, evm::format_data, evm::parse_address);
    schema.require("amount_micro_usd", move.amount_micro_usd);
  }
  schema.require("epoch", statement.number, 0, UINT32_MAX);
  schema.require("hourly_limit_micro_usd", statement.limits.hourly_micro_usd);
  schema.require("daily_limit_micro_usd", statement.limits.daily_micro_usd);
  schema.require("expiry_time_s", statement.expiry_time_s);
  schema.bind_tables("validators", proposal.next_set, [](TomlSchema& table, execution::BridgeMember& member) {
    table.require("consensus_key", member.consensus_key);
    table.require("operator_key", member.operator_key);
    table.require("stake_micro_usd", member.stake);
  });
}

void bind_signature(TomlSchema& schema, const Proposal& proposal, SignatureFile& file) {
  schema.require("operator_key", file.operator_key);
  schema.require("signature", file.signatures[proposal.statement.kind]);
  if (!proposal.move) return;
  schema.require("checkpoint_signature", file.signatures[StatementKind::checkpoint]);
  schema.require("lock_signature", file.signatures[StatementKind::lock]);
}

}  // namespace

ProvenWithdrawal Move::prove_leaf() const { return {make_move_leaf(successor, amount_micro_usd), {.leaf_count = 1}}; }

Hash Move::compute_root() const {
  const auto [leaf, path] = prove_leaf();
  return crypto::compute_root_from_path(protocol::compute_hash(leaf), path).value();
}

Result<Proposal> read_proposal(const Path& path) {
  Proposal proposal;
  TUVALO_TRY(launch::read_toml_file(path, [&](TomlSchema& schema) { bind_proposal(schema, proposal); }));
  proposal.statement.hash = compute_set_hash(proposal.next_set);
  return proposal;
}

std::string format_proposal(Proposal proposal) {
  return launch::format_toml([&](TomlSchema& schema) { bind_proposal(schema, proposal); });
}

Result<> check_recovery_keys(const Proposal& proposal, const BridgeSet& present_set) {
  for (const execution::BridgeMember& member : proposal.next_set) {
    if (std::ranges::count(present_set, member.consensus_key, &execution::BridgeMember::consensus_key) == 0)
      return make_error(
          "the recovery installs the consensus key {}, which the chain's present set lacks; propose it again",
          to_hex(member.consensus_key));
  }
  return {};
}

std::string sign_proposal(const Proposal& proposal, const crypto::SigningKey& operator_key) {
  SignatureFile file{operator_key.get_public_key()};
  for (const Statement& statement : list_statements(proposal))
    file.signatures[statement.kind] = operator_key.sign(compute_message(proposal.contract, statement));
  return launch::format_toml([&](TomlSchema& schema) { bind_signature(schema, proposal, file); });
}

Result<Bytes> encode_proposal_call(const Proposal& proposal, StatementKind kind, std::span<const Path> signature_files,
                                   const ContractState& contract) {
  const std::vector<Statement> statements = list_statements(proposal);
  const auto found = std::ranges::find(statements, kind, &Statement::kind);
  if (found == statements.end()) return make_error("the proposal has no {}", get_name(kind));
  const Statement& statement = *found;
  const Hash message = compute_message(contract.summary.identity, statement);
  if (message != compute_message(proposal.contract, statement))
    return make_error("the proposal is for another contract or chain");
  if (statement.generation != contract.history.generation)
    return make_error("the generation is {}, expected {}", statement.generation, contract.history.generation);
  const bool is_lock = statement.kind == StatementKind::lock;
  if (is_lock && contract.history.is_locked) return make_error("the contract is already locked");
  if (kind == StatementKind::recovery && statement.expiry_time_s <= contract.head.time_s)
    return make_error("the recovery expired at Unix time {}", statement.expiry_time_s);
  Signatures signatures;
  for (const Path& path : signature_files) {
    SignatureFile file;
    TUVALO_TRY(launch::read_toml_file(path, [&](TomlSchema& schema) { bind_signature(schema, proposal, file); }));
    if (!crypto::verify_signature(file.operator_key, message, file.signatures[kind]))
      return make_error("{} is no signature of this proposal", path.string());
    signatures[file.operator_key] = file.signatures[kind];
  }
  // Only the governing set, which is the first, can recover.
  Result<Bytes> data;
  for (const auto& [epoch, set] : contract.history.sets) {
    data = encode_signed_call(statement, proposal.next_set, set.members, signatures, contract.summary.lock_stake_bps);
    if (data || !is_lock) break;
  }
  return data;
}

}  // namespace tuvalo::bridge
