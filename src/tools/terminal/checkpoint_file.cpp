#include "terminal/checkpoint_file.hpp"

#include "storage/file_system.hpp"

namespace tuvalo::terminal {
namespace {

// Up to it, the proofs come in one message.
constexpr protocol::Epoch max_uncached_epoch(32);

launch::Path get_path(const client::ChainVerifier& verifier, const launch::Path& state_directory) {
  return state_directory / "checkpoints" / to_hex(verifier.get_chain_id());
}

}  // namespace

void load_checkpoint_file(client::ChainVerifier& verifier, const launch::Path& state_directory) {
  if (state_directory.empty()) return;
  if (const auto checkpoint = storage::get_posix_file_system().read_file(get_path(verifier, state_directory)))
    static_cast<void>(verifier.load_checkpoint(*checkpoint));
}

void store_checkpoint_file(const client::ChainVerifier& verifier, const launch::Path& state_directory) {
  if (state_directory.empty() || verifier.get_latest_committee()->get_epoch() <= max_uncached_epoch) return;
  const launch::Path path = get_path(verifier, state_directory);
  const Bytes checkpoint = verifier.encode_checkpoint();
  storage::FileSystem& file_system = storage::get_posix_file_system();
  if (const auto stored = file_system.read_file(path); stored && *stored == checkpoint) return;
  std::error_code error;
  std::filesystem::create_directories(path.parent_path(), error);
  std::filesystem::permissions(path.parent_path(), std::filesystem::perms::owner_all, error);
  if (!error) static_cast<void>(file_system.replace_file(path, checkpoint));
}

}  // namespace tuvalo::terminal
