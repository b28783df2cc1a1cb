#include <gmock/gmock.h>

#include "execution/chain_testing.hpp"

namespace tuvalo::execution {
namespace {

TEST(StateTest, AnInvalidGenesisIsRefusedNamingTheField) {
  const std::vector<std::pair<std::string, std::function<void(Genesis&)>>> cases{
      {"name", [](Genesis& genesis) { genesis.name = "a\nb"; }},
      {"proof_iteration_count", [](Genesis& genesis) { genesis.proof_profile = crypto::ProofProfile::standard; }},
      {"epoch_blocks", [](Genesis& genesis) { genesis.parameters.epoch_blocks = previous_key_blocks; }},
      {"unbonding_blocks", [](Genesis& genesis) { genesis.parameters.unbonding_blocks = 100; }},
      {"snapshot_blocks", [](Genesis& genesis) { genesis.snapshot_blocks = 0; }},
      {"validator count", [](Genesis& genesis) { genesis.validators.clear(); }},
      {"validator 1: stake", [](Genesis& genesis) { genesis.validators[1].stake = Stake(); }},
      {"validator 1 repeats", [](Genesis& genesis) { genesis.validators[1].descriptor = make_descriptor(0); }},
      {"market 1", [](Genesis& genesis) { genesis.markets.push_back(genesis.markets[0]); }}};
  for (const auto& [expected, alter] : cases) {
    Genesis genesis = make_test_genesis();
    alter(genesis);
    const auto state = State::create(genesis);
    ASSERT_FALSE(state) << expected;
    EXPECT_THAT(state.error().message, testing::HasSubstr(expected));
  }
}

TEST(StateTest, ATruncatedSnapshotIsRefused) {
  ExecutedChain chain;
  chain.add_trader(0);
  const Bytes snapshot = encode(chain.state);
  for (size_t size = 0; size < snapshot.size(); size += 7)
    ASSERT_FALSE(decode<State>(ByteView(snapshot).first(size))) << size;
}

TEST(StateTest, ResultsCommitToTheirHistory) {
  ExecutedChain chain;
  chain.run_blocks(10);
  std::vector<Hash> roots;
  for (const BlockResultPtr& result : chain.results) {
    EXPECT_EQ(result->header.previous_root, roots.empty() ? chain.chain_id : roots.back());
    EXPECT_EQ(result->header.history_root, crypto::compute_merkle_root(roots));
    roots.push_back(result->header.hash);
  }
}

TEST(StateTest, SettledFundingRatesArePublished) {
  Genesis genesis = make_test_genesis();
  genesis.parameters.oracle_report_max_age_ms = 600'000;
  genesis.markets[0].oracle_max_age_ms = 600'000;
  ExecutedChain chain(genesis);
  std::vector<FundingRate> rates;
  for (uint64_t elapsed_ms = 0; elapsed_ms < funding_interval_ms + 60'000; elapsed_ms += 2'000) {
    chain.time_ms += 1'950;
    std::ranges::copy(chain.run_block().public_result.funding_rates, std::back_inserter(rates));
  }
  EXPECT_EQ(rates, (std::vector<FundingRate>{{0, chain.state.get_markets()[0].status.funding_rate_ppb}}));
}

}  // namespace
}  // namespace tuvalo::execution
