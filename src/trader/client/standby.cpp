#include "client/standby.hpp"

namespace tuvalo::client {

// A client is busy once it has sent this many orders within the window.
constexpr size_t busy_order_count = 20;
constexpr Duration busy_window = 1s;
constexpr Duration reopen_delay = 500ms;
// A probe needs both, so probes stay a small share of the client's packets.
constexpr size_t min_probe_order_count = 16;
constexpr Duration min_probe_interval = 25ms;
constexpr Duration idle_timeout = 10s;
constexpr uint64_t max_lag_blocks = 10;

bool Standby::needs_link() const {
  const Instant now = context_.get_now();
  return !link_ && now >= next_open_time_ && window_order_count_ >= busy_order_count &&
         now - window_start_time_ < busy_window;
}

void Standby::set_link(LinkPtr link) {
  link_ = std::move(link);
  probe_time_ = context_.get_now();
  round_trip_ = Duration::zero();
  primary_probe_time_.reset();
  primary_round_trip_.reset();
  is_behind_ = false;
}

LinkPtr Standby::take_link() {
  next_open_time_ = context_.get_now() + reopen_delay;
  if (!is_usable()) link_.reset();
  return std::exchange(link_, nullptr);
}

bool Standby::is_usable() const {
  return link_ && link_->is_ready() && !is_behind_ && !is_reply_overdue(context_.options.timeouts.probe);
}

bool Standby::has_failed() const {
  return link_ && (is_behind_ || is_reply_overdue(context_.options.timeouts.connect));
}

bool Standby::is_reply_overdue(Duration timeout) const {
  return !round_trip_ && context_.get_now() - probe_time_ >= timeout + link_->get_round_trip();
}

void Standby::on_orders_sent(size_t order_count) {
  if (const Instant now = context_.get_now(); now - window_start_time_ >= busy_window) {
    window_start_time_ = now;
    window_order_count_ = 0;
  }
  window_order_count_ += order_count;
  unprobed_order_count_ += order_count;
}

void Standby::close_if_idle() {
  if (link_ && context_.get_now() - probe_time_ >= idle_timeout) link_.reset();
}

bool Standby::is_probe_due() const {
  return unprobed_order_count_ >= min_probe_order_count && link_ && link_->is_ready() && round_trip_ &&
         !primary_probe_time_ && context_.get_now() - probe_time_ >= min_probe_interval;
}

void Standby::send_probe() {
  // Without orders, the primary's probes must not keep the standby open.
  if (unprobed_order_count_ == 0 || !link_ || !link_->is_ready() || !round_trip_) return;
  probe_time_ = context_.get_now();
  if (!primary_probe_time_) primary_probe_time_ = probe_time_;
  unprobed_order_count_ = 0;
  round_trip_.reset();
  // No height is above this one, so the reply carries no certificate.
  link_->send(protocol::StatusRequest{protocol::Height(UINT64_MAX)});
}

std::optional<RoundTrips> Standby::on_primary_status() {
  if (!link_ || !primary_probe_time_) return std::nullopt;
  primary_round_trip_ = context_.get_now() - *std::exchange(primary_probe_time_, std::nullopt);
  return take_sample();
}

std::optional<RoundTrips> Standby::on_status(const protocol::Status& status) {
  const protocol::Height height = context_.head.get_height();
  is_behind_ = status.height < height && (height - status.height).value > max_lag_blocks;
  if (!round_trip_) round_trip_ = context_.get_now() - probe_time_;
  return take_sample();
}

std::optional<RoundTrips> Standby::take_sample() {
  if (!primary_round_trip_ || !round_trip_) return std::nullopt;
  return RoundTrips{*std::exchange(primary_round_trip_, std::nullopt), *round_trip_};
}

}  // namespace tuvalo::client
