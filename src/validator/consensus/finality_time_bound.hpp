// Bounds how long ago a block can have become final, on the monotonic clock alone. Finality needs signatures from a
// quorum that has seen the block certified, and two quorums share an honest validator. So the block was not yet final
// while a quorum had seen only lower heights certified, whatever any wall clock or faulty peer says.
#pragma once

#include <boost/container/flat_map.hpp>
#include <map>

#include "consensus/certificates.hpp"
#include "util/time.hpp"

namespace tuvalo::consensus {

class FinalityTimeBound {
 public:
  // At `time` or later, `validator` had seen no quorum certificate above `max_certified_height`.
  void on_report(ValidatorIndex validator, Instant time, Height max_certified_height);
  // The latest instant known to precede the finality of `height`, a block of `committee`. Absent if none is known, as
  // for a block from before this process started.
  std::optional<Instant> find_time_before_finality(const Committee& committee, Height height);
  // The last result of find_time_before_finality().
  std::optional<Instant> get_last_bound() const { return bound_; }

  // At `time` or later, `validator` said that its newest block was at most `age_ms` old.
  void on_peer_age(ValidatorIndex validator, Instant time, uint64_t age_ms);
  // For a block from before this process started: the latest instant that `saved_time`, from an earlier process of
  // this host, or more than a third of stake shows to precede its finality. Without either, the earliest that any peer
  // reports.
  std::optional<Instant> find_inherited_time(const Committee& committee, std::optional<Instant> saved_time) const;

 private:
  boost::container::flat_map<ValidatorIndex, Instant> peer_bounds_;
  // By `max_certified_height`.
  boost::container::flat_map<ValidatorIndex, std::map<Height, Instant>> report_times_;
  // The last result, which also holds for all later heights.
  Height bounded_height_;
  std::optional<Instant> bound_;
};

}  // namespace tuvalo::consensus
