// Reads nodes' TOML configuration files, and the genesis and key files that they name. config/ has a commented example
// of each. Everything that can be checked before a node starts is checked here.
#pragma once

#include "launch/text_file.hpp"
#include "node/validator_config.hpp"

namespace tuvalo::node {

[[nodiscard]] Result<ValidatorConfig> read_validator_config(const launch::Path& path);
[[nodiscard]] Result<VerifierConfig> read_verifier_config(const launch::Path& path);

}  // namespace tuvalo::node
