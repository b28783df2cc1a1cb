// The registry of fuzz targets. Each source file registers its own during static initialization.
#pragma once

#include <functional>
#include <map>

#include "util/assert.hpp"
#include "util/bytes.hpp"

namespace tuvalo::fuzz {

struct Target {
  // Aborts on a defect. Its behavior depends on `input` alone.
  std::function<void(ByteView input)> run_input;
  // Valid inputs, built by the production encoders so that they follow every change of format.
  std::function<std::vector<Bytes>()> make_seeds;
  // How many mutated inputs `make fuzz` runs.
  uint64_t run_count = 20'000;
};

inline std::map<std::string, Target>& get_targets() {
  static std::map<std::string, Target> targets;
  return targets;
}

struct Registration {
  Registration(const std::string& name, Target target) { get_targets().emplace(name, std::move(target)); }
};

}  // namespace tuvalo::fuzz
