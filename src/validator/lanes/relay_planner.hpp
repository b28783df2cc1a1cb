// Evens out the validators' outbound traffic. Sending a batch to every peer costs its sender one copy per peer, so a
// lane above the mean rate hands just enough of its batches to the lanes below the mean, which forward them.
#pragma once

#include <boost/container/flat_map.hpp>

#include "lanes/context.hpp"

namespace tuvalo::lanes {

class RelayPlanner {
 public:
  explicit RelayPlanner(Context& context) : context_(context) {}

  // Measures the lanes' rates.
  void on_tick();
  // A failed relay is the last choice until it answers, or a second has passed.
  void on_relay_failed(ValidatorIndex relay) { lanes_[relay].usable_time = context_.now + 1s; }
  void on_relay_answered(ValidatorIndex relay) { lanes_[relay].usable_time = {}; }
  bool has_failed(ValidatorIndex relay) const { return context_.now < lanes_.at(relay).usable_time; }
  bool is_paced() const { return is_paced_; }
  void set_paced(bool is_paced) { is_paced_ = is_paced; }
  // A leader has acknowledged that much of this lane.
  void on_acknowledged(size_t byte_count) { acknowledged_byte_count_ += byte_count; }
  // Returns who forwards this validator's next batch, or nothing if it is sent directly.
  std::optional<ValidatorIndex> choose_relay(size_t byte_count);
  // Like choose_relay(), for a batch that is to be relayed if any peer has spare bandwidth.
  std::optional<ValidatorIndex> assign_relay(size_t byte_count);
  // For a batch that the measured rates do not predict, such as a leader's carried orders.
  std::optional<ValidatorIndex> assign_burst_relay(size_t byte_count);
  // The share of this lane's bytes that is relayed.
  double get_relayed_share() const { return relayed_share_; }

 private:
  struct Lane {
    Instant usable_time;  // of its validator as a relay
    uint64_t counted_byte_count = 0;
    double bytes_per_second = 0;
    double relay_cost = 0;  // bytes handed to it, each divided by its spare rate
  };

  Context& context_;
  boost::container::flat_map<ValidatorIndex, Lane> lanes_;
  Instant window_start_;
  double mean_bytes_per_second_ = 0;
  bool is_paced_ = false;
  uint64_t acknowledged_byte_count_ = 0;
  double acknowledged_bytes_per_second_ = 0;
  double relayed_share_ = 0;
  double relay_debt_bytes_ = 0;
};

}  // namespace tuvalo::lanes
