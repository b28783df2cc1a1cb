#include "crypto/random.hpp"

#include "crypto/sodium.hpp"

namespace tuvalo::crypto {
namespace {

class SystemRandom final : public RandomSource {
 public:
  SystemRandom() { initialize_sodium(); }
  void fill(MutableByteView output) override { randombytes_buf(output.data(), output.size()); }
};

}  // namespace

RandomSource& get_system_random() {
  static SystemRandom random;
  return random;
}

SeededRandom::SeededRandom(uint64_t seed) : seed_(hash_encoded("tuvalo/random-seed", seed)) {}

void SeededRandom::fill(MutableByteView output) {
  while (!output.empty()) {
    const Hash block = compute_prf(seed_, "random", block_index_++);
    const size_t size = std::min(output.size(), block.size());
    std::copy_n(block.begin(), size, output.begin());
    output = output.subspan(size);
  }
}

}  // namespace tuvalo::crypto
