// Internal to this library: the instructions under vector_field.hpp, for eight lanes with AVX-512 IFMA.
#pragma once

#include <immintrin.h>

#include <cstddef>
#include <cstdint>

// Only these functions use AVX-512, so the program still runs on a processor without it.
#define TUVALO_VECTOR [[gnu::target("avx512f,avx512dq,avx512ifma")]]
#define TUVALO_VECTOR_INLINE TUVALO_VECTOR [[gnu::always_inline]] inline
#define TUVALO_VECTOR_PRODUCT TUVALO_VECTOR_INLINE
#define TUVALO_VECTOR_NAMESPACE ifma

namespace tuvalo::crypto::ifma {

inline constexpr size_t lane_count = 8;
// With fewer lanes in use libsecp256k1 is faster, unless the base point has a table.
inline constexpr size_t min_used_lane_count = 2;
inline constexpr bool has_signed_low_products = false;

using Lanes [[gnu::vector_size(64)]] = uint64_t;
using LaneMask = uint8_t;  // one bit per lane

inline bool has_instructions() { return __builtin_cpu_supports("avx512ifma") && __builtin_cpu_supports("avx512dq"); }

// Splits `left` * `right` into low + high * 2^52, and adds the parts to the sums. The factors must be below 2^52.
TUVALO_VECTOR_INLINE void add_product_parts(Lanes& low_sum, Lanes& high_sum, Lanes left, Lanes right) {
  low_sum = Lanes(_mm512_madd52lo_epu64(__m512i(low_sum), __m512i(left), __m512i(right)));
  high_sum = Lanes(_mm512_madd52hi_epu64(__m512i(high_sum), __m512i(left), __m512i(right)));
}

// `value` modulo 2^52, for use as a factor only. The instructions ignore the higher bits.
TUVALO_VECTOR_INLINE Lanes truncate_factor(Lanes value) { return value; }

TUVALO_VECTOR_INLINE LaneMask compare_lanes(Lanes left, Lanes right) {
  return _mm512_cmpeq_epu64_mask(__m512i(left), __m512i(right));
}

TUVALO_VECTOR_INLINE Lanes select_lanes(LaneMask mask, Lanes if_set, Lanes if_clear) {
  return Lanes(_mm512_mask_blend_epi64(mask, __m512i(if_clear), __m512i(if_set)));
}

// Picks each lane from the 16 of `rows` by its index modulo 16. It permutes registers, so `indexes` may be secret.
TUVALO_VECTOR_INLINE Lanes permute_lanes(const Lanes (&rows)[2], Lanes indexes) {
  return Lanes(_mm512_permutex2var_epi64(__m512i(rows[0]), __m512i(indexes), __m512i(rows[1])));
}

}  // namespace tuvalo::crypto::ifma
