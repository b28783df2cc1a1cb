#include "evm/chain_view.hpp"

namespace tuvalo::evm {
namespace {

constexpr size_t max_cached_header_count = 65'536;
constexpr size_t max_attempt_count = 4;

// A backend that lacks a block fails, and the next request may reach one that has it.
auto retry_request(const RpcClient& rpc, const auto& send_request) {
  auto reply = send_request();
  for (size_t count = 1; !reply && !rpc.is_rate_limited() && count < max_attempt_count; ++count) reply = send_request();
  return reply;
}

}  // namespace

Result<BlockHeader> ChainView::fetch_header(std::string_view block) {
  const BlockHeader header = TUVALO_TRY(retry_request(rpc_, [&] { return rpc_.fetch_block(block); }));
  parent_hashes_[header.hash] = header.parent_hash;
  return header;
}

// A backend that has the block at `max_fork_block_count` above `block` agrees with the chain on `block`, so a longer
// path starts there.
Result<bool> ChainView::is_ancestor(const BlockId& block, BlockId descendant) {
  if (block.number > descendant.number) return false;
  if (descendant.number - block.number > max_fork_block_count) {
    const uint64_t number = block.number + max_fork_block_count;
    descendant = TUVALO_TRY(fetch_header(format_quantity(number))).get_id();
    if (descendant.number != number)
      return make_error("the EVM node returned block {}, expected {}", descendant.number, number);
    // This only fills the cache, where a header of another fork has another key.
    if (!parent_hashes_.contains(parent_hashes_.at(descendant.hash))) {
      for (const BlockHeader& header : rpc_.fetch_blocks(block.number + 1, number - 1))
        parent_hashes_.emplace(header.hash, header.parent_hash);
    }
  }
  for (; descendant.number > block.number; --descendant.number) {
    if (!parent_hashes_.contains(descendant.hash)) {
      const auto fetch_block = [&] { return rpc_.fetch_block_by_hash(descendant.hash); };
      parent_hashes_.emplace(descendant.hash, TUVALO_TRY(retry_request(rpc_, fetch_block)).parent_hash);
    }
    descendant.hash = parent_hashes_.at(descendant.hash);
  }
  return descendant.hash == block.hash;
}

Result<bool> ChainView::extends_final_block(const BlockId& head, const BlockId& final_block) {
  if (head.number > final_block.number + max_fork_block_count) return true;
  return is_ancestor(final_block, head);
}

Result<> ChainView::advance() {
  if (parent_hashes_.size() > max_cached_header_count) parent_hashes_.clear();
  const BlockHeader finalized = TUVALO_TRY(fetch_header("finalized"));
  BlockHeader latest = TUVALO_TRY(fetch_header("latest"));
  if (latest.number < finalized.number) latest = finalized;
  const BlockId final_block =
      final_block_ && final_block_->number >= finalized.number ? *final_block_ : finalized.get_id();

  std::vector candidates{latest};
  if (head_) candidates.insert(head_->number >= latest.number ? candidates.begin() : candidates.end(), *head_);
  for (const BlockHeader& candidate : candidates) {
    if (!TUVALO_TRY(extends_final_block(candidate.get_id(), final_block))) continue;
    head_ = candidate;
    final_block_ = final_block;
    return {};
  }
  return make_error("the EVM node's latest block {} does not extend the final block {}", latest.number,
                    final_block.number);
}

Result<bool> ChainView::contains_block(const BlockId& block) {
  return is_ancestor(block, block.number <= get_final_block().number ? get_final_block() : get_head().get_id());
}

// A backend on a fork may deny the block, so only a denial needs the parent hashes.
Result<bool> ChainView::is_still_final(const BlockId& block) {
  const bool is_distant = block.number + 1 < get_final_block().number;
  if (is_distant && TUVALO_TRY(fetch_header(format_quantity(block.number))).hash == block.hash) return true;
  return contains_block(block);
}

// One reply is of one backend's chain, so the block of its last log vouches for the blocks of all others.
Result<std::vector<Log>> ChainView::fetch_logs(const Address& contract, uint64_t first_block, uint64_t last_block) {
  if (first_block == get_head().number)
    return retry_request(rpc_, [&] { return rpc_.fetch_block_logs(contract, get_head().get_id()); });
  std::vector<Log> logs = TUVALO_TRY(rpc_.fetch_logs(contract, first_block, last_block));
  if (logs.empty() || TUVALO_TRY(contains_block(logs.back().block))) return logs;
  return make_error("the EVM node returned a log of an orphaned block {}", logs.back().block.number);
}

Result<Bytes> ChainView::call_contract(const Address& contract, ByteView data) {
  return retry_request(rpc_, [&] { return rpc_.call_contract(contract, data, select_block(get_head().hash)); });
}

}  // namespace tuvalo::evm
