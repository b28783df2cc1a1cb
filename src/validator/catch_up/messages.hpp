// What validators' ledgers send to each other. Every request is answered by one reply, which may be lost.
#pragma once

#include "protocol/block.hpp"
#include "protocol/limits.hpp"
#include "protocol/trading.hpp"

namespace tuvalo::catch_up {

// A reply carries about this many bytes of batches, snapshot or history.
inline constexpr size_t reply_bytes = 2 << 20;
static_assert(reply_bytes <= protocol::max_peer_frame_bytes / 4);

// The sender's signature on a result.
struct ResultVote {
  protocol::ResultStatement statement;
  protocol::Signature signature{};
  TUVALO_FIELDS(statement, signature)
};

// The sender executed this height and lacks signatures. The answer is a ResultVote or a CertificateReply.
struct CertificateRequest {
  protocol::Height height;
  TUVALO_FIELDS(height)
};
struct CertificateReply {
  protocol::ResultCertificate certificate;
  TUVALO_FIELDS(certificate)
};

struct SnapshotOffer {
  static constexpr std::string_view tag = "tuvalo/snapshot-offer";
  protocol::Height height;
  protocol::Hash manifest_hash{};
  TUVALO_FIELDS(height, manifest_hash)
  auto operator<=>(const SnapshotOffer&) const = default;
};
inline constexpr size_t max_snapshot_offer_count = 4;

struct PeerStatus {
  protocol::Epoch epoch;  // the newest whose committee the sender knows
  protocol::Height finalized_height;
  protocol::Height executed_height;
  protocol::Height stored_height;  // of the newest block that the sender can serve with a certificate
  std::vector<SnapshotOffer> snapshots;
  bool is_reply_expected = false;
  TUVALO_FIELDS(epoch, finalized_height, executed_height, stored_height, snapshots, is_reply_expected)
};

struct EpochProofRequest {
  protocol::Epoch first_epoch;
  TUVALO_FIELDS(first_epoch)
};
struct EpochProofReply {
  std::vector<protocol::EpochProof> proofs;  // of consecutive epochs
  TUVALO_FIELDS(proofs)
};
inline constexpr size_t max_epoch_proof_count = 16;

// Asks for a block that the sender knows to be final only from a descendant's parent hash.
struct AncestorRequest {
  protocol::Height height;
  protocol::Hash block_hash{};
  TUVALO_FIELDS(height, block_hash)
};
struct AncestorReply {
  protocol::BlockPtr block;
  TUVALO_FIELDS(block)
};

// Batches travel in reverse execution order, so that each is authenticated on arrival by the block's lane tips or by
// its successor.
struct BlockRequest {
  protocol::Height height;
  uint32_t received_batch_count = 0;
  TUVALO_FIELDS(height, received_batch_count)
};
struct BlockHead {
  protocol::ResultCertificate certificate;
  protocol::BlockPtr block;
  std::vector<protocol::Verdict> verdicts;  // in execution order
  TUVALO_FIELDS(certificate, block, verdicts)

