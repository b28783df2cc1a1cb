#include "launch/log_level.hpp"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <boost/algorithm/string/case_conv.hpp>

namespace tuvalo::launch {
namespace {

Result<std::string> parse_level_name(const std::string& text) {
  std::string name = boost::to_lower_copy(text);
  if (name == "debug" || name == "info" || name == "warning" || name == "error") return name;
  return make_error("\"{}\" is not debug, info, warning or error", text);
}

}  // namespace

void bind_log_level(TomlSchema& schema, LogLevel& level) {
  schema.bind_text("log_level", level.name, std::identity(), parse_level_name);
}

void apply_log_level(const LogLevel& level) {
  spdlog::set_level(spdlog::level::from_str(level.name));
  spdlog::cfg::load_env_levels();
}

}  // namespace tuvalo::launch
