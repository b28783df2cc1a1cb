// Fetches missing batches by digest, and serves other validators' requests within a rate limit. Either way, a batch
// that the pool lacks is looked up in this validator's log, so eviction never makes a batch unavailable.
#pragma once

#include <map>

#include "catch_up/digest_requests.hpp"
#include "catch_up/serve_quota.hpp"
#include "lanes/context.hpp"

namespace tuvalo::lanes {

class Fetcher {
 public:
  explicit Fetcher(Context& context);

  // Returns the chain between two tips. If it is incomplete, reads the rest from the log, asks `holder` for it after
  // the fetch delay, then the other validators in turn. `origin` is `requested` for a block's batches and `announced`
  // for an announced tip's.
  Chain require_chain(const LaneTip& from, const LaneTip& to, ValidatorIndex holder, Origin origin);
  bool is_required_by_block(const protocol::Hash& digest) const;

  // The batch has arrived without a request, perhaps as a second copy.
  void on_batch_pushed(const protocol::Hash& digest) { fetched_batches_.erase(digest); }
  void on_batch_stored(const protocol::Hash& digest);
  void on_request(ValidatorIndex sender, const BatchRequest& request);
  void on_reply(ValidatorIndex sender, const BatchReply& reply);
  void on_batches_loaded(std::optional<ValidatorIndex> peer, BatchReply reply);
  void on_tick();
  catch_up::LinkMonitor& edit_links() { return peer_requests_.edit_links(); }

  // Whether a required batch has arrived since the last call.
  bool take_progress() { return std::exchange(has_progress_, false); }
  // Whether several recent blocks had batches of this lane that its validator did not send here.
  bool is_withholding(ValidatorIndex lane) const;
  uint64_t get_request_count() const { return peer_requests_.get_request_count(); }

 private:
  struct Request {
    BatchRequest message;
    ValidatorIndex holder = 0;
    Origin origin = Origin::requested;
    Instant start_time;
    Instant missing_time;  // since when this batch or a later one of its lane has been missing
    bool is_sent = false;  // whether the fetch delay is over
  };

  struct FetchedBatch {
    ValidatorIndex lane = 0;
    Instant deadline;
  };

  size_t count_announced_requests(ValidatorIndex lane) const;
  // Leaves out the older batches that are in the pool.
  BatchRequest narrow_request(BatchRequest request) const;
  void load_batches(const Request& request);
  Duration get_fetch_delay() const;
  bool is_due(const Request& request) const;
  void count_withheld_batches();
  catch_up::SourceTiers list_sources(const protocol::Hash& digest) const;
  void send_due_requests();
  // `sender` is absent for batches from the log.
  void store_batches(const Request& answered, std::optional<ValidatorIndex> sender, const BatchReply& reply);
  void send_reply(ValidatorIndex peer, BatchReply reply);

  Context& context_;
  std::map<protocol::Hash, Request> requests_;
  std::map<ValidatorIndex, Request> finished_requests_;  // the last of each lane
  catch_up::DigestRequests peer_requests_;
  // Each counts as withheld unless its lane has sent it too by the deadline.
  std::map<protocol::Hash, FetchedBatch> fetched_batches_;
  std::map<ValidatorIndex, std::deque<Instant>> withholding_times_;
  catch_up::ServeQuota serve_quota_;
  std::map<ValidatorIndex, size_t> load_counts_;  // in progress, by peer
  bool has_progress_ = false;
};

}  // namespace tuvalo::lanes
