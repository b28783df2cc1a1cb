#include "node/retained_keys.hpp"

#include <spdlog/spdlog.h>

#include "storage/format.hpp"

namespace tuvalo::node {

using storage::ErrorKind;
using storage::FrameType;
using storage::StorageResult;

constexpr std::string_view retained_keys_context = "retained keys";

StorageResult<> RetainedKeys::load_keys(std::string location) {
  location_ = std::move(location);
  auto contents = [&]() -> StorageResult<Contents> {
    const Bytes sealed = TUVALO_TRY(storage::read_framed_file(file_system_, FrameType::retained_keys, path_));
    Bytes plaintext = TUVALO_TRY(storage_key_.open(retained_keys_context, sealed));
    auto decoded = storage::decode_stored<Contents>(plaintext, path_);
    crypto::wipe_bytes(plaintext);
    return decoded;
  }();
  if (has_error(contents, ErrorKind::damaged)) {
    spdlog::error("cannot read {}: {}", path_.string(), contents.error().message);
  } else if (!has_error(contents, ErrorKind::missing)) {
    contents_ = TUVALO_TRY(contents);
  }
  const storage::Path consent_path = path_.parent_path() / "use-retained-key";
  // Another user may own the file, so it is not opened.
  const std::vector<std::string> names = TUVALO_TRY(file_system_.list_directory(path_.parent_path()));
  if (std::ranges::count(names, consent_path.filename().string()) == 0) return {};
  Contents transferred = contents_;
  if (transferred.consensus_secret) transferred.consensus_location = location_;
  TUVALO_TRY(file_system_.remove_file(consent_path));
  return store_contents(std::move(transferred));
}

std::optional<crypto::SigningKey> RetainedKeys::find_consensus_key(
    std::span<const crypto::SigningKey> configured_keys) const {
  if (!contents_.consensus_secret) return std::nullopt;
  const auto is_configured = [&](const protocol::PublicKey& key) {
    return std::ranges::count(configured_keys, key, &crypto::SigningKey::get_public_key) > 0;
  };
  auto key = crypto::SigningKey::from_seed(contents_.consensus_secret->bytes);
  if (is_configured(key.get_public_key()) || std::ranges::none_of(contents_.successor_keys, is_configured))
    return std::nullopt;
  if (contents_.consensus_location == location_) return key;
  spdlog::error(
      "not signing with the retained consensus key {}: the data directory was copied, or the host has rebooted. If no "
      "other process has that key, create the file use-retained-key in the data directory and restart",
      to_hex(key.get_public_key()));
  return std::nullopt;
}

StorageResult<> RetainedKeys::set_consensus_key(const crypto::SigningKey& key_in_force,
                                                std::vector<protocol::PublicKey> successor_keys) {
  Contents contents{std::nullopt, std::move(successor_keys)};
  if (!contents.successor_keys.empty()) {
    contents.consensus_secret = key_in_force.get_secret();
    contents.consensus_location = location_;
  }
  return store_contents(std::move(contents));
}

StorageResult<> RetainedKeys::store_contents(Contents contents) {
  if (contents == contents_) return {};
  contents_ = std::move(contents);
  if (contents_ == Contents()) return file_system_.remove_file(path_);
  Bytes plaintext = encode(contents_);
  const Bytes sealed = storage_key_.seal(retained_keys_context, plaintext);
  crypto::wipe_bytes(plaintext);
  return file_system_.replace_file(path_, make_frame(FrameType::retained_keys, sealed));
}

}  // namespace tuvalo::node
