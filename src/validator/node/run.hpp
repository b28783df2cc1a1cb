// The entry points of node processes. Each returns at SIGINT or SIGTERM, or with the error that stopped the node.
#pragma once

#include "node/validator_config.hpp"
#include "storage/file_system.hpp"

namespace tuvalo::node {

// Writes the first safety record. It is called once, for a validator of the genesis that has never run: a missing
// record later means a lost disk. Fails if the directory already has one.
[[nodiscard]] Result<> initialize_data_directory(storage::FileSystem& file_system, const storage::Path& data_directory);

[[nodiscard]] Result<> run_validator(const ValidatorConfig& config);
[[nodiscard]] Result<> run_verifier(const VerifierConfig& config);

}  // namespace tuvalo::node
