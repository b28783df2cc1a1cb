#include "lanes/relay_planner.hpp"

namespace tuvalo::lanes {
namespace {

// Short, because a lane that bursts saturates its link within a block or two.
constexpr Duration rate_window = 25ms;
constexpr double smoothing_factor = 0.4;
// The sender of a relayed batch still sends it to the relay, to two leaders, and at times to a third.
constexpr double relayed_copy_count = 3.3;
// Lanes this close to the mean gain too little to pay for the extra hop.
constexpr double tolerated_excess = 1.15;
// While flow control paces the lanes, a lane below the mean is more often queued than idle.
constexpr double paced_tolerated_excess = 1.6;
constexpr double hot_lane_ratio = 1.15;

}  // namespace

void RelayPlanner::on_tick() {
  const Duration elapsed = context_.now - window_start_;
  if (elapsed < rate_window) return;
  window_start_ = context_.now;

  const auto& validators = context_.committee->get_validators();
  double total_rate = 0;
  double lane_count = 0;
  for (const protocol::ValidatorInfo& validator : validators) {
    Lane& lane = lanes_[validator.index];
    const uint64_t total = context_.pool.get_inserted_byte_count(validator.index);
    const double rate = (total - std::exchange(lane.counted_byte_count, total)) * 1e6 / elapsed.count();
    lane.bytes_per_second += smoothing_factor * (rate - lane.bytes_per_second);
    lane.relay_cost *= 1 - smoothing_factor / 4;
    // Dead lanes would put every other one above the mean.
    if (context_.is_suspected(validator.index)) continue;
    total_rate += lane.bytes_per_second;
    ++lane_count;
  }
  mean_bytes_per_second_ = total_rate / std::max(lane_count, 1.0);

  context_.total_bytes_per_second = total_rate;
  context_.pushes_to_guards =
      total_rate / sizeof(crypto::SealedEntry) < context_.options.max_guard_push_orders_per_second;

  const double peer_count = lane_count - 1;
  const double own_rate = lanes_[context_.own_index].bytes_per_second;
  const double limit = std::max<double>(context_.options.max_direct_bytes_per_second,
                                        tolerated_excess * mean_bytes_per_second_ * peer_count);
  const double excess = own_rate * peer_count - limit;
  const double most_saved = own_rate * (peer_count - relayed_copy_count);
  const bool is_tolerated = excess <= 0 || (is_paced_ && own_rate < paced_tolerated_excess * mean_bytes_per_second_);
  const double share = !is_tolerated && most_saved > 0 ? std::min(1.0, excess / most_saved) : 0;
  // Other lanes show only what their links deliver. When all are queued, each would otherwise take itself for hot.
  const double acknowledged_rate = std::exchange(acknowledged_byte_count_, 0) * 1e6 / elapsed.count();
  acknowledged_bytes_per_second_ += smoothing_factor * (acknowledged_rate - acknowledged_bytes_per_second_);
  const double peers_rate = total_rate - own_rate;
  const bool is_hot = acknowledged_bytes_per_second_ * peer_count >= hot_lane_ratio * peers_rate;
  relayed_share_ = is_hot ? share : std::min(relayed_share_, share);
}

std::optional<ValidatorIndex> RelayPlanner::choose_relay(size_t byte_count) {
  relay_debt_bytes_ += relayed_share_ * byte_count;
  if (relayed_share_ == 0 || relay_debt_bytes_ < byte_count / 2.0) return std::nullopt;
  relay_debt_bytes_ -= byte_count;
  return assign_relay(byte_count);
}

// The burst counts before its window ends. Under an even load no lane would be below the mean, so none could relay it.
std::optional<ValidatorIndex> RelayPlanner::assign_burst_relay(size_t byte_count) {
  mean_bytes_per_second_ +=
      smoothing_factor * byte_count / (rate_window / 1.0s) / context_.committee->get_validators().size();
  return assign_relay(byte_count);
}

std::optional<ValidatorIndex> RelayPlanner::assign_relay(size_t byte_count) {
  std::optional<ValidatorIndex> relay;
  std::tuple<bool, bool, double> lowest_cost;
  for (const protocol::ValidatorInfo& validator : context_.committee->get_validators()) {
    const ValidatorIndex index = validator.index;
    const Lane& lane = lanes_[index];
    const double spare_rate = mean_bytes_per_second_ - lane.bytes_per_second;
    // The upcoming leaders are busy with promises.
    if (index == context_.own_index || spare_rate <= 0 || context_.is_suspected(index) ||
        context_.is_upcoming_leader(index)) {
      continue;
    }
    // Every vote waits for the block's slowest relay, and clients leave a slow validator, so its lane has spare rate.
    const std::tuple cost{has_failed(index), context_.is_slow(index), lane.relay_cost + byte_count / spare_rate};
    if (relay && cost >= lowest_cost) continue;
    relay = index;
    lowest_cost = cost;
  }
  if (relay) lanes_[*relay].relay_cost = std::get<double>(lowest_cost);
  return relay;
}

}  // namespace tuvalo::lanes
