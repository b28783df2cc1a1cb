// A statement saved between runs. The file is encrypted under the viewer key and replaced atomically.
#pragma once

#include "statement/statement.hpp"

namespace tuvalo::statement {

// Nothing if the file does not exist.
[[nodiscard]] Result<std::optional<Statement>> load_statement(storage::FileSystem& file_system,
                                                              const storage::Path& path, const crypto::ViewerKey& key);
[[nodiscard]] Result<> save_statement(storage::FileSystem& file_system, const storage::Path& path,
                                      const crypto::ViewerKey& key, const Statement& statement);

}  // namespace tuvalo::statement
