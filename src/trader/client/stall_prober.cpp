#include "client/stall_prober.hpp"

namespace tuvalo::client {

// The interval doubles, because in a halt every client probes, and a light one needs a handshake for it.
constexpr Duration first_probe_interval = 50ms;
constexpr Duration max_probe_interval = 3200ms;
// When a halt ends, another validator can be a block or two ahead.
constexpr uint64_t min_lag_blocks = 3;
constexpr Duration refusal_memory = 1s;

void StallProber::on_progress(Instant now) {
  progress_time_ = now;
  was_overloaded_ = refusal_time_ > now - refusal_memory;
  next_probe_time_ = Instant::min();
  probe_interval_ = {};
  better_validator_.reset();
}

Instant StallProber::get_probe_time(Duration timeout) const {
  // An idle client's head grows old although its validator's does not.
  if (better_validator_ || status_time_ < progress_time_ + timeout / 2) return Instant::max();
  return std::max(progress_time_ + timeout, next_probe_time_);
}

void StallProber::on_probe(Instant now) {
  ++probe_count_;
  probe_interval_ = std::clamp(2 * probe_interval_, first_probe_interval, max_probe_interval);
  next_probe_time_ = now + probe_interval_;
}

bool StallProber::on_other_result(protocol::ValidatorIndex validator, protocol::Height height,
                                  protocol::Height head_height) {
  if (probe_interval_ == Duration::zero() || height < head_height + min_lag_blocks) return false;
  better_validator_ = validator;
  return true;
}

}  // namespace tuvalo::client
