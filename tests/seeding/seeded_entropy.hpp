// Replaces the operating system's randomness in a test program: crypto::get_system_random() and std::random_device.
// Both streams depend only on the environment variable TUVALO_TEST_SEED (default 0) and on the name of the test.
#pragma once

#include <string_view>

namespace tuvalo {

std::string_view get_test_seed();
// Restarts both streams. Before the first call, they are those of an empty `test_name`.
void reseed_entropy(std::string_view test_name);

}  // namespace tuvalo
