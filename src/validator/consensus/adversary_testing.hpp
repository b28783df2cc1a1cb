// Seeded searches for violations. Each function returns the first violation, or an empty string.
#pragma once

#include <cstdint>
#include <string>

namespace tuvalo::consensus {

// Twins, loss, delay, partitions, pauses, crashes, old and empty disks, clock skew and epoch changes, with less than a
// third of stake faulty. It then heals the network and demands progress.
std::string run_random_faults(uint64_t seed);

// An adversary holds the keys of `byzantine_count` of four validators and the whole network. It signs everything,
// assembles any certificate that the signatures allow, and shows each proposal and certificate to whom it likes.
std::string run_byzantine_scheduler(uint64_t seed, size_t byzantine_count);

}  // namespace tuvalo::consensus
