#include "execution/deposit_attester.hpp"

#include <gtest/gtest.h>

#include "execution/chain_testing.hpp"
#include "execution/version_reporter.hpp"

namespace tuvalo::execution {
namespace {

using namespace protocol;

class Version1DepositTest : public testing::Test {
 protected:
  Version1DepositTest() {
    chain.attest_by_all({{7, DepositTarget::insurance_fund, {}, to_usd(10)}});
    chain.run_block();
  }

  // Id 7 has other contents than those credited, and id 8 is new.
  DepositQueueStatus send_deposits() {
    const DepositRequest request{
        {{7, DepositTarget::insurance_fund, {}, to_usd(90)}, {8, DepositTarget::insurance_fund, {}, to_usd(1)}}};
    return attester.apply_request(request, &chain.state).value();
  }

  ExecutedChain chain{make_test_genesis(), first_protocol_version};
  DepositAttester attester{make_consensus_key(0), crypto::get_system_random()};
};

TEST_F(Version1DepositTest, IdWithUnknownContentsRefusesTheRequestInALaterVersion) {
  chain.dealer_version = latest_protocol_version;
  for (int count = 0; count < 2'000 && chain.state.get_committee()->get_version() == first_protocol_version; ++count) {
    for (const ValidatorIndex validator : {0, 1, 2, 3}) {
      if (auto report = poll_version_report(chain.state, make_consensus_key(validator))) chain.submit_record(*report);
    }
    chain.run_block();
  }
  ASSERT_GT(chain.state.get_committee()->get_version(), first_protocol_version);
  const DepositQueueStatus status = send_deposits();
  EXPECT_TRUE(status.is_refused);
  EXPECT_EQ(status.queued_count, 0);
}

TEST_F(Version1DepositTest, IdWithUnknownContentsRefusesTheRequestWhileVersion1Runs) {
  const DepositQueueStatus status = send_deposits();
  ASSERT_EQ(status.unverified_ids, std::vector<uint64_t>{7});
  EXPECT_TRUE(status.is_refused);
  EXPECT_EQ(status.queued_count, 0);
}

}  // namespace
}  // namespace tuvalo::execution
