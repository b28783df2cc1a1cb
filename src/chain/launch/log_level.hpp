// The key `log_level` of a node's configuration file.
#pragma once

#include "launch/toml_schema.hpp"

namespace tuvalo::launch {

// One of debug, info, warning and error.
struct LogLevel {
  std::string name = "info";
};

void bind_log_level(TomlSchema& schema, LogLevel& level);
// Sets the level of the whole process, unless the environment variable SPDLOG_LEVEL names another.
void apply_log_level(const LogLevel& level);

}  // namespace tuvalo::launch
