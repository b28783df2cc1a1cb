// Lanes: each validator's chain of signed batches, and verdicts on them.
#pragma once

#include "crypto/envelope.hpp"
#include "crypto/sealed_orders.hpp"
#include "protocol/committee.hpp"

namespace tuvalo::protocol {

// Names one batch and, through the hash chain, all of its predecessors. Sequence 0 with a zero digest is an empty lane.
struct LaneTip {
  ValidatorIndex lane = 0;
  uint64_t sequence = 0;
  Hash digest{};
  TUVALO_FIELDS(lane, sequence, digest)
  bool operator==(const LaneTip&) const = default;
};
// Ascending by lane. Empty lanes are left out.
using LaneTips = std::vector<LaneTip>;

LaneTip get_lane_tip(const LaneTips& tips, ValidatorIndex lane);
void set_lane_tip(LaneTips& tips, const LaneTip& tip);

// What a batch header says about the batch's contents.
struct BodyDigest {
  uint32_t order_count = 0;
  Hash witness_hash{};  // in a batch without entries, the Merkle root over its envelopes' order ids
  Hash content_hash{};
  TUVALO_FIELDS(order_count, witness_hash, content_hash)
  bool operator==(const BodyDigest&) const = default;
};

// The witnesses of one batch, with the hash by which its header names them.
struct Witnesses {
  Witnesses() = default;
  explicit Witnesses(std::vector<crypto::SealedWitness> sealed);
  // `digest` was computed from `sealed`.
  Witnesses(std::vector<crypto::SealedWitness> sealed, const BodyDigest& digest)
      : items(std::move(sealed)), hash(digest.witness_hash) {}

  bool matches_digest(const BodyDigest& digest) const {
    return hash == digest.witness_hash && items.size() == digest.order_count;
  }
  size_t get_byte_count() const { return items.size() * sizeof(crypto::SealedWitness); }
  // A copy that is encoded without the padding of `batch_layout`, and without the commitments, which a validator can
  // compute from the entries.
  Witnesses strip_commitments(crypto::PaddingLayoutPtr batch_layout) const;

  void encode_to(Encoder& encoder) const;
  void decode_from(Decoder& decoder);

  std::vector<crypto::SealedWitness> items;
  std::optional<Hash> hash;         // absent without the commitments
  crypto::PaddingLayoutPtr layout;  // set if `hash` is absent
};
using WitnessesPtr = std::shared_ptr<const Witnesses>;

struct BatchBody {
  // The witnesses are no part of the body's encoding. A body has them from its ingress until its lane signs it, and in
  // an observer that has fetched them.
  crypto::SealedOrders orders;
  std::vector<Bytes> records;  // each an encoded record of protocol/records.hpp; execution skips invalid ones
  std::vector<crypto::MaskedEnvelope> envelopes;  // in protocol version 1, instead of `orders`

  size_t get_order_count() const { return orders.entries.entries.size() + envelopes.size(); }
  // Whether checking the orders takes witnesses.
  bool has_entries() const { return !orders.entries.entries.empty(); }
  // Without the witnesses.
  size_t get_byte_count() const;
  // The same in an UnpaddedBatch.
  size_t get_unpadded_byte_count() const;
  // These two need the witnesses. The first returns what anyone can check of the order at `index`.
  std::pair<crypto::ProofStatement, crypto::Proof> get_public_proof(size_t index) const;
  BodyDigest compute_digest() const;

  // Two impossible envelope counts announce `orders`, with and without bundles. A body without orders is thus the same
  // in every version.
  void encode_to(Encoder& encoder) const;
  void decode_from(Decoder& decoder);
};

// A batch's digest is the hash of its header. The lane's validator signs the header.
struct BatchHeader {
  static constexpr std::string_view tag = "tuvalo/batch";
  Epoch epoch;  // orders under a key of neither this epoch nor the one before are invalid
  ValidatorIndex lane = 0;
  uint64_t sequence = 0;
  Hash previous_digest{};
  BodyDigest body;
  TUVALO_FIELDS(epoch, lane, sequence, previous_digest, body)
};

// Decoding fails unless the body is within the limits and matches the header. It does not check the signature.
struct Batch {
  Hashed<BatchHeader> header;
  Signature signature{};
  BatchBody body;

  LaneTip get_tip() const { return {header.lane, header.sequence, header.hash}; }
  LaneTip get_previous_tip() const { return {header.lane, header.sequence - 1, header.previous_digest}; }
  // Whether a block of the committee's epoch may carry it.
  bool is_includable_in(const Committee& committee) const;
  bool has_valid_signature(const Committee& committee) const;

  void encode_to(Encoder& encoder) const { encoder.write(header, signature, body); }
  void decode_from(Decoder& decoder);
};
using BatchPtr = std::shared_ptr<const Batch>;

// Encodes a batch without the padding of its entries, if its layout is known. That shows the sizes of its bundles, so
// it is only for other validators. It decodes to the same batch.
struct UnpaddedBatch : BatchPtr {
  UnpaddedBatch() = default;
  UnpaddedBatch(BatchPtr batch) : BatchPtr(std::move(batch)) {}  // NOLINT(google-explicit-constructor)

  void encode_to(Encoder& encoder) const;
  void decode_from(Decoder& decoder);
};

// For each order of a batch: whether its entry matches its witness, and that holds a valid proof and, in a bundle's
// first slot, a valid signature. One invalid slot keeps its whole bundle from executing.
struct Verdict {
  std::vector<uint16_t> invalid_indexes;  // ascending
  TUVALO_FIELDS(invalid_indexes)
  bool operator==(const Verdict&) const = default;
};

struct VerifiedBatch {
  BatchPtr batch;
  Verdict verdict;
  TUVALO_FIELDS(batch, verdict)
};

}  // namespace tuvalo::protocol
