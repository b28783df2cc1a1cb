#include "consensus/pacemaker.hpp"

#include "consensus/chain_clock.hpp"

namespace tuvalo::consensus {
namespace {

// The lower bound is above the scheduling delays of a shared host. The upper one lets a starved leader finish, which
// costs less than a failed round. A dead leader is found sooner, by its silence.
constexpr Duration min_proposal_timeout = 33ms;
constexpr Duration max_proposal_timeout = 80ms;
// From a proposal to its certificate. It covers fetching batches and syncing them.
constexpr Duration certification_timeout = 150ms;
// How much longer than usual a suspected leader's proposal may take to be certified.
constexpr Duration certification_grace = 12ms;
constexpr Duration max_certification_latency = 500ms;
constexpr uint64_t max_backoff_exponent = 3;
constexpr uint64_t max_consecutive_skip_count = 64;

// Later leaders make up for a delay of up to this much.
constexpr Duration max_schedule_lag = 50ms;
constexpr Duration max_catch_up_per_block = 25ms;

// Toward the past it doubles with each timed-out round, so that clock skew delays the chain but does not halt it.
// Toward the future it is fixed, or faulty leaders could fail rounds on purpose and then expire every order with one
// block.
constexpr uint64_t block_time_tolerance_ms = block_time_tolerance / 1ms;
constexpr uint64_t max_tolerance_exponent = 16;

uint64_t to_milliseconds(Duration duration) { return static_cast<uint64_t>(duration / 1ms); }

}  // namespace

Instant ProposalTiming::get_start_time() const { return proposed_at - std::min(build_time, max_build_time); }

Pacemaker::Pacemaker(Duration block_interval, Instant now)
    : block_interval_(block_interval),
      proposal_timeout_(min_proposal_timeout, max_proposal_timeout),
      round_entered_at_(now),
      parent_timing_{now - block_interval} {}

void Pacemaker::discount_stall(Instant now, Duration stall) {
  if (get_slot_start() < now) round_entered_at_ = std::min(get_slot_start() + stall, now);
  if (proposal_received_at_) *proposal_received_at_ += stall;
}

void Pacemaker::enter_round(Instant now, RoundEnd previous_round_end) {
  round_entered_at_ = now;
  proposal_received_at_.reset();
  failed_round_count_ = previous_round_end == RoundEnd::certified ? 0 : failed_round_count_ + 1;
  if (previous_round_end == RoundEnd::certified) timed_out_round_count_ = 0;
  if (previous_round_end == RoundEnd::timed_out) ++timed_out_round_count_;
}

void Pacemaker::on_proposal(Instant now, Duration round_trip) {
  proposal_received_at_ = now;
  proposal_timeout_.add_sample(now, now - get_slot_start(), 2 * round_trip);
}

void Pacemaker::on_block_certified(Instant now, const ProposalTiming& timing) {
  parent_timing_ = timing;
  parent_scheduled_at_ = get_scheduled_time(timing.get_start_time());
  const Duration latency = std::min(now - timing.proposed_at, max_certification_latency);
  certification_latency_ = std::max(latency, certification_latency_ * 3 / 4);
}

// Counting from each arrival would add every proposal's delay to the interval, and counting on the wall clock would
// depend on skew. So each validator keeps its own schedule, which follows the earliest arrivals.
Instant Pacemaker::get_scheduled_time(Instant start_time) const {
  return std::clamp(parent_scheduled_at_ + block_interval_, start_time - max_schedule_lag, start_time);
}

Instant Pacemaker::get_child_proposal_time(Instant scheduled_at, Instant start_time) const {
  const Duration catch_up = std::min(max_catch_up_per_block, block_interval_ / 2);
  return std::max(scheduled_at, start_time - catch_up) + block_interval_;
}

Instant Pacemaker::get_proposal_time() const {
  return get_child_proposal_time(parent_scheduled_at_, parent_timing_.get_start_time());
}

Instant Pacemaker::get_next_proposal_time(const ProposalTiming& timing) const {
  return get_child_proposal_time(get_scheduled_time(timing.get_start_time()), timing.get_start_time());
}

bool Pacemaker::is_block_time_acceptable(const Block& block, const Block& parent, uint64_t chain_time_ms,
                                         Duration round_trip) const {
  const uint64_t expected_ms = std::max(chain_time_ms, parent.time_ms + 1);
  // Above the clock, the allowance is not measured from the parent, or each block could add it again.
  if (block.time_ms > expected_ms) return block.time_ms - chain_time_ms <= block_time_tolerance_ms;
  const uint64_t tolerance_ms = block_time_tolerance_ms << std::min(timed_out_round_count_, max_tolerance_exponent);
  return expected_ms - block.time_ms <= tolerance_ms + to_milliseconds(round_trip);
}

Instant Pacemaker::get_round_deadline(Duration round_trip) const {
  const int backoff_factor = 1 << std::min(timed_out_round_count_, max_backoff_exponent);
  if (!proposal_received_at_) return get_slot_start() + backoff_factor * proposal_timeout_.get_timeout(2 * round_trip);
  return *proposal_received_at_ + backoff_factor * (certification_timeout + 3 * round_trip) +
         2 * certification_latency_;
}

bool Pacemaker::is_overdue(Instant now, Duration round_trip) const {
  return now > get_slot_start() + proposal_timeout_.get_timeout(2 * round_trip);
}

bool Pacemaker::may_skip_leader(Instant now) const {
  if (proposal_received_at_ && now < *proposal_received_at_ + certification_latency_ + certification_grace)
    return false;
  return failed_round_count_ < max_consecutive_skip_count;
}

}  // namespace tuvalo::consensus
