// Decides when to probe the client's validator and when to leave it. A pure state machine.
#pragma once

#include "client/options.hpp"

namespace tuvalo::client {

// What the client is waiting for.
struct Demand {
  std::optional<Instant> oldest_unanswered_send_time;
  bool has_unresolved_work = false;
  bool is_stalled = false;
  Instant head_time;                          // When the validator last showed its newest block.
  Instant stall_time;                         // When `is_stalled` last became true. A brief stall is no reason to move.
  std::optional<Duration> schedule_interval;  // Set while the validator should push a leader schedule this often.
  std::optional<Instant> leader_frame_time;   // The latest on a link to another validator. Set if one is open.
  bool needs_new_head = false;  // The validator is about to be left for its lag, and a status may still prevent that.
  Instant halt_end_time = Instant::min();  // Until then, only silence is a reason to move.
};

TUVALO_NAMED_ENUM(MonitorAction, none, send_probe, probe_all_validators, leave_silent, leave_unconfirmed, leave_stalled,
                  leave_refusing, leave_dropping)

class ConnectionMonitor {
 public:
  explicit ConnectionMonitor(const Timeouts& timeouts) : timeouts_(timeouts) {}

  void on_connected(Duration round_trip, Instant now);
  void on_frame(Instant time);
  void on_transfer(Instant now);
  void on_preconfirmation(Instant now);
  void add_latency_sample(Duration latency, Instant now);
  void on_refusal(Instant now);
  // The outcome of a pre-confirmed order does not end a streak of refusals, because it may have been admitted long ago.
  void on_saved(bool is_preconfirmed);
  // For an order that was not refused, and was last sent at `send_time`.
  void on_drop(Instant send_time, Instant now);
  void increase_backoff(Instant now);
  // Reverts the latest increase_backoff().
  void decrease_backoff() { recent_timeout_count_ = std::max(recent_timeout_count_ - 1, 0); }
  void reset_backoff() { recent_timeout_count_ = 0; }

  // These require a connection.
  MonitorAction poll(const Demand& demand, Instant now);
  Instant get_next_deadline(const Demand& demand) const;
  // Call it in place of poll() if the deadline has passed and the client's own loop has not read its input yet. Returns
  // false, and postpones nothing, if the deadline passed over `Timeouts::connect` ago.
  bool try_postpone_deadline(const Demand& demand, Instant now);

  bool has_preconfirmation_since(Instant time) const { return preconfirmation_time_ >= time; }
  bool is_probe_unanswered() const { return is_probe_unanswered_; }
  Instant get_frame_time() const { return frame_time_; }
  // The latest time at which no validator had answered a probe.
  Instant get_shared_silence_time() const { return shared_silence_time_; }
  // Added to timeouts while pre-confirmations are queued, since a move or a forwarded copy would lengthen the queues.
  Duration get_queue_allowance() const;
  Duration scale_timeout(Duration timeout) const { return timeout * get_backoff_factor() + get_queue_allowance(); }
  Duration get_connect_timeout() const { return timeouts_.connect * get_backoff_factor(); }

 private:
  using Deadline = std::pair<Instant, MonitorAction>;

  // One timeout is most likely the validator's fault, so only the second one doubles the timeouts.
  int64_t get_backoff_factor() const { return int64_t{1} << std::max(recent_timeout_count_ - 1, 0); }
  // Whether the validator had been refusing orders for some time when the latest probe left.
  bool is_overloaded() const;
  Instant get_probe_time(const Demand& demand) const;
  Deadline find_earliest_deadline(const Demand& demand) const;

  Timeouts timeouts_;
  int recent_timeout_count_ = 0;
  Instant backoff_time_;
  Duration round_trip_{};
  Duration mean_latency_{};  // of pre-confirmations from leaders
  Instant latency_time_;
  Instant connect_time_;
  Instant shared_silence_time_ = Instant::min();
  Instant frame_time_;
  Instant probe_time_;
  Instant preconfirmation_time_ = Instant::min();
  Instant answer_time_;  // of the last pre-confirmation or refusal
  bool is_probe_unanswered_ = false;
  std::optional<Instant> work_start_time_;  // Since then the client has had unresolved work.
  std::optional<Instant> first_refusal_time_;
  Instant overload_start_time_;
  Instant last_refusal_time_ = Instant::min();
  std::optional<Instant> first_drop_time_;
  Instant last_drop_time_;
  int64_t drop_debt_ = 0;  // The streak of drops ends after this many more saved orders.
  std::optional<Instant> grace_end_time_;
};

}  // namespace tuvalo::client
