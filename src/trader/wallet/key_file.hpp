// A trader's key files. Each is one line with a kind, a version and a checksum, is private to its owner, and may be
// encrypted under a passphrase. No error quotes a secret.
#pragma once

#include "crypto/aead.hpp"
#include "crypto/keys.hpp"
#include "launch/text_file.hpp"

namespace tuvalo::wallet {

using launch::Path;

// A key that can trade for `account`, or only read it, while that account authorizes it. It can never move money.
struct TradeKey {
  crypto::SigningKey key;
  crypto::AccountId account{};
};

using KeyFile = std::variant<crypto::TraderKeys, TradeKey>;

// The account key or the trade-only key, with its account.
TradeKey get_signer(const KeyFile& key_file);

// See crypto::TraderKeys::derive_sub_account(). A trade-only key has only the `index` 0.
[[nodiscard]] Result<KeyFile> select_sub_account(const KeyFile& key_file, uint32_t index);

// Refuses an existing file. An empty `passphrase` leaves the file unencrypted.
[[nodiscard]] Result<> create_key_file(const Path& path, const KeyFile& key_file, std::string_view passphrase = {},
                                       crypto::PassphraseCost cost = {});

// The passphrase of an encrypted file comes from `passphrase_path`, or, if that is empty, from the terminal.
[[nodiscard]] Result<KeyFile> read_key_file(const Path& path, const Path& passphrase_path = {});
// As above, but refuses a trade-only key.
[[nodiscard]] Result<crypto::TraderKeys> read_trader_keys(const Path& path, const Path& passphrase_path = {});

// The file's first line. An empty one is an error.
[[nodiscard]] Result<std::string> read_passphrase_file(const Path& path);
// Reads one line from the terminal without echo.
[[nodiscard]] Result<std::string> prompt_for_secret(const std::string& prompt);

}  // namespace tuvalo::wallet