  // The block with its verdicts, and null for each batch.
  protocol::FullBlock make_full_block() const {
    protocol::FullBlock full_block{block, {}};
    for (const protocol::Verdict& verdict : verdicts) full_block.batches.push_back({nullptr, verdict});
    return full_block;
  }
  bool has_certified_verdicts() const {
    return make_full_block().compute_verdict_hash() == certificate.header.verdict_hash;
  }
};
// With no head and no batches, the block is unavailable at the sender.
struct BlockReply {
  BlockRequest request;
  std::optional<BlockHead> head;  // in the first reply only
  std::vector<protocol::BatchPtr> batches;
  TUVALO_FIELDS(request, head, batches)
};

struct SnapshotManifest {
  static constexpr std::string_view tag = "tuvalo/snapshot";
  static constexpr uint32_t current_version = 1;
  uint32_t version = current_version;
  protocol::Height height;
  protocol::Hash block_hash{};
  uint32_t chunk_bytes = 0;  // of every chunk but the last
  std::vector<protocol::Hash> chunk_hashes;
  TUVALO_FIELDS(version, height, block_hash, chunk_bytes, chunk_hashes)
};
using ManifestPtr = std::shared_ptr<const protocol::Hashed<SnapshotManifest>>;

struct ManifestRequest {
  protocol::Height height;
  TUVALO_FIELDS(height)
};
struct ManifestReply {
  protocol::Height height;
  std::optional<ManifestPtr> manifest;
  TUVALO_FIELDS(height, manifest)
};

struct ChunkRequest {
  protocol::Height height;
  uint32_t index = 0;
  TUVALO_FIELDS(height, index)
};
struct ChunkReply {
  ChunkRequest request;
  Bytes chunk;  // empty if it is unavailable at the sender
  TUVALO_FIELDS(request, chunk)
};

// `results` is what is kept for ever: the block, its certificate, its public result and its outputs.
TUVALO_NAMED_ENUM(HistoryPart, results, updates)

// Asks for one part of up to `height_count` heights, from `last_height` downwards. One height's part can exceed a
// frame, so the reply is a slice of the encoding.
struct HistoryRequest {
  HistoryPart part = HistoryPart::results;
  protocol::Height last_height;
  uint32_t height_count = 0;
  uint32_t offset = 0;
  TUVALO_FIELDS(part, last_height, height_count, offset)
  bool operator==(const HistoryRequest&) const = default;
};
struct HistoryReply {
  HistoryRequest request;
  uint32_t total_bytes = 0;  // zero if `last_height` is unavailable at the sender
  // If `total_bytes` is zero, it is empty or encodes the highest lower Height that the sender holds.
  Bytes slice;
  TUVALO_FIELDS(request, total_bytes, slice)
};
inline constexpr uint32_t max_history_height_count = 512;
inline constexpr uint32_t max_history_bytes = 512 << 20;

// Asks which result is final at `height`, so that the sender can compare it with its own.
struct ForkCheckRequest {
  protocol::Height height;
  TUVALO_FIELDS(height)
};
struct ForkCheckReply {
  protocol::Height height;
  std::optional<protocol::ResultCertificate> certificate;  // empty if the sender does not store that height
  TUVALO_FIELDS(height, certificate)
};

// Signatures of validators that have offered the snapshot.
struct SnapshotVotes {
  SnapshotOffer offer;
  protocol::SignatureSet signatures;
  TUVALO_FIELDS(offer, signatures)
};

using Message =
    std::variant<ResultVote, CertificateRequest, CertificateReply, PeerStatus, EpochProofRequest, EpochProofReply,
                 AncestorRequest, AncestorReply, BlockRequest, BlockReply, ManifestRequest, ManifestReply, ChunkRequest,
                 ChunkReply, HistoryRequest, HistoryReply, ForkCheckRequest, ForkCheckReply, SnapshotVotes>;

template <class... Types>
bool holds_any_of(const Message& message) {
  return (std::holds_alternative<Types>(message) || ...);
}

// A validator that has left the set still signs the last results of its epoch, and may hold the only copy of those
// blocks and of older history. So its statuses and replies count, and it is served what the HTTP API also publishes.
inline bool is_for_members_only(const Message& message) {
  return !holds_any_of<ResultVote, CertificateRequest, PeerStatus, EpochProofRequest, BlockRequest, CertificateReply,
                       EpochProofReply, AncestorReply, BlockReply, ManifestReply, ChunkReply, HistoryReply,
                       ForkCheckRequest, ForkCheckReply>(message);
}

// A status goes to every peer, and often under a backlog, so it shares the live mesh's next packet.
inline bool is_deferrable(const Message& message) { return std::holds_alternative<PeerStatus>(message); }

// Bulk messages use the sync mesh, and must be encoded and decoded off the core runner. The rest use the live mesh.
// A fork check must reach every peer that can vote, so it is not bulk.
inline bool is_bulk(const Message& message) {
  return !holds_any_of<ResultVote, CertificateRequest, PeerStatus, ForkCheckRequest, ForkCheckReply>(message);
}

struct OutgoingMessage {
  protocol::ValidatorIndex peer = 0;
  Message message;
};
using Outbox = std::vector<OutgoingMessage>;

}  // namespace tuvalo::catch_up
