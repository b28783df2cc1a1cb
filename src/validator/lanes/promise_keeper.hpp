// The leader's side of pre-confirmation: makes promises, and builds lane tips that keep every one of them.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "lanes/fetcher.hpp"

namespace tuvalo::lanes {

// Whether more than a third of stake is known to hold the batch with this digest.
using AvailabilityTest = std::function<bool(const protocol::Hash& digest)>;

class PromiseKeeper {
 public:
  PromiseKeeper(Context& context, Fetcher& fetcher) : context_(context), fetcher_(fetcher) {}

  void on_request(const PromiseRequest& request);
  // Has the next make_promise() look again at every request that it could not answer.
  void retry_requests() { has_work_ = true; }
  // Signs one promise for all new batches and sends it to their lanes' validators. Returns it, or null.
  std::shared_ptr<const protocol::SignedPromise> make_promise();
  LaneTips build_tips(protocol::Round round, const LaneTips& parent_tips, const AvailabilityTest& is_available);
  // Checks the signatures of the tips that build_tips() has returned since the last call.
  void check_proposed_tips();
  void on_epoch_started();
  // Whether an open promise may need this batch.
  bool is_promised(const LaneTip& tip) const;

 private:
  struct Request {
    PromiseRequest message;
    bool is_answered = false;
  };

  bool is_tip_acceptable(const LaneTip& tip);
  // Returns the batches between two tips, newest first, or none unless a block of this validator may carry them.
  std::vector<BatchPtr> find_includable_batches(const LaneTip& from, const LaneTip& to);
  void promise_lane(Request& request, protocol::Promise& promise);

  Context& context_;
  Fetcher& fetcher_;
  std::map<ValidatorIndex, Request> requests_;
  std::map<protocol::Round, LaneTips> promised_tips_;
  std::vector<LaneTip> proposed_tips_;
  std::set<ValidatorIndex> distrusted_lanes_;
  protocol::Round last_built_round_;
  bool has_work_ = false;
};

}  // namespace tuvalo::lanes
