// Keccak-256, the hash of EVM chains.
#pragma once

#include "util/bytes.hpp"

namespace tuvalo::wallet {

FixedBytes<32> compute_keccak_256(ByteView bytes);

}  // namespace tuvalo::wallet
