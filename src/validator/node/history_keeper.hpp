// Runs a validator's archiver, tells the ledger what it may prune, and watches the disk. Archives may block, so it has
// a thread of its own. Destroy it before the validator, and after the runtime has stopped.
#pragma once

#include <thread>

#include "api/disk_forecast.hpp"
#include "node/validator.hpp"
#include "segments/archiver.hpp"

namespace tuvalo::node {

class HistoryKeeper {
 public:
  // `validator` must have started.
  HistoryKeeper(const ValidatorConfig& config, protocol::CommitteePtr genesis_committee, Validator& validator,
                const Clock& clock);

  // Thread-safe.
  std::string format_metrics() const;

 private:
  void run_until_stopped(const std::stop_token& stop_token);

  Validator& validator_;
  const Clock& clock_;
  const size_t archive_count_;
  segments::Archiver archiver_;
  api::DiskForecast disk_forecast_;
  // Not a loop of the runtime, so that an unresponsive archive cannot delay the end of signing at a shutdown.
  std::jthread thread_;
};

}  // namespace tuvalo::node
