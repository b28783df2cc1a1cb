// What one block did to one account. Its hash is a leaf under ResultHeader::update_root, and it names the height of the
// account's previous update, so a trader needs one Merkle path per block and detects every gap.
#pragma once

#include "crypto/merkle.hpp"
#include "protocol/withdrawal.hpp"

namespace tuvalo::protocol {

// Why an action was refused before it reached the exchange.
TUVALO_NAMED_ENUM(ActionRefusal, expired, malformed_action, not_registered, unauthorized_key, trade_only_key,
                  already_registered, invalid_possession_proof, deposit_required, too_many_keys, unknown_key,
                  invalid_key_expiry, below_min_withdrawal, withdrawal_queue_full, skipped, predecessor_failed,
                  too_many_streams, invalid_destination, bundle_failed, invalid_atomic_bundle, below_min_transfer)

using Refusal = std::variant<TradingRefusal, ActionRefusal>;
std::string_view get_name(const Refusal& refusal);
// Whether this outcome of an action other than a named cancel shows that its stream has passed the action's sequence.
bool has_advanced_stream(const std::optional<Refusal>& refusal);

struct OrderOutcome {
  OrderId order_id{};
  uint32_t position = 0;           // among the block's outcomes; in version 1, among its envelopes
  std::optional<Refusal> refusal;  // absent if the action took effect
  uint32_t first_event_index = 0;  // into AccountUpdate::events
  uint32_t event_count = 0;
  TUVALO_FIELDS(order_id, position, refusal, first_event_index, event_count)
  bool operator==(const OrderOutcome&) const = default;
};

struct PositionUpdate {
  MarketId market = 0;
  Size size;
  Money entry_notional;
  TUVALO_FIELDS(market, size, entry_notional)
  bool operator==(const PositionUpdate&) const = default;
};

inline constexpr ProtocolVersion fill_number_version = 3;

// An action whose signer may not act for the account that it names is refused in an update for
// crypto::derive_account_id(signer), never in one for the named account.
struct AccountUpdate {
  static constexpr std::string_view tag = "tuvalo/account-update";
  AccountId account{};
  Height height;
  // If false, the update holds only refusals, the chain keeps no trace of it and no later update links to it.
  bool is_registered = true;
  Height previous_height;  // zero for the first
  crypto::Salt salt{};
  std::vector<OrderOutcome> outcomes;  // ascending by position
  // In execution order. Those outside every outcome's range are maker fills, triggers, liquidations and deposits.
  std::vector<TradingEvent> events;
  Money balance;
  std::vector<PositionUpdate> positions;  // those that changed, ascending by market
  // The k-th event with a cash change settles to stealth_addresses[k], as note first_note_index + k of the epoch.
  uint64_t first_note_index = 0;
  std::vector<crypto::StealthAddress> stealth_addresses;
  std::vector<WithdrawalAuthorization> withdrawals;  // one per WithdrawalEvent, in order
  // Of the first FillEvent, counting from 1 the account's fills in blocks of version 3 and later. Zero if the update
  // has no such fill.
  uint64_t first_fill_number = 0;
  // Whether the encoding, and so the hash, has variable-length integers: for a registered account from version 4 on.
  bool is_compact = false;

  // The encoding starts with `account`.
  void encode_to(Encoder& encoder) const;
  void decode_from(Decoder& decoder);
  bool operator==(const AccountUpdate&) const = default;

  // Empty if the outcome's range lies outside `events`.
  std::span<const TradingEvent> get_events(const OrderOutcome& outcome) const;
  Hash compute_leaf_hash() const;
};

struct ProvenUpdate {
  AccountUpdate update;
  crypto::MerklePath path;
  TUVALO_FIELDS(update, path)

  bool is_under_root(const Hash& update_root) const;
};

}  // namespace tuvalo::protocol
