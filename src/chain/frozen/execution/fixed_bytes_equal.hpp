// Equality of keys and ids that compiles to a few loads. GCC 12 calls memcmp for the comparison of two arrays.
#pragma once

#include <cstring>

#include "util/bytes.hpp"

namespace tuvalo::frozen {

struct FixedBytesEqual {
  template <size_t Size>
  bool operator()(const FixedBytes<Size>& left, const FixedBytes<Size>& right) const {
    return std::memcmp(left.data(), right.data(), Size) == 0;
  }
};

}  // namespace tuvalo::frozen
