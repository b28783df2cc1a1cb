#include "block_io/block_result.hpp"

#include "block_io/sort_by_prefix.hpp"
#include "protocol/note.hpp"

namespace tuvalo::execution {

using namespace protocol;

AccountUpdates::AccountUpdates(std::vector<AccountUpdate> updates, const std::vector<Hash>& leaves,
                               std::vector<Bytes> encodings)
    : updates_(std::move(updates)), encodings_(std::move(encodings)), leaf_indexes_(updates_.size()) {
  add_missing_encodings();
  // Any fixed order of the hashes hides the accounts' order; comparing a leading word first is the fastest.
  const auto get_prefix = [&](uint32_t index) {
    return std::bit_cast<uint64_t>(crypto::truncate_bytes<8>(leaves[index]));
  };
  std::vector<Hash> sorted_leaves;
  sorted_leaves.reserve(leaves.size());
  for (const uint32_t index : sort_by_prefix(leaves.size(), get_prefix, std::less())) {
    if (index < leaf_indexes_.size()) leaf_indexes_[index] = static_cast<uint32_t>(sorted_leaves.size());
    sorted_leaves.push_back(leaves[index]);
  }
  tree_ = crypto::MerkleTree(std::move(sorted_leaves));
}

void AccountUpdates::add_missing_encodings() {
  while (encodings_.size() < updates_.size()) encodings_.push_back(encode(updates_[encodings_.size()]));
}

std::optional<size_t> AccountUpdates::find_index(const AccountId& account) const {
  const auto found = std::ranges::lower_bound(updates_, account, {}, &AccountUpdate::account);
  if (found == updates_.end() || found->account != account) return std::nullopt;
  return found - updates_.begin();
}

std::optional<ProvenUpdate> AccountUpdates::find_proven_update(const AccountId& account) const {
  const auto index = find_index(account);
  if (!index) return std::nullopt;
  return ProvenUpdate{updates_[*index], get_path(*index)};
}

void AccountUpdates::encode_to(Encoder& encoder) const {
  const auto leaves = tree_.get_leaves();
  encoder.write(updates_, leaf_indexes_, std::vector<Hash>(leaves.begin(), leaves.end()));
}

void AccountUpdates::decode_from(Decoder& decoder) {
  decoder.read(updates_, leaf_indexes_);
  encodings_.clear();
  add_missing_encodings();
  tree_ = crypto::MerkleTree(decoder.read<std::vector<Hash>>());
  if (leaf_indexes_.size() != updates_.size() ||
      std::ranges::any_of(leaf_indexes_, [&](uint32_t index) { return index >= tree_.get_leaf_count(); }) ||
      std::ranges::adjacent_find(updates_, std::greater_equal(), &AccountUpdate::account) != updates_.end()) {
    decoder.fail("account updates do not fit their tree");
  }
}

bool AccountUpdates::is_consistent() const {
  for (size_t index = 0; index < updates_.size(); ++index) {
    if (updates_[index].compute_leaf_hash() != tree_.get_leaves()[leaf_indexes_[index]]) return false;
  }
  return true;
}

Result<> check_result(const BlockResult& result) {
  const ResultHeader& header = result.header;
  const auto mismatch = [&](std::string_view part) {
    return make_error("the {} of height {} do not match its result header", part, header.height);
  };
  if (compute_hash(result.public_result) != header.public_hash) return mismatch("public effects");
  if (compute_output_root(result.outputs) != header.output_root) return mismatch("stealth outputs");
  if (result.updates.get_root() != header.update_root || !result.updates.is_consistent())
    return mismatch("account updates");
  return {};
}

}  // namespace tuvalo::execution
