#include "health/peer_health.hpp"

#include "protocol/limits.hpp"

namespace tuvalo::health {
namespace {

using protocol::Stake;
using protocol::Threshold;

// Each covers a heartbeat interval, the transport's deferral and a scheduling delay.
constexpr Duration min_watched_silence_timeout = 34ms;
constexpr Duration max_watched_silence_timeout = 48ms;
constexpr Duration overdue_delay = 20ms;
constexpr Duration overdue_window = 30ms;
constexpr Duration idle_silence_timeout = 150ms;
constexpr Duration silence_check_margin = 2ms;
constexpr Duration connectivity_timeout = 1s;
constexpr Duration non_member_lifetime = 5s;

constexpr Duration distant_round_trip_margin = 40ms;
// See journal/decisions/slow-hosts.md for both.
constexpr Duration slow_round_trip_margin = 1ms;
constexpr Duration starved_round_trip_margin = 6ms;
constexpr Duration max_sampled_queue_delay = 100ms;
// About a second of probes.
constexpr int mean_round_trip_sample_count = 10;
constexpr Duration max_round_trip = 30s;
constexpr Duration max_reported_network_delay = 500ms;
constexpr uint64_t max_lag_blocks = 3;

uint64_t to_microseconds(Instant instant) { return static_cast<uint64_t>(instant.time_since_epoch().count()); }

// The highest value that more than a third of stake claims at least, or zero.
template <class Peers, class GetClaim>
auto find_honest_claim(const protocol::Committee& committee, const Peers& peers, const GetClaim& get_claim) {
  using Claim = std::invoke_result_t<GetClaim, PeerHealth>;
  std::vector<std::pair<Claim, Stake>> claims;
  claims.reserve(peers.size());
  for (const auto& [index, peer] : peers) claims.emplace_back(get_claim(peer.health), peer.stake);
  std::ranges::sort(claims, std::greater());
  Stake total;
  for (const auto& [claim, stake] : claims) {
    total += stake;
    if (committee.is_reached(Threshold::one_honest, total)) return claim;
  }
  return Claim();
}

}  // namespace

PeerHealthTable::PeerHealthTable(Instant now)
    : started_at_(now), watched_silence_timeout_(min_watched_silence_timeout, max_watched_silence_timeout) {}

void PeerHealthTable::set_committee(Instant now, protocol::CommitteePtr committee,
                                    std::optional<ValidatorIndex> own_index) {
  committee_ = std::move(committee);
  own_index_ = own_index;
  own_stake_ = own_index ? committee_->get_stake(*own_index) : Stake();
  for (const protocol::ValidatorInfo& validator : committee_->get_validators()) {
    peers_.try_emplace(validator.index, Peer{now});
  }
  if (own_index) peers_.erase(*own_index);
  for (auto& [index, peer] : peers_) peer.stake = committee_->get_stake(index);
}

void PeerHealthTable::discount_stall(Duration stall) {
  for (auto& [index, peer] : peers_) {
    if (peer.health.is_silent) continue;
    peer.last_heard_at += stall;
    if (peer.watched_since) *peer.watched_since += stall;
  }
}

void PeerHealthTable::on_message(Instant now, ValidatorIndex sender) {
  Peer& peer = peers_[sender];
  if (peer.watched_since) {
    const Duration silence = now - std::max(peer.last_heard_at, *peer.watched_since);
    watched_silence_timeout_.add_sample(now, silence, quorum_round_trip_);
  }
  peer.last_heard_at = now;
  peer.overdue_since.reset();
  peer.health.is_silent = false;
}

void PeerHealthTable::on_connection_lost(ValidatorIndex peer) {
  if (const auto found = peers_.find(peer); found != peers_.end()) found->second.health.is_silent = true;
}

void PeerHealthTable::on_report(ValidatorIndex sender, const HealthReport& report, Height finalized_height,
                                Height own_finalized_height) {
  if (report.impaired_peers.size() > protocol::max_validator_count || !std::ranges::is_sorted(report.impaired_peers))
    return;
  PeerHealth& health = peers_[sender].health;
  health.report = report;
  health.is_lagging =
      finalized_height < own_finalized_height && (own_finalized_height - finalized_height).value > max_lag_blocks;
}

std::optional<Duration> PeerHealthTable::on_probe(Instant now, ValidatorIndex sender, const RoundTripProbe& probe) {
  Peer& peer = peers_[sender];
  peer.probe_clock_offset = Duration(static_cast<int64_t>(probe.sent_us - to_microseconds(now)));
  // An echo from outside this range answers a probe of an earlier process.
  if (!probe.echo_us || *probe.echo_us < to_microseconds(started_at_) || *probe.echo_us > to_microseconds(now)) {
    return std::nullopt;
  }
  const Duration round_trip(to_microseconds(now) - *probe.echo_us);
  if (peer.round_trips.size() == peer.round_trips.capacity()) peer.round_trips.erase(peer.round_trips.begin());
  peer.round_trips.push_back(std::min(round_trip, max_round_trip));
  // The cap lets a peer recover from one long stall within a few seconds.
  const Duration sample = std::min(round_trip, quorum_round_trip_ + max_sampled_queue_delay);
  peer.mean_round_trip += (sample - peer.mean_round_trip) / mean_round_trip_sample_count;
  return round_trip;
}

RoundTripProbe PeerHealthTable::make_probe(Instant now, ValidatorIndex peer) const {
  RoundTripProbe probe{to_microseconds(now)};
  if (const std::optional<Duration> offset = peers_.at(peer).probe_clock_offset) {
    probe.echo_us = probe.sent_us + static_cast<uint64_t>(offset->count());
  }
  return probe;
}

void PeerHealthTable::schedule_silence_check(Instant now) {
  silence_check_time_ = std::min(silence_check_time_, now + quorum_round_trip_ + silence_check_margin);
  next_silence_deadline_ = std::min(next_silence_deadline_, silence_check_time_);
}

void PeerHealthTable::update_silence(Instant now, Peer& peer, bool is_watched) {
  if (!is_watched) peer.watched_since.reset();
  if (is_watched && !peer.watched_since) peer.watched_since = now;
  Instant deadline = peer.last_heard_at + idle_silence_timeout + quorum_round_trip_;
  if (peer.watched_since) {
    const Instant quiet_since = std::max(peer.last_heard_at, *peer.watched_since);
    deadline = std::min(deadline, quiet_since + watched_silence_timeout_.get_timeout(quorum_round_trip_));
    const Instant overdue_time = quiet_since + overdue_delay + quorum_round_trip_;
    if (now < overdue_time) {
      next_silence_deadline_ = std::min(next_silence_deadline_, overdue_time);
    } else if (!peer.health.is_silent) {
      peer.overdue_since = overdue_time;
    }
  }
  if (peer.overdue_since && now - *peer.overdue_since < overdue_window) ++overdue_count_;
  if (now >= silence_check_time_)
    deadline = std::min(deadline, peer.last_heard_at + watched_silence_timeout_.get_timeout(quorum_round_trip_));
  if (now >= deadline) peer.health.is_silent = true;
  if (!peer.health.is_silent) next_silence_deadline_ = std::min(next_silence_deadline_, deadline);
}

void PeerHealthTable::update(Instant now, std::span<const ValidatorIndex> watched_peers) {
  own_.report.impaired_peers.clear();
  next_silence_deadline_ = Instant::max();
  overdue_count_ = 0;
  certified_height_ =
      find_honest_claim(*committee_, peers_, [](const PeerHealth& health) { return health.report.executed_height; });
  for (auto entry = peers_.begin(); entry != peers_.end();) {
    auto& [index, peer] = *entry;
    const bool is_member = committee_->find_validator(index) != nullptr;
    if (!is_member && now - peer.last_heard_at > non_member_lifetime) {
      entry = peers_.erase(entry);
      continue;
    }
    update_silence(now, peer, std::ranges::find(watched_peers, index) != watched_peers.end());
    PeerHealth& health = peer.health;
    health.is_distant = peer.get_round_trip() > 2 * quorum_round_trip_ + distant_round_trip_margin;
    const Height executed_height = std::min(health.report.executed_height, certified_height_);
    health.is_catching_up = executed_height + max_execution_lag_blocks < certified_height_;
    if (health.is_impaired() && is_member) own_.report.impaired_peers.push_back(index);
    ++entry;
  }
  if (now >= silence_check_time_) silence_check_time_ = Instant::max();
  next_silence_deadline_ = std::min(next_silence_deadline_, silence_check_time_);
}

void PeerHealthTable::set_own_network_delay(Duration delay) {
  own_.report.network_delay_ms = static_cast<uint16_t>(std::min(delay, max_reported_network_delay) / 1ms);
}

Duration PeerHealthTable::compute_reported_network_delay() const {
  return find_honest_claim(*committee_, peers_, [](const PeerHealth& health) {
    return health.is_silent ? 0ms : health.report.network_delay_ms * 1ms;
  });
}

void PeerHealthTable::update_slow_peers() {
  std::vector<std::pair<Duration, Stake>> means;
  Stake total;
  for (const auto& [index, peer] : peers_) {
    if (peer.health.is_silent || peer.round_trips.empty()) continue;
    means.emplace_back(peer.mean_round_trip, peer.stake);
    total += peer.stake;
  }
  std::ranges::sort(means);
  const auto find_quantile = [&](int64_t numerator, int64_t denominator) {
    Stake quicker;
    for (const auto& [mean, stake] : means) {
      quicker += stake;
      if (quicker.value > total.value / denominator * numerator) return mean;
    }
    return max_round_trip;
  };
  const Duration median = find_quantile(1, 2);
  const Duration upper_tercile = find_quantile(2, 3);
  for (auto& [index, peer] : peers_) {
    PeerHealth& health = peer.health;
    health.is_slow = peer.mean_round_trip > median * 5 / 4 + slow_round_trip_margin;
    // Half the excess keeps a peer starved, because its turns are skipped only while a quorum agrees.
    const Duration max_excess = (upper_tercile / 2 + starved_round_trip_margin) / (health.is_starved ? 2 : 1);
    health.is_starved = peer.mean_round_trip > upper_tercile + max_excess;
  }
}

void PeerHealthTable::update_quorum_round_trip() {
  update_slow_peers();
  std::vector<std::pair<Duration, Stake>> samples;
  if (own_index_) samples.emplace_back(Duration(), own_stake_);
  for (const auto& [index, peer] : peers_) {
    if (peer.stake != Stake() && !peer.health.is_silent && !peer.round_trips.empty()) {
      samples.emplace_back(peer.get_round_trip(), peer.stake);
    }
  }
  std::ranges::sort(samples);
  Stake total;
  for (const auto& [round_trip, stake] : samples) {
    quorum_round_trip_ = round_trip;
    total += stake;
    if (committee_->is_reached(Threshold::quorum, total)) break;
  }
}

const PeerHealth& PeerHealthTable::get_health(ValidatorIndex validator) const {
  static const PeerHealth unknown{.is_silent = true};
  if (const auto found = peers_.find(validator); found != peers_.end()) return found->second.health;
  return validator == own_index_ ? own_ : unknown;
}

std::vector<ValidatorIndex> PeerHealthTable::list_peers() const {
  std::vector<ValidatorIndex> indexes;
  indexes.reserve(peers_.size());
  for (const auto& [index, peer] : peers_) indexes.push_back(index);
  return indexes;
}

bool PeerHealthTable::is_impaired(ValidatorIndex validator) const {
  if (validator != own_index_) return get_health(validator).is_impaired();
  Stake stake;
  for (const auto& [index, peer] : peers_) {
    if (!peer.health.is_silent && peer.health.report.lists_as_impaired(validator)) stake += peer.stake;
  }
  return committee_->is_reached(Threshold::quorum, stake);
}

bool PeerHealthTable::is_behind_quorum() const {
  Stake stake;
  for (const auto& [index, peer] : peers_) {
    if (peer.health.report.executed_height > own_.report.executed_height + max_lag_blocks) stake += peer.stake;
  }
  return committee_ && committee_->is_reached(Threshold::quorum, stake);
}

bool PeerHealthTable::is_down(Instant now, ValidatorIndex peer) const {
  const auto found = peers_.find(peer);
  return found != peers_.end() && now - found->second.last_heard_at >= connectivity_timeout;
}

Stake PeerHealthTable::get_reachable_stake(Instant now) const {
  Stake stake = own_stake_;
  for (const auto& [index, peer] : peers_) {
    if (peer.probe_clock_offset && now - peer.last_heard_at < connectivity_timeout) stake += peer.stake;
  }
  return stake;
}

Connectivity PeerHealthTable::get_connectivity(Instant now) const {
  const Stake stake = get_reachable_stake(now);
  if (committee_->is_reached(Threshold::quorum, stake)) return Connectivity::quorum;
  return stake > own_stake_ && committee_->is_reached(Threshold::one_honest, stake) ? Connectivity::below_quorum
                                                                                    : Connectivity::cut_off;
}

Duration PeerHealthTable::get_round_trip(ValidatorIndex peer) const {
  const auto found = peers_.find(peer);
  return found != peers_.end() ? found->second.get_round_trip() : Duration();
}

}  // namespace tuvalo::health
