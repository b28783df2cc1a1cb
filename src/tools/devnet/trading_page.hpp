// What a browser needs to trade on a devnet: a relay, a static host for the page, and quotes to trade against. The
// page's files are those of `make web`, which data_files.hpp finds.
#pragma once

#include <boost/json/fwd.hpp>

#include "devnet/devnet.hpp"

namespace tuvalo::devnet {

[[nodiscard]] Result<> check_page_files();
// The chain and its bridges must be running. `base_port` is that of the nodes.
[[nodiscard]] Result<> create_page(const Devnet& devnet, std::optional<uint16_t> base_port);

// These four do nothing unless create_page() has run.
[[nodiscard]] Result<> start_page(const Devnet& devnet);
[[nodiscard]] Result<> stop_page(const Devnet& devnet);
// A line for the relay's URL, and one for the page's.
[[nodiscard]] Result<std::string> format_page(const Devnet& devnet);
// Adds the keys relay and page of devnet.json.
[[nodiscard]] Result<> list_page(const Devnet& devnet, boost::json::object& listing);

// The static host's process. Returns on SIGINT or SIGTERM.
[[nodiscard]] Result<> serve_page(const Devnet& devnet);

}  // namespace tuvalo::devnet
