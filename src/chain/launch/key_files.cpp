#include "launch/key_files.hpp"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>

namespace tuvalo::launch {
namespace {

std::string get_prefix(KeyKind kind) { return fmt::format("tuvalo-{}-key-v1:", get_name(kind)); }

std::string format_key(KeyKind kind, const FixedBytes<32>& secret) {
  const auto checksum = crypto::truncate_bytes<4>(crypto::compute_tagged_hash(get_prefix(kind), secret));
  return get_prefix(kind) + to_hex(secret) + to_hex(checksum);
}

}  // namespace

Result<KeyKind> parse_key_kind(std::string_view name) {
  for (const KeyKind kind : {KeyKind::consensus, KeyKind::tls, KeyKind::storage, KeyKind::staking}) {
    if (get_name(kind) == name) return kind;
  }
  return make_error("unknown key kind \"{}\"; expected consensus, tls, storage or staking", name);
}

Path get_key_path(const Path& directory, KeyKind kind) { return directory / fmt::format("{}.key", get_name(kind)); }
Path get_token_path(const Path& directory) { return directory / "operator.token"; }

Result<> create_key_file(const Path& path, KeyKind kind, crypto::RandomSource& random) {
  return create_text_file(path, format_key(kind, random.generate_bytes<32>()) + "\n", FileAccess::owner_only);
}

Result<> create_key_directory(const Path& directory, crypto::RandomSource& random) {
  for (const KeyKind kind : validator_key_kinds)
    TUVALO_TRY(create_key_file(get_key_path(directory, kind), kind, random));
  return create_text_file(get_token_path(directory), to_hex(random.generate_bytes<32>()) + "\n",
                          FileAccess::owner_only);
}

Result<crypto::SecretKey> read_key_file(const Path& path, KeyKind kind) {
  const std::string text =
      boost::to_lower_copy(boost::trim_copy(TUVALO_TRY(read_text_file(path, FileAccess::owner_only))));
  const std::string prefix = get_prefix(kind);
  if (!text.starts_with(prefix)) {
    return make_error("{} is not a {} key file: it does not start with \"{}\"", path.string(), get_name(kind), prefix);
  }
  const auto secret = parse_fixed_hex<32>(text.substr(prefix.size(), 64));
  if (!secret || format_key(kind, *secret) != text) {
    return make_error("the key file {} is damaged: its checksum does not match", path.string());
  }
  return crypto::SecretKey(*secret);
}

Result<crypto::SigningKey> read_signing_key(const Path& path, KeyKind kind) {
  return crypto::SigningKey::from_seed(TUVALO_TRY(read_key_file(path, kind)).bytes);
}

Result<net::TlsIdentity> read_tls_identity(const Path& path) {
  return net::make_tls_identity(TUVALO_TRY(read_key_file(path, KeyKind::tls)).bytes);
}

Result<std::string> read_token_file(const Path& path) {
  constexpr size_t min_length = 32;
  std::string token = boost::trim_copy(TUVALO_TRY(read_text_file(path, FileAccess::owner_only)));
  if (token.size() < min_length || std::ranges::any_of(token, [](char byte) { return byte <= ' ' || byte > '~'; })) {
    return make_error("{} must hold one token of at least {} printable characters", path.string(), min_length);
  }
  return token;
}

Result<ValidatorKeys> read_validator_keys(const Path& directory) {
  auto consensus_key = TUVALO_TRY(read_signing_key(get_key_path(directory, KeyKind::consensus), KeyKind::consensus));
  auto storage_key = TUVALO_TRY(read_key_file(get_key_path(directory, KeyKind::storage), KeyKind::storage));
  return ValidatorKeys{consensus_key, storage_key, TUVALO_TRY(read_token_file(get_token_path(directory)))};
}

}  // namespace tuvalo::launch
