#include "audit/preconfirmation_counter.hpp"

namespace tuvalo::audit {

void PreconfirmationCounter::add_order(const OrderRecord& record) {
  if (record.resolution != Resolution::finalized || record.saved_height > record.expiry_height) return;
  if (record.saved_height >= saved_times_us_.size()) saved_times_us_.resize(record.saved_height + 1, INT64_MAX);
  saved_times_us_[record.saved_height] = std::min(saved_times_us_[record.saved_height], record.resolution_time_us);
  first_saved_height_ = std::min(first_saved_height_, record.saved_height);
}

// The blocks that the client saw become final after the pre-confirmation, up to the order's own. A block without an
// order of this history counts as seen with the next one, which can only raise the result.
uint64_t PreconfirmationCounter::count_blocks_until_saved(const OrderRecord& record) const {
  // The client signs an expiry at most `max_expiry_blocks` above a height that it has already verified.
  const Height first_unseen_height =
      std::max(first_saved_height_, record.expiry_height + 1 - std::min(record.expiry_height, max_expiry_blocks));
  Height height = record.saved_height;
  while (height > first_unseen_height && saved_times_us_[height - 1] > record.preconfirmation->time_us) --height;
  return record.saved_height + 1 - height;
}

void PreconfirmationCounter::count_order(const OrderRecord& record, Height carried_height, bool was_skipped) {
  if (!record.preconfirmation) return;
  const bool is_saved = record.resolution == Resolution::finalized && record.saved_height <= record.expiry_height;
  if (is_saved) ++block_counts_[count_blocks_until_saved(record)];
  PromisedOrder order{record.id, record.trader, record.expiry_height, carried_height, is_saved, was_skipped};
  const Round round(record.preconfirmation->epoch, record.preconfirmation->round);
  add_promise(round, order);
  if (!record.sequencing) return;
  order.is_counted = false;
  if (const Round other(record.sequencing->epoch, record.sequencing->round); other != round) add_promise(other, order);
}

void PreconfirmationCounter::add_promise(const Round& round, const PromisedOrder& order) {
  if (blocks_by_round_.lower_bound(round) == blocks_by_round_.end()) {
    waiting_orders_.emplace(round, order);
  } else {
    judge_promise(round, order);
  }
}

void PreconfirmationCounter::judge_promise(const Round& round, const PromisedOrder& order) {
  const auto next = blocks_by_round_.lower_bound(round);
  const Height next_height = next == blocks_by_round_.end() ? UINT64_MAX : next->second.height;
  const bool is_binding = next != blocks_by_round_.end() && next->first == round && !next->second.is_epoch_tail;
  const bool is_carried = order.carried_height != 0 &&
                          (order.carried_height < next_height || (order.carried_height == next_height && is_binding));
  if (is_carried && order.is_saved && !order.was_skipped) {
    kept_count_ += order.is_counted;
  } else if (!is_binding) {
    (order.is_saved ? void_saved_count_ : void_dropped_count_) += order.is_counted;
  } else {
    ++missed_count_;
    if (next->second.version == 1) return;  // It promised a batch, which PromiseChecker follows.
    std::string cause =
        is_carried ? "it was carried and did not execute" : "neither that block nor an ancestor carries it";
    if (order.expiry_height < next_height)
      cause = fmt::format("it expires at height {} and did not execute", order.expiry_height);
    findings_.add_violation(Promise::no_silence, "the leader of block {} promised order {} of trader {}, but {}",
                            next_height, format_value(order.id), order.trader, cause);
  }
}

void PreconfirmationCounter::finish() {
  for (const auto& [round, order] : std::exchange(waiting_orders_, {})) judge_promise(round, order);
  findings_.add_count("preconfirmed_saved_by_promised_round", kept_count_);
  findings_.add_count("preconfirmed_saved_after_skipped_round", void_saved_count_);
  findings_.add_count("preconfirmed_dropped_round_skipped", void_dropped_count_);
  findings_.add_count("preconfirmed_missed_by_final_block", missed_count_);
  findings_.add_histogram("blocks_from_preconfirmation_to_saved", block_counts_);
}

}  // namespace tuvalo::audit
