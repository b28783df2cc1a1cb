#include "ledger/stored_updates.hpp"

#include <map>
#include <set>

namespace tuvalo::ledger {

using namespace protocol;
using storage::StoredUpdate;

namespace {

// A dummy leaf has no update, and is stored under an id that no account has. This is the id in protocol version 1.
AccountId get_dummy_id(const Hash& leaf) { return crypto::truncate_bytes<sizeof(AccountId)>(leaf); }

}  // namespace

std::vector<StoredUpdate> make_stored_updates(const execution::BlockResult& result) {
  const execution::AccountUpdates& updates = result.updates;
  std::vector<StoredUpdate> stored;
  stored.reserve(updates.get_tree().get_leaf_count());
  std::map<Hash, AccountId> dummy_ids;
  for (const AccountId& id : result.dummy_ids) dummy_ids.emplace(execution::compute_dummy_leaf(id), id);
  for (const Hash& leaf : updates.get_tree().get_leaves()) {
    const auto found = dummy_ids.find(leaf);
    stored.push_back({found != dummy_ids.end() ? found->second : get_dummy_id(leaf), leaf, {}});
  }
  for (size_t index = 0; index < updates.get_updates().size(); ++index) {
    const AccountUpdate& update = updates.get_updates()[index];
    StoredUpdate& entry = stored[updates.get_leaf_index(index)];
    entry.account_id = update.account;
    entry.update.assign(updates.get_encoding(index).begin(), updates.get_encoding(index).end());
  }
  return stored;
}

Result<> check_updates(std::span<const StoredUpdate> updates, const ResultHeader& header, ProtocolVersion version,
                       const execution::EpochKeyPtr& key) {
  std::set<Hash> dummy_leaves;
  if (version == first_protocol_version && key) {
    const size_t dummy_count = std::ranges::count(updates, Bytes(), &StoredUpdate::update);
    for (size_t index = updates.size() - dummy_count; index < updates.size(); ++index)
      dummy_leaves.insert(key->get_secret().compute_prf("dummy-update", header.height.value, index));
  }
  const auto is_dummy = [&](const AccountId& id, const Hash& leaf) {
    if (version != first_protocol_version) return leaf == execution::compute_dummy_leaf(id);
    return id == get_dummy_id(leaf) && (!key || dummy_leaves.contains(leaf));
  };
  std::vector<Hash> leaves;
  leaves.reserve(updates.size());
  for (const auto& [account_id, leaf, update] : updates) {
    const bool is_valid = update.empty() ? is_dummy(account_id, leaf)
                                         : crypto::compute_tagged_hash(AccountUpdate::tag, update) == leaf &&
                                               Decoder(update).read<AccountId>() == account_id;
    if (!is_valid) return make_error("an account update does not match its leaf");
    leaves.push_back(leaf);
  }
  if (crypto::compute_merkle_root(leaves) != header.update_root)
    return make_error("the updates do not match update_root");
  return {};
}

}  // namespace tuvalo::ledger
