// The file that records a fork. While it exists, the validator refuses to start.
#pragma once

#include "ledger/final_chain.hpp"
#include "storage/file_system.hpp"

namespace tuvalo::ledger {

struct ForkEvidence {
  Conflict conflict;
  std::string source;  // names the type of `encoding`
  Bytes encoding;      // the value that contradicts this validator's chain
};

// Returns the error that stops the validator, whether or not the write succeeds.
Error write_fork_evidence(storage::FileSystem& file_system, const storage::Path& data_directory,
                          const ForkEvidence& evidence);
// Fails if the file exists.
[[nodiscard]] Result<> check_no_fork_evidence(storage::FileSystem& file_system, const storage::Path& data_directory);

}  // namespace tuvalo::ledger
