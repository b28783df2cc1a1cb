#include "audit/certificates.hpp"

#include <openssl/evp.h>
#include <secp256k1_schnorrsig.h>

#include <algorithm>
#include <map>
#include <memory>

namespace tuvalo::audit {
namespace {

bool verify_signature(const Hash& key, const Hash& digest, const Signature& signature) {
  static const secp256k1_context* const context = secp256k1_context_create(SECP256K1_CONTEXT_VERIFY);
  secp256k1_xonly_pubkey parsed;
  return secp256k1_xonly_pubkey_parse(context, &parsed, key.data()) == 1 &&
         secp256k1_schnorrsig_verify(context, signature.data(), digest.data(), digest.size(), &parsed) == 1;
}

}  // namespace

Hash compute_tagged_hash(std::string_view tag, std::string_view data) {
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  thread_local const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  const auto tag_size = static_cast<uint8_t>(tag.size());
  Hash hash;
  if (EVP_DigestInit_ex(context.get(), algorithm, nullptr) != 1 || EVP_DigestUpdate(context.get(), &tag_size, 1) != 1 ||
      EVP_DigestUpdate(context.get(), tag.data(), tag.size()) != 1 ||
      EVP_DigestUpdate(context.get(), data.data(), data.size()) != 1 ||
      EVP_DigestFinal_ex(context.get(), hash.data(), nullptr) != 1) {
    throw std::runtime_error("OpenSSL cannot compute SHA-256");
  }
  return hash;
}

Hash compute_merkle_root(std::vector<Hash> nodes) {
  const uint64_t leaf_count = nodes.size();
  for (size_t width = leaf_count; width > 1; width = (width + 1) / 2) {
    for (size_t index = 0; index < width; index += 2) {
      nodes[index / 2] = index + 1 == width
                             ? nodes[index]
                             : compute_tagged_hash("tuvalo/merkle-node", encode_values(nodes[index], nodes[index + 1]));
    }
  }
  return compute_tagged_hash("tuvalo/merkle-root", encode_values(leaf_count, nodes.empty() ? Hash{} : nodes[0]));
}

std::vector<Hash> list_order_ids(const Batch& batch) {
  std::vector<Hash> ids;
  for (const crypto::MaskedEnvelope& envelope : batch.body.envelopes)
    std::ranges::copy(std::span(envelope).subspan<envelope_commitment_offset, sizeof(Hash)>(),
                      ids.emplace_back().begin());
  for (const crypto::SealedWitness& witness : batch.body.orders.witnesses)
    ids.push_back(std::bit_cast<crypto::Witness>(witness).commitment);
  return ids;
}

bool matches_header(const PublishedResult& result, Height height) {
  const ResultHeader& header = result.certificate.header;
  return header.height.value == height && result.get_height() == height && header.epoch == result.block.epoch &&
         header.time_ms == result.block.time_ms && header.block_hash == recompute_hash(result.block) &&
         header.public_hash == compute_tagged_hash("tuvalo/public-result", encode_values(result.public_result));
}

bool has_certified_outputs(const PublishedResult& result) {
  std::vector<Hash> leaves;
  leaves.reserve(result.outputs.size());
  for (const StealthOutput& output : result.outputs)
    leaves.push_back(compute_tagged_hash("tuvalo/output", encode_values(output)));
  return compute_merkle_root(std::move(leaves)) == result.certificate.header.output_root;
}

bool has_certified_batches(const FullBlock& bodies, const PublishedResult& result,
                           const std::vector<LaneTip>& parent_tips) {
  std::map<uint16_t, Hash> tips;
  for (const LaneTip& tip : parent_tips) tips[tip.lane] = tip.digest;
  std::string verdicts;
  uint64_t order_count = 0;
  for (const auto& [batch, verdict] : bodies.batches) {
    const BatchHeader& header = batch->header;
    order_count += batch->body.get_order_count();
    if (!batch->body.has_entries() && compute_merkle_root(list_order_ids(*batch)) != header.body.witness_hash)
      return false;
    if (std::exchange(tips[header.lane], recompute_hash(header)) != header.previous_digest) return false;
    verdicts += encode_values(verdict);
  }
  const ResultHeader& header = result.certificate.header;
  return order_count == header.order_count && compute_tagged_hash("tuvalo/verdicts", verdicts) == header.verdict_hash &&
         tips.size() == result.block.payload.lane_tips.size() &&
         std::ranges::all_of(result.block.payload.lane_tips,
                             [&](const LaneTip& tip) { return tips[tip.lane] == tip.digest; });
}

ValidatorSets::ValidatorSets(const Genesis& genesis) : chain_id_(recompute_hash(genesis)), sets_(1) {
  for (const protocol::GenesisValidator& validator : genesis.validators) {
    sets_[0].push_back(
        {static_cast<uint16_t>(sets_[0].size()), "", validator.stake, validator.descriptor.consensus_key});
  }
}

bool ValidatorSets::add_epoch(const EpochProof& proof) {
  const ResultHeader& header = proof.certificate.header;
  if (proof.info.epoch.value != sets_.size() || header.epoch + 1 != proof.info.epoch ||
      header.next_epoch_hash != compute_tagged_hash("tuvalo/epoch", encode_values(proof.info)) ||
      !verify_result(proof.certificate, 2)) {
    return false;
  }
  sets_.push_back(proof.info.validators);
  return true;
}

bool ValidatorSets::verify_result(const ResultCertificate& certificate, int third_count) const {
  const ResultHeader& header = certificate.header;
  const std::string statement =
      encode_values(chain_id_, header.epoch, header.height, header.block_hash, recompute_hash(header));
  return verify_signatures(header.epoch.value, compute_tagged_hash("tuvalo/result-vote", statement),
                           certificate.signatures, third_count);
}

bool ValidatorSets::verify_quorum(const QuorumCertificate& certificate) const {
  const protocol::VoteStatement& vote = certificate.statement;
  const std::string statement = encode_values(chain_id_, vote.epoch, vote.round, vote.block_hash);
  return verify_signatures(vote.epoch.value, compute_tagged_hash("tuvalo/vote", statement), certificate.signatures, 2);
}

bool ValidatorSets::verify_signatures(uint32_t epoch, const Hash& digest,
                                      const std::vector<ValidatorSignature>& signatures, int third_count) const {
  if (epoch >= sets_.size()) return false;
  __int128 total_stake = 0;
  for (const ValidatorInfo& validator : sets_[epoch]) total_stake += validator.stake.value;
  __int128 signed_stake = 0;
  int previous_signer = -1;
  for (const auto& [signer, signature] : signatures) {
    const auto member = std::ranges::find(sets_[epoch], signer, &ValidatorInfo::index);
    if (std::exchange(previous_signer, signer) >= signer || member == sets_[epoch].end() ||
        !verify_signature(member->consensus_key, digest, signature)) {
      return false;
    }
    signed_stake += member->stake.value;
  }
  return 3 * signed_stake > third_count * total_stake;
}

}  // namespace tuvalo::audit
