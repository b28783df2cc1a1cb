// Internal to this library: the functions of ifma_lanes.hpp, for four lanes with AVX2 and FMA.
// Products are computed exactly in doubles (Emmart, Zheng and Weems, 2018), under the default rounding mode. Every
// double holds an integer, so none is subnormal and no time depends on a value.
#pragma once

#include <immintrin.h>

#include <bit>
#include <cstddef>
#include <cstdint>

#ifdef __ASSOCIATIVE_MATH__
#error "add_product_parts() needs IEEE 754 arithmetic: remove -ffast-math and -fassociative-math"
#endif

#define TUVALO_VECTOR [[gnu::target("avx2,fma")]]
#define TUVALO_VECTOR_INLINE TUVALO_VECTOR [[gnu::always_inline]] inline
// A field multiplication is about 300 instructions here, and inlining it made a point addition a third slower.
#define TUVALO_VECTOR_PRODUCT TUVALO_VECTOR [[gnu::noinline]] inline
#define TUVALO_VECTOR_NAMESPACE avx2

namespace tuvalo::crypto::avx2 {

inline constexpr size_t lane_count = 4;
inline constexpr size_t min_used_lane_count = 4;
inline constexpr bool has_signed_low_products = true;

using Lanes [[gnu::vector_size(32)]] = uint64_t;
using LaneMask = uint8_t;

inline bool has_instructions() { return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma"); }

// `value` must be below 2^52.
TUVALO_VECTOR_INLINE __m256d convert_to_doubles(Lanes value) {
  return __m256d(value | std::bit_cast<uint64_t>(0x1p52)) - 0x1p52;
}

// The high part is rounded to nearest, so the low part is from -2^51 to 2^51.
TUVALO_VECTOR_INLINE void add_product_parts(Lanes& low_sum, Lanes& high_sum, Lanes left, Lanes right) {
  // Each offset fixes the exponent, so that the part can be read from the mantissa.
  constexpr double high_offset = 0x1p104;
  constexpr double low_offset = 0x1.8p52;
  const __m256d left_doubles = convert_to_doubles(left);
  const __m256d right_doubles = convert_to_doubles(right);
  const __m256d high = _mm256_fmadd_pd(left_doubles, right_doubles, _mm256_set1_pd(high_offset));
  const __m256d low = _mm256_fmadd_pd(left_doubles, right_doubles, high_offset - high) + low_offset;
  low_sum += Lanes(low) - std::bit_cast<uint64_t>(low_offset);
  high_sum += Lanes(high) - std::bit_cast<uint64_t>(high_offset);
}

TUVALO_VECTOR_INLINE Lanes truncate_factor(Lanes value) { return value & ((uint64_t{1} << 52) - 1); }

TUVALO_VECTOR_INLINE LaneMask compare_lanes(Lanes left, Lanes right) {
  return _mm256_movemask_pd(__m256d(left == right));
}

TUVALO_VECTOR_INLINE Lanes select_by_top_bit(Lanes selector, Lanes if_set, Lanes if_clear) {
  return Lanes(_mm256_blendv_pd(__m256d(if_clear), __m256d(if_set), __m256d(selector)));
}

TUVALO_VECTOR_INLINE Lanes select_lanes(LaneMask mask, Lanes if_set, Lanes if_clear) {
  return select_by_top_bit((Lanes{} + mask) << Lanes{63, 62, 61, 60}, if_set, if_clear);
}

TUVALO_VECTOR_INLINE Lanes permute_row(Lanes row, Lanes indexes) {
  // The instruction moves 32-bit halves.
  const Lanes low_half = (indexes & 3) << 1;
  return Lanes(_mm256_permutevar8x32_epi32(__m256i(row), __m256i(low_half | (low_half + 1) << 32)));
}

TUVALO_VECTOR_INLINE Lanes permute_lanes(const Lanes (&rows)[4], Lanes indexes) {
  const Lanes low = select_by_top_bit(indexes << 61, permute_row(rows[1], indexes), permute_row(rows[0], indexes));
  const Lanes high = select_by_top_bit(indexes << 61, permute_row(rows[3], indexes), permute_row(rows[2], indexes));
  return select_by_top_bit(indexes << 60, high, low);
}

}  // namespace tuvalo::crypto::avx2
