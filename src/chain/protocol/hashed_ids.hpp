// Hashed client order ids, of which the chain remembers only the latest, and the streams whose sender remembers the
// rest. docs/trading-rules.md, "Client order ids", has the rule.
#pragma once

#include "protocol/trading.hpp"

namespace tuvalo::protocol {

constexpr bool is_hashed_id(ClientOrderId id) { return id >> 62 == 1; }

// The sender of a stream with this id or a higher one never sends a hashed id again that the chain has forgotten.
inline constexpr uint64_t first_id_keeping_stream = 0xffff'ff00'0000'0000;

constexpr bool is_id_keeping_stream(uint64_t stream_id) { return stream_id >= first_id_keeping_stream; }

constexpr uint64_t make_stream_id(uint64_t random_bits, bool keeps_hashed_ids) {
  if (keeps_hashed_ids) return random_bits | first_id_keeping_stream;
  return random_bits % first_id_keeping_stream;
}

}  // namespace tuvalo::protocol
