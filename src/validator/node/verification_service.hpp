// Runs the verification scheduler: decrypts the batches that it picks, has them checked, and exchanges verdicts.
#pragma once

#include "consensus/consensus.hpp"
#include "node/validator_context.hpp"

namespace tuvalo::node {

class VerificationService {
 public:
  using RejectionHandler = std::function<void(const verification::RejectEnvelopes&)>;

  VerificationService(ValidatorContext& context, const protocol::CommitteePtr& committee,
                      RejectionHandler on_rejection);

  // Commands that follow from calls on the result run after the current task.
  verification::Scheduler& edit_scheduler() {
    drain_.request();
    return scheduler_;
  }
  const verification::Scheduler& get_scheduler() const { return scheduler_; }
  const CheckDispatcher& get_dispatcher() const { return dispatcher_; }

  void set_keys(const execution::KeyRing& keys) { keys_ = keys; }
  // Exchanges backlogs through consensus heartbeats, and hands the share of overloaded validators to the others.
  void on_tick(Instant now, consensus::Consensus& consensus);
  // The orders per second that the committee can verify if its members are like this validator.
  double estimate_capacity() const { return dispatcher_.get_items_per_second() / scheduler_.get_mean_share(); }

 private:
  void run_commands();
  // Runs on `loop_`.
  void check_batch(const protocol::BatchPtr& batch, const execution::KeyRing& keys);
  void report_verdict(const protocol::BatchPtr& batch, std::optional<protocol::Verdict> verdict);

  ValidatorContext& context_;
  RejectionHandler on_rejection_;
  verification::Scheduler scheduler_;
  execution::KeyRing keys_;
  net::Loop& loop_;
  CheckDispatcher dispatcher_;
  net::CoalescedTask drain_{context_.core, [this] { run_commands(); }};
};

}  // namespace tuvalo::node
