#include "operator_tools/source_state.hpp"

#include "launch/toml_schema.hpp"

namespace tuvalo::operator_tools {
namespace {

void bind_state(launch::TomlSchema& schema, SourceState& state) {
  schema.require_version(1);
  schema.bind_tables("outliers", state.outliers, [](launch::TomlSchema& table, SourceState::Outlier& outlier) {
    table.require("source", outlier.source_key);
    table.require("market", outlier.market);
    table.require("value", outlier.text);
  });
  schema.bind_tables("rate_limits", state.rate_limits, [](launch::TomlSchema& table, SourceState::RateLimit& limit) {
    table.require("source", limit.source_key);
    table.require("resume_time_ms", limit.resume_time_ms);
  });
}

}  // namespace

Result<SourceState> read_source_state(const launch::Path& path) {
  SourceState state;
  std::error_code ignored;
  if (std::filesystem::exists(path, ignored))
    TUVALO_TRY(launch::read_toml_file(path, [&](launch::TomlSchema& schema) { bind_state(schema, state); }));
  return state;
}

Result<> write_source_state(const launch::Path& path, SourceState state) {
  return launch::replace_text_file(path,
                                   launch::format_toml([&](launch::TomlSchema& schema) { bind_state(schema, state); }));
}

}  // namespace tuvalo::operator_tools
