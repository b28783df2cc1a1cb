// Writes a trace in the format that reader.hpp reads.
#pragma once

#include <filesystem>

#include "trace/trace.hpp"

namespace tuvalo::trace {

// Writes all of `source`, compressed if `path` ends in .gz, and returns the number of events.
[[nodiscard]] Result<uint64_t> write_trace(TraceSource& source, const std::filesystem::path& path);

}  // namespace tuvalo::trace
