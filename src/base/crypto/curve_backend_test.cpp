// Each vector backend must return what libsecp256k1 returns.
#include "crypto/curve_backend.hpp"

#include <gtest/gtest.h>

#include "crypto/random.hpp"

namespace tuvalo::crypto {
namespace {

constexpr std::string_view prime_hex = "fffffffffffffffffffffffffffffffffffffffffffffffffffffffefffffc2f";
constexpr std::string_view order_hex = "fffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141";

Hash parse_integer(std::string_view hex) { return parse_fixed_hex<32>(hex).value(); }

// `base` with its last byte changed by `offset`.
Hash offset_integer(Hash base, int offset) {
  base.back() += offset;
  return base;
}

secp256k1_pubkey multiply_generator(const SecretKey& scalar) {
  secp256k1_pubkey point;
  EXPECT_EQ(secp256k1_ec_pubkey_create(get_curve_context(), &point, scalar.bytes.data()), 1);
  return point;
}

// The secret key or its negation, whichever has a public key whose y has the given parity.
SecretKey choose_parity(SecretKey scalar, bool is_odd) {
  const secp256k1_pubkey point = multiply_generator(scalar);
  const secp256k1_pubkey even_point = parse_point(get_x_coordinate(point)).value();
  if ((secp256k1_ec_pubkey_cmp(get_curve_context(), &point, &even_point) != 0) != is_odd) {
    EXPECT_EQ(secp256k1_ec_seckey_negate(get_curve_context(), scalar.bytes.data()), 1);
  }
  return scalar;
}

// A signature (r, s) for which sG - eP is `nonce` times G, or infinity without a `nonce`.
SignedDigest make_signature(const SecretKey& secret, const Hash& r, const std::optional<SecretKey>& nonce) {
  SignedDigest input{get_x_coordinate(multiply_generator(secret)), Hash{7}};
  const Hash tag = compute_sha256(to_bytes("BIP0340/challenge"));
  const Hash e = Hasher().update(tag).update(tag).update(r).update(input.public_key).update(input.digest).finish();
  Hash s = choose_parity(secret, false).bytes;
  EXPECT_EQ(secp256k1_ec_seckey_tweak_mul(get_curve_context(), s.data(), e.data()), 1);
  EXPECT_TRUE(!nonce || secp256k1_ec_seckey_tweak_add(get_curve_context(), s.data(), nonce->bytes.data()) == 1);
  std::ranges::copy(s, std::ranges::copy(r, input.signature.begin()).out);
  return input;
}

class CurveBackendTest : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    if (vector_ == nullptr) GTEST_SKIP() << "the processor lacks " << GetParam();
  }

