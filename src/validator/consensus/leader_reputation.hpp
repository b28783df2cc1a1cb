// Decides whose rounds to skip. A leader is suspected while the health table shows it impaired, and for a while after a
// round of its own has failed. A suspicion binds nobody and never affects safety.
#pragma once

#include <boost/container/flat_map.hpp>

#include "consensus/messages.hpp"

namespace tuvalo::consensus {

class LeaderReputation {
 public:
  explicit LeaderReputation(const health::PeerHealthTable& peers) : peers_(peers) {}

  void set_committee(CommitteePtr committee, std::optional<ValidatorIndex> own_index);
  void on_heartbeat(ValidatorIndex sender, const Heartbeat& heartbeat);
  void on_leader_failed(Instant now, ValidatorIndex leader, Duration block_interval);
  void on_leader_succeeded(ValidatorIndex leader);
  // Ends the penalties that have expired. Call it after each update of the health table.
  void update(Instant now);

  // In ascending order.
  const std::vector<ValidatorIndex>& get_suspects() const { return suspects_; }
  // Whether this validator sees the peer as impaired or starved, or has just penalized it. An older penalty is not
  // included, because the peer still leads unless a quorum shares it.
  bool is_unfit(ValidatorIndex validator) const;
  bool is_suspected_by_quorum(ValidatorIndex validator) const;
  // Whether `peer` has said that it will not propose in `round` of the current epoch.
  bool is_abstaining(ValidatorIndex peer, Round round) const;

 private:
  struct Entry {
    // From the peer's latest heartbeat.
    Epoch epoch;
    std::optional<Round> first_leader_round = Round();
    std::vector<ValidatorIndex> suspects;

    Instant penalized_at;
    Instant penalized_until;
    unsigned failure_count = 0;
  };

  const health::PeerHealthTable& peers_;
  CommitteePtr committee_;
  std::optional<ValidatorIndex> own_index_;
  boost::container::flat_map<ValidatorIndex, Entry> entries_;
  std::vector<ValidatorIndex> suspects_;
  std::vector<ValidatorIndex> unfit_peers_;  // in ascending order
};

}  // namespace tuvalo::consensus
