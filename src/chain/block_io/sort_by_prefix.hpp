// Sorts hashes, or values that start with one.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <numeric>
#include <vector>

namespace tuvalo::execution {

// The indexes below `count`, ascending by the 64-bit get_prefix(index), and then by is_less(left_index, right_index).
// A bucket sort: it takes linear time if the prefixes are uniform, and O(n log n) if a trader has chosen them.
std::vector<uint32_t> sort_by_prefix(size_t count, const auto& get_prefix, const auto& is_less) {
  const auto bucket_bits = static_cast<int>(std::bit_width(count | 1));
  const auto get_bucket = [bucket_bits](uint64_t prefix) { return prefix >> (64 - bucket_bits); };
  std::vector<uint64_t> prefixes(count);
  for (uint32_t index = 0; index < count; ++index) prefixes[index] = get_prefix(index);

  std::vector<uint32_t> offsets((size_t{1} << bucket_bits) + 2);
  for (const uint64_t prefix : prefixes) ++offsets[get_bucket(prefix) + 2];
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  std::vector<uint32_t> indexes(count);
  for (uint32_t index = 0; index < count; ++index) indexes[offsets[get_bucket(prefixes[index]) + 1]++] = index;

  const auto precedes = [&](uint32_t left, uint32_t right) {
    return prefixes[left] != prefixes[right] ? prefixes[left] < prefixes[right] : is_less(left, right);
  };
  for (size_t bucket = 0; bucket + 1 < offsets.size(); ++bucket) {
    if (offsets[bucket + 1] - offsets[bucket] < 2) continue;
    std::sort(indexes.begin() + offsets[bucket], indexes.begin() + offsets[bucket + 1], precedes);
  }
  return indexes;
}

}  // namespace tuvalo::execution
