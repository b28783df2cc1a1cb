#include "transport/peer_transport.hpp"

#include <spdlog/spdlog.h>

namespace tuvalo::transport {
namespace {

// Their senders repeat these every few milliseconds until one is answered.
bool is_poll(const PeerMessage& message) {
  const auto* inner = std::get_if<consensus::Message>(&message);
  return std::get_if<consensus::StatusRequest>(inner) != nullptr ||
         std::get_if<consensus::BlockRequest>(inner) != nullptr ||
         std::get_if<catch_up::ForkCheckRequest>(std::get_if<catch_up::Message>(&message)) != nullptr;
}

}  // namespace

PeerTransport::PeerTransport(net::Loop& core, const std::vector<net::Loop*>& mesh_loops, const Clock& clock,
                             MeshOptions options, MessageHandler on_message)
    : core_(core), clock_(clock), options_(std::move(options)), on_message_(std::move(on_message)) {
  MeshOptions mesh_options = options_;
  mesh_options.on_connection_lost = [this](protocol::ValidatorIndex peer) {
    deliver_inbox(get_shard(peer));
    core_.post([this, peer] { options_.on_connection_lost(peer); });
  };
  mesh_options.on_later_epoch_suspected = [this](protocol::ValidatorIndex peer) {
    core_.post([this, peer] { options_.on_later_epoch_suspected(peer); });
  };
  mesh_options.on_refused = [this](protocol::ValidatorIndex peer) {
    core_.post([this, peer] { options_.on_refused(peer); });
  };
  mesh_options.on_partial_frame = [this](protocol::ValidatorIndex peer, Duration frame_age) {
    core_.post([this, peer, frame_age] {
      links_.on_partial_frame(clock_.get_now(), peer, frame_age);
      options_.on_partial_frame(peer, frame_age);
    });
  };
  for (net::Loop* loop : mesh_loops) {
    shards_.emplace_back(*loop).mesh.emplace(*loop, clock, mesh_options,
                                             std::bind_front(&PeerTransport::on_frame, this));
  }
}

Result<> PeerTransport::start() {
  net::ListenOptions listen_options{options_.listen_address, [this] { return options_.issuer->get_identity(); },
                                    std::bind_front(&PeerTransport::check_client, this), peer_connection_limits};
  listen_options.max_connection_count = 16 * protocol::max_validator_count;
  listener_ = TUVALO_TRY(shards_.front().loop.get_network().listen(std::move(listen_options),
                                                                   std::bind_front(&PeerTransport::on_accept, this)));
  return {};
}

Result<> PeerTransport::check_client(const net::TlsCertificate& certificate) {
  const net::IdentityIssuer& issuer = *options_.issuer;
  const auto is_peer = [this](const protocol::PublicKey& key) { return peer_indexes_.contains(key); };
  accepted_key_ =
      TUVALO_TRY(net::authenticate_signer(certificate, issuer.get_scope(), issuer.get_check_time_ms(), is_peer));
  return {};
}

void PeerTransport::on_accept(net::ConnectionPtr connection) {
  const protocol::ValidatorIndex index = peer_indexes_.at(accepted_key_);
  Shard& shard = get_shard(index);
  shard.loop.get_network().adopt(std::move(connection),
                                 std::bind_front(&PeerMesh::accept, &*shard.mesh, index, accepted_key_));
}

void PeerTransport::set_peers(const std::vector<protocol::ValidatorInfo>& validators,
                              const FormerAddresses& former_addresses) {
  for (size_t index = 0; index < shards_.size(); ++index) {
    shards_[index].loop.post([this, index, validators, former_addresses] {
      shards_[index].mesh->set_former_addresses(former_addresses);
      shards_[index].mesh->set_peers(validators, index, shards_.size());
    });
  }
  shards_.front().loop.post([this, validators] {
    peer_indexes_.clear();
    for (const protocol::ValidatorInfo& validator : validators)
      peer_indexes_.emplace(validator.consensus_key, validator.index);
  });
}

bool PeerTransport::is_redundant_poll(protocol::ValidatorIndex peer, const PeerMessage& message) {
  const Instant now = clock_.get_now();
  if (!is_poll(message) || !links_.may_be_arriving(peer, now, now)) return false;
  std::erase_if(poll_times_,
                [&](const auto& entry) { return !links_.may_be_arriving(entry.first.first, entry.second, now); });
  return !poll_times_.try_emplace({peer, encode(message)}, now).second;
}

void PeerTransport::record_arrival(protocol::ValidatorIndex sender, const PeerMessage& message) {
  const Instant now = clock_.get_now();
  links_.on_frame(now, sender);
  const auto* inner = std::get_if<consensus::Message>(&message);
  if (inner == nullptr) return;
  // The first heartbeat with an echo may already be queued behind replies.
  if (!links_.has_echo(sender)) links_.on_echo(sender, now);
  const auto* heartbeat = std::get_if<consensus::Heartbeat>(inner);
  if (heartbeat == nullptr || !heartbeat->probe) return;
  // A peer that has no valid echo has just started or connected.
  const uint64_t echo_us = heartbeat->probe->round_trip.echo_us.value_or(UINT64_MAX);
  links_.on_echo(sender, Instant(Duration(std::min<uint64_t>(echo_us, now.time_since_epoch().count()))));
}

void PeerTransport::send(const std::vector<protocol::ValidatorIndex>& recipients, PeerMessage message,
                         bool is_deferrable) {
  if (recipients.size() == 1 && is_redundant_poll(recipients.front(), message)) return;
  const auto shared = std::make_shared<const PeerMessage>(std::move(message));
  for (Shard& shard : shards_) {
    std::vector<protocol::ValidatorIndex> members = recipients;
    std::erase_if(members, [&](protocol::ValidatorIndex member) { return &get_shard(member) != &shard; });
    if (!members.empty()) get_outbox(shard).messages.push_back({std::move(members), shared, is_deferrable});
  }
}

void PeerTransport::broadcast(PeerMessage message, bool is_deferrable) {
  const auto shared = std::make_shared<const PeerMessage>(std::move(message));
  for (Shard& shard : shards_) get_outbox(shard).messages.push_back({std::nullopt, shared, is_deferrable});
}

void PeerTransport::flush_deferred() {
  for (Shard& shard : shards_) get_outbox(shard).needs_flush = true;
}

size_t PeerTransport::get_connected_count() const {
  size_t count = 0;
  for (const Shard& shard : shards_) count += shard.mesh->get_connected_count();
  return count;
}

uint64_t PeerTransport::get_sent_byte_count() const {
  uint64_t byte_count = 0;
  for (const Shard& shard : shards_) byte_count += shard.mesh->get_sent_byte_count();
  return byte_count;
}

uint64_t PeerTransport::get_received_byte_count() const {
  uint64_t byte_count = 0;
  for (const Shard& shard : shards_) byte_count += shard.mesh->get_received_byte_count();
  return byte_count;
}

PeerTransport::Outbox& PeerTransport::get_outbox(Shard& shard) {
  if (!shard.outbox) {
    shard.outbox = std::make_shared<Outbox>();
    core_.defer(
        [&shard] { shard.loop.post([&shard, outbox = std::move(shard.outbox)] { transmit(*shard.mesh, *outbox); }); });
  }
  return *shard.outbox;
}

void PeerTransport::transmit(PeerMesh& mesh, const Outbox& outbox) {
  for (const auto& [recipients, message, is_deferrable] : outbox.messages) {
    const auto frame = std::make_shared<const Bytes>(encode(*message));
    if (recipients) {
      mesh.send(*recipients, frame, is_deferrable);
    } else {
      mesh.broadcast(frame, is_deferrable);
    }
  }
  if (outbox.needs_flush) mesh.flush();
}

void PeerTransport::deliver_inbox(Shard& shard) {
  if (!shard.inbox) return;
  core_.post([this, inbox = std::move(shard.inbox)] {
    for (Incoming& incoming : *inbox) {
      record_arrival(incoming.sender, incoming.message);
      on_message_(incoming.sender, std::move(incoming.message));
    }
  });
}

void PeerTransport::on_frame(protocol::ValidatorIndex sender, ByteView frame, FrameCharge charge) {
  auto message = decode<PeerMessage>(frame);
  if (!message) return spdlog::debug("ignored a message of validator {}: {}", sender, message.error().message);
  Shard& shard = get_shard(sender);
  if (!shard.inbox) {
    shard.inbox = std::make_shared<std::vector<Incoming>>();
    shard.loop.post([this, &shard] { deliver_inbox(shard); });
  }
  shard.inbox->push_back({sender, std::move(*message), std::move(charge)});
}

}  // namespace tuvalo::transport
