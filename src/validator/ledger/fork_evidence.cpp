#include "ledger/fork_evidence.hpp"

namespace tuvalo::ledger {

constexpr std::string_view file_name = "fork-evidence";

Error write_fork_evidence(storage::FileSystem& file_system, const storage::Path& data_directory,
                          const ForkEvidence& evidence) {
  const auto& [height, own_hash, other_hash] = evidence.conflict;
  const storage::Path path = data_directory / file_name;
  const std::string text = fmt::format("height: {}\nown hash: {}\nother hash: {}\n{}: {}\n", height, to_hex(own_hash),
                                       to_hex(other_hash), evidence.source, to_hex(evidence.encoding));
  const auto written = file_system.replace_file(path, to_bytes(text));
  return {fmt::format(
      "FORK at height {}: this validator's final hash is {}, but its peers' {} has {}. Keep this data directory; {}",
      height, to_hex(own_hash), evidence.source, to_hex(other_hash),
      written ? "the evidence is in " + path.string() : written.error().message)};
}

Result<> check_no_fork_evidence(storage::FileSystem& file_system, const storage::Path& data_directory) {
  const storage::Path path = data_directory / file_name;
  const auto file = file_system.open_file(path, storage::OpenMode::existing);
  if (storage::has_error(file, storage::ErrorKind::missing)) return {};
  if (!file) return tl::unexpected(file.error());
  return make_error(
      "this validator stopped at a FORK, which {} records. Keep this data directory, and see \"After a fork\" in "
      "docs/recovery.md",
      path.string());
}

}  // namespace tuvalo::ledger
