// Internal to this library: spreads a CurveBackend's inputs over groups of lanes. Lanes past the last input compute
// values that nobody reads. One source file per instruction set includes it.
#pragma once

#include <boost/container/static_vector.hpp>

#include "crypto/curve_backend.hpp"
#include "crypto/frequent_key_cache.hpp"
#include "crypto/vector_point.hpp"
#include "util/assert.hpp"

namespace tuvalo::crypto::TUVALO_VECTOR_NAMESPACE {

using UncompressedPoint = FixedBytes<65>;
constexpr size_t x_offset = 1;
constexpr size_t y_offset = 33;

using BaseTablePtr = std::shared_ptr<const BaseTable>;

static_assert(signature_batch_size % lane_count == 0);

// A key's table takes 65 KiB, and about half as long to compute as it saves on this many signatures.
constexpr size_t min_key_use_count = 64;
constexpr size_t max_key_table_count = 512;

constexpr FixedBytes<32> group_order{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff,
                                     0xff, 0xff, 0xff, 0xff, 0xfe, 0xba, 0xae, 0xdc, 0xe6, 0xaf, 0x48,
                                     0xa0, 0x3b, 0xbf, 0xd2, 0x5e, 0x8c, 0xd0, 0x36, 0x41, 0x41};

// The halves of a signature, r and s in BIP-340.
inline ByteView get_nonce(const SignedDigest& input) { return std::span(input.signature).first(32); }
inline ByteView get_response(const SignedDigest& input) { return std::span(input.signature).last(32); }

inline Hash compute_challenge(const SignedDigest& input) {
  static const Hash tag = compute_sha256(to_bytes("BIP0340/challenge"));
  return Hasher()
      .update(tag)
      .update(tag)
      .update(get_nonce(input))
      .update(input.public_key)
      .update(input.digest)
      .finish();
}

inline size_t get_group_count(size_t input_count) { return (input_count + lane_count - 1) / lane_count; }

inline size_t count_used_lanes(size_t input_count, size_t group) {
  return std::min(input_count - group * lane_count, lane_count);
}

inline bool has_lane(LaneMask mask, size_t index) { return (mask >> index % lane_count & 1) != 0; }

template <class Value>
void wipe_values(std::vector<Value>& values) {
  wipe_bytes({reinterpret_cast<uint8_t*>(values.data()), values.size() * sizeof(Value)});
}

// `get_bytes` returns the 32 big-endian bytes of an input.
template <class Input>
std::vector<Element> load_elements(std::span<const Input> inputs, const auto& get_bytes) {
  std::vector<Element> groups(get_group_count(inputs.size()));
  for (size_t i = 0; i < inputs.size(); ++i) {
    set_lane(groups[i / lane_count], i % lane_count, std::invoke(get_bytes, inputs[i]).data());
  }
  return groups;
}

inline void set_point_lane(AffinePoint& group, size_t lane, const secp256k1_pubkey& point) {
  UncompressedPoint bytes;
  size_t size = bytes.size();
  secp256k1_ec_pubkey_serialize(get_curve_context(), bytes.data(), &size, &point, SECP256K1_EC_UNCOMPRESSED);
  set_lane(group.x, lane, &bytes[x_offset]);
  set_lane(group.y, lane, &bytes[y_offset]);
}

inline secp256k1_pubkey get_point_lane(const AffinePoint& group, size_t lane) {
  UncompressedPoint bytes{SECP256K1_TAG_PUBKEY_UNCOMPRESSED};
  get_lane(group.x, lane, &bytes[x_offset]);
  get_lane(group.y, lane, &bytes[y_offset]);
  secp256k1_pubkey point;
  TUVALO_ASSERT(secp256k1_ec_pubkey_parse(get_curve_context(), &point, bytes.data(), bytes.size()) == 1);
  return point;
}

struct NormalizedPoint {
  AffinePoint point;
  LaneMask is_infinity;
};

// Takes one inversion for all groups (Montgomery's trick). A z of zero is replaced by one, so that it cannot affect
// the other groups.
TUVALO_VECTOR inline std::vector<NormalizedPoint> normalize_points(std::vector<Point>& points) {
  std::vector<NormalizedPoint> results(points.size());
  Element product = make_element(1);
  for (size_t group = 0; group < points.size(); ++group) {
    Element& z = points[group].z;
    results[group].is_infinity = compare_limbs(normalize_element(z), make_element(0));
    z = select_element(results[group].is_infinity, make_element(1), z);
    results[group].point.x = product;
    product = product * z;
  }
  Element inverse = invert_element(product);
  for (size_t group = points.size(); group-- > 0;) {
    const Element z_inverse = inverse * results[group].point.x;
    inverse = inverse * points[group].z;
    results[group].point = {normalize_element(points[group].x * z_inverse),
                            normalize_element(points[group].y * z_inverse)};
  }
  // Projective coordinates tell something of the scalar.
  wipe_values(points);
  return results;
}

TUVALO_VECTOR inline BaseTablePtr compute_base_table(const secp256k1_pubkey& base) {
  BaseWindow first_window;
  secp256k1_pubkey multiple = base;
  for (size_t i = 0; i < max_digit; ++i) {
    if (i > 0) multiple = crypto::add_points(multiple, base);
    set_point_lane(first_window[i / lane_count], i % lane_count, multiple);
  }
  constexpr size_t row_size = first_window.size();
  std::vector<Point> points(window_count * row_size);
  for (size_t i = 0; i < points.size(); ++i) {
    points[i] = i < row_size ? make_point(first_window[i]) : points[i - row_size];
    for (size_t bit = 0; i >= row_size && bit < window_bits; ++bit) points[i] = double_point(points[i]);
  }
  const std::vector<NormalizedPoint> normalized = normalize_points(points);
  const auto table = std::make_shared<BaseTable>();
  for (size_t i = 0; i < normalized.size(); ++i) (*table)[i / row_size][i % row_size] = normalized[i].point;
  return table;
}

inline BaseTablePtr compute_generator_table() {
  FixedBytes<32> one{};
  one.back() = 1;
  secp256k1_pubkey generator;
  TUVALO_ASSERT(secp256k1_ec_pubkey_create(get_curve_context(), &generator, one.data()) == 1);
  return compute_base_table(generator);
}

// Null for an invalid key.
inline BaseTablePtr compute_negated_key_table(const PublicKey& key) {
  std::optional<secp256k1_pubkey> point = parse_point(key);
  if (!point) return nullptr;
  TUVALO_ASSERT(secp256k1_ec_pubkey_negate(get_curve_context(), &*point) == 1);
  return compute_base_table(*point);
}

struct PlannedInput {
  const SignedDigest* input = nullptr;
  BaseTablePtr key_table;  // of the negated key, if that is frequent
};

struct KeyProduct {
  Point point;
  LaneMask is_key_valid;
};

// -eP for one group, whose inputs without a table come first. Tables cost a seventh of multiply_point().
TUVALO_VECTOR inline KeyProduct multiply_negated_keys(std::span<const PlannedInput> group, const Scalar& challenge) {
  if (!group.front().key_table) {
    const LiftedPoint key =
        lift_x(load_elements(group, [](const PlannedInput& entry) { return entry.input->public_key; }).front());
    return {multiply_point({key.point.x, reduce_sum(-key.point.y)}, challenge), key.is_valid};
  }
  boost::container::static_vector<LaneBase, lane_count> bases;
  for (size_t lane = 0; lane < group.size(); ++lane) {
    const BaseTable* table = group[lane].key_table.get();
    if (bases.empty() || bases.back().table != table) bases.push_back({table, LaneMask(all_lanes << lane)});
  }
  return {add_base_multiple(make_infinity(), challenge, {bases.data(), bases.size()}, group.size()), all_lanes};
}

class VectorBackend final : public CurveBackend {
 public:
  size_t get_min_input_count() const override { return min_used_lane_count; }

