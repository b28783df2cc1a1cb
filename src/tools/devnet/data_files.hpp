// Finds the files that a devnet needs besides this program, in an installation or in a build tree.
#pragma once

#include <optional>
#include <string_view>

#include "launch/text_file.hpp"

namespace tuvalo::devnet {

// The value of the environment variable `variable_name` if it is set. Otherwise PREFIX/share/tuvalo/`name` for an
// installed program, and build/`name` for one in a build tree. The directory need not exist.
launch::Path get_resource_directory(const char* variable_name, std::string_view name);

// The executable `name` in `first_directory`, or else in a directory of $PATH.
std::optional<launch::Path> find_program(std::string_view name, const launch::Path& first_directory);

}  // namespace tuvalo::devnet
