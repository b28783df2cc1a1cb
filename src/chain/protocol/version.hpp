// Protocol versions. Each epoch has one, which fixes the format and the execution rules of its blocks.
#pragma once

#include <cstdint>

namespace tuvalo::protocol {

using ProtocolVersion = uint8_t;

// The version of epoch 0 of every chain. Later releases replay and finalize its blocks with identical hashes.
inline constexpr ProtocolVersion first_protocol_version = 1;
// The library `frozen` replays and finishes blocks up to this version. Their epochs take no new orders, and end early.
inline constexpr ProtocolVersion last_frozen_version = 3;
// The highest version that this release executes.
inline constexpr ProtocolVersion latest_protocol_version = 5;

}  // namespace tuvalo::protocol
