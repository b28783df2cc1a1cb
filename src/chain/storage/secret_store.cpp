#include "storage/secret_store.hpp"

#include "storage/format.hpp"

namespace tuvalo::storage {
namespace {

// A file is named by its epoch, a hyphen and a hash of its secret.
std::optional<uint64_t> parse_epoch(std::string_view name) {
  return parse_numbered_name(name.substr(0, name.find('-')), "");
}

StorageResult<StoredSecret> read_secret(FileSystem& file_system, const StorageKey& key, const Path& path) {
  const Bytes sealed = TUVALO_TRY(read_framed_file(file_system, FrameType::epoch_secret, path));
  Bytes plaintext = TUVALO_TRY(key.open(path.filename().string(), sealed));
  StorageResult<StoredSecret> secret = decode_stored<StoredSecret>(plaintext, path);
  crypto::wipe_bytes(plaintext);
  return secret;
}

}  // namespace

SecretStore::SecretStore(FileSystem& file_system, Path directory, const StorageKey& key)
    : file_system_(file_system), directory_(std::move(directory)), key_(key) {}

StorageResult<LoadedSecrets> SecretStore::load_secrets() const {
  TUVALO_TRY(file_system_.create_directory(directory_));
  // A killed process may have renamed a secret without syncing the directory.
  TUVALO_TRY(file_system_.sync_directory(directory_));
  const std::vector<std::string> names = TUVALO_TRY(file_system_.list_directory(directory_));
  LoadedSecrets loaded;
  for (const std::string& name : names) {
    if (!name.ends_with(".secret")) continue;
    StorageResult<StoredSecret> secret = read_secret(file_system_, key_, directory_ / name);
    if (has_error(secret, ErrorKind::damaged)) {
      ++loaded.damaged_count;
    } else {
      loaded.secrets.push_back(TUVALO_TRY(secret));
    }
  }
  return loaded;
}

StorageResult<> SecretStore::put_secret(const StoredSecret& secret) {
  const auto secret_id = crypto::truncate_bytes<16>(secret.secret.compute_prf("storage/file-name"));
  const std::string name = format_numbered_name(secret.epoch.value, fmt::format("-{}.secret", to_hex(secret_id)));
  Bytes plaintext = encode(secret);
  const Bytes sealed = key_.seal(name, plaintext);
  crypto::wipe_bytes(plaintext);
  TUVALO_TRY(file_system_.create_directory(directory_));
  return file_system_.replace_file(directory_ / name, make_frame(FrameType::epoch_secret, sealed));
}

StorageResult<> SecretStore::prune(protocol::Epoch first_kept_epoch) {
  TUVALO_TRY(file_system_.create_directory(directory_));
  const std::vector<std::string> names = TUVALO_TRY(file_system_.list_directory(directory_));
  for (const std::string& name : names) {
    const std::optional<uint64_t> epoch = parse_epoch(name);
    if (epoch && *epoch < first_kept_epoch.value) TUVALO_TRY(file_system_.remove_file(directory_ / name));
  }
  return file_system_.sync_directory(directory_);
}

}  // namespace tuvalo::storage
