#include "consensus/chain_clock.hpp"

#include <functional>

namespace tuvalo::consensus {
namespace {

constexpr Duration update_interval = 50ms;
constexpr Duration max_sample_age = 2s;
constexpr int64_t slew_divisor = 20;
// A chain clock further than this from the committee's midpoint is set to it. Faulty validators can keep two honest
// clocks four times as far apart.
constexpr Duration max_disagreement = block_time_tolerance / 5;
// Block time cannot go back, so wall clocks must stay ahead for this long before it steps forward to them.
constexpr Duration min_step_delay = 30s;
// A larger step waits longer in proportion: 12 minutes for a day, and 3 days for a year.
constexpr Duration max_prompt_step = 1h;
// After a restart of the committee, wall clocks that disagree wait this long for the readings of the other validators.
constexpr Duration first_reading_timeout = 30s;
// Keeps the arithmetic on a faulty peer's reading from overflowing.
constexpr uint64_t max_time_ms = uint64_t{1} << 50;

Duration to_origin(uint64_t time_ms, Instant now) {
  return std::chrono::milliseconds(std::min(time_ms, max_time_ms)) - now.time_since_epoch();
}

uint64_t to_time_ms(Duration origin, Instant now) {
  return static_cast<uint64_t>(std::max(now.time_since_epoch() + origin, 0us) / 1ms);
}

using WeightedOrigins = std::vector<std::pair<Duration, Stake>>;

// Faulty validators hold less than half of a quorum, so its median lies within the range of the honest values.
Duration compute_median(WeightedOrigins values) {
  Stake total_stake;
  for (const auto& [origin, stake] : values) total_stake += stake;
  std::ranges::sort(values);
  auto median = values.begin();
  for (Stake stake = median->second; 2 * stake.value < total_stake.value; stake += median->second) ++median;
  return median->first;
}

// Whether the validators that are missing from `values` cannot move their `median` by more than the tolerance.
bool is_median_decided(const WeightedOrigins& values, Duration median, const Committee& committee) {
  Stake earlier_stake;
  Stake later_stake;
  Stake missing_stake = committee.get_total_stake();
  for (const auto& [origin, stake] : values) {
    missing_stake -= stake;
    if (origin < median - block_time_tolerance) earlier_stake += stake;
    if (origin > median + block_time_tolerance) later_stake += stake;
  }
  return 2 * (missing_stake + std::max(earlier_stake, later_stake)).value <= committee.get_total_stake().value;
}

// The first value in `order` that is left once a third of the committee's stake is discarded.
template <class Order>
std::optional<Duration> find_trimmed_extreme(WeightedOrigins values, const Committee& committee, Order order) {
  std::ranges::sort(values, order);
  Stake total_stake;
  for (const auto& [value, stake] : values) {
    total_stake += stake;
    if (committee.is_reached(Threshold::one_honest, total_stake)) return value;
  }
  return std::nullopt;
}

// Every honest validator's trimmed range contains the honest median, so moving to its midpoint halves the spread of the
// honest clocks. A median would not converge: a faulty validator can complete a majority for each of two groups.
// `unset_stake` has no chain clock yet. It counts as `initial_origin`, moved toward `values` as far as more than a
// third of stake supports.
Duration compute_trimmed_midpoint(WeightedOrigins values, const Committee& committee, Duration initial_origin,
                                  Stake unset_stake) {
  const auto find_extreme = [&](auto order) {
    return find_trimmed_extreme(values, committee, order).value_or(initial_origin);
  };
  const Duration unset_origin =
      std::min(std::max(initial_origin, find_extreme(std::greater())), find_extreme(std::less()));
  values.emplace_back(unset_origin, unset_stake);
  const Duration lowest = find_extreme(std::less());
  return lowest + (find_extreme(std::greater()) - lowest) / 2;
}

}  // namespace

ChainClock::ChainClock(Instant now, uint64_t wall_time_ms, uint64_t convergence_time_ms)
    : wall_origin_(to_origin(wall_time_ms, now)), convergence_time_ms_(convergence_time_ms), updated_at_(now) {}

void ChainClock::set_wall_time(Instant now, uint64_t wall_time_ms) {
  wall_origin_ = to_origin(wall_time_ms, now);
  latest_wall_origin_ = std::max(latest_wall_origin_, wall_origin_);
}

void ChainClock::on_reading(Instant now, ValidatorIndex sender, const ClockReading& reading, Duration round_trip) {
  // A reading is rounded down to a millisecond.
  Sample sample{now, round_trip + 1ms, to_origin(reading.wall_time_ms, now)};
  if (reading.chain_time_ms) sample.chain_origin = to_origin(*reading.chain_time_ms, now);
  samples_.insert_or_assign(sender, sample);
}

void ChainClock::update(Instant now, const Committee& committee, std::optional<ValidatorIndex> own_index) {
  if (now - updated_at_ < update_interval) return;
  const Duration elapsed = now - std::exchange(updated_at_, now);
  if (own_index) samples_.insert_or_assign(*own_index, Sample{now, {}, wall_origin_, chain_origin_});
  WeightedSamples recent;
  Stake total_stake;
  for (const auto& [index, sample] : samples_) {
    if (now - sample.received_at <= max_sample_age)
      total_stake += recent.emplace_back(sample, committee.get_stake(index)).second;
  }
  if (committee.is_reached(Threshold::quorum, total_stake)) adjust_origin(now, elapsed, committee, recent);
}

void ChainClock::adjust_origin(Instant now, Duration elapsed, const Committee& committee,
                               const WeightedSamples& samples) {
  // Each sample counts as the value in its range that is nearest to this validator's, so no delay can move a clock.
  WeightedOrigins wall_origins;
  wall_origins.reserve(samples.size());
  for (const auto& [sample, stake] : samples)
    wall_origins.emplace_back(std::clamp(wall_origin_, sample.wall_origin, sample.wall_origin + sample.uncertainty),
                              stake);
  const Duration wall_median = compute_median(wall_origins);
  const Duration certified_origin = to_origin(certified_time_ms_, now);
  const Duration initial_origin = std::max(add_remaining_lead(wall_median, now), certified_origin);
  Duration origin = chain_origin_.value_or(initial_origin);
  WeightedOrigins chain_origins;
  Stake set_stake;
  Stake unset_stake;
  for (const auto& [sample, stake] : samples) {
    if (const std::optional<Duration> earliest = sample.chain_origin) {
      chain_origins.emplace_back(std::clamp(origin, *earliest, *earliest + sample.uncertainty), stake);
      set_stake += stake;
    } else {
      unset_stake += stake;
    }
  }
  // Unless running chain clocks bound it, block time goes to `wall_median` at once, and cannot go back.
  if (committee.is_reached(Threshold::one_honest, set_stake)) {
    time_undecided_ = {};
  } else if (time_undecided_ < first_reading_timeout && !is_median_decided(wall_origins, wall_median, committee)) {
    time_undecided_ += elapsed;
    return;
  }
  const Duration chain_midpoint =
      compute_trimmed_midpoint(std::move(chain_origins), committee, initial_origin, unset_stake);

  if (!chain_origin_ || abs(origin - chain_midpoint) > max_disagreement) origin = chain_midpoint;
  origin += std::clamp(wall_median - origin, -elapsed / slew_divisor, elapsed / slew_divisor);
  time_behind_ = wall_median - chain_midpoint > block_time_tolerance ? time_behind_ + elapsed : 0us;
  const Duration step_delay =
      std::max(min_step_delay, (wall_median - chain_midpoint) / (max_prompt_step / min_step_delay));
  if (time_behind_ > step_delay) origin = wall_median;
  // A faulty leader can add the tolerance to its block's time, so following that time fully would let it repeat that.
  chain_origin_ = std::max(origin, certified_origin - block_time_tolerance);
  host_clock_offset_ = wall_origin_ - wall_median;
  const Duration lead = std::min(*chain_origin_ - wall_median, max_prompt_step);
  convergence_time_ms_ = lead > update_interval ? to_time_ms(wall_median + slew_divisor * lead, now) : 0;
}

Duration ChainClock::add_remaining_lead(Duration wall_origin, Instant now) const {
  const Duration lead = (to_origin(convergence_time_ms_, now) - wall_origin) / slew_divisor;
  return wall_origin + std::clamp(lead, 0us, max_prompt_step);
}

uint64_t ChainClock::get_time_ms(Instant now) const {
  return to_time_ms(chain_origin_.value_or(add_remaining_lead(latest_wall_origin_, now)), now);
}

ClockReading ChainClock::make_reading(Instant now) const {
  return {to_time_ms(wall_origin_, now), chain_origin_ ? std::optional(get_time_ms(now)) : std::nullopt};
}

}  // namespace tuvalo::consensus
