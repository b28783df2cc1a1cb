// The time that validators put into blocks and oracle reports. It runs on the monotonic clock, and slews toward the
// stake-weighted median of the committee's wall clocks. A minority of wrong clocks therefore has no effect, and
// intervals of block time stay within 5% of real time after a majority is corrected. journal/decisions/block-time.md
// has the alternatives.
#pragma once

#include <boost/container/flat_map.hpp>

#include "consensus/messages.hpp"

namespace tuvalo::consensus {

// How far a block's time may be from a voter's chain clock.
inline constexpr Duration block_time_tolerance = 1s;

class ChainClock {
 public:
  // `convergence_time_ms` is get_convergence_time_ms() of the previous process.
  ChainClock(Instant now, uint64_t wall_time_ms, uint64_t convergence_time_ms);

  void set_wall_time(Instant now, uint64_t wall_time_ms);
  // `reading` left `sender` at most `round_trip` ago.
  void on_reading(Instant now, ValidatorIndex sender, const ClockReading& reading, Duration round_trip);
  // A quorum has voted for a block of time `time_ms`.
  void on_certified_time(uint64_t time_ms) { certified_time_ms_ = std::max(certified_time_ms_, time_ms); }
  // Adjusts the clock, if a quorum has sent recent readings.
  void update(Instant now, const Committee& committee, std::optional<ValidatorIndex> own_index);

  // Until the first adjustment, this is the host's wall clock, without its steps back, plus the remaining lead.
  uint64_t get_time_ms(Instant now) const;
  ClockReading make_reading(Instant now) const;
  // The host's wall clock minus the median, as of the last adjustment.
  Duration get_host_clock_offset() const { return host_clock_offset_; }
  // The wall time at which this clock will have lost its lead over the wall clocks, or 0 if it has none. Unless that is
  // stored, block time does not count an outage of the whole cluster that is shorter than the lead.
  uint64_t get_convergence_time_ms() const { return convergence_time_ms_; }

 private:
  // A clock is stored as its origin: what it showed when this process's monotonic clock showed zero.
  struct Sample {
    Instant received_at;
    Duration uncertainty;  // the true origins are up to this much later
    Duration wall_origin;
    std::optional<Duration> chain_origin;
  };
  using WeightedSamples = std::vector<std::pair<Sample, Stake>>;

  void adjust_origin(Instant now, Duration elapsed, const Committee& committee, const WeightedSamples& samples);
  Duration add_remaining_lead(Duration wall_origin, Instant now) const;

  Duration wall_origin_{};
  Duration latest_wall_origin_ = wall_origin_;
  uint64_t convergence_time_ms_;
  std::optional<Duration> chain_origin_;
  boost::container::flat_map<ValidatorIndex, Sample> samples_;
  uint64_t certified_time_ms_ = 0;
  Duration host_clock_offset_{};
  Instant updated_at_;
  Duration time_undecided_{};  // for how long the first chain clocks have waited for more readings
  Duration time_behind_{};     // for how long the committee's chain clocks have trailed its wall clocks
};

}  // namespace tuvalo::consensus
