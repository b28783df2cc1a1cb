// Reads what differs in a stored state of protocol version 3, and makes that state satisfy the invariants of the
// current rules.
#pragma once

#include "exchange/state.hpp"

namespace tuvalo::exchange {

inline constexpr uint16_t migrated_format_version = 3;

// Reads what follows a market's TUVALO_FIELDS in that format, and converts its premium samples. `time_ms` is the
// state's.
void decode_old_market_fields(Decoder& decoder, uint64_t time_ms, Market& market);

// That format has no scopes, so each switch gets the default one.
template <class Switch>
void decode_old_switches(Decoder& decoder, absl::btree_map<DeadManKey, Switch>& switches) {
  for (const auto& [key, value] : decoder.read<absl::btree_map<DeadManKey, uint64_t>>()) switches[key] = {value};
}

// Call it once on a valid `state` from that format. It queues the accounts that lack review levels, and fills
// `State::inherited_bankruptcies`.
void complete_migration(State& state);

}  // namespace tuvalo::exchange
