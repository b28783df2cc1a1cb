#include "lanes/promise_keeper.hpp"

namespace tuvalo::lanes {

void PromiseKeeper::on_request(const PromiseRequest& request) {
  requests_[request.tip.lane] = {request};
  has_work_ = true;
}

void PromiseKeeper::on_epoch_started() {
  promised_tips_.clear();
  last_built_round_ = {};
  for (auto& [lane, request] : requests_) request.is_answered = false;
  has_work_ = true;
}

bool PromiseKeeper::is_promised(const LaneTip& tip) const {
  return tip.sequence > protocol::get_lane_tip(context_.finalized_tips, tip.lane).sequence &&
         std::ranges::any_of(promised_tips_, [&](const auto& entry) {
           return tip.sequence <= protocol::get_lane_tip(entry.second, tip.lane).sequence;
         });
}

// Voters that fetch a tip check its signature, so a bad one can cost this leader its block. Checking every request's
// would take a third of the core thread, so a lane's own connection vouches for its tips until one has been bad.
bool PromiseKeeper::is_tip_acceptable(const LaneTip& tip) {
  return distrusted_lanes_.contains(tip.lane) ? context_.pool.check_signature(tip.digest, *context_.committee)
                                              : context_.pool.check_authenticity(tip.digest, *context_.committee);
}

void PromiseKeeper::check_proposed_tips() {
  for (const LaneTip& tip : std::exchange(proposed_tips_, {})) {
    if (context_.pool.find(tip.digest) && !context_.pool.check_signature(tip.digest, *context_.committee)) {
      distrusted_lanes_.insert(tip.lane);
    }
  }
}

std::vector<BatchPtr> PromiseKeeper::find_includable_batches(const LaneTip& from, const LaneTip& to) {
  if (to.sequence <= from.sequence || context_.committee->find_validator(to.lane) == nullptr) return {};
  Chain chain = fetcher_.require_chain(from, to, to.lane, Origin::announced);
  const auto is_includable = [this](const BatchPtr& batch) {
    return batch->is_includable_in(context_.committee->get_epoch());
  };
  if (chain.status != Chain::Status::complete || !std::ranges::all_of(chain.batches, is_includable) ||
      !is_tip_acceptable(to)) {
    return {};
  }
  return std::move(chain.batches);
}

void PromiseKeeper::promise_lane(Request& request, protocol::Promise& promise) {
  const LaneTip& tip = request.message.tip;
  const LaneTip finalized = protocol::get_lane_tip(context_.finalized_tips, tip.lane);
  const std::vector<BatchPtr> batches = find_includable_batches(finalized, tip);
  if (batches.empty()) return;
  request.is_answered = true;

  LaneTips& promised_tips = promised_tips_[promise.round];
  const LaneTip promised = protocol::get_lane_tip(promised_tips, tip.lane);
  const bool is_promise_open = promised.sequence > finalized.sequence &&
                               context_.pool.find_chain(finalized, promised).status != Chain::Status::invalid;
  // One block cannot carry both a promised batch and its rival.
  if (is_promise_open && std::ranges::count(batches, promised, &protocol::Batch::get_tip) == 0) return;

  context_.pool.retain(batches);
  protocol::set_lane_tip(promised_tips, tip);
  const uint64_t known_sequence = std::max(request.message.promised_sequence, is_promise_open ? promised.sequence : 0);
  for (const BatchPtr& batch : batches) {
    if (batch->header.sequence > known_sequence) promise.batches.push_back(batch->get_tip());
  }
}

std::shared_ptr<const protocol::SignedPromise> PromiseKeeper::make_promise() {
  const std::optional<protocol::Round> round = context_.view.promise_round;
  if (!has_work_ || !round || *round <= last_built_round_) return nullptr;
  has_work_ = false;

  protocol::Promise promise{context_.committee->get_epoch(), *round};
  std::vector<ValidatorIndex> recipients;
  for (auto& [lane, request] : requests_) {
    // A request stays answered in later rounds: its sender asks the leaders of those rounds again.
    if (request.is_answered || fetcher_.is_withholding(lane)) continue;
    const size_t old_count = promise.batches.size();
    promise_lane(request, promise);
    if (promise.batches.size() > old_count && lane != context_.own_index) recipients.push_back(lane);
  }
  if (promise.batches.empty()) return nullptr;

  const auto signature = context_.key.sign(compute_signing_hash(context_.committee->get_chain_id(), promise));
  auto signed_promise = std::make_shared<const protocol::SignedPromise>(std::move(promise), signature);
  if (!recipients.empty()) context_.commands.emplace_back(SendMessage{std::move(recipients), *signed_promise});
  return signed_promise;
}

LaneTips PromiseKeeper::build_tips(protocol::Round round, const LaneTips& parent_tips,
                                   const AvailabilityTest& is_available) {
  LaneTips tips = parent_tips;
  for (const LaneTip& promised : promised_tips_[round]) {
    // A chain that is not complete here was either taken by an ancestor or lost to a rival.
    const LaneTip parent = protocol::get_lane_tip(parent_tips, promised.lane);
    if (context_.pool.find_chain(parent, promised).status == Chain::Status::complete) set_lane_tip(tips, promised);
  }
  for (const auto& [lane, request] : requests_) {
    const LaneTip base = protocol::get_lane_tip(tips, lane);
    const LaneTip parent = protocol::get_lane_tip(parent_tips, lane);
    const std::vector<BatchPtr> batches = find_includable_batches(parent, request.message.tip);
    const bool extends_base = std::ranges::count(batches, base, &protocol::Batch::get_previous_tip) > 0;
    if (!extends_base) continue;
    const auto newest = std::ranges::find_if(batches, [&, lane = lane](const BatchPtr& batch) {
      return !fetcher_.is_withholding(lane) || (is_available(batch->header.hash) &&
                                                context_.pool.check_signature(batch->header.hash, *context_.committee));
    });
    if (newest != batches.end() && (*newest)->header.sequence > base.sequence) set_lane_tip(tips, (*newest)->get_tip());
  }
  promised_tips_.erase(promised_tips_.begin(), promised_tips_.upper_bound(round));
  last_built_round_ = round;
  std::ranges::copy_if(tips, std::back_inserter(proposed_tips_),
                       [&](const LaneTip& tip) { return tip != protocol::get_lane_tip(parent_tips, tip.lane); });
  return tips;
}

}  // namespace tuvalo::lanes
