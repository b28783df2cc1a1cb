// The key that encrypts the order journal. It is random, and is stored encrypted under a key derived from the trader's
// signing key, so replacing that key rewrites one small file.
#pragma once

#include <functional>

#include "crypto/signature.hpp"
#include "launch/text_file.hpp"

namespace tuvalo::gateway {

// Creates the key if `journal_directory` has none. If it is stored under another key than `signing_key`, opens it with
// the result of `read_previous_key` and stores it again.
[[nodiscard]] Result<crypto::SecretKey> load_journal_key(
    const launch::Path& journal_directory, const crypto::SigningKey& signing_key,
    const std::function<Result<crypto::SigningKey>()>& read_previous_key);

}  // namespace tuvalo::gateway
