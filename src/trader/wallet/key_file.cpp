#include "wallet/key_file.hpp"

#include <termios.h>
#include <unistd.h>
#include <utf8proc.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <memory>
#include <set>

namespace tuvalo::wallet {
namespace {

using launch::FileAccess;

constexpr std::string_view plain_prefix = "tuvalo-trader-key-v1:";
constexpr std::string_view encrypted_prefix = "tuvalo-encrypted-trader-key-v1:";
constexpr size_t checksum_digit_count = 8;

struct AccountSecrets {
  crypto::SecretKey account_key;
  crypto::SecretKey spend_key;
  crypto::SecretKey viewer_key;
  TUVALO_FIELDS(account_key, spend_key, viewer_key)
};

struct TradeSecrets {
  crypto::SecretKey key;
  crypto::AccountId account{};
  TUVALO_FIELDS(key, account)
};

using Secrets = std::variant<AccountSecrets, TradeSecrets>;

Secrets get_secrets(const KeyFile& key_file) {
  if (const auto* trade = std::get_if<TradeKey>(&key_file))
    return TradeSecrets{trade->key.get_secret(), trade->account};
  const auto& keys = std::get<crypto::TraderKeys>(key_file);
  return AccountSecrets{keys.account_key.get_secret(), keys.spend_key.get_secret(), keys.viewer_key.secret};
}

KeyFile restore_keys(const Secrets& secrets) {
  const auto restore = [](const crypto::SecretKey& secret) { return crypto::SigningKey::from_seed(secret.bytes); };
  if (const auto* trade = std::get_if<TradeSecrets>(&secrets)) return TradeKey{restore(trade->key), trade->account};
  const auto& [account_secret, spend_secret, viewer_secret] = std::get<AccountSecrets>(secrets);
  const crypto::SigningKey account_key = restore(account_secret);
  const crypto::SigningKey spend_key = restore(spend_secret);
  return crypto::TraderKeys{
      account_key,
      spend_key,
      {viewer_secret, spend_key.get_public_key(), crypto::derive_account_id(account_key.get_public_key())},
      {spend_key.get_public_key(), restore(viewer_secret).get_public_key()}};
}

std::string format_line(std::string_view prefix, ByteView payload) {
  const auto checksum = crypto::truncate_bytes<checksum_digit_count / 2>(crypto::compute_tagged_hash(prefix, payload));
  return std::string(prefix) + to_hex(payload) + to_hex(checksum);
}

enum class NormalForm : uint8_t {
  nfc = UTF8PROC_COMPOSE,
  nfd = UTF8PROC_DECOMPOSE,
  nfkc = UTF8PROC_COMPOSE | UTF8PROC_COMPAT,
};

// Text that is not UTF-8 stays as it is.
std::string normalize_text(std::string_view text, NormalForm form) {
  uint8_t* output = nullptr;
  const auto options = static_cast<utf8proc_option_t>(UTF8PROC_STABLE | static_cast<int>(form));
  const utf8proc_ssize_t size = utf8proc_map(to_bytes(text).data(), std::ssize(text), &output, options);
  const std::unique_ptr<uint8_t, void (*)(void*)> owner(output, std::free);
  return std::string(size < 0 ? text : to_text(ByteView(output, size)));
}

// Files are sealed under the NFKC form. Releases before 0.4.0 used whichever form was typed.
Result<Bytes> open_with_any_normal_form(const std::string& passphrase, ByteView payload) {
  std::set<std::string> tried_forms;
  Result<Bytes> plaintext;
  for (const std::string& form :
       {normalize_text(passphrase, NormalForm::nfkc), passphrase, normalize_text(passphrase, NormalForm::nfc),
        normalize_text(passphrase, NormalForm::nfd)}) {
    if (!tried_forms.insert(form).second) continue;
    plaintext = crypto::open_with_passphrase(form, payload);
    if (plaintext) break;
  }
  return plaintext;
}

Result<Bytes> decrypt_payload(const Path& path, ByteView payload, const Path& passphrase_path) {
  const Result<std::string> passphrase = passphrase_path.empty()
                                             ? prompt_for_secret(fmt::format("Passphrase of {}: ", path.string()))
                                             : read_passphrase_file(passphrase_path);
  if (!passphrase) return make_error("{} needs a passphrase: {}", path.string(), passphrase.error().message);
  Result<Bytes> plaintext = open_with_any_normal_form(*passphrase, payload);
  if (!plaintext) return make_error("cannot decrypt {}: {}", path.string(), plaintext.error().message);
  return plaintext;
}

}  // namespace

TradeKey get_signer(const KeyFile& key_file) {
  const auto* keys = std::get_if<crypto::TraderKeys>(&key_file);
  return keys != nullptr ? TradeKey{keys->account_key, keys->get_account_id()} : std::get<TradeKey>(key_file);
}

Result<KeyFile> select_sub_account(const KeyFile& key_file, uint32_t index) {
  if (const auto* keys = std::get_if<crypto::TraderKeys>(&key_file)) return keys->derive_sub_account(index);
  if (index == 0) return key_file;
  return make_error("sub-account {} needs the account's key file, but --key-file holds a trade-only key", index);
}

Result<> create_key_file(const Path& path, const KeyFile& key_file, std::string_view passphrase,
                         crypto::PassphraseCost cost) {
  Bytes payload = encode(get_secrets(key_file));
  if (!passphrase.empty()) {
    Bytes sealed = TUVALO_TRY(crypto::seal_with_passphrase(normalize_text(passphrase, NormalForm::nfkc), payload,
                                                           crypto::get_system_random(), cost));
    crypto::wipe_bytes(payload);
    payload = std::move(sealed);
  }
  const std::string line = format_line(passphrase.empty() ? plain_prefix : encrypted_prefix, payload);
  return launch::create_text_file(path, line + "\n", FileAccess::owner_only);
}

Result<KeyFile> read_key_file(const Path& path, const Path& passphrase_path) {
  const std::string line =
      boost::to_lower_copy(boost::trim_copy(TUVALO_TRY(launch::read_text_file(path, FileAccess::owner_only))));
  const bool is_encrypted = line.starts_with(encrypted_prefix);
  const std::string_view prefix = is_encrypted ? encrypted_prefix : plain_prefix;
  if (!line.starts_with(prefix)) {
    if (crypto::parse_viewer_key(line)) return make_error("{} holds a viewer key, which cannot sign", path.string());
    return make_error("{} is not a trader's key file: it does not start with \"{}\"", path.string(), prefix);
  }
  const size_t digit_count = line.size() - std::min(line.size(), prefix.size() + checksum_digit_count);
  Result<Bytes> payload = parse_hex(line.substr(prefix.size(), digit_count));
  if (!payload || format_line(prefix, *payload) != line) {
    return make_error("the key file {} is damaged: its checksum does not match", path.string());
  }
  if (is_encrypted) payload = TUVALO_TRY(decrypt_payload(path, *payload, passphrase_path));
  const Result<Secrets> secrets = decode<Secrets>(*payload);
  crypto::wipe_bytes(*payload);
  if (!secrets) return make_error("the key file {} holds an unknown kind of key", path.string());
  return restore_keys(*secrets);
}

Result<crypto::TraderKeys> read_trader_keys(const Path& path, const Path& passphrase_path) {
  const KeyFile key_file = TUVALO_TRY(read_key_file(path, passphrase_path));
  if (const auto* keys = std::get_if<crypto::TraderKeys>(&key_file)) return *keys;
  return make_error("{} holds a trade-only key, but this needs the account's key file", path.string());
}

Result<std::string> read_passphrase_file(const Path& path) {
  const std::string text = TUVALO_TRY(launch::read_text_file(path, FileAccess::owner_only));
  std::string passphrase = text.substr(0, text.find_first_of("\r\n"));
  if (passphrase.empty()) return make_error("the first line of the passphrase file {} is empty", path.string());
  return passphrase;
}

Result<std::string> prompt_for_secret(const std::string& prompt) {
  termios original{};
  if (::tcgetattr(STDIN_FILENO, &original) != 0) {
    return make_error("standard input is not a terminal, so name a file that holds the secret");
  }
  termios silent = original;
  silent.c_lflag = (silent.c_lflag & ~ECHO) | ECHONL;
  ::tcsetattr(STDIN_FILENO, TCSAFLUSH, &silent);
  fmt::print(stderr, "{}", prompt);
  std::string line;
  for (int character = std::getchar(); character != EOF && character != '\n'; character = std::getchar()) {
    line.push_back(static_cast<char>(character));
  }
  ::tcsetattr(STDIN_FILENO, TCSANOW, &original);
  return line;
}

}  // namespace tuvalo::wallet
