// Gives the flow controller this validator's counts, and the ingress the controller's grants.
#pragma once

#include "flow/controller.hpp"
#include "node/lane_service.hpp"

namespace tuvalo::node {

class FlowService {
 public:
  FlowService(ValidatorContext& context, IngressService& ingress, LaneService& lanes, VerificationService& verification)
      : context_(context), ingress_(ingress), lanes_(lanes), verification_(verification) {}

  void on_tick(Instant now, const protocol::Committee& committee);
  Duration estimate_network_delay(Instant now) const;
  void export_metrics() const;

 private:
  void update_leader_push();

  ValidatorContext& context_;
  IngressService& ingress_;
  LaneService& lanes_;
  VerificationService& verification_;
  flow::Controller controller_;
  std::optional<flow::Stage> bottleneck_;
  protocol::Height finalized_height_;
  Instant finalized_time_;
};

}  // namespace tuvalo::node
