// The rules for keys and stakes that protocol version 3 changes. Each test runs under versions 2 and 3.
#include "execution/staking_testing.hpp"

namespace tuvalo::execution {
namespace {

using testing::HasSubstr;

class SetChangeTest : public StakingTest, public testing::WithParamInterface<int> {
 protected:
  SetChangeTest() : StakingTest(static_cast<ProtocolVersion>(GetParam())) {}

  static bool is_version_2() { return GetParam() == 2; }
};

TEST_P(SetChangeTest, ANewConsensusKeyNeedsAProofFromVersion3) {
  fund(5, 10'000);
  EXPECT_EQ(run_request(5, Join{make_descriptor(5), to_stake(10'000)}) == "ok", is_version_2());
  EXPECT_EQ(run_request(3, UpdateDescriptor{make_descriptor(13)}) == "ok", is_version_2());

  const ProvenDescriptor update = make_proven_descriptor("test", make_descriptor(11),
                                                         make_operator_key(1).get_public_key(), make_consensus_key(11));
  const char* cause = is_version_2() ? "no such operation" : "proof of possession";
  EXPECT_THAT(run_request(2, update), HasSubstr(cause)) << "the proof names another operator";
  EXPECT_THAT(run_request(5, make_proven_join(6, 6, to_stake(10'000))), HasSubstr(cause));
  EXPECT_EQ(run_request(1, update) == "ok", !is_version_2());
}

// From version 4 a descriptor has no TLS key.
class TlsKeyTest : public SetChangeTest {};
INSTANTIATE_TEST_SUITE_P(Versions, TlsKeyTest, testing::Values(2, 3));

TEST_P(TlsKeyTest, ACandidatesKeyCannotBeClaimedFromVersion3) {
  fund(5, 10'000);
  ASSERT_EQ(run_request(5, make_join(5, 5, to_stake(10'000))), "ok");
  for (const FixedBytes<32>& key : {make_descriptor(5).legacy_tls_key, make_descriptor(5).consensus_key}) {
    ValidatorDescriptor descriptor = make_descriptor(3);
    descriptor.legacy_tls_key = key;
    EXPECT_EQ(run_request(3, UpdateDescriptor{descriptor}) == "ok", is_version_2());
  }
}

TEST_P(SetChangeTest, AnIncreaseIsCappedAfterTheDecreasesFromVersion3) {
  fund(0, 15'000);
  EXPECT_EQ(run_request(0, AddStake{to_stake(15'000)}), "ok");
  EXPECT_EQ(run_request(4, Unbond{to_stake(5'000)}), "ok");
  chain.run_to_next_epoch();
  EXPECT_EQ(get_voting_stake(4), to_stake(5'000));
  EXPECT_EQ(get_voting_stake(0), to_stake(is_version_2() ? 20'000 : 17'500) - 1);
}

TEST_P(SetChangeTest, ARotatedValidatorIsAbsentUntilItIsSeenFromVersion3) {
  const std::string new_address = "127.0.0.1:7000";
  join(5, 10'000);
  for (const int index : {2, 3}) {
    ValidatorDescriptor descriptor = make_descriptor(index);
    descriptor.addresses.peer = new_address;
    EXPECT_EQ(run_request(index, UpdateDescriptor{descriptor}), "ok");
  }
  while (!chain.state.get_pending_epoch()) run_record(OracleReport{chain.time_ms, chain.prices}, make_consensus_key(2));
  chain.run_to_next_epoch();
  ASSERT_EQ(chain.committee->find_validator(2)->addresses.peer, new_address);
  chain.absent = {2};
  chain.run_to_next_epoch();
  EXPECT_EQ(chain.committee->find_validator(3)->addresses.peer == new_address, is_version_2());
}

INSTANTIATE_TEST_SUITE_P(Versions, SetChangeTest, testing::Values(2, 3, 4));

Genesis remove_tls_keys(Genesis genesis) {
  for (GenesisValidator& validator : genesis.validators) validator.descriptor.legacy_tls_key = {};
  return genesis;
}

// The parameter is whether the genesis has TLS keys. Each test starts once the set has none.
class SingleIdentityTest : public StakingTest, public testing::WithParamInterface<bool> {
 protected:
  SingleIdentityTest()
      : StakingTest(latest_protocol_version,
                    GetParam() ? make_staking_genesis() : remove_tls_keys(make_staking_genesis())) {
    chain.run_to_next_epoch();
  }
};

TEST_P(SingleIdentityTest, ADescriptorsTlsKeyIsNeitherStoredNorAChange) {
  ValidatorDescriptor descriptor = make_descriptor(3);
  descriptor.legacy_tls_key = make_descriptor(2).consensus_key;
  EXPECT_EQ(run_request(3, UpdateDescriptor{descriptor}), "ok");
  join(5, 10'000);
  chain.run_to_next_epoch();
  ASSERT_EQ(chain.committee->get_validators().size(), 6);
  for (const ValidatorInfo& member : chain.committee->get_validators()) {
    EXPECT_EQ(member.legacy_tls_key, FixedBytes<32>());
    EXPECT_EQ(get_operator(member.index).descriptor.legacy_tls_key, FixedBytes<32>());
  }
}

TEST_P(SingleIdentityTest, AnotherOperatorsConsensusKeyCannotBeNamed) {
  EXPECT_THAT(run_request(3, UpdateDescriptor{make_descriptor(2)}), HasSubstr("proof of possession"));
  const PublicKey operator_key = make_operator_key(3).get_public_key();
  EXPECT_THAT(run_request(3, make_proven_descriptor("test", make_descriptor(2), operator_key, make_consensus_key(2))),
              HasSubstr("belongs to validator 2"));
}

INSTANTIATE_TEST_SUITE_P(Genesis, SingleIdentityTest, testing::Bool());

}  // namespace
}  // namespace tuvalo::execution
