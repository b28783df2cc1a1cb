// The chain as its certificates prove it, followed from the genesis one height at a time.
#pragma once

#include "check/node_group.hpp"
#include "protocol/committee.hpp"
#include "util/task_runner.hpp"

namespace tuvalo::check {

class CertifiedChain {
 public:
  struct Entry {
    protocol::Hash block_hash{};
    protocol::Hash result_root{};
    uint64_t time_ms = 0;
    uint64_t order_count = 0;
  };

  explicit CertifiedChain(protocol::CommitteePtr genesis_committee);

  protocol::Height get_height() const { return protocol::Height(entries_.size() - 1); }
  // Requires height <= get_height().
  const Entry& get_entry(protocol::Height height) const { return entries_.at(height.value); }

  // Fails with a violation that names the node, unless each of `results` is certified and extends the chain.
  [[nodiscard]] Result<> append_blocks(std::span<const Served<api::PublishedResult>> results, WorkerPool& pool);
  // Fails with a violation unless `result` is the chain's at `height`, which is at most get_height().
  [[nodiscard]] Result<> compare_result(protocol::Height height, const api::PublishedResult& result,
                                        std::string_view node_name) const;

 private:
  Result<> append_block(const api::PublishedResult& next, std::string_view node_name, Result<> verified);
  Result<> follow_epoch_proof(const protocol::Block& block);

  protocol::CommitteePtr committee_;
  std::vector<Entry> entries_;  // By height.
};

}  // namespace tuvalo::check
