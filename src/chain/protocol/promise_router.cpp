#include "protocol/promise_router.hpp"

namespace tuvalo::protocol {
namespace {

// See journal/decisions/direct-promises.md for both.
constexpr size_t asked_leader_count = 2;
constexpr Duration min_hedge_delay = 5ms;

constexpr Duration first_retry_delay = 3ms;
constexpr int max_retry_exponent = 4;
// These two bound what a faulty validator's schedule can do.
constexpr size_t max_slot_count = 8;
constexpr Duration max_packet_interval = 5ms;

}  // namespace

void PromiseRouter::set_schedule(Instant now, const LeaderSchedule& schedule) {
  slots_.clear();
  for (const auto& [leader, remaining_us] : schedule.slots) {
    if (slots_.size() == max_slot_count) break;
    if (std::ranges::count(slots_, leader, &Slot::leader) > 0) continue;
    slots_.push_back({leader, now + std::chrono::microseconds(remaining_us)});
  }
  packet_interval_ = std::min<Duration>(std::chrono::microseconds(schedule.packet_interval_us), max_packet_interval);
}

void PromiseRouter::on_promised(ValidatorIndex leader) {
  leaders_[leader].decline_count = 0;
  hedge_time_.reset();
}

void PromiseRouter::on_declined(Instant now, ValidatorIndex leader) {
  LeaderState& state = leaders_[leader];
  state.asked_begin = state.asked_end;
  // Requests that were in flight together count once.
  if (now < state.retry_time) return;
  state.retry_time = now + first_retry_delay * (1 << state.decline_count);
  state.decline_count = std::min(state.decline_count + 1, max_retry_exponent);
}

void PromiseRouter::add_latency_sample(Duration latency) { mean_latency_ += (latency - mean_latency_) / 8; }

// When every reply is slow the cause is a queue, which a third copy of each order would only lengthen.
Duration PromiseRouter::get_hedge_delay() const { return std::max(min_hedge_delay, mean_latency_ * 5 / 4); }

// A fifth leader is too far ahead of the chain to answer.
size_t PromiseRouter::count_hedges(Instant now, bool is_overdue) {
  hedge_time_ = is_overdue ? std::optional(hedge_time_.value_or(now)) : std::nullopt;
  if (!hedge_time_) return 0;
  return now < *hedge_time_ + get_hedge_delay() ? 1 : 2;
}

bool PromiseRouter::has_reachable_leaders() const {
  const auto first = std::span(slots_).first(std::min(slots_.size(), asked_leader_count + 1));
  const auto reachable_count = static_cast<size_t>(std::ranges::count_if(first, is_reachable_, &Slot::leader));
  return !first.empty() && reachable_count >= std::min(first.size(), asked_leader_count);
}

// A leader whose time is up is the last choice, not none, because it goes on promising while its round is late.
std::vector<ValidatorIndex> PromiseRouter::choose_leaders(Instant now, size_t leader_count) {
  std::vector<ValidatorIndex> chosen;
  for (const bool has_ended : {false, true}) {
    for (const auto& [leader, end_time] : slots_) {
      if (chosen.size() == leader_count) return chosen;
      if ((end_time <= now) == has_ended && leaders_[leader].retry_time <= now && is_reachable_(leader)) {
        chosen.push_back(leader);
      }
    }
  }
  return chosen;
}

std::vector<PromiseRouter::Request> PromiseRouter::plan_requests(Instant now, uint64_t end,
                                                                 const std::optional<UnansweredOrder>& oldest) {
  const uint64_t begin = std::exchange(routed_end_, std::max(routed_end_, end));
  const bool is_overdue = oldest && now >= oldest->send_time + get_hedge_delay();
  const size_t hedge_count = count_hedges(now, is_overdue);
  if (begin == routed_end_ && !is_overdue) return {};
  if (begin < routed_end_) packet_time_ = now;

  std::vector<Request> requests;
  for (const ValidatorIndex leader : choose_leaders(now, asked_leader_count + hedge_count)) {
    LeaderState& state = leaders_[leader];
    if (std::exchange(state.asked_end, routed_end_) != begin) state.asked_begin = begin;
    if (is_overdue && state.remainder && oldest->number >= state.remainder->begin)
      state.asked_begin = std::max(state.asked_begin, std::exchange(state.remainder, std::nullopt)->end);
    if (is_overdue && oldest->number < state.asked_begin) {
      requests.push_back({leader, oldest->number, std::exchange(state.asked_begin, oldest->number)});
    }
    if (begin < routed_end_) requests.push_back({leader, begin, routed_end_});
  }
  return requests;
}

void PromiseRouter::on_truncated(const Request& request, uint64_t sent_end) {
  leaders_[request.leader].remainder = {request.leader, sent_end, request.end};
}

Instant PromiseRouter::get_retry_time(Instant now, const UnansweredOrder& oldest) const {
  const Instant overdue_time = oldest.send_time + get_hedge_delay();
  if (now < overdue_time) return overdue_time;
  const Instant retry_time = now + std::max(first_retry_delay, (now - overdue_time) / 4);
  const Instant second_hedge_time = hedge_time_.value_or(now) + get_hedge_delay();
  return now < second_hedge_time ? std::min(retry_time, second_hedge_time) : retry_time;
}

}  // namespace tuvalo::protocol
