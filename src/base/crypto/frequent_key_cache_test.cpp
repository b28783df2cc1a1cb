#include "crypto/frequent_key_cache.hpp"

#include <gtest/gtest.h>

namespace tuvalo::crypto {
namespace {

class FrequentKeyCacheTest : public testing::Test {
 protected:
  // The value of a key is its first byte. Returns 0 for a miss.
  int find_value(uint8_t key_byte, size_t use_count) {
    const auto value = cache_.find_value({key_byte}, use_count, [&](const PublicKey& key) {
      ++creation_count_;
      return std::make_shared<int>(key.front());
    });
    return value ? *value : 0;
  }

  FrequentKeyCache<int> cache_{1, 10};
  int creation_count_ = 0;
};

TEST_F(FrequentKeyCacheTest, CreatesAValueOnceAfterTheMinimumUseCount) {
  EXPECT_EQ(find_value(1, 9), 0);
  EXPECT_EQ(find_value(1, 1), 1);
  EXPECT_EQ(find_value(1, 0), 1);
  EXPECT_EQ(creation_count_, 1);
}

TEST_F(FrequentKeyCacheTest, ReplacesAKeyThatIsNoLongerUsed) {
  EXPECT_EQ(find_value(1, 1'000), 1);
  EXPECT_EQ(find_value(2, 10), 0);
  EXPECT_EQ(find_value(1, 0), 1);
  EXPECT_EQ(find_value(2, 9), 0);
  EXPECT_EQ(find_value(1, 0), 0);
  EXPECT_EQ(find_value(2, 1), 2);
}

TEST_F(FrequentKeyCacheTest, CreatesNothingForKeysThatAlternate) {
  for (int turn = 0; turn < 100; ++turn) EXPECT_EQ(find_value(1 + turn % 2, 9), 0);
  EXPECT_EQ(creation_count_, 0);
}

}  // namespace
}  // namespace tuvalo::crypto
