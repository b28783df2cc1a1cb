// Who may act for each account, and where its updates and notes stand. Balances and positions are the exchange's.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "exchange/exchange.hpp"
#include "execution/fixed_bytes_equal.hpp"
#include "protocol/account_update.hpp"
#include "protocol/heartbeat.hpp"

namespace tuvalo::execution {

using ActionResult = Result<void, protocol::Refusal>;

// The smallest deposit that makes an account funded, and lets it register past the limit of unfunded accounts.
inline constexpr protocol::Money min_first_deposit{protocol::micro_usd_per_usd};

struct StoredKey : protocol::AuthorizedKey {
  TUVALO_FIELDS(key, expiry_time_ms, since_format<4>, role)
};

struct alignas(64) Account {
  // Every order reads these, so they share a cache line.
  protocol::PublicKey key{};
  protocol::Height update_height;
  uint32_t slot = 0;  // in Effects::accounts while the block at `update_height` is applied; not part of the state
  protocol::AccountId id{};
  uint8_t heartbeat_slot = 0;  // derived

  bool is_funded = false;
  protocol::Epoch note_epoch;
  uint64_t note_count = 0;  // in `note_epoch`
  uint64_t fill_count = 0;  // since protocol::fill_number_version; AccountTable encodes it separately
  crypto::StealthPublicKeys stealth_keys;
  std::vector<StoredKey> authorized_keys;
  TUVALO_FIELDS(key, update_height, is_funded, note_epoch, note_count, stealth_keys, authorized_keys)

  // Null unless `public_key` is authorized at `time_ms`, in either role.
  const protocol::AuthorizedKey* find_key(const protocol::PublicKey& public_key, uint64_t time_ms) const;
  std::vector<protocol::AuthorizedKey> list_keys(uint64_t time_ms) const;
  // Whether `signer` may sign the account's actions. A read-only key is as a stranger's.
  bool is_authorized(const protocol::PublicKey& signer, uint64_t time_ms) const {
    if (FixedBytesEqual()(key, signer)) return true;
    const protocol::AuthorizedKey* entry = find_key(signer, time_ms);
    return entry != nullptr && entry->role == protocol::KeyRole::trade;
  }
  // Adds the key, or changes its expiry and role.
  [[nodiscard]] ActionResult authorize_key(const protocol::AuthorizedKey& request, uint64_t time_ms);
  [[nodiscard]] ActionResult revoke_key(const protocol::PublicKey& public_key);
};

// Indexed like the exchange's accounts: in order of registration.
class AccountTable {
 public:
  std::optional<exchange::AccountIndex> find_index(const protocol::AccountId& id) const {
    const auto found = indexes_.find(id);
    return found != indexes_.end() ? std::optional(found->second) : std::nullopt;
  }
  const Account* find_account(const protocol::AccountId& id) const;
  Account& operator[](exchange::AccountIndex index) { return accounts_[index]; }
  const Account& operator[](exchange::AccountIndex index) const { return accounts_[index]; }
  size_t get_count() const { return accounts_.size(); }
  size_t get_unfunded_count() const { return unfunded_count_; }
  std::span<const exchange::AccountIndex> get_slot_accounts(size_t heartbeat_slot) const {
    return slot_accounts_.at(heartbeat_slot);
  }

  // The account of `key` must not exist.
  exchange::AccountIndex add_account(const protocol::PublicKey& key, const crypto::StealthPublicKeys& stealth_keys);
  void mark_funded(exchange::AccountIndex index);

  // Credited deposits that wait for their account to register, or for room in a balance at its limit.
  void hold_deposit(const protocol::AccountId& id, protocol::Money amount);
  bool has_held_deposit(const protocol::AccountId& id, protocol::Money min_amount) const;
  // Saturates.
  protocol::Money sum_held_deposits(const protocol::AccountId& id) const;
  // The registered accounts, and then the others that have a held deposit.
  std::vector<protocol::AccountId> list_ids() const;
  std::vector<protocol::Money> take_held_deposits(const protocol::AccountId& id);

  void encode_to(Encoder& encoder) const { encoder.write(accounts_, held_deposits_); }
  void decode_from(Decoder& decoder);
  // One count per account, in state format 3.
  void encode_fill_counts(Encoder& encoder) const;
  void decode_fill_counts(Decoder& decoder);

 private:
  struct HeldSummary {
    protocol::Money sum;
    protocol::Money max_amount;

    void add_amount(protocol::Money amount);
  };

  void assign_heartbeat_slot(exchange::AccountIndex index);

  std::vector<Account> accounts_;
  std::map<protocol::AccountId, std::vector<protocol::Money>> held_deposits_;
  std::map<protocol::AccountId, HeldSummary> held_summaries_;  // Derived from `held_deposits_`.

  // Derived from `accounts_`.
  boost::unordered_flat_map<protocol::AccountId, exchange::AccountIndex, FixedBytesHash, FixedBytesEqual> indexes_;
  size_t unfunded_count_ = 0;
  std::array<std::vector<exchange::AccountIndex>, protocol::heartbeat_slot_count> slot_accounts_;
};

}  // namespace tuvalo::execution
