// Completes blocks with their witnesses. A validator holds those of about a third of the batches, so the collector asks
// one node after another for the rest. It accepts only witnesses that a batch's header names.
#pragma once

#include <deque>

#include "api/api_client.hpp"

namespace tuvalo::observer {

inline bool lacks_witnesses(const protocol::Batch& batch) {
  return batch.body.has_entries() && batch.body.orders.witnesses.empty();
}

// The orders whose witnesses `block` lacks.
uint64_t count_missing_witnesses(const protocol::FullBlock& block);
// Replaces batches of `blocks` with copies that have the witnesses that `source` holds.
[[nodiscard]] Result<> fetch_lacking_witnesses(std::deque<protocol::FullBlock>& blocks, api::ApiClient& source);

class WitnessCollector {
 public:
  // Replaces batches of `blocks` with copies that have their witnesses. It blocks on the network.
  // The first source has just answered, so it is asked even after a failure. Returns the number of failures.
  size_t complete_blocks(Instant now, std::deque<protocol::FullBlock>& blocks,
                         std::span<api::ApiClient* const> sources);
  // The source is skipped for a while.
  void record_failure(Instant now, const std::string& url);
  void forget_failures() { backoffs_.clear(); }

 private:
  struct Backoff {
    Instant end_time;
    Duration duration{};
  };

  // By URL, for a source that has failed, because each attempt can take a whole timeout.
  std::map<std::string, Backoff> backoffs_;
};

}  // namespace tuvalo::observer
