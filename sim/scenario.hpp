// One seeded run of whole validators and traders: a random cluster, random faults, then healing.
#pragma once

#include <cstdint>
#include <string>

namespace tuvalo::sim {

// With `epoch_changes`, the faults are power losses and disk damage, mostly while an epoch changes.
enum class FaultProfile : uint8_t { mixed, epoch_changes };

struct RunReport {
  std::string violation;  // empty if every check passed
  std::string summary;    // equal for equal seeds
};

RunReport run_scenario(uint64_t seed, FaultProfile profile);

}  // namespace tuvalo::sim
