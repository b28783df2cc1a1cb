// What a validator and its operator's verifiers send each other. No message holds order contents.
#pragma once

#include "crypto/envelope.hpp"
#include "net/endorsement.hpp"
#include "protocol/supported_version.hpp"

namespace tuvalo::node {

// Of the endorsements that validators show to verifiers. It is no chain's id, and a verifier serves any chain.
inline constexpr net::EndorsementScope verifier_scope{'v', 'e', 'r', 'i', 'f', 'i', 'e', 'r'};

inline constexpr size_t max_request_item_count = 2048;
inline constexpr size_t max_verifier_frame_bytes =
    64 + max_request_item_count * crypto::VerificationItem::max_encoded_size;

// The verifier's first frame.
struct VerifierGreeting {
  uint32_t thread_count = 0;
  protocol::VersionRange versions{};
  TUVALO_FIELDS(thread_count, versions)
};

struct VerifyRequest {
  uint64_t request_id = 0;
  uint32_t proof_iteration_count = 0;
  std::vector<crypto::VerificationItem> items;
  TUVALO_FIELDS(request_id, proof_iteration_count, items)
};

struct VerifyReply {
  uint64_t request_id = 0;
  Bytes valid_flags;     // one per item
  uint64_t busy_us = 0;  // the time that threads spent on the items, for the validator's capacity estimate
  TUVALO_FIELDS(request_id, valid_flags, busy_us)
};

}  // namespace tuvalo::node
