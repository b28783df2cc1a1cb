#include "consensus/chain_clock.hpp"

namespace tuvalo::consensus {
namespace {

constexpr Duration update_interval = 50ms;
constexpr Duration max_sample_age = 2s;
constexpr int64_t slew_divisor = 20;
// A chain clock further than this from the committee's median is set to it.
constexpr Duration max_disagreement = block_time_tolerance / 2;
// Block time cannot go back, so wall clocks must stay ahead for this long before it steps forward to them.
constexpr Duration min_step_delay = 30s;
// A larger step waits longer in proportion: 12 minutes for a day, and 3 days for a year.
constexpr Duration max_prompt_step = 1h;
// Keeps the arithmetic on a faulty peer's reading from overflowing.
constexpr uint64_t max_time_ms = uint64_t{1} << 50;

Duration to_origin(uint64_t time_ms, Instant now) {
  return std::chrono::milliseconds(std::min(time_ms, max_time_ms)) - now.time_since_epoch();
}

uint64_t to_time_ms(Duration origin, Instant now) {
  return static_cast<uint64_t>(std::max(now.time_since_epoch() + origin, 0us) / 1ms);
}

// Faulty validators hold less than half of a quorum, so its median lies within the range of the honest values.
Duration compute_median(std::vector<std::pair<Duration, Stake>> values, Stake total_stake) {
  std::ranges::sort(values);
  auto median = values.begin();
  for (Stake stake = median->second; 2 * stake.value < total_stake.value; stake += median->second) ++median;
  return median->first;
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
  std::vector<std::pair<Sample, Stake>> recent;
  Stake total_stake;
  for (const auto& [index, sample] : samples_) {
    if (now - sample.received_at <= max_sample_age)
      total_stake += recent.emplace_back(sample, committee.get_stake(index)).second;
  }
  if (!committee.is_reached(Threshold::quorum, total_stake)) return;

  // Each sample counts as the value in its range that is nearest to `own_origin`, so no delay can move a clock.
  const auto find_median = [&](Duration own_origin, const auto& get_origin) {
    std::vector<std::pair<Duration, Stake>> values;
    values.reserve(recent.size());
    for (const auto& [sample, stake] : recent) {
      const Duration origin = get_origin(sample);
      values.emplace_back(std::clamp(own_origin, origin, origin + sample.uncertainty), stake);
    }
    return compute_median(std::move(values), total_stake);
  };
  const Duration wall_median = find_median(wall_origin_, [](const Sample& sample) { return sample.wall_origin; });
  const Duration certified_origin = to_origin(certified_time_ms_, now);
  const Duration initial_origin = std::max(add_remaining_lead(wall_median, now), certified_origin);
  Duration origin = chain_origin_.value_or(initial_origin);
  const Duration chain_median =
      find_median(origin, [&](const Sample& sample) { return sample.chain_origin.value_or(initial_origin); });

  if (!chain_origin_ || abs(origin - chain_median) > max_disagreement) origin = chain_median;
  origin += std::clamp(wall_median - origin, -elapsed / slew_divisor, elapsed / slew_divisor);
  time_behind_ = wall_median - chain_median > block_time_tolerance ? time_behind_ + elapsed : 0us;
  const Duration step_delay =
      std::max(min_step_delay, (wall_median - chain_median) / (max_prompt_step / min_step_delay));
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
