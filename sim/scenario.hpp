// One seeded run of whole validators and traders: a random cluster, random faults, then healing.
#pragma once

#include <cstdint>
#include <string>

namespace tuvalo::sim {

struct RunReport {
  std::string violation;  // empty if every check passed
  std::string summary;    // equal for equal seeds
};

RunReport run_scenario(uint64_t seed);

}  // namespace tuvalo::sim
