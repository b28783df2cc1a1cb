// Runs the lanes: takes batches from the ingress to the leaders and the checkers, and logs those of all lanes.
#pragma once

#include "flow/controller.hpp"
#include "flow/unfinalized_orders.hpp"
#include "lanes/lanes.hpp"
#include "node/ingress_service.hpp"
#include "node/verification_service.hpp"

namespace tuvalo::node {

class LaneService {
 public:
  struct Handlers {
    std::function<void(const protocol::BatchPtr& batch)> on_batch;
    // For a block of Lanes::check_payload(), once its batches are here.
    std::function<void(const lanes::AcceptPayload& accepted)> on_payload_accepted;
  };

  LaneService(ValidatorContext& context, IngressService& ingress, VerificationService& verification,
              const protocol::CommitteePtr& committee, const ledger::RecoveredLedger& recovered, Handlers handlers);

  void submit_batch(ingress::BatchToken token, protocol::BatchBody body, const protocol::BodyDigest& digest);
  // Returns false if the lane has no room, as during a halt, or this validator has no lane.
  bool submit_record(Bytes record);
  // Puts promised orders in this lane. Returns false if it has no room for them.
  bool carry_orders(const execution::EpochKey& key, std::span<const crypto::PlainBundlePtr> bundles);
  void on_message(protocol::ValidatorIndex sender, lanes::Message message);
  void on_tick(Instant now);
  catch_up::LinkMonitor& edit_links() { return lanes_.edit_links(); }

  void on_epoch_started(const protocol::CommitteePtr& committee);
  // Call it whenever consensus has had an event.
  void update_leader_view(const consensus::Consensus& consensus);
  std::vector<protocol::BatchPtr> on_block_finalized(const protocol::Block& block);
  void on_rejection(const verification::RejectEnvelopes& rejection);
  void on_block_executed(protocol::Height height);

  // Commands that follow from calls on the result run after the current task.
  lanes::Lanes& edit_lanes() {
    drain_.request();
    return lanes_;
  }
  // Runs them at once. Handlers::on_batch has then seen every batch that get_lanes() holds.
  void run_commands();
  const lanes::Lanes& get_lanes() const { return lanes_; }
  protocol::ValidatorIndex get_own_lane() const { return identity_.index; }
  // How much later than its leader an order may reach its ingress. Lanes seal a batch this long after the cutoff.
  Duration get_arrival_skew() const;
  protocol::Height get_finalized_height() const { return finalized_height_; }
  size_t get_free_order_count() const;
  const flow::LaneProgress& update_progress();
  int64_t count_unfinalized_orders(size_t lane_count) {
    return unfinalized_orders_.count_orders(lanes_.get_finalized_tips(), lane_count);
  }
  void export_metrics() const;

 private:
  // A batch of this lane that the ingress still tracks.
  struct OwnBatch {
    ingress::BatchToken token;
    protocol::Hash digest{};                           // once final
    std::optional<protocol::Height> finalized_height;  // an upper bound
  };

  void evict_batches(protocol::Height executed_height);
  void load_batches(const lanes::LoadBatches& load);
  void expect_proposal(std::optional<Instant> due_time);
  OwnBatch* find_own_batch(lanes::BatchToken token);

  ValidatorContext& context_;
  IngressService& ingress_;
  VerificationService& verification_;
  Handlers handlers_;
  Identity identity_;
  lanes::Lanes lanes_;
  net::CoalescedTask drain_{context_.core, [this] { run_commands(); }};

  std::deque<OwnBatch> own_batches_;
  flow::LaneProgress progress_;
  flow::UnfinalizedOrders unfinalized_orders_;
  protocol::Height finalized_height_;
  std::optional<Instant> proposal_due_time_;
};

}  // namespace tuvalo::node
