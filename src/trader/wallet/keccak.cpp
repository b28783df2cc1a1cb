#include "wallet/keccak.hpp"

#include <nettle/sha3.h>

#include <bit>

namespace tuvalo::wallet {

// Keccak-256 differs from the library's SHA3-256 only in its padding, so this uses the library's permutation.
FixedBytes<32> compute_keccak_256(ByteView bytes) {
  static_assert(std::endian::native == std::endian::little);
  Bytes padded(bytes.begin(), bytes.end());
  padded.resize((bytes.size() / SHA3_256_BLOCK_SIZE + 1) * SHA3_256_BLOCK_SIZE);
  padded[bytes.size()] ^= 0x01;
  padded.back() ^= 0x80;
  sha3_state state{};
  const MutableByteView state_bytes(reinterpret_cast<uint8_t*>(&state), sizeof state);
  for (size_t offset = 0; offset < padded.size(); offset += SHA3_256_BLOCK_SIZE) {
    for (size_t index = 0; index < SHA3_256_BLOCK_SIZE; ++index) state_bytes[index] ^= padded[offset + index];
    sha3_permute(&state);
  }
  FixedBytes<32> digest{};
  std::ranges::copy(state_bytes.first(digest.size()), digest.begin());
  return digest;
}

}  // namespace tuvalo::wallet
