// An upcoming leader's view of the lanes: acknowledges the tips that they announce, and chooses those of its block.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "lanes/fetcher.hpp"

namespace tuvalo::lanes {

// Whether more than a third of stake is known to hold the batch with this digest.
using AvailabilityTest = std::function<bool(const protocol::Hash& digest)>;
using BatchTest = std::function<bool(const protocol::Batch& batch)>;

class TipSelector {
 public:
  TipSelector(Context& context, Fetcher& fetcher) : context_(context), fetcher_(fetcher) {}

  void on_announcement(const TipAnnouncement& announcement);
  // Counts as an announcement that needs no answer, because the block may be built before the real one is read.
  void on_batch_pushed(const LaneTip& tip);
  // Has the next acknowledge_tips() look again at every announcement that it could not answer.
  void retry_announcements() { has_work_ = true; }
  void acknowledge_tips();
  LaneTips get_newest_tips() const;
  // A lane stops before its first batch that fails `is_proposable`, at the newest one that passes `is_timely`.
  LaneTips build_tips(const LaneTips& parent_tips, const AvailabilityTest& is_available, const BatchTest& is_proposable,
                      const BatchTest& is_timely);
  // Checks the signatures of the tips that build_tips() has returned since the last call.
  void check_proposed_tips();

 private:
  struct Lane {
    LaneTip pushed;
    LaneTip announced;
    LaneTip acknowledged;
    bool is_answered = true;
  };

  bool is_tip_acceptable(const LaneTip& tip);
  // Returns the batches between two tips, newest first, or none unless a block of this validator may carry them.
  std::vector<BatchPtr> find_includable_batches(const LaneTip& from, const LaneTip& to);

  Context& context_;
  Fetcher& fetcher_;
  std::map<ValidatorIndex, Lane> lanes_;
  std::vector<LaneTip> proposed_tips_;
  std::set<ValidatorIndex> distrusted_lanes_;
  bool has_work_ = false;
};

}  // namespace tuvalo::lanes
