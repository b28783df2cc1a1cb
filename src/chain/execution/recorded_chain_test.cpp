// Release 0.5.0 executed the sample's chain through protocol versions 1, 2 and 3, and recorded each result root and the
// hash of each state. Under each version it has liquidations, deleveraging, triggers, funding, dead-man switches and
// votes. A failure here means that stored chains no longer replay: fix the code, and never replace the sample.
#include <gmock/gmock.h>

#include <fstream>

#include "execution/chain_testing.hpp"

namespace tuvalo::execution {
namespace {

struct RecordedBlock {
  FullBlock block;
  Hash result_root{};
  Hash state_hash{};
  TUVALO_FIELDS(block, result_root, state_hash)
};

// What an account's updates have told its owner.
struct Holdings {
  Money balance;
  std::map<MarketId, std::pair<Size, Money>> positions;  // size and entry notional
  std::set<ClientOrderId> open_order_ids;
  bool operator==(const Holdings&) const = default;

  void apply_update(const AccountUpdate& update) {
    balance = update.balance;
    for (const auto& [market, size, entry_notional] : update.positions) positions[market] = {size, entry_notional};
    std::erase_if(positions, [](const auto& entry) { return entry.second.first == Size(); });
    for (const TradingEvent& event : update.events) {
      if (const auto* accepted = std::get_if<OrderAcceptedEvent>(&event))
        open_order_ids.insert(accepted->order.client_order_id);
      if (const auto* cancel = std::get_if<OrderCancelledEvent>(&event)) open_order_ids.erase(cancel->client_order_id);
      const auto* fill = std::get_if<FillEvent>(&event);
      if (fill != nullptr && fill->client_order_id && fill->remaining_size == Size())
        open_order_ids.erase(*fill->client_order_id);
    }
  }
};

Holdings make_holdings(const AccountView& view) {
  Holdings holdings{view.balance};
  for (const PositionView& position : view.positions) {
    if (position.size != Size()) holdings.positions[position.market] = {position.size, position.entry_notional};
  }
  for (const OpenOrderView& open : view.open_orders) holdings.open_order_ids.insert(open.order.client_order_id);
  return holdings;
}

using HoldingsByAccount = std::map<AccountId, Holdings>;

void apply_result(HoldingsByAccount& accounts, const BlockResult& result) {
  for (const AccountUpdate& update : result.updates.get_updates()) {
    if (update.is_registered) accounts[update.account].apply_update(update);
  }
}

void expect_holdings(State state, const HoldingsByAccount& accounts) {
  state.migrate();
  for (const auto& [account, holdings] : accounts) {
    EXPECT_EQ(make_holdings(state.get_account_view(account).value()), holdings) << "account " << to_hex(account);
  }
}

class RecordedChainTest : public testing::Test {
 protected:
  void SetUp() override {
    std::ifstream file("tests/samples/recorded-chain-0.5.0", std::ios::binary);
    const Bytes bytes{std::istreambuf_iterator(file), {}};
    std::tie(genesis, blocks) = decode<std::pair<Genesis, std::vector<RecordedBlock>>>(bytes).value();
    state = State::create(genesis).value();
    settler = Settler(state.get_chain_id());
    keys = KeyRing(state.get_chain_id());
    for (Epoch epoch(1); epoch <= blocks.back().block.block->epoch; epoch = epoch + 1)
      keys = keys.with_secret(epoch, TestChain::get_secret(epoch));
  }

  OpenedBlockPtr open_next_block(const FullBlock& block) {
    return open_block(block, state.get_cursor(), keys, get_inline_pool()).value();
  }
  BlockResultPtr execute_block(const FullBlock& block) {
    return settler.settle(state.apply(open_next_block(block)), get_inline_pool());
  }

  // The chain after validators of this release have taken over at `last_block`.
  ExecutedChain resume_chain(const State& start_state, const BlockPtr& last_block) const {
    ExecutedChain chain(genesis, genesis.protocol_version);
    chain.dealer_version = latest_protocol_version;
    chain.state = start_state;
    chain.settler = settler;
    chain.keys = keys;
    chain.committee = state.get_committee();
    chain.last_block = last_block;
    chain.time_ms = last_block->time_ms;
    chain.prices.clear();
    for (const MarketView& market : state.get_markets()) chain.prices.push_back(market.status.oracle_price);
    chain.results.clear();
    return chain;
  }

