#include "promises/absence_queue.hpp"

namespace tuvalo::promises {

constexpr int idle_to_search_ratio = 9;
constexpr Duration min_search_interval = 5ms;

protocol::AbsenceReply AbsenceQueue::poll_reply(const std::string& host, protocol::PromisedLeaves request) {
  const protocol::Hash digest = crypto::hash_encoded("tuvalo/absence-request", host, request);
  if (const auto found = std::ranges::find(replies_, digest, &Reply::digest); found != replies_.end()) {
    const protocol::AbsenceReply reply = found->reply;
    replies_.erase(found);
    return reply;
  }
  if (requests_.size() < max_length && std::ranges::count(requests_, host, &Request::host) == 0) {
    requests_.push_back({host, digest, std::move(request)});
  }
  return {protocol::AbsenceFinding::pending};
}

const protocol::PromisedLeaves* AbsenceQueue::find_next_request() const {
  return requests_.empty() ? nullptr : &requests_.front().leaves;
}

Duration AbsenceQueue::finish_search(const protocol::AbsenceReply& reply, Duration search_duration) {
  if (replies_.size() == max_length) replies_.pop_front();
  replies_.push_back({requests_.front().digest, reply});
  requests_.pop_front();
  return std::max(min_search_interval, idle_to_search_ratio * search_duration);
}

}  // namespace tuvalo::promises
