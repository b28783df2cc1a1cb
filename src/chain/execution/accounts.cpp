#include "execution/accounts.hpp"

namespace tuvalo::execution {

using namespace protocol;

const AuthorizedKey* Account::find_key(const PublicKey& public_key, uint64_t time_ms) const {
  const auto found = std::ranges::find(authorized_keys, public_key, &AuthorizedKey::key);
  return found != authorized_keys.end() && found->expiry_time_ms >= time_ms ? &*found : nullptr;
}

std::vector<AuthorizedKey> Account::list_keys(uint64_t time_ms) const {
  std::vector<AuthorizedKey> keys(authorized_keys.begin(), authorized_keys.end());
  std::erase_if(keys, [&](const AuthorizedKey& entry) { return entry.expiry_time_ms < time_ms; });
  return keys;
}

ActionResult Account::authorize_key(const AuthorizedKey& request, uint64_t time_ms) {
  if (request.expiry_time_ms <= time_ms) return tl::unexpected(ActionRefusal::invalid_key_expiry);
  std::erase_if(authorized_keys,
                [&](const AuthorizedKey& entry) { return entry.key == request.key || entry.expiry_time_ms < time_ms; });
  if (authorized_keys.size() >= max_trade_key_count) return tl::unexpected(ActionRefusal::too_many_keys);
  authorized_keys.push_back({request});
  return {};
}

ActionResult Account::revoke_key(const PublicKey& public_key) {
  const size_t count =
      std::erase_if(authorized_keys, [&](const AuthorizedKey& entry) { return entry.key == public_key; });
  if (count == 0) return tl::unexpected(ActionRefusal::unknown_key);
  return {};
}

const Account* AccountTable::find_account(const AccountId& id) const {
  const auto index = find_index(id);
  return index ? &accounts_[*index] : nullptr;
}

exchange::AccountIndex AccountTable::add_account(const PublicKey& key, const crypto::StealthPublicKeys& stealth_keys) {
  const auto index = static_cast<exchange::AccountIndex>(accounts_.size());
  accounts_.push_back({.key = key, .id = crypto::derive_account_id(key), .stealth_keys = stealth_keys});
  indexes_.emplace(accounts_.back().id, index);
  ++unfunded_count_;
  assign_heartbeat_slot(index);
  return index;
}

// A trader's connection shows the slot, so it follows from keys that only the trader and the validators hold. One
// derived from the index would count registrations, and one derived from the id would identify the account.
void AccountTable::assign_heartbeat_slot(exchange::AccountIndex index) {
  Account& account = accounts_[index];
  account.heartbeat_slot =
      crypto::hash_encoded("tuvalo/heartbeat-slot", account.key, account.stealth_keys)[0] % heartbeat_slot_count;
  slot_accounts_.at(account.heartbeat_slot).push_back(index);
}

void AccountTable::mark_funded(exchange::AccountIndex index) {
  if (!std::exchange(accounts_[index].is_funded, true)) --unfunded_count_;
}

void AccountTable::HeldSummary::add_amount(Money amount) {
  sum.value += std::clamp<int64_t>(amount.value, 0, INT64_MAX - sum.value);
  max_amount = std::max(max_amount, amount);
}

void AccountTable::hold_deposit(const AccountId& id, Money amount) {
  held_deposits_[id].push_back(amount);
  held_summaries_[id].add_amount(amount);
}

bool AccountTable::has_held_deposit(const AccountId& id, Money min_amount) const {
  const auto found = held_summaries_.find(id);
  return found != held_summaries_.end() && found->second.max_amount >= min_amount;
}

Money AccountTable::sum_held_deposits(const AccountId& id) const {
  const auto found = held_summaries_.find(id);
  return found != held_summaries_.end() ? found->second.sum : Money();
}

std::vector<AccountId> AccountTable::list_ids() const {
  std::vector<AccountId> ids;
  ids.reserve(accounts_.size() + held_deposits_.size());
  for (const Account& account : accounts_) ids.push_back(account.id);
  for (const auto& [id, amounts] : held_deposits_) {
    if (!indexes_.contains(id)) ids.push_back(id);
  }
  return ids;
}

std::vector<Money> AccountTable::take_held_deposits(const AccountId& id) {
  held_summaries_.erase(id);
  auto node = held_deposits_.extract(id);
  return node ? std::move(node.mapped()) : std::vector<Money>();
}

void AccountTable::decode_from(Decoder& decoder) {
  *this = {};
  decoder.read(accounts_, held_deposits_);
  indexes_.reserve(accounts_.size());
  for (Account& account : accounts_) {
    account.id = crypto::derive_account_id(account.key);
    if (!indexes_.emplace(account.id, indexes_.size()).second) decoder.fail("an account appears twice");
    if (!account.is_funded) ++unfunded_count_;
    assign_heartbeat_slot(static_cast<exchange::AccountIndex>(&account - accounts_.data()));
  }
  for (const auto& [id, amounts] : held_deposits_) {
    if (amounts.empty()) decoder.fail("a list of held deposits is empty");
    for (const Money amount : amounts) held_summaries_[id].add_amount(amount);
  }
}

void AccountTable::encode_fill_counts(Encoder& encoder) const {
  for (const Account& account : accounts_) encoder.write(account.fill_count);
}

void AccountTable::decode_fill_counts(Decoder& decoder) {
  for (Account& account : accounts_) decoder.read(account.fill_count);
}

}  // namespace tuvalo::execution
