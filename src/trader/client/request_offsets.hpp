// A validator serves only its newest state, so its reply can equal another's only if both requests arrive at the same
// height. This learns how much earlier or later each validator must be asked. A pure state machine.
#pragma once

#include <map>

#include "protocol/types.hpp"
#include "util/time.hpp"

namespace tuvalo::client {

// `validator` was asked at `offset` from a common time, and answered at `height`.
struct HeightSample {
  protocol::ValidatorIndex validator = 0;
  Duration offset{};
  protocol::Height height;
};

class RequestOffsets {
 public:
  Duration get_offset(protocol::ValidatorIndex validator) const;
  // `samples` are of one round of requests that gave no agreement.
  void adjust_offsets(std::vector<HeightSample> samples, Duration block_interval);

 private:
  std::map<protocol::ValidatorIndex, Duration> offsets_;
};

}  // namespace tuvalo::client
