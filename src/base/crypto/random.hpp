// The source of every key, salt and nonce. Code takes a RandomSource so that a simulation can replay it from a seed.
#pragma once

#include "crypto/hash.hpp"

namespace tuvalo::crypto {

class RandomSource {
 public:
  virtual ~RandomSource() = default;
  virtual void fill(MutableByteView output) = 0;

  template <size_t N>
  FixedBytes<N> generate_bytes() {
    FixedBytes<N> bytes;
    fill(bytes);
    return bytes;
  }

  uint64_t generate_u64() { return std::bit_cast<uint64_t>(generate_bytes<8>()); }
};

// Cryptographically secure and thread-safe.
RandomSource& get_system_random();

// A reproducible stream, as secret as its seed. Not thread-safe.
class SeededRandom final : public RandomSource {
 public:
  explicit SeededRandom(const Hash& seed) : seed_(seed) {}
  explicit SeededRandom(uint64_t seed);

  void fill(MutableByteView output) override;

 private:
  Hash seed_;
  uint64_t block_index_ = 0;
};

}  // namespace tuvalo::crypto
