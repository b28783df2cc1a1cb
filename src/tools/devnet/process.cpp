#include "devnet/process.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <boost/json.hpp>
#include <csignal>
#include <cstring>
#include <fstream>
#include <iterator>
#include <optional>
#include <sstream>

#include "devnet/wait.hpp"
#include "launch/toml_schema.hpp"

namespace tuvalo::devnet {
namespace {

constexpr Duration exit_timeout = 20s;

struct ProcessStatus {
  uint64_t start_time_ticks = 0;
  bool has_ended = false;
  bool is_exiting = false;
};

// The field numbers are those of proc(5).
std::optional<ProcessStatus> read_status(pid_t pid) {
  const Result<std::string> text = launch::read_text_file(fmt::format("/proc/{}/stat", pid));
  if (!text || text->empty()) return std::nullopt;
  std::istringstream stream(text->substr(text->rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>{stream}, {});
  const auto get_number = [&](size_t field_number) { return std::stoull(fields.at(field_number - 3)); };
  constexpr uint64_t exiting_or_signaled_flags = 0x404;
  const bool has_pending_kill = (get_number(31) & (uint64_t{1} << (SIGKILL - 1))) != 0;
  // The main thread is a zombie while the others still hold the files.
  return ProcessStatus{.start_time_ticks = get_number(22),
                       .has_ended = fields.at(0) == "Z" && get_number(20) <= 1,
                       .is_exiting = has_pending_kill || (get_number(9) & exiting_or_signaled_flags) != 0};
}

// Returns nothing if the process has ended.
std::optional<ProcessStatus> find_process(const ProcessId& process) {
  const std::optional<ProcessStatus> status = read_status(process.pid);
  if (!status || status->start_time_ticks != process.start_time_ticks) return std::nullopt;
  if (!status->has_ended) return status;
  waitpid(process.pid, nullptr, WNOHANG);
  return std::nullopt;
}

// Runs between fork and exec, so it makes only async-signal-safe calls.
[[noreturn]] void execute_child(char* const* argv, int log_descriptor, Lifetime lifetime) {
  if (lifetime == Lifetime::ends_with_caller) {
    // Linux schedules each session as a group. In one session, a node's verification cannot delay another's consensus.
    setpgid(0, 0);
    prctl(PR_SET_PDEATHSIG, SIGKILL);
  } else {
    setsid();
  }
  dup2(log_descriptor, STDOUT_FILENO);
  dup2(log_descriptor, STDERR_FILENO);
  dup2(open("/dev/null", O_RDONLY), STDIN_FILENO);
  closefrom(STDERR_FILENO + 1);
  execv(argv[0], argv);
  _exit(127);
}

bool signal_and_wait(const std::vector<ProcessId>& processes, int signal_number) {
  for (const ProcessId& process : processes) {
    if (!find_process(process)) continue;
    kill(process.pid, signal_number);
    kill(process.pid, SIGCONT);  // A paused process handles no signal.
  }
  return wait_until(exit_timeout, [&] {
    return std::ranges::none_of(processes, [](const ProcessId& process) { return find_process(process).has_value(); });
  });
}

void bind_process(launch::TomlSchema& schema, ProcessId& process) {
  schema.require("pid", process.pid, 0);
  schema.require("start_time_ticks", process.start_time_ticks);
}

}  // namespace

Result<ProcessId> start_process(const std::vector<std::string>& arguments, const launch::Path& log_path,
                                Lifetime lifetime) {
  std::vector<std::string> words{std::filesystem::read_symlink("/proc/self/exe")};
  words.insert(words.end(), arguments.begin(), arguments.end());
  return start_program(std::move(words), log_path, lifetime);
}

Result<ProcessId> start_program(std::vector<std::string> words, const launch::Path& log_path, Lifetime lifetime) {
  std::vector<char*> argv(words.size() + 1);
  std::ranges::transform(words, argv.begin(), [](std::string& word) { return word.data(); });

  const int log_descriptor = open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
  if (log_descriptor < 0) return make_error("cannot open {}: {}", log_path.string(), std::strerror(errno));
  const pid_t pid = fork();
  if (pid == 0) execute_child(argv.data(), log_descriptor, lifetime);
  const int fork_error = errno;
  close(log_descriptor);
  if (pid < 0) return make_error("cannot start a process: {}", std::strerror(fork_error));
  return ProcessId{pid, read_status(pid).value_or(ProcessStatus()).start_time_ticks};
}

Result<> record_process(const launch::Path& directory, ProcessId process) {
  return launch::replace_text_file(directory / "process.toml",
                                   launch::format_toml([&](auto& schema) { bind_process(schema, process); }));
}

Result<std::optional<ProcessId>> find_recorded_process(const launch::Path& directory) {
  if (!std::filesystem::exists(directory / "process.toml")) return std::nullopt;
  ProcessId process;
  TUVALO_TRY(launch::read_toml_file(directory / "process.toml", [&](auto& schema) { bind_process(schema, process); }));
  return is_running(process) ? std::optional(process) : std::nullopt;
}

Result<> start_recorded_process(const launch::Path& directory, const std::vector<std::string>& arguments) {
  if (TUVALO_TRY(find_recorded_process(directory))) return {};
  return record_process(directory, TUVALO_TRY(start_process(arguments, directory / "log", Lifetime::detached)));
}

Result<> stop_recorded_processes(const std::vector<launch::Path>& directories) {
  std::vector<ProcessId> processes;
  for (const launch::Path& directory : directories) {
    if (const std::optional<ProcessId> process = TUVALO_TRY(find_recorded_process(directory)))
      processes.push_back(*process);
  }
  return stop_processes(processes);
}

Result<boost::json::object> describe_process(const launch::Path& directory, const std::string& url) {
  const std::optional<ProcessId> process = TUVALO_TRY(find_recorded_process(directory));
  return boost::json::object{{"pid", process ? boost::json::value(process->pid) : boost::json::value()},
                             {"url", url},
                             {"log_file", (directory / "log").string()}};
}

std::string read_last_line(const launch::Path& path) {
  std::ifstream file(path);
  std::string last_line;
  for (std::string line; std::getline(file, line);) last_line = line;
  return last_line;
}

bool is_running(const ProcessId& process) {
  std::optional<ProcessStatus> status;
  wait_until(exit_timeout, [&] {
    status = find_process(process);
    return !status || !status->is_exiting;
  });
  return status.has_value();
}

Result<> stop_processes(const std::vector<ProcessId>& processes) {
  if (signal_and_wait(processes, SIGTERM) || signal_and_wait(processes, SIGKILL)) return {};
  return make_error("a process has not ended {} s after SIGKILL", exit_timeout / 1s);
}

}  // namespace tuvalo::devnet
