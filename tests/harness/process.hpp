// Runs programs for a test. A function here throws if it cannot do its job, which fails the test with the cause.
#pragma once

#include "devnet/wait.hpp"
#include "storage/storage_testing.hpp"

namespace tuvalo::harness {

using devnet::wait_until;
using storage::Path;
using storage::require_value;
using storage::TemporaryDirectory;
using Arguments = std::vector<std::string>;

// Long enough for a loaded machine or a sanitizer build. No test expects it to pass.
inline constexpr Duration default_timeout = 180s;

struct ProcessResult {
  int exit_code = 0;  // 128 plus the signal's number if a signal ended the process.
  std::string output;
  std::string errors;
};

// Destroying it kills the process.
class Process {
 public:
  // The first argument is the program, looked up in PATH. Its own PATH starts with the directory of `tuvalo`.
  explicit Process(const Arguments& arguments, const Path& working_directory = ".");
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process();

  pid_t get_pid() const { return pid_; }
  bool is_running();
  void wait_for_output(std::string_view text);
  ProcessResult wait_for_exit();

 private:
  ProcessResult read_result() const;

  TemporaryDirectory directory_;
  pid_t pid_ = 0;
  std::optional<int> exit_code_;
};

Arguments join_arguments(Arguments first, const Arguments& second);

ProcessResult run_tuvalo(const Arguments& arguments);
// Requires exit code 0, and returns the standard output.
std::string run_tuvalo_to_success(const Arguments& arguments);
// Requires exit code 1, and returns the standard error.
std::string run_tuvalo_to_failure(const Arguments& arguments);

}  // namespace tuvalo::harness
