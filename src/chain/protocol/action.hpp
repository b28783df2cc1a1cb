// What a trader can ask of the chain. protocol/bundle.hpp encodes it.
#pragma once

#include "crypto/order.hpp"
#include "crypto/stealth.hpp"
#include "protocol/trading.hpp"
#include "protocol/types.hpp"

namespace tuvalo::protocol {

using crypto::AccountId;
// An address on the chain that holds the collateral, padded on the left with zeros.
using ExternalAddress = FixedBytes<32>;

inline constexpr size_t max_trade_key_count = 16;  // Read-only keys count too.
inline constexpr Money min_withdrawal{micro_usd_per_usd};
inline constexpr Money min_transfer{micro_usd_per_usd};
// An account that a transfer funds for the first time pays it. Otherwise one USD could fund any number of accounts.
inline constexpr Money activation_fee{micro_usd_per_usd};
static_assert(activation_fee.value <= min_transfer.value);

// Creates the account crypto::derive_account_id(signer). The proof is made against the current epoch's public keys.
struct Register {
  crypto::StealthPublicKeys keys;
  crypto::PossessionProof possession_proof{};
  TUVALO_FIELDS(keys, possession_proof)
  bool operator==(const Register&) const = default;
};

// Lets `key` sign trading actions, and read the account, until block time passes `expiry_time_ms`.
struct AuthorizeKey {
  PublicKey key{};
  uint64_t expiry_time_ms = 0;
  TUVALO_FIELDS(key, expiry_time_ms)
  bool operator==(const AuthorizeKey&) const = default;
};

struct RevokeKey {
  PublicKey key{};
  TUVALO_FIELDS(key)
  bool operator==(const RevokeKey&) const = default;
};

struct Withdraw {
  Money amount;
  ExternalAddress destination{};
  TUVALO_FIELDS(amount, destination)
  bool operator==(const Withdraw&) const = default;
};

// Moves collateral to another registered account, within the limits of a withdrawal.
struct Transfer {
  Money amount;
  AccountId recipient{};
  TUVALO_FIELDS(amount, recipient)
  bool operator==(const Transfer&) const = default;
};

// Lets `key` read the account, and sign nothing, until block time passes `expiry_time_ms`.
struct AuthorizeReadKey {
  PublicKey key{};
  uint64_t expiry_time_ms = 0;
  TUVALO_FIELDS(key, expiry_time_ms)
  bool operator==(const AuthorizeReadKey&) const = default;
};

// Revokes `key` and cancels all of the account's orders, since the key could have modified any of them.
struct RevokeKeyAndCancelOrders {
  PublicKey key{};
  TUVALO_FIELDS(key)
  bool operator==(const RevokeKeyAndCancelOrders&) const = default;
};

// Only the account key may sign anything but a TradingAction.
using AccountOperation = std::variant<TradingAction, AuthorizeKey, RevokeKey, Withdraw, Transfer, AuthorizeReadKey,
                                      RevokeKeyAndCancelOrders>;

// Alone in its bundle, it has an allowance of its own at admission.
inline bool is_revocation(const AccountOperation& operation) {
  return std::holds_alternative<RevokeKey>(operation) || std::holds_alternative<RevokeKeyAndCancelOrders>(operation);
}

// An action after a gap in its stream executes at most this many blocks after the one that carries it.
inline constexpr uint64_t max_stream_wait_blocks = 3;

// A stream is an account, a signer and a random id that a client draws when it starts. Its actions execute in ascending
// sequence, whichever lanes and blocks carry them.
struct StreamPosition {
  uint64_t id = 0;
  uint64_t sequence = 0;              // From 1. With 0, the action is in no stream.
  bool requires_predecessor = false;  // Refuse the action unless the previous one of its stream took effect.
  // How many actions directly before this one may still arrive; less than `sequence`. The stream stops waiting for all
  // earlier ones, so neither a refused action nor a stream that the chain has forgotten delays this one.
  // UINT16_MAX stands for all earlier actions.
  uint16_t awaited_count = 0;
  TUVALO_FIELDS(id, sequence, requires_predecessor, awaited_count)
  bool operator==(const StreamPosition&) const = default;
};

struct AccountAction {
  AccountId account{};
  AccountOperation operation;
  StreamPosition stream{};  // All zero in protocol version 1, where these bytes are padding.
  TUVALO_FIELDS(account, operation, stream)
  bool operator==(const AccountAction&) const = default;
};

// A cancel of one order. It executes on arrival, whatever its position in its stream.
inline bool is_named_cancel(const AccountOperation& operation) {
  const auto* action = std::get_if<TradingAction>(&operation);
  return action != nullptr && std::holds_alternative<CancelOrder>(*action);
}

// Validators admit such actions first under overload.
inline bool lowers_risk(const AccountOperation& operation) {
  const auto* action = std::get_if<TradingAction>(&operation);
  if (action == nullptr) return false;
  if (const auto* order = std::get_if<PlaceOrder>(action)) return order->reduce_only;
  return std::holds_alternative<CancelOrder>(*action) || std::holds_alternative<CancelAll>(*action) ||
         std::holds_alternative<SetDeadManSwitch>(*action);
}

// An action executes only in a block with height <= `height` <= the block's height + max_expiry_blocks. In any other
// block it is skipped and has no outcome. In a block later than `time_ms` it is refused.
struct Expiry {
  Height height;
  uint64_t time_ms = 0;
  TUVALO_FIELDS(height, time_ms)
  bool operator==(const Expiry&) const = default;
};

using ActionBody = std::variant<AccountAction, Register>;

struct Action {
  Expiry expiry;
  ActionBody body;
  TUVALO_FIELDS(expiry, body)
  bool operator==(const Action&) const = default;
};

}  // namespace tuvalo::protocol
