// Typed messages between validators. Encoding and decoding, which hash every order, run on the meshes' loops, and each
// direction crosses to or from the core loop once per burst rather than once per message.
#pragma once

#include "consensus/messages.hpp"
#include "epochs/key_dealer.hpp"
#include "lanes/messages.hpp"
#include "node/peer_mesh.hpp"
#include "sync/messages.hpp"
#include "verification/scheduler.hpp"

namespace tuvalo::node {

using PeerMessage =
    std::variant<consensus::Message, lanes::Message, verification::Message, sync::Message, epochs::Message>;

// Apart from start() and get_mesh(), it must be used on the core loop.
class PeerTransport {
 public:
  using MessageHandler = std::function<void(protocol::ValidatorIndex sender, PeerMessage message)>;

  PeerTransport(net::Loop& core, net::Loop& mesh_loop, const Clock& clock, MeshOptions options,
                MessageHandler on_message);

  [[nodiscard]] Result<> start() { return mesh_.start(); }
  void set_peers(std::vector<protocol::ValidatorInfo> validators);

  void send(std::vector<protocol::ValidatorIndex> recipients, PeerMessage message, bool is_deferrable = false);
  void broadcast(PeerMessage message, bool is_deferrable = false);
  void flush_deferred();

  const PeerMesh& get_mesh() const { return mesh_; }

 private:
  struct Outgoing {
    std::optional<std::vector<protocol::ValidatorIndex>> recipients;  // absent for a broadcast
    PeerMessage message;
    bool is_deferrable = false;
  };
  struct Outbox {
    std::vector<Outgoing> messages;
    bool needs_flush = false;
  };
  struct Incoming {
    protocol::ValidatorIndex sender = 0;
    PeerMessage message;
    FrameCharge charge;
  };

  Outbox& get_outbox();
  void transmit(const Outbox& outbox);
  void deliver_inbox();
  void on_frame(protocol::ValidatorIndex sender, ByteView frame, FrameCharge charge);

  net::Loop& core_;
  net::Loop& mesh_loop_;
  MessageHandler on_message_;
  PeerMesh mesh_;
  std::shared_ptr<Outbox> outbox_;                // on the core loop
  std::shared_ptr<std::vector<Incoming>> inbox_;  // on the mesh's loop
};

}  // namespace tuvalo::node
