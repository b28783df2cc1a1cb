#include "ingress/recent_proofs.hpp"

#include <ranges>

namespace tuvalo::ingress {

// It is reached only if block time stands still.
constexpr size_t max_block_count = 1024;

protocol::ProvenHeartbeats ProvenBlock::prove_heartbeats(std::vector<uint32_t> indexes) const {
  std::ranges::sort(indexes, {}, [this](uint32_t index) { return proofs->get_leaf_index(index); });
  protocol::ProvenHeartbeats proven{certificate};
  for (const uint32_t index : indexes) {
    proven.indexes.push_back(proofs->get_leaf_index(index));
    proven.heartbeats.push_back(proofs->get_entries()[index].heartbeat);
  }
  proven.proof = proofs->get_tree().get_multi_proof(proven.indexes);
  return proven;
}

void RecentProofs::add_block(ProvenBlock block) {
  const protocol::ResultHeader& header = block.certificate.header;
  if (!block.proofs) return blocks_.clear();
  if (!blocks_.empty() && blocks_.back().certificate.header.height + 1 != header.height) blocks_.clear();
  while (!blocks_.empty() &&
         (blocks_.size() == max_block_count ||
          protocol::is_heartbeat_superseded(blocks_.front().certificate.header.time_ms, header.time_ms))) {
    blocks_.pop_front();
  }
  blocks_.push_back(std::move(block));
}

std::optional<protocol::ProvenAccount> RecentProofs::prove_account(const protocol::AccountId& account,
                                                                   protocol::AccountDetail detail,
                                                                   protocol::Height min_height) const {
  for (const ProvenBlock& block : blocks_ | std::views::reverse) {
    if (block.certificate.header.height < min_height) break;
    const std::optional<uint32_t> index = block.proofs->find_index(account);
    if (!index) continue;
    const execution::HeartbeatEntry& entry = block.proofs->get_entries()[*index];
    if (!protocol::is_detail_covered(entry.heartbeat, detail)) break;
    return protocol::ProvenAccount{block.prove_heartbeats({*index}),
                                   decode<protocol::AccountView>(entry.view_encoding).value()};
  }
  return std::nullopt;
}

}  // namespace tuvalo::ingress
