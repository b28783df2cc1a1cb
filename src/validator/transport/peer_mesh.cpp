#include "transport/peer_mesh.hpp"

#include <spdlog/spdlog.h>

#include <ranges>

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
// The end with the lower consensus key dials at once. The other dials later, in case it alone knows the current
// address.
constexpr Duration second_dialler_delay = 1s;
constexpr Duration dial_timeout = 10s;
// Each such group of unanswered attempts adds a maintenance interval between attempts. Their handshakes would
// otherwise keep a congested network full.
constexpr size_t backoff_dial_count = 16;

// It follows the version greeting in a connection's first frame, unless it has its default value.
struct ProcessGreeting {
  std::optional<ProcessId> process_id;
  bool is_refusal = false;
  std::vector<uint64_t> replaced_nonces;  // refuses the receiver if its ProcessId::start_nonce is among them
  TUVALO_FIELDS(process_id, is_refusal, replaced_nonces)
};

constexpr size_t max_replaced_process_count = 16;

bool is_replaced(const std::optional<ProcessId>& process_id, const std::vector<uint64_t>& replaced_nonces) {
  return process_id && std::ranges::count(replaced_nonces, process_id->start_nonce) > 0;
}

bool is_same_location(const std::optional<ProcessId>& first, const std::optional<ProcessId>& second) {
  return first && second ? first->location == second->location : !first && !second;
}

ProcessGreeting read_process_greeting(ByteView frame) {
  Decoder decoder(frame.subspan(std::min(frame.size(), protocol::make_version_greeting().size())));
  const auto greeting = decoder.read<ProcessGreeting>();
  return decoder.is_valid() ? greeting : ProcessGreeting();
}

}  // namespace

PeerMesh::PeerMesh(net::Loop& loop, const Clock& clock, MeshOptions options, FrameHandler on_frame)
    : loop_(loop),
      clock_(clock),
      options_(std::move(options)),
      on_frame_(std::move(on_frame)),
      flush_check_(loop, [this] { flush_due_peers(); }) {
  loop_.post([this] { maintain_peers(); });
}

void PeerMesh::accept(protocol::ValidatorIndex index, const protocol::PublicKey& key,
                      const net::ConnectionPtr& connection) {
  const auto found = peers_.find(index);
  if (found == peers_.end() || !found->second.is_member || found->second.key != key) return;
  start_reading(found->second, connection);
  found->second.candidate = connection;
}

void PeerMesh::set_peers(const std::vector<protocol::ValidatorInfo>& validators, size_t shard, size_t shard_count) {
  const auto keys = std::views::transform(validators, &protocol::ValidatorInfo::consensus_key);
  validator_keys_ = std::make_shared<const std::set<protocol::PublicKey>>(keys.begin(), keys.end());
  const auto is_own = [this](const protocol::PublicKey& key) { return options_.issuer->has_key(key); };
  const auto own_key = std::ranges::find_if(keys, is_own);
  own_key_ = own_key != keys.end() ? *own_key : options_.issuer->get_newest_key();
  for (auto& [index, peer] : peers_) peer.is_member = false;
  for (const protocol::ValidatorInfo& validator : validators) {
    if (validator.index % shard_count != shard || is_own(validator.consensus_key)) continue;
    const auto [entry, is_new] = peers_.try_emplace(validator.index);
    Peer& peer = entry->second;
    peer.index = validator.index;
    peer.is_member = true;
    set_key(peer, validator.consensus_key);
    peer.address = net::parse_address(validator.addresses.*options_.address_field);
    // Whichever end starts later finds the other listening.
    if (is_new) dial(peer);
  }
  for (auto& [index, peer] : peers_) {
    if (peer.is_member) continue;
    peer.candidate = nullptr;
    if (peer.connection) set_connection(peer, nullptr);
  }
}

// A node that rotates its key proves both, so its connection lasts.
void PeerMesh::set_key(Peer& peer, const protocol::PublicKey& key) {
  if (std::exchange(peer.key, key) == key) return;
  peer.candidate = nullptr;
  if (!peer.connection) return;
  if (!net::verify_endorsement(*peer.connection->get_peer_certificate(), options_.issuer->get_scope(), key, 0))
    set_connection(peer, nullptr);
}

