// One mutually authenticated connection to each of a set of validators, kept alive and redialled.
//
// Packets cost more than bytes, so a deferrable frame waits for the next urgent frame to the same peer, or for about
// the deferral interval. Frames to one peer stay in order; those sent while it is disconnected are lost.
#pragma once

#include <atomic>
#include <map>
#include <set>

#include "net/coalesced_task.hpp"
#include "net/runtime.hpp"
#include "protocol/committee.hpp"
#include "protocol/limits.hpp"
#include "transport/key_proof.hpp"

namespace tuvalo::transport {

inline constexpr net::ConnectionLimits peer_connection_limits{protocol::max_peer_frame_bytes, size_t{96} << 20};

struct MeshOptions {
  net::Address listen_address;
  net::TlsIdentity identity;
  // Which of a validator's addresses this mesh dials.
  std::string protocol::ValidatorAddresses::* address_field = &protocol::ValidatorAddresses::peer;
  Duration deferral_interval = 10ms;
  // A connection that is silent for this long is replaced, because TCP's own back-off outlasts a healed partition.
  Duration silence_timeout = 1500ms;
  // Called on the mesh's loop when the connection to `peer` is closed or reset, after its last frame.
  std::function<void(protocol::ValidatorIndex peer)> on_connection_lost = [](protocol::ValidatorIndex) {};
  std::vector<crypto::SigningKey> consensus_keys{};
  // For dialling a peer that refuses `identity`, because it has not seen the request for that key.
  std::optional<net::TlsIdentity> previous_identity{};
};

struct PeerPolicy {
  // From a TLS key in force to the one that its operator has asked for. A peer may use either, so the time at which it
  // switches cannot cost the quorum.
  std::map<net::TlsPublicKey, net::TlsPublicKey> requested_tls_keys;
  // Each validator's TLS keys that are no longer in force. It may still use one if it sends a valid KeyProof, so a late
  // switch cannot cost the quorum either.
  std::map<protocol::ValidatorIndex, std::set<net::TlsPublicKey>> retired_tls_keys;
  // Whether private frames go only to a peer with a valid KeyProof.
  bool requires_key_proof = false;

  void add_retired_keys(const protocol::Committee& previous, const protocol::Committee& next);
  std::set<net::TlsPublicKey> get_retired_keys(protocol::ValidatorIndex validator) const;
  // The key in force if no other is requested, or if one of `validators` has that one.
  net::TlsPublicKey get_requested_key(const protocol::ValidatorInfo& validator,
                                      std::span<const protocol::ValidatorInfo> validators) const;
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

  // Takes a connection that a peer has dialled.
  void accept(const net::ConnectionPtr& connection);
  // This validator may be among them.
  void set_peers(const std::vector<protocol::ValidatorInfo>& validators, const PeerPolicy& policy = {});
  // Whether the connection to `recipient` may carry epoch secrets and accounts.
  bool is_authorized(protocol::ValidatorIndex recipient);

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
    net::TlsPublicKey key{};
    net::TlsPublicKey requested_key{};
    std::set<net::TlsPublicKey> retired_keys;
    protocol::PublicKey consensus_key{};
    KeyProof key_proof;                             // of `connection`
    std::optional<protocol::PublicKey> proven_key;  // that `key_proof` was verified with
    Result<net::Address> address;
    net::ConnectionPtr connection;
    net::ConnectionPtr candidate;  // accepted, but its dialler has not yet chosen it
    net::ConnectionPtr unproven;   // under one of `retired_keys`, and ignored until its KeyProof
    Bytes unproven_greeting;
    Instant unproven_dial_time = Instant::min();  // the minimum if `unproven` was accepted
    Backlog backlog;
    Instant dial_time = Instant::min();  // the latest start of a successful attempt
    Duration dial_duration{};            // of that attempt: two round trips
    size_t skipped_dial_count = 0;       // since the last attempt
    Instant packet_time;                 // of the last one sent
    FrameCharge::Total charged_byte_count = std::make_shared<std::atomic<size_t>>();
    bool is_unconfirmed = false;  // no greeting with a common protocol version has arrived yet
    bool is_paused = false;
    bool refuses_identity = false;  // the last connection that was dialled with it closed before a greeting
    // Advanced by ticks rather than read from the clock, so that a pause of this process is not a peer's silence.
    Duration silence{};

    bool accepts_key(const std::optional<net::TlsPublicKey>& other) const {
      return is_member && (other == key || other == requested_key);
    }
  };

  Peer* find_peer(const net::TlsPublicKey& key);
  static bool check_key_proof(Peer& peer);
  void on_retired_key_dialled(Peer& peer, const net::ConnectionPtr& connection);
  void on_unproven_frame(Peer& peer, ByteView frame);
  void dial(Peer& peer);
  void dial_key(Peer& peer, const std::optional<net::TlsPublicKey>& key);
  void start_reading(Peer& peer, const net::ConnectionPtr& connection, bool has_current_identity = true);
  void send_greeting(net::Connection& connection) const;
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
  void maintain(Instant now, Peer& peer);

  net::Loop& loop_;
  const Clock& clock_;
  MeshOptions options_;
  FrameHandler on_frame_;
  // Entries are never erased, because handlers refer to them.
  std::map<protocol::ValidatorIndex, Peer> peers_;
  bool requires_key_proof_ = false;
  std::optional<protocol::ValidatorIndex> retired_identity_index_;  // of this validator, if its key is retired
  net::CoalescedTask flush_check_;
  Instant timer_deadline_ = Instant::max();
  std::atomic<size_t> connected_count_ = 0;
  std::atomic<size_t> open_dial_count_ = 0;
  std::atomic<uint64_t> sent_byte_count_ = 0;
  std::atomic<uint64_t> received_byte_count_ = 0;
};

}  // namespace tuvalo::transport
