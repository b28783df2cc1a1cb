// Starts requests in the order of their arrival. The queue is empty unless an order waits for the journal or for a
// change of settings; later requests then wait behind it, so that a cancel-all cannot overtake it.
#pragma once

#include <deque>

#include "gateway/reply.hpp"

namespace tuvalo::gateway {

struct QueuedRequest {
  std::function<ApiResult<>()> start;
  Reply reply;                       // Gets the error if `start` fails or is never called.
  std::function<bool()> is_ready{};  // Optional.
};

class RequestQueue {
 public:
  void add(QueuedRequest request, Instant deadline);
  // Starts the leading requests that are ready, and fails those whose deadline is at or before `now`.
  void poll(Instant now);
  bool is_empty() const { return requests_.empty(); }

 private:
  std::deque<std::pair<QueuedRequest, Instant>> requests_;
};

}  // namespace tuvalo::gateway
