#include "crypto/curve_backend.hpp"

#include <secp256k1_schnorrsig.h>

#include "util/assert.hpp"

namespace tuvalo::crypto {
namespace {

class LibraryBackend final : public CurveBackend {
 public:
  std::vector<std::optional<secp256k1_pubkey>> parse_points(std::span<const PublicKey> keys) const override {
    std::vector<std::optional<secp256k1_pubkey>> points(keys.size());
    std::ranges::transform(keys, points.begin(), parse_point);
    return points;
  }

  std::vector<std::optional<SecretKey>> compute_shared_points(const SecretKey& secret,
                                                              std::span<const PublicKey> keys) const override {
    std::vector<std::optional<SecretKey>> shared_points(keys.size());
    for (size_t i = 0; i < keys.size(); ++i) shared_points[i] = compute_shared_point(secret, keys[i]);
    return shared_points;
  }

  std::vector<secp256k1_pubkey> compute_generator_multiples(std::span<const SecretKey> scalars) const override {
    std::vector<secp256k1_pubkey> multiples(scalars.size());
    for (size_t i = 0; i < scalars.size(); ++i) {
      TUVALO_ASSERT(secp256k1_ec_pubkey_create(get_curve_context(), &multiples[i], scalars[i].bytes.data()) == 1);
    }
    return multiples;
  }

  std::vector<PublicKey> add_generator_multiples(std::span<const secp256k1_pubkey> points,
                                                 std::span<const SecretKey> scalars) const override {
    const std::vector<secp256k1_pubkey> multiples = compute_generator_multiples(scalars);
    std::vector<PublicKey> sums(points.size());
    for (size_t i = 0; i < points.size(); ++i) sums[i] = get_x_coordinate(add_points(points[i], multiples[i]));
    return sums;
  }

  std::vector<bool> verify_signatures(std::span<const SignedDigest> inputs) const override {
    std::vector<bool> verdicts;
    verdicts.reserve(inputs.size());
    for (const auto& [key, digest, signature] : inputs) {
      secp256k1_xonly_pubkey point;
      verdicts.push_back(secp256k1_xonly_pubkey_parse(get_curve_context(), &point, key.data()) == 1 &&
                         secp256k1_schnorrsig_verify(get_curve_context(), signature.data(), digest.data(),
                                                     digest.size(), &point) == 1);
    }
    return verdicts;
  }
};

}  // namespace

const CurveBackend& get_library_backend() {
  static const LibraryBackend backend;
  return backend;
}

#ifndef __x86_64__
const CurveBackend* ifma::find_backend() { return nullptr; }
const CurveBackend* avx2::find_backend() { return nullptr; }
#endif

const CurveBackend& get_widest_backend() {
  const CurveBackend* backend = ifma::find_backend();
  if (backend == nullptr) backend = avx2::find_backend();
  return backend != nullptr ? *backend : get_library_backend();
}

const CurveBackend& choose_backend(size_t input_count) {
  const CurveBackend& widest = get_widest_backend();
  return input_count >= widest.get_min_input_count() ? widest : get_library_backend();
}

}  // namespace tuvalo::crypto
