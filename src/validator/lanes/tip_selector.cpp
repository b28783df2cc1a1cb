#include "lanes/tip_selector.hpp"

namespace tuvalo::lanes {

void TipSelector::on_announcement(const TipAnnouncement& announcement) {
  Lane& lane = lanes_[announcement.tip.lane];
  lane.announced = announcement.tip;
  lane.is_answered = false;
  has_work_ = true;
}

void TipSelector::on_batch_pushed(const LaneTip& tip) { lanes_[tip.lane].pushed = tip; }

// Voters that fetch a tip check its signature, so a bad one can cost this leader its block. Checking every request's
// would take a third of the core thread, so a lane's own connection vouches for its tips until one has been bad.
bool TipSelector::is_tip_acceptable(const LaneTip& tip) {
  return distrusted_lanes_.contains(tip.lane) ? context_.pool.check_signature(tip.digest, *context_.committee)
                                              : context_.pool.check_authenticity(tip.digest, *context_.committee);
}

void TipSelector::check_proposed_tips() {
  for (const LaneTip& tip : std::exchange(proposed_tips_, {})) {
    if (context_.pool.find(tip.digest) && !context_.pool.check_signature(tip.digest, *context_.committee)) {
      distrusted_lanes_.insert(tip.lane);
    }
  }
}

std::vector<BatchPtr> TipSelector::find_includable_batches(const LaneTip& from, const LaneTip& to) {
  if (to.sequence <= from.sequence || context_.committee->find_validator(to.lane) == nullptr) return {};
  Chain chain = fetcher_.require_chain(from, to, to.lane, Origin::announced);
  const auto is_includable = [this](const BatchPtr& batch) { return batch->is_includable_in(*context_.committee); };
  if (chain.status != Chain::Status::complete || !std::ranges::all_of(chain.batches, is_includable) ||
      !is_tip_acceptable(to)) {
    return {};
  }
  return std::move(chain.batches);
}

void TipSelector::acknowledge_tips() {
  if (!std::exchange(has_work_, false)) return;
  for (auto& [index, lane] : lanes_) {
    if (lane.is_answered || fetcher_.is_withholding(index)) continue;
    const auto batches = find_includable_batches(get_lane_tip(context_.finalized_tips, index), lane.announced);
    if (batches.empty()) continue;
    lane.is_answered = true;
    lane.acknowledged = lane.announced;
    if (index != context_.own_index) context_.send(index, TipAcknowledgement{lane.announced});
  }
}

LaneTips TipSelector::get_newest_tips() const {
  LaneTips tips;
  for (const auto& [index, lane] : lanes_)
    tips.push_back(lane.pushed.sequence > lane.announced.sequence ? lane.pushed : lane.announced);
  return tips;
}

LaneTips TipSelector::build_tips(const LaneTips& parent_tips, const AvailabilityTest& is_available,
                                 const BatchTest& is_proposable, const BatchTest& is_timely) {
  LaneTips tips = parent_tips;
  for (const auto& [index, lane] : lanes_) {
    const LaneTip parent = get_lane_tip(parent_tips, index);
    std::array candidates{lane.announced, lane.pushed, lane.acknowledged};
    if (lane.pushed.sequence > lane.announced.sequence) std::swap(candidates[0], candidates[1]);
    std::vector<BatchPtr> batches;
    for (const LaneTip& tip : candidates) {
      if (batches.empty()) batches = find_includable_batches(parent, tip);
    }
    if (index != context_.own_index) {
      const auto blocked = std::find_if_not(batches.rbegin(), batches.rend(),
                                            [&](const BatchPtr& batch) { return is_proposable(*batch); });
      batches.erase(batches.begin(), blocked.base());
    }
    const bool is_withholding = index != context_.own_index && fetcher_.is_withholding(index);
    const auto newest = std::ranges::find_if(batches, [&](const BatchPtr& batch) {
      if (!is_timely(*batch)) return false;
      if (!is_withholding) return is_tip_acceptable(batch->get_tip());
      return is_available(batch->header.hash) && context_.pool.check_signature(batch->header.hash, *context_.committee);
    });
    if (newest != batches.end()) set_lane_tip(tips, (*newest)->get_tip());
  }
  std::ranges::copy_if(tips, std::back_inserter(proposed_tips_),
                       [&](const LaneTip& tip) { return tip != protocol::get_lane_tip(parent_tips, tip.lane); });
  return tips;
}

}  // namespace tuvalo::lanes
