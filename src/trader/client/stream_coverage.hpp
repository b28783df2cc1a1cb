// Whether a promised bundle can be left waiting for an earlier action of its stream, which lets later orders pass it.
// Only a promise of the same round covers an awaited action, because any other round can fail alone. A pure state
// machine.
#pragma once

#include <vector>

#include "protocol/promise.hpp"

namespace tuvalo::client {

class StreamCoverage {
 public:
  // Returns whether the round of `promise` has promised a later sequence, which may have been waiting for these.
  bool add_promise(const protocol::Promise& promise, uint64_t first, uint64_t last);
  // For an outcome that advanced the stream. A named cancel executes on arrival, so it passes no gap that it awaits.
  void add_outcome(uint64_t first_awaited, uint64_t sequence, bool is_named_cancel);
  // Whether each action from `first_awaited` to before `sequence` has been passed, or promised in that round.
  bool is_gap_free(const protocol::Promise& promise, uint64_t first_awaited, uint64_t sequence) const;

 private:
  struct PromisedRun {
    protocol::Epoch epoch;
    protocol::Round round;
    uint64_t first = 0;
    uint64_t last = 0;

    bool has_round_of(const protocol::Promise& promise) const {
      return round == promise.round && epoch == promise.epoch;
    }
  };

  uint64_t passed_sequence_ = 0;  // The chain's stream has passed it.
  std::vector<PromisedRun> runs_;
};

}  // namespace tuvalo::client
