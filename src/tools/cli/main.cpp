// The `tuvalo` program. It exits with 0 on success, 1 if the command failed, and 2 if the command line is wrong.
// A command with further exit codes lists them in its help.
#include <spdlog/cfg/env.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "cli/commands.hpp"

// By default jemalloc returns every allocation above 8 MiB to the kernel when it is freed, so each burst of orders
// would fault its block's arrays in again. It also returns pages on whichever thread frees next, which would be one
// that a block waits for (journal/decisions/execution-steps.md).
extern "C" {
const char* malloc_conf = "oversize_threshold:67108864,background_thread:true,max_background_threads:1";
}

namespace tuvalo::cli {
namespace {

void register_option(CLI::App& app, const Option& option) {
  const auto store_values = [&option](const std::vector<std::string>& values) {
    for (const std::string& value : values) {
      if (const Result<> stored = option.store(value); !stored)
        throw CLI::ValidationError(option.name, stored.error().message);
    }
    return true;
  };
  if (option.value_name.empty()) {
    app.add_flag_callback(option.name, [store_values] { store_values({""}); }, option.help);
    return;
  }
  CLI::Option* added = app.add_option(option.name, CLI::callback_t(store_values), option.help);
  added->type_name(option.value_name)->default_str(option.default_text)->required(option.is_required);
  added->envname(option.environment_name);
  if (option.is_repeated) added->expected(1, -1)->allow_extra_args()->take_all();
}

// Sets `selected` to the innermost command on the command line.
void register_command(CLI::App& app, const Command& command, const Command*& selected) {
  app.preparse_callback([&command, &selected](size_t) { selected = &command; });
  app.require_subcommand(0, 1);
  app.footer(command.footer);
  for (const Option& option : command.options) register_option(app, option);
  for (const Command& subcommand : command.subcommands) {
    CLI::App& child = *app.add_subcommand(subcommand.name, subcommand.description);
    child.group(subcommand.description.empty() ? "" : "Commands");
    register_command(child, subcommand, selected);
  }
}

Result<> run_command(const Command& command) {
  try {
    TUVALO_TRY(command.run());
  } catch (const std::exception& error) {
    return make_error("{}", error.what());
  }
  if (!std::cout.flush()) return make_error("cannot write to standard output");
  return {};
}

int run_program(int argc, char** argv) {
  spdlog::cfg::load_env_levels();  // SPDLOG_LEVEL=debug, for instance
  Command root;
  for (const auto add_group : command_groups) add_group(root);

  CLI::App app("Tuvalo: a private perpetual futures chain", "tuvalo");
  app.set_version_flag("--version", "tuvalo " TUVALO_VERSION);
  app.get_formatter()->column_width(34);
  const Command* selected = &root;
  register_command(app, root, selected);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : usage_exit_code;
  }
  if (!selected->run) {
    std::cerr << app.help();
    return usage_exit_code;
  }

  const Result<> result = run_command(*selected);
  if (!result) std::cerr << "error: " << result.error().message << '\n';
  return result ? 0 : selected->failure_exit_code;
}

}  // namespace
}  // namespace tuvalo::cli

int main(int argc, char** argv) { return tuvalo::cli::run_program(argc, argv); }
