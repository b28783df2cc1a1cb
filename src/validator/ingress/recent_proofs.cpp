#include "ingress/recent_proofs.hpp"

#include <ranges>

namespace tuvalo::ingress {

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
         (blocks_.size() == protocol::max_proven_page_count ||
          protocol::is_heartbeat_superseded(blocks_.front().certificate.header.time_ms, header.time_ms))) {
    blocks_.pop_front();
  }
  blocks_.push_back(std::move(block));
}

std::optional<protocol::ProvenAccount> RecentProofs::prove_account(const protocol::AccountRequest& request) const {
  protocol::ProvenAccount proven;
  for (const ProvenBlock& block : blocks_ | std::views::reverse) {
    const protocol::Height height = block.certificate.header.height;
    if (proven.proofs.empty() && height < request.min_height) break;
    const std::optional<uint32_t> index = block.proofs->find_index(request.account);
    if (!index) continue;
    const execution::HeartbeatEntry& entry = block.proofs->get_entries()[*index];
    if (proven.proofs.empty()) {
      proven.view = decode<protocol::AccountView>(entry.view_encoding).value();
    } else if (!entry.is_page_complete && entry.heartbeat.update_height != height) {
      continue;
    }
    proven.proofs.push_back(block.prove_heartbeats({*index}));
    if (request.needs_lists) proven.pages.emplace_back(entry.page_encoding.begin(), entry.page_encoding.end());
    if (request.needs_lists && !entry.is_page_complete) continue;
    std::ranges::reverse(proven.proofs);
    std::ranges::reverse(proven.pages);
    return proven;
  }
  return std::nullopt;
}

}  // namespace tuvalo::ingress
