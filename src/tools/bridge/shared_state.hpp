// What the threads of a bridge process share.
#pragma once

#include <mutex>

#include "bridge/config.hpp"
#include "bridge/membership.hpp"
#include "bridge/policy.hpp"

namespace tuvalo::bridge {

struct SharedState {
  const Config config;
  const std::vector<crypto::SigningKey> consensus_keys;
  const evm::AccountKey evm_key;

  std::mutex mutex;  // guards the rest
  Observations observations;
  Membership membership;
  ContractStatePtr latest_contract;             // may be newer than that of `observations`
  Bytes checkpoint_call;                        // the signed checkpoint that is due, if any
  std::map<std::string, std::string> problems;  // the last error of each activity that is failing

  // These lock `mutex`.
  // Logs a change of the outcome.
  void report_outcome(const std::string& activity, const Result<>& outcome);
  [[nodiscard]] Result<Signatures> sign_statement(const Statement& statement);
  // Without this process's own.
  std::vector<std::string> list_peer_urls();
};

}  // namespace tuvalo::bridge
