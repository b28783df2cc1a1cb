// Runs the lanes: takes batches from the ingress to the leaders, and gives consensus and the ledger their batches.
#pragma once

#include "flow/controller.hpp"
#include "lanes/lanes.hpp"
#include "node/ingress_service.hpp"
#include "node/verification_service.hpp"

namespace tuvalo::node {

class LaneService {
 public:
  struct Handlers {
    std::function<void(const protocol::BatchPtr& batch)> on_batch;
    // For a block of require_payload(): once its batches are here, and once they and the block are durable.
    std::function<void(const lanes::AcceptPayload& accepted)> on_payload_accepted;
    std::function<void(const protocol::BlockPtr& block)> on_payload_synced;
  };

  LaneService(ValidatorContext& context, IngressService& ingress, const protocol::CommitteePtr& committee,
              const ledger::RecoveredLedger& recovered, Handlers handlers);

  void submit_batch(ingress::BatchToken token, protocol::BatchBody body, const protocol::BodyDigest& digest);
  // Returns false if the lane has no room, as during a halt, or this validator has no lane.
  bool submit_record(Bytes record);
  // Puts promised orders in this lane. Returns false if it has no room for them.
  bool carry_orders(const execution::EpochKey& key, std::span<const crypto::PlainOrder> orders);
  void on_message(protocol::ValidatorIndex sender, lanes::Message message);
  void on_tick(Instant now, consensus::Consensus& consensus);

  void on_epoch_started(const protocol::CommitteePtr& committee);
  // Call it whenever consensus has had an event.
  void update_leader_view(const consensus::Consensus& consensus);
  protocol::LaneTips build_tips(const protocol::Block& parent, const lanes::BatchTest& is_timely);
  void require_payload(const protocol::BlockPtr& block, const protocol::BlockPtr& parent);
  std::vector<protocol::BatchPtr> on_block_finalized(const protocol::Block& block);
  std::optional<protocol::FullBlock> collect_block(const protocol::LaneTips& parent_tips,
                                                   const protocol::BlockPtr& block, bool may_fetch);
  void on_block_executed(protocol::Height height);

  VerificationService& get_verification() { return verification_; }
  const lanes::Lanes& get_lanes() const { return lanes_; }
  protocol::ValidatorIndex get_own_lane() const { return identity_.index; }
  // From a leader's cutoff to its proposal: the time in which an order gets from a trader through a lane to the leader.
  Duration get_cutoff_lead() const;
  protocol::Height get_finalized_height() const { return finalized_height_; }
  size_t get_free_order_count() const;
  const flow::LaneProgress& update_progress();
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
  void run_commands();
  void sync_payload(const protocol::BlockPtr& block);
  void on_rejection(const verification::RejectEnvelopes& rejection);
  OwnBatch* find_own_batch(lanes::BatchToken token);

  ValidatorContext& context_;
  IngressService& ingress_;
  Handlers handlers_;
  Identity identity_;
  lanes::Lanes lanes_;
  VerificationService verification_;
  net::CoalescedTask drain_{context_.core, [this] { run_commands(); }};

  std::deque<OwnBatch> own_batches_;
  flow::LaneProgress progress_;
  protocol::Height finalized_height_;
  Instant payload_request_time_;
  std::optional<Instant> proposal_due_time_;
};

}  // namespace tuvalo::node
