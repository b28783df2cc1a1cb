// Byte containers and their text form.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "util/result.hpp"

namespace tuvalo {

using Bytes = std::vector<uint8_t>;
using ByteView = std::span<const uint8_t>;
using MutableByteView = std::span<uint8_t>;
template <size_t N>
using FixedBytes = std::array<uint8_t, N>;

inline ByteView to_bytes(std::string_view text) { return {reinterpret_cast<const uint8_t*>(text.data()), text.size()}; }
inline std::string_view to_text(ByteView bytes) { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }

// The memory of a contiguous range of values without padding.
template <class Range>
ByteView view_bytes(const Range& values) {
  static_assert(std::has_unique_object_representations_v<typename Range::value_type>);
  return {reinterpret_cast<const uint8_t*>(values.data()), values.size() * sizeof(typename Range::value_type)};
}
template <class T>
MutableByteView view_mutable_bytes(std::vector<T>& values) {
  return {reinterpret_cast<uint8_t*>(values.data()), view_bytes(values).size()};
}

std::string to_hex(ByteView bytes);
// Accepts either letter case.
[[nodiscard]] Result<Bytes> parse_hex(std::string_view text);

template <size_t N>
[[nodiscard]] Result<FixedBytes<N>> parse_fixed_hex(std::string_view text) {
  if (text.size() != 2 * N) return make_error("expected {} hexadecimal digits, found {}", 2 * N, text.size());
  const Bytes bytes = TUVALO_TRY(parse_hex(text));
  FixedBytes<N> fixed{};
  std::ranges::copy(bytes, fixed.begin());
  return fixed;
}

// Hash function for digests and keys in hash maps. It is keyed per process, so peers cannot construct collisions.
struct FixedBytesHash {
  using is_avalanching = void;  // NOLINT(readability-identifier-naming)
  size_t operator()(ByteView bytes) const;
};

}  // namespace tuvalo
