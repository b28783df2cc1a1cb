#include "node/peer_mesh.hpp"

#include <spdlog/spdlog.h>

#include "protocol/limits.hpp"

namespace tuvalo::node {
namespace {

constexpr net::ConnectionLimits limits{protocol::max_peer_frame_bytes, size_t{96} << 20};
constexpr size_t max_charged_bytes = size_t{32} << 20;
// A small frame can cost a signature check, so it is charged like a larger one.
constexpr size_t frame_overhead_bytes = 16 << 10;

// Peers are flushed in groups over the deferral interval, because an urgent frame would wait behind one large burst.
constexpr uint64_t flush_group_count = 10;
constexpr Duration maintenance_interval = 250ms;
// The end with the lower key dials at once. The other dials later, in case it alone knows the current address.
constexpr Duration second_dialler_delay = 1s;

}  // namespace

PeerMesh::PeerMesh(net::Loop& loop, const Clock& clock, MeshOptions options, FrameHandler on_frame)
    : loop_(loop), clock_(clock), options_(std::move(options)), on_frame_(std::move(on_frame)) {}

Result<> PeerMesh::start() {
  net::ListenOptions listen_options{options_.listen_address, options_.identity,
                                    [this](const net::TlsPublicKey& key) { return find_peer(key) != nullptr; }, limits};
  listen_options.max_connection_count = 16 * protocol::max_validator_count;
  listener_ =
      TUVALO_TRY(loop_.get_network().listen(std::move(listen_options), [this](const net::ConnectionPtr& accepted) {
        Peer* peer = find_peer(*accepted->get_peer_key());
        if (peer == nullptr) return;
        start_reading(*peer, accepted);
        peer->candidate = accepted;
      }));
  loop_.post([this] { on_tick(); });
  return {};
}

void PeerMesh::set_peers(const std::vector<protocol::ValidatorInfo>& validators) {
  for (auto& [index, peer] : peers_) peer.is_member = false;
  for (const protocol::ValidatorInfo& validator : validators) {
    if (validator.tls_key == options_.identity.public_key) continue;
    const auto [entry, is_new] = peers_.try_emplace(validator.index);
    Peer& peer = entry->second;
    peer.index = validator.index;
    peer.is_member = true;
    peer.key = validator.tls_key;
    peer.address = net::parse_address(validator.addresses.*options_.address_field);
    // Whichever end starts later finds the other listening.
    if (is_new) dial(peer);
  }
  for (auto& [index, peer] : peers_) {
    if (peer.candidate && (!peer.is_member || peer.candidate->get_peer_key() != peer.key)) peer.candidate = nullptr;
    if (peer.connection && (!peer.is_member || peer.connection->get_peer_key() != peer.key))
      set_connection(peer, nullptr);
  }
}

PeerMesh::Peer* PeerMesh::find_peer(const net::TlsPublicKey& key) {
  for (auto& [index, peer] : peers_) {
    if (peer.is_member && peer.key == key) return &peer;
  }
  return nullptr;
}

// Attempts overlap, so that a healed link is found within one maintenance interval.
void PeerMesh::dial(Peer& peer) {
  if (!peer.address) return;
  loop_.get_network().connect(
      {*peer.address, peer.key, options_.identity, limits}, [this, &peer](Result<net::ConnectionPtr> dialled) {
        if (!dialled) return spdlog::debug("cannot reach validator {}: {}", peer.index, dialled.error().message);
        if (peer.connection || !peer.is_member || (*dialled)->get_peer_key() != peer.key) return;
        start_reading(peer, *dialled);
        set_connection(peer, *dialled);
        peer.connection->send(ByteView());
      });
}

void PeerMesh::start_reading(Peer& peer, const net::ConnectionPtr& connection) {
  const net::Connection* identity = connection.get();
  connection->start({[this, &peer, identity](ByteView frame) { on_frame(peer, identity, frame); },
                     [this, &peer, identity](const net::CloseCause& cause) {
                       if (peer.candidate.get() == identity) peer.candidate = nullptr;
                       if (peer.connection.get() != identity) return;
                       spdlog::debug("lost the connection to validator {}: {}", peer.index, cause.message);
                       set_connection(peer, nullptr);
                       if (!peer.candidate) options_.on_connection_lost(peer.index);
                     }});
}

void PeerMesh::on_frame(Peer& peer, const net::Connection* connection, ByteView frame) {
  if (peer.candidate.get() == connection) {
    net::ConnectionPtr candidate = std::move(peer.candidate);
    // When both ends have just dialled, both keep the connection that the lower key made.
    const bool has_priority = peer.is_unconfirmed && options_.identity.public_key < peer.key;
    if (peer.connection && has_priority) return;
    set_connection(peer, std::move(candidate));
    peer.connection->send(ByteView());
  }
  if (peer.connection.get() != connection) return;
  peer.is_unconfirmed = false;
  peer.silence = {};
  if (frame.empty()) return;
  on_frame_(peer.index, frame, FrameCharge(peer.charged_byte_count, frame.size() + frame_overhead_bytes));
  if (peer.connection && *peer.charged_byte_count > max_charged_bytes) {
    peer.is_paused = true;
    peer.connection->pause_reading();
  }
}

void PeerMesh::set_connection(Peer& peer, net::ConnectionPtr connection) {
  connected_count_ += static_cast<size_t>(connection != nullptr) - static_cast<size_t>(peer.connection != nullptr);
  peer.connection = std::move(connection);
  peer.deferred_frames.clear();
  peer.is_unconfirmed = true;
  peer.is_paused = false;
  peer.silence = {};
}

void PeerMesh::send(protocol::ValidatorIndex recipient, const net::SharedFrame& frame, bool is_deferrable) {
  if (const auto found = peers_.find(recipient); found != peers_.end()) send_to(found->second, frame, is_deferrable);
}

void PeerMesh::broadcast(const net::SharedFrame& frame, bool is_deferrable) {
  for (auto& [index, peer] : peers_) send_to(peer, frame, is_deferrable);
}

void PeerMesh::send_to(Peer& peer, const net::SharedFrame& frame, bool is_deferrable) {
  if (!peer.connection) return;
  peer.deferred_frames.push_back(frame);
  if (!is_deferrable) flush_peer(peer);
}

void PeerMesh::flush() {
  for (auto& [index, peer] : peers_) flush_peer(peer);
}

void PeerMesh::flush_peer(Peer& peer) {
  size_t byte_count = 0;
  for (net::SharedFrame& frame : peer.deferred_frames) {
    byte_count += frame->size();
    peer.connection->send(std::move(frame));
    peer.has_sent = true;
    peer.flush_tick = tick_count_;
  }
  peer.deferred_frames.clear();
  sent_byte_count_.fetch_add(byte_count, std::memory_order_relaxed);
}

void PeerMesh::on_tick() {
  ++tick_count_;
  const Instant now = clock_.get_now();
  const bool is_maintenance_due = now >= next_maintenance_time_;
  if (is_maintenance_due) next_maintenance_time_ = now + maintenance_interval;
  for (auto& [index, peer] : peers_) {
    // A peer that has just had a packet skips its turn.
    const bool has_turn = (index + tick_count_) % flush_group_count == 0;
    if (has_turn && tick_count_ - peer.flush_tick >= flush_group_count / 2) flush_peer(peer);
    if (peer.is_paused && *peer.charged_byte_count < max_charged_bytes / 2) {
      peer.is_paused = false;
      peer.connection->resume_reading();
    }
    if (is_maintenance_due && peer.is_member) maintain(peer);
  }
  loop_.post_after(options_.deferral_interval / flush_group_count, [this] { on_tick(); });
}

void PeerMesh::maintain(Peer& peer) {
  if (!peer.is_paused) peer.silence += maintenance_interval;
  // The first frame of a connection takes a round trip, however long that is.
  const Duration timeout = options_.silence_timeout * (peer.is_unconfirmed ? 4 : 1);
  if (peer.connection && peer.silence > timeout) set_connection(peer, nullptr);
  if (!peer.connection) {
    if (options_.identity.public_key < peer.key || peer.silence > second_dialler_delay) dial(peer);
  } else if (!std::exchange(peer.has_sent, false)) {
    peer.connection->send(ByteView());
  }
}

}  // namespace tuvalo::node
