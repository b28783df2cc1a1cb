// The files of web/explorer and web/common, which the build compiles into the program. Private to this library.
#pragma once

#include <span>
#include <string_view>

namespace tuvalo::pages {

struct EmbeddedFile {
  std::string_view path;  // Such as "/common/style.css".
  std::string_view content;
};

std::span<const EmbeddedFile> get_embedded_files();

}  // namespace tuvalo::pages
