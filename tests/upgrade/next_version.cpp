#include "protocol/supported_version.hpp"

namespace tuvalo::protocol {

ProtocolVersion get_supported_version() { return latest_protocol_version + 1; }

}  // namespace tuvalo::protocol
