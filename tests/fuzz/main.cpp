// The libFuzzer entry points. FUZZ_TARGET selects the target; without it the program lists each with its run count.
// If FUZZ_SEED_DIRECTORY is set, the target's seeds are written there before libFuzzer reads its corpus.
#include <spdlog/spdlog.h>

#include <filesystem>
#include <fstream>

#include "fuzz/target.hpp"

namespace {

const tuvalo::fuzz::Target* selected_target = nullptr;

void write_seeds(const std::filesystem::path& directory) {
  size_t index = 0;
  for (const tuvalo::Bytes& seed : selected_target->make_seeds()) {
    std::ofstream file(directory / fmt::format("seed-{}", index++), std::ios::binary);
    TUVALO_ASSERT(file << tuvalo::to_text(seed));
  }
}

}  // namespace

extern "C" int LLVMFuzzerInitialize(int* /*argument_count*/, char*** /*arguments*/) {
  const auto& targets = tuvalo::fuzz::get_targets();
  const char* name = std::getenv("FUZZ_TARGET");
  if (name == nullptr || !targets.contains(name)) {
    if (name != nullptr) fmt::print(stderr, "FUZZ_TARGET is \"{}\", expected one of these:\n", name);
    for (const auto& [target_name, target] : targets) fmt::print("{} {}\n", target_name, target.run_count);
    std::exit(name == nullptr ? 0 : 1);
  }
  selected_target = &targets.at(name);
  spdlog::set_level(spdlog::level::off);
  if (const char* directory = std::getenv("FUZZ_SEED_DIRECTORY")) write_seeds(directory);
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  selected_target->run_input({data, size});
  return 0;
}
