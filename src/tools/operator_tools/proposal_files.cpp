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

// Sets `values` if the file has `key`.
template <class T>
void bind_optional_tables(launch::TomlSchema& schema, std::string_view key, std::optional<std::vector<T>>& values,
                          void (*bind_element)(launch::TomlSchema&, T&)) {
  // Only a file without the key leaves this element as it is.
  std::vector<std::optional<T>> elements(1);
  schema.bind_tables(key, elements, [&](launch::TomlSchema& table, std::optional<T>& element) {
    bind_element(table, element.emplace());
  });
  if (std::ranges::count(elements, std::optional<T>()) > 0) return;
  values.emplace();
  for (const auto& element : elements) values->push_back(*element);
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
    bind_optional_tables(schema, "tiers", change.tiers, launch::bind_margin_tier);
    bind_optional_tables(schema, "fee_tiers", change.fee_tiers, launch::bind_fee_tier);
  }));
  if (change.values.empty() && !change.tiers && !change.fee_tiers)
    return make_error("{} has no key to change", path.string());
  return change;
}

}  // namespace tuvalo::operator_tools
