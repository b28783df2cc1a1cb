// Copies the chain from upstream nodes into an archive. It trusts only the genesis: nothing is stored before its
// certificate and hashes are checked, and an upstream that fails, lags or serves invalid data is replaced by the next.
//
// poll_upstream() blocks on the network and the disk, so it needs a thread of its own. The getters are thread-safe.
#pragma once

#include <deque>

#include "api/api_client.hpp"
#include "observer/archive.hpp"
#include "observer/upstream_ages.hpp"
#include "observer/witness_collector.hpp"
#include "protocol/signature_checker.hpp"
#include "segments/segment_reader.hpp"

namespace tuvalo::observer {

struct FollowerCounters {
  std::atomic<bool> is_caught_up = false;
  // The last poll stored heights, and its upstream had a later and recent one, so the chain has not halted.
  std::atomic<bool> is_upstream_ahead = false;
  std::atomic<uint64_t> order_count = 0;
  std::atomic<uint64_t> output_count = 0;
  std::atomic<uint64_t> verified_proof_count = 0;
  std::atomic<uint64_t> missing_body_count = 0;     // heights whose bodies no upstream had
  std::atomic<uint64_t> missing_witness_count = 0;  // orders whose witnesses no node had
  std::atomic<uint64_t> repaired_height_count = 0;
  std::atomic<uint64_t> upstream_error_count = 0;
};

// Checks that `body` is the block of `header`, with exactly its batches and verdicts.
[[nodiscard]] Result<> check_bodies(const protocol::FullBlock& body, const protocol::ResultHeader& header,
                                    const protocol::Block& parent);

class Follower {
 public:
  using ClientFactory = std::function<api::ApiClient(const std::string& url)>;

  // `upstreams` is not empty. The referenced arguments outlive the Follower. `create_client` makes clients for the
  // witnesses of other validators. Without it, only `upstreams` are used.
  Follower(const ObserverConfig& config, protocol::CommitteePtr genesis_committee,
           std::vector<api::ApiClient> upstreams, Archive& archive, WorkerPool& pool, ClientFactory create_client = {},
           std::vector<segments::SegmentArchive> segment_archives = {});

  // Fetches one range of heights, and returns the time until the next call. An error stops the observer.
  [[nodiscard]] Result<Duration> poll_upstream(Instant now);

  // Called for each height that is stored without its bodies or some witnesses. Set it before the first poll.
  std::function<void(protocol::Height)> on_incomplete_height = [](protocol::Height) {};

  const FollowerCounters& get_counters() const { return counters_; }
  FollowerCounters& get_counters() { return counters_; }
  const UpstreamAges& get_ages() const { return ages_; }
  // A node whose newest block is older is stalled.
  uint64_t get_stall_age_ms() const;

 private:
  // A failure of this node's own storage or version is fatal; any other is the upstream's.
  struct Failure {
    Failure(Error error, bool is_own = false) : message(std::move(error.message)), is_fatal(is_own) {}
    Failure(storage::StorageError error) : message(std::move(error.message)), is_fatal(true) {}
    std::string message;
    bool is_fatal = false;
  };
  template <class T = void>
  using Attempt = Result<T, Failure>;

  // Bodies that were fetched ahead, for the heights below `end_height`.
  struct BodyQueue {
    protocol::Height end_height;
    std::deque<protocol::FullBlock> bodies{};
    size_t max_block_bytes = 0;
    bool may_ask_others = true;
    bool is_deferred = false;  // the repairer fetches the bodies later
  };

  api::ApiClient& get_upstream() { return get_upstream(upstream_index_); }
  api::ApiClient& get_upstream(size_t index) { return apply_timeouts(upstreams_[index], uses_short_timeout_); }
  api::ApiClient& apply_timeouts(api::ApiClient& client, bool is_short) const;
  void review_last_poll(Instant now);
  Attempt<> check_certificate(const protocol::ResultCertificate& certificate);
  void record_failure(size_t upstream_index, const std::string& message);
  Duration replace_failed_upstream(const std::string& message);
  void select_next_upstream(Instant now);

  Attempt<protocol::CommitteePtr> get_committee(protocol::Epoch epoch);
  Attempt<> fetch_epoch_proofs();
  Attempt<std::vector<VerifiedResult>> fetch_results(protocol::Height first, uint64_t count);
  // Returns no results if no archive has the height `first`, and then asks none again for a second or more.
  Attempt<std::vector<VerifiedResult>> read_archived_results(protocol::Height first, uint64_t count);
  Attempt<std::deque<protocol::FullBlock>> fetch_bodies(protocol::Height first, const BodyQueue& queue);
  void fetch_witnesses(std::deque<protocol::FullBlock>& bodies);
  // Whether to ask again for the witnesses that the first body lacks, whose holders may not have stored it yet.
  bool should_await_witnesses(const BodyQueue& queue);
  bool needs_bodies(const protocol::Block& block, const protocol::Block& parent) const;
  Result<> check_body(const protocol::FullBlock& body, const protocol::ResultHeader& header,
                      const protocol::Block& parent);
  // Returns nothing if the height is to be fetched again later.
  Attempt<std::optional<protocol::FullBlock>> load_body(BodyQueue& queue, const api::PublishedResult& result,
                                                        const protocol::Block& parent);
  Attempt<> record_stored_result(const api::PublishedResult& result);
  Attempt<size_t> fetch_checkpoint();
  Attempt<size_t> fetch_newest_checkpoint();
  bool should_start_at_head() const;
  Attempt<size_t> fetch_next_heights();
  Attempt<bool> has_quorum(const protocol::ResultCertificate& certificate);
  Attempt<> repair_archive();
  Result<Duration> run_poll(Instant now);

  const ObserverConfig& config_;
  const protocol::CommitteePtr genesis_committee_;
  std::vector<api::ApiClient> upstreams_;
  Archive& archive_;
  WorkerPool& pool_;
  ClientFactory create_client_;
  segments::SegmentReader segment_reader_;
  Instant archive_retry_time_{};
  bool has_archive_miss_ = false;    // in this poll
  bool is_reading_archive_ = false;  // in this poll
  Instant checkpoint_deadline_ = Instant::max();

  std::map<std::string, api::ApiClient> witness_clients_;  // by URL
  WitnessCollector witness_collector_;
  Instant poll_time_;
  // Heights up to this one were final when the current wait for witnesses began.
  protocol::Height awaited_height_;
  Instant witness_deadline_;

  protocol::SignatureChecker checker_;
  protocol::CommitteePtr committee_;  // the last one used
  size_t upstream_index_ = 0;
  std::vector<std::string> last_errors_;  // by upstream, so that a repeated error is logged once
  size_t failure_count_ = 0;              // since the last successful poll
  bool uses_short_timeout_ = false;       // in this poll
  Instant long_timeout_end_time_{};
  // Of one request. It doubles after a poll that took longer and failed, so a link of any speed gets its time, and an
  // upstream that drips bytes is replaced first.
  Duration max_request_duration_;
  std::optional<size_t> polled_height_count_;  // empty after a failure, and before the first poll
  std::optional<Duration> poll_delay_;         // that the last poll returned
  protocol::Height upstream_height_;           // the last one reported
  protocol::Height repair_height_;             // where the search for damage continues
  Instant last_progress_time_{};
  Instant last_sync_time_{};
  // A withdrawal proof needs a quorum's signatures, which an upstream may gather after it first serves the result.
  std::deque<protocol::Height> heights_without_quorum_;
  FollowerCounters counters_;
  UpstreamAges ages_;
};

}  // namespace tuvalo::observer
