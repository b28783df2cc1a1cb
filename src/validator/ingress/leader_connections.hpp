// An ingress's connections to the client ports of upcoming leaders, logged in with its consensus key. Promises for its
// light clients travel there, so they wait neither behind batches nor for another thread.
#pragma once

#include <map>

#include "ingress/leader_view.hpp"
#include "net/endorsement.hpp"
#include "net/runtime.hpp"
#include "protocol/client_messages.hpp"

namespace tuvalo::ingress {

class LeaderConnections {
 public:
  // A lost connection is reported as a PromiseDeclined.
  using MessageHandler =
      std::function<void(protocol::ValidatorIndex leader, const protocol::ValidatorMessage& message)>;

  LeaderConnections(net::Loop& loop, const net::IdentityIssuer& issuer, MessageHandler on_message)
      : loop_(loop), issuer_(issuer), on_message_(std::move(on_message)) {}

  // Connects to the view's leaders, and closes the connections to validators that have left its committee.
  void connect_to_leaders(Instant now, const LeaderView& view);
  bool is_ready(protocol::ValidatorIndex leader) const;
  // Requires is_ready().
  void send(protocol::ValidatorIndex leader, const net::SharedFrame& frame) {
    peers_.at(leader)->connection->send(frame);
  }

 private:
  struct Peer {
    protocol::ValidatorIndex index = 0;
    protocol::PublicKey consensus_key{};
    protocol::PublicKey login_key{};
    Instant start_time;
    net::ConnectionPtr connection;
    bool is_logged_in = false;
    bool has_failed = false;
  };

  void start(Peer& peer, const LeaderView& view);
  void on_frame(Peer& peer, ByteView frame);
  void fail(Peer& peer);

  net::Loop& loop_;
  const net::IdentityIssuer& issuer_;
  MessageHandler on_message_;
  std::map<protocol::ValidatorIndex, std::shared_ptr<Peer>> peers_;
};

}  // namespace tuvalo::ingress
