#include <iostream>

#include "cli/commands.hpp"
#include "demo/demo.hpp"

namespace tuvalo::cli {

void add_demo_command(Command& root) {
  root.add_command("demo", "Start a local cluster, trade on it, show the results, and stop it").run = [] {
    return demo::run_demo(std::cout);
  };
}

}  // namespace tuvalo::cli
