#include <iostream>

#include "cli/commands.hpp"
#include "cli/output_file.hpp"
#include "net/huge_pages.hpp"
#include "trace/replay.hpp"

namespace tuvalo::cli {

void add_replay_command(Command& root) {
  Command& command = root.add_command("replay", "Run a trace through the exchange offline, and print a JSON report");
  auto& options = command.create_state<trace::ReplayOptions>();
  command.add_option("trace", options.trace_path, "The trace, in JSON Lines, plain or .gz").require();
  command.add_option("--fills", options.fills_path, "Write one JSON line per fill to this file");
  command.run = [&]() -> Result<> {
    TUVALO_TRY(check_output_file(options.fills_path, R"({"market":)", "a file of fills"));
    net::enable_huge_pages();
    const trace::ReplayReport report = TUVALO_TRY(trace::run_replay(options));
    std::cout << trace::format_report(report) << '\n';
    return {};
  };
}

}  // namespace tuvalo::cli
