// Asks the observer's upstreams for their status, so that the explorer can show which validators answer or are jailed.
// It sends requests only while it is being read, at most one round a second, and only to configured URLs. Thread-safe.
#pragma once

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "util/task_runner.hpp"
#include "util/time.hpp"

namespace tuvalo::observer {

class UpstreamProbe {
 public:
  struct States {
    std::map<std::string, std::string> by_url;    // the `state` of /v1/status, or "no_reply"
    std::map<int64_t, std::string> jailed_names;  // by validator index, from the first upstream that serves /v1/staking
  };

  // The threads of `pool` block on requests.
  UpstreamProbe(std::vector<std::string> urls, WorkerPool& pool, const Clock& clock)
      : urls_(std::move(urls)), pool_(pool), clock_(clock) {}

  // Returns the last round's states at once, or none if they are out of date, and starts the next round if it is due.
  States poll_states();

 private:
  void probe_upstreams();

  const std::vector<std::string> urls_;
  WorkerPool& pool_;
  const Clock& clock_;
  std::mutex mutex_;
  States states_;
  Instant round_end_time_;
  bool is_probing_ = false;
};

}  // namespace tuvalo::observer
