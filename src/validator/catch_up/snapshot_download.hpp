// The download of one trusted snapshot: its manifest, then its chunks, from all peers that offer it. The owner hashes
// and stores chunks off the core runner and reports back.
#pragma once

#include "catch_up/peer_table.hpp"
#include "catch_up/request_scheduler.hpp"

namespace tuvalo::catch_up {

class SnapshotDownload {
 public:
  SnapshotDownload(const SnapshotOffer& offer, const PeerTable& peers) : offer_(offer), peers_(peers) {}

  // Call it after each event and on each tick.
  void request_missing(Instant now, Outbox& outbox);

  // Returns true when it accepts the manifest. The owner then calls on_resumed().
  bool on_manifest(protocol::ValidatorIndex peer, const ManifestReply& reply, Instant now);
  // `stored_indexes` are the chunks that an interrupted download left and that match the manifest.
  void on_resumed(std::span<const uint32_t> stored_indexes);
  // Returns true if the owner must check and store the chunk, and then call on_chunk_checked().
  bool on_chunk(protocol::ValidatorIndex peer, const ChunkReply& reply, Instant now);
  void on_chunk_checked(protocol::ValidatorIndex peer, uint32_t index, bool is_valid, Instant now);

  // Whether more than a third of stake still serves the snapshot, which peers do after they have stopped offering it.
  bool has_honest_source(const protocol::Committee& committee) const;
  const SnapshotOffer& get_offer() const { return offer_; }
  // Null until on_manifest() accepts one.
  const ManifestPtr& get_manifest() const { return manifest_; }
  bool is_complete() const { return !chunks_.empty() && stored_count_ == chunks_.size(); }

 private:
  enum class ChunkState : uint8_t { missing, checking, stored };

  bool is_source(protocol::ValidatorIndex peer) const;

  SnapshotOffer offer_;
  const PeerTable& peers_;
  RequestScheduler scheduler_{{.max_requests_per_peer = 4, .hedge_delay = 500ms}};
  ManifestPtr manifest_;
  std::set<protocol::ValidatorIndex> serving_peers_;  // asked for a chunk, and have denied none since
  std::vector<ChunkState> chunks_;                    // empty until on_resumed()
  size_t checking_count_ = 0;
  size_t stored_count_ = 0;
};

}  // namespace tuvalo::catch_up
