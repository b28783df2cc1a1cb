#include "bridge/contract_calls.hpp"

#include "crypto/account_id.hpp"

namespace tuvalo::bridge {

using namespace evm;

namespace {

using Wide = unsigned __int128;

constexpr uint64_t basis_points = 10'000;
constexpr std::string_view set_type = "(bytes32,bytes32,uint64)[]";
constexpr std::string_view payment_signature =
    "payWithdrawals(uint64,bytes32,(bytes16,uint64,address,uint64,bytes32[])[])";

std::string make_function_signature(StatementKind kind) {
  const std::array prefixes{std::string("submitCheckpoint(uint64,bytes32,"),
                            fmt::format("submitHandover(uint32,{},", set_type), std::string("lock("),
                            fmt::format("recover(uint32,{},uint64,uint64,uint64,", set_type), std::string("hold(")};
  return fmt::format("{}{},(uint16,bytes32,uint256)[])", prefixes.at(static_cast<size_t>(kind)), set_type);
}

AbiValue encode_set(const BridgeSet& set) {
  std::vector<AbiValue> members;
  for (const auto& [consensus_key, operator_key, stake] : set) {
    members.push_back(
        encode_tuple({encode_fixed_bytes(consensus_key), encode_fixed_bytes(operator_key), encode_uint(stake.value)}));
  }
  return encode_array(members);
}

// A message has the hash of a set as its `subject`, and a call the set itself.
std::vector<AbiValue> encode_terms(const Statement& statement, const AbiValue& subject) {
  if (statement.kind == StatementKind::lock) return {};
  if (statement.kind == StatementKind::hold) return {encode_uint(statement.number)};
  if (statement.kind != StatementKind::recovery) return {encode_uint(statement.number), subject};
  return {encode_uint(statement.number), subject, encode_uint(statement.limits.hourly_micro_usd),
          encode_uint(statement.limits.daily_micro_usd), encode_uint(statement.expiry_time_s)};
}

const protocol::Signature* find_signature(StatementKind kind, const execution::BridgeMember& member,
                                          const Signatures& signatures) {
  const auto by_consensus_key = signatures.find(member.consensus_key);
  if (kind != StatementKind::recovery && by_consensus_key != signatures.end()) return &by_consensus_key->second;
  const auto by_operator_key = signatures.find(member.operator_key);
  const bool takes_operator_key = kind == StatementKind::recovery || is_veto(kind);
  return takes_operator_key && by_operator_key != signatures.end() ? &by_operator_key->second : nullptr;
}

}  // namespace

Hash compute_set_hash(const BridgeSet& set) { return crypto::compute_sha256(encode_tuple({encode_set(set)}).bytes); }

Hash compute_message(const ContractIdentity& contract, const Statement& statement) {
  const AbiValue words = encode_tuple({encode_fixed_bytes(contract.chain_id), encode_uint(contract.evm_chain_id),
                                       encode_address(contract.address), encode_uint(statement.generation),
                                       encode_uint(static_cast<uint64_t>(statement.kind)),
                                       encode_tuple(encode_terms(statement, encode_fixed_bytes(statement.hash)))});
  return crypto::compute_tagged_hash("tuvalo/bridge-statement", words.bytes);
}

Result<Bytes> encode_signed_call(const Statement& statement, const BridgeSet& next_set, const BridgeSet& signers,
                                 const Signatures& signatures, uint64_t lock_stake_bps) {
  Wide total_stake = 0;
  for (const execution::BridgeMember& member : signers) total_stake += member.stake.value;
  const Wide required_stake = is_veto(statement.kind) ? (total_stake * lock_stake_bps + basis_points - 1) / basis_points
                                                      : 2 * total_stake / 3 + 1;
  Wide signed_stake = 0;
  std::vector<AbiValue> entries;
  for (size_t index = 0; index < signers.size() && signed_stake < required_stake; ++index) {
    const protocol::Signature* signature = find_signature(statement.kind, signers[index], signatures);
    if (signature == nullptr) continue;
    // Its two halves are the words `nonce` and `scalar`.
    entries.push_back(encode_tuple({encode_uint(index), encode_fixed_bytes(*signature)}));
    signed_stake += signers[index].stake.value;
  }
  if (signed_stake < required_stake) {
    return make_error("the {} has signatures of {} micro-USD of stake, expected {}", get_name(statement.kind),
                      signed_stake, required_stake);
  }
  std::vector<AbiValue> arguments;
  if (!is_veto(statement.kind)) {
    arguments = encode_terms(statement, statement.kind == StatementKind::checkpoint ? encode_fixed_bytes(statement.hash)
                                                                                    : encode_set(next_set));
  }
  arguments.push_back(encode_set(signers));
  arguments.push_back(encode_array(entries));
  return encode_call(make_function_signature(statement.kind), arguments);
}

Bytes encode_payment_call(const Hash& root, std::span<const ProvenWithdrawal> withdrawals) {
  std::vector<AbiValue> entries;
  for (const auto& [authorization, path] : withdrawals) {
    std::vector<AbiValue> siblings;
    std::ranges::transform(path.siblings, std::back_inserter(siblings), encode_fixed_bytes);
    entries.push_back(
        encode_tuple({encode_fixed_bytes(authorization.id), encode_uint(authorization.amount.value),
                      encode_fixed_bytes(authorization.destination), encode_uint(path.index), encode_array(siblings)}));
  }
  return encode_call(payment_signature, {encode_uint(withdrawals.front().path.leaf_count), encode_fixed_bytes(root),
                                         encode_array(entries)});
}

protocol::WithdrawalAuthorization make_move_leaf(const Address& successor, uint64_t amount_micro_usd) {
  return {{}, protocol::Money(static_cast<int64_t>(amount_micro_usd)), protocol::make_external_address(successor)};
}

Bytes encode_activation_call(Epoch epoch) { return encode_call("activateSet(uint32)", {encode_uint(epoch.value)}); }

Bytes encode_deposit_call(const protocol::Deposit& deposit) {
  const AbiValue amount = encode_uint(deposit.amount.value);
  if (deposit.target == protocol::DepositTarget::insurance_fund)
    return encode_call("depositToInsuranceFund(uint64)", {amount});
  return encode_call(deposit.target == protocol::DepositTarget::account ? "deposit(string,uint64)"
                                                                        : "depositToOperator(string,uint64)",
                     {encode_string(crypto::format_account_id(deposit.account)), amount});
}

bool is_redemption_call(ByteView data) {
  return to_text(data).starts_with(to_text(encode_call(payment_signature))) ||
         to_text(data).starts_with(to_text(encode_call(make_function_signature(StatementKind::checkpoint))));
}

Bytes encode_constructor_arguments(const protocol::ChainId& chain_id, const ContractSettings& settings, Epoch epoch,
                                   const BridgeSet& set) {
  const AbiValue configuration = encode_tuple(
      {encode_address(settings.token), encode_fixed_bytes(chain_id), encode_uint(settings.first_deposit_id),
       encode_uint(settings.dispute_s), encode_uint(settings.handover_s), encode_uint(settings.lock_stake_bps),
       encode_uint(settings.limits.hourly_micro_usd), encode_uint(settings.limits.daily_micro_usd),
       encode_uint(settings.relay_fee_micro_usd), encode_uint(settings.dispute_blocks),
       encode_address(settings.predecessor)});
  return encode_tuple({configuration, encode_uint(epoch.value), encode_set(set)}).bytes;
}

}  // namespace tuvalo::bridge
