#include "crypto/keys.hpp"

#include "crypto/curve.hpp"
#include "crypto/user_text.hpp"

namespace tuvalo::crypto {
namespace {

// The digit is the format version.
constexpr std::string_view viewer_key_prefix = "tuvalo-viewer-1-";

using Checksum = FixedBytes<4>;

struct ChecksummedViewerKey {
  ViewerKey key;
  Checksum checksum{};

  TUVALO_FIELDS(key, checksum)
};

Checksum compute_checksum(const ViewerKey& key) {
  Hasher hasher("tuvalo/viewer-key-checksum");
  return truncate_bytes<sizeof(Checksum)>(
      hasher.update(key.secret.bytes).update(key.spend_key).update(key.account_id).finish());
}

SigningKey derive_signing_key(std::string_view tag, ByteView seed) {
  return SigningKey::from_seed(SecretKey(compute_tagged_hash(tag, seed)).bytes);
}

}  // namespace

AccountId derive_account_id(const PublicKey& account_key) {
  return truncate_bytes<sizeof(AccountId)>(compute_tagged_hash("tuvalo/account-id", account_key));
}

std::string format_viewer_key(const ViewerKey& key) {
  return std::string(viewer_key_prefix) + to_hex(encode(ChecksummedViewerKey{key, compute_checksum(key)}));
}

Result<ViewerKey> parse_viewer_key(std::string_view text) {
  const std::vector<std::string> words = split_lowercase_words(text);
  if (words.size() != 1 || !words[0].starts_with(viewer_key_prefix)) {
    return make_error("not a viewer key: expected one word that starts with '{}'", viewer_key_prefix);
  }
  const std::string_view digits = std::string_view(words[0]).substr(viewer_key_prefix.size());
  if (digits.size() != 2 * sizeof(ChecksummedViewerKey)) {
    return make_error("the viewer key fails its checksum: it has {} digits, expected {}", digits.size(),
                      2 * sizeof(ChecksummedViewerKey));
  }
  const auto parsed = parse_hex(digits).and_then(decode<ChecksummedViewerKey>);
  if (!parsed || parsed->checksum != compute_checksum(parsed->key)) {
    return make_error("the viewer key fails its checksum: a character is mistyped");
  }
  if (derive_scalar(parsed->key.secret.bytes) != parsed->key.secret || !is_valid_public_key(parsed->key.spend_key)) {
    return make_error("the viewer key holds an invalid secp256k1 key");
  }
  return parsed->key;
}

TraderKeys TraderKeys::from_seed(ByteView seed) {
  const SigningKey account = derive_signing_key("tuvalo/account-key", seed);
  const SigningKey spend = derive_signing_key("tuvalo/spend-key", seed);
  const SigningKey viewer = derive_signing_key("tuvalo/viewer-key", seed);
  return {.account_key = account,
          .spend_key = spend,
          .viewer_key = {viewer.get_secret(), spend.get_public_key(), derive_account_id(account.get_public_key())},
          .stealth_public_keys = {spend.get_public_key(), viewer.get_public_key()}};
}

TraderKeys TraderKeys::derive_sub_account(uint32_t index) const {
  if (index == 0) return *this;
  Hasher hasher("tuvalo/sub-account");
  return from_seed(SecretKey(hasher.update(account_key.get_secret().bytes).update(encode(index)).finish()).bytes);
}

Result<TraderKeys> TraderKeys::from_phrase(std::string_view phrase, std::string_view passphrase) {
  const WalletSeed seed = TUVALO_TRY(derive_wallet_seed(phrase, passphrase));
  return from_seed(seed.bytes);
}

}  // namespace tuvalo::crypto
