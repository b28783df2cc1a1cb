#include "execution/state_views.hpp"

#include <gmock/gmock.h>

#include "execution/chain_testing.hpp"

namespace tuvalo::execution {
namespace {

using testing::SizeIs;

struct StateViewsTest : testing::Test {
  ExecutedChain chain;
  std::vector<crypto::TraderKeys> traders;

  void add_traders(size_t count) {
    std::vector<Deposit> deposits;
    for (size_t i = 0; i < count; ++i) {
      const crypto::TraderKeys& trader = traders.emplace_back(make_trader(traders.size()));
      deposits.push_back({chain.next_deposit_id++, DepositTarget::account, trader.get_account_id(), to_usd(100'000)});
      chain.submit_registration(trader);
    }
    chain.attest_by_all(deposits);
    chain.run_blocks(21);
  }

  void place_orders(const crypto::TraderKeys& trader, ClientOrderId first_id, size_t count) {
    for (ClientOrderId id = first_id; id < first_id + count; ++id)
      chain.submit(trader, PlaceOrder{id, 0, Side::buy, test_price - 10, Size(1)});
    chain.run_block();
  }

  const HeartbeatEntry& get_entry(const crypto::TraderKeys& trader) const {
    return chain.state_proofs->get_entries()[chain.state_proofs->find_index(trader.get_account_id()).value()];
  }

  ListPage get_page(const crypto::TraderKeys& trader) const {
    return decode<ListPage>(get_entry(trader).page_encoding).value();
  }

  ListPage list_all(const crypto::TraderKeys& trader) const {
    return {.open_orders = chain.state.get_account_view(trader.get_account_id())->open_orders,
            .used_id_runs = chain.state.list_used_id_runs(trader.get_account_id())};
  }
};

TEST_F(StateViewsTest, EveryHeartbeatProvesTheStateUnderTheHeader) {
  add_traders(3);
  place_orders(traders[1], 1, 2);
  const StateRoots roots = chain.run_block().header.state_roots.value();
  const StateProofs& proofs = *chain.state_proofs;
  EXPECT_EQ(roots.markets_hash, compute_markets_hash(chain.state.get_markets()));
  ASSERT_THAT(proofs.get_entries(), SizeIs(3));
  for (const crypto::TraderKeys& trader : traders) {
    const AccountId account = trader.get_account_id();
    const uint32_t index = proofs.find_index(account).value();
    const auto& [heartbeat, leaf, view_encoding, page_encoding, is_page_complete, is_scheduled] =
        proofs.get_entries()[index];
    EXPECT_EQ(heartbeat.update_height, chain.state.get_latest_update_height(account));
    EXPECT_EQ(decode<AccountView>(view_encoding).value(), chain.state.get_account_summary(account));
    EXPECT_EQ(get_page(trader), list_all(trader));
    EXPECT_EQ(heartbeat.page_hash, compute_page_hash(page_encoding));
    EXPECT_EQ(heartbeat.view_hash, compute_view_hash(view_encoding));
    const crypto::MerklePath path = proofs.get_tree().get_path(proofs.get_leaf_index(index));
    EXPECT_EQ(crypto::compute_root_from_path(compute_hash(heartbeat), path), roots.heartbeat_root);
  }
  EXPECT_FALSE(proofs.find_index(make_trader(9).get_account_id()));
}

TEST_F(StateViewsTest, EveryAccountHasOneScheduledHeartbeatPerPeriodWhateverTheBlockIntervals) {
  add_traders(min_heartbeat_leaf_count + 44);
  std::map<AccountId, uint64_t> times_ms;
  for (const crypto::TraderKeys& trader : traders) times_ms[trader.get_account_id()] = chain.time_ms;
  const uint64_t start_time_ms = chain.time_ms;
  size_t heartbeat_count = 0;
  for (int block = 0; block < 200; ++block) {
    chain.time_ms += block == 100 ? 5'000 : block % 7 * 20 - 49;
    const uint64_t time_ms = chain.run_block().header.time_ms;
    for (const HeartbeatEntry& entry : chain.state_proofs->get_entries()) {
      EXPECT_TRUE(entry.is_scheduled);
      times_ms.at(entry.heartbeat.account) = time_ms;
      ++heartbeat_count;
    }
    for (const auto& [account, last_time_ms] : times_ms) ASSERT_FALSE(is_heartbeat_superseded(last_time_ms, time_ms));
  }
  EXPECT_LE(heartbeat_count, traders.size() * (chain.time_ms - start_time_ms) / heartbeat_period_ms);
}

TEST_F(StateViewsTest, AnAccountHasAHeartbeatInEveryBlockThatUpdatesIt) {
  add_traders(min_heartbeat_leaf_count + 1);
  for (ClientOrderId id = 1; id <= 20; ++id) {
    place_orders(traders[0], id, 1);
    EXPECT_EQ(get_entry(traders[0]).heartbeat.update_height, chain.state.get_height());
    EXPECT_THAT(get_page(traders[0]).open_orders, SizeIs(id));
  }
}

TEST_F(StateViewsTest, ALongListIsCompleteOncePerPeriodAndOtherwiseHasTheBlocksChanges) {
  add_traders(2);
  place_orders(traders[0], 1, 300);
  size_t complete_count = 0;
  for (ClientOrderId step = 1; step <= 36; ++step) {
    const Height base_height = chain.state.get_latest_update_height(traders[0].get_account_id());
    chain.submit(traders[0], CancelOrder{100 + step});
    chain.submit(traders[1], PlaceOrder{step, 0, Side::sell, test_price - 10, Size(1)});
    place_orders(traders[0], 1000 + 2 * step, 1);
    const ListPage lists = list_all(traders[0]);
    const ListPage changes{
        base_height, {step, 100 + step, 1000 + 2 * step}, {lists.open_orders.back()}, {lists.used_id_runs.back()}};
    const HeartbeatEntry& entry = get_entry(traders[0]);
    EXPECT_EQ(get_page(traders[0]), entry.is_scheduled ? lists : changes);
    EXPECT_EQ(entry.is_page_complete, entry.is_scheduled);
    complete_count += entry.is_scheduled;
  }
  EXPECT_EQ(complete_count, 2);
}

// P5: a trader sees the leaf count, its own leaf's index and the hashes of its path.
TEST_F(StateViewsTest, TheLeafCountShowsNeitherTheAccountCountNorWhoIsActive) {
  for (const size_t added_count : {1, 200, 200}) {
    add_traders(added_count);
    for (ClientOrderId block = 1; block <= 20; ++block) {
      for (size_t index = 0; index < std::min<size_t>(block % 10, traders.size()); ++index)
        chain.submit(traders[index], CancelOrder{1000 * traders.size() + block});
      chain.run_block();
      ASSERT_EQ(chain.state_proofs->get_tree().get_leaf_count(), min_heartbeat_leaf_count + 32);
    }
  }
}

TEST_F(StateViewsTest, AnUnchangedAccountHasUnlinkableLeavesAtUniformIndexes) {
  add_traders(2);
  std::set<Hash> leaves;
  std::set<uint32_t> index_distances;
  constexpr size_t block_count = 100;
  for (size_t block = 0; block < block_count; ++block) {
    chain.run_block();
    const StateProofs& proofs = *chain.state_proofs;
    std::ranges::copy(proofs.get_tree().get_leaves(), std::inserter(leaves, leaves.end()));
    index_distances.insert(proofs.get_leaf_index(0) - proofs.get_leaf_index(1));
  }
  EXPECT_THAT(leaves, SizeIs(block_count * chain.state_proofs->get_tree().get_leaf_count()));
  EXPECT_GT(index_distances.size(), block_count * 3 / 4);
}

TEST_F(StateViewsTest, ADecodedStateGivesTheSameHeartbeats) {
  add_traders(min_heartbeat_leaf_count + 1);
  place_orders(traders[0], 1, 3);
  State state = decode<State>(encode(chain.state)).value();
  Settler settler = decode<Settler>(encode(chain.settler)).value();
  for (int block = 0; block < 20; ++block) {
    const Hash root = chain.run_block().header.hash;
    const OpenedBlockPtr opened = open_block(chain.blocks.back(), state.get_cursor(), chain.keys, chain.pool).value();
    ASSERT_EQ(settler.settle(state.apply(opened), chain.pool)->header.hash, root);
  }
}

}  // namespace
}  // namespace tuvalo::execution
