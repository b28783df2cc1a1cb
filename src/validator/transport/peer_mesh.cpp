#include "transport/peer_mesh.hpp"

#include <spdlog/spdlog.h>

#include "protocol/supported_version.hpp"

namespace tuvalo::transport {
namespace {

constexpr size_t max_charged_bytes = size_t{32} << 20;
// A small frame can cost a signature check, so it is charged like a larger one.
constexpr size_t frame_overhead_bytes = 16 << 10;

// An urgent frame would wait behind one large burst, so peers with large backlogs take turns, in groups.
constexpr size_t large_backlog_bytes = 8 << 10;
constexpr int64_t flush_group_count = 10;
constexpr int64_t keepalives_per_silence_timeout = 6;
constexpr Duration discharge_poll_interval = 1ms;
constexpr Duration maintenance_interval = 250ms;
// The end with the lower key dials at once. The other dials later, in case it alone knows the current address.
constexpr Duration second_dialler_delay = 1s;
constexpr Duration dial_timeout = 10s;
// Each such group of unanswered attempts adds a maintenance interval between attempts. Their handshakes would
// otherwise keep a congested network full.
constexpr size_t backoff_dial_count = 16;

}  // namespace

void PeerPolicy::add_retired_keys(const protocol::Committee& previous, const protocol::Committee& next) {
  for (const protocol::ValidatorInfo& validator : previous.get_validators()) {
    const protocol::ValidatorInfo* successor = next.find_validator(validator.index);
    if (successor != nullptr && successor->tls_key == validator.tls_key) continue;
    // A validator that leaves the set may return from jail with another key.
    retired_tls_keys[validator.index].insert(validator.tls_key);
  }
  for (const protocol::ValidatorInfo& validator : next.get_validators()) {
    if (const auto found = retired_tls_keys.find(validator.index); found != retired_tls_keys.end())
      found->second.erase(validator.tls_key);
  }
}

std::set<net::TlsPublicKey> PeerPolicy::get_retired_keys(protocol::ValidatorIndex validator) const {
  const auto found = retired_tls_keys.find(validator);
  return found != retired_tls_keys.end() ? found->second : std::set<net::TlsPublicKey>();
}

net::TlsPublicKey PeerPolicy::get_requested_key(const protocol::ValidatorInfo& validator,
                                                std::span<const protocol::ValidatorInfo> validators) const {
  const auto found = requested_tls_keys.find(validator.tls_key);
  if (found == requested_tls_keys.end() ||
      std::ranges::count(validators, found->second, &protocol::ValidatorInfo::tls_key) > 0) {
    return validator.tls_key;
  }
  return found->second;
}

PeerMesh::PeerMesh(net::Loop& loop, const Clock& clock, MeshOptions options, FrameHandler on_frame)
    : loop_(loop),
      clock_(clock),
      options_(std::move(options)),
      on_frame_(std::move(on_frame)),
      flush_check_(loop, [this] { flush_due_peers(); }) {
  loop_.post([this] { maintain_peers(); });
}

void PeerMesh::accept(const net::ConnectionPtr& connection) {
  if (Peer* peer = find_peer(*connection->get_peer_key())) {
    start_reading(*peer, connection);
    peer->candidate = connection;
    return;
  }
  for (auto& [index, peer] : peers_) {
    if (!peer.is_member || !peer.retired_keys.contains(*connection->get_peer_key())) continue;
    start_reading(peer, connection);
    peer.unproven = connection;
    peer.unproven_greeting.clear();
    peer.unproven_dial_time = Instant::min();
    return;
  }
}

void PeerMesh::set_peers(const std::vector<protocol::ValidatorInfo>& validators, const PeerPolicy& policy) {
  requires_key_proof_ = policy.requires_key_proof;
  retired_identity_index_.reset();
  for (const auto& [index, keys] : policy.retired_tls_keys) {
    if (keys.contains(options_.identity.public_key)) retired_identity_index_ = index;
  }
  for (auto& [index, peer] : peers_) peer.is_member = false;
  for (const protocol::ValidatorInfo& validator : validators) {
    const net::TlsPublicKey requested_key = policy.get_requested_key(validator, validators);
    std::set<net::TlsPublicKey> retired_keys = policy.get_retired_keys(validator.index);
    if (validator.tls_key == options_.identity.public_key || requested_key == options_.identity.public_key) continue;
    if (retired_keys.contains(options_.identity.public_key) &&
        std::ranges::count(options_.consensus_keys, validator.consensus_key, &crypto::SigningKey::get_public_key) > 0)
      continue;
    const auto [entry, is_new] = peers_.try_emplace(validator.index);
    Peer& peer = entry->second;
    peer.index = validator.index;
    peer.is_member = true;
    peer.key = validator.tls_key;
    peer.requested_key = requested_key;
    peer.retired_keys = std::move(retired_keys);
    peer.consensus_key = validator.consensus_key;
    peer.address = net::parse_address(validator.addresses.*options_.address_field);
    // Whichever end starts later finds the other listening.
    if (is_new) dial(peer);
  }
  for (auto& [index, peer] : peers_) {
    if (peer.candidate && !peer.accepts_key(peer.candidate->get_peer_key())) peer.candidate = nullptr;
    if (!peer.is_member) peer.unproven = nullptr;
    if (!peer.connection || peer.accepts_key(peer.connection->get_peer_key())) continue;
    if (!peer.is_member || !peer.retired_keys.contains(*peer.connection->get_peer_key()) || !check_key_proof(peer))
      set_connection(peer, nullptr);
  }
}

bool PeerMesh::is_authorized(protocol::ValidatorIndex recipient) {
  if (!requires_key_proof_) return true;
  const auto found = peers_.find(recipient);
  return found != peers_.end() && found->second.connection && check_key_proof(found->second);
}

bool PeerMesh::check_key_proof(Peer& peer) {
  if (peer.proven_key != peer.consensus_key &&
      verify_key_proof(peer.key_proof, peer.consensus_key, peer.connection->get_channel_binding())) {
    peer.proven_key = peer.consensus_key;
  }
  return peer.proven_key == peer.consensus_key;
}

PeerMesh::Peer* PeerMesh::find_peer(const net::TlsPublicKey& key) {
  for (auto& [index, peer] : peers_) {
    if (peer.accepts_key(key)) return &peer;
  }
  return nullptr;
}

// Attempts overlap, so that a healed link is found before an earlier one times out.
void PeerMesh::dial(Peer& peer) {
  peer.skipped_dial_count = 0;
  if (!peer.address) return;
  // Between two validators with retired keys, neither would accept the other's listener. So the one with the lower
  // index checks the listener's key only after the handshake.
  if (retired_identity_index_ && *retired_identity_index_ < peer.index && !peer.retired_keys.empty())
    return dial_key(peer, std::nullopt);
  dial_key(peer, peer.key);
  if (peer.requested_key != peer.key) dial_key(peer, peer.requested_key);
}

void PeerMesh::dial_key(Peer& peer, const std::optional<net::TlsPublicKey>& key) {
  const bool has_current_identity = !peer.refuses_identity || !options_.previous_identity;
  const net::TlsIdentity& identity = has_current_identity ? options_.identity : *options_.previous_identity;
  ++open_dial_count_;
  loop_.get_network().connect(
      {*peer.address, key, identity, peer_connection_limits, dial_timeout},
      [this, &peer, has_current_identity, start_time = clock_.get_now()](Result<net::ConnectionPtr> dialled) {
        --open_dial_count_;
        if (!dialled) return spdlog::debug("cannot reach validator {}: {}", peer.index, dialled.error().message);
        if (start_time >= peer.dial_time) {
          peer.dial_time = start_time;
          peer.dial_duration = clock_.get_now() - start_time;
        }
        if (peer.connection) return;
        if (!peer.accepts_key((*dialled)->get_peer_key())) return on_retired_key_dialled(peer, *dialled);
        start_reading(peer, *dialled, has_current_identity);
        set_connection(peer, *dialled);
        send_greeting(*peer.connection);
      });
}

void PeerMesh::on_retired_key_dialled(Peer& peer, const net::ConnectionPtr& connection) {
  if (!peer.is_member || !peer.retired_keys.contains(*connection->get_peer_key())) return;
  const Instant now = clock_.get_now();
  if (peer.unproven && now < peer.unproven_dial_time + options_.silence_timeout + peer.dial_duration) return;
  start_reading(peer, connection);
  peer.unproven = connection;
  peer.unproven_greeting.clear();
  peer.unproven_dial_time = now;
  send_greeting(*connection);
}

void PeerMesh::start_reading(Peer& peer, const net::ConnectionPtr& connection, bool has_current_identity) {
  const net::Connection* identity = connection.get();
  connection->start({[this, &peer, identity](ByteView frame) { on_frame(peer, identity, frame); },
                     [this, &peer, identity, has_current_identity](const net::CloseCause& cause) {
                       if (peer.candidate.get() == identity) peer.candidate = nullptr;
                       if (peer.connection.get() != identity) return;
                       spdlog::debug("lost the connection to validator {}: {}", peer.index, cause.message);
                       peer.refuses_identity = peer.is_unconfirmed && has_current_identity;
                       set_connection(peer, nullptr);
                       if (!peer.candidate) options_.on_connection_lost(peer.index);
                     }});
}

void PeerMesh::send_greeting(net::Connection& connection) const {
  connection.send(protocol::make_version_greeting());
  if (options_.consensus_keys.empty()) return;
  connection.send(make_key_proof_frame(options_.consensus_keys, connection.get_channel_binding()));
}

// The connection to an incompatible peer stays unconfirmed and unread until it times out, which paces the redialling.
void PeerMesh::on_greeting(Peer& peer, ByteView frame) {
  if (const auto compatible = protocol::check_version_greeting(frame); !compatible) {
    spdlog::warn("ignoring validator {}: {}", peer.index, compatible.error().message);
    return peer.connection->pause_reading();
  }
  peer.is_unconfirmed = false;
  peer.silence = {};
}

// A thief of the retired key must not even displace the peer's connection.
void PeerMesh::on_unproven_frame(Peer& peer, ByteView frame) {
  if (peer.unproven_greeting.empty()) return peer.unproven_greeting.assign(frame.begin(), frame.end());
  const net::ConnectionPtr connection = std::exchange(peer.unproven, nullptr);
  const Bytes greeting = std::exchange(peer.unproven_greeting, {});
  if (frame.empty() || frame.front() != KeyProof::message_index) return;
  const auto proof = decode<KeyProof>(frame.subspan(1));
  if (!proof || !verify_key_proof(*proof, peer.consensus_key, connection->get_channel_binding())) return;
  set_connection(peer, connection);
  peer.key_proof = *proof;
  if (peer.unproven_dial_time == Instant::min()) send_greeting(*peer.connection);
  on_greeting(peer, greeting);
}

void PeerMesh::on_frame(Peer& peer, const net::Connection* connection, ByteView frame) {
  if (peer.unproven.get() == connection) return on_unproven_frame(peer, frame);
  received_byte_count_.fetch_add(frame.size(), std::memory_order_relaxed);
  if (peer.candidate.get() == connection) {
    net::ConnectionPtr candidate = std::move(peer.candidate);
    // When both ends have just dialled, both keep the connection that the lower key made.
    const bool has_priority = peer.is_unconfirmed && options_.identity.public_key < *candidate->get_peer_key();
    if (peer.connection && has_priority) return;
    set_connection(peer, std::move(candidate));
    send_greeting(*peer.connection);
  }
  if (peer.connection.get() != connection) return;
  if (peer.is_unconfirmed) return on_greeting(peer, frame);
  peer.silence = {};
  if (frame.empty()) return;
  if (frame.front() == KeyProof::message_index && peer.key_proof.signatures.empty()) {
    peer.key_proof = decode<KeyProof>(frame.subspan(1)).value_or(KeyProof());
  }
  on_frame_(peer.index, frame, FrameCharge(peer.charged_byte_count, frame.size() + frame_overhead_bytes));
  if (peer.connection && *peer.charged_byte_count > max_charged_bytes) {
    peer.is_paused = true;
    peer.connection->pause_reading();
    resume_when_discharged(peer);
  }
}

void PeerMesh::resume_when_discharged(Peer& peer) {
  loop_.post_after(discharge_poll_interval, [this, &peer] {
    if (!peer.is_paused) return;
    if (*peer.charged_byte_count >= max_charged_bytes / 2) return resume_when_discharged(peer);
    peer.is_paused = false;
    peer.connection->resume_reading();
  });
}

void PeerMesh::set_connection(Peer& peer, net::ConnectionPtr connection) {
  connected_count_ += static_cast<size_t>(connection != nullptr) - static_cast<size_t>(peer.connection != nullptr);
  peer.connection = std::move(connection);
  peer.backlog = {};
  peer.key_proof = {};
  peer.proven_key.reset();
  peer.is_unconfirmed = true;
  peer.is_paused = false;
  peer.silence = {};
}

void PeerMesh::send(std::span<const protocol::ValidatorIndex> recipients, const net::SharedFrame& frame,
                    bool is_deferrable) {
  const Instant now = clock_.get_now();
  for (const protocol::ValidatorIndex recipient : recipients) {
    if (const auto found = peers_.find(recipient); found != peers_.end())
      send_to(now, found->second, frame, is_deferrable);
  }
  if (is_deferrable) flush_check_.request();
}

void PeerMesh::broadcast(const net::SharedFrame& frame, bool is_deferrable) {
  const Instant now = clock_.get_now();
  for (auto& [index, peer] : peers_) send_to(now, peer, frame, is_deferrable);
  if (is_deferrable) flush_check_.request();
}

void PeerMesh::send_to(Instant now, Peer& peer, const net::SharedFrame& frame, bool is_deferrable) {
  if (!peer.connection) return;
  Backlog& backlog = peer.backlog;
  if (backlog.frames.empty()) backlog.start_time = now;
  backlog.frames.push_back(frame);
  backlog.byte_count += frame->size();
  if (!is_deferrable) flush_peer(now, peer);
}

void PeerMesh::flush() {
  const Instant now = clock_.get_now();
  for (auto& [index, peer] : peers_) flush_peer(now, peer);
}

void PeerMesh::flush_peer(Instant now, Peer& peer) {
  Backlog& backlog = peer.backlog;
  if (backlog.frames.empty()) return;
  for (net::SharedFrame& frame : backlog.frames) peer.connection->send(std::move(frame));
  backlog.frames.clear();
  sent_byte_count_.fetch_add(std::exchange(backlog.byte_count, 0), std::memory_order_relaxed);
  peer.packet_time = now;
}

Instant PeerMesh::get_flush_time(const Peer& peer) const {
  const Backlog& backlog = peer.backlog;
  const Duration interval = options_.deferral_interval;
  if (backlog.frames.empty()) return Instant::max();
  if (backlog.byte_count < large_backlog_bytes || interval == 0us) return backlog.start_time + interval;
  // A peer that has just had a packet skips its turn.
  const Instant earliest_time = std::max(backlog.start_time, peer.packet_time + interval / 2);
  const Duration phase = interval * (peer.index % flush_group_count) / flush_group_count;
  return earliest_time + interval - (earliest_time.time_since_epoch() + phase) % interval;
}

void PeerMesh::flush_due_peers() {
  const Instant now = clock_.get_now();
  Instant next_time = Instant::max();
  for (auto& [index, peer] : peers_) {
    const Instant time = get_flush_time(peer);
    if (time <= now) {
      flush_peer(now, peer);
    } else {
      next_time = std::min(next_time, time);
    }
  }
  if (next_time >= timer_deadline_) return;
  timer_deadline_ = next_time;
  loop_.post_after(next_time - now, [this, next_time] {
    if (next_time != timer_deadline_) return;
    timer_deadline_ = Instant::max();
    flush_due_peers();
  });
}

void PeerMesh::maintain_peers() {
  const Instant now = clock_.get_now();
  for (auto& [index, peer] : peers_) {
    if (peer.is_member) maintain(now, peer);
  }
  loop_.post_after(maintenance_interval, [this] { maintain_peers(); });
}

void PeerMesh::maintain(Instant now, Peer& peer) {
  if (!peer.is_paused) peer.silence += maintenance_interval;
  // The first frame of a connection takes a round trip, however long that is. So does a full congestion window.
  const Duration timeout = options_.silence_timeout * (peer.is_unconfirmed ? 4 : 1) + peer.dial_duration;
  if (peer.connection && peer.silence > timeout) set_connection(peer, nullptr);
  if (!peer.connection) {
    const bool is_dialler = options_.identity.public_key < peer.key || peer.silence > second_dialler_delay;
    if (is_dialler && ++peer.skipped_dial_count >= open_dial_count_ / backoff_dial_count) dial(peer);
  } else if (now - peer.packet_time >= options_.silence_timeout / keepalives_per_silence_timeout) {
    peer.connection->send(ByteView());
    peer.packet_time = now;
  }
}

}  // namespace tuvalo::transport
