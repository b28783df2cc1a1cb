// One mutually authenticated connection to each of a set of validators, kept alive and redialled. A peer is
// whoever holds the consensus key that the set names for it. While its connection answers, another process with that
// key is refused. A process that another has replaced is refused until it restarts, because it does not know what the
// other has signed.
//
// Packets cost more than bytes, so a deferrable frame waits for the next urgent frame to the same peer, or for about
// the deferral interval. Frames to one peer stay in order; those sent while it is disconnected are lost.
#pragma once

#include <atomic>
#include <map>
#include <set>

#include "net/coalesced_task.hpp"
#include "net/endorsement.hpp"
#include "net/runtime.hpp"
#include "protocol/committee.hpp"
#include "protocol/limits.hpp"

namespace tuvalo::transport {

inline constexpr net::ConnectionLimits peer_connection_limits{protocol::max_peer_frame_bytes, size_t{96} << 20};

struct ProcessId {
  // Differs between any two processes that can run at once. A restart on the same data directory may keep it.
  FixedBytes<16> location{};
  uint64_t start_nonce = 0;  // random at each start
  TUVALO_FIELDS(location, start_nonce)
};

using FormerAddresses = std::map<protocol::ValidatorIndex, std::vector<protocol::ValidatorAddresses>>;

struct MeshOptions {
  net::Address listen_address;
  std::shared_ptr<net::IdentityIssuer> issuer;
  // Which of a validator's addresses this mesh dials.
  std::string protocol::ValidatorAddresses::* address_field = &protocol::ValidatorAddresses::peer;
  Duration deferral_interval = 10ms;
  // A connection on which no byte arrives for this long is replaced, because TCP's own back-off outlasts a healed
  // partition.
  Duration silence_timeout = 1500ms;
  // Called on the mesh's loop when the connection to `peer` is closed or reset, after its last frame.
  std::function<void(protocol::ValidatorIndex peer)> on_connection_lost = [](protocol::ValidatorIndex) {};
  // Called on the mesh's loop when a dialled peer's certificate suggests an epoch that this node does not know: it
  // names another key, or a much later time.
  std::function<void(protocol::ValidatorIndex peer)> on_later_epoch_suspected = [](protocol::ValidatorIndex) {};
  // Peers take all processes of a validator that state none for the same one.
  std::optional<ProcessId> process_id{};
  // Called on the mesh's loop when `peer` refuses this process, because it is or was connected to another of this
  // validator.
  std::function<void(protocol::ValidatorIndex peer)> on_refused = [](protocol::ValidatorIndex) {};
  // Called on the mesh's loop, four times a second, while bytes arrive of a frame that began `frame_age` ago.
  std::function<void(protocol::ValidatorIndex peer, Duration frame_age)> on_partial_frame = [](protocol::ValidatorIndex,
                                                                                               Duration) {};
};

// Counts a received frame against its sender's quota until it is destroyed. It may be destroyed on any thread.
class FrameCharge {
 public:
  using Total = std::shared_ptr<std::atomic<size_t>>;

  FrameCharge(Total total, size_t byte_count) : total_(std::move(total)), byte_count_(byte_count) {
    *total_ += byte_count;
  }
  FrameCharge(FrameCharge&&) noexcept = default;
  ~FrameCharge() {
    if (total_) *total_ -= byte_count_;
  }

 private:
  Total total_;
  size_t byte_count_;
};

// Apart from the constructor and the counters, it must be used on its loop.
class PeerMesh {
 public:
  // The mesh stops reading from a peer while too many of its charges are alive.
  using FrameHandler = std::function<void(protocol::ValidatorIndex sender, ByteView frame, FrameCharge charge)>;

  PeerMesh(net::Loop& loop, const Clock& clock, MeshOptions options, FrameHandler on_frame);

  // Takes a connection that validator `index` has dialled, and on which it has proven `key`.
  void accept(protocol::ValidatorIndex index, const protocol::PublicKey& key, const net::ConnectionPtr& connection);
  // This validator may be among them. The mesh connects to those whose index is `shard` modulo `shard_count`.
  void set_peers(const std::vector<protocol::ValidatorInfo>& validators, size_t shard = 0, size_t shard_count = 1);
  // An address changes on the chain before its node moves, so these are dialled too while a peer does not answer.
  void set_former_addresses(FormerAddresses addresses) { former_addresses_ = std::move(addresses); }

