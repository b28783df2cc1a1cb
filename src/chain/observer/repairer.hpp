// Rereads an archive to find damage, and fetches the bodies and witnesses that it lacks. The follower does not wait for
// their holders, so an upstream that was down or behind is asked again when it returns.
//
// repair_next() blocks on the network and the disk, so it needs a thread of its own. The rest is thread-safe.
#pragma once

#include "api/api_client.hpp"
#include "observer/archive.hpp"

namespace tuvalo::observer {

struct FollowerCounters;

class Repairer {
 public:
  // The referenced arguments outlive the Repairer.
  Repairer(const ObserverConfig& config, std::vector<api::ApiClient> upstreams, Archive& archive,
           FollowerCounters& counters);

  // For a height that was just stored without its bodies or some witnesses.
  void add_incomplete_height(protocol::Height height);
  // Does a bounded amount of work, and returns the time until the next call. An error stops the observer.
  [[nodiscard]] StorageResult<Duration> repair_next(Instant now);
  // The heights that lack bodies or witnesses, and that some upstream has not yet denied.
  uint64_t get_incomplete_height_count() const { return incomplete_height_count_; }

 private:
  struct Source {
    api::ApiClient client;
    bool is_failing = false;
    RangeSet unanswered_heights{};
  };

  StorageResult<> scrub_results();
  StorageResult<> scrub_bodies(Instant now);
  void probe_sources();
  void record_failure(Source& source, const Error& error);
  static Result<> fetch_lacking(Source& source, protocol::FullBlock& block, const protocol::ResultHeader& header,
                                const protocol::Block& parent);
  // Returns false if `source` may still supply something that `block` lacks.
  bool complete_from(Source& source, protocol::FullBlock& block, const protocol::ResultHeader& header,
                     const protocol::Block& parent);
  // Returns whether it stored anything.
  StorageResult<bool> repair_height(protocol::Height height);

  const ObserverConfig& config_;
  Archive& archive_;
  FollowerCounters& counters_;
  std::vector<Source> sources_;

  std::mutex mutex_;
  std::vector<protocol::Height> added_heights_;  // guarded by `mutex_`

  RangeSet due_heights_;
  RangeSet incomplete_heights_;  // due or unanswered
  RangeSet uncounted_heights_;   // added, and to be counted as missing once every upstream has denied them
  std::atomic<uint64_t> incomplete_height_count_ = 0;
  // Both descend, and start again from the newest height.
  protocol::Height result_scrub_height_;
  protocol::Height body_scrub_height_;
  protocol::Height body_pass_height_;  // where `body_scrub_height_` last started
  protocol::Epoch scrub_epoch_;
  protocol::Height lowest_body_height_{UINT64_MAX};  // the lowest at which the scrub has found bodies
  Instant scrub_at_{};
  Instant body_pass_at_{};
};

}  // namespace tuvalo::observer
