// Makes processes that change one directory take turns.
#pragma once

#include <sys/file.h>

#include <cstring>
#include <memory>

#include "launch/text_file.hpp"

namespace tuvalo::devnet {

// Waits for the lock, which is held as long as the result.
[[nodiscard]] inline Result<std::shared_ptr<FILE>> lock_directory(const launch::Path& path) {
  FILE* directory = fopen(path.c_str(), "re");
  if (directory == nullptr) return make_error("cannot open {}: {}", path.string(), std::strerror(errno));
  flock(fileno(directory), LOCK_EX);
  return std::shared_ptr<FILE>(directory, fclose);
}

}  // namespace tuvalo::devnet
