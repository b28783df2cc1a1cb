#include "bridge/proposal.hpp"

namespace tuvalo::bridge {
namespace {

using launch::TomlSchema;

struct SignatureFile {
  protocol::PublicKey operator_key{};
  protocol::Signature signature{};
};

Result<StatementKind> parse_kind(const std::string& text) {
  if (text != "lock" && text != "recovery") return make_error("expected lock or recovery");
  return text == "lock" ? StatementKind::lock : StatementKind::recovery;
}

void bind_proposal(TomlSchema& schema, Proposal& proposal) {
  Statement& statement = proposal.statement;
  schema.require_version(1);
  schema.mark_required("kind");
  schema.bind_text("kind", statement.kind, [](StatementKind kind) { return get_name(kind); }, parse_kind);
  schema.require("chain_id", proposal.contract.chain_id);
  schema.require("evm_chain_id", proposal.contract.evm_chain_id);
  schema.mark_required("contract");
  schema.bind_text("contract", proposal.contract.address, evm::format_data, evm::parse_address);
  schema.require("generation", statement.generation);
  if (statement.kind == StatementKind::lock) return;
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

void bind_signature(TomlSchema& schema, SignatureFile& file) {
  schema.require("operator_key", file.operator_key);
  schema.require("signature", file.signature);
}

}  // namespace

Result<Proposal> read_proposal(const Path& path) {
  Proposal proposal;
  TUVALO_TRY(launch::read_toml_file(path, [&](TomlSchema& schema) { bind_proposal(schema, proposal); }));
  proposal.statement.hash = compute_set_hash(proposal.next_set);
  return proposal;
}

std::string format_proposal(Proposal proposal) {
  return launch::format_toml([&](TomlSchema& schema) { bind_proposal(schema, proposal); });
}

std::string sign_proposal(const Proposal& proposal, const crypto::SigningKey& operator_key) {
  SignatureFile file{operator_key.get_public_key(),
                     operator_key.sign(compute_message(proposal.contract, proposal.statement))};
  return launch::format_toml([&](TomlSchema& schema) { bind_signature(schema, file); });
}

Result<Bytes> encode_proposal_call(const Proposal& proposal, std::span<const Path> signature_files,
                                   const ContractState& contract) {
  const Statement& statement = proposal.statement;
  const Hash message = compute_message(contract.summary.identity, statement);
  if (message != compute_message(proposal.contract, statement))
    return make_error("the proposal is for another contract or chain");
  if (statement.generation != contract.history.generation)
    return make_error("the generation is {}, expected {}", statement.generation, contract.history.generation);
  const bool is_lock = statement.kind == StatementKind::lock;
  if (is_lock && contract.history.is_locked) return make_error("the contract is already locked");
  if (!is_lock && statement.expiry_time_s <= contract.head.time_s)
    return make_error("the recovery expired at Unix time {}", statement.expiry_time_s);
  Signatures signatures;
  for (const Path& path : signature_files) {
    SignatureFile file;
    TUVALO_TRY(launch::read_toml_file(path, [&](TomlSchema& schema) { bind_signature(schema, file); }));
    if (!crypto::verify_signature(file.operator_key, message, file.signature))
      return make_error("{} is no signature of this proposal", path.string());
    signatures[file.operator_key] = file.signature;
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
