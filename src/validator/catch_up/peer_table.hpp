// What peers last reported about themselves. One peer's report only decides whom to ask. Every conclusion about the
// chain needs a threshold of stake, so faulty peers cannot cause one.
#pragma once

#include <map>

#include "catch_up/link_monitor.hpp"
#include "catch_up/messages.hpp"
#include "util/time.hpp"

namespace tuvalo::catch_up {

class PeerTable {
 public:
  using HeightField = protocol::Height PeerStatus::*;

  // A report replaces the peer's last one, whether it is higher or lower.
  void on_status(protocol::ValidatorIndex peer, PeerStatus status, Instant now);
  // The status of a peer that is sending a slow frame stays, because the next may be queued behind that frame.
  void expire_statuses(Instant now);
  // Of the sync mesh.
  const LinkMonitor& get_links() const { return links_; }
  LinkMonitor& edit_links() { return links_; }

  // Null for a peer with no recent report.
  const PeerStatus* find_status(protocol::ValidatorIndex peer) const;
  const std::vector<protocol::ValidatorIndex>& get_peers() const { return peers_; }
  bool has_snapshot(protocol::ValidatorIndex peer, const SnapshotOffer& offer) const;

  // The highest height that more than a third of stake has executed.
  protocol::Height get_trusted_height(const protocol::Committee& committee) const;
  // The lowest height that `self` and enough peers for a quorum do not exceed in `field`. Empty if too few report.
  std::optional<protocol::Height> find_quorum_height(const protocol::Committee& committee,
                                                     protocol::ValidatorIndex self, HeightField field) const;
  // The snapshots that more than a third of stake offers, newest first. Without any, the certified or own snapshots
  // that a peer offers.
  std::vector<SnapshotOffer> get_trusted_snapshots(const protocol::Committee& committee) const;
  // The snapshots that this validator took or trusted earlier, whether or not it still has their files.
  void set_own_snapshots(std::vector<SnapshotOffer> snapshots) { own_snapshots_ = std::move(snapshots); }
  bool is_own_snapshot(const SnapshotOffer& offer) const { return std::ranges::count(own_snapshots_, offer) > 0; }
  // The snapshots that more than a third of stake has signed.
  void set_certified_snapshots(std::vector<SnapshotOffer> snapshots) { certified_snapshots_ = std::move(snapshots); }
  bool is_certified_snapshot(const SnapshotOffer& offer) const {
    return std::ranges::count(certified_snapshots_, offer) > 0;
  }

 private:
  struct Report {
    PeerStatus status;
    Instant received_at;
  };
  // Ascending.
  std::vector<std::pair<protocol::Height, protocol::Stake>> sort_heights(const protocol::Committee& committee,
                                                                         HeightField field) const;

  std::map<protocol::ValidatorIndex, Report> reports_;
  std::vector<protocol::ValidatorIndex> peers_;
  LinkMonitor links_;
  std::vector<SnapshotOffer> own_snapshots_;
  std::vector<SnapshotOffer> certified_snapshots_;
};

}  // namespace tuvalo::catch_up
