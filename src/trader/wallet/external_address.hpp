// The address on the other chain that a withdrawal pays.
#pragma once

#include "protocol/action.hpp"

namespace tuvalo::wallet {

// Takes 20 or 32 bytes in hexadecimal, with or without "0x". Refuses the zero address, 32 bytes that are no EVM
// address, and 20 bytes in mixed case whose EIP-55 checksum is wrong.
[[nodiscard]] Result<protocol::ExternalAddress> parse_external_address(std::string_view text);

}  // namespace tuvalo::wallet
