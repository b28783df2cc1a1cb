// The differences between the protocol versions that the live exchange and execution run. Version 4 sets no flag, so
// its blocks replay to their stored roots. Code branches on a flag, never on a version number.
#pragma once

#include "protocol/version.hpp"

namespace tuvalo::exchange {

struct Rules {
  static constexpr Rules from_version(protocol::ProtocolVersion version) { return {.is_version_5 = version >= 5}; }

  // Only initializes the flags below.
  bool is_version_5 = false;

  // Validator sets. A validator counts towards an upgrade, or towards a set with its new address, only while it runs.
  bool requires_present_supporters = is_version_5;

  // Trading.
};

}  // namespace tuvalo::exchange
