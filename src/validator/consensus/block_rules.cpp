#include "consensus/block_rules.hpp"

#include "protocol/limits.hpp"

namespace tuvalo::consensus {
namespace {

Result<> check_lane_tips(const protocol::LaneTips& tips, const protocol::LaneTips& parent_tips) {
  auto next_parent_tip = parent_tips.begin();
  for (size_t i = 0; i < tips.size(); ++i) {
    const protocol::LaneTip& tip = tips[i];
    if (i > 0 && tip.lane <= tips[i - 1].lane) return make_error("lane {} is not in ascending order", tip.lane);
    const bool has_parent_tip = next_parent_tip != parent_tips.end() && next_parent_tip->lane == tip.lane;
    const protocol::LaneTip parent_tip = has_parent_tip ? *next_parent_tip++ : protocol::LaneTip{tip.lane};
    if (has_parent_tip && tip == parent_tip) continue;
    if (tip.sequence <= parent_tip.sequence || tip.sequence - parent_tip.sequence > protocol::max_lane_batch_count) {
      return make_error("lane {} moves from sequence {} to {}", tip.lane, parent_tip.sequence, tip.sequence);
    }
  }
  if (next_parent_tip != parent_tips.end()) return make_error("lane {} is missing", next_parent_tip->lane);
  return {};
}

Result<> check_result_certificate(const Committee& committee, const Block& block, SignatureChecker& checker) {
  const auto& certificate = block.payload.result_certificate;
  const bool announces_epoch = certificate && certificate->header.next_epoch_hash;
  if (announces_epoch != block.payload.next_epoch.has_value()) {
    return make_error("next_epoch must be present if and only if the result certificate announces it");
  }
  if (!certificate) return {};
  if (certificate->header.height >= block.height) {
    return make_error("the result certificate names height {}, expected one below {}", certificate->header.height,
                      block.height);
  }
  if (announces_epoch) {
    TUVALO_TRY(protocol::verify_epoch_proof(committee, *block.get_epoch_proof(), checker));
    return {};
  }
  return checker.check(committee, certificate->get_statement(), certificate->signatures, Threshold::quorum);
}

}  // namespace

bool is_epoch_tail_parent(const Block& parent, Epoch epoch) {
  return parent.epoch == epoch && (parent.is_epoch_tail || parent.payload.next_epoch);
}

Height get_child_height(const Block& parent, Epoch epoch) {
  return is_epoch_tail_parent(parent, epoch) ? parent.height : parent.height + 1;
}

Result<> check_block(const Committee& committee, const Block& block, const Block& parent, SignatureChecker& checker) {
  const Height expected_height = get_child_height(parent, block.epoch);
  if (block.height != expected_height) return make_error("height is {}, expected {}", block.height, expected_height);
  if (block.version != committee.get_version()) {
    return make_error("protocol version is {}, expected {}", block.version, committee.get_version());
  }
  if (block.time_ms <= parent.time_ms) {
    return make_error("time_ms {} is not after the parent's {}", block.time_ms, parent.time_ms);
  }
  if (block.is_epoch_tail != is_epoch_tail_parent(parent, block.epoch)) {
    return make_error("is_epoch_tail is {}, which contradicts the parent", block.is_epoch_tail);
  }
  const protocol::Payload& payload = block.payload;
  if (block.is_epoch_tail) {
    if (payload.lane_tips.empty() && !payload.result_certificate && !payload.next_epoch &&
        payload.arrival_ranks.is_empty())
      return {};
    return make_error("an epoch tail has a payload");
  }
  TUVALO_TRY(check_lane_tips(payload.lane_tips, parent.payload.lane_tips));
  return check_result_certificate(committee, block, checker);
}

}  // namespace tuvalo::consensus
