#include "ingress/leader_connections.hpp"

namespace tuvalo::ingress {
namespace {

constexpr Duration reconnect_interval = 100ms;
constexpr Duration connect_timeout = 2s;
// A leader with more unread bytes than this is passed over.
constexpr size_t max_queued_bytes = 1 << 20;
constexpr net::ConnectionLimits connection_limits{protocol::max_validator_frame_bytes, size_t{64} << 20};

}  // namespace

void LeaderConnections::connect_to_leaders(Instant now, const LeaderView& view) {
  std::erase_if(peers_, [&](const auto& entry) {
    const Peer& peer = *entry.second;
    const protocol::ValidatorInfo* member = view.committee->find_validator(peer.index);
    if (member == nullptr || member->consensus_key != peer.consensus_key || peer.login_key != view.key.get_public_key())
      return true;
    return !peer.is_logged_in && now - peer.start_time >= (peer.has_failed ? reconnect_interval : connect_timeout);
  });
  for (const LeaderView::Slot& slot : view.slots) {
    if (slot.leader == view.own_index || peers_.contains(slot.leader)) continue;
    const protocol::ValidatorInfo& leader = *view.committee->find_validator(slot.leader);
    const auto address = net::parse_address(leader.addresses.client);
    if (!address) continue;
    const std::weak_ptr weak_peer = peers_[slot.leader] =
        std::make_shared<Peer>(Peer{slot.leader, leader.consensus_key, view.key.get_public_key(), now});
    loop_.get_network().connect({.address = *address,
                                 .check_server = net::make_endorsement_check(issuer_.get_scope(), leader.consensus_key,
                                                                             issuer_.get_check_time_ms()),
                                 .limits = connection_limits,
                                 .timeout = connect_timeout},
                                [this, weak_peer, view](Result<net::ConnectionPtr> connection) {
                                  const auto peer = weak_peer.lock();
                                  if (!peer) return;
                                  if (!connection) return fail(*peer);
                                  peer->connection = std::move(*connection);
                                  start(*peer, view);
                                });
  }
}

void LeaderConnections::start(Peer& peer, const LeaderView& view) {
  // No handler runs once `peer` has released its connection.
  peer.connection->start({.on_frame = [this, &peer](ByteView frame) { on_frame(peer, frame); },
                          .on_close = [this, &peer](const net::CloseCause&) { fail(peer); }});
  const protocol::ChainId& chain_id = view.committee->get_chain_id();
  const auto sign = [&](const auto& statement) {
    return view.key.sign(protocol::compute_signing_hash(chain_id, statement));
  };
  const protocol::AccountId account = crypto::derive_account_id(peer.login_key);
  const protocol::Hello hello{.chain_id = chain_id, .known_epoch = view.committee->get_epoch(), .is_subscribed = false};
  const protocol::LoginRequest login{
      {{account, peer.login_key, sign(protocol::LoginStatement{peer.login_key, account})}},
      peer.login_key,
      sign(protocol::ConnectionStatement{peer.connection->get_channel_binding()})};
  peer.connection->send(encode(protocol::TraderMessage(hello)));
  peer.connection->send(encode(protocol::TraderMessage(login)));
}

void LeaderConnections::on_frame(Peer& peer, ByteView frame) {
  const auto message = decode<protocol::ValidatorMessage>(frame);
  if (!message) return fail(peer);
  peer.is_logged_in = peer.is_logged_in || std::holds_alternative<protocol::LoginReply>(*message);
  on_message_(peer.index, *message);
}

void LeaderConnections::fail(Peer& peer) {
  peer.has_failed = true;
  if (peer.connection) peer.connection->close();
  if (std::exchange(peer.is_logged_in, false)) on_message_(peer.index, protocol::PromiseDeclined{});
}

bool LeaderConnections::is_ready(protocol::ValidatorIndex leader) const {
  const auto found = peers_.find(leader);
  return found != peers_.end() && found->second->is_logged_in &&
         found->second->connection->get_queued_bytes() <= max_queued_bytes;
}

}  // namespace tuvalo::ingress
