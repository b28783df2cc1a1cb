#include "crypto/proof.hpp"

#include <openssl/bn.h>

#include <boost/algorithm/string/predicate.hpp>

#include "util/assert.hpp"

namespace tuvalo::crypto {
namespace {

struct ProfileDefinition {
  std::string_view name;
  uint32_t iteration_count;
};

// Calibrated in journal/decisions/stand-in-proof.md.
constexpr std::array<ProfileDefinition, 3> profiles{{{"none", 0}, {"standard", 3'100}, {"groth16", 14'300}}};

using BigNumber = std::unique_ptr<BIGNUM, decltype(&BN_free)>;
using Element = FixedBytes<32>;  // Big-endian.

// Arithmetic modulo 2^256 - 2^32 - 977. The multiplications run inside OpenSSL, so their cost does not depend on this
// project's compiler or flags.
class ProofField {
 public:
  ProofField() {
    BIGNUM* modulus = modulus_.get();
    TUVALO_ASSERT(scratch_ && montgomery_ && modulus_ && multiplier_ && value_ && factor_);
    TUVALO_ASSERT(BN_hex2bn(&modulus, "fffffffffffffffffffffffffffffffffffffffffffffffffffffffefffffc2f") != 0);
    TUVALO_ASSERT(BN_MONT_CTX_set(montgomery_.get(), modulus, scratch_.get()) == 1);
    load(compute_tagged_hash("tuvalo/proof-multiplier", {}), multiplier_);
  }

  Element compute_multiplier_power(uint32_t exponent) {
    TUVALO_ASSERT(BN_set_word(factor_.get(), exponent) == 1);
    TUVALO_ASSERT(BN_mod_exp_mont(value_.get(), multiplier_.get(), factor_.get(), modulus_.get(), scratch_.get(),
                                  montgomery_.get()) == 1);
    return store_value();
  }

  // Computes `start` x `factor`^`count` by `count` dependent multiplications.
  Element multiply_repeatedly(const Element& start, const Element& factor, uint32_t count) {
    load(start, value_);
    load(factor, factor_);
    // With one operand in Montgomery form, the product stays in ordinary form.
    TUVALO_ASSERT(BN_to_montgomery(factor_.get(), factor_.get(), montgomery_.get(), scratch_.get()) == 1);
    BIGNUM* value = value_.get();
    for (uint32_t iteration = 0; iteration < count; ++iteration) {
      TUVALO_ASSERT(BN_mod_mul_montgomery(value, value, factor_.get(), montgomery_.get(), scratch_.get()) == 1);
    }
    return store_value();
  }

 private:
  void load(const Element& element, const BigNumber& number) {
    TUVALO_ASSERT(BN_bin2bn(element.data(), element.size(), number.get()) != nullptr);
    if (BN_cmp(number.get(), modulus_.get()) >= 0)
      TUVALO_ASSERT(BN_sub(number.get(), number.get(), modulus_.get()) == 1);
  }

  Element store_value() const {
    Element element;
    TUVALO_ASSERT(BN_bn2binpad(value_.get(), element.data(), element.size()) > 0);
    return element;
  }

  std::unique_ptr<BN_CTX, decltype(&BN_CTX_free)> scratch_{BN_CTX_new(), BN_CTX_free};
  std::unique_ptr<BN_MONT_CTX, decltype(&BN_MONT_CTX_free)> montgomery_{BN_MONT_CTX_new(), BN_MONT_CTX_free};
  BigNumber modulus_{BN_new(), BN_free};
  BigNumber multiplier_{BN_new(), BN_free};
  BigNumber value_{BN_new(), BN_free};
  BigNumber factor_{BN_new(), BN_free};
};

ProofField& get_field() {
  thread_local ProofField field;
  return field;
}

// A proof is the product, then three hashes of it: a function of public data that leaves no bytes to choose.
Proof compute_proof(const ProofStatement& statement, const Element& factor, uint32_t count) {
  Hasher hasher("tuvalo/proof-start");
  if (statement.ciphertext_digest) hasher.update(*statement.ciphertext_digest);
  const Element start = hasher.update(statement.commitment).finish();
  const Element product = get_field().multiply_repeatedly(start, factor, count);
  return std::bit_cast<Proof>(std::array{product, compute_prf(product, "proof", 1), compute_prf(product, "proof", 2),
                                         compute_prf(product, "proof", 3)});
}

}  // namespace

std::string_view get_name(ProofProfile profile) { return profiles.at(static_cast<size_t>(profile)).name; }

Result<ProofProfile> parse_proof_profile(std::string_view name) {
  for (size_t index = 0; index < profiles.size(); ++index) {
    if (boost::iequals(name, profiles[index].name)) return static_cast<ProofProfile>(index);
  }
  return make_error("unknown proof profile '{}': expected none, standard or groth16", name);
}

uint32_t get_iteration_count(ProofProfile profile) { return profiles.at(static_cast<size_t>(profile)).iteration_count; }

Prover::Prover(uint32_t iteration_count) : multiplier_power_(get_field().compute_multiplier_power(iteration_count)) {}

Proof Prover::prove(const ProofStatement& statement) const { return compute_proof(statement, multiplier_power_, 1); }

bool verify_proof(const ProofStatement& statement, const Proof& proof, uint32_t iteration_count) {
  static const Element multiplier = get_field().compute_multiplier_power(1);
  return compute_proof(statement, multiplier, iteration_count) == proof;
}

}  // namespace tuvalo::crypto
