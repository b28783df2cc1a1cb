#include "gateway/request_queue.hpp"

namespace tuvalo::gateway {

void RequestQueue::add(QueuedRequest request, Instant deadline) {
  requests_.emplace_back(std::move(request), deadline);
  poll(Instant::min());
}

void RequestQueue::poll(Instant now) {
  while (!requests_.empty()) {
    auto& [first, deadline] = requests_.front();
    const bool is_expired = deadline <= now;
    if (!is_expired && first.is_ready && !first.is_ready()) return;
    const QueuedRequest request = std::move(first);
    requests_.pop_front();
    if (is_expired) {
      request.reply(make_api_error(ErrorCode::unavailable,
                                   "The request timed out behind a change of settings, a sync of the journal or a "
                                   "fetch of missed updates. Nothing was sent."));
    } else if (const ApiResult<> started = request.start(); !started) {
      request.reply(tl::unexpected(started.error()));
    }
  }
}

}  // namespace tuvalo::gateway
