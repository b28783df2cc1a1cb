// Chooses loopback ports, so that a user's devnets can coexist.
//
// A port that nothing listens on may belong to a node that has yet to start, or that is stopped for now. So each choice
// is recorded, and holds for as long as its owner's directory exists.
#pragma once

#include <unistd.h>

#include "launch/text_file.hpp"

namespace tuvalo::devnet {

struct PortPool {
  // Has a symbolic link, named PORT or PORT.SUFFIX, to each owner of a reserved port. Processes with different TMPDIR
  // must share it.
  launch::Path directory = fmt::format("/tmp/tuvalo-ports-{}", getuid());
  // Below the kernel's range for outgoing connections.
  uint16_t first_port = 10'000;
  uint16_t port_count = 22'000;
};

// Returns the first of `port_count` consecutive ports that are neither in use nor reserved.
[[nodiscard]] Result<uint16_t> reserve_ports(size_t port_count, const launch::Path& owner_directory,
                                             const PortPool& pool = {});
// Keeps reserve_ports() from choosing ports that the caller has fixed. Several owners may share such a port, as the
// hosts of one devnet do.
[[nodiscard]] Result<> reserve_fixed_ports(uint16_t first_port, size_t port_count, const launch::Path& owner_directory,
                                           const PortPool& pool = {});

}  // namespace tuvalo::devnet
