// The canonical encoding of the state. It holds nothing derived, such as pool indexes, caches or hash table order, so
// it is the same on every host and after a round trip, and a decoded state behaves exactly like the original.
#pragma once

#include "exchange/state.hpp"

namespace tuvalo::exchange {

// Passes the encoding to `on_part` in consecutive parts, so that a large state needs no second buffer of its size.
void encode_state(const State& state, const std::function<void(ByteView)>& on_part);

// Migrates an older format. Requires an empty `state`, which is unusable if `decoder` fails.
void decode_state(Decoder& decoder, State& state);

}  // namespace tuvalo::exchange
