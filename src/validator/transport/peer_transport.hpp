// Typed messages between validators. Encoding and decoding, which hash every order, run on the meshes' loops, and each
// direction crosses to or from the core loop once per burst rather than once per message.
//
// Each peer belongs to one of several meshes, each on a loop of its own, so that the bytes of all lanes need not pass
// through one thread.
#pragma once

#include <deque>

#include "catch_up/link_monitor.hpp"
#include "catch_up/messages.hpp"
#include "consensus/messages.hpp"
#include "epochs/key_dealer.hpp"
#include "lanes/messages.hpp"
#include "transport/peer_mesh.hpp"
#include "verification/scheduler.hpp"
#include "verification/witness_messages.hpp"

namespace tuvalo::transport {

// The sender leads this round. No order that reaches it from now on executes in its block.
struct CutoffNotice {
  protocol::Epoch epoch;
  protocol::Round round;
  TUVALO_FIELDS(epoch, round)
};

using PeerMessage = std::variant<consensus::Message, lanes::Message, verification::Message, catch_up::Message,
                                 epochs::Message, verification::WitnessMessage, CutoffNotice>;

// Apart from start() and the counters, it must be used on the core loop.
class PeerTransport {
 public:
  using MessageHandler = std::function<void(protocol::ValidatorIndex sender, PeerMessage message)>;

  // The handlers in `options` are called on the core loop, `on_connection_lost` after the peer's last message.
  PeerTransport(net::Loop& core, const std::vector<net::Loop*>& mesh_loops, const Clock& clock, MeshOptions options,
                MessageHandler on_message);

  [[nodiscard]] Result<> start();
  // If several of `validators` have one key, it names the first.
  void set_peers(const std::vector<protocol::ValidatorInfo>& validators, const FormerAddresses& former_addresses);

  // A request that its sender polls with is dropped while the reply to the same one may be arriving.
  void send(const std::vector<protocol::ValidatorIndex>& recipients, PeerMessage message, bool is_deferrable = false);
  void broadcast(PeerMessage message, bool is_deferrable = false);
  void flush_deferred();

  const catch_up::LinkMonitor& get_links() const { return links_; }
  size_t get_connected_count() const;
  uint64_t get_sent_byte_count() const;
  uint64_t get_received_byte_count() const;

 private:
  struct Outgoing {
    std::optional<std::vector<protocol::ValidatorIndex>> recipients;  // absent for a broadcast
    std::shared_ptr<const PeerMessage> message;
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

  struct Shard {
    net::Loop& loop;
    std::optional<PeerMesh> mesh;
    std::shared_ptr<Outbox> outbox;                // on the core loop
    std::shared_ptr<std::vector<Incoming>> inbox;  // on `loop`
  };

  Shard& get_shard(protocol::ValidatorIndex peer) { return shards_[peer % shards_.size()]; }
  Result<> check_client(const net::TlsCertificate& certificate);
  void on_accept(net::ConnectionPtr connection);
  bool is_redundant_poll(protocol::ValidatorIndex peer, const PeerMessage& message);
  void record_arrival(protocol::ValidatorIndex sender, const PeerMessage& message);
  Outbox& get_outbox(Shard& shard);
  static void transmit(PeerMesh& mesh, const Outbox& outbox);
  void deliver_inbox(Shard& shard);
  void on_frame(protocol::ValidatorIndex sender, ByteView frame, FrameCharge charge);

  net::Loop& core_;
  const Clock& clock_;
  MeshOptions options_;
  MessageHandler on_message_;
  std::deque<Shard> shards_;
  catch_up::LinkMonitor links_;
  // When each encoded poll was sent, while its reply may be arriving.
  std::map<std::pair<protocol::ValidatorIndex, Bytes>, Instant> poll_times_;
  // These three belong to the first shard's loop.
  std::unique_ptr<net::Listener> listener_;
  std::map<protocol::PublicKey, protocol::ValidatorIndex> peer_indexes_;
  protocol::PublicKey accepted_key_{};  // from check_client() to on_accept()
};

}  // namespace tuvalo::transport
