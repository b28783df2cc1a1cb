// Runs the witness pool and the verification scheduler: logs and fetches witnesses, decrypts the batches that the
// scheduler picks, has them checked, and exchanges verdicts.
#pragma once

#include "consensus/consensus.hpp"
#include "node/validator_context.hpp"
#include "verification/witness_pool.hpp"

namespace tuvalo::node {

class VerificationService {
 public:
  struct Handlers {
    std::function<void(const verification::RejectEnvelopes& rejection)> on_rejection;
    // A batch's witnesses or a report of them may have arrived.
    Task on_progress;
    // For a block of WitnessPool::require_block().
    std::function<void(const protocol::BlockPtr& block)> on_vote_permitted;
  };

  VerificationService(ValidatorContext& context, const protocol::CommitteePtr& committee, Handlers handlers);

  // Commands that follow from calls on these two results run after the current task.
  verification::Scheduler& edit_scheduler() {
    drain_.request();
    return scheduler_;
  }
  verification::WitnessPool& edit_witnesses() {
    drain_.request();
    return witnesses_;
  }
  const verification::Scheduler& get_scheduler() const { return scheduler_; }
  const verification::WitnessPool& get_witnesses() const { return witnesses_; }
  const CheckDispatcher& get_dispatcher() const { return dispatcher_; }

  void set_keys(const execution::KeyRing& keys) {
    keys_ = keys;
    edit_witnesses().on_keys_changed();
  }
  // Like Ledger::sync_log(), in one sync with the witnesses of the required block. It replaces a call that still waits.
  void sync_log(Task on_synced) {
    on_block_synced_ = std::move(on_synced);
    drain_.request();
  }
  void on_epoch_started(const protocol::CommitteePtr& committee);
  void on_batch(const protocol::BatchPtr& batch);
  void forget_batches(const std::vector<protocol::Hash>& digests, const protocol::LaneTips& finalized_tips);
  // Exchanges backlogs through consensus heartbeats, and hands the share of overloaded validators to the others.
  void on_tick(Instant now, const consensus::Consensus& consensus, Duration network_delay);
  // The orders per second that the committee can verify if its members are like this validator.
  double estimate_capacity() const { return dispatcher_.get_items_per_second() / scheduler_.get_mean_share(); }
  void export_metrics() const;

 private:
  void run_commands();
  void run_witness_commands();
  void run_scheduler_commands();
  void post_due_checks();
  // Runs on `loop_`.
  void match_witnesses(const std::vector<verification::MatchWitnesses>& matches, const execution::KeyRing& keys);
  // Runs on `loop_`. `witnesses` is null for a batch of protocol version 1.
  void check_batch(const protocol::BatchPtr& batch, const protocol::WitnessesPtr& witnesses,
                   const execution::KeyRing& keys);
  void report_verdict(const protocol::BatchPtr& batch, std::optional<protocol::Verdict> verdict);

  ValidatorContext& context_;
  Handlers handlers_;
  verification::Scheduler scheduler_;
  verification::WitnessPool witnesses_{scheduler_.get_ranking()};
  execution::KeyRing keys_;
  std::map<protocol::ValidatorIndex, Instant> down_times_;  // from when each counts as down, if it stays impaired
  net::Loop& loop_;
  CheckDispatcher dispatcher_;
  net::CoalescedTask drain_{context_.core, [this] { run_commands(); }};
  std::vector<std::pair<protocol::BatchPtr, protocol::WitnessesPtr>> held_checks_;
  size_t held_order_count_ = 0;
  Instant checks_posted_at_;
  Task on_block_synced_;
  Instant hedge_timer_time_ = Instant::max();
};

}  // namespace tuvalo::node
