// Guards the files that commands write more than once, so that a mistyped path destroys no key or other data.
#pragma once

#include "trace/line_file.hpp"

namespace tuvalo::cli {

// Fails if `path` is a regular file whose first line, plain or compressed, does not start with `prefix`.
[[nodiscard]] inline Result<> check_output_file(const std::optional<std::filesystem::path>& path,
                                                std::string_view prefix, std::string_view kind) {
  std::error_code ignored;
  if (!path || !std::filesystem::is_regular_file(*path, ignored)) return {};
  trace::LineReader reader = TUVALO_TRY(trace::LineReader::open(*path));
  const Result<std::optional<std::string_view>> line = reader.read_line();
  if (line && line->value_or(prefix).starts_with(prefix)) return {};
  return make_error("{} exists and is not {}, so it is not overwritten", path->string(), kind);
}

}  // namespace tuvalo::cli
