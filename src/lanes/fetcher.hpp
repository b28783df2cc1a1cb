// Fetches missing batches by digest, and serves other validators' requests within a rate limit.
#pragma once

#include <map>

#include "lanes/context.hpp"

namespace tuvalo::lanes {

class Fetcher {
 public:
  explicit Fetcher(Context& context) : context_(context) {}

  // Returns the chain between two tips. If it is incomplete, asks `holder` for the rest after `delay`, then the other
  // validators in turn.
  Chain require_chain(const LaneTip& from, const LaneTip& to, ValidatorIndex holder, Duration delay);
  bool is_requested(const protocol::Hash& digest) const { return requests_.contains(digest); }

  void on_batch_stored(const protocol::Hash& digest);
  void on_request(ValidatorIndex sender, const BatchRequest& request);
  void on_reply(const BatchReply& reply);
  void on_tick();

  // Whether a required batch has arrived since the last call.
  bool take_progress() { return std::exchange(has_progress_, false); }
  // Whether several recent blocks had batches of this lane that its validator did not send here.
  bool is_withholding(ValidatorIndex lane) const;
  uint64_t get_request_count() const { return request_count_; }

 private:
  struct Request {
    BatchRequest message;
    ValidatorIndex holder = 0;
    Instant due_time;
    Instant expiry_time;
    size_t attempt_count = 0;
  };

  void send_request(Request& request);

  Context& context_;
  std::map<protocol::Hash, Request> requests_;
  std::map<ValidatorIndex, std::deque<Instant>> fetch_times_;
  std::map<ValidatorIndex, size_t> served_byte_counts_;
  Instant serve_window_end_;
  bool has_progress_ = false;
  uint64_t request_count_ = 0;
};

}  // namespace tuvalo::lanes
