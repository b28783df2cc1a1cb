#include "devnet/ports.hpp"

#include <set>

#include "crypto/random.hpp"
#include "devnet/directory_lock.hpp"
#include "net/system_runtime.hpp"

namespace tuvalo::devnet {
namespace {

namespace fs = std::filesystem;

// Returns the reserved ports in decimal, and removes the links whose owner is gone.
std::set<std::string> read_reservations(const PortPool& pool) {
  std::error_code error;
  std::set<std::string> ports;
  for (const fs::directory_entry& link : fs::directory_iterator(pool.directory, error)) {
    if (fs::exists(link, error)) {
      ports.insert(link.path().stem());
    } else {
      fs::remove(link, error);
    }
  }
  return ports;
}

Result<uint16_t> find_free_ports(size_t port_count, const PortPool& pool) {
  net::SystemRuntime runtime;
  net::Network& network = runtime.create_loop("ports", net::Priority::normal).get_network();
  const std::set<std::string> reserved_ports = read_reservations(pool);
  const auto is_free = [&](uint16_t port) {
    return !reserved_ports.contains(std::to_string(port)) && network.listen({.address = {"127.0.0.1", port}}, {});
  };
  // Other users have their own pool directories, and a random start makes a conflict with them unlikely.
  const size_t start_offset = crypto::get_system_random().generate_u64() % pool.port_count;
  size_t free_count = 0;
  for (size_t step = 0; step < pool.port_count + port_count; ++step) {
    const auto port = static_cast<uint16_t>(pool.first_port + (start_offset + step) % pool.port_count);
    if (port == pool.first_port) free_count = 0;
    free_count = is_free(port) ? free_count + 1 : 0;
    if (free_count == port_count) return port + 1 - port_count;
  }
  return make_error("found no {} consecutive free ports; delete unused devnets, or choose the ports with --base-port",
                    port_count);
}

Result<uint16_t> add_reservation(std::optional<uint16_t> first_port, size_t port_count,
                                 const launch::Path& owner_directory, const PortPool& pool) {
  std::error_code error;
  fs::create_directory(pool.directory, error);
  if (error) return make_error("cannot create the directory {}: {}", pool.directory.string(), error.message());
  const auto lock = TUVALO_TRY(lock_directory(pool.directory));
  const std::string suffix = first_port ? fmt::format(".{:x}", crypto::get_system_random().generate_u64()) : "";
  if (!first_port) first_port = TUVALO_TRY(find_free_ports(port_count, pool));
  for (size_t port = *first_port; port < *first_port + port_count; ++port) {
    fs::create_symlink(fs::absolute(owner_directory), pool.directory / (std::to_string(port) + suffix), error);
    if (error) return make_error("cannot reserve port {} in {}: {}", port, pool.directory.string(), error.message());
  }
  return *first_port;
}

}  // namespace

Result<uint16_t> reserve_ports(size_t port_count, const launch::Path& owner_directory, const PortPool& pool) {
  return add_reservation(std::nullopt, port_count, owner_directory, pool);
}

Result<> reserve_fixed_ports(uint16_t first_port, size_t port_count, const launch::Path& owner_directory,
                             const PortPool& pool) {
  TUVALO_TRY(add_reservation(first_port, port_count, owner_directory, pool));
  return {};
}

}  // namespace tuvalo::devnet
