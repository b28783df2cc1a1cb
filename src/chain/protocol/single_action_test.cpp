#include "protocol/single_action_testing.hpp"

#include <gtest/gtest.h>

namespace tuvalo::protocol {
namespace {

TEST(SingleActionTest, EveryActionHasExactlyOneEncoding) {
  const std::vector<ActionBody> bodies{Register{{{1}, {2}}, {3}},          AccountAction{{4}, PlaceOrder{5, 6}},
                                       AccountAction{{4}, CancelAll{}},    AccountAction{{4}, AuthorizeKey{{7}, 8}},
                                       AccountAction{{4}, RevokeKey{{7}}}, AccountAction{{4}, Withdraw{Money(9), {1}}}};
  for (const ActionBody& body : bodies) {
    const Action action{{Height(10), 11}, body};
    const crypto::ActionBytes bytes = encode_action(action);
    EXPECT_EQ(decode_action(bytes), action);
    EXPECT_EQ(decode_expiry(bytes), action.expiry);
    for (size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
      crypto::ActionBytes altered = bytes;
      altered[bit / 8] ^= 1 << (bit % 8);
      if (const auto decoded = decode_action(altered)) {
        ASSERT_EQ(encode_action(*decoded), altered);
      }
    }
  }
}

}  // namespace
}  // namespace tuvalo::protocol
