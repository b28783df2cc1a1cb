// An operator's secrets, one per file, so that each can be rotated or kept offline by itself. A key file is one line
// that names its kind and version and ends in a checksum. It is refused if other users can access it.
#pragma once

#include "crypto/random.hpp"
#include "launch/text_file.hpp"
#include "net/certificate.hpp"
#include "protocol/trading.hpp"
#include "protocol/types.hpp"

namespace tuvalo::launch {

// consensus signs votes and records and identifies a validator, tls identifies a verifier, storage encrypts private
// state at rest, and staking is the operator key, which signs staking and governance operations and which no node
// needs.
TUVALO_NAMED_ENUM(KeyKind, consensus, tls, storage, staking)
inline constexpr std::array validator_key_kinds{KeyKind::consensus, KeyKind::storage, KeyKind::staking};
[[nodiscard]] Result<KeyKind> parse_key_kind(std::string_view name);

// `directory`/KIND.key
Path get_key_path(const Path& directory, KeyKind kind);
// `directory`/operator.token
Path get_token_path(const Path& directory);

// Neither overwrites a file.
[[nodiscard]] Result<> create_key_file(const Path& path, KeyKind kind, crypto::RandomSource& random);
// Creates a validator's keys and the bearer token of the operator interface.
[[nodiscard]] Result<> create_key_directory(const Path& directory, crypto::RandomSource& random);

[[nodiscard]] Result<crypto::SecretKey> read_key_file(const Path& path, KeyKind kind);
[[nodiscard]] Result<crypto::SigningKey> read_signing_key(const Path& path, KeyKind kind);
[[nodiscard]] Result<net::TlsIdentity> read_tls_identity(const Path& path);
[[nodiscard]] Result<std::string> read_token_file(const Path& path);

// What a validator process holds.
struct ValidatorKeys {
  crypto::SigningKey consensus_key;
  crypto::SecretKey storage_key;
  std::string operator_token;
};
[[nodiscard]] Result<ValidatorKeys> read_validator_keys(const Path& directory);

}  // namespace tuvalo::launch
