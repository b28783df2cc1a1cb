// Recognizes the hosts whose traffic never leaves this machine.
#pragma once

#include <string_view>

namespace tuvalo::net {

// True for "localhost" and for a loopback IP address. Any other name may resolve to anything.
bool is_loopback_host(std::string_view host);
// True for 0.0.0.0 and ::, on which a server can listen, but which nobody can dial.
bool is_wildcard_host(std::string_view host);

}  // namespace tuvalo::net
