// This validator's own lane: signs batches, disseminates them, and asks the two next leaders for promises.
//
// What is outstanding always fits one block. Batches leave before they are synced, so after a restart a block may
// finalize batches that this validator has forgotten; the outstanding bodies are then signed again on top of them.
#pragma once

#include <map>

#include "lanes/relay_planner.hpp"

namespace tuvalo::lanes {

class LaneWriter {
 public:
  LaneWriter(Context& context, RelayPlanner& relay_planner) : context_(context), relay_planner_(relay_planner) {}

  void submit(BatchToken token, protocol::BatchBody body, const protocol::BodyDigest& digest);
  // Sends the requests that are due, and returns the one addressed to this validator itself.
  std::optional<PromiseRequest> request_promises();
  // The promise's signature must have been checked.
  void on_promise(const std::shared_ptr<const protocol::SignedPromise>& promise);
  // Whether the promise would be the first for one of the outstanding batches.
  bool is_useful(const protocol::Promise& promise) const;
  // A peer has named these batches, which may be of any lanes, so it holds them.
  void acknowledge_batches(const std::vector<LaneTip>& tips);
  void on_tips_finalized();
  // Signs the outstanding bodies again, on top of the finalized tip.
  void rebuild();

  LaneTip get_tip() const;
  // Whether the lane has stopped sending while its newest batch awaits an acknowledgement.
  bool is_paused() const;
  // How many more envelopes fit among the outstanding batches.
  size_t get_free_order_count() const;
  std::optional<BatchToken> find_token(const LaneTip& tip) const;

 private:
  struct Submission {
    BatchToken token = 0;
    protocol::BatchBody body;
    protocol::BodyDigest digest;
  };
  struct Outstanding {
    BatchToken token = 0;
    BatchPtr batch;
    Instant send_time;
    // For a relayed batch: the leaders that have got it from this validator.
    std::optional<std::vector<ValidatorIndex>> direct_recipients;
    bool is_promised = false;
    bool is_acknowledged = false;
  };
  struct LeaderState {
    LaneTip requested_tip;
    Instant request_time;
  };

  void append_submissions();
  void add_round_trip(Duration round_trip);
  void disseminate(Outstanding& entry);
  void send_relayed_batches(ValidatorIndex leader);
  std::optional<size_t> find_outstanding(const LaneTip& tip) const;

  Context& context_;
  RelayPlanner& relay_planner_;
  std::deque<Submission> submissions_;
  std::deque<Outstanding> outstanding_;
  size_t outstanding_byte_count_ = 0;
  std::map<ValidatorIndex, LeaderState> leaders_;
};

}  // namespace tuvalo::lanes
