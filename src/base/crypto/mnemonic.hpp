// BIP-39 recovery phrases in English.
#pragma once

#include "crypto/random.hpp"
#include "crypto/secret.hpp"

namespace tuvalo::crypto {

using WalletSeed = SecretBytes<64>;

// Returns 24 words separated by single spaces.
std::string generate_phrase(RandomSource& random);
// Requires 16, 20, 24, 28 or 32 bytes of `entropy`.
std::string encode_phrase(ByteView entropy);

// Accepts any letter case, any white space and a byte order mark. An error names a word by its position and never
// quotes it, because errors reach logs. `passphrase` is BIP-39's optional extension, and must be ASCII.
[[nodiscard]] Result<WalletSeed> derive_wallet_seed(std::string_view phrase, std::string_view passphrase = {});

}  // namespace tuvalo::crypto
