#include "statement/statement_file.hpp"

#include "crypto/aead.hpp"
#include "storage/format.hpp"

namespace tuvalo::statement {
namespace {

using storage::FrameType;

crypto::SecretKey derive_file_key(const crypto::ViewerKey& key) {
  return crypto::SecretKey(crypto::hash_encoded("tuvalo/statement-file", key));
}

}  // namespace

Result<std::optional<Statement>> load_statement(storage::FileSystem& file_system, const storage::Path& path,
                                                const crypto::ViewerKey& key) {
  const storage::StorageResult<Bytes> sealed = storage::read_framed_file(file_system, FrameType::saved_statement, path);
  if (has_error(sealed, storage::ErrorKind::missing)) return std::nullopt;
  if (!sealed) return make_error("cannot use the state file: {}", sealed.error().message);
  const Result<Bytes> plaintext = crypto::open_bytes(derive_file_key(key), {}, *sealed);
  if (!plaintext) return make_error("the state file {} belongs to another viewer key", path.string());
  return TUVALO_TRY(storage::decode_stored<Statement>(*plaintext, path));
}

Result<> save_statement(storage::FileSystem& file_system, const storage::Path& path, const crypto::ViewerKey& key,
                        const Statement& statement) {
  const Bytes sealed = crypto::seal_bytes(derive_file_key(key), {}, encode(statement), crypto::get_system_random());
  TUVALO_TRY(file_system.replace_file(path, storage::make_frame(FrameType::saved_statement, sealed)));
  return {};
}

}  // namespace tuvalo::statement
