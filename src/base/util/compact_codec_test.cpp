#include "util/compact_codec.hpp"

#include <gtest/gtest.h>

namespace tuvalo {
namespace {

template <class T>
struct Compact {
  T value{};

  void encode_to(Encoder& encoder) const { CompactEncoder(encoder).write(value); }
  void decode_from(Decoder& decoder) { CompactDecoder(decoder).read(value); }
};

template <class T>
void expect_encoding(const T& value, const Bytes& expected) {
  EXPECT_EQ(encode(Compact<T>{value}), expected);
  EXPECT_EQ(decode<Compact<T>>(expected).value().value, value);
}

TEST(CompactCodec, IntegersHaveTheirShortestEncoding) {
  expect_encoding<uint8_t>(200, {200});
  expect_encoding<uint16_t>(127, {127});
  expect_encoding<uint32_t>(300, {0xac, 2});
  expect_encoding<int64_t>(-1, {1});
  expect_encoding<int32_t>(-65, {0x81, 1});
  expect_encoding<int64_t>(INT64_MIN, {0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1});
  expect_encoding<int64_t>(INT64_MAX, {0xfe, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1});
  expect_encoding<std::vector<std::optional<std::variant<bool, uint64_t>>>>({std::nullopt, uint64_t{5}},
                                                                            {2, 0, 1, 1, 5});
}

TEST(CompactCodec, AListLargerThanTheBufferRoundTrips) {
  Compact<std::vector<std::variant<uint64_t, FixedBytes<32>>>> list;
  for (uint64_t index = 0; index < 1'000; ++index) {
    list.value.emplace_back(index * index * index);
    list.value.emplace_back(FixedBytes<32>{static_cast<uint8_t>(index)});
  }
  EXPECT_EQ(decode<decltype(list)>(encode(list)).value().value, list.value);
}

TEST(CompactCodec, RefusesAShortEncodingOfAHugeList) {
  const Bytes bytes = encode(Compact<std::vector<uint8_t>>{Bytes(100'000)});
  using List = std::vector<std::optional<std::variant<bool, FixedBytes<4096>>>>;
  EXPECT_EQ(decode<Compact<List>>(bytes).error().message,
            "malformed encoding: the decoded value exceeds the memory limit");
}

TEST(CompactCodec, EveryOtherEncodingIsRefused) {
  EXPECT_FALSE(decode<Compact<uint64_t>>(Bytes{0x80, 0}));
  EXPECT_FALSE(decode<Compact<uint64_t>>(Bytes{0x80}));
  EXPECT_FALSE(decode<Compact<uint64_t>>(Bytes{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 2}));
  EXPECT_FALSE(decode<Compact<uint16_t>>(Bytes{0x80, 0x80, 4}));
  EXPECT_FALSE((decode<Compact<std::variant<bool, uint64_t>>>(Bytes{2, 0})));
  EXPECT_FALSE(decode<Compact<std::vector<uint64_t>>>(Bytes{0xff, 0xff, 0xff, 0xff, 15, 1}));
}

}  // namespace
}  // namespace tuvalo
