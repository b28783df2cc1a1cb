// The differences between the protocol versions that the live exchange and execution run. Version 4 sets no flag, so
// its blocks replay to their stored roots. Code branches on a flag, never on a version number.
#pragma once

#include "protocol/version.hpp"

namespace tuvalo::exchange {

struct Rules {
  static constexpr Rules from_version(protocol::ProtocolVersion version) { return {.is_version_5 = version >= 5}; }

  // Initializes the flags below, and selects the format of the exchange's state.
  bool is_version_5 = false;

  // Validator sets. A validator's report of a version counts towards an upgrade only while it is present.
  bool requires_present_supporters = is_version_5;
  // Unbonded stake does not wait for the start of an epoch.
  bool releases_stake_within_epochs = is_version_5;
  // Stake that no longer counts starts to unbond, even while that of a later request still counts.
  bool starts_unbonding_in_parts = is_version_5;

  // Trading. docs/trading-rules.md describes the rules with every flag set.

  // The cancels of resting orders precede the stops and liquidations of their block's move.
  bool cancels_precede_mark_move = is_version_5;
};

}  // namespace tuvalo::exchange
