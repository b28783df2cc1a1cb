#include "catch_up/peer_table.hpp"

#include <ranges>
#include <set>

namespace tuvalo::catch_up {

using namespace protocol;

constexpr Duration status_lifetime = 2s;

void PeerTable::on_status(ValidatorIndex peer, PeerStatus status, Instant now) {
  if (status.snapshots.size() > max_snapshot_offer_count) return;
  if (reports_.insert_or_assign(peer, Report{std::move(status), now}).second) peers_.push_back(peer);
}

void PeerTable::expire_statuses(Instant now) {
  const auto is_expired = [&](const auto& entry) {
    return now - entry.second.received_at > status_lifetime && !links_.is_frame_slow(entry.first, now);
  };
  if (std::erase_if(reports_, is_expired) > 0) {
    std::erase_if(peers_, [&](ValidatorIndex peer) { return !reports_.contains(peer); });
  }
}

const PeerStatus* PeerTable::find_status(ValidatorIndex peer) const {
  const auto found = reports_.find(peer);
  return found == reports_.end() ? nullptr : &found->second.status;
}

bool PeerTable::has_snapshot(ValidatorIndex peer, const SnapshotOffer& offer) const {
  const PeerStatus* status = find_status(peer);
  return status != nullptr && std::ranges::find(status->snapshots, offer) != status->snapshots.end();
}

std::vector<std::pair<Height, Stake>> PeerTable::sort_heights(const Committee& committee, HeightField field) const {
  std::vector<std::pair<Height, Stake>> heights;
  heights.reserve(reports_.size());
  for (const auto& [peer, report] : reports_) heights.emplace_back(report.status.*field, committee.get_stake(peer));
  std::ranges::sort(heights);
  return heights;
}

Height PeerTable::get_trusted_height(const Committee& committee) const {
  const auto heights = sort_heights(committee, &PeerStatus::executed_height);
  Stake total_stake;
  for (const auto& [height, stake] : std::views::reverse(heights)) {
    total_stake += stake;
    if (committee.is_reached(Threshold::one_honest, total_stake)) return height;
  }
  return Height(0);
}

std::optional<Height> PeerTable::find_quorum_height(const Committee& committee, ValidatorIndex self,
                                                    HeightField field) const {
  Stake total_stake = committee.get_stake(self);
  if (committee.is_reached(Threshold::quorum, total_stake)) return Height(0);
  for (const auto& [height, stake] : sort_heights(committee, field)) {
    total_stake += stake;
    if (committee.is_reached(Threshold::quorum, total_stake)) return height;
  }
  return std::nullopt;
}

std::vector<SnapshotOffer> PeerTable::get_trusted_snapshots(const Committee& committee) const {
  std::map<SnapshotOffer, Stake, std::greater<>> stakes;
  for (const auto& [peer, report] : reports_) {
    const std::set distinct_offers(report.status.snapshots.begin(), report.status.snapshots.end());
    for (const SnapshotOffer& offer : distinct_offers) stakes[offer] += committee.get_stake(peer);
  }
  std::vector<SnapshotOffer> offers;
  for (const auto& [offer, stake] : stakes) {
    if (committee.is_reached(Threshold::one_honest, stake)) offers.push_back(offer);
  }
  if (!offers.empty()) return offers;
  for (const auto& [offer, stake] : stakes) {
    if (is_own_snapshot(offer) || is_certified_snapshot(offer)) offers.push_back(offer);
  }
  return offers;
}

}  // namespace tuvalo::catch_up
