#include "promises/entry_tag.hpp"

#include <bit>

#include "crypto/random.hpp"

namespace tuvalo::promises {

EntryTag compute_entry_tag(const crypto::OrderEntry& entry) {
  using Words = std::array<uint64_t, sizeof entry / sizeof(uint64_t)>;
  static_assert(sizeof entry % sizeof(EntryTag) == 0);
  static const auto key = std::bit_cast<Words>(crypto::get_system_random().generate_bytes<sizeof entry>());
  const auto words = std::bit_cast<Words>(entry);
  unsigned __int128 sum = 0;
  for (size_t i = 0; i < words.size(); i += 2)
    sum += static_cast<unsigned __int128>(words[i] + key[i]) * (words[i + 1] + key[i + 1]);
  return std::bit_cast<EntryTag>(sum);
}

}  // namespace tuvalo::promises
