#include "util/codec.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "util/strong_int.hpp"

namespace tuvalo {
namespace {

enum class Color : uint8_t { red, green };
constexpr Color get_last_value(Color /*unused*/) { return Color::green; }

struct Empty {
  TUVALO_FIELDS()
};

struct Sample {
  StrongInt<struct SampleTag, uint16_t> number;
  Color color{};
  std::optional<bool> flag;
  std::vector<std::variant<Empty, std::string>> items;
  std::map<uint8_t, FixedBytes<2>> table;
  TUVALO_FIELDS(number, color, flag, items, table)
};

Bytes encode_sample() {
  return encode(Sample{decltype(Sample::number)(258), Color::green, true, {Empty{}, "a"}, {{1, {2, 3}}, {4, {5, 6}}}});
}

struct Extended {
  uint8_t old_field = 0;
  uint8_t new_field = 7;
  TUVALO_FIELDS(old_field, since_format<2>, new_field)
};

TEST(Codec, SkipsFieldsThatAnOlderFormatLacks) {
  const Bytes bytes = encode(Extended{1, 2});
  EXPECT_EQ(bytes, (Bytes{1, 2}));
  EXPECT_EQ(decode<Extended>(bytes)->new_field, 2);

  Decoder decoder(bytes);
  decoder.set_format_version(1);
  const auto value = decoder.read<Extended>();
  EXPECT_EQ(value.old_field, 1);
  EXPECT_EQ(value.new_field, 7);
  EXPECT_EQ(decoder.get_remaining().size(), 1U);
}

TEST(Codec, MatchesTheDocumentedLayout) {
  EXPECT_EQ(to_hex(encode_sample()), "0201010101020000000001010000006102000000010203040506");
}

TEST(Codec, LongRunsOfSmallAndLargeFieldsKeepTheirOrder) {
  using Element = std::tuple<uint8_t, FixedBytes<100>, uint64_t, std::optional<FixedBytes<200>>>;
  std::vector<Element> elements;
  for (uint8_t index = 0; index < 200; ++index) {
    elements.emplace_back(index, FixedBytes<100>{index}, index, std::nullopt);
    if (index % 23 == 0) std::get<3>(elements.back()) = FixedBytes<200>{index};
  }
  EXPECT_EQ(decode<std::vector<Element>>(encode(elements)).value(), elements);
}

TEST(Codec, RejectsEveryTruncationAndTrailingBytes) {
  Bytes bytes = encode_sample();
  for (size_t size = 0; size < bytes.size(); ++size) EXPECT_FALSE(decode<Sample>(ByteView(bytes).first(size)));
  EXPECT_TRUE(decode<Sample>(bytes));
  bytes.push_back(0);
  EXPECT_FALSE(decode<Sample>(bytes));
}

TEST(Codec, RefusesAShortEncodingOfAHugeValue) {
  using Element = std::optional<FixedBytes<4095>>;
  const auto encode_absent = [](size_t count) { return encode(std::vector<std::optional<bool>>(count)); };
  EXPECT_EQ(decode<std::vector<Element>>(encode_absent(100)).value().size(), 100U);
  EXPECT_EQ(decode<std::vector<Element>>(encode_absent(100'000)).error().message,
            "malformed encoding: the decoded value exceeds the memory limit");
}

TEST(Codec, ChargesEveryContainerToOneMemoryLimit) {
  using Value = std::tuple<std::vector<std::vector<std::optional<uint8_t>>>, std::map<uint8_t, uint8_t>,
                           std::shared_ptr<uint64_t>>;
  const Bytes bytes = encode(Value{{{1, 2}, {3}}, {{4, 5}}, std::make_shared<uint64_t>(6)});
  constexpr size_t needed_size = 2 * sizeof(Bytes) + 3 * sizeof(std::optional<uint8_t>) + (2 + 32) + (8 + 32);
  for (const size_t memory_limit : {needed_size - 1, needed_size}) {
    Decoder decoder(bytes, memory_limit);
    decoder.read<Value>();
    EXPECT_EQ(decoder.is_valid(), memory_limit == needed_size);
  }
}

TEST(Codec, AcceptsOnlyCanonicalEncodings) {
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 20000; ++iteration) {
    Bytes bytes = encode_sample();
    bytes[random() % bytes.size()] = random() % 8;
    const auto decoded = decode<Sample>(bytes);
    ASSERT_TRUE(!decoded || encode(*decoded) == bytes) << to_hex(bytes);
  }
}

}  // namespace
}  // namespace tuvalo
