#include "transport/key_proof.hpp"

namespace tuvalo::transport {
namespace {

protocol::Hash compute_digest(const net::ChannelBinding& binding) {
  return crypto::hash_encoded("tuvalo/peer-connection", binding);
}

}  // namespace

Bytes make_key_proof_frame(std::span<const crypto::SigningKey> keys, const net::ChannelBinding& binding) {
  KeyProof proof;
  for (const crypto::SigningKey& key : keys) proof.signatures.push_back(key.sign(compute_digest(binding)));
  return encode(KeyProof::message_index, proof);
}

bool verify_key_proof(const KeyProof& proof, const protocol::PublicKey& key, const net::ChannelBinding& binding) {
  return proof.signatures.size() <= KeyProof::max_signature_count &&
         std::ranges::any_of(proof.signatures, [&](const protocol::Signature& signature) {
           return crypto::verify_signature(key, compute_digest(binding), signature);
         });
}

}  // namespace tuvalo::transport
