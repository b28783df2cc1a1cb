// Lanes: each validator's chain of signed batches, the leaders' promises to include them, and verdicts on them.
#pragma once

#include "crypto/envelope.hpp"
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
  Hash order_root{};  // Merkle root over the envelopes' order ids, which a trader's pre-confirmation opens
  Hash content_hash{};
  TUVALO_FIELDS(order_count, order_root, content_hash)
  bool operator==(const BodyDigest&) const = default;
};

struct BatchBody {
  std::vector<crypto::Envelope> envelopes;
  std::vector<Bytes> records;  // each an encoded record of protocol/records.hpp; execution skips invalid ones
  TUVALO_FIELDS(envelopes, records)

  std::vector<OrderId> get_order_ids() const;
  size_t get_byte_count() const;
  BodyDigest compute_digest() const;
};

// A batch's digest is the hash of its header. The lane's validator signs the header.
struct BatchHeader {
  static constexpr std::string_view tag = "tuvalo/batch";
  Epoch epoch;  // envelopes that name a key of neither this epoch nor the one before are invalid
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
  bool is_includable_in(Epoch block_epoch) const;
  bool has_valid_signature(const Committee& committee) const;

  void encode_to(Encoder& encoder) const { encoder.write(header, signature, body); }
  void decode_from(Decoder& decoder);
};
using BatchPtr = std::shared_ptr<const Batch>;

// A leader's pre-confirmation: "my block of this epoch and round, or an ancestor of it, carries these batches". It is
// void only if no such block becomes final, or an ancestor took a rival batch or ended the epoch.
struct Promise {
  static constexpr std::string_view tag = "tuvalo/promise";
  Epoch epoch;
  Round round;
  std::vector<LaneTip> batches;
  TUVALO_FIELDS(epoch, round, batches)
};

// Signed by the leader of the promise's round.
struct SignedPromise {
  Promise promise;
  Signature signature{};
  TUVALO_FIELDS(promise, signature)
};

// For each envelope of a batch: whether it decrypts to its commitment and has a valid proof and signature.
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
