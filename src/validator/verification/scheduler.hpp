// Shared verification, as a state machine with no I/O or clock.
//
// A verdict is decided by this validator's own check, or by matching reports from more than a third of stake, which
// include an honest validator's. When reports are late or disagree, the next validators in rank hedge, and in the
// end each checks for itself, so a decision depends on no peer but one that holds the witnesses.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>
#include <variant>

#include "protocol/batch.hpp"
#include "util/time.hpp"
#include "verification/ranking.hpp"

namespace tuvalo::verification {

struct Report {
  protocol::Hash digest{};
  protocol::Verdict verdict;
  TUVALO_FIELDS(digest, verdict)
};

// Unsigned, because mutual TLS names the sender.
struct Message {
  std::vector<Report> reports;
  TUVALO_FIELDS(reports)
};

// Get the batch's witnesses, then call on_witnesses().
struct FetchWitnesses {
  protocol::Hash digest{};
};
// Check every order of the batch, then call on_batch_checked().
struct CheckBatch {
  protocol::BatchPtr batch;
};
// It may wait for the next packet to each peer.
struct BroadcastReports {
  Message message;
};
// A proposed block is waiting for reports that may still be deferred.
struct FlushReports {};
// A batch of this validator's own lane has invalid orders.
struct RejectEnvelopes {
  protocol::BatchPtr batch;
  protocol::Verdict verdict;
};
// Every verdict that require_verdicts() lacked for one block is decided.
struct RetryCollection {};
using Command =
    std::variant<FetchWitnesses, CheckBatch, BroadcastReports, FlushReports, RejectEnvelopes, RetryCollection>;

struct SchedulerOptions {
  // Further validators hedge this long after a batch arrived, or `hedge_interval` after it was proposed, and more
  // follow every `hedge_interval`. The typical backlog extends each.
  Duration hedge_delay = 70ms;
  Duration hedge_interval = 10ms;
  // Reports that no block is waiting for are gathered for this long.
  Duration report_interval = 4ms;
  // Off by default: every validator checks every batch, which takes 2.7 times the processor time with 21 validators
  // and saves one message delay of finality. Turn it on to rely on no peer's verdict
  // (journal/decisions/shared-verification.md).
  bool checks_every_batch = false;
};

class Scheduler {
 public:
  Scheduler(const SchedulerOptions& options, protocol::ValidatorIndex own_index, protocol::CommitteePtr committee);

  void set_committee(protocol::CommitteePtr committee, protocol::ValidatorIndex own_index);
  // It may name this validator.
  void set_availability(Availability availability);
  // Verdicts are not late while every validator has a backlog, so hedging waits this much longer.
  void set_typical_backlog(Duration backlog) { typical_backlog_ = std::min<Duration>(backlog, 1s); }
  // Nor are they while batches and reports wait in the network, where fetched witnesses would lengthen the queue.
  void set_network_delay(Duration delay) { network_delay_ = delay; }
  // How many envelopes may be out in CheckBatch commands at once.
  void set_window(size_t order_count) { window_order_count_ = order_count; }

  void on_batch(Instant now, const protocol::BatchPtr& batch);
  // The batch's witnesses are at hand until it is forgotten.
  void on_witnesses(const protocol::Hash& digest);
  void on_message(protocol::ValidatorIndex sender, const Message& message);
  // `verdict` is absent if this validator lacks an epoch key that the batch needs; it then tries again later.
  void on_batch_checked(Instant now, const protocol::BatchPtr& batch, std::optional<protocol::Verdict> verdict);
  // A proposal carries the lanes up to `tips`. Its result will wait for the slowest checker of those batches, so their
  // reports are no longer held back, and late ones are soon replaced.
  void on_tips_proposed(Instant now, const protocol::LaneTips& tips);
  void forget_batches(const std::vector<protocol::Hash>& digests);
  void on_tick(Instant now);

  // Returns the batches with their verdicts, or nothing while one is undecided (see RetryCollection).
  std::optional<std::vector<protocol::VerifiedBatch>> require_verdicts(Instant now, protocol::Height height,
                                                                       const std::vector<protocol::BatchPtr>& batches);
  // Whether require_verdicts() has been called for this height, and would still return nothing.
  bool is_awaiting_verdicts(protocol::Height height) const { return undecided_counts_.contains(height); }
  // Null while it is undecided.
  const protocol::Verdict* find_verdict(const protocol::Hash& digest) const;
  bool is_decided(const protocol::Hash& digest) const { return find_verdict(digest) != nullptr; }

  // Whether a proposed block waits for one of the CheckBatch commands that are this validator's duty.
  bool has_proposed_duty() const;

  std::vector<Command> take_commands(Instant now);

