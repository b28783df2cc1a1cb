// Bounds the work that unauthenticated requests for absence statements can cause. A pure state machine.
//
// Searches run one at a time, in the order of arrival, for at most a tenth of the time. A host has one request in the
// queue at most, so it cannot crowd out the others.
#pragma once

#include <deque>

#include "protocol/absence.hpp"
#include "util/time.hpp"

namespace tuvalo::promises {

class AbsenceQueue {
 public:
  // Of waiting requests, and of replies that have not been read.
  static constexpr size_t max_length = 256;

  // Returns the reply once, if its search has ended. Otherwise queues the request if there is room, and is `pending`.
  protocol::AbsenceReply poll_reply(const std::string& host, protocol::PromisedLeaves request);
  // Null if no request waits. It stays in the queue until finish_search().
  const protocol::PromisedLeaves* find_next_request() const;
  // Returns the delay before the next search.
  Duration finish_search(const protocol::AbsenceReply& reply, Duration search_duration);

 private:
  struct Request {
    std::string host;
    protocol::Hash digest{};
    protocol::PromisedLeaves leaves;
  };
  struct Reply {
    protocol::Hash digest{};
    protocol::AbsenceReply reply;
  };

  std::deque<Request> requests_;
  std::deque<Reply> replies_;
};

}  // namespace tuvalo::promises
