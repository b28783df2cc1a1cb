#include "promises/entry_tag.hpp"

#include <gtest/gtest.h>

#include <bit>
#include <set>

namespace tuvalo::promises {
namespace {

TEST(EntryTag, DependsOnEveryBitOfTheEntry) {
  std::set<EntryTag> tags{compute_entry_tag({}), compute_entry_tag({})};
  for (size_t bit = 0; bit < 8 * sizeof(crypto::OrderEntry); ++bit) {
    crypto::SealedEntry bytes{};
    bytes.at(bit / 8) = 1U << (bit % 8);
    tags.insert(compute_entry_tag(std::bit_cast<crypto::OrderEntry>(bytes)));
  }
  EXPECT_EQ(tags.size(), 1 + 8 * sizeof(crypto::OrderEntry));
}

}  // namespace
}  // namespace tuvalo::promises
