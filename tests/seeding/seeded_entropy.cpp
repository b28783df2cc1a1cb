#include "seeded_entropy.hpp"

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <mutex>
#include <random>
#include <string>

namespace tuvalo {
namespace {

// The standard fixes the output of both types, so g++ and clang builds draw the same values.
std::mt19937 make_generator(std::string_view stream_name, std::string_view test_name) {
  const std::string text = std::string(get_test_seed()).append("/").append(stream_name).append("/").append(test_name);
  std::seed_seq seed(text.begin(), text.end());
  return std::mt19937(seed);
}

struct Streams {
  std::mutex mutex;
  std::mt19937 system_random = make_generator("system_random", "");
  std::mt19937 random_device = make_generator("random_device", "");
};

Streams& get_streams() {
  static Streams streams;
  return streams;
}

}  // namespace

std::string_view get_test_seed() {
  const char* seed = std::getenv("TUVALO_TEST_SEED");
  return seed != nullptr ? seed : "0";
}

void reseed_entropy(std::string_view test_name) {
  Streams& streams = get_streams();
  const std::scoped_lock lock(streams.mutex);
  streams.system_random = make_generator("system_random", test_name);
  streams.random_device = make_generator("random_device", test_name);
}

void fill_seeded_bytes(uint8_t* output, size_t size) asm("__wrap_randombytes_buf");
void fill_seeded_bytes(uint8_t* output, size_t size) {
  Streams& streams = get_streams();
  const std::scoped_lock lock(streams.mutex);
  std::generate_n(output, size, [&] { return static_cast<uint8_t>(streams.system_random()); });
}

// libstdc++ implements std::random_device::operator() with this function.
unsigned generate_seeded_word(std::random_device* device) asm("__wrap__ZNSt13random_device9_M_getvalEv");
unsigned generate_seeded_word(std::random_device* /*device*/) {
  Streams& streams = get_streams();
  const std::scoped_lock lock(streams.mutex);
  return streams.random_device();
}

}  // namespace tuvalo
