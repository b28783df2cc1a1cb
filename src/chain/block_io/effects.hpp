// What State::apply() hands to Settler::settle(). It shares nothing mutable with the State, so one block can settle on
// another thread while the next is applied.
#pragma once

#include "block_io/opened_block.hpp"
#include "block_io/state_proofs.hpp"
#include "block_io/stream_gap.hpp"
#include "protocol/account_update.hpp"
#include "protocol/public_result.hpp"

namespace tuvalo::execution {

struct RevokedKey {
  protocol::AccountId account{};
  protocol::PublicKey key{};
  TUVALO_FIELDS(account, key)
  bool operator==(const RevokedKey&) const = default;
};

// What admission control needs to know of an account after a block. It is neither hashed nor stored.
struct AccountActivity {
  protocol::AccountId account{};
  protocol::Money collateral;  // of an unregistered account: the deposits that wait for it
  uint32_t action_count = 0;   // refused or not
  uint32_t work = 0;           // in the units of Exchange::get_block_work(), and at least `action_count`
  bool operator==(const AccountActivity&) const = default;
};

// An account that gets an update.
struct TouchedAccount {
  protocol::AccountId id{};
  std::optional<uint32_t> index;  // in the exchange; absent if unregistered
  protocol::Height previous_height;
  protocol::Money balance;
  crypto::StealthPublicKeys stealth_keys;  // set if note_count > 0
  uint64_t first_note_index = 0;
  uint32_t note_count = 0;
  uint32_t outcome_count = 0;
  uint32_t repeated_registration_count = 0;
  uint32_t fill_count = 0;
  uint64_t first_fill_number = 0;
};

// `slot` indexes Effects::accounts, and the event range indexes Effects::events.
struct RawOutcome {
  protocol::OrderId order_id{};
  uint32_t slot = 0;
  uint32_t position = 0;
  uint32_t event_begin = 0;
  uint32_t event_end = 0;
  std::optional<protocol::Refusal> refusal;
};

struct RawEvent {
  uint32_t slot = 0;
  protocol::TradingEvent event;
};

struct RawWithdrawal {
  uint32_t slot = 0;
  protocol::WithdrawalAuthorization authorization;
};

struct Effects {
  OpenedBlockPtr block;
  bool is_complete = true;  // If false, outcomes, events, balances and activities are not collected.
  std::vector<TouchedAccount> accounts;
  std::vector<RawOutcome> outcomes;
  std::vector<RawEvent> events;
  std::vector<RawWithdrawal> withdrawals;
  std::vector<RevokedKey> revoked_keys;
  std::vector<AccountActivity> activities;
  std::vector<StreamGap> stream_gaps;
  protocol::PublicResult public_result;
  protocol::StateRoots state_roots;               // The Settler adds those of `state_views`.
  std::shared_ptr<const StateViews> state_views;  // null in protocol versions 1 to 3
  std::optional<protocol::PendingEpoch> pending_epoch;
  std::optional<protocol::EpochInfo> next_epoch;
  bool is_snapshot_height = false;
  // For the padding of protocol versions 1 and 2. It follows from the public order counts of the last few blocks.
  bool may_have_outcomes = false;
};

}  // namespace tuvalo::execution
