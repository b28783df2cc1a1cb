// A trader's keys. The account key signs actions, the spend key owns stealth addresses, and the viewer key finds and
// reads them. The three are derived independently, so the viewer key can sign for neither of the others.
#pragma once

#include "crypto/account_id.hpp"
#include "crypto/mnemonic.hpp"
#include "crypto/signature.hpp"

namespace tuvalo::crypto {

AccountId derive_account_id(const PublicKey& account_key);

// What validators hold in order to settle to an account.
struct StealthPublicKeys {
  PublicKey spend_key{};   // B
  PublicKey viewer_key{};  // V

  TUVALO_FIELDS(spend_key, viewer_key)
  bool operator==(const StealthPublicKeys&) const = default;
};

// Everything needed to read an account's history.
struct ViewerKey {
  SecretKey secret;       // v
  PublicKey spend_key{};  // B
  AccountId account_id{};

  TUVALO_FIELDS(secret, spend_key, account_id)
  bool operator==(const ViewerKey&) const = default;
};

// One line of text with a version and a checksum.
std::string format_viewer_key(const ViewerKey& key);
// Accepts any letter case, surrounding white space and a byte order mark.
[[nodiscard]] Result<ViewerKey> parse_viewer_key(std::string_view text);

struct TraderKeys {
  // `seed` is a WalletSeed's bytes, or any other secret with at least 128 bits of entropy.
  static TraderKeys from_seed(ByteView seed);
  [[nodiscard]] static Result<TraderKeys> from_phrase(std::string_view phrase, std::string_view passphrase = {});

  // The keys of an ordinary account that these keys can always derive again. Nobody without the account key's secret
  // can link the two, and the sub-account's keys reveal nothing of these. `index` 0 is this account itself.
  TraderKeys derive_sub_account(uint32_t index) const;

  const AccountId& get_account_id() const { return viewer_key.account_id; }

  SigningKey account_key;
  SigningKey spend_key;
  ViewerKey viewer_key;
  StealthPublicKeys stealth_public_keys;
};

}  // namespace tuvalo::crypto
