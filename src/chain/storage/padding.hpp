// Encryption hides contents but not sizes, so private data is padded with zeros before it is sealed.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>

namespace tuvalo::storage {

// The unit for one height's account updates. The updates of about 100 orders fit in it.
inline constexpr size_t update_padding_bytes = 32 << 10;

// Rounds up to a multiple of `unit_bytes`, and above eight units to one of eight sizes per doubling.
constexpr size_t get_padded_size(size_t size, size_t unit_bytes) {
  const size_t step = std::max(unit_bytes, std::bit_floor(size) / 8);
  return std::max(step, (size + step - 1) / step * step);
}

}  // namespace tuvalo::storage
