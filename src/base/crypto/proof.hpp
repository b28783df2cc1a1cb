// A stand-in for a zero-knowledge validity proof, with a real verifier's interface, size and CPU cost. It is bound to
// its statement and anyone can check it, but anyone can also make it: safety rests on the signature alone.
//
// Verification performs `iteration_count` dependent 256-bit modular multiplications. That cost is the purpose, so the
// verifier must never take the prover's shortcut, batch or cache.
#pragma once

#include "crypto/hash.hpp"

namespace tuvalo::crypto {

inline constexpr size_t proof_size = 128;
using Proof = FixedBytes<proof_size>;

// Verification time on an idle Zen 5 core: no multiplications, 100 µs and 460 µs.
enum class ProofProfile : uint8_t { none, standard, groth16 };
constexpr ProofProfile get_last_value(ProofProfile) { return ProofProfile::groth16; }

std::string_view get_name(ProofProfile profile);
// Accepts any letter case.
[[nodiscard]] Result<ProofProfile> parse_proof_profile(std::string_view name);
uint32_t get_iteration_count(ProofProfile profile);

// The public inputs of a proof.
struct ProofStatement {
  Hash commitment{};
  std::optional<Hash> ciphertext_digest{};  // In protocol version 1 only.

  TUVALO_FIELDS(commitment, ciphertext_digest)
  bool operator==(const ProofStatement&) const = default;
};

// Thread-safe.
class Prover {
 public:
  // Costs one modular exponentiation.
  explicit Prover(uint32_t iteration_count);

  Proof prove(const ProofStatement& statement) const;

 private:
  FixedBytes<32> multiplier_power_{};
};

[[nodiscard]] bool verify_proof(const ProofStatement& statement, const Proof& proof, uint32_t iteration_count);

}  // namespace tuvalo::crypto
