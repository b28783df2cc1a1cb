// This validator's turns as leader: hands the ingress the right to promise, and builds a payload that keeps every
// promise made under it.
//
// When the proposal is due, the leader stops promising. That is the cutoff. It waits briefly for the promised
// orders that are still on their way through other lanes, and carries the rest itself. If it cannot, it does not
// propose, which voids its promises instead of breaking them.
#pragma once

#include "node/gap_scanner.hpp"
#include "node/lane_service.hpp"
#include "promises/promise_tracker.hpp"

namespace tuvalo::node {

class LeaderService {
 public:
  using PayloadHandler = std::function<void(const consensus::BuildPayload& request, protocol::Payload payload)>;

  // `on_payload` is never called from inside a call to this object.
  LeaderService(ValidatorContext& context, IngressService& ingress, LaneService& lanes,
                VerificationService& verification, protocol::Height finalized_height, PayloadHandler on_payload);

  void set_keys(const execution::KeyRing& keys);
  // Call it whenever consensus has had an event.
  void update_view(const consensus::Consensus& consensus);
  void on_cutoff_notice(const consensus::Consensus& consensus, protocol::ValidatorIndex sender,
                        const transport::CutoffNotice& notice);
  void request_payload(const protocol::CommitteePtr& committee, const consensus::BuildPayload& request);
  void on_promised(promises::PromisedOrders promised) { tracker_.on_promised(std::move(promised)); }
  void on_batch(const protocol::BatchPtr& batch);
  void on_witness_progress();
  void on_payload_accepted(const lanes::AcceptPayload& accepted) { last_accepted_ = accepted; }
  void on_finalized(const protocol::BlockPtr& block, std::span<const protocol::BatchPtr> batches);
  void on_executed(protocol::Height height);
  void on_tick(Instant now, bool is_network_busy);
  uint64_t get_carried_order_count() const { return carried_order_count_; }

 private:
  struct Cutoff {
    promises::Slot slot;
    uint64_t number = 0;
    std::optional<Instant> time;  // empty until the ingress has handed over its last promise
    Instant retry_time = Instant::min();
  };
  struct PendingPayload {
    promises::Slot slot;
    consensus::BuildPayload request;
    protocol::ProtocolVersion version = 0;
    std::optional<protocol::FullBlock> full_parent;
  };

  // Null unless the current round's proposal is accepted, and extends the highest certified block.
  protocol::BlockPtr find_current_proposal() const;
  void add_chain_block(const protocol::BlockPtr& block);
  void update_open_slot(const consensus::Consensus& consensus);
  void update_reservation(const consensus::Consensus& consensus, const consensus::LeaderSlot* next_slot);
  void update_max_height(const consensus::Consensus& consensus, const promises::Slot& slot);
  void update_schedule(const protocol::CommitteePtr& committee, std::span<const consensus::LeaderSlot> slots);
  void start_cutoff(const promises::Slot& slot);
  void on_cutoff(uint64_t number, Instant time);
  // Fetches the witnesses of the batches that are not proposable without. Returns whether one has a promised order.
  bool fetch_lacking_witnesses(const promises::Slot& slot);
  Duration compute_cutoff_wait(const promises::Slot& slot);
  void request_build_at(Instant time);
  void try_build_payload();
  protocol::LaneTips select_tips(const PendingPayload& pending);
  // Null unless it is among the recent blocks.
  protocol::BlockPtr find_parent(const protocol::Block& block) const;
  // Fetches the batches of a parent that has deferred orders. Returns false while the proposal must wait for them.
  bool collect_parent(PendingPayload& pending);
  protocol::ArrivalRanks rank_orders(const PendingPayload& pending, const protocol::LaneTips& tips) const;
  // How long `order_count` promised orders are awaited before this validator carries them.
  Duration compute_carry_wait(const promises::Slot& slot, size_t order_count) const;
  bool is_carrying_due(const promises::Slot& slot);
  void carry_missing_orders(Instant promise_time);
  void carry_orders(std::span<const crypto::PlainBundlePtr> orders);

  ValidatorContext& context_;
  IngressService& ingress_;
  LaneService& lanes_;
  VerificationService& verification_;
  PayloadHandler on_payload_;
  execution::KeyRing keys_;
  promises::PromiseTracker tracker_;
  GapScanner gap_scanner_{context_, ingress_, lanes_};
  net::CoalescedTask build_task_{context_.core, [this] { try_build_payload(); }};

  promises::Slot current_slot_;
  promises::Slot open_slot_;
  std::map<protocol::ValidatorIndex, promises::Slot> cutoff_slots_;  // the last that each leader has announced
  promises::Slot closed_slot_;                                       // nothing more may be promised up to it
  std::optional<promises::Slot> reserved_slot_;
  promises::Slot last_reserved_slot_;
  protocol::Height reserved_max_height_;  // of that slot's block
  // In a higher block, an order that was promised for that slot may have expired or been skipped.
  protocol::Height max_safe_height_;
  protocol::Height known_height_;  // The ingress knows the stream gaps of no higher block.
  std::optional<ingress::LeaderView> sent_view_;
  std::optional<Cutoff> cutoff_;
  uint64_t cutoff_count_ = 0;
  Instant cutoff_timer_time_;
  Instant build_timer_time_ = Instant::max();
  std::optional<PendingPayload> pending_;
  std::optional<lanes::AcceptPayload> last_accepted_;
  protocol::Hash certified_hash_{};  // of the highest certified block
  protocol::Height start_height_;
  protocol::Height finalized_height_;
  std::map<protocol::Height, protocol::BlockPtr> recent_blocks_;  // final, certified or proposed
  std::pair<protocol::Hash, promises::Slot> awaited_parent_{};    // with the first slot that built on it
  bool is_network_busy_ = false;
  uint64_t carried_order_count_ = 0;
};

}  // namespace tuvalo::node