  const Ranking& get_ranking() const { return ranking_; }
  // Who should get the witnesses of the batch with this digest.
  std::span<const protocol::ValidatorIndex> get_checkers(const protocol::Hash& digest, bool includes_guards) const;
  // Orders of all lanes without a verdict. Those whose witnesses are being fetched are left out, because a faulty lane
  // can keep any number in that state.
  size_t get_undecided_order_count() const { return undecided_order_count_ - fetching_order_count_; }
  // The age of this validator's oldest unfinished check.
  Duration get_backlog(Instant now) const;
  Duration get_typical_backlog() const { return typical_backlog_; }
  double get_mean_share() const { return options_.checks_every_batch ? 1 : ranking_.get_mean_share(); }
  uint64_t get_checked_order_count() const { return checked_order_count_; }
  uint64_t get_hedged_order_count() const { return hedged_order_count_; }

 private:
  struct Tally {
    protocol::Verdict verdict;
    std::vector<protocol::ValidatorIndex> reporters;
  };
  // How this validator gets an undecided batch's verdict.
  enum class Progress : uint8_t {
    idle,      // from reports; no block waits for it yet
    awaited,   // from reports, which are replaced if they are late
    queued,    // from its own check, unless reports come first
    fetching,  // as `queued`, once the witnesses arrive
    started,
  };
  struct Entry {
    protocol::BatchPtr batch;  // null while only reports have arrived
    std::vector<Tally> tallies;
    std::optional<protocol::Verdict> verdict;
    std::optional<protocol::Height> required_height;
    Progress progress = Progress::idle;
    bool has_witnesses = false;
    bool is_hedge = false;  // whether the check that is `fetching` is one
    Instant arrival_time;
    Instant escalation_time = Instant::max();  // when further validators hedge
    size_t called_count = 0;                   // the prefix of its RankList that should have started to check

    bool has_report_from(protocol::ValidatorIndex validator) const;
  };
  struct StartedCheck {
    protocol::LaneTip tip;
    Instant due_time;
    bool is_hedge = false;
  };
  struct EarlyReport {
    Instant time;
    protocol::ValidatorIndex sender = 0;
    protocol::Hash digest{};
  };

  void add_report(protocol::ValidatorIndex sender, const Report& report);
  // Returns whether `tally` has enough stake. It is then destroyed.
  bool try_decide(Entry& entry, const Tally& tally);
  void decide(Entry& entry, protocol::Verdict verdict);
  void announce_decision(Entry& entry);
  // Returns whether the entry was waiting for witnesses.
  bool stop_fetching(Entry& entry);
  void release_requirement(Entry& entry);
  protocol::Stake get_reported_stake(const Tally& tally) const;
  protocol::Stake get_reported_stake(const Entry& entry) const;
  void schedule_escalation(Entry& entry, Duration delay);
  void await_verdict(Entry& entry);
  // The unstarted batches that lack the report of a checker in `down`, with their arrival times, newest first.
  std::vector<std::pair<Instant, protocol::Hash>> find_abandoned_batches(const ValidatorSet& down) const;
  void add_first_duty(const protocol::Hash& digest);
  void escalate(Entry& entry);
  void escalate_late_batches();
  bool is_proposed(const protocol::LaneTip& tip) const;
  void send_reports(Instant now);
  void start_check(const protocol::Hash& digest, Instant due_time, bool is_hedge);
  void start_checks(Instant now);
  void start_fetches();

  SchedulerOptions options_;
  protocol::ValidatorIndex own_index_;
  protocol::CommitteePtr committee_;
  Availability availability_;
  Ranking ranking_;

  boost::unordered_flat_map<protocol::Hash, Entry, FixedBytesHash> entries_;
  std::deque<std::pair<Instant, protocol::Hash>> duties_;
  std::multimap<Instant, protocol::Hash> escalations_;  // void unless the time is still the entry's escalation_time
  std::multimap<Instant, protocol::Hash> hedges_;       // by the batch's arrival, or the time of a retry
  std::multimap<Instant, protocol::Hash> fetches_;      // not yet started, by the batch's arrival
  std::map<protocol::Height, size_t> undecided_counts_;
  std::deque<EarlyReport> early_reports_;
  boost::unordered_flat_map<protocol::ValidatorIndex, size_t> early_report_counts_;

  protocol::LaneTips proposed_tips_;
  std::vector<StartedCheck> started_checks_;
  Message outgoing_;
  bool has_urgent_report_ = false;
  Instant last_report_time_;
  Instant last_flush_time_;
  Instant now_;

  Duration typical_backlog_{};
  Duration network_delay_{};
  size_t window_order_count_ = 256;
  size_t started_order_count_ = 0;
  size_t undecided_order_count_ = 0;
  size_t fetching_order_count_ = 0;
  uint64_t checked_order_count_ = 0;
  uint64_t hedged_order_count_ = 0;
  std::vector<Command> commands_;
};

}  // namespace tuvalo::verification