// Attempts overlap, so that a healed link is found before an earlier one times out.
void PeerMesh::dial(Peer& peer) {
  peer.skipped_dial_count = 0;
  if (!peer.address) return;
  dial_address(peer, *peer.address, DialKind::in_force);
  const auto former = former_addresses_.find(peer.index);
  if (former == former_addresses_.end() || former->second.empty() || peer.silence <= second_dialler_delay) return;
  const protocol::ValidatorAddresses& addresses = former->second[peer.former_dial_count++ % former->second.size()];
  const Result<net::Address> address = net::parse_address(addresses.*options_.address_field);
  if (address && *address != *peer.address) dial_address(peer, *address, DialKind::former);
}

void PeerMesh::dial_address(Peer& peer, const net::Address& address, DialKind kind) {
  ++open_dial_count_;
  peer.attempt_time = clock_.get_now();
  const auto findings = std::make_shared<DialFindings>();
  auto on_dialled = [this, &peer, findings, address, kind, key = peer.key,
                     start_time = peer.attempt_time](Result<net::ConnectionPtr> dialled) {
    --open_dial_count_;
    if (!dialled && kind == DialKind::former) return;
    if (findings->is_later_epoch_suspected) options_.on_later_epoch_suspected(peer.index);
    if (!dialled && findings->is_refused) return log_refusal(peer, dialled.error().message);
    if (!dialled) return spdlog::debug("cannot reach validator {}: {}", peer.index, dialled.error().message);
    if (!peer.is_member || peer.key != key) return;
    const Duration duration = clock_.get_now() - start_time;
    // A slow attempt may have waited for a partition or a pause to end. Only one that starts now shows the path.
    if (kind == DialKind::probe || duration <= maintenance_interval) {
      peer.handshake_duration = duration;
    } else if (start_time == peer.attempt_time) {
      dial_address(peer, address, DialKind::probe);
    }
    if (peer.connection) return;
    peer.dial_time = start_time;
    peer.dial_duration = duration;
    start_reading(peer, *dialled);
    set_connection(peer, *dialled);
    peer.connection->send(make_greeting(peer, false));
  };
  loop_.get_network().connect({address, make_server_check(peer, findings), options_.issuer->get_identity(),
                               peer_connection_limits, dial_timeout},
                              std::move(on_dialled));
}

// A member may name another's address. The handshake must then fail, or it would displace that validator's connection.
net::CertificateCheck PeerMesh::make_server_check(const Peer& peer, std::shared_ptr<DialFindings> findings) const {
  return [issuer = options_.issuer, keys = validator_keys_, key = peer.key,
          findings = std::move(findings)](const net::TlsCertificate& certificate) -> Result<> {
    findings->is_refused = true;
    const net::Endorsement endorsement = TUVALO_TRY(net::read_endorsement(certificate));
    const auto is_validator = [&](const protocol::PublicKey& signer) { return keys->contains(signer); };
    const protocol::PublicKey& newest_key = endorsement.signers.front().key;
    const auto signer = std::ranges::find_if(endorsement.signers, is_validator, &net::Endorsement::Signer::key);
    findings->is_later_epoch_suspected = signer == endorsement.signers.end() || issuer->is_behind(endorsement);
    if (signer == endorsement.signers.end() || signer->key != key)
      return make_error("the TLS certificate names consensus key {}, expected {}", to_hex(newest_key), to_hex(key));
    TUVALO_TRY(net::verify_endorsement(certificate, issuer->get_scope(), key, issuer->get_check_time_ms()));
    findings->is_refused = false;
    return {};
  };
}

void PeerMesh::log_refusal(Peer& peer, std::string_view cause) {
  if (!std::exchange(peer.is_refusal_logged, true)) spdlog::warn("ignoring validator {}: {}", peer.index, cause);
}

void PeerMesh::start_reading(Peer& peer, const net::ConnectionPtr& connection) {
  const net::Connection* identity = connection.get();
  connection->start({[this, &peer, identity](ByteView frame) { on_frame(peer, identity, frame); },
                     [this, &peer, identity](const net::CloseCause& cause) {
                       if (peer.candidate.get() == identity) peer.candidate = nullptr;
                       if (peer.refused.get() == identity) peer.refused = nullptr;
                       if (peer.connection.get() != identity) return;
                       spdlog::debug("lost the connection to validator {}: {}", peer.index, cause.message);
                       set_connection(peer, nullptr);
                       if (!peer.candidate) options_.on_connection_lost(peer.index);
                     }});
}

Bytes PeerMesh::make_greeting(const Peer& peer, bool is_refusal) const {
  Bytes frame = protocol::make_version_greeting();
  if (options_.process_id || is_refusal)
    Encoder(frame).write(ProcessGreeting{options_.process_id, is_refusal, peer.replaced_nonces});
  return frame;
}