  TUVALO_VECTOR std::vector<std::optional<secp256k1_pubkey>> parse_points(
      std::span<const PublicKey> keys) const override {
    const std::vector<LiftedPoint> lifted = lift_elements(load_elements(keys, std::identity()));
    std::vector<std::optional<secp256k1_pubkey>> points(keys.size());
    for (size_t i = 0; i < keys.size(); ++i) {
      const LiftedPoint& group = lifted[i / lane_count];
      if (has_lane(group.is_valid, i)) points[i] = get_point_lane(group.point, i % lane_count);
    }
    return points;
  }

  TUVALO_VECTOR std::vector<std::optional<SecretKey>> compute_shared_points(
      const SecretKey& secret, std::span<const PublicKey> keys) const override {
    const std::vector<LiftedPoint> lifted = lift_elements(load_elements(keys, std::identity()));
    std::vector<Scalar> scalar(1);
    for (size_t lane = 0; lane < lane_count; ++lane) set_lane(scalar.front(), lane, secret.bytes.data());
    std::vector<Point> products(lifted.size());
    for (size_t group = 0; group < lifted.size(); ++group) {
      products[group] = multiply_point(lifted[group].point, scalar.front());
    }
    wipe_values(scalar);

    std::vector<NormalizedPoint> normalized = normalize_points(products);
    std::vector<std::optional<SecretKey>> shared_points(keys.size());
    for (size_t i = 0; i < keys.size(); ++i) {
      if (!has_lane(lifted[i / lane_count].is_valid, i)) continue;
      get_lane(normalized[i / lane_count].point.x, i % lane_count, shared_points[i].emplace().bytes.data());
    }
    wipe_values(normalized);
    return shared_points;
  }

