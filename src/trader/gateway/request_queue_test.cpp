#include "gateway/request_queue.hpp"

#include <gmock/gmock.h>

namespace tuvalo::gateway {
namespace {

TEST(RequestQueueTest, KeepsTheOrderOfArrivalAndNeverStartsARequestThatTimedOut) {
  RequestQueue queue;
  std::vector<std::string> events;
  bool is_ready = false;
  const auto add_request = [&](const std::string& name, Duration timeout, std::function<bool()> check_readiness) {
    const auto start = [&events, name] {
      events.push_back(name);
      return ApiResult<>();
    };
    const Reply reply = [&events, name](const auto&) { events.push_back(name + " failed"); };
    queue.add({start, reply, std::move(check_readiness)}, Instant() + timeout);
  };
  add_request("first order", 1s, [&] { return is_ready; });
  add_request("second order", 2s, [&] { return is_ready; });
  add_request("cancel-all", 2s, nullptr);
  queue.poll(Instant() + 1s);
  EXPECT_THAT(events, testing::ElementsAre("first order failed"));
  is_ready = true;
  queue.poll(Instant() + 1s);
  EXPECT_THAT(events, testing::ElementsAre("first order failed", "second order", "cancel-all"));
}

}  // namespace
}  // namespace tuvalo::gateway
