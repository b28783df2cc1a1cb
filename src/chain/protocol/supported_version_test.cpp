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
  EXPECT_EQ(check_version_range({4, 5}).error().message,
            "the other side speaks protocol versions 4 to 5, and this node speaks versions 2 to 3");
}

TEST(SupportedVersion, AnEmptyFirstFrameIsVersion1) {
  EXPECT_EQ(check_version_greeting({}).error().message,
            "the other side speaks protocol version 1, and this node speaks versions 2 to 3");
}

}  // namespace
}  // namespace tuvalo::protocol
