// The identity that a validator shows to its verifiers. Its TLS key is kept in the data directory, with the signatures
// of the validator's latest consensus keys, so a verifier that lists a retired key still admits it. The signatures
// never expire, and are valid only at verifiers.
#pragma once

#include "node/validator_config.hpp"

namespace tuvalo::node {

// Adds the signatures of `config.consensus_keys` to the stored identity. A damaged file counts as absent.
[[nodiscard]] storage::StorageResult<net::TlsIdentity> load_verifier_client_identity(const ValidatorConfig& config,
                                                                                     storage::FileSystem& file_system,
                                                                                     crypto::RandomSource& random);

}  // namespace tuvalo::node
