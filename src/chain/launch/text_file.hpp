// Small text files that operators read, edit and copy. Every error names the path.
#pragma once

#include <filesystem>

#include "util/result.hpp"

namespace tuvalo::launch {

using Path = std::filesystem::path;

enum class FileAccess : uint8_t { everyone, owner_only };

// Drops a byte order mark. With FileAccess::owner_only, refuses a file that its group or others can access.
[[nodiscard]] Result<std::string> read_text_file(const Path& path, FileAccess access = FileAccess::everyone);

// Both are atomic and durable, and create missing directories. create_text_file refuses an existing file.
[[nodiscard]] Result<> create_text_file(const Path& path, std::string_view text,
                                        FileAccess access = FileAccess::everyone);
[[nodiscard]] Result<> replace_text_file(const Path& path, std::string_view text,
                                         FileAccess access = FileAccess::everyone);

}  // namespace tuvalo::launch
