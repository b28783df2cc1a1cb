// A fuzz input read as a sequence of decisions. After its last byte they come from a generator that the input seeds.
#pragma once

#include <random>

#include "crypto/random.hpp"
#include "util/bytes.hpp"

namespace tuvalo::fuzz {

class Choices {
 public:
  explicit Choices(ByteView input) : input_(input) {
    std::seed_seq seed(input.begin(), input.end());
    random_.seed(seed);
  }

  // Below `bound`, which must be positive.
  uint64_t draw(uint64_t bound) {
    uint64_t value = 0;
    for (uint64_t rest = bound - 1; rest > 0; rest >>= 8) value = value << 8 | draw_byte();
    return value % bound;
  }
  bool draw_chance(uint64_t percent) { return draw(100) < percent; }
  bool is_input_consumed() const { return input_.empty(); }

 private:
  uint8_t draw_byte() {
    if (input_.empty()) return static_cast<uint8_t>(random_());
    return std::exchange(input_, input_.subspan(1)).front();
  }

  ByteView input_;
  std::mt19937_64 random_;
};

// Seeds for a target that reads its input through Choices.
inline std::vector<Bytes> make_random_seeds(size_t count, size_t size) {
  crypto::SeededRandom random(1);
  std::vector<Bytes> seeds(count, Bytes(size));
  for (Bytes& seed : seeds) random.fill(seed);
  return seeds;
}

}  // namespace tuvalo::fuzz