  void send(std::span<const protocol::ValidatorIndex> recipients, const net::SharedFrame& frame, bool is_deferrable);
  void broadcast(const net::SharedFrame& frame, bool is_deferrable);
  void flush();

  size_t get_connected_count() const { return connected_count_; }
  size_t get_open_dial_count() const { return open_dial_count_; }
  uint64_t get_sent_byte_count() const { return sent_byte_count_; }
  uint64_t get_received_byte_count() const { return received_byte_count_; }

 private:
  // The frames that wait for the next packet to one peer.
  struct Backlog {
    std::vector<net::SharedFrame> frames;
    size_t byte_count = 0;
    Instant start_time;
  };

  struct Peer {
    protocol::ValidatorIndex index = 0;
    bool is_member = false;
    protocol::PublicKey key{};  // which `connection` and `candidate` have proven
    Result<net::Address> address;
    net::ConnectionPtr connection;
    net::ConnectionPtr candidate;           // accepted, but its dialler has not yet chosen it
    net::ConnectionPtr refused;             // of another process, and open until that has read the refusal
    std::optional<ProcessId> process_id;    // from the greeting of `connection`
    std::vector<uint64_t> replaced_nonces;  // of the latest processes that one in another location has replaced
    Backlog backlog;
    Instant dial_time = Instant::min();  // the start of the last attempt whose connection was used
    Duration dial_duration{};            // of that attempt
    Instant attempt_time;                // the start of the last attempt
    Duration handshake_duration{};       // two round trips
    size_t partial_frame_bytes = 0;      // of the incomplete frame, at the last tick
    Duration partial_frame_age{};
    bool has_new_frame = false;  // since the last tick
    size_t former_dial_count = 0;
    size_t skipped_dial_count = 0;  // since the last attempt
    Instant packet_time;            // of the last one sent
    FrameCharge::Total charged_byte_count = std::make_shared<std::atomic<size_t>>();
    bool is_unconfirmed = false;  // no greeting with a common protocol version has arrived yet
    bool is_paused = false;
    bool is_refusal_logged = false;  // since the last greeting
    // Advanced by ticks rather than read from the clock, so that a pause of this process is not a peer's silence.
    Duration silence{};
  };

  // The address in force, a former one, or one that has just answered and whose round trip is to be measured.
  enum class DialKind : uint8_t { in_force, former, probe };

  // What the check of a dialled server's certificate has found, on the handshake's thread.
  struct DialFindings {
    std::atomic<bool> is_refused = false;
    std::atomic<bool> is_later_epoch_suspected = false;
  };

  void set_key(Peer& peer, const protocol::PublicKey& key);
  void dial(Peer& peer);
  void dial_address(Peer& peer, const net::Address& address, DialKind kind);
  net::CertificateCheck make_server_check(const Peer& peer, std::shared_ptr<DialFindings> findings) const;
  void log_refusal(Peer& peer, std::string_view cause);
  void start_reading(Peer& peer, const net::ConnectionPtr& connection);
  Bytes make_greeting(const Peer& peer, bool is_refusal) const;
  void on_greeting(Peer& peer, ByteView frame);
  void on_frame(Peer& peer, const net::Connection* connection, ByteView frame);
  void set_connection(Peer& peer, net::ConnectionPtr connection);
  void resume_when_discharged(Peer& peer);
  void send_to(Instant now, Peer& peer, const net::SharedFrame& frame, bool is_deferrable);
  void flush_peer(Instant now, Peer& peer);
  Instant get_flush_time(const Peer& peer) const;
  // Also sets the timer for the next flush.
  void flush_due_peers();
  void maintain_peers();
  void track_partial_frame(Peer& peer) const;
  void maintain(Instant now, Peer& peer);

  net::Loop& loop_;
  const Clock& clock_;
  MeshOptions options_;
  FrameHandler on_frame_;
  FormerAddresses former_addresses_;
  // Entries are never erased, because handlers refer to them.
  std::map<protocol::ValidatorIndex, Peer> peers_;
  std::shared_ptr<const std::set<protocol::PublicKey>> validator_keys_;  // of every shard
  protocol::PublicKey own_key_{};  // by which the peers know this node, even while it holds a newer one
  net::CoalescedTask flush_check_;
  Instant timer_deadline_ = Instant::max();
  std::atomic<size_t> connected_count_ = 0;
  std::atomic<size_t> open_dial_count_ = 0;
  std::atomic<uint64_t> sent_byte_count_ = 0;
  std::atomic<uint64_t> received_byte_count_ = 0;
};

}  // namespace tuvalo::transport
