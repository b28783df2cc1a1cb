#include "node/flow_service.hpp"

#include "protocol/limits.hpp"

namespace tuvalo::node {

// Of all lanes' rate to LaneOptions::max_direct_bytes_per_second. Estimates differ, so leaders rely on the push in a
// narrower range.
constexpr double max_leader_push_ratio = 0.75;
constexpr double max_expected_leader_push_ratio = 0.5;

void FlowService::on_tick(Instant now, const protocol::Committee& committee) {
  const protocol::Height height = lanes_.get_finalized_height();
  if (std::exchange(finalized_height_, height) != height) finalized_time_ = now;
  const auto is_suspected = [this](const protocol::ValidatorInfo& validator) {
    return validator.index != lanes_.get_own_lane() && context_.peers.is_impaired(validator.index);
  };
  const flow::Backlog backlog{
      .lane_order_capacity = protocol::max_lane_bytes / sizeof(crypto::SealedEntry),
      .free_order_count = static_cast<int64_t>(lanes_.get_free_order_count()),
      .unfinalized_order_count = lanes_.count_unfinalized_orders(committee.get_validators().size()),
      .direct_entries_per_second =
          static_cast<double>(context_.config.lanes.max_direct_bytes_per_second) / sizeof(crypto::SealedEntry),
      .verifications_per_second = verification_.estimate_capacity(),
      .unverified_order_count = static_cast<int64_t>(verification_.get_scheduler().get_undecided_order_count()),
      .unexecuted_block_count =
          static_cast<int64_t>((height - std::min(height, context_.ledger.get_status().executed_height)).value),
      .finalized_height = height.value,
      .finalized_block_age = now - finalized_time_,
      .lane_count = committee.get_validators().size(),
      .suspected_lane_count = static_cast<size_t>(std::ranges::count_if(committee.get_validators(), is_suspected)),
      .quorum_round_trip = context_.peers.get_quorum_round_trip()};
  const flow::Grant grant = controller_.compute_grant(now, lanes_.update_progress(), backlog);
  context_.peers.set_own_network_delay(controller_.estimate_network_delay(now));
  bottleneck_ = grant.bottleneck;
  lanes_.edit_lanes().set_paced(bottleneck_ == flow::Stage::network);
  update_leader_push();
  ingress_.post([grant, height](ingress::Ingress& ingress) { ingress.set_grant(grant, height); });
}

// Busy links have no room for the leaders' copies of the witnesses (journal/bugs/k31-faulty-lane-fails-rounds.md).
void FlowService::update_leader_push() {
  const lanes::Lanes& lanes = lanes_.get_lanes();
  const bool is_allowed = lanes.pushes_to_guards() && context_.peers.compute_reported_network_delay() == 0us;
  const double ratio =
      lanes.get_total_bytes_per_second() / static_cast<double>(context_.config.lanes.max_direct_bytes_per_second);
  lanes_.edit_lanes().set_leader_push(is_allowed && ratio < max_leader_push_ratio);
  verification_.edit_witnesses().set_leader_push(is_allowed && ratio < max_expected_leader_push_ratio);
}

Duration FlowService::estimate_network_delay(Instant now) const {
  return std::max(controller_.estimate_network_delay(now), context_.peers.compute_reported_network_delay());
}

void FlowService::export_metrics() const {
  for (size_t index = 0; index < flow::stage_count; ++index) {
    const auto stage = static_cast<flow::Stage>(index);
    context_.metrics.set_value("flow_pressure", "1 for the stage because of which this validator rations orders",
                               std::string(get_name(stage)), bottleneck_ == stage ? 1 : 0);
  }
}

}  // namespace tuvalo::node