  Genesis genesis;
  std::vector<RecordedBlock> blocks;
  State state;
  Settler settler;
  KeyRing keys;
};

TEST_F(RecordedChainTest, EveryResultRootAndStateHashIsThatOfTheRelease) {
  std::set<ProtocolVersion> versions;
  for (const auto& [block, result_root, state_hash] : blocks) {
    SCOPED_TRACE(fmt::format("height {}, version {}", block.block->height, block.block->version));
    ASSERT_EQ(execute_block(block)->header.hash, result_root);
    ASSERT_EQ(crypto::compute_sha256(encode(state)), state_hash);
    versions.insert(block.block->version);
  }
  EXPECT_THAT(versions, testing::ElementsAre(1, 2, 3));
}

TEST_F(RecordedChainTest, AReplicaThatLoadsEachSnapshotReachesTheSameStates) {
  for (const auto& [block, result_root, state_hash] : blocks) {
    state.follow_block(open_next_block(block));
    const Bytes snapshot = encode(state);
    ASSERT_EQ(crypto::compute_sha256(snapshot), state_hash) << "height " << block.block->height.value;
    state = decode<State>(snapshot).value();
  }
}

TEST_F(RecordedChainTest, EveryStateMigratesWithItsBalancesPositionsAndOrders) {
  HoldingsByAccount accounts;
  for (const RecordedBlock& recorded : blocks) {
    SCOPED_TRACE(fmt::format("height {}", recorded.block.block->height));
    apply_result(accounts, *execute_block(recorded.block));
    expect_holdings(state, accounts);
    if (HasFailure()) return;
  }
}

TEST_F(RecordedChainTest, TheChainContinuesOnTheLiveRulesFromEachVersion) {
  constexpr uint64_t stop_interval_blocks = 37;
  HoldingsByAccount accounts;
  for (const RecordedBlock& recorded : blocks) {
    apply_result(accounts, *execute_block(recorded.block));
    if (state.get_height().value % stop_interval_blocks != 0) continue;
    SCOPED_TRACE(fmt::format("stopped at height {}", state.get_height()));

    ExecutedChain chain = resume_chain(state, recorded.block.block);
    while (chain.state.is_frozen()) {
      ASSERT_LE(chain.results.size(), min_epoch_blocks);
      chain.run_block();
    }
    chain.run_blocks(5);
    EXPECT_EQ(chain.state.get_committee()->get_version(), last_frozen_version + 1);
    HoldingsByAccount later_accounts = accounts;
    for (const BlockResultPtr& result : chain.results) apply_result(later_accounts, *result);
    expect_holdings(decode<State>(encode(chain.state)).value(), later_accounts);

    ExecutedChain restored = resume_chain(decode<State>(encode(state)).value(), recorded.block.block);
    restored.run_blocks(chain.results.size());
    EXPECT_EQ(restored.settler.get_last_root(), chain.settler.get_last_root());
    EXPECT_TRUE(encode(restored.state) == encode(chain.state));
  }
}

TEST(FrozenInputs, ADeferredActionOfVersion4IsStoredAsMalformed) {
  ExecutedChain chain(make_test_genesis(), last_frozen_version);
  const crypto::TraderKeys trader = chain.add_trader(0);
  const OrderId id = chain.submit(trader, SetDeadManSwitch{.timeout_ms = 1'000, .scope = DeadManScope::all});
  chain.run_blocks(1);
  EXPECT_EQ(chain.get_outcomes(id), "malformed_action");

  chain.run_blocks(min_epoch_blocks);
  chain.dealer_version = latest_protocol_version;
  const OrderId deferred_id = chain.submit(trader, SetDeadManSwitch{.timeout_ms = 1'000, .scope = DeadManScope::all});
  chain.arrival_ranks.carried.append(deferred_rank);
  ASSERT_EQ(chain.run_order(deferred_id), "");
  chain.run_block();
  ASSERT_FALSE(chain.state.is_frozen());
  EXPECT_EQ(chain.get_outcomes(deferred_id), "malformed_action");
}

}  // namespace
}  // namespace tuvalo::execution
