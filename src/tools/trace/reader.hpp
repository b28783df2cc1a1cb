// Reads a trace in JSON Lines, plain or gzip. An error names the line and the field. Line ends, a byte-order mark and
// blank lines change nothing. Values that only the exchange can judge, such as a negative size, pass through.
#pragma once

#include <filesystem>
#include <memory>

#include "trace/trace.hpp"

namespace tuvalo::trace {

[[nodiscard]] Result<std::unique_ptr<TraceSource>> open_trace(const std::filesystem::path& path);

}  // namespace tuvalo::trace
