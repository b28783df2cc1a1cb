// A host list: one line "HOST [ROLE...]" per host, where a role is validator (the default), verifier or observer.
// Text after # is a comment.
#pragma once

#include <map>

#include "devnet/devnet.hpp"
#include "net/loopback.hpp"

namespace tuvalo::devnet {

// The hosts of each role, in the order listed. A host is repeated if its role is.
using HostList = std::map<Role, std::vector<std::string>>;

[[nodiscard]] Result<HostList> read_host_list(const Path& path);

using net::is_loopback_host;

}  // namespace tuvalo::devnet