// The connection to an incompatible peer stays unconfirmed and unread until it times out, which paces the redialling.
void PeerMesh::on_greeting(Peer& peer, ByteView frame) {
  if (const auto compatible = protocol::check_version_greeting(frame); !compatible) {
    log_refusal(peer, compatible.error().message);
    return peer.connection->pause_reading();
  }
  const ProcessGreeting greeting = read_process_greeting(frame);
  if (greeting.is_refusal || is_replaced(options_.process_id, greeting.replaced_nonces)) {
    log_refusal(peer, "it is or was connected to another process with this node's consensus key");
    set_connection(peer, nullptr);
    return options_.on_refused(peer.index);
  }
  if (is_replaced(greeting.process_id, peer.replaced_nonces)) {
    log_refusal(peer, "another process has replaced this one, which must restart");
    // That process closes the connection once it has read this node's greeting.
    peer.refused = peer.connection;
    return set_connection(peer, nullptr);
  }
  if (peer.process_id && !is_same_location(peer.process_id, greeting.process_id)) {
    peer.replaced_nonces.push_back(peer.process_id->start_nonce);
    if (peer.replaced_nonces.size() > max_replaced_process_count)
      peer.replaced_nonces.erase(peer.replaced_nonces.begin());
  }
  peer.process_id = greeting.process_id;
  peer.is_unconfirmed = false;
  peer.is_refusal_logged = false;
  peer.silence = {};
}

void PeerMesh::on_frame(Peer& peer, const net::Connection* connection, ByteView frame) {
  received_byte_count_.fetch_add(frame.size(), std::memory_order_relaxed);
  if (peer.candidate.get() == connection) {
    net::ConnectionPtr candidate = std::move(peer.candidate);
    // When both ends have just dialled, both keep the connection that the lower newest key made. The greeting on the
    // other may arrive after this one's reply.
    const bool has_just_dialled =
        peer.is_unconfirmed || clock_.get_now() < peer.dial_time + peer.dial_duration + second_dialler_delay / 2;
    const protocol::PublicKey peer_key = net::read_endorsement(*candidate->get_peer_certificate())->signers.front().key;
    if (peer.connection && has_just_dialled && options_.issuer->get_newest_key() < peer_key) return;
    if (peer.connection && !peer.is_unconfirmed &&
        !is_same_location(read_process_greeting(frame).process_id, peer.process_id)) {
      log_refusal(peer, "a second process has its consensus key; the first stays connected");
      peer.refused = std::move(candidate);
      return peer.refused->send(make_greeting(peer, true));
    }
    set_connection(peer, std::move(candidate));
    peer.connection->send(make_greeting(peer, false));
  }
  if (peer.connection.get() != connection) return;
  if (peer.is_unconfirmed) return on_greeting(peer, frame);
  peer.silence = {};
  peer.has_new_frame = true;
  if (frame.empty()) return;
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
  peer.is_unconfirmed = true;
  peer.is_paused = false;
  peer.has_new_frame = true;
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

void PeerMesh::track_partial_frame(Peer& peer) const {
  const size_t byte_count = peer.connection->get_partial_frame_bytes();
  const size_t previous_byte_count = std::exchange(peer.partial_frame_bytes, byte_count);
  const bool has_new_frame = std::exchange(peer.has_new_frame, false);
  peer.partial_frame_age = has_new_frame || byte_count == 0 ? 0us : peer.partial_frame_age + maintenance_interval;
  if (has_new_frame || byte_count <= previous_byte_count) return;
  peer.silence = {};
  options_.on_partial_frame(peer.index, peer.partial_frame_age);
}

void PeerMesh::maintain(Instant now, Peer& peer) {
  if (peer.connection && !peer.is_unconfirmed) track_partial_frame(peer);
  if (!peer.is_paused) peer.silence += maintenance_interval;
  // The first frame of a connection takes a round trip, however long that is. So does a full congestion window.
  const Duration timeout = options_.silence_timeout * (peer.is_unconfirmed ? 4 : 1) + peer.handshake_duration;
  if (peer.connection && peer.silence > timeout) set_connection(peer, nullptr);
  if (!peer.connection) {
    const bool is_dialler = own_key_ < peer.key || peer.silence > second_dialler_delay;
    if (is_dialler && ++peer.skipped_dial_count >= open_dial_count_ / backoff_dial_count) dial(peer);
  } else if (now - peer.packet_time >= options_.silence_timeout / keepalives_per_silence_timeout) {
    peer.connection->send(ByteView());
    peer.packet_time = now;
  }
}

}  // namespace tuvalo::transport