  // Every digit in the lowest window, every single bit, repeated bytes, values near the group order, and random ones.
  std::vector<SecretKey> make_scalars() {
    std::vector<SecretKey> scalars;
    for (int value = 1; value <= 64; ++value) {
      scalars.emplace_back(offset_integer({}, value));
      scalars.emplace_back(offset_integer(parse_integer(order_hex), -value));
    }
    for (int bit = 0; bit < 256; ++bit) scalars.emplace_back().bytes[bit / 8] = 1 << bit % 8;
    for (int byte = 1; byte < 255; ++byte) scalars.emplace_back().bytes.fill(byte);
    for (int i = 0; i < 1'000; ++i) scalars.push_back(derive_scalar(random_.generate_bytes<32>()));
    return scalars;
  }

  // Values near zero and on both sides of the prime, and random ones. About half of those below it are on the curve.
  std::vector<PublicKey> make_keys(size_t random_count) {
    std::vector<PublicKey> keys(1);
    keys.front().fill(0xff);
    for (int value = 0; value < 16; ++value) {
      keys.push_back(offset_integer({}, value));
      keys.push_back(offset_integer(parse_integer(prime_hex), value - 8));
    }
    for (size_t i = 0; i < random_count; ++i) keys.push_back(random_.generate_bytes<32>());
    return keys;
  }

  const CurveBackend& library_ = get_library_backend();
  const CurveBackend* vector_ = GetParam() == "ifma" ? ifma::find_backend() : avx2::find_backend();
  SeededRandom random_{1};
};

TEST_P(CurveBackendTest, ParsesTheSamePoints) {
  const std::vector<PublicKey> keys = make_keys(1'000);
  const auto expected = library_.parse_points(keys);
  const auto actual = vector_->parse_points(keys);
  for (size_t i = 0; i < keys.size(); ++i) {
    ASSERT_EQ(actual[i].has_value(), expected[i].has_value()) << to_hex(keys[i]);
    ASSERT_TRUE(!actual[i] || secp256k1_ec_pubkey_cmp(get_curve_context(), &*actual[i], &*expected[i]) == 0);
  }
}

TEST_P(CurveBackendTest, ComputesTheSameSharedPoints) {
  for (const SecretKey& secret : make_scalars()) {
    const std::array keys{random_.generate_bytes<32>(), get_x_coordinate(multiply_generator(secret))};
    ASSERT_EQ(vector_->compute_shared_points(secret, keys), library_.compute_shared_points(secret, keys))
        << to_hex(secret.bytes);
  }
}

TEST_P(CurveBackendTest, InvalidKeysDoNotAffectOtherSharedPoints) {
  const std::vector<PublicKey> keys = make_keys(200);
  const SecretKey secret = derive_scalar(random_.generate_bytes<32>());
  EXPECT_EQ(vector_->compute_shared_points(secret, keys), library_.compute_shared_points(secret, keys));
}

TEST_P(CurveBackendTest, AddsTheSameGeneratorMultiples) {
  const std::vector<SecretKey> scalars = make_scalars();
  std::vector<secp256k1_pubkey> random_points, equal_points;
  for (const SecretKey& scalar : scalars) {
    random_points.push_back(multiply_generator(derive_scalar(random_.generate_bytes<32>())));
    equal_points.push_back(multiply_generator(scalar));
  }
  for (const auto& points : {random_points, equal_points}) {
    EXPECT_EQ(vector_->add_generator_multiples(points, scalars), library_.add_generator_multiples(points, scalars));
  }
}

TEST_P(CurveBackendTest, AdditionPassesThroughInfinity) {
  // The point is -G, and the scalar's lowest digit is 1.
  const std::array points{multiply_generator(SecretKey(offset_integer(parse_integer(order_hex), -1)))};
  const std::array scalars{SecretKey(offset_integer({}, 33))};
  EXPECT_EQ(vector_->add_generator_multiples(points, scalars), library_.add_generator_multiples(points, scalars));
}

TEST_P(CurveBackendTest, AcceptsAnyInputCount) {
  std::vector<secp256k1_pubkey> points;
  std::vector<SecretKey> scalars;
  while (points.size() <= 25) {
    EXPECT_EQ(vector_->add_generator_multiples(points, scalars), library_.add_generator_multiples(points, scalars));
    points.push_back(multiply_generator(derive_scalar(random_.generate_bytes<32>())));
    scalars.push_back(derive_scalar(random_.generate_bytes<32>()));
  }
}

TEST_P(CurveBackendTest, RejectsExactlyTheSignaturesWithFlippedBits) {
  std::vector<SignedDigest> inputs;
  std::vector<bool> expected;
  for (size_t bit = 0; bit < 8 * sizeof(SignedDigest); ++bit) {
    const SigningKey key = SigningKey::from_seed(random_.generate_bytes<32>());
    const Hash digest = random_.generate_bytes<32>();
    inputs.push_back({key.get_public_key(), digest, key.sign(digest)});
    auto bytes = std::bit_cast<FixedBytes<sizeof(SignedDigest)>>(inputs.back());
    bytes[bit / 8] ^= 1 << bit % 8;
    inputs.push_back(std::bit_cast<SignedDigest>(bytes));
    expected.insert(expected.end(), {true, false});
  }
  EXPECT_EQ(library_.verify_signatures(inputs), expected);
  EXPECT_EQ(vector_->verify_signatures(inputs), expected);
}

// A valid signature precedes each invalid one, which must not affect it.
TEST_P(CurveBackendTest, RejectsOddNoncesInfinityAndValuesOutOfRange) {
  std::vector<SignedDigest> inputs;
  std::vector<bool> expected;
  for (const PublicKey& value : make_keys(8)) {
    const SecretKey secret = derive_scalar(random_.generate_bytes<32>());
    const SecretKey nonce = derive_scalar(random_.generate_bytes<32>());
    const Hash r = get_x_coordinate(multiply_generator(nonce));
    const SignedDigest valid = make_signature(secret, r, choose_parity(nonce, false));
    const auto replace_response = [&](const Hash& s) {
      SignedDigest input = valid;
      std::ranges::copy(s, &input.signature[32]);
      return input;
    };
    for (const SignedDigest& invalid :
         {make_signature(secret, r, choose_parity(nonce, true)), make_signature(secret, value, {}),
          SignedDigest{value, valid.digest, valid.signature}, replace_response(value),
          replace_response(parse_integer(order_hex))}) {
      inputs.insert(inputs.end(), {valid, invalid});
      expected.insert(expected.end(), {true, false});
    }
  }
  EXPECT_EQ(library_.verify_signatures(inputs), expected);
  EXPECT_EQ(vector_->verify_signatures(inputs), expected);
}

// Each call repeats a few keys, one of them invalid, so that later calls mix keys with and without a table.
TEST_P(CurveBackendTest, FrequentKeysGetTheSameVerdicts) {
  std::vector<SignedDigest> pool;
  const std::array secrets{derive_scalar({1}), derive_scalar({2}), derive_scalar({3})};
  for (size_t i = 0; i < 200; ++i) {
    const SecretKey secret = i % 16 == 0 ? derive_scalar(random_.generate_bytes<32>()) : secrets[i % secrets.size()];
    const SecretKey nonce = derive_scalar(random_.generate_bytes<32>());
    const Hash r = get_x_coordinate(multiply_generator(nonce));
    const SignedDigest valid = make_signature(secret, r, choose_parity(nonce, false));
    const std::array invalid{make_signature(secret, r, choose_parity(nonce, true)), make_signature(secret, r, {}),
                             SignedDigest{valid.public_key, r, valid.signature},
                             SignedDigest{parse_integer(prime_hex), valid.digest, valid.signature}};
    pool.insert(pool.end(), {valid, invalid[i % invalid.size()]});
  }
  const std::vector<bool> pool_verdicts = library_.verify_signatures(pool);
  ASSERT_EQ(std::ranges::count(pool_verdicts, true), pool.size() / 2);

  for (size_t call = 0; call < 400; ++call) {
    std::vector<SignedDigest> inputs;
    std::vector<bool> expected;
    while (inputs.size() < call % 70) {
      const size_t index = std::bit_cast<uint32_t>(random_.generate_bytes<4>()) % pool.size();
      inputs.push_back(pool[index]);
      expected.push_back(pool_verdicts[index]);
    }
    ASSERT_EQ(vector_->verify_signatures(inputs), expected) << "call " << call;
  }
}

INSTANTIATE_TEST_SUITE_P(InstructionSet, CurveBackendTest, testing::Values("ifma", "avx2"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace tuvalo::crypto
