#include "block_io/state_proofs.hpp"

#include <boost/endian/conversion.hpp>

#include "block_io/sort_by_prefix.hpp"

namespace tuvalo::execution {

using namespace protocol;

namespace {

std::vector<uint32_t> sort_indexes(size_t count, const auto& get_bytes) {
  return sort_by_prefix(
      count, [&](uint32_t index) { return boost::endian::load_big_u64(get_bytes(index).data()); },
      [&](uint32_t left, uint32_t right) { return get_bytes(left) < get_bytes(right); });
}

}  // namespace

StateProofs::StateProofs(std::shared_ptr<const StateViews> views)
    : views_(std::move(views)), leaf_indexes_(get_entries().size()) {
  const std::vector<HeartbeatEntry>& entries = get_entries();
  indexes_by_account_ = sort_indexes(
      entries.size(), [&](uint32_t index) -> const AccountId& { return entries[index].heartbeat.account; });

  const auto get_leaf = [&](uint32_t index) -> const Hash& {
    return index < entries.size() ? entries[index].leaf : views_->dummy_leaves[index - entries.size()];
  };
  const size_t leaf_count = entries.size() + views_->dummy_leaves.size();
  std::vector<Hash> leaves;
  leaves.reserve(leaf_count);
  for (const uint32_t index : sort_indexes(leaf_count, get_leaf)) {
    if (index < entries.size()) leaf_indexes_[index] = static_cast<uint32_t>(leaves.size());
    leaves.push_back(get_leaf(index));
  }
  tree_ = crypto::MerkleTree(std::move(leaves));
}

std::optional<uint32_t> StateProofs::find_index(const AccountId& account) const {
  const auto get_account = [this](uint32_t index) -> const AccountId& {
    return get_entries()[index].heartbeat.account;
  };
  const auto found = std::ranges::lower_bound(indexes_by_account_, account, {}, get_account);
  if (found == indexes_by_account_.end() || get_account(*found) != account) return std::nullopt;
  return *found;
}

}  // namespace tuvalo::execution
