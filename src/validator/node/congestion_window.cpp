#include "node/congestion_window.hpp"

#include <cmath>

namespace tuvalo::node {
namespace {

using ingress::BatchToken;

// Added to every lane's rate. A quiet lane is never limited, and busy lanes converge to equal shares.
constexpr double min_orders_per_second = 1000;
// A microburst adds a second of the preceding flow within 50 ms. It passes at once, because pacing would give its
// busiest lane only an equal share.
constexpr Duration burst_window_duration = 2s;
constexpr Duration overdue_margin = 20ms;
constexpr Duration min_averaging_period = 100ms;
constexpr Duration congestion_duration = 1s;
// Acknowledgements come in clumps, and without pacing so would the next batches. 2 lost a third of the rate.
constexpr double pacing_gain = 1.3;

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

void CongestionWindow::on_batch_sent(Instant now, BatchToken token) {
  batches_.push_back({token, now});
  sent_token_ = token;
}

bool CongestionWindow::on_acknowledged(Instant now, BatchToken token) {
  if (batches_.empty() || token < batches_.front().token) return false;
  const double elapsed_seconds = to_seconds(std::max(now - std::exchange(acknowledgement_time_, now), 1us));
  const double weight = -std::expm1(-elapsed_seconds / to_seconds(std::max(min_averaging_period, 2 * target_delay_)));
  orders_per_second_ *= 1 - weight;
  for (; !batches_.empty() && batches_.front().token <= token; batches_.pop_front()) {
    const SentBatch& batch = batches_.front();
    const uint64_t order_count = (batch.token - std::exchange(acknowledged_token_, batch.token)).value;
    const double batch_rate = weight * static_cast<double>(order_count) / elapsed_seconds;
    orders_per_second_ += batch_rate;
    mean_delay_ +=
        std::chrono::round<Duration>((now - batch.send_time - mean_delay_) * (batch_rate / orders_per_second_));
  }
  if (mean_delay_ > target_delay_ * 4 / 5) congestion_end_time_ = now + congestion_duration;
  return true;
}

Duration CongestionWindow::compute_window_duration(Instant now, Duration batch_interval) const {
  if (is_congested(now)) return target_delay_ + batch_interval;
  const Duration oldest_age = batches_.empty() ? 0us : now - batches_.front().send_time;
  if (oldest_age < target_delay_ + overdue_margin) return burst_window_duration;
  // Without acknowledgements, a stall and a growing queue look alike. Only the second follows a rise in the rate.
  return oldest_age * 5 / 4;
}

BatchToken CongestionWindow::advance_end(Instant now, Duration batch_interval) {
  const Duration elapsed = now - std::exchange(advance_time_, now);
  const Duration window_duration = compute_window_duration(now, batch_interval);
  const double window_count = (orders_per_second_ + min_orders_per_second) * to_seconds(window_duration);
  const BatchToken window_end = acknowledged_token_ + static_cast<uint64_t>(window_count);
  if (!is_congested(now)) return end_ = window_end;

  const Duration cycle = std::min(mean_delay_, target_delay_) + batch_interval;
  const double paced_count = std::ceil(pacing_gain * window_count * to_seconds(elapsed) / to_seconds(cycle));
  return end_ = std::min(window_end, std::max(end_, sent_token_) + static_cast<uint64_t>(paced_count));
}

}  // namespace tuvalo::node
