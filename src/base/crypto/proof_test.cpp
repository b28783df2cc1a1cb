#include "crypto/proof.hpp"

#include <gmock/gmock.h>

namespace tuvalo::crypto {
namespace {

constexpr std::array profiles{ProofProfile::none, ProofProfile::standard, ProofProfile::groth16};

TEST(Proof, VerifiesOnlyForItsStatementAndProfile) {
  for (const ProofProfile profile : profiles) {
    const uint32_t count = get_iteration_count(profile);
    const Proof proof = Prover(count).prove({{1}, Hash{2}});
    EXPECT_FALSE(verify_proof({{3}, Hash{2}}, proof, count));
    EXPECT_FALSE(verify_proof({{1}, Hash{3}}, proof, count));
    for (const ProofProfile other : profiles) {
      EXPECT_EQ(verify_proof({{1}, Hash{2}}, proof, get_iteration_count(other)), other == profile);
    }
  }
}

TEST(Proof, ParsesProfileNames) {
  for (const ProofProfile profile : profiles) EXPECT_EQ(parse_proof_profile(get_name(profile)).value(), profile);
  EXPECT_EQ(parse_proof_profile("Groth16").value(), ProofProfile::groth16);
  EXPECT_THAT(parse_proof_profile("plonk").error().message, testing::HasSubstr("'plonk'"));
}

}  // namespace
}  // namespace tuvalo::crypto
