// Accepts WebSocket connections and copies their bytes to and from validators. It holds no key, and parses nothing
// after the upgrade. A server gets a client's bytes only once it has accepted the validators' subprotocol.
#pragma once

#include <functional>
#include <memory>

#include "net/address.hpp"
#include "util/time.hpp"

namespace tuvalo::relay {

struct Limits {
  size_t max_connection_count = 4096;
  // An IPv6 /64 counts as one host. Loopback, from which a TLS proxy connects, is exempt.
  size_t max_host_connection_count = 128;
  // Of one connection, in each direction.
  size_t max_bytes_per_second = size_t{4} << 20;
  // From the accept until the validator has accepted the upgrade.
  Duration handshake_timeout = 10s;
  // Without a byte from the validator that the client has taken.
  Duration idle_timeout = 120s;
};

// Takes a client address as the chain lists it. It is called on the forwarder's thread.
using AddressCheck = std::function<bool(const std::string& address)>;

// Destroying it closes its connections and joins its thread.
class Forwarder {
 public:
  virtual ~Forwarder() = default;
  virtual const net::Address& get_address() const = 0;
};

[[nodiscard]] Result<std::unique_ptr<Forwarder>> start_forwarder(const net::Address& address, const Limits& limits,
                                                                 AddressCheck is_validator_address);

}  // namespace tuvalo::relay
