#include "operator_tools/proposals.hpp"

#include <sstream>

#include "exchange/decimal.hpp"
#include "execution/parameter_changes.hpp"
#include "launch/genesis_file.hpp"
#include "util/overloaded.hpp"

namespace tuvalo::operator_tools {

using namespace protocol;

namespace {

// The values by their keys in a vote's file. A key in an array of tables reads "tiers[0].initial_margin_bps".
using Settings = std::map<std::string, std::string>;

template <class T>
Settings list_settings(T value, void (*bind)(launch::TomlSchema&, T&)) {
  std::istringstream lines(launch::format_toml([&](launch::TomlSchema& schema) { bind(schema, value); }));
  Settings settings;
  std::string prefix;
  std::map<std::string, size_t> table_counts;
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("[[")) prefix = fmt::format("{}[{}].", line.substr(2, line.size() - 4), table_counts[line]++);
    const size_t separator = line.find(" = ");
    if (separator != std::string::npos) settings[prefix + line.substr(0, separator)] = line.substr(separator + 3);
  }
  return settings;
}

std::string format_changes(Settings current, Settings proposed,
                           const std::string& unchanged_text = "no value changes") {
  for (const auto& [key, value] : current) proposed.try_emplace(key, "none");
  std::string text;
  for (const auto& [key, value] : proposed) {
    const std::string& old_value = current.try_emplace(key, "none").first->second;
    if (old_value != value) text += fmt::format("\n  {}: {} -> {}", key, old_value, value);
  }
  return text.empty() ? "\n  " + unchanged_text : text;
}

std::string describe_market(const MarketParameters& proposed, std::span<const MarketView> markets) {
  const auto listed = std::ranges::find(markets, proposed.name, [](const auto& view) { return view.parameters.name; });
  const bool is_new = listed == markets.end();
  return fmt::format("{} market {}{}", is_new ? "list" : "set", proposed.name,
                     format_changes(is_new ? Settings() : list_settings(listed->parameters, launch::bind_market),
                                    list_settings(proposed, launch::bind_market)));
}

// Lists every named key, because a rival proposal may differ only in one that keeps its current value.
std::string format_values(Settings current, const ParameterValues& values) {
  std::string text;
  for (const auto& [key, value] : values) {
    const std::string& old_value = current.try_emplace(key, "none").first->second;
    text += old_value == std::to_string(value) ? fmt::format("\n  {}: {}", key, value)
                                               : fmt::format("\n  {}: {} -> {}", key, old_value, value);
  }
  return text;
}

std::string describe_market_change(const ChangeMarket& change, std::span<const MarketView> markets) {
  const auto listed = std::ranges::find(markets, change.name, [](const auto& view) { return view.parameters.name; });
  if (listed == markets.end()) {
    const auto proposed = execution::apply_change(std::nullopt, change);
    if (proposed) return describe_market(*proposed, markets);
  }
  // A market whose listing has passed and waits is compared with the defaults.
  MarketParameters market = listed != markets.end() ? listed->parameters : MarketParameters();
  const Settings current = list_settings(market, launch::bind_market);
  std::string text = "set market " + change.name;
  if (change.tiers || change.fee_tiers) {
    market.tiers = change.tiers.value_or(market.tiers);
    market.fee_tiers = change.fee_tiers.value_or(market.fee_tiers);
    text += format_changes(current, list_settings(market, launch::bind_market), "tiers: as listed");
  }
  return text + format_values(listed != markets.end() ? current : Settings(), change.values);
}

std::string describe_market_state(const SetMarketState& change, std::span<const MarketView> markets) {
  if (change.market >= markets.size()) return fmt::format("set the state of unknown market {}", change.market);
  const MarketView& market = markets[change.market];
  std::string text = fmt::format("set the state of market {}\n  state: {} -> {}", market.parameters.name,
                                 get_name(market.status.state), get_name(change.state));
  if (change.state != MarketState::settled) return text;
  const bool has_price = change.settlement_price.value > 0;
  return text + " at " +
         (has_price ? exchange::format_price(change.settlement_price, market.parameters) : "the last mark");
}

std::string describe_venue(const SetVenue& venue) {
  if (venue == SetVenue()) return "no venue gets fees";
  return fmt::format("the venue {} gets {} bps of fees", to_hex(venue.operator_key), venue.fee_share_bps);
}

std::string describe_proposal(const Proposal& proposal, const ChainParameters& current,
                              std::span<const MarketView> markets) {
  const Overloaded describe{
      [](const AdmitValidator& admission) { return "admit " + to_hex(admission.operator_key); },
      [&](const SetMarket& market) { return describe_market(market.parameters, markets); },
      [&](const ChainParameters& proposed) {
        return "set the chain's parameters" + format_changes(list_settings(current, launch::bind_chain_parameters),
                                                             list_settings(proposed, launch::bind_chain_parameters));
      },
      [&](const ChangeMarket& change) { return describe_market_change(change, markets); },
      [&](const ChangeParameters& change) {
        return "set the chain's parameters" +
               format_values(list_settings(current, launch::bind_chain_parameters), change.values);
      },
      [](const SetVenue& venue) { return describe_venue(venue); },
      [](const UpgradeProtocol& upgrade) { return fmt::format("upgrade to protocol version {}", upgrade.version); },
      [&](const SetMarketState& change) { return describe_market_state(change, markets); }};
  return std::visit(describe, proposal);
}

}  // namespace

std::string format_proposals(const execution::StakingView& view, std::span<const MarketView> markets) {
  std::string text;
  for (const auto& [proposal, vote_expiries] : view.open_proposals) {
    std::string voters;
    for (const auto& [voter, expiry] : vote_expiries) voters += fmt::format(" {}", voter);
    text += fmt::format("open with {} votes (validators{}): {}\n", vote_expiries.size(), voters,
                        describe_proposal(proposal, view.parameters, markets));
  }
  for (const auto& [effective_height, proposal] : view.scheduled_proposals) {
    const std::string time =
        effective_height > view.height ? fmt::format("at height {}", effective_height) : "when the pause ends";
    text += fmt::format("passed, effective {}: {}\n", time, describe_proposal(proposal, view.parameters, markets));
  }
  if (view.venue != SetVenue()) text += fmt::format("in force: {}\n", describe_venue(view.venue));
  if (const ProtocolVersion approved = view.upgrades.get_approved_version(); approved > view.epoch.get_version()) {
    text += fmt::format("protocol version {} starts once a quorum of validators supports it\n", approved);
  }
  return text;
}

}  // namespace tuvalo::operator_tools
