// Internal to this library: secp256k1 operations on many inputs at once. All backends return the same values for the
// same inputs, and take a time that depends on no secret. Every function is thread-safe.
#pragma once

#include "crypto/curve.hpp"

namespace tuvalo::crypto {

// Each function returns one value per input, in order.
class CurveBackend {
 public:
  virtual ~CurveBackend() = default;

  // With fewer inputs, get_library_backend() is faster.
  virtual size_t get_min_input_count() const { return 0; }
  // As parse_point() and compute_shared_point(). `secret` must be a valid secret key.
  virtual std::vector<std::optional<secp256k1_pubkey>> parse_points(std::span<const PublicKey> keys) const = 0;
  virtual std::vector<std::optional<SecretKey>> compute_shared_points(const SecretKey& secret,
                                                                      std::span<const PublicKey> keys) const = 0;
  // scalars[i] * G. Each scalar must be a valid secret key.
  virtual std::vector<secp256k1_pubkey> compute_generator_multiples(std::span<const SecretKey> scalars) const = 0;
  // The x coordinates of points[i] + scalars[i] * G. Each scalar must be a valid secret key, and no sum infinity.
  virtual std::vector<PublicKey> add_generator_multiples(std::span<const secp256k1_pubkey> points,
                                                         std::span<const SecretKey> scalars) const = 0;
  // As verify_signature().
  virtual std::vector<bool> verify_signatures(std::span<const SignedDigest> inputs) const = 0;
};

// Calls libsecp256k1 once per input.
const CurveBackend& get_library_backend();
// These compute eight and four inputs at once. Each is null unless the processor has its instructions.
namespace ifma {
const CurveBackend* find_backend();
}
namespace avx2 {
const CurveBackend* find_backend();
}
// The first of those that is not null, or else the library's. For any number of inputs, it is the fastest at
// compute_generator_multiples() and verify_signatures().
const CurveBackend& get_widest_backend();
// The fastest at the other functions for `input_count` inputs.
const CurveBackend& choose_backend(size_t input_count);

}  // namespace tuvalo::crypto
