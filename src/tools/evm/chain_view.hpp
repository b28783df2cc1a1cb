// One consistent chain from an RPC provider whose backends may each lag, or stay on a fork that finality has ruled out.
// The view only moves forward, and it returns only data that parent hashes tie to its head.
//
// It trusts two things: that a block which the provider calls finalized is final, and that no backend is on a fork of
// more than `max_fork_block_count` blocks.
#pragma once

#include <map>

#include "evm/rpc_client.hpp"

namespace tuvalo::evm {

// Not thread-safe. `rpc` must outlive it.
class ChainView {
 public:
  static constexpr uint64_t max_fork_block_count = 64;

  // `final_block` is that of an earlier process, if any.
  ChainView(RpcClient& rpc, std::optional<BlockId> final_block) : rpc_(rpc), final_block_(final_block) {}

  // Moves the head and the final block to higher blocks, if the provider shows any. The head goes to a block that is
  // not higher only if finality has ruled out its fork. The other functions require one successful call.
  [[nodiscard]] Result<> advance();

  const BlockHeader& get_head() const { return head_.value(); }
  const BlockId& get_final_block() const { return final_block_.value(); }
  // It grows while a call of the next three functions makes progress, even if that call fails.
  size_t get_cached_header_count() const { return parent_hashes_.size(); }
  // Whether `block` is the head or one of its ancestors.
  [[nodiscard]] Result<bool> contains_block(const BlockId& block);
  // For a block that was final in an earlier view. It usually takes at most one request.
  [[nodiscard]] Result<bool> is_still_final(const BlockId& block);
  // Every returned log is of the head's chain. A backend that lags omits the last ones without an error, so the caller
  // must compare their effect with the result of call_contract().
  [[nodiscard]] Result<std::vector<Log>> fetch_logs(const Address& contract, uint64_t first_block, uint64_t last_block);
  // In the head's state.
  [[nodiscard]] Result<Bytes> call_contract(const Address& contract, ByteView data);

 private:
  Result<BlockHeader> fetch_header(std::string_view block);
  Result<bool> is_ancestor(const BlockId& block, BlockId descendant);
  Result<bool> extends_final_block(const BlockId& head, const BlockId& final_block);

  RpcClient& rpc_;
  std::optional<BlockHeader> head_;
  std::optional<BlockId> final_block_;
  std::map<Word, Word> parent_hashes_;  // a cache, by block hash
};

}  // namespace tuvalo::evm
