#include "devnet/devnet.hpp"

#include "launch/genesis_file.hpp"

namespace tuvalo::devnet {
namespace {

using launch::TomlSchema;

constexpr std::string_view manifest_name = "manifest.toml";

void bind_manifest(TomlSchema& schema, Devnet& devnet) {
  schema.require_version(1);
  schema.require("seed", devnet.seed);
  schema.require("trader_count", devnet.header.trader_count);
  schema.require("initial_balance_micro_usd", devnet.header.initial_balance);
  schema.bind_tables("nodes", devnet.nodes, [](TomlSchema& table, Node& node) {
    table.bind_text("role", node.role, [](Role role) { return get_name(role); }, parse_role);
    table.require("index", node.index);
    table.require("host", node.host);
    table.bind("http_url", node.http_url);
    table.bind("operator_url", node.operator_url);
  });
  schema.bind_tables("markets", devnet.header.markets, [](TomlSchema& table, trace::TraceMarket& market) {
    table.require("initial_price", market.initial_price);
    table.require("tick_lot_value", market.tick_lot_value);
    table.require("initial_margin_bps", market.initial_margin_bps);
    table.require("maintenance_margin_bps", market.maintenance_margin_bps);
    table.require("price_band_bps", market.price_band_bps);
    table.bind("maker_fee_ppm", market.maker_fee_ppm);
    table.bind("taker_fee_ppm", market.taker_fee_ppm);
  });
}

}  // namespace

Result<Role> parse_role(std::string_view name) {
  for (const Role role : {Role::validator, Role::verifier, Role::observer}) {
    if (get_name(role) == name) return role;
  }
  return make_error("unknown role \"{}\"; expected validator, verifier or observer", name);
}

std::string Node::get_name() const { return fmt::format("{}-{}", devnet::get_name(role), index); }

std::vector<Node> Devnet::get_nodes(Role role) const {
  std::vector<Node> selected;
  std::ranges::copy_if(nodes, std::back_inserter(selected), [&](const Node& node) { return node.role == role; });
  return selected;
}

Result<> Devnet::check_trader_index(uint32_t trader_index) const {
  if (trader_index < header.trader_count) return {};
  return make_error("the devnet has no trader {}; its traders are 0 to {}", trader_index, header.trader_count - 1);
}

crypto::TraderKeys Devnet::derive_trader_keys(uint32_t trader_index) const {
  return crypto::TraderKeys::from_seed(crypto::compute_prf(seed, "devnet trader", trader_index));
}

Result<Devnet> open_devnet(const Path& directory) {
  std::error_code error;
  Devnet devnet{.directory = std::filesystem::canonical(directory, error)};
  if (error || !std::filesystem::exists(devnet.directory / manifest_name, error)) {
    return make_error("{} is not a devnet directory: it has no {}", directory.string(), manifest_name);
  }
  TUVALO_TRY(launch::read_toml_file(devnet.directory / manifest_name,
                                    [&](TomlSchema& schema) { bind_manifest(schema, devnet); }));
  devnet.genesis = TUVALO_TRY(launch::read_genesis_file(devnet.get_genesis_path()));
  return devnet;
}

Result<> write_manifest(Devnet devnet) {
  const std::string text = launch::format_toml([&](TomlSchema& schema) { bind_manifest(schema, devnet); });
  return launch::create_text_file(devnet.directory / manifest_name, text, launch::FileAccess::owner_only);
}

}  // namespace tuvalo::devnet
