// How long a leader awaits promised orders before it carries them. Sooner, one link would repeat a burst that all lanes
// are still delivering. The wait at most doubles the delay.
#pragma once

#include "util/time.hpp"

namespace tuvalo::promises {

struct CarryConditions {
  double direct_order_rate = 0;  // LaneOptions::get_direct_order_rate()
  bool is_network_busy = false;
  bool has_round_passed = false;
};

Duration compute_carry_wait(size_t order_count, const CarryConditions& conditions);

}  // namespace tuvalo::promises
