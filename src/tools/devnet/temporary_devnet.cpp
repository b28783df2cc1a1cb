#include "devnet/temporary_devnet.hpp"

#include "devnet/control.hpp"
#include "devnet/directory_lock.hpp"
#include "net/system_runtime.hpp"

namespace tuvalo::devnet {

Result<> run_with_devnet(CreateOptions options, std::ostream& progress,
                         const std::function<Result<>(const Devnet&)>& body) {
  const bool is_temporary = options.directory.empty();
  if (is_temporary) {
    const std::string suffix = to_hex(crypto::get_system_random().generate_bytes<6>());
    options.directory = std::filesystem::temp_directory_path() / ("tuvalo-" + suffix);
  }
  const Devnet devnet = TUVALO_TRY(create_devnet(options));
  const auto remove_if_temporary = [&](const Path& path) {
    std::error_code ignored;
    if (is_temporary) std::filesystem::remove_all(path, ignored);
  };

  const net::ShutdownWatcher watcher([&] {
    const Result<> stopped = stop_nodes(devnet);
    // Held until the process exits, because its other threads still run.
    const auto lock = lock_directory(devnet.directory);
    if (stopped) remove_if_temporary(devnet.directory);
    constexpr int interrupted_exit_code = 130;
    std::_Exit(interrupted_exit_code);
  });

  Result<> result = bring_up(devnet, {.lifetime = Lifetime::ends_with_caller}, progress);
  if (result) {
    result = body(devnet);
    if (const Result<> running = check_nodes_running(devnet); !running) {
      result = make_error("{}{}", result ? "" : result.error().message + "\n", running.error().message);
    }
    TUVALO_TRY(stop_nodes(devnet));
  }
  if (result) {
    remove_if_temporary(devnet.directory);
    return {};
  }
  for (const Node& node : devnet.nodes) remove_if_temporary(devnet.get_node_directory(node) / "data");
  return make_error("{}\nthe nodes' logs are in {}", result.error().message, devnet.directory.string());
}

}  // namespace tuvalo::devnet
