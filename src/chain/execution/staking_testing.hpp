// A chain of five validators with short periods, and its operators' requests.
#pragma once

#include <gmock/gmock.h>

#include "execution/chain_testing.hpp"

namespace tuvalo::execution {

inline Genesis make_staking_genesis() {
  Genesis genesis = make_test_genesis({10'000, 10'000, 10'000, 10'000, 10'000});
  genesis.parameters = {.epoch_blocks = 100,
                        .evidence_window_blocks = 120,
                        .unbonding_blocks = 150,
                        .governance_delay_blocks = 30,
                        .jail_after_blocks = 200,
                        .fee_payout_unit = to_usd(1)};
  return genesis;
}

class StakingTest : public testing::Test {
 protected:
  explicit StakingTest(ProtocolVersion version = latest_protocol_version,
                       const Genesis& genesis = make_staking_genesis())
      : chain(genesis, version) {}

  static AccountId get_id(uint64_t index) {
    return crypto::derive_account_id(make_operator_key(index).get_public_key());
  }
  Operator get_operator(uint64_t index) const { return chain.state.get_staking_view().operators[get_id(index)]; }
  Stake get_voting_stake(ValidatorIndex index) const { return chain.state.get_committee()->get_stake(index); }

  // Executes the record whatever the check says, and returns "ok" or the check's error.
  std::string run_record(const Record& record, const crypto::SigningKey& key) {
    const Bytes bytes = sign_record(chain.chain_id, record, key);
    const auto checked = chain.state.check_public_record(open_record(chain.chain_id, bytes).value());
    chain.submit_record(bytes);
    chain.run_block();
    return checked ? "ok" : checked.error().message;
  }
  std::string run_request(uint64_t index, const Operation& operation, uint64_t lifetime_blocks = 50) {
    const uint64_t nonce = get_operator(index).nonce;
    const OperatorRequest request{nonce, chain.state.get_height() + lifetime_blocks, operation};
    std::string outcome = run_record(request, make_operator_key(index));
    EXPECT_EQ(get_operator(index).nonce, nonce + (outcome == "ok" ? 1 : 0));
    return outcome;
  }
  void fund(uint64_t index, int64_t usd) {
    chain.deposit(get_id(index), to_usd(usd), DepositTarget::operator_balance);
    chain.run_block();
  }
  void pass_proposal(const Proposal& proposal) {
    for (int voter = 0; voter < 4; ++voter) ASSERT_EQ(run_request(voter, CastVote{proposal}), "ok");
  }
  // With the proof of the consensus key of `key_index`, if the chain's version needs one.
  Operation make_join(uint64_t index, uint64_t key_index, Stake amount) const {
    const ProvenJoin proven = make_proven_join(index, key_index, amount);
    return chain.state.get_committee()->get_version() < 3 ? Operation(proven.join) : Operation(proven);
  }
  void join(uint64_t index, uint64_t usd) {
    fund(index, static_cast<int64_t>(usd));
    ASSERT_EQ(run_request(index, make_join(index, index, to_stake(usd))), "ok");
    pass_proposal(AdmitValidator{make_operator_key(index).get_public_key()});
  }

  template <class Statement>
  Signature sign(const Statement& statement, ValidatorIndex signer) const {
    return make_consensus_key(signer).sign(compute_signing_hash(chain.chain_id, statement));
  }
  template <class Statement>
  Equivocation<Statement> make_equivocation(ValidatorIndex signer, const Statement& first,
                                            const Statement& second) const {
    return {signer, first, sign(first, signer), second, sign(second, signer)};
  }
  template <class Statement = VoteStatement>
  Equivocation<Statement> make_double_signature(ValidatorIndex signer) const {
    return make_equivocation(signer, Statement{{chain.get_epoch(), Round(5), {1}}},
                             Statement{{chain.get_epoch(), Round(5), {2}}});
  }
  std::string run_evidence(const Evidence& evidence) { return run_record(evidence, make_role_key("test/anyone", 0)); }

  void expect_conservation() const {
    const StakingView view = chain.state.get_staking_view();
    State live_state = chain.state;
    live_state.migrate();
    const exchange::Totals totals = live_state.get_exchange().compute_totals();
    Stake held;
    for (const auto& [id, entry] : view.operators) {
      held += entry.balance + entry.bond;
      for (const UnbondingEntry& unbonding : entry.unbonding) held += unbonding.amount;
    }
    EXPECT_EQ(held + view.totals.withdrawn + Stake(static_cast<uint64_t>(totals.insurance_fund)),
              to_stake(50'000) + view.totals.deposited + view.totals.fees_paid);
  }
  void TearDown() override { expect_conservation(); }

  ExecutedChain chain;
};

}  // namespace tuvalo::execution
