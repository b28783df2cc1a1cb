#include "node/operator_endpoints.hpp"

#include <gmock/gmock.h>

namespace tuvalo::node {
namespace {

TEST(OperatorEndpoints, DepositsWaitUntilTheChainHasLeftVersion1) {
  ValidatorStatus status;
  status.is_state_current = true;
  status.epoch = protocol::Epoch(1);
  status.protocol_version = 1;
  EXPECT_THAT(find_deposit_obstacle(status, "POST"), testing::Optional(testing::HasSubstr("version 1")));
  EXPECT_FALSE(find_deposit_obstacle(status, "GET"));
  status.protocol_version = 2;
  EXPECT_FALSE(find_deposit_obstacle(status, "POST"));
}

}  // namespace
}  // namespace tuvalo::node
