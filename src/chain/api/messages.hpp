// The binary bodies of the public HTTP API, in the canonical encoding, and the checks that bind them to a certified
// result header. docs/http-api.md lists the endpoints.
#pragma once

#include <map>

#include "protocol/public_result.hpp"
#include "storage/result_store.hpp"

namespace tuvalo::api {

// Every reply carries these: in a JSON body as fields, and always as headers.
struct ChainTip {
  protocol::Height finalized_height;
  uint64_t age_ms = 0;
  bool is_age_estimated = false;  // see BlockAge
};

// A reply to a range request holds at least one item, and ends early after this many items or bytes, or at a gap.
inline constexpr uint64_t max_range_count = 1024;
inline constexpr size_t max_range_bytes = 4 << 20;

// The HTTP status for a height that the node has pruned.
inline constexpr unsigned pruned_status = 410;

// Up to 64 batches of one block: bit i of `mask` names the one at `first_index` + i in execution order.
struct BatchRange {
  protocol::Height height;
  uint32_t first_index = 0;
  uint64_t mask = 0;
};
inline constexpr size_t max_batch_range_count = 128;

// Everything that is published about one height, apart from its order bodies.
struct PublishedResult {
  protocol::BlockPtr block;
  protocol::ResultCertificate certificate;
  protocol::PublicResult public_result;
  std::vector<crypto::StealthOutput> outputs;  // empty if the request declined them
  TUVALO_FIELDS(block, certificate, public_result, outputs)
};

crypto::MerkleTree build_output_tree(std::span<const crypto::StealthOutput> outputs);
// Checks the block, the public result and the outputs against the header. It does not check signatures.
[[nodiscard]] Result<> check_published_result(const PublishedResult& result, const crypto::MerkleTree& output_tree);

// The first `bit_count` bits of a tag. The outputs whose tags start with them form a bucket.
struct TagPrefix {
  static constexpr uint8_t max_bit_count = 40;

  uint8_t bit_count = 0;
  uint64_t bits = 0;  // right-aligned
  TUVALO_FIELDS(bit_count, bits)

  // Requires bit_count <= max_bit_count.
  static TagPrefix from_tag(const crypto::StealthTag& tag, uint8_t bit_count);
  bool is_valid() const { return bit_count <= max_bit_count && bits >> bit_count == 0; }
  // Less if `tag` sorts before the bucket, and equal if it is in it.
  std::strong_ordering compare_tag(const crypto::StealthTag& tag) const {
    return from_tag(tag, bit_count).bits <=> bits;
  }
};

// One height's bucket with its neighbor on each side. Outputs are sorted by tag, so nothing can have been left out.
struct CompleteBucket {
  protocol::Hashed<protocol::ResultHeader> header;
  uint32_t first_index = 0;
  std::vector<crypto::StealthOutput> outputs;
  crypto::MerkleMultiProof proof;
  TUVALO_FIELDS(header, first_index, outputs, proof)
};

// For consecutive heights. Each header names the one before, so the signatures on the last cover all.
struct CompleteBuckets {
  std::vector<CompleteBucket> buckets;
  protocol::SignatureSet last_signatures;
  TUVALO_FIELDS(buckets, last_signatures)
};

CompleteBucket make_complete_bucket(const protocol::Hashed<protocol::ResultHeader>& header,
                                    std::span<const crypto::StealthOutput> outputs, const TagPrefix& prefix);
[[nodiscard]] Result<> check_complete_bucket(const CompleteBucket& bucket, const TagPrefix& prefix);

// The rest is served by observers only.

struct IndexSummary {
  protocol::Height first_height;  // above 1 if the observer started from a checkpoint
  protocol::Epoch first_epoch;    // the first epoch that it holds from the start
  protocol::ResultCertificate tip;
  std::map<protocol::Epoch, uint64_t> output_counts;  // unproven; a client sizes its buckets by them
  TUVALO_FIELDS(first_height, first_epoch, tip, output_counts)
};

inline constexpr size_t max_lookup_bucket_count = 1024;
inline constexpr size_t max_lookup_output_count = 16'384;

struct EpochBucket {
  protocol::Epoch epoch;
  TagPrefix prefix;
  TUVALO_FIELDS(epoch, prefix)
};

struct LookupRequest {
  protocol::Height tip_height;  // the reply covers the heights up to it, and is proven against its header
  std::vector<EpochBucket> buckets;
  TUVALO_FIELDS(tip_height, buckets)
};

struct ProvenHeight {
  protocol::Hashed<protocol::ResultHeader> header;
  crypto::MerklePath history_path;  // under the tip's history_root; unused for the tip itself
  std::vector<storage::OutputWithPath> outputs;
  TUVALO_FIELDS(header, history_path, outputs)
};
// Ascending by height.
using LookupReply = std::vector<ProvenHeight>;

[[nodiscard]] Result<> check_proven_height(const ProvenHeight& proven,
                                           const protocol::Hashed<protocol::ResultHeader>& tip);

}  // namespace tuvalo::api
