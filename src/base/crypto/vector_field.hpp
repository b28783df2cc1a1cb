// Internal to this library: arithmetic modulo secp256k1's prime p = 2^256 - 0x1000003D1, on several values at once.
// A value is five limbs of 52 bits, least significant first. No branch or address depends on a value.
// Two types keep limbs from overflowing: only an Element can be multiplied, and every addition yields a Sum.
#pragma once

#include <array>
#include <cstdint>

// This header and those that include it are compiled once per instruction set, each time in a namespace of its own.
#ifdef TUVALO_VECTOR_AVX2
#include "crypto/avx2_lanes.hpp"
#else
#include "crypto/ifma_lanes.hpp"
#endif

namespace tuvalo::crypto::TUVALO_VECTOR_NAMESPACE {

inline constexpr size_t limb_count = 5;
inline constexpr size_t limb_bits = 52;
inline constexpr size_t top_limb_bits = 48;
inline constexpr uint64_t limb_mask = (uint64_t{1} << limb_bits) - 1;
inline constexpr uint64_t top_limb_mask = (uint64_t{1} << top_limb_bits) - 1;
inline constexpr uint64_t prime_complement = 0x1000003D1;  // 2^256 - p
inline constexpr std::array<uint64_t, limb_count> prime_limbs{limb_mask + 1 - prime_complement, limb_mask, limb_mask,
                                                              limb_mask, top_limb_mask};

// Limbs are below 2^62. An Element or its negation has limbs below 2^53, so a Sum holds up to 512 of them.
struct alignas(sizeof(Lanes)) Sum {
  Lanes limbs[limb_count];
};

// Limbs are below 2^52, and the top one is below 2^48 + 2^11. The value is therefore below 2p, but may exceed p.
struct Element : Sum {};

// The unreduced sum of at most two products and a multiple of p. Columns are below 2^59.
struct alignas(sizeof(Lanes)) Product {
  Lanes columns[2 * limb_count];
};

TUVALO_VECTOR_INLINE Lanes broadcast_word(uint64_t word) { return Lanes{} + word; }

// `word` must be below 2^52.
TUVALO_VECTOR_INLINE Element make_element(uint64_t word) { return {{{broadcast_word(word)}}}; }

TUVALO_VECTOR_INLINE Element select_element(LaneMask mask, const Element& if_set, const Element& if_clear) {
  Element result;
#pragma GCC unroll 5
  for (size_t i = 0; i < limb_count; ++i) result.limbs[i] = select_lanes(mask, if_set.limbs[i], if_clear.limbs[i]);
  return result;
}

TUVALO_VECTOR_INLINE Sum operator+(const Sum& left, const Sum& right) {
  Sum result;
#pragma GCC unroll 5
  for (size_t i = 0; i < limb_count; ++i) result.limbs[i] = left.limbs[i] + right.limbs[i];
  return result;
}

// Each limb of 2p is at least the same limb of any Element.
TUVALO_VECTOR_INLINE Sum operator-(const Element& value) {
  Sum result;
#pragma GCC unroll 5
  for (size_t i = 0; i < limb_count; ++i) result.limbs[i] = 2 * prime_limbs[i] - value.limbs[i];
  return result;
}

TUVALO_VECTOR_INLINE Sum operator*(uint64_t factor, const Sum& value) {
  Sum result;
#pragma GCC unroll 5
  for (size_t i = 0; i < limb_count; ++i) result.limbs[i] = value.limbs[i] * factor;
  return result;
}

// Requires limbs below 2^63, and a top limb that the carry leaves within an Element's bound.
TUVALO_VECTOR_INLINE Element propagate_carries(const Sum& value) {
  Element result;
  Lanes limb = value.limbs[0];
#pragma GCC unroll 4
  for (size_t i = 0; i + 1 < limb_count; ++i) {
    result.limbs[i] = limb & limb_mask;
    limb = value.limbs[i + 1] + (limb >> limb_bits);
  }
  result.limbs[limb_count - 1] = limb;
  return result;
}

TUVALO_VECTOR_INLINE Element reduce_sum(const Sum& value) {
  Sum folded = value;
  // The overflow is below 2^14, so its product has no high part.
  Lanes high_part{};
  add_product_parts(folded.limbs[0], high_part, value.limbs[4] >> top_limb_bits, broadcast_word(prime_complement));
  folded.limbs[4] &= top_limb_mask;
  return propagate_carries(folded);
}

// Zero modulo p. Where low parts can be negative it is 32p * (1 + 2^208), which keeps every column above zero: the
// ninth gets at most two low parts, and each lower one at most twelve.
TUVALO_VECTOR_INLINE Product make_zero_product() {
  Product product{};
  if constexpr (has_signed_low_products) {
#pragma GCC unroll 5
    for (size_t i = 0; i < limb_count; ++i) {
      product.columns[i] += 32 * prime_limbs[i];
      product.columns[limb_count - 1 + i] += 32 * prime_limbs[i];
    }
  }
  return product;
}

TUVALO_VECTOR_INLINE void accumulate_product(Product& product, const Element& left, const Element& right) {
#pragma GCC unroll 5
  for (size_t i = 0; i < limb_count; ++i) {
#pragma GCC unroll 5
    for (size_t j = 0; j < limb_count; ++j) {
      add_product_parts(product.columns[i + j], product.columns[i + j + 1], left.limbs[i], right.limbs[j]);
    }
  }
}

TUVALO_VECTOR_INLINE Element reduce_product(const Product& product) {
  // Column 5 + i has the weight of column i times 2^260, which is 16 * prime_complement modulo p.
  const Lanes weight = broadcast_word(prime_complement << (limb_bits - top_limb_bits));
  Sum folded;
  Lanes carry{};
  Lanes high_part{};
#pragma GCC unroll 5
  for (size_t i = 0; i < limb_count; ++i) {
    // The product is below 2^514, so the last column has no carry.
    const Lanes column = product.columns[limb_count + i] + carry;
    carry = column >> limb_bits;
    folded.limbs[i] = product.columns[i] + high_part;
    high_part = Lanes{};
    add_product_parts(folded.limbs[i], high_part, truncate_factor(column), weight);
  }
  // The multiple of 2^256 that remains, below 2^42.
  const Lanes overflow = (folded.limbs[4] >> top_limb_bits) + (high_part << (limb_bits - top_limb_bits));
  add_product_parts(folded.limbs[0], folded.limbs[1], overflow, broadcast_word(prime_complement));
  folded.limbs[4] &= top_limb_mask;
  return propagate_carries(folded);
}

TUVALO_VECTOR_PRODUCT Element operator*(const Element& left, const Element& right) {
  Product product = make_zero_product();
  accumulate_product(product, left, right);
  return reduce_product(product);
}

// a * b + c * d, with one reduction.
TUVALO_VECTOR_PRODUCT Element add_products(const Element& a, const Element& b, const Element& c, const Element& d) {
  Product product = make_zero_product();
  accumulate_product(product, a, b);
  accumulate_product(product, c, d);
  return reduce_product(product);
}

// The representative below p.
TUVALO_VECTOR_INLINE Element normalize_element(const Element& value) {
  // A value is at least p exactly if adding 2^256 - p reaches 2^256.
  Element reduced = propagate_carries(value + make_element(prime_complement));
  const LaneMask is_below_prime = compare_lanes(reduced.limbs[4] >> top_limb_bits, Lanes{});
  reduced.limbs[4] &= top_limb_mask;
  return select_element(is_below_prime, value, reduced);
}

// Compares the representatives, so equality modulo p takes normalized arguments.
TUVALO_VECTOR_INLINE LaneMask compare_limbs(const Element& left, const Element& right) {
  Lanes difference{};
#pragma GCC unroll 5
  for (size_t i = 0; i < limb_count; ++i) difference |= left.limbs[i] ^ right.limbs[i];
  return compare_lanes(difference, Lanes{});
}

// value^(2^squaring_count) * factor
TUVALO_VECTOR inline Element square_and_multiply(const Element& value, int squaring_count, const Element& factor) {
  Element power = value;
  for (int i = 0; i < squaring_count; ++i) power = power * power;
  return power * factor;
}

// `value` to the power whose bits are 223 ones, a zero and 22 ones. Both p - 2 and (p + 1) / 4 begin with them.
TUVALO_VECTOR inline Element raise_to_prime_prefix(const Element& value) {
  // ones_N is value^(2^N - 1).
  const Element ones_2 = square_and_multiply(value, 1, value);
  const Element ones_3 = square_and_multiply(ones_2, 1, value);
  const Element ones_5 = square_and_multiply(ones_3, 2, ones_2);
  const Element ones_11 = square_and_multiply(square_and_multiply(ones_5, 5, ones_5), 1, value);
  const Element ones_22 = square_and_multiply(ones_11, 11, ones_11);
  const Element ones_44 = square_and_multiply(ones_22, 22, ones_22);
  const Element ones_88 = square_and_multiply(ones_44, 44, ones_44);
  const Element ones_220 = square_and_multiply(square_and_multiply(ones_88, 88, ones_88), 44, ones_44);
  return square_and_multiply(square_and_multiply(ones_220, 3, ones_3), 23, ones_22);
}

// value^(p - 2), which is zero for zero. The exponent ends in the bits 00001 011 01.
TUVALO_VECTOR inline Element invert_element(const Element& value) {
  const Element power = square_and_multiply(raise_to_prime_prefix(value), 5, value);
  return square_and_multiply(square_and_multiply(power, 3, square_and_multiply(value, 1, value)), 2, value);
}

// value^((p + 1) / 4), which is a square root if `value` has one. The exponent ends in the bits 000011 00.
TUVALO_VECTOR inline Element compute_square_root(const Element& value) {
  const Element power = square_and_multiply(raise_to_prime_prefix(value), 6, square_and_multiply(value, 1, value));
  return square_and_multiply(power, 2, make_element(1));
}

// `bytes` is a big-endian integer, which may exceed p.
inline void set_lane(Element& element, size_t lane, const uint8_t* bytes) {
  std::array<uint64_t, 4> words;
  __builtin_memcpy(words.data(), bytes, sizeof words);
  for (uint64_t& word : words) word = __builtin_bswap64(word);
  element.limbs[0][lane] = words[3] & limb_mask;
  element.limbs[1][lane] = (words[3] >> 52 | words[2] << 12) & limb_mask;
  element.limbs[2][lane] = (words[2] >> 40 | words[1] << 24) & limb_mask;
  element.limbs[3][lane] = (words[1] >> 28 | words[0] << 36) & limb_mask;
  element.limbs[4][lane] = words[0] >> 16;
}

// Writes 32 big-endian bytes. `element` must be normalized.
inline void get_lane(const Element& element, size_t lane, uint8_t* bytes) {
  const Lanes* limbs = element.limbs;
  std::array<uint64_t, 4> words{limbs[4][lane] << 16 | limbs[3][lane] >> 36,
                                limbs[3][lane] << 28 | limbs[2][lane] >> 24,
                                limbs[2][lane] << 40 | limbs[1][lane] >> 12, limbs[1][lane] << 52 | limbs[0][lane]};
  for (uint64_t& word : words) word = __builtin_bswap64(word);
  __builtin_memcpy(bytes, words.data(), sizeof words);
}

}  // namespace tuvalo::crypto::TUVALO_VECTOR_NAMESPACE
