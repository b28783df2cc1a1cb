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
  EXPECT_EQ(check_version_range({3, 4}).error().message,
            "the other side speaks protocol versions 3 to 4, and this node speaks version 2");
}

TEST(SupportedVersion, AnEmptyFirstFrameIsVersion1) {
  EXPECT_EQ(check_version_greeting({}).error().message,
            "the other side speaks protocol version 1, and this node speaks version 2");
}

}  // namespace
}  // namespace tuvalo::protocol
