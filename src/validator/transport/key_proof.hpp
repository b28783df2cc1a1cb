// Shows that the other end of a connection holds a validator's consensus key, and not only its TLS key.
#pragma once

#include "net/network.hpp"
#include "protocol/types.hpp"

namespace tuvalo::transport {

// The frame after the greeting. It has one signature of the channel binding for each of the node's consensus keys.
struct KeyProof {
  // The first byte of its frame.
  static constexpr uint8_t message_index = 6;
  static constexpr size_t max_signature_count = 3;  // a retained key and two configured ones
  // Release 0.4.0 sends no proof, and executes versions up to 2.
  static constexpr protocol::ProtocolVersion required_version = 3;

  std::vector<protocol::Signature> signatures;
  TUVALO_FIELDS(signatures)
};

Bytes make_key_proof_frame(std::span<const crypto::SigningKey> keys, const net::ChannelBinding& binding);
bool verify_key_proof(const KeyProof& proof, const protocol::PublicKey& key, const net::ChannelBinding& binding);

}  // namespace tuvalo::transport