  TUVALO_VECTOR std::vector<secp256k1_pubkey> compute_generator_multiples(
      std::span<const SecretKey> scalars) const override {
    std::vector<Scalar> scalar_groups = load_elements(scalars, &SecretKey::bytes);
    std::vector<Point> products(scalar_groups.size());
    for (size_t group = 0; group < products.size(); ++group) {
      products[group] =
          add_base_multiple(make_infinity(), scalar_groups[group], generator_, count_used_lanes(scalars.size(), group));
    }
    wipe_values(scalar_groups);

    const std::vector<NormalizedPoint> normalized = normalize_points(products);
    std::vector<secp256k1_pubkey> multiples(scalars.size());
    for (size_t i = 0; i < scalars.size(); ++i)
      multiples[i] = get_point_lane(normalized[i / lane_count].point, i % lane_count);
    return multiples;
  }

  TUVALO_VECTOR std::vector<PublicKey> add_generator_multiples(std::span<const secp256k1_pubkey> points,
                                                               std::span<const SecretKey> scalars) const override {
    std::vector<Scalar> scalar_groups = load_elements(scalars, &SecretKey::bytes);
    std::vector<AffinePoint> point_groups(scalar_groups.size());
    for (size_t i = 0; i < points.size(); ++i) set_point_lane(point_groups[i / lane_count], i % lane_count, points[i]);
    std::vector<Point> sums(point_groups.size());
    for (size_t group = 0; group < sums.size(); ++group) {
      sums[group] = add_base_multiple(make_point(point_groups[group]), scalar_groups[group], generator_,
                                      count_used_lanes(scalars.size(), group));
    }
    wipe_values(scalar_groups);

    const std::vector<NormalizedPoint> normalized = normalize_points(sums);
    std::vector<PublicKey> x_coordinates(points.size());
    for (size_t i = 0; i < points.size(); ++i) {
      TUVALO_ASSERT(!has_lane(normalized[i / lane_count].is_infinity, i));
      get_lane(normalized[i / lane_count].point.x, i % lane_count, x_coordinates[i].data());
    }
    return x_coordinates;
  }

  std::vector<bool> verify_signatures(std::span<const SignedDigest> inputs) const override {
    const std::vector<PlannedInput> plan = plan_verification(inputs);
    size_t library_count = std::ranges::count(plan, BaseTablePtr(), &PlannedInput::key_table) % lane_count;
    if (library_count >= min_used_lane_count) library_count = 0;
    std::vector<bool> verdicts(inputs.size());
    for (const PlannedInput& entry : std::span(plan).first(library_count)) {
      verdicts[entry.input - inputs.data()] = get_library_backend().verify_signatures({entry.input, 1}).front();
    }
    if (library_count < plan.size()) verify_in_lanes(std::span(plan).subspan(library_count), inputs, verdicts);
    return verdicts;
  }

