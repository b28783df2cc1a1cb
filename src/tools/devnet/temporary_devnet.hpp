// A devnet that lasts for one command. Its nodes end with this process, also at SIGINT, SIGTERM or SIGKILL.
#pragma once

#include <functional>
#include <ostream>

#include "devnet/create.hpp"

namespace tuvalo::devnet {

// Brings a devnet up, calls `body`, and stops the nodes. Without options.directory it uses a temporary directory, which
// it deletes; after a failure it deletes only the nodes' data, and keeps the logs. A node that exits is a failure.
[[nodiscard]] Result<> run_with_devnet(CreateOptions options, std::ostream& progress,
                                       const std::function<Result<>(const Devnet&)>& body);

}  // namespace tuvalo::devnet
