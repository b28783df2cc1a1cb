// The limits that all nodes of a chain must agree on.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tuvalo::protocol {

inline constexpr size_t max_validator_count = 256;

// An order's expiry height is at most this far after the block that executes it, which bounds the replay window.
inline constexpr uint64_t max_expiry_blocks = 40;
inline constexpr uint64_t default_expiry_blocks = 8;
// Envelopes under the previous epoch's key still execute in this many blocks of a new epoch.
inline constexpr uint64_t previous_key_blocks = 40;

// A block carries no batch from more than this many epochs before its own, so validators hold the keys to judge it.
inline constexpr uint32_t max_batch_age_epochs = 2;

inline constexpr size_t max_batch_order_count = 2048;
inline constexpr size_t max_batch_record_count = 64;
inline constexpr size_t max_batch_record_bytes = 512 << 10;

// What one block may take from one lane.
inline constexpr size_t max_lane_batch_count = 512;
inline constexpr size_t max_lane_bytes = 16 << 20;

inline constexpr size_t max_peer_frame_bytes = 8 << 20;

}  // namespace tuvalo::protocol
