#include "bridge/stored_file.hpp"

#include "crypto/hash.hpp"

namespace tuvalo::bridge {
namespace {

constexpr uint32_t format_version = 1;

Bytes make_header(ByteView payload) { return encode(format_version, crypto::compute_sha256(payload)); }

}  // namespace

Result<std::optional<Bytes>> read_stored_bytes(const storage::Path& path) {
  if (std::error_code error; !exists(path, error) && !error) return std::nullopt;
  const Bytes bytes = TUVALO_TRY(to_result(storage::get_posix_file_system().read_file(path)));
  const ByteView header = ByteView(bytes).first(std::min(bytes.size(), make_header({}).size()));
  const ByteView payload = ByteView(bytes).subspan(header.size());
  if (std::ranges::equal(header, make_header(payload))) return Bytes(payload.begin(), payload.end());
  return make_error("{} is damaged, or has another format version than {}", path.string(), format_version);
}

Result<> write_stored_bytes(const storage::Path& path, ByteView payload) {
  Bytes bytes = make_header(payload);
  bytes.insert(bytes.end(), payload.begin(), payload.end());
  return to_result(storage::get_posix_file_system().replace_file(path, bytes));
}

}  // namespace tuvalo::bridge
