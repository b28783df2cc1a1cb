#include <gmock/gmock.h>

#include "execution/chain_testing.hpp"

namespace tuvalo::execution {
namespace {

TEST(DepositTrackerTest, ARetractedAttestationCannotBeReplayedFromVersion3) {
  for (const ProtocolVersion version : {2, 3, 4}) {
    ExecutedChain chain(make_test_genesis(), version);
    const Deposit deposit{7, DepositTarget::insurance_fund, {}, to_usd(900)};
    const std::vector<Bytes> records{chain.attest(0, {deposit}), chain.attest(1, {deposit})};
    for (const ValidatorIndex validator : {0, 1}) chain.attest(validator, {Deposit{deposit.id}});
    chain.attest(3, {deposit});
    chain.run_block();
    ASSERT_FALSE(chain.state.is_deposit_credited(deposit.id));
    chain.state = decode<State>(encode(chain.state)).value();
    for (const Bytes& record : records) chain.submit_record(record);
    chain.run_block();
    EXPECT_EQ(chain.state.is_deposit_credited(deposit.id), version == 2);
  }
}

}  // namespace
}  // namespace tuvalo::execution
