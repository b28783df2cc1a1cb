#include <gtest/gtest.h>

#include <random>

#include "execution/chain_testing.hpp"
#include "execution/padding.hpp"
#include "protocol/note.hpp"

namespace tuvalo::execution {
namespace {

// Runs single indexes from last to first, the opposite of InlinePool.
class ReversedPool final : public WorkerPool {
 public:
  size_t get_thread_count() const override { return 1; }
  void post(Task task) override { task(); }
  void run_parallel(size_t count, size_t /*grain*/, const std::function<void(size_t, size_t)>& body) override {
    for (; count > 0; --count) body(count - 1, count);
  }
};

Genesis make_short_epoch_genesis() {
  Genesis genesis = make_test_genesis();
  genesis.parameters.epoch_blocks = 50;
  return genesis;
}

// Leveraged trading over three epochs, with withdrawals and a crash that liquidates.
std::vector<crypto::TraderKeys> run_random_trading(ExecutedChain& chain) {
  std::vector<crypto::TraderKeys> traders;
  traders.reserve(8);
  for (int i = 0; i < 8; ++i) traders.push_back(chain.add_trader(i, to_usd(i < 4 ? 100 : 100'000)));
  std::mt19937_64 random(7);
  ClientOrderId next_id = 1;
  for (int block = 0; block < 130; ++block) {
    if (block == 70) chain.prices[0] = Price(test_price.value * 93 / 100);
    const Price mark = chain.state.get_markets()[0].status.oracle_price;
    for (int i = 0; i < 6; ++i) {
      const size_t trader = random() % traders.size();
      const Side side = trader < 4 || random() % 3 == 0 ? Side::buy : Side::sell;
      const Price price = mark + static_cast<int64_t>(random() % 200) - 100;
      chain.submit(traders[trader], PlaceOrder{next_id++, 0, side, price, Size(1 + random() % 5)});
    }
    if (block % 10 == 0) chain.submit(traders[7], Withdraw{to_usd(1 + block), make_external_address({1, 2, 3})});
    chain.run_block();
  }
  return traders;
}

// What a viewer key finds in the public outputs alone.
std::vector<std::pair<Note, crypto::StealthAddress>> scan_notes(const ExecutedChain& chain,
                                                                const crypto::ViewerKey& key) {
  std::map<crypto::StealthTag, crypto::StealthOutput> outputs;
  for (const BlockResultPtr& result : chain.results) {
    for (const auto& output : result->outputs) EXPECT_TRUE(outputs.emplace(output.tag, output).second);
  }
  std::vector<std::pair<Note, crypto::StealthAddress>> notes;
  for (Epoch epoch(1); epoch <= chain.get_epoch(); ++epoch) {
    const auto public_keys = ExecutedChain::get_secret(epoch).derive_public_keys();
    const auto channel = *crypto::StealthChannel::derive_for_viewer(chain.chain_id, epoch.value, public_keys, key);
    for (uint64_t index = 0; outputs.contains(channel.derive_tag(index)); ++index) {
      const crypto::StealthOutput& output = outputs.at(channel.derive_tag(index));
      const auto bytes = crypto::open_note(channel.derive_note_key(index), output).value();
      notes.emplace_back(decode_note(bytes, derive_note_mask(channel, index)).value(), output.address);
    }
  }
  return notes;
}

TEST(SettlerTest, NotesAddUpToTheBalanceAndMatchTheUpdates) {
  ExecutedChain chain(make_short_epoch_genesis());
  size_t liquidation_count = 0;
  for (const crypto::TraderKeys& trader : run_random_trading(chain)) {
    std::vector<crypto::StealthAddress> addresses;
    std::vector<WithdrawalAuthorization> withdrawals;
    Money balance;
    for (const auto& [note, address] : scan_notes(chain, trader.viewer_key)) {
      balance += note.amount;
      ASSERT_EQ(note.balance, balance);
      addresses.push_back(address);
      if (note.kind == NoteKind::withdrawal)
        withdrawals.push_back({note.withdrawal_id, -note.amount, note.destination});
      if (note.fill_type == FillType::liquidation || note.fill_type == FillType::auto_deleverage) ++liquidation_count;
    }
    EXPECT_EQ(balance, chain.state.get_account_view(trader.get_account_id())->balance);

    AccountUpdate total;
    for (const BlockResultPtr& result : chain.results) {
      const auto proven = result->updates.find_proven_update(trader.get_account_id());
      if (!proven) continue;
      ASSERT_TRUE(proven->is_under_root(result->header.update_root));
      ASSERT_EQ(proven->update.previous_height, std::exchange(total.height, proven->update.height));
      std::ranges::copy(proven->update.stealth_addresses, std::back_inserter(total.stealth_addresses));
      std::ranges::copy(proven->update.withdrawals, std::back_inserter(total.withdrawals));
    }
    EXPECT_EQ(total.height, chain.state.get_latest_update_height(trader.get_account_id()));
    EXPECT_EQ(total.stealth_addresses, addresses);
    EXPECT_EQ(total.withdrawals, withdrawals);
  }
  EXPECT_GT(liquidation_count, 0);
  EXPECT_GE(chain.get_epoch(), Epoch(3));
}

TEST(SettlerTest, ResultsDoNotDependOnThePoolOrOnRestoringFromSnapshots) {
  ExecutedChain chain(make_short_epoch_genesis());
  run_random_trading(chain);
  State state = State::create(make_short_epoch_genesis()).value();
  Settler settler(chain.chain_id);
  ReversedPool pool;
  for (size_t i = 0; i < chain.blocks.size(); ++i) {
    const auto opened = open_block(chain.blocks[i], state.get_cursor(), chain.keys, pool).value();
    const BlockResultPtr result = settler.settle(state.apply(opened), pool);
    ASSERT_EQ(result->header.hash, chain.results[i]->header.hash) << "height " << i + 1;
    ASSERT_TRUE(check_result(*result));
    ASSERT_TRUE(std::ranges::is_sorted(result->outputs));
    state = decode<State>(encode(state)).value();
    settler = decode<Settler>(encode(settler)).value();
  }
  EXPECT_EQ(encode(state), encode(chain.state));
}

TEST(SettlerTest, AnOutcomeHoldsOnlyItsOwnAccountsEvents) {
  ExecutedChain chain;
  const auto maker = chain.add_trader(0);
  const auto taker = chain.add_trader(1);
  chain.submit(maker, PlaceOrder{1, 0, Side::sell, test_price, Size(3)});
  chain.submit(taker, PlaceOrder{1, 0, Side::buy, test_price, Size(2)});
  chain.run_block();
  const AccountUpdate& made = *chain.find_update(maker.get_account_id());
  const AccountUpdate& taken = *chain.find_update(taker.get_account_id());
  EXPECT_EQ(made.events.size(), 2);
  EXPECT_EQ(made.get_events(made.outcomes.at(0)).size(), 1);
  EXPECT_EQ(made.positions, (std::vector<PositionUpdate>{{0, Size(-2), to_usd(200)}}));
  EXPECT_EQ(taken.outcomes.at(0).position, 1);
  EXPECT_EQ(std::get<FillEvent>(taken.get_events(taken.outcomes[0]).back()).type, FillType::taker);
}

TEST(SettlerTest, CountsDoNotShowWhetherAnOrderFilled) {
  for (const Price price : {test_price, test_price - 1}) {
    ExecutedChain chain;
    const auto maker = chain.add_trader(0);
    const auto taker = chain.add_trader(1);
    chain.submit(maker, PlaceOrder{1, 0, Side::sell, test_price, Size(100)});
    for (ClientOrderId id = 1; id < 50; ++id) {
      chain.submit(taker, PlaceOrder{id, 0, Side::buy, price, Size(1)});
      const BlockResult& result = chain.run_block();
      ASSERT_EQ(result.header.output_count, min_padded_count);
      ASSERT_EQ(result.updates.get_tree().get_leaf_count(), min_padded_count);
    }
  }
}

TEST(SettlerTest, AnIdleChainWritesFewOutputs) {
  ExecutedChain chain(make_test_genesis(), 2);
  chain.run_blocks(1'000);
  const auto padded_count =
      std::ranges::count_if(chain.results, [](const auto& result) { return !result->outputs.empty(); });
  EXPECT_GT(padded_count, 0);
  EXPECT_LT(padded_count, 20);
}

TEST(SettlerTest, CoverFillsBothTreesAsADepositDoes) {
  ExecutedChain chain;
  chain.run_blocks(1'000);
  for (const BlockResultPtr& result : chain.results) {
    EXPECT_EQ(result->outputs.empty(), result->header.update_root == AccountUpdates().get_root())
        << result->header.height.value;
  }
}

TEST(SettlerTest, CheckResultNamesTheAlteredPart) {
  ExecutedChain chain;
  chain.add_trader(0);
  BlockResult result = *chain.results.back();
  result.updates = decode<AccountUpdates>(encode(result.updates)).value();
  EXPECT_TRUE(check_result(result));
  Bytes updates = encode(result.updates);
  updates[5] ^= 1;
  result.updates = decode<AccountUpdates>(updates).value();
  EXPECT_NE(check_result(result).error().message.find("account updates"), std::string::npos);
  result.outputs.pop_back();
  EXPECT_NE(check_result(result).error().message.find("stealth outputs"), std::string::npos);
}

TEST(SettlerTest, AWithdrawalIsProvenOfflineByAQuorumOnly) {
  ExecutedChain chain;
  const auto certify = [&](const BlockResult& result, ValidatorIndex signer_count) {
    ResultCertificate certificate{result.header};
    const Hash message = compute_signing_hash(chain.chain_id, certificate.get_statement());
    for (ValidatorIndex i = 0; i < signer_count; ++i)
      certificate.signatures.push_back({i, make_consensus_key(i).sign(message)});
    return certificate;
  };
  const auto trader = chain.add_trader(0);
  EXPECT_EQ(chain.run_order(chain.submit(trader, Withdraw{Money(1)})), "below_min_withdrawal");
  EXPECT_EQ(chain.run_order(chain.submit(trader, Withdraw{to_usd(100'001), make_external_address({9})})),
            "insufficient_margin");
  EXPECT_EQ(chain.run_order(chain.submit(trader, Withdraw{to_usd(7), make_external_address({9})})), "ok");
  WithdrawalProof proof{chain.find_update(trader.get_account_id())->withdrawals.at(0)};
  chain.run_blocks((get_withdrawal_publication_height(chain.state.get_height()) - chain.state.get_height()).value);
  proof.public_result = chain.results.back()->public_result;
  proof.certificate = certify(*chain.results.back(), 3);
  proof.epoch_proofs = {{certify(*chain.results[0], 3), *chain.results[0]->next_epoch}};

  const CommitteePtr genesis_committee = create_genesis_committee(make_test_genesis()).value();
  EXPECT_TRUE(verify_withdrawal_proof(genesis_committee, proof));
  WithdrawalProof altered = proof;
  altered.authorization.amount = to_usd(8);
  EXPECT_FALSE(verify_withdrawal_proof(genesis_committee, altered));
  altered.public_result.withdrawal_hashes = {compute_hash(altered.authorization)};
  EXPECT_FALSE(verify_withdrawal_proof(genesis_committee, altered));
  proof.certificate = certify(*chain.results.back(), 2);
  EXPECT_FALSE(verify_withdrawal_proof(genesis_committee, proof));

  proof.headers = {proof.certificate.header, chain.run_block().header};
  proof.certificate = certify(chain.run_block(), 3);
  EXPECT_TRUE(verify_withdrawal_proof(genesis_committee, proof));
  altered.certificate = proof.certificate;
  altered.headers = proof.headers;
  altered.headers[0].public_hash = compute_hash(altered.public_result);
  EXPECT_FALSE(verify_withdrawal_proof(genesis_committee, altered));
}

}  // namespace
}  // namespace tuvalo::execution
