#include "consensus/failure_detector.hpp"

#include "protocol/limits.hpp"

namespace tuvalo::consensus {
namespace {

constexpr Duration leader_heartbeat_interval = 8ms;
// A validator that votes in every round sends its heartbeats and probes in the packets of its votes.
constexpr Duration shared_heartbeat_interval = 20ms;
constexpr Duration idle_heartbeat_interval = 65ms;
constexpr Duration urgent_heartbeat_interval = 2ms;
constexpr Duration min_probe_interval = 80ms;
constexpr Duration max_probe_interval = 130ms;
// Each covers a heartbeat interval, the transport's deferral and a scheduling delay.
constexpr Duration min_leader_silence_timeout = 34ms;
constexpr Duration max_leader_silence_timeout = 48ms;
constexpr Duration idle_silence_timeout = 150ms;
constexpr Duration non_member_lifetime = 5s;

constexpr Duration distant_round_trip_margin = 40ms;
constexpr Duration max_round_trip = 30s;
constexpr uint64_t max_lag_blocks = 3;
constexpr unsigned max_penalty_exponent = 5;

uint64_t to_microseconds(Instant instant) { return static_cast<uint64_t>(instant.time_since_epoch().count()); }

}  // namespace

Duration FailureDetector::Peer::get_round_trip() const {
  return round_trips.empty() ? Duration() : std::ranges::min(round_trips);
}

FailureDetector::FailureDetector(Instant now)
    : started_at_(now), leader_silence_timeout_(min_leader_silence_timeout, max_leader_silence_timeout) {}

void FailureDetector::set_committee(Instant now, CommitteePtr committee, std::optional<ValidatorIndex> own_index) {
  committee_ = std::move(committee);
  own_index_ = own_index;
  for (const protocol::ValidatorInfo& validator : committee_->get_validators()) {
    peers_.try_emplace(validator.index, Peer{now});
  }
  if (own_index) peers_.erase(*own_index);
}

void FailureDetector::discount_stall(Duration stall) {
  for (auto& [index, peer] : peers_) {
    if (peer.is_silent) continue;
    peer.last_heard_at += stall;
    if (peer.upcoming_since) *peer.upcoming_since += stall;
  }
}

void FailureDetector::on_message(Instant now, ValidatorIndex sender) {
  Peer& peer = peers_[sender];
  if (peer.upcoming_since) {
    const Duration silence = now - std::max(peer.last_heard_at, *peer.upcoming_since);
    leader_silence_timeout_.add_sample(now, silence, quorum_round_trip_);
  }
  peer.last_heard_at = now;
  peer.is_silent = false;
}

void FailureDetector::on_connection_lost(ValidatorIndex peer) {
  if (const auto found = peers_.find(peer); found != peers_.end()) found->second.is_silent = true;
}

void FailureDetector::on_heartbeat(Instant now, ValidatorIndex sender, const Heartbeat& heartbeat,
                                   Height own_finalized_height) {
  if (heartbeat.suspects.size() > protocol::max_validator_count) return;
  Peer& peer = peers_[sender];
  peer.heartbeat = heartbeat;
  const Height height = heartbeat.progress.finalized_height;
  peer.is_lagging = height < own_finalized_height && (own_finalized_height - height).value > max_lag_blocks;
  if (heartbeat.probe) add_round_trip(now, peer, *heartbeat.probe);
}

void FailureDetector::add_round_trip(Instant now, Peer& peer, const RoundTripProbe& probe) {
  peer.probe_clock_offset = Duration(static_cast<int64_t>(probe.sent_us - to_microseconds(now)));
  // An echo from outside this range answers a probe of an earlier process.
  if (!probe.echo_us || *probe.echo_us < to_microseconds(started_at_) || *probe.echo_us > to_microseconds(now)) return;
  if (peer.round_trips.size() == peer.round_trips.capacity()) peer.round_trips.erase(peer.round_trips.begin());
  peer.round_trips.push_back(std::min(Duration(to_microseconds(now) - *probe.echo_us), max_round_trip));
}

// The penalty lasts for about two of the leader's turns, and doubles each time that it fails again.
void FailureDetector::on_leader_failed(Instant now, ValidatorIndex leader, Duration block_interval) {
  const auto found = peers_.find(leader);
  if (found == peers_.end()) return;
  Peer& failed = found->second;
  const size_t turn_rounds = std::max<size_t>(committee_->get_validators().size(), 10);
  failed.penalized_until = now + block_interval * static_cast<int64_t>(turn_rounds * (2U << failed.failure_count));
  failed.failure_count = std::min(failed.failure_count + 1, max_penalty_exponent);

  // If more than a third of stake seems to fail, the cause is the network and not the leaders.
  Stake penalized_stake;
  for (const auto& [index, peer] : peers_) {
    if (peer.penalized_until > now && !peer.is_silent) penalized_stake += committee_->get_stake(index);
  }
  if (!committee_->is_reached(Threshold::one_honest, penalized_stake)) return;
  for (auto& [index, peer] : peers_) {
    peer.penalized_until = now;
    peer.failure_count = 0;
  }
}

void FailureDetector::on_leader_succeeded(ValidatorIndex leader) {
  if (const auto found = peers_.find(leader); found != peers_.end()) found->second.failure_count = 0;
}

void FailureDetector::update_silence(Instant now, Peer& peer, bool is_upcoming_leader) {
  if (!is_upcoming_leader) peer.upcoming_since.reset();
  if (is_upcoming_leader && !peer.upcoming_since) peer.upcoming_since = now;
  Instant deadline = peer.last_heard_at + idle_silence_timeout + quorum_round_trip_;
  if (peer.upcoming_since) {
    deadline = std::min(deadline, std::max(peer.last_heard_at, *peer.upcoming_since) +
                                      leader_silence_timeout_.get_timeout(quorum_round_trip_));
  }
  if (now >= deadline) peer.is_silent = true;
  if (!peer.is_silent) next_silence_deadline_ = std::min(next_silence_deadline_, deadline);
}

void FailureDetector::update(Instant now, std::span<const ValidatorIndex> upcoming_leaders) {
  suspects_.clear();
  next_silence_deadline_ = Instant::max();
  const Height certified_height = get_certified_height();
  for (auto entry = peers_.begin(); entry != peers_.end();) {
    auto& [index, peer] = *entry;
    const bool is_member = committee_->find_validator(index) != nullptr;
    if (!is_member && now - peer.last_heard_at > non_member_lifetime) {
      entry = peers_.erase(entry);
      continue;
    }
    update_silence(now, peer, std::ranges::find(upcoming_leaders, index) != upcoming_leaders.end());
    const bool is_distant = peer.get_round_trip() > 2 * quorum_round_trip_ + distant_round_trip_margin;
    const Height executed_height = std::min(peer.heartbeat.executed_height, certified_height);
    peer.is_catching_up = executed_height + max_execution_lag_blocks < certified_height;
    peer.is_suspected =
        peer.is_silent || peer.is_lagging || peer.is_catching_up || is_distant || now < peer.penalized_until;
    if (peer.is_suspected && is_member) suspects_.push_back(index);
    ++entry;
  }
}

void FailureDetector::update_quorum_round_trip() {
  std::vector<std::pair<Duration, Stake>> samples;
  if (own_index_) samples.emplace_back(Duration(), committee_->get_stake(*own_index_));
  for (const auto& [index, peer] : peers_) {
    const Stake stake = committee_->get_stake(index);
    if (stake != Stake() && !peer.is_silent && !peer.round_trips.empty()) {
      samples.emplace_back(peer.get_round_trip(), stake);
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

void FailureDetector::send_heartbeats(Instant now, Heartbeat heartbeat, bool is_upcoming_leader,
                                      std::vector<Command>& commands) {
  const bool is_urgent =
      suspects_ != sent_heartbeat_.suspects || heartbeat.first_leader_round.value_or(Round(UINT64_MAX)) !=
                                                   sent_heartbeat_.first_leader_round.value_or(Round(UINT64_MAX));
  const bool is_due =
      now - heartbeat_sent_at_ >= (is_urgent ? urgent_heartbeat_interval : idle_heartbeat_interval) ||
      (is_upcoming_leader && now - std::max(heartbeat_sent_at_, broadcast_at_) >= leader_heartbeat_interval);
  if (!is_due) return;
  const bool has_probe = now - probe_sent_at_ >= max_probe_interval;
  send_to_peers(now, std::move(heartbeat), has_probe, !has_probe && !is_urgent, commands);
}

void FailureDetector::on_broadcast(Instant now, Heartbeat heartbeat, std::vector<Command>& commands) {
  broadcast_at_ = now;
  const bool has_probe = now - probe_sent_at_ >= min_probe_interval;
  if (has_probe || now - heartbeat_sent_at_ >= shared_heartbeat_interval) {
    send_to_peers(now, std::move(heartbeat), has_probe, false, commands);
  }
}

void FailureDetector::send_to_peers(Instant now, Heartbeat heartbeat, bool has_probe, bool is_deferrable,
                                    std::vector<Command>& commands) {
  heartbeat.suspects = suspects_;
  sent_heartbeat_ = heartbeat;
  heartbeat_sent_at_ = now;
  if (has_probe) {
    probe_sent_at_ = now;
    update_quorum_round_trip();
  }
  for (const auto& [index, peer] : peers_) {
    if (has_probe) {
      heartbeat.probe = RoundTripProbe{to_microseconds(now)};
      if (peer.probe_clock_offset) {
        heartbeat.probe->echo_us = to_microseconds(now) + static_cast<uint64_t>(peer.probe_clock_offset->count());
      }
    }
    commands.emplace_back(SendMessage{index, heartbeat, is_deferrable});
  }
}

const FailureDetector::Peer* FailureDetector::find_peer(ValidatorIndex index) const {
  const auto found = peers_.find(index);
  return found != peers_.end() ? &found->second : nullptr;
}

bool FailureDetector::is_silent(ValidatorIndex peer) const {
  const Peer* state = find_peer(peer);
  return state != nullptr && state->is_silent;
}

bool FailureDetector::is_suspected(ValidatorIndex peer) const {
  const Peer* state = find_peer(peer);
  return state != nullptr ? state->is_suspected : peer != own_index_;
}

bool FailureDetector::is_suspected_by_quorum(ValidatorIndex validator) const {
  Stake stake;
  if (own_index_ && is_suspected(validator)) stake = committee_->get_stake(*own_index_);
  for (const auto& [index, peer] : peers_) {
    const std::vector<ValidatorIndex>& suspects = peer.heartbeat.suspects;
    if (!peer.is_silent && std::ranges::find(suspects, validator) != suspects.end()) {
      stake += committee_->get_stake(index);
    }
  }
  return committee_->is_reached(Threshold::quorum, stake);
}

bool FailureDetector::can_vote(ValidatorIndex peer) const {
  const Peer* state = find_peer(peer);
  return state == nullptr || !(state->is_silent || state->is_catching_up);
}

bool FailureDetector::is_abstaining(ValidatorIndex peer, Round round) const {
  const Peer* state = find_peer(peer);
  if (state == nullptr) return false;
  const Heartbeat& heartbeat = state->heartbeat;
  if (!heartbeat.first_leader_round) return true;
  return heartbeat.progress.epoch == committee_->get_epoch() && round < *heartbeat.first_leader_round;
}

Duration FailureDetector::get_round_trip(ValidatorIndex peer) const {
  const Peer* state = find_peer(peer);
  return state != nullptr ? state->get_round_trip() : Duration();
}

uint32_t FailureDetector::get_node_value(ValidatorIndex peer) const {
  const Peer* state = find_peer(peer);
  return state != nullptr ? state->heartbeat.node_value : 0;
}

Height FailureDetector::get_certified_height() const {
  std::vector<std::pair<Height, Stake>> claims;
  for (const auto& [index, peer] : peers_) {
    claims.emplace_back(peer.heartbeat.executed_height, committee_->get_stake(index));
  }
  std::ranges::sort(claims, std::greater());
  Stake total;
  for (const auto& [height, stake] : claims) {
    total += stake;
    if (committee_->is_reached(Threshold::one_honest, total)) return height;
  }
  return {};
}

std::optional<ValidatorIndex> FailureDetector::choose_peer(size_t offset, size_t attempt) const {
  // A suspect may be the only holder of a block, so it is asked too, but not at first.
  std::vector<ValidatorIndex> candidates;
  for (const auto& [index, peer] : peers_) {
    if (!peer.is_silent && (!peer.is_suspected || attempt > 0)) candidates.push_back(index);
  }
  if (candidates.empty()) return std::nullopt;
  return candidates[(offset + attempt) % candidates.size()];
}

}  // namespace tuvalo::consensus
