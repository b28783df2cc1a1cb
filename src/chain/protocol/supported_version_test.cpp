#include "protocol/supported_version.hpp"

#include <gtest/gtest.h>

namespace tuvalo::protocol {
namespace {

TEST(SupportedVersion, TwoSidesNeedOneCommonVersion) {
  Bytes greeting = make_version_greeting();
  EXPECT_TRUE(check_version_greeting(greeting));
  greeting.push_back(7);
  EXPECT_TRUE(check_version_greeting(greeting));
  EXPECT_TRUE(check_version_range({2, 9}));
}

TEST(SupportedVersion, AMismatchNamesBothVersions) {
  const std::string own_version =
      fmt::format(", and this node speaks versions {} to {}", oldest_wire_version, latest_protocol_version);
  EXPECT_EQ(check_version_range({8, 9}).error().message,
            "the other side speaks protocol versions 8 to 9" + own_version);
  EXPECT_EQ(check_version_range({2, 2}).error().message, "the other side speaks protocol version 2" + own_version);
  EXPECT_EQ(check_version_range({1, 0}).error().message, "the other side speaks protocol version 1" + own_version);
  EXPECT_EQ(check_version_greeting({}).error().message, "the other side states no protocol version" + own_version);
}

}  // namespace
}  // namespace tuvalo::protocol
