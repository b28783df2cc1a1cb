// Compares the field arithmetic with big integers, on limbs at the bounds of their types.
// One source file per instruction set includes it, with the name of its suite in TUVALO_FIELD_TEST.
#pragma once

#include <gtest/gtest.h>

#include <boost/multiprecision/cpp_int.hpp>
#include <random>

#include "crypto/vector_field.hpp"

namespace tuvalo::crypto::TUVALO_VECTOR_NAMESPACE {

using Integer = boost::multiprecision::uint1024_t;

const Integer prime = (Integer(1) << 256) - prime_complement;
constexpr uint64_t max_top_limb = top_limb_mask + (1 << 11);

class TUVALO_FIELD_TEST : public testing::Test {
 protected:
  void SetUp() override {
    if (!has_instructions()) GTEST_SKIP() << "the processor lacks this instruction set";
  }

  // Most limbs are within 2 of zero, of `max_limb` or of the prime's limb, where carries happen.
  void fill_limbs(Sum& value, uint64_t max_low_limb, uint64_t max_high_limb) {
    for (size_t lane = 0; lane < lane_count; ++lane) {
      const size_t common_choice = random_() % 4;
      for (size_t i = 0; i < limb_count; ++i) {
        const uint64_t max_limb = i + 1 < limb_count ? max_low_limb : max_high_limb;
        const uint64_t offset = random_() % 4 == 0 ? random_() % 3 : 0;
        const std::array<uint64_t, 4> choices{offset, max_limb - offset, prime_limbs[i] + offset - random_() % 8 / 7,
                                              random_() % max_limb};
        value.limbs[i][lane] = std::min(max_limb, choices[random_() % 4 == 0 ? random_() % 4 : common_choice]);
      }
    }
  }

  std::mt19937_64 random_{1};
};

inline Integer get_integer(const Sum& value, size_t lane) {
  Integer integer;
  for (size_t i = limb_count; i-- > 0;) integer = (integer << limb_bits) + value.limbs[i][lane];
  return integer;
}

inline void expect_element(const Element& element, size_t lane, const Integer& expected) {
  for (size_t i = 0; i < limb_count; ++i) {
    EXPECT_LE(element.limbs[i][lane], i + 1 < limb_count ? limb_mask : max_top_limb);
  }
  EXPECT_EQ(get_integer(element, lane) % prime, expected % prime);
}

TUVALO_VECTOR inline void check_arithmetic(const std::array<Element, 4>& operands, const Sum& sum) {
  const auto& [a, b, c, d] = operands;
  const Element product = a * b;
  const Element product_sum = add_products(a, b, c, d);
  const Element difference = reduce_sum(a + 63 * -b);
  const Element reduced = reduce_sum(sum);
  const Element normalized = normalize_element(a);
  for (size_t lane = 0; lane < lane_count; ++lane) {
    const Integer left = get_integer(a, lane);
    const Integer right = get_integer(b, lane);
    expect_element(product, lane, left * right);
    expect_element(product_sum, lane, left * right + get_integer(c, lane) * get_integer(d, lane));
    expect_element(difference, lane, left + 63 * (2 * prime - right));
    expect_element(reduced, lane, get_integer(sum, lane));
    EXPECT_EQ(get_integer(normalized, lane), left % prime);
  }
}

TUVALO_VECTOR inline void check_powers(const Element& value) {
  const Element inverse = invert_element(value);
  const Element root = compute_square_root(value);
  for (size_t lane = 0; lane < lane_count; ++lane) {
    expect_element(inverse, lane, powm(get_integer(value, lane), prime - 2, prime));
    expect_element(root, lane, powm(get_integer(value, lane), (prime + 1) / 4, prime));
  }
}

TEST_F(TUVALO_FIELD_TEST, ArithmeticMatchesBigIntegers) {
  constexpr uint64_t max_sum_limb = (uint64_t{1} << 62) - 1;
  for (int round = 0; round < 5'000 && !HasFailure(); ++round) {
    std::array<Element, 4> operands;
    for (Element& operand : operands) fill_limbs(operand, limb_mask, max_top_limb);
    Sum sum;
    fill_limbs(sum, max_sum_limb, max_sum_limb);
    check_arithmetic(operands, sum);
  }
}

TEST_F(TUVALO_FIELD_TEST, PowersMatchBigIntegers) {
  for (int round = 0; round < 20 && !HasFailure(); ++round) {
    Element value;
    fill_limbs(value, limb_mask, max_top_limb);
    check_powers(value);
  }
}

}  // namespace tuvalo::crypto::TUVALO_VECTOR_NAMESPACE
