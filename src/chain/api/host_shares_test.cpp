#include "api/host_shares.hpp"

#include <gtest/gtest.h>

namespace tuvalo::api {
namespace {

TEST(HostShares, AHostThatTakesAllItCanLeavesSlotsForOthers) {
  HostShares shares(256);
  const auto acquire_all = [&](const std::string& host) {
    size_t count = 0;
    while (shares.try_acquire_slot(host)) ++count;
    return count;
  };
  EXPECT_EQ(acquire_all("first"), 128);
  EXPECT_EQ(acquire_all("second"), 64);
  shares.release_slot("first");
  EXPECT_EQ(acquire_all("first"), 0);
  EXPECT_EQ(acquire_all("third"), 33);
}

}  // namespace
}  // namespace tuvalo::api
