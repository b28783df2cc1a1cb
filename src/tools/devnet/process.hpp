// Starts, finds and stops processes of this program that may outlive the caller.
#pragma once

#include <sys/types.h>

#include <boost/json/fwd.hpp>
#include <optional>
#include <vector>

#include "launch/text_file.hpp"

namespace tuvalo::devnet {

// A process id alone may be reused, so the start time completes it.
struct ProcessId {
  pid_t pid = 0;
  uint64_t start_time_ticks = 0;
};

enum class Lifetime : uint8_t {
  detached,
  ends_with_caller,  // Killed when the calling thread ends.
};

// Runs this program with `arguments`, appending its output to `log_path`.
[[nodiscard]] Result<ProcessId> start_process(const std::vector<std::string>& arguments, const launch::Path& log_path,
                                              Lifetime lifetime);

// As start_process(), for the program whose path is the first of `words`.
[[nodiscard]] Result<ProcessId> start_program(std::vector<std::string> words, const launch::Path& log_path,
                                              Lifetime lifetime);

// These keep a process's id in `directory`/process.toml. The second returns nothing unless that process is running.
[[nodiscard]] Result<> record_process(const launch::Path& directory, ProcessId process);
[[nodiscard]] Result<std::optional<ProcessId>> find_recorded_process(const launch::Path& directory);
// Starts and records a detached process of this program, whose log is `directory`/log, unless one is running.
[[nodiscard]] Result<> start_recorded_process(const launch::Path& directory, const std::vector<std::string>& arguments);
[[nodiscard]] Result<> stop_recorded_processes(const std::vector<launch::Path>& directories);
// The recorded process's entry in devnet.json.
[[nodiscard]] Result<boost::json::object> describe_process(const launch::Path& directory, const std::string& url);

// Of a log file. Empty if it cannot be read.
std::string read_last_line(const launch::Path& path);

// If the process has been killed but still holds its files and ports, waits until it has released them.
bool is_running(const ProcessId& process);

// Sends SIGTERM, and SIGKILL to those that outlast a timeout. Returns once all have ended.
[[nodiscard]] Result<> stop_processes(const std::vector<ProcessId>& processes);

}  // namespace tuvalo::devnet
