// Hashes, Merkle roots and stake-weighted signatures, from docs/cryptography.md and docs/protocol.md.
#pragma once

#include "audit/chain_types.hpp"

namespace tuvalo::audit {

Hash compute_tagged_hash(std::string_view tag, std::string_view data);
Hash compute_merkle_root(std::vector<Hash> nodes);

inline Hash recompute_hash(const Genesis& value) { return compute_tagged_hash("tuvalo/genesis", encode_values(value)); }
inline Hash recompute_hash(const Block& value) { return compute_tagged_hash("tuvalo/block", encode_values(value)); }
inline Hash recompute_hash(const BatchHeader& value) {
  return compute_tagged_hash("tuvalo/batch", encode_values(value));
}
inline Hash recompute_hash(const ResultHeader& value) {
  return compute_tagged_hash("tuvalo/result", encode_values(value));
}

// The offsets in an order of protocol version 1.
inline constexpr size_t envelope_key_offset = 20;
inline constexpr size_t envelope_commitment_offset = 60;

// From the batch's envelopes or witnesses.
std::vector<Hash> list_order_ids(const Batch& batch);

// Whether the block and the public result are those that the certificate's header names, at `height`.
bool matches_header(const PublishedResult& result, Height height);
bool has_certified_outputs(const PublishedResult& result);
// Whether `bodies` holds exactly the batches from `parent_tips` to the tips of the block, and the certified verdicts.
bool has_certified_batches(const FullBlock& bodies, const PublishedResult& result,
                           const std::vector<LaneTip>& parent_tips);

// The validator set of every epoch that a chain of proofs from the genesis has reached.
class ValidatorSets {
 public:
  explicit ValidatorSets(const Genesis& genesis);

  uint32_t get_epoch_count() const { return sets_.size(); }
  // Returns false unless `proof` leads from the last epoch to the next.
  bool add_epoch(const EpochProof& proof);
  // More than `third_count` thirds of stake must have signed.
  bool verify_result(const ResultCertificate& certificate, int third_count) const;
  bool verify_quorum(const QuorumCertificate& certificate) const;

 private:
  bool verify_signatures(uint32_t epoch, const Hash& digest, const std::vector<ValidatorSignature>& signatures,
                         int third_count) const;

  Hash chain_id_;
  std::vector<std::vector<ValidatorInfo>> sets_;
};

}  // namespace tuvalo::audit
