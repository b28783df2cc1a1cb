#include "net/resolver.hpp"

#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <latch>

namespace tuvalo::net {
namespace {

TEST(ResolverTest, UnansweredNameDelaysNoOtherAndIsLookedUpOnce) {
  std::promise<void> timeout;
  std::atomic<int> lookup_count = 0;
  std::latch failures(100);
  std::promise<uint16_t> port;
  Resolver resolver([&, timed_out = timeout.get_future().share()](const Address& address, ErrorCode& error) {
    ++lookup_count;
    if (address.host == "live.invalid") return std::vector<Tcp::endpoint>{{Tcp::v4(), address.port}};
    timed_out.wait();
    error = asio::error::host_not_found_try_again;
    return std::vector<Tcp::endpoint>();
  });
  for (int i = 0; i < 100; ++i) {
    resolver.resolve({"dead.invalid", 1}, [&](const auto&, ErrorCode error) {
      EXPECT_TRUE(error);
      failures.count_down();
    });
  }
  resolver.resolve({"live.invalid", 2},
                   [&](const auto& endpoints, ErrorCode) { port.set_value(endpoints.at(0).port()); });
  EXPECT_EQ(port.get_future().get(), 2);
  timeout.set_value();
  failures.wait();
  EXPECT_EQ(lookup_count, 2);
}

TEST(ResolverTest, DestructionDoesNotWaitForALookup) {
  std::promise<void> timeout;
  const auto captured = std::make_shared<int>();
  {
    Resolver resolver([timed_out = timeout.get_future().share()](const Address&, ErrorCode&) {
      timed_out.wait();
      return std::vector<Tcp::endpoint>();
    });
    resolver.resolve({"dead.invalid", 1}, [captured](const auto&, ErrorCode) { FAIL(); });
  }
  EXPECT_EQ(captured.use_count(), 1);
}

}  // namespace
}  // namespace tuvalo::net
