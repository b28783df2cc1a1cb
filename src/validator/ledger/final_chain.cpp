#include "ledger/final_chain.hpp"

namespace tuvalo::ledger {

using namespace protocol;

// Consensus may report a block after it was fetched and executed.
constexpr uint64_t retained_block_count = 256;
constexpr size_t max_entry_count = 8192;

std::optional<Conflict> FinalChain::add_block(const BlockLink& block) {
  if (block.height == Height(0)) return std::nullopt;
  if (auto conflict = find_block_conflict(block.height - 1, block.parent_hash)) return conflict;
  if (auto conflict = find_block_conflict(block.height, block.hash)) return conflict;
  entries_.try_emplace(block.height, Entry{block.epoch, block.hash}).first->second.parent_hash = block.parent_hash;
  if (entries_.size() > max_entry_count) {
    // A block's child commits to it, so comparing the child is enough.
    const auto redundant = std::ranges::find_if(entries_, [&](const auto& entry) {
      return !entry.second.result_root && find_hash_in_child(entry.first) != nullptr;
    });
    if (redundant != entries_.end()) entries_.erase(redundant);
  }
  return std::nullopt;
}

std::optional<Conflict> FinalChain::add_result(const ResultStatement& result) {
  if (auto conflict = find_conflict(result)) return conflict;
  entries_.try_emplace(result.height, Entry{result.epoch, result.block_hash}).first->second.result_root =
      result.result_root;
  return std::nullopt;
}

std::optional<Conflict> FinalChain::find_conflict(const ResultStatement& result) const {
  if (auto conflict = find_block_conflict(result.height, result.block_hash)) return conflict;
  const auto found = entries_.find(result.height);
  if (found == entries_.end()) return std::nullopt;
  const Hash own_root = found->second.result_root.value_or(result.result_root);
  if (own_root == result.result_root) return std::nullopt;
  return Conflict{result.height, own_root, result.result_root};
}

std::optional<Epoch> FinalChain::find_epoch(Height height) const {
  const auto found = entries_.find(height);
  return found == entries_.end() ? std::nullopt : std::optional(found->second.epoch);
}

void FinalChain::set_certified_height(Height height) {
  certified_height_ = height;
  while (!entries_.empty() && entries_.begin()->first + retained_block_count < height) entries_.erase(entries_.begin());
}

std::vector<Height> FinalChain::get_check_heights(Height last_height) const {
  std::vector<Height> heights;
  const Height first_height = std::max(std::min(certified_height_, last_height), Height(1));
  for (auto entry = entries_.lower_bound(first_height); entry != entries_.end() && entry->first <= last_height;
       ++entry) {
    const Height height = entry->first;
    if (height == certified_height_ || height == last_height || find_hash_in_child(height) == nullptr)
      heights.push_back(height);
  }
  return heights;
}

std::optional<Height> FinalChain::find_next_known_height(Height height) const {
  const auto next = entries_.lower_bound(height);
  if (next == entries_.end()) return std::nullopt;
  return next->first > height && next->second.parent_hash ? next->first - 1 : next->first;
}

std::optional<catch_up::AncestorRequest> FinalChain::find_missing_ancestor(Height first_height,
                                                                           Height last_height) const {
  const auto end = std::make_reverse_iterator(entries_.upper_bound(first_height + 1));
  if (last_height <= first_height + 1) return std::nullopt;
  for (auto entry = std::make_reverse_iterator(entries_.upper_bound(last_height)); entry != end; ++entry) {
    const auto& [height, block] = *entry;
    if (const auto lower = std::next(entry); lower != entries_.rend() && lower->first + 1 == height) continue;
    return block.parent_hash ? catch_up::AncestorRequest{height - 1, *block.parent_hash}
                             : catch_up::AncestorRequest{height, block.block_hash};
  }
  return std::nullopt;
}

std::optional<Conflict> FinalChain::find_block_conflict(Height height, const Hash& block_hash) const {
  const auto found = entries_.find(height);
  const Hash* own_hash = found != entries_.end() ? &found->second.block_hash : find_hash_in_child(height);
  if (own_hash == nullptr || *own_hash == block_hash) return std::nullopt;
  return Conflict{height, *own_hash, block_hash};
}

const Hash* FinalChain::find_hash_in_child(Height height) const {
  const auto child = entries_.find(height + 1);
  return child != entries_.end() && child->second.parent_hash ? &*child->second.parent_hash : nullptr;
}

}  // namespace tuvalo::ledger
