#include "harness/process.hpp"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>

#include "launch/text_file.hpp"

namespace tuvalo::harness {
namespace {

ProcessResult run_to_exit_code(const Arguments& arguments, int expected_code) {
  ProcessResult result = run_tuvalo(arguments);
  if (result.exit_code == expected_code) return result;
  throw std::runtime_error(fmt::format("tuvalo {} exited with {}, not {}:\n{}{}", fmt::join(arguments, " "),
                                       result.exit_code, expected_code, result.output, result.errors));
}

}  // namespace

Process::Process(const Arguments& arguments, const Path& working_directory) {
  const char* inherited_path = std::getenv("PATH");
  const std::string search_path = fmt::format("PATH={}:{}", Path(TUVALO_PROGRAM).parent_path().string(),
                                              inherited_path != nullptr ? inherited_path : "/usr/bin");
  Arguments words = join_arguments({"env", "--chdir", working_directory, search_path}, arguments);
  std::vector<char*> argv(words.size() + 1);
  std::ranges::transform(words, argv.begin(), [](std::string& word) { return word.data(); });

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  for (const auto& [descriptor, name] : {std::pair(STDOUT_FILENO, "output"), std::pair(STDERR_FILENO, "errors")}) {
    posix_spawn_file_actions_addopen(&actions, descriptor, (directory_.get_path() / name).c_str(), O_WRONLY | O_CREAT,
                                     0600);
  }
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  const int error = posix_spawnp(&pid_, argv[0], &actions, nullptr, argv.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot start " + arguments.at(0));
}

Process::~Process() {
  if (!is_running()) return;
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

bool Process::is_running() {
  int status = 0;
  if (!exit_code_ && waitpid(pid_, &status, WNOHANG) == pid_) {
    exit_code_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  }
  return !exit_code_;
}

void Process::wait_for_output(std::string_view text) {
  const auto has_text = [&] { return read_result().output.find(text) != std::string::npos; };
  wait_until(default_timeout, [&] { return has_text() || !is_running(); });
  if (!has_text())
    throw std::runtime_error(fmt::format("the process did not print \"{}\":\n{}", text, read_result().errors));
}

ProcessResult Process::wait_for_exit() {
  if (wait_until(3 * default_timeout, [&] { return !is_running(); })) return read_result();
  throw std::runtime_error("the process did not exit:\n" + read_result().errors);
}

ProcessResult Process::read_result() const {
  return {exit_code_.value_or(0), require_value(launch::read_text_file(directory_.get_path() / "output")),
          require_value(launch::read_text_file(directory_.get_path() / "errors"))};
}

Arguments join_arguments(Arguments first, const Arguments& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

ProcessResult run_tuvalo(const Arguments& arguments) {
  return Process(join_arguments({"tuvalo"}, arguments)).wait_for_exit();
}
std::string run_tuvalo_to_success(const Arguments& arguments) { return run_to_exit_code(arguments, 0).output; }
std::string run_tuvalo_to_failure(const Arguments& arguments) { return run_to_exit_code(arguments, 1).errors; }

}  // namespace tuvalo::harness
