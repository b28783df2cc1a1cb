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

TEST(DepositTrackerTest, AnotherAccountWithTheSame32BitChecksumIsAConflictOnABridgedChain) {
  std::map<FixedBytes<4>, Deposit> by_checksum;
  for (uint64_t number = 0;; ++number) {
    const AccountId account = crypto::truncate_bytes<sizeof(AccountId)>(crypto::hash_encoded("test/account", number));
    const Deposit deposit{7, DepositTarget::account, account, to_usd(900)};
    const auto [other, is_new] =
        by_checksum.emplace(crypto::truncate_bytes<4>(crypto::hash_encoded("tuvalo/deposit", deposit)), deposit);
    if (is_new) continue;
    ExecutedChain chain(make_test_genesis());
    for (const ValidatorInfo& member : chain.state.get_committee()->get_validators())
      chain.submit_record(BridgeReport{}, make_consensus_key(member.index));
    chain.run_block();
    chain.attest_by_all({deposit});
    chain.run_block();
    EXPECT_THAT(
        decode<State>(encode(chain.state)).value().get_bridge_view({0, {deposit, other->second}}).deposit_statuses,
        testing::ElementsAre(DepositStatus::credited, DepositStatus::conflicting));
    return;
  }
}

}  // namespace
}  // namespace tuvalo::execution
