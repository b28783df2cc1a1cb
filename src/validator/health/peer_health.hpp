// What one validator knows of each peer's condition, with one field per cause. Heartbeats fill the table; consensus,
// the lanes and verification each read the causes that matter to them. Nothing here affects safety.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/static_vector.hpp>

#include "health/adaptive_timeout.hpp"
#include "protocol/committee.hpp"

namespace tuvalo::health {

using protocol::Height;
using protocol::ValidatorIndex;

// A validator whose execution is further behind does not vote.
inline constexpr uint64_t max_execution_lag_blocks = 30;

struct RoundTripProbe {
  uint64_t sent_us = 0;  // on the sender's monotonic clock
  // The receiver's latest `sent_us` plus the time for which the sender held it.
  std::optional<uint64_t> echo_us;
  TUVALO_FIELDS(sent_us, echo_us)
};

// A validator's unverified claims.
struct HealthReport {
  Height executed_height;
  std::optional<uint32_t> verification_backlog_ms;  // absent while it takes no verification duties
  std::vector<ValidatorIndex> impaired_peers;
  uint16_t network_delay_ms = 0;  // for which its lane's batches queue on its link
  TUVALO_FIELDS(executed_height, verification_backlog_ms, impaired_peers, network_delay_ms)

  bool lists_as_impaired(ValidatorIndex peer) const { return std::ranges::binary_search(impaired_peers, peer); }
};

struct PeerHealth {
  bool is_silent = false;       // disconnected, or without a message for longer than its heartbeats allow
  bool is_lagging = false;      // its newest final block is several behind
  bool is_catching_up = false;  // it may have the newest block, but its execution is too far behind to vote
  bool is_distant = false;      // its round trip is far above the quorum's
  bool is_slow = false;         // its mean round trip, which includes stalls, is above the median by stake
  bool is_starved = false;      // that mean is far above those of two thirds of stake
  HealthReport report{.verification_backlog_ms = 0};

  // Whether work that a block waits for should go to another validator.
  bool is_impaired() const { return is_silent || is_lagging || is_catching_up || is_distant; }
  bool can_vote() const { return !is_silent && !is_catching_up; }
};

// By the stake of a validator and of the peers that it has heard in the last second.
enum class Connectivity : uint8_t {
  cut_off,  // no peer, or at most a third of stake
  below_quorum,
  quorum,
};

// Not thread-safe.
class PeerHealthTable {
 public:
  explicit PeerHealthTable(Instant now);

  void set_committee(Instant now, protocol::CommitteePtr committee, std::optional<ValidatorIndex> own_index);
  // Time in which this process did not run is not a peer's silence.
  void discount_stall(Duration stall);
  void set_own_executed_height(Height height) { own_.report.executed_height = height; }
  void set_own_network_delay(Duration delay);
  void set_own_verification_backlog_ms(std::optional<uint32_t> backlog_ms) {
    own_.report.verification_backlog_ms = backlog_ms;
  }

  void on_message(Instant now, ValidatorIndex sender);
  void on_connection_lost(ValidatorIndex peer);
  void on_report(ValidatorIndex sender, const HealthReport& report, Height finalized_height,
                 Height own_finalized_height);
  // Returns the round trip that `probe` completes, if any.
  std::optional<Duration> on_probe(Instant now, ValidatorIndex sender, const RoundTripProbe& probe);
  RoundTripProbe make_probe(Instant now, ValidatorIndex peer) const;

  // Every running peer has just sent a message, or is about to. After a round trip, the shorter timeout of a watched
  // peer applies once to all.
  void schedule_silence_check(Instant now);
  // Renews every row. `watched_peers` send heartbeats often, so a shorter timeout makes them silent.
  void update(Instant now, std::span<const ValidatorIndex> watched_peers);
  // Also renews PeerHealth::is_slow and PeerHealth::is_starved.
  void update_quorum_round_trip();

  // This validator's own row holds its report and no impairment. An unknown validator is silent.
  const PeerHealth& get_health(ValidatorIndex validator) const;
  const HealthReport& get_own_report() const { return own_.report; }
  // The other members, and non-members that sent a message recently, in ascending order.
  std::vector<ValidatorIndex> list_peers() const;
  // For this validator itself, whether a quorum reports it so.
  bool is_impaired(ValidatorIndex validator) const;
  // Whether peers with a quorum of stake claim to have executed several blocks more than this validator. If all
  // validators are overloaded, it is true on less than a third of stake.
  bool is_behind_quorum() const;
  // Whether `peer` has not been heard in the last second.
  bool is_down(Instant now, ValidatorIndex peer) const;
  // Of this validator and of the peers that it has heard in the last second.
  protocol::Stake get_reachable_stake(Instant now) const;
  Connectivity get_connectivity(Instant now) const;

  // The least of the recent samples, which leaves out scheduling delays.
  Duration get_round_trip(ValidatorIndex peer) const;
  // The round trip within which a quorum answers.
  Duration get_quorum_round_trip() const { return quorum_round_trip_; }
  // The longest network delay that peers with more than a third of stake report. An idle lane cannot measure one.
  Duration compute_reported_network_delay() const;
  // As of the last update(), the highest height that more than a third of stake claims to have executed.
  Height get_certified_height() const { return certified_height_; }
  // As of the last update(), how many watched peers have just fallen quiet.
  size_t get_overdue_count() const { return overdue_count_; }
  // As of the last update(), the earliest time at which a peer becomes overdue or silent.
  Instant get_next_silence_deadline() const { return next_silence_deadline_; }

 private:
  struct Peer {
    Instant last_heard_at;
    protocol::Stake stake;  // zero for a non-member
    PeerHealth health;
    std::optional<Instant> watched_since;
    std::optional<Instant> overdue_since;
    std::optional<Duration> probe_clock_offset;  // its latest probe's sent_us minus the arrival time
    boost::container::static_vector<Duration, 4> round_trips;
    Duration mean_round_trip{};

    Duration get_round_trip() const { return round_trips.empty() ? Duration() : std::ranges::min(round_trips); }
  };

  void update_silence(Instant now, Peer& peer, bool is_watched);
  void update_slow_peers();

  Instant started_at_;
  AdaptiveTimeout watched_silence_timeout_;
  protocol::CommitteePtr committee_;
  std::optional<ValidatorIndex> own_index_;
  protocol::Stake own_stake_;
  PeerHealth own_;
  boost::container::flat_map<ValidatorIndex, Peer> peers_;
  Instant silence_check_time_ = Instant::max();
  Instant next_silence_deadline_ = Instant::max();
  Duration quorum_round_trip_{};
  Height certified_height_;
  size_t overdue_count_ = 0;
};

}  // namespace tuvalo::health
