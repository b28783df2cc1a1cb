#include "load/options.hpp"

#include <charconv>
#include <set>

namespace tuvalo::load {
namespace {

constexpr uint64_t max_count = 100'000'000;

// Removes the text up to and including the first `separator` from `text`, and returns it without the separator.
std::string_view take_field(std::string_view& text, char separator) {
  const std::string_view field = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), field.size() + 1));
  return field;
}

template <class T>
std::optional<T> parse_number(std::string_view text) {
  T value{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size() || !(value >= 0 && value <= max_count)) return {};
  return value;
}

std::optional<Duration> parse_duration(std::string_view text, Duration unit) {
  const auto count = parse_number<double>(text);
  if (!count) return {};
  return std::chrono::round<Duration>(*count * unit);
}

}  // namespace

Result<std::vector<trace::RateStep>> parse_rate_schedule(std::string_view text) {
  std::vector<trace::RateStep> schedule;
  std::string_view remaining = text;
  do {
    std::string_view step = take_field(remaining, ',');
    const auto rate = parse_number<uint64_t>(take_field(step, '@'));
    const auto start = step.empty() && schedule.empty() ? Duration::zero() : parse_duration(step, 1s);
    if (!rate || !start) {
      return make_error("invalid rate '{}': expected actions per second, or a schedule such as 60000,150000@20", text);
    }
    const auto start_us = static_cast<uint64_t>(start->count());
    if (schedule.empty() ? start_us != 0 : start_us <= schedule.back().start_us) {
      return make_error("invalid rate '{}': the steps must start at 0 s and ascend", text);
    }
    schedule.push_back({start_us, *rate});
  } while (!remaining.empty());
  return schedule;
}

Result<Burst> parse_burst(std::string_view text) {
  std::string_view remaining = text;
  const auto action_count = parse_number<uint64_t>(take_field(remaining, '/'));
  const auto duration = parse_duration(take_field(remaining, '@'), 1ms);
  const auto start = parse_duration(remaining, 1s);
  if (!action_count || !duration || !start || *duration == Duration::zero()) {
    return make_error("invalid burst '{}': expected COUNT/MILLISECONDS@SECONDS, such as 60000/50@10", text);
  }
  return Burst{*start, *action_count, *duration};
}

std::vector<trace::RateStep> add_bursts(const std::vector<trace::RateStep>& schedule,
                                        const std::vector<Burst>& bursts) {
  std::set<Duration> change_times;
  for (const trace::RateStep& step : schedule) change_times.emplace(step.start_us);
  for (const Burst& burst : bursts) change_times.insert({burst.start, burst.start + burst.duration});

  std::vector<trace::RateStep> combined;
  for (const Duration time : change_times) {
    uint64_t rate = 0;
    for (const trace::RateStep& step : schedule) {
      if (Duration(step.start_us) <= time) rate = step.actions_per_second;
    }
    for (const Burst& burst : bursts) {
      if (burst.start <= time && time < burst.start + burst.duration) rate += burst.action_count * 1s / burst.duration;
    }
    combined.push_back({static_cast<uint64_t>(time.count()), rate});
  }
  return combined;
}

}  // namespace tuvalo::load
