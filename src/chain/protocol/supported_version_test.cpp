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
  EXPECT_EQ(check_version_range({5, 6}).error().message,
            "the other side speaks protocol versions 5 to 6, and this node speaks version 4");
  EXPECT_EQ(check_version_range({2, 3}).error().message,
            "the other side speaks protocol versions 2 to 3, and this node speaks version 4");
  EXPECT_EQ(check_version_range({1, 0}).error().message,
            "the other side speaks protocol version 1, and this node speaks version 4");
}

TEST(SupportedVersion, AnEmptyFirstFrameIsRefused) {
  EXPECT_EQ(check_version_greeting({}).error().message,
            "the other side states no protocol version, and this node speaks version 4");
}

}  // namespace
}  // namespace tuvalo::protocol
