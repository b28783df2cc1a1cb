#include "promises/entry_tag.hpp"

#include <bit>

#include "crypto/random.hpp"

namespace tuvalo::promises {

EntryTag compute_entry_tag(const crypto::BundleEntry& entry, std::span<const crypto::ActionSlot> slots) {
  using WordPair = std::array<uint64_t, 2>;
  constexpr size_t entry_pair_count = (sizeof entry + sizeof(WordPair) - 1) / sizeof(WordPair);
  using SlotPairs = std::array<WordPair, sizeof(crypto::ActionSlot) / sizeof(WordPair)>;
  using Key = std::array<WordPair, entry_pair_count + crypto::max_bundle_slot_count * std::tuple_size_v<SlotPairs>>;
  static const auto key = std::bit_cast<Key>(crypto::get_system_random().generate_bytes<sizeof(Key)>());

  unsigned __int128 sum = 0;
  const WordPair* key_pair = key.data();
  const auto add_pairs = [&](std::span<const WordPair> pairs) {
    for (const auto& [first, second] : pairs) {
      sum += static_cast<unsigned __int128>(first + (*key_pair)[0]) * (second + (*key_pair)[1]);
      ++key_pair;
    }
  };
  std::array<WordPair, entry_pair_count> entry_pairs{};
  std::memcpy(entry_pairs.data(), &entry, sizeof entry);
  add_pairs(entry_pairs);
  for (const crypto::ActionSlot& slot : slots) add_pairs(std::bit_cast<SlotPairs>(slot));
  return std::bit_cast<EntryTag>(sum);
}

}  // namespace tuvalo::promises
