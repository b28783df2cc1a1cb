#include "gateway/pending_settings.hpp"

#include <gtest/gtest.h>

namespace tuvalo::gateway {
namespace {

using namespace protocol;

TEST(PendingSettingsTest, AChangeThatWasNeverSentFailsTheWaitingOrdersOfItsMarket) {
  PendingSettings settings;
  settings.add_unsent_action(SetLeverage{1, 2});
  settings.add_unsent_action(CancelAll{0});
  EXPECT_EQ(settings.get_failure_count({.market = 1}), 1);
  EXPECT_EQ(settings.get_failure_count({.market = 0}), 0);
}

}  // namespace
}  // namespace tuvalo::gateway
