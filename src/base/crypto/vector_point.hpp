// Internal to this library: the group law of secp256k1, y^2 = x^3 + 7, and scalar multiplication, on several points at
// once. The formulas are the complete ones of Renes, Costello and Batina (2016), so doubling, opposite points and
// infinity are no special cases. No branch or address depends on a point or a scalar.
#pragma once

#include <algorithm>
#include <span>

#include "crypto/vector_field.hpp"

namespace tuvalo::crypto::TUVALO_VECTOR_NAMESPACE {

inline constexpr uint64_t curve_b = 7;
inline constexpr LaneMask all_lanes = (1U << lane_count) - 1;

// A scalar is a sum of signed digits, from -16 to 16, times powers of 32.
inline constexpr size_t window_bits = 5;
inline constexpr size_t window_count = 52;
inline constexpr size_t max_digit = 16;

// Any 256-bit integer, as set_lane() stores it.
using Scalar = Element;

struct AffinePoint {
  Element x, y;
};

// The point (x / z, y / z), or infinity if z is zero.
struct Point {
  Element x, y, z;
};

// The multiples 1 to 16 of one power of 32 times a base point. Lanes hold consecutive multiples.
using BaseWindow = std::array<AffinePoint, max_digit / lane_count>;
using BaseTable = std::array<BaseWindow, window_count>;

TUVALO_VECTOR_INLINE Point make_infinity() { return {make_element(0), make_element(1), make_element(0)}; }
TUVALO_VECTOR_INLINE Point make_point(const AffinePoint& point) { return {point.x, point.y, make_element(1)}; }

TUVALO_VECTOR_INLINE Point select_point(LaneMask mask, const Point& if_set, const Point& if_clear) {
  return {select_element(mask, if_set.x, if_clear.x), select_element(mask, if_set.y, if_clear.y),
          select_element(mask, if_set.z, if_clear.z)};
}

TUVALO_VECTOR_INLINE Element negate_lanes(LaneMask mask, const Element& value) {
  return select_element(mask, reduce_sum(-value), value);
}

// `value` must be normalized.
TUVALO_VECTOR_INLINE LaneMask find_odd_lanes(const Element& value) {
  return compare_lanes(value.limbs[0] & 1, broadcast_word(1));
}

// The arguments are the products of two points' coordinates: xx is x1 x2, xy is x1 y2 + x2 y1, and so on.
TUVALO_VECTOR_INLINE Point finish_addition(const Element& xx, const Element& yy, const Element& zz, const Element& xy,
                                           const Element& yz, const Element& xz) {
  const Element sum = reduce_sum(yy + 3 * curve_b * zz);
  const Element difference = reduce_sum(yy + 3 * curve_b * -zz);
  const Element triple_xx = reduce_sum(3 * xx);
  const Element scaled_xz = reduce_sum(3 * curve_b * xz);
  return {add_products(xy, difference, reduce_sum(-yz), scaled_xz), add_products(sum, difference, triple_xx, scaled_xz),
          add_products(yz, sum, triple_xx, xy)};
}

TUVALO_VECTOR inline Point add_points(const Point& a, const Point& b) {
  return finish_addition(a.x * b.x, a.y * b.y, a.z * b.z, add_products(a.x, b.y, b.x, a.y),
                         add_products(a.y, b.z, b.y, a.z), add_products(a.x, b.z, b.x, a.z));
}

TUVALO_VECTOR inline Point add_points(const Point& a, const AffinePoint& b) {
  return finish_addition(a.x * b.x, a.y * b.y, a.z, add_products(a.x, b.y, b.x, a.y), reduce_sum(a.y + b.y * a.z),
                         reduce_sum(a.x + b.x * a.z));
}

TUVALO_VECTOR inline Point double_point(const Point& point) {
  const Element yy = point.y * point.y;
  const Element zz = point.z * point.z;
  const Element xy = point.x * point.y;
  const Element yz = point.y * point.z;
  const Element sum = reduce_sum(yy + 3 * curve_b * zz);
  const Element difference = reduce_sum(yy + 9 * curve_b * -zz);
  const Element scaled_yy = reduce_sum(8 * yy);
  return {reduce_sum(2 * xy) * difference, add_products(sum, difference, scaled_yy, reduce_sum(3 * curve_b * zz)),
          scaled_yy * yz};
}

struct LiftedPoint {
  AffinePoint point;  // y is normalized and even
  LaneMask is_valid;
};

// A lane is valid if `x` is below p and the x coordinate of a curve point.
TUVALO_VECTOR inline LiftedPoint lift_x(const Element& x) {
  const Element square = normalize_element(reduce_sum(x * x * x + make_element(curve_b)));
  const Element y = normalize_element(compute_square_root(square));
  const LaneMask is_valid = compare_limbs(normalize_element(x), x) & compare_limbs(normalize_element(y * y), square);
  return {{x, normalize_element(negate_lanes(find_odd_lanes(y), y))}, is_valid};
}

struct alignas(sizeof(Lanes)) Digit {
  Lanes magnitude;
  LaneMask is_negative;
};

// Booth recoding: a digit depends only on its window's five bits and the bit below them.
TUVALO_VECTOR_INLINE Digit get_digit(const Scalar& scalar, size_t window) {
  Lanes bits = scalar.limbs[0] << 1;
  if (window > 0) {
    const size_t limb = (window * window_bits - 1) / limb_bits;
    const size_t shift = (window * window_bits - 1) % limb_bits;
    bits = scalar.limbs[limb] >> shift;
    if (limb + 1 < limb_count) bits |= scalar.limbs[limb + 1] << (limb_bits - shift);
  }
  const Lanes rounded = ((bits & (4 * max_digit - 1)) + 1) >> 1;
  const LaneMask is_negative = compare_lanes(bits & (2 * max_digit), broadcast_word(2 * max_digit));
  return {select_lanes(is_negative, 2 * max_digit - rounded, rounded), is_negative};
}

// One coordinate of the multiples at `indexes`, which may be secret.
TUVALO_VECTOR_INLINE Element permute_elements(const BaseWindow& window, Element AffinePoint::* coordinate,
                                              Lanes indexes) {
  Element result;
#pragma GCC unroll 5
  for (size_t i = 0; i < limb_count; ++i) {
    Lanes rows[max_digit / lane_count];
#pragma GCC unroll 4
    for (size_t row = 0; row < max_digit / lane_count; ++row) rows[row] = (window[row].*coordinate).limbs[i];
    result.limbs[i] = permute_lanes(rows, indexes);
  }
  return result;
}

// The tables of many keys exceed the processor's cache.
TUVALO_VECTOR_INLINE void prefetch_window(const BaseWindow& window) {
  constexpr size_t cache_line_bytes = 64;
  const auto* bytes = reinterpret_cast<const uint8_t*>(&window);
#pragma GCC unroll 20
  for (size_t offset = 0; offset < sizeof window; offset += cache_line_bytes) __builtin_prefetch(&bytes[offset]);
}

struct LaneBase {
  const BaseTable* table = nullptr;
  LaneMask lanes = all_lanes;
};

// Takes the multiples of the `lanes` from `window`, and keeps the other lanes of `term`.
TUVALO_VECTOR_INLINE void load_multiples(AffinePoint& term, LaneMask lanes, const BaseWindow& window, Lanes magnitude) {
  term = {select_element(lanes, permute_elements(window, &AffinePoint::x, magnitude - 1), term.x),
          select_element(lanes, permute_elements(window, &AffinePoint::y, magnitude - 1), term.y)};
}

// `term` holds the multiples for the magnitudes of `digit`.
TUVALO_VECTOR_INLINE Point add_digit_multiple(const Point& sum, AffinePoint term, const Digit& digit) {
  term.y = negate_lanes(digit.is_negative, term.y);
  return select_point(compare_lanes(digit.magnitude, Lanes{}), sum, add_points(sum, term));
}

// Each lane of the result is the lane of `value` at get_source_lane(lane), which must be public.
TUVALO_VECTOR_INLINE Element shuffle_element(const Element& value, const auto& get_source_lane) {
  Element result{};
  for (size_t i = 0; i < limb_count; ++i) {
    for (size_t lane = 0; lane < lane_count; ++lane) result.limbs[i][lane] = value.limbs[i][get_source_lane(lane)];
  }
  return result;
}

// The product of `table`'s base and the `scalar_lane` of `scalars`, in every lane. The lanes share that scalar's
// windows.
TUVALO_VECTOR inline Point multiply_base_across_lanes(const BaseTable& table, const Scalar& scalars,
                                                      size_t scalar_lane) {
  const Scalar scalar = shuffle_element(scalars, [=](size_t /*lane*/) { return scalar_lane; });
  Point sum = make_infinity();
  for (size_t first_window = 0; first_window < window_count; first_window += lane_count) {
    Digit digits{};
    AffinePoint term{};
    for (size_t window = first_window; window < std::min(first_window + lane_count, window_count); ++window) {
      const auto lane_mask = LaneMask(1U << (window - first_window));
      const Digit digit = get_digit(scalar, window);
      digits.magnitude = select_lanes(lane_mask, digit.magnitude, digits.magnitude);
      digits.is_negative |= digit.is_negative & lane_mask;
      load_multiples(term, lane_mask, table[window], digit.magnitude);
    }
    sum = add_digit_multiple(sum, term, digits);
  }
  for (size_t distance = 1; distance < lane_count; distance *= 2) {
    const auto get_partner_lane = [=](size_t lane) { return lane ^ distance; };
    sum = add_points(sum, Point{shuffle_element(sum.x, get_partner_lane), shuffle_element(sum.y, get_partner_lane),
                                shuffle_element(sum.z, get_partner_lane)});
  }
  return sum;
}

// Up to this many scalars take fewer additions one after the other, each across all lanes, than side by side.
inline constexpr size_t max_sequential_scalar_count = lane_count / 4 + 1;

// point + scalar * B in the first `used_lane_count` lanes, where a lane's B is that of the last of `bases` that names
// the lane. The bases are public.
TUVALO_VECTOR inline Point add_base_multiple(const Point& point, const Scalar& scalar, std::span<const LaneBase> bases,
                                             size_t used_lane_count) {
  if (used_lane_count <= max_sequential_scalar_count) {
    Point products = make_infinity();
    for (size_t lane = 0; lane < used_lane_count; ++lane) {
      const auto lane_mask = LaneMask(1U << lane);
      const auto base = std::find_if(bases.rbegin(), bases.rend(),
                                     [=](const LaneBase& candidate) { return (candidate.lanes & lane_mask) != 0; });
      products = select_point(lane_mask, multiply_base_across_lanes(*base->table, scalar, lane), products);
    }
    return add_points(point, products);
  }
  Point sum = point;
  for (size_t window = 0; window < window_count; ++window) {
    const Digit digit = get_digit(scalar, window);
    AffinePoint term{};
    for (const LaneBase& base : bases) {
      if (window + 1 < window_count) prefetch_window((*base.table)[window + 1]);
      load_multiples(term, base.lanes, (*base.table)[window], digit.magnitude);
    }
    sum = add_digit_multiple(sum, term, digit);
  }
  return sum;
}

// scalar * point
TUVALO_VECTOR inline Point multiply_point(const AffinePoint& point, const Scalar& scalar) {
  std::array<Point, max_digit + 1> multiples{make_infinity(), make_point(point)};
  for (size_t factor = 2; factor <= max_digit; ++factor) {
    multiples[factor] =
        factor % 2 == 0 ? double_point(multiples[factor / 2]) : add_points(multiples[factor - 1], point);
  }
  Point sum = make_infinity();
  for (size_t window = window_count; window-- > 0;) {
    const Digit digit = get_digit(scalar, window);
    Point term = multiples[0];
    for (size_t factor = 1; factor <= max_digit; ++factor) {
      term = select_point(compare_lanes(digit.magnitude, broadcast_word(factor)), multiples[factor], term);
    }
    term.y = negate_lanes(digit.is_negative, term.y);
    sum = add_points(sum, term);
    for (size_t bit = 0; window > 0 && bit < window_bits; ++bit) sum = double_point(sum);
  }
  return sum;
}

}  // namespace tuvalo::crypto::TUVALO_VECTOR_NAMESPACE
