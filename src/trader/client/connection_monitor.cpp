#include "client/connection_monitor.hpp"

namespace tuvalo::client {

constexpr int max_recent_timeout_count = 6;
constexpr Duration backoff_decay_interval = 5s;
// A timer can fire while replies wait unread, because the client's own thread was held up. This lets it read them.
constexpr Duration read_grace = 2ms;
// A loop that is behind would spend its time on shorter ones.
constexpr Duration unread_input_delay = 15ms;
constexpr Duration max_refusal_streak = 1s;
// A faulty validator can get orders pre-confirmed and still keep them from executing.
constexpr Duration max_drop_streak = 500ms;
constexpr int64_t saved_count_per_drop = 20;
// A validator that is cut off names no leaders, so pre-confirmations excuse a stall, for up to this long.
constexpr Duration max_excused_stall = 2s;
// Of a pre-confirmation, on top of a round trip.
constexpr Duration max_unqueued_latency = 10ms;
constexpr Duration max_queue_delay = 50ms;
constexpr int64_t queue_delay_factor = 4;
constexpr Duration latency_lifetime = 1s;

void ConnectionMonitor::on_connected(Duration round_trip, Instant now) {
  round_trip_ = round_trip;
  connect_time_ = now;
  first_refusal_time_.reset();
  first_drop_time_.reset();
  grace_end_time_.reset();
  on_frame(now);
}

void ConnectionMonitor::on_frame(Instant time) {
  frame_time_ = std::max(frame_time_, time);
  is_probe_unanswered_ = false;
  if (time - latency_time_ > latency_lifetime) mean_latency_ = {};
  if (recent_timeout_count_ > 0 &&
      time - backoff_time_ >= backoff_decay_interval + timeouts_.stall * get_backoff_factor()) {
    --recent_timeout_count_;
    backoff_time_ = time;
  }
}

void ConnectionMonitor::on_transfer(Instant now) {
  connect_time_ = now;
  on_frame(now);
}

void ConnectionMonitor::on_preconfirmation(Instant now) {
  first_refusal_time_.reset();
  preconfirmation_time_ = answer_time_ = now;
}

void ConnectionMonitor::add_latency_sample(Duration latency, Instant now) {
  mean_latency_ += (latency - mean_latency_) / 8;
  latency_time_ = now;
}

void ConnectionMonitor::on_saved(bool is_preconfirmed) {
  if (!is_preconfirmed) first_refusal_time_.reset();
  if (first_drop_time_ && --drop_debt_ == 0) first_drop_time_.reset();
}

void ConnectionMonitor::on_refusal(Instant now) {
  if (!first_refusal_time_) first_refusal_time_ = now;
  if (last_refusal_time_ < now - timeouts_.confirmation) overload_start_time_ = now;
  last_refusal_time_ = answer_time_ = now;
}

// The drops of one fault of the chain are reported at different times, so only a later order prolongs a streak.
void ConnectionMonitor::on_drop(Instant send_time, Instant now) {
  drop_debt_ = (first_drop_time_ ? drop_debt_ : 0) + saved_count_per_drop;
  if (!first_drop_time_) first_drop_time_ = last_drop_time_ = now;
  if (send_time >= *first_drop_time_) last_drop_time_ = now;
}

void ConnectionMonitor::increase_backoff(Instant now) {
  recent_timeout_count_ = std::min(recent_timeout_count_ + 1, max_recent_timeout_count);
  backoff_time_ = now;
}

Duration ConnectionMonitor::get_queue_allowance() const {
  return queue_delay_factor *
         std::clamp<Duration>(mean_latency_ - round_trip_ - max_unqueued_latency, 0us, max_queue_delay);
}

bool ConnectionMonitor::is_overloaded() const {
  return last_refusal_time_ >=
         std::max(overload_start_time_ + timeouts_.confirmation, probe_time_ - timeouts_.confirmation);
}

// Any frame shows that the validator is alive, but only a status or a result keeps the client's height current.
Instant ConnectionMonitor::get_probe_time(const Demand& demand) const {
  const Instant news_time = std::max(demand.head_time, probe_time_);
  Instant time = news_time + (demand.needs_new_head ? timeouts_.unresolved_probe_delay : timeouts_.idle_probe_delay);
  if (demand.has_unresolved_work && work_start_time_) {
    time = std::min(time, std::max(news_time, *work_start_time_) + timeouts_.unresolved_probe_delay);
    // Leaders answer a direct client whatever its validator does, and carry its orders meanwhile.
    if (demand.schedule_interval && !demand.is_stalled) {
      time = std::min(time, frame_time_ + *demand.schedule_interval + timeouts_.unconfirmed_probe_delay);
    }
  }
  if (!demand.oldest_unanswered_send_time || demand.is_stalled) return time;
  return std::min(time, std::max(frame_time_, *demand.oldest_unanswered_send_time) + timeouts_.unconfirmed_probe_delay);
}

ConnectionMonitor::Deadline ConnectionMonitor::find_earliest_deadline(const Demand& demand) const {
  const auto scale = [&](Duration timeout) {
    return timeout * get_backoff_factor() + 2 * round_trip_ + get_queue_allowance();
  };
  const std::optional<Instant>& send_time = demand.oldest_unanswered_send_time;

  Deadline earliest{get_probe_time(demand), MonitorAction::send_probe};
  if (is_probe_unanswered_) {
    // The replies of an overloaded validator queue on its link.
    const bool is_urgent = demand.has_unresolved_work && !is_overloaded();
    earliest = {probe_time_ + scale(is_urgent ? timeouts_.probe : timeouts_.connect), MonitorAction::leave_silent};
    // No validator is better while all are silent.
    if (demand.leader_frame_time.value_or(Instant::max()) <= probe_time_ &&
        probe_time_ < frame_time_ + timeouts_.connect) {
      return {earliest.first, MonitorAction::probe_all_validators};
    }
  }
  const auto add_deadline = [&](Instant time, MonitorAction action) {
    earliest = std::min(earliest, {std::max(time, demand.halt_end_time), action});
  };
  if (send_time) {
    // A validator that is still answering earlier orders is draining a backlog, and a move would add to it.
    // So is one that refuses some, and under overload a leader may have declined an order that it admitted.
    const Instant start_time = std::max({std::clamp(answer_time_, *send_time, *send_time + timeouts_.confirmation),
                                         last_refusal_time_, connect_time_, shared_silence_time_});
    add_deadline(start_time + scale(timeouts_.confirmation), MonitorAction::leave_unconfirmed);
  }
  // From one connection, a validator that is cut off looks the same as a halted chain.
  if (demand.is_stalled) {
    const Instant start_time = std::max(connect_time_, demand.stall_time);
    const Instant excused_time = std::clamp(preconfirmation_time_, start_time, start_time + max_excused_stall);
    add_deadline(excused_time + scale(timeouts_.stall), MonitorAction::leave_stalled);
  }
  if (first_refusal_time_ && last_refusal_time_ - *first_refusal_time_ >= scale(max_refusal_streak)) {
    add_deadline(last_refusal_time_, MonitorAction::leave_refusing);
  }
  if (first_drop_time_ && last_drop_time_ - *first_drop_time_ >= scale(max_drop_streak)) {
    add_deadline(last_drop_time_, MonitorAction::leave_dropping);
  }
  return earliest;
}

Instant ConnectionMonitor::get_next_deadline(const Demand& demand) const {
  return grace_end_time_.value_or(find_earliest_deadline(demand).first);
}

bool ConnectionMonitor::try_postpone_deadline(const Demand& demand, Instant now) {
  if (now > find_earliest_deadline(demand).first + timeouts_.connect) return false;
  grace_end_time_ = now + unread_input_delay;
  return true;
}

MonitorAction ConnectionMonitor::poll(const Demand& demand, Instant now) {
  if (now < demand.halt_end_time) first_refusal_time_ = first_drop_time_ = std::nullopt;
  work_start_time_ = demand.has_unresolved_work ? std::optional(work_start_time_.value_or(now)) : std::nullopt;
  if (now < get_next_deadline(demand)) return MonitorAction::none;
  const bool had_grace = std::exchange(grace_end_time_, std::nullopt).has_value();
  const auto [deadline, action] = find_earliest_deadline(demand);
  if (now < deadline) return MonitorAction::none;
  if (action == MonitorAction::probe_all_validators) shared_silence_time_ = now;
  if (action <= MonitorAction::probe_all_validators) {
    probe_time_ = now;
    is_probe_unanswered_ = true;
  } else if (!had_grace) {
    grace_end_time_ = now + read_grace;
    return MonitorAction::none;
  } else {
    increase_backoff(now);
  }
  return action;
}

}  // namespace tuvalo::client
