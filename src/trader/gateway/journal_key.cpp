#include "gateway/journal_key.hpp"

#include "crypto/aead.hpp"

namespace tuvalo::gateway {
namespace {

constexpr std::string_view key_purpose = "gateway/journal-key-1";

crypto::SecretKey derive_wrapping_key(const crypto::SigningKey& signing_key) {
  return crypto::SecretKey(crypto::compute_prf(signing_key.get_secret().bytes, key_purpose));
}

Result<crypto::SecretKey> unwrap_key(ByteView wrapped_key, const crypto::SigningKey& signing_key) {
  Bytes plaintext =
      TUVALO_TRY(crypto::open_bytes(derive_wrapping_key(signing_key), to_bytes(key_purpose), wrapped_key));
  Result<crypto::SecretKey> key = decode<crypto::SecretKey>(plaintext);
  crypto::wipe_bytes(plaintext);
  return key;
}

std::string format_wrapped_key(const crypto::SecretKey& key, const crypto::SigningKey& signing_key) {
  return to_hex(crypto::seal_bytes(derive_wrapping_key(signing_key), to_bytes(key_purpose), key.bytes,
                                   crypto::get_system_random()));
}

}  // namespace

Result<crypto::SecretKey> load_journal_key(const launch::Path& journal_directory, const crypto::SigningKey& signing_key,
                                           const std::function<Result<crypto::SigningKey>()>& read_previous_key) {
  const launch::Path path = journal_directory / "wrapped-key";
  if (std::error_code error; !std::filesystem::exists(path, error)) {
    crypto::SecretKey key(crypto::get_system_random().generate_bytes<32>());
    TUVALO_TRY(launch::create_text_file(path, format_wrapped_key(key, signing_key), launch::FileAccess::owner_only));
    return key;
  }
  const Bytes wrapped_key = parse_hex(TUVALO_TRY(launch::read_text_file(path))).value_or(Bytes());
  if (auto key = unwrap_key(wrapped_key, signing_key)) return key;
  auto key = read_previous_key().and_then(std::bind_front(unwrap_key, ByteView(wrapped_key)));
  if (!key) {
    return make_error(
        "{} is damaged, or encrypted under another key than key_file; set previous_key_file to the key of the last "
        "run, "
        "or in accounts_directory write that key to NAME.previous-key ({})",
        path.string(), key.error().message);
  }
  TUVALO_TRY(launch::replace_text_file(path, format_wrapped_key(*key, signing_key), launch::FileAccess::owner_only));
  return key;
}

}  // namespace tuvalo::gateway
