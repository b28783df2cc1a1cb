// The statements that the bridge contract verifies, and the encoding of its calls. docs/bridge.md defines them.
#pragma once

#include "evm/account_key.hpp"
#include "execution/bridge_ledger.hpp"

namespace tuvalo::bridge {

using execution::BridgeSet;
using protocol::Epoch;
using protocol::Hash;
namespace enum_detail = protocol::enum_detail;

// What binds a signature to one contract.
struct ContractIdentity {
  protocol::ChainId chain_id{};
  uint64_t evm_chain_id = 0;
  evm::Address address{};
};

TUVALO_NAMED_ENUM(StatementKind, checkpoint, handover, lock, recovery, hold)

// Whether it only stops the contract, which `lock_stake_bps` of any of its sets can do with either key.
constexpr bool is_veto(StatementKind kind) { return kind == StatementKind::lock || kind == StatementKind::hold; }

struct Limits {
  uint64_t hourly_micro_usd = 0;
  uint64_t daily_micro_usd = 0;
  TUVALO_FIELDS(hourly_micro_usd, daily_micro_usd)
};

// The message omits the fields that `kind` does not use.
struct Statement {
  StatementKind kind = StatementKind::lock;
  uint64_t generation = 0;
  uint64_t number = 0;  // a checkpoint's leaf count, a set's first epoch, or the count of earlier holds
  Hash hash{};          // a checkpoint's root, or a set's hash
  Limits limits;        // of a recovery
  uint64_t expiry_time_s = 0;
  TUVALO_FIELDS(kind, generation, number, hash, limits, expiry_time_s)
};

Hash compute_set_hash(const BridgeSet& set);
Hash compute_message(const ContractIdentity& contract, const Statement& statement);

// Verified signatures of one message, by key.
using Signatures = std::map<protocol::PublicKey, protocol::Signature>;

// Encodes the call that submits `statement`, with the fewest of `signatures` that suffice. `next_set` is that of a
// handover or recovery. Fails, naming the stakes, if the signers of the right kind of key have too little stake.
[[nodiscard]] Result<Bytes> encode_signed_call(const Statement& statement, const BridgeSet& next_set,
                                               const BridgeSet& signers, const Signatures& signatures,
                                               uint64_t lock_stake_bps);

struct ProvenWithdrawal {
  protocol::WithdrawalAuthorization authorization;
  crypto::MerklePath path;
};
// The paths must have one leaf count, and lead to `root`.
Bytes encode_payment_call(const Hash& root, std::span<const ProvenWithdrawal> withdrawals);
// The only leaf of the checkpoint by which a contract pays its balance to `successor`. No withdrawal has its id.
protocol::WithdrawalAuthorization make_move_leaf(const evm::Address& successor, uint64_t amount_micro_usd);
Bytes encode_activation_call(Epoch epoch);
Bytes encode_deposit_call(const protocol::Deposit& deposit);
// Whether `data` submits a checkpoint or pays withdrawals, so that it costs its sender only gas.
bool is_redemption_call(ByteView data);

// The contract's BridgeConfiguration. The defaults are those that docs/bridge.md suggests.
struct ContractSettings {
  evm::Address token{};
  uint64_t first_deposit_id = 0;
  uint32_t dispute_s = 900;
  uint32_t handover_s = 3 * 86'400;
  uint16_t lock_stake_bps = 1'000;
  Limits limits;
  uint64_t relay_fee_micro_usd = 0;
  uint32_t dispute_blocks = 0;
  evm::Address predecessor{};
};
// Three quarters of the period in blocks of 12 s: more than a hold has used when it is renewed.
constexpr uint32_t get_default_dispute_blocks(uint32_t dispute_s) { return dispute_s / 16 + 1; }

Bytes encode_constructor_arguments(const protocol::ChainId& chain_id, const ContractSettings& settings, Epoch epoch,
                                   const BridgeSet& set);

}  // namespace tuvalo::bridge
