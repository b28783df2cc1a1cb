#include "promises/entry_tag.hpp"

#include <gtest/gtest.h>

#include <bit>
#include <set>

namespace tuvalo::promises {
namespace {

TEST(EntryTag, DependsOnEveryBitOfTheEntryAndTheSlots) {
  std::vector<crypto::ActionSlot> slots(crypto::max_bundle_slot_count);
  std::set<EntryTag> tags{compute_entry_tag({}, slots), compute_entry_tag({}, slots)};
  for (size_t bit = 0; bit < 8 * sizeof(crypto::BundleEntry); ++bit) {
    FixedBytes<sizeof(crypto::BundleEntry)> bytes{};
    bytes.at(bit / 8) = 1U << (bit % 8);
    tags.insert(compute_entry_tag(std::bit_cast<crypto::BundleEntry>(bytes), slots));
  }
  for (uint8_t& byte : view_mutable_bytes(slots)) {
    for (byte = 1; byte != 0; byte <<= 1U) tags.insert(compute_entry_tag({}, slots));
  }
  EXPECT_EQ(tags.size(), 1 + 8 * (sizeof(crypto::BundleEntry) + view_bytes(slots).size()));
}

}  // namespace
}  // namespace tuvalo::promises
