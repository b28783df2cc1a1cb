// Firms launch a chain from separate directories by running the commands of docs/launch.md.
#include <gmock/gmock.h>

#include <csignal>
#include <list>

#include "harness/cluster.hpp"

namespace tuvalo::harness {
namespace {

std::vector<std::string> read_shell_blocks(const Path& path) {
  const std::string text = require_value(launch::read_text_file(path));
  constexpr std::string_view opening = "```sh\n";
  std::vector<std::string> blocks;
  for (size_t begin = 0; (begin = text.find(opening, begin)) != std::string::npos;) {
    begin += opening.size();
    blocks.push_back(text.substr(begin, text.find("```", begin) - begin));
  }
  return blocks;
}

TEST(LaunchTest, FirmsThatShareOnlyPublicFilesStartOneChain) {
  constexpr size_t firm_count = 4;
  const Cluster port_source({}, "create");
  const TemporaryDirectory public_directory;
  const std::array<TemporaryDirectory, firm_count> firm_directories;
  const auto make_command = [&](size_t firm, const std::string& script) -> Arguments {
    const auto address =
        net::parse_address(port_source.get_devnet().genesis.validators[firm].descriptor.addresses.peer);
    return {"env",
            "PUBLIC=" + public_directory.get_path().string(),
            fmt::format("NAME=firm-{}", firm),
            fmt::format("STAKE={}", 5000 + 1000 * firm),
            "HOST=127.0.0.1",
            "LISTEN=127.0.0.1",
            fmt::format("PORT={}", address->port),
            "sh",
            "-ec",
            script};
  };

  const std::vector<std::string> steps = read_shell_blocks(Path(TUVALO_SOURCE_DIRECTORY) / "docs/launch.md");
  ASSERT_EQ(steps.size(), 5);
  for (size_t step = 0; step + 1 < steps.size(); ++step) {
    for (size_t firm = 0; firm < (step == 0 ? 1 : firm_count); ++firm) {
      const ProcessResult result =
          Process(make_command(firm, steps[step]), firm_directories[firm].get_path()).wait_for_exit();
      ASSERT_EQ(result.exit_code, 0) << steps[step] << result.errors;
    }
  }

  std::list<Process> validators;
  for (size_t firm = 0; firm < firm_count; ++firm) {
    std::filesystem::remove(firm_directories[firm].get_path() / "keys/staking.key");
    validators.emplace_back(make_command(firm, steps.back()), firm_directories[firm].get_path());
  }
  ASSERT_TRUE(
      wait_until(default_timeout, [&] { return wait_for_state(port_source.get_url(0), "live").at("epoch") == 1; }));
  const int64_t height = port_source.get_height(0) + 5;
  EXPECT_EQ(wait_for_block(port_source.get_url(0), height).at("result_root"),
            wait_for_block(port_source.get_url(3), height).at("result_root"));

  for (Process& validator : validators) {
    kill(validator.get_pid(), SIGTERM);
    const ProcessResult result = validator.wait_for_exit();
    EXPECT_EQ(result.exit_code, 0) << result.errors;
  }
}

}  // namespace
}  // namespace tuvalo::harness
