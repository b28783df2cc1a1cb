#include "operator_tools/proposal_files.hpp"

#include "execution/parameter_changes.hpp"
#include "launch/genesis_file.hpp"

namespace tuvalo::operator_tools {

using namespace protocol;

namespace {

// Adds to `values` those keys of `defaults` that the file has.
void bind_values(launch::TomlSchema& schema, const ParameterValues& defaults, ParameterValues& values) {
  for (const auto& [key, default_value] : defaults) {
    std::optional<int64_t> value;
    schema.bind(key, value);
    if (value) values.emplace(key, *value);
  }
}

}  // namespace

Result<Proposal> read_parameters_proposal(const launch::Path& path) {
  ChangeParameters change;
  TUVALO_TRY(launch::read_toml_file(path, [&](launch::TomlSchema& schema) {
    bind_values(schema, execution::list_values(ChainParameters()), change.values);
  }));
  if (change.values.empty()) return make_error("{} has no key to change", path.string());
  return change;
}

Result<Proposal> read_market_proposal(const launch::Path& path) {
  ChangeMarket change;
  TUVALO_TRY(launch::read_toml_file(path, [&](launch::TomlSchema& schema) {
    schema.require("name", change.name);
    bind_values(schema, execution::list_values(MarketParameters()), change.values);
    // Only a file without the key leaves this element as it is.
    std::vector<std::optional<MarginTier>> tiers(1);
    schema.bind_tables("tiers", tiers, [](launch::TomlSchema& table, std::optional<MarginTier>& tier) {
      launch::bind_margin_tier(table, tier.emplace());
    });
    if (std::ranges::count(tiers, std::optional<MarginTier>()) > 0) return;
    change.tiers.emplace();
    for (const auto& tier : tiers) change.tiers->push_back(*tier);
  }));
  if (change.values.empty() && !change.tiers) return make_error("{} has no key to change", path.string());
  return change;
}

}  // namespace tuvalo::operator_tools
