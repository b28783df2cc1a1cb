#include "client/stream_coverage.hpp"

#include <algorithm>

namespace tuvalo::client {

// A forgotten run only delays a report.
constexpr size_t max_run_count = 64;

bool StreamCoverage::add_promise(const protocol::Promise& promise, uint64_t first, uint64_t last) {
  const bool has_later =
      std::ranges::any_of(runs_, [&](const PromisedRun& run) { return run.has_round_of(promise) && run.last > last; });
  const auto adjacent = std::ranges::find_if(runs_, [&](const PromisedRun& run) {
    return run.has_round_of(promise) && run.first <= last + 1 && first <= run.last + 1;
  });
  if (adjacent != runs_.end()) {
    adjacent->first = std::min(adjacent->first, first);
    adjacent->last = std::max(adjacent->last, last);
  } else {
    if (runs_.size() == max_run_count) runs_.erase(runs_.begin());
    runs_.push_back({promise.epoch, promise.round, first, last});
  }
  return has_later;
}

void StreamCoverage::add_outcome(uint64_t first_awaited, uint64_t sequence, bool is_named_cancel) {
  if (sequence <= passed_sequence_) return;
  if (is_named_cancel && std::max(first_awaited, passed_sequence_ + 1) < sequence) return;
  passed_sequence_ = sequence;
  std::erase_if(runs_, [&](const PromisedRun& run) { return run.last <= sequence; });
}

bool StreamCoverage::is_gap_free(const protocol::Promise& promise, uint64_t first_awaited, uint64_t sequence) const {
  for (uint64_t next = std::max(first_awaited, passed_sequence_ + 1); next < sequence;) {
    const auto covering = std::ranges::find_if(runs_, [&](const PromisedRun& run) {
      return run.has_round_of(promise) && run.first <= next && next <= run.last;
    });
    if (covering == runs_.end()) return false;
    next = covering->last + 1;
  }
  return true;
}

}  // namespace tuvalo::client
