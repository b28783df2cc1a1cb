#include "devnet/data_files.hpp"

#include <unistd.h>

#include <cstdlib>
#include <sstream>
#include <vector>

namespace tuvalo::devnet {

launch::Path get_resource_directory(const char* variable_name, std::string_view name) {
  if (const char* directory = std::getenv(variable_name)) return std::filesystem::absolute(directory);
  const launch::Path prefix = std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path();
  if (std::error_code error; is_directory(prefix / "share/tuvalo", error)) return prefix / "share/tuvalo" / name;
  return prefix.parent_path() / name;
}

std::optional<launch::Path> find_program(std::string_view name, const launch::Path& first_directory) {
  std::vector<launch::Path> directories{first_directory};
  const char* search_path = std::getenv("PATH");
  std::istringstream stream(search_path != nullptr ? search_path : "");
  for (std::string directory; std::getline(stream, directory, ':');) directories.emplace_back(directory);
  for (const launch::Path& directory : directories) {
    launch::Path path = std::filesystem::absolute(directory / name);
    if (std::error_code error; is_regular_file(path, error) && access(path.c_str(), X_OK) == 0) return path;
  }
  return std::nullopt;
}

}  // namespace tuvalo::devnet
