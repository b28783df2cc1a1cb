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

Result<Proposal> read_parameters_proposal(const launch::Path& path, const execution::StakingView& view) {
  ChangeParameters change;
  TUVALO_TRY(launch::read_toml_file(path, [&](launch::TomlSchema& schema) {
    bind_values(schema, execution::list_values(ChainParameters()), change.values);
  }));
  if (change.values.empty()) return make_error("{} has no key to change", path.string());
  if (view.epoch.get_version() >= execution::keyed_proposal_version) return change;
  // The proposal holds every parameter, so it must not undo one that has passed and waits.
  ChainParameters parameters = view.parameters;
  for (const ScheduledProposal& scheduled : view.scheduled_proposals) {
    if (const auto* passed = std::get_if<ChainParameters>(&scheduled.proposal)) parameters = *passed;
  }
  return TUVALO_TRY(execution::apply_change(parameters, change));
}

Result<Proposal> read_market_proposal(const launch::Path& path, ProtocolVersion version,
                                      std::span<const MarketView> markets) {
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
  if (version >= execution::keyed_proposal_version) return change;
  std::optional<MarketParameters> listed;
  for (const MarketView& market : markets) {
    if (market.parameters.name == change.name) listed = market.parameters;
  }
  return SetMarket{TUVALO_TRY(execution::apply_change(listed, change))};
}

}  // namespace tuvalo::operator_tools
