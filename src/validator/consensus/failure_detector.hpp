// Decides which peers are unfit to lead, from heartbeats and failed rounds, and when this validator's own heartbeats
// are due. A suspicion binds nobody and never affects safety.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/static_vector.hpp>

#include "consensus/adaptive_timeout.hpp"
#include "consensus/commands.hpp"
#include "util/time.hpp"

namespace tuvalo::consensus {

// A validator whose execution is further behind does not vote.
inline constexpr uint64_t max_execution_lag_blocks = 30;

class FailureDetector {
 public:
  explicit FailureDetector(Instant now);

  void set_committee(Instant now, CommitteePtr committee, std::optional<ValidatorIndex> own_index);
  // Time in which this process did not run is not a peer's silence.
  void discount_stall(Duration stall);

  void on_message(Instant now, ValidatorIndex sender);
  void on_connection_lost(ValidatorIndex peer);
  void on_heartbeat(Instant now, ValidatorIndex sender, const Heartbeat& heartbeat, Height own_finalized_height);
  void on_leader_failed(Instant now, ValidatorIndex leader, Duration block_interval);
  void on_leader_succeeded(ValidatorIndex leader);

  // Renews the suspicions. `upcoming_leaders` send heartbeats often, so a short silence makes them suspects.
  void update(Instant now, std::span<const ValidatorIndex> upcoming_leaders);
  // Sends `heartbeat`, completed with the suspects and a probe, if one is due or says something urgent.
  void send_heartbeats(Instant now, Heartbeat heartbeat, bool is_upcoming_leader, std::vector<Command>& commands);
  // This validator has just broadcast a message, which shows that it is alive and whose packets a heartbeat can share.
  void on_broadcast(Instant now, Heartbeat heartbeat, std::vector<Command>& commands);

  // As of the last update(), the earliest time at which a peer becomes silent.
  Instant get_next_silence_deadline() const { return next_silence_deadline_; }

  bool is_silent(ValidatorIndex peer) const;
  bool is_suspected(ValidatorIndex peer) const;
  bool is_suspected_by_quorum(ValidatorIndex validator) const;
  // False if `peer` is silent, or its execution is too far behind.
  bool can_vote(ValidatorIndex peer) const;
  // Whether `peer` has said that it will not propose in `round` of the current epoch.
  bool is_abstaining(ValidatorIndex peer, Round round) const;

  // The round trip within which a quorum answers.
  Duration get_quorum_round_trip() const { return quorum_round_trip_; }
  Duration get_round_trip(ValidatorIndex peer) const;
  uint32_t get_node_value(ValidatorIndex peer) const;
  // The highest height that more than a third of stake claims to have executed.
  Height get_certified_height() const;
  // Cycles through the peers that are not silent as `attempt` grows.
  std::optional<ValidatorIndex> choose_peer(size_t offset, size_t attempt) const;

 private:
  struct Peer {
    Instant last_heard_at;
    std::optional<Instant> upcoming_since;
    Heartbeat heartbeat{.first_leader_round = Round()};
    std::optional<Duration> probe_clock_offset;  // its latest probe's sent_us minus the arrival time
    boost::container::static_vector<Duration, 4> round_trips;
    Instant penalized_until;
    unsigned failure_count = 0;
    bool is_silent = false;
    bool is_lagging = false;
    bool is_catching_up = false;  // it may have the newest block, but its execution is too far behind to vote
    bool is_suspected = false;

    // The least of the recent samples, which leaves out scheduling delays.
    Duration get_round_trip() const;
  };

  const Peer* find_peer(ValidatorIndex index) const;
  void send_to_peers(Instant now, Heartbeat heartbeat, bool has_probe, bool is_deferrable,
                     std::vector<Command>& commands);
  void add_round_trip(Instant now, Peer& peer, const RoundTripProbe& probe);
  void update_quorum_round_trip();
  void update_silence(Instant now, Peer& peer, bool is_upcoming_leader);

  Instant started_at_;
  AdaptiveTimeout leader_silence_timeout_;
  Instant next_silence_deadline_ = Instant::max();
  CommitteePtr committee_;
  std::optional<ValidatorIndex> own_index_;
  boost::container::flat_map<ValidatorIndex, Peer> peers_;
  std::vector<ValidatorIndex> suspects_;
  Duration quorum_round_trip_{};
  Heartbeat sent_heartbeat_;
  Instant heartbeat_sent_at_;
  Instant broadcast_at_;
  Instant probe_sent_at_;
};

}  // namespace tuvalo::consensus
