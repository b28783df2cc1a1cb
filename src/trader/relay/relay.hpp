// The relay process. It verifies the chain's validator sets from the genesis, and forwards only to their members.
#pragma once

#include "protocol/genesis.hpp"
#include "relay/forwarder.hpp"

namespace tuvalo::relay {

struct Options {
  net::Address address{"127.0.0.1", 7480};
  // Nodes that serve epoch proofs. The validators' own HTTP addresses are used too.
  std::vector<std::string> node_urls;
  Limits limits;
};

// Returns on SIGINT or SIGTERM.
[[nodiscard]] Result<> run_relay(const protocol::Genesis& genesis, const Options& options);

}  // namespace tuvalo::relay
