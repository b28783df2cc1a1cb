// Storage for key material that is overwritten when it goes out of scope.
#pragma once

#include "util/codec.hpp"

namespace tuvalo::crypto {

// Overwrites `bytes` with zeros. The compiler cannot remove the write.
void wipe_bytes(MutableByteView bytes);
// Takes a time that depends only on the sizes.
bool is_equal_in_constant_time(ByteView left, ByteView right);

template <size_t N>
struct SecretBytes {
  SecretBytes() = default;
  explicit SecretBytes(const FixedBytes<N>& value) : bytes(value) {}
  SecretBytes(const SecretBytes&) = default;
  SecretBytes& operator=(const SecretBytes&) = default;
  ~SecretBytes() { wipe_bytes(bytes); }

  bool operator==(const SecretBytes& other) const { return is_equal_in_constant_time(bytes, other.bytes); }

  FixedBytes<N> bytes{};
  TUVALO_FIELDS(bytes)
};

using SecretKey = SecretBytes<32>;

}  // namespace tuvalo::crypto