 private:
  // BIP-340: R = sG - eP must not be infinity, and must have an even y and the signature's x coordinate.
  // Sets the verdicts of those `inputs` that `plan` names.
  TUVALO_VECTOR void verify_in_lanes(std::span<const PlannedInput> plan, std::span<const SignedDigest> inputs,
                                     std::vector<bool>& verdicts) const {
    const auto load_planned = [&](const auto& get_bytes) {
      return load_elements(plan, [&](const PlannedInput& entry) { return get_bytes(*entry.input); });
    };
    const std::vector<Element> nonces = load_planned(get_nonce);
    const std::vector<Scalar> responses = load_planned(get_response);
    // A challenge above the group order needs no reduction, because it yields the same multiple.
    const std::vector<Scalar> challenges = load_planned(compute_challenge);
    std::vector<Point> sums(nonces.size());
    std::vector<LaneMask> valid_keys(nonces.size());
    for (size_t group = 0; group < sums.size(); ++group) {
      const auto members = plan.subspan(group * lane_count, count_used_lanes(plan.size(), group));
      const KeyProduct product = multiply_negated_keys(members, challenges[group]);
      valid_keys[group] = product.is_key_valid;
      sums[group] = add_base_multiple(product.point, responses[group], generator_, members.size());
    }

    const std::vector<NormalizedPoint> normalized = normalize_points(sums);
    for (size_t i = 0; i < plan.size(); ++i) {
      const size_t group = i / lane_count;
      const auto& [point, is_infinity] = normalized[group];
      // `point.x` is below p, so a nonce that is not cannot equal it.
      const LaneMask is_valid =
          valid_keys[group] & ~is_infinity & ~find_odd_lanes(point.y) & compare_limbs(point.x, nonces[group]);
      const SignedDigest& input = *plan[i].input;
      verdicts[&input - inputs.data()] =
          has_lane(is_valid, i) && std::ranges::lexicographical_compare(get_response(input), group_order);
    }
  }

  TUVALO_VECTOR static std::vector<LiftedPoint> lift_elements(const std::vector<Element>& x_groups) {
    std::vector<LiftedPoint> lifted(x_groups.size());
    for (size_t group = 0; group < x_groups.size(); ++group) lifted[group] = lift_x(x_groups[group]);
    return lifted;
  }

  // Orders the inputs so that those of one key are adjacent, and those without a table come first.
  std::vector<PlannedInput> plan_verification(std::span<const SignedDigest> inputs) const {
    std::vector<PlannedInput> plan;
    plan.reserve(inputs.size());
    for (const SignedDigest& input : inputs) plan.push_back({&input});
    const auto get_key = [](const PlannedInput& entry) -> const PublicKey& { return entry.input->public_key; };
    std::ranges::sort(plan, {}, get_key);
    for (auto begin = plan.begin(); begin != plan.end();) {
      const PublicKey& key = get_key(*begin);
      const auto end =
          std::ranges::find_if(begin, plan.end(), [&](const auto& other) { return other != key; }, get_key);
      const BaseTablePtr table = key_tables_.find_value(key, end - begin, compute_negated_key_table);
      for (; begin != end; ++begin) begin->key_table = table;
    }
    std::ranges::stable_partition(plan, [](const PlannedInput& entry) { return !entry.key_table; });
    return plan;
  }

  BaseTablePtr generator_table_ = compute_generator_table();
  std::array<LaneBase, 1> generator_{{{generator_table_.get()}}};
  mutable FrequentKeyCache<BaseTable> key_tables_{max_key_table_count, min_key_use_count};
};

inline const CurveBackend* find_supported_backend() {
  if (!has_instructions()) return nullptr;
  // Never destroyed, so a thread that outlives main() does not lose its tables.
  static const auto* const backend = new VectorBackend();
  return backend;
}

}  // namespace tuvalo::crypto::TUVALO_VECTOR_NAMESPACE
