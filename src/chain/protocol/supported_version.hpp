// The protocol versions that this program executes and speaks, and the errors for the others.
#pragma once

#include "protocol/committee.hpp"

namespace tuvalo::protocol {

// Earlier versions are still executed, but their wire formats are not spoken.
inline constexpr ProtocolVersion oldest_wire_version = 4;

// latest_protocol_version. It is alone in its object file, so the upgrade test links a program with a later one.
ProtocolVersion get_supported_version();
// Such as "0.4.0".
std::string_view get_release();

// Fails, naming both versions, if this program cannot follow the chain into `epoch`.
[[nodiscard]] Result<> check_epoch_version(const EpochInfo& epoch);

// What each side of a connection states first. Its encoding never changes.
struct VersionRange {
  ProtocolVersion min = oldest_wire_version;
  ProtocolVersion max = get_supported_version();
  TUVALO_FIELDS(min, max)
};

// Fails, naming both ranges, unless the other side shares a version with this program.
[[nodiscard]] Result<> check_version_range(const VersionRange& remote);

// The first frame of a connection between validators.
Bytes make_version_greeting();
[[nodiscard]] Result<> check_version_greeting(ByteView frame);

}  // namespace tuvalo::protocol
