#include "execution/bundle_execution.hpp"

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <random>

#include "execution/chain_testing.hpp"

namespace tuvalo::execution {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Ids = std::vector<OrderId>;

PlaceOrder make_bid(ClientOrderId id, int64_t size = 1) {
  return {id, 0, Side::buy, test_price - 10, Size(size), TimeInForce::post_only};
}

class BundleTest : public testing::Test {
 protected:
  // With a `first_sequence`, the bundle awaits every earlier action of stream 7.
  crypto::SignedBundle sign(const std::vector<AccountOperation>& operations, bool is_atomic,
                            uint64_t first_sequence = 0) {
    StreamPosition position;
    if (first_sequence != 0) position = {7, first_sequence, false, static_cast<uint16_t>(first_sequence - 1)};
    std::vector<Action> actions;
    actions.reserve(operations.size());
    for (const AccountOperation& operation : operations)
      actions.push_back({chain.get_expiry(), AccountAction{alice.get_account_id(), operation, position}});
    return chain.sign(signer, actions, is_atomic);
  }
  // Returns the id of each slot.
  Ids submit(const crypto::SignedBundle& bundle) {
    chain.submit(bundle);
    const auto ids = crypto::compute_commitments(chain.chain_id, bundle.get_view());
    return {ids.begin(), ids.end()};
  }
  std::string format_outcomes(const Ids& ids) const {
    std::vector<std::string> outcomes;
    outcomes.reserve(ids.size());
    for (const OrderId& id : ids) outcomes.push_back(chain.get_outcomes(id));
    return fmt::format("{}", fmt::join(outcomes, " "));
  }
  std::string run_bundle(const std::vector<AccountOperation>& operations, bool is_atomic = true) {
    const Ids ids = submit(sign(operations, is_atomic));
    chain.run_block();
    return format_outcomes(ids);
  }
  std::vector<ClientOrderId> list_open_ids() const {
    std::vector<ClientOrderId> ids;
    const AccountView view = chain.state.get_account_view(alice.get_account_id()).value();
    ids.reserve(view.open_orders.size());
    for (const OpenOrderView& open : view.open_orders) ids.push_back(open.order.client_order_id);
    return ids;
  }

  ExecutedChain chain;
  crypto::TraderKeys alice = chain.add_trader(0);
  crypto::SigningKey signer = alice.account_key;
};

TEST_F(BundleTest, AnAtomicBundleReplacesALadder) {
  ASSERT_EQ(run_bundle({make_bid(1), make_bid(2)}), "ok ok");
  // The ask would cross the old bids.
  const PlaceOrder ask{4, 0, Side::sell, test_price - 10, Size(1), TimeInForce::post_only};
  PlaceOrder bid = make_bid(3);
  bid.price = test_price - 20;
  EXPECT_EQ(run_bundle({CancelOrder{1, 0}, CancelOrder{2, 0}, bid, ask}), "ok ok ok ok");
  EXPECT_THAT(list_open_ids(), ElementsAre(3, 4));
  const AccountUpdate& update = *chain.find_update(alice.get_account_id());
  EXPECT_THAT(update.get_events(update.outcomes.at(3)), ElementsAre(OrderAcceptedEvent{ask}));
  EXPECT_EQ(run_bundle({make_bid(3)}), "duplicate_client_order_id");
}

TEST_F(BundleTest, OneRefusalPlacesNoOrderAndUsesNoId) {
  ASSERT_EQ(run_bundle({make_bid(1)}), "ok");
  EXPECT_EQ(run_bundle({CancelOrder{1, 0}, make_bid(2), make_bid(3, 1'000'000), make_bid(4)}),
            "ok bundle_failed insufficient_margin bundle_failed");
  EXPECT_EQ(chain.find_update(alice.get_account_id())->events.size(), 1);
  EXPECT_EQ(run_bundle({make_bid(2), make_bid(2)}), "bundle_failed duplicate_client_order_id");
  EXPECT_EQ(run_bundle({CancelOrder{1, 0}, make_bid(2), make_bid(3)}), "unknown_order bundle_failed bundle_failed");
  EXPECT_THAT(list_open_ids(), IsEmpty());
  EXPECT_EQ(chain.state.get_account_view(alice.get_account_id())->initial_margin, Money(0));
  EXPECT_EQ(run_bundle({make_bid(2), make_bid(3), make_bid(4)}), "ok ok ok");
}

TEST_F(BundleTest, AnAtomicBundleOfAnotherShapeExecutesOnlyItsCancels) {
  ASSERT_EQ(run_bundle({make_bid(1)}), "ok");
  EXPECT_EQ(run_bundle({make_bid(2), CancelOrder{1, 0}}), "invalid_atomic_bundle ok");
  PlaceOrder taker = make_bid(3);
  taker.time_in_force = TimeInForce::gtc;
  PlaceOrder stop = make_bid(3);
  stop.trigger = TriggerType::stop;
  for (const AccountOperation& operation : std::vector<AccountOperation>{taker, stop, CancelAll{}, Withdraw{}})
    EXPECT_EQ(run_bundle({make_bid(2), operation}), "invalid_atomic_bundle invalid_atomic_bundle");
  EXPECT_THAT(list_open_ids(), IsEmpty());
}

TEST_F(BundleTest, WithoutTheFlagEachActionHasItsOwnOutcome) {
  const AuthorizeKey long_action{make_role_key("test/trade-key", 0).get_public_key(), UINT64_MAX};
  EXPECT_EQ(run_bundle({make_bid(1), make_bid(1), long_action, make_bid(2)}, false),
            "ok duplicate_client_order_id ok  ok");
}

TEST_F(BundleTest, ABundleExecutesOnceAndOnlyWithEverySlotValid) {
  const crypto::SignedBundle bundle = sign({make_bid(1), make_bid(2)}, false);
  const Ids ids = submit(bundle);
  chain.verdict.invalid_indexes = {1};
  chain.run_block();
  EXPECT_EQ(format_outcomes(ids), " ");
  for (int count = 0; count < 2; ++count) {
    submit(bundle);
    submit(bundle);
    chain.run_block();
  }
  EXPECT_EQ(format_outcomes(ids), "ok ok");
}

TEST_F(BundleTest, AWaitingAtomicBundleRemembersItsRefusedCancel) {
  const Ids ids = submit(sign({CancelOrder{9, 0}, make_bid(2)}, true, 2));
  chain.run_block();
  EXPECT_EQ(format_outcomes(ids), "unknown_order ");
  chain.state = decode<State>(encode(chain.state)).value();
  submit(sign({make_bid(1)}, false, 1));
  chain.run_block();
  EXPECT_EQ(format_outcomes(ids), "unknown_order bundle_failed");
}

TEST_F(BundleTest, RevokingAKeyStopsItsWaitingAtomicBundle) {
  signer = make_role_key("test/trade-key", 0);
  ASSERT_EQ(chain.run_order(chain.submit(alice, AuthorizeKey{signer.get_public_key(), UINT64_MAX})), "ok");
  const Ids ids = submit(sign({make_bid(1), make_bid(2)}, true, 2));
  chain.submit(alice, RevokeKey{signer.get_public_key()});
  chain.run_blocks(max_stream_wait_blocks + 1);
  EXPECT_EQ(format_outcomes(ids), "unauthorized_key unauthorized_key");
}

TEST_F(BundleTest, ABundleThatSharesASequenceIsSkippedWhole) {
  const Ids waiting = submit(sign({make_bid(3), make_bid(4)}, false, 3));
  const Ids before = submit(sign({make_bid(10), make_bid(11), make_bid(12)}, false, 1));
  const Ids after = submit(sign({make_bid(13), make_bid(14)}, false, 4));
  chain.run_blocks(max_stream_wait_blocks + 1);
  EXPECT_EQ(format_outcomes(before), "skipped skipped skipped");
  EXPECT_EQ(format_outcomes(after), "skipped skipped");
  EXPECT_EQ(format_outcomes(waiting), "ok ok");
}

// The sequences overlap and have gaps, copies are lost and delayed, and a faulty leader ranks each slot by itself.
TEST_F(BundleTest, NothingComesBetweenABundlesOrdersAndEverySnapshotContinuesIdentically) {
  std::mt19937_64 random(1);
  std::multimap<uint64_t, crypto::SignedBundle> copies;  // by block
  std::vector<std::pair<Ids, bool>> placements;          // of each bundle, and whether it is atomic
  std::map<OrderId, std::pair<uint64_t, RawOutcome>> outcomes;
  uint64_t sequence = 1;
  ClientOrderId last_id = 10;
  for (uint64_t block = 0; block < 400; ++block) {
    for (uint64_t count = block < 380 ? random() % 4 : 0; count > 0; --count) {
      const size_t cancel_count = random() % 3;
      std::vector<AccountOperation> operations;
      while (operations.size() < cancel_count) operations.emplace_back(CancelOrder{last_id - random() % 10, 0});
      for (uint64_t left = 1 + random() % 4; left > 0; --left)
        operations.emplace_back(make_bid(++last_id, random() % 9));
      const bool is_atomic = random() % 2 == 0;
      const crypto::SignedBundle bundle = sign(operations, is_atomic, sequence);
      sequence += operations.size() - (random() % 10 == 0 ? 1 : 0);
      for (uint64_t copy = random() % 3; copy > 0; --copy) copies.emplace(block + random() % 4, bundle);
      const auto ids = crypto::compute_commitments(chain.chain_id, bundle.get_view());
      placements.emplace_back(Ids(ids.begin() + static_cast<ptrdiff_t>(cancel_count), ids.end()), is_atomic);
    }
    for (auto [copy, end] = copies.equal_range(block); copy != end; ++copy) {
      for (size_t count = submit(copy->second).size(); count > 0; --count)
        chain.arrival_ranks.carried.append(random() % 2 == 0 ? deferred_rank : random() % 5);
    }
    State restored = decode<State>(encode(chain.state)).value();
    chain.run_block();
    const Effects effects =
        restored.apply(open_block(chain.blocks.back(), restored.get_cursor(), chain.keys, chain.pool).value());
    ASSERT_EQ(encode(restored), encode(chain.state));
    for (const RawOutcome& outcome : effects.outcomes)
      ASSERT_TRUE(outcomes.try_emplace(outcome.order_id, block, outcome).second);
  }
  std::array<size_t, 2> atomic_counts{};  // refused, and placed
  for (const auto& [ids, is_atomic] : placements) {
    if (!outcomes.contains(ids[0])) continue;
    const auto& [first_block, first] = outcomes.at(ids[0]);
    for (size_t index = 0; index < ids.size(); ++index) {
      const auto& [block, outcome] = outcomes.at(ids[index]);
      ASSERT_EQ(std::pair(block, size_t{outcome.position}), std::pair(first_block, first.position + index));
      ASSERT_TRUE(!is_atomic || outcome.refusal.has_value() == first.refusal.has_value());
    }
    atomic_counts[first.refusal ? 0 : 1] += is_atomic ? 1 : 0;
  }
  EXPECT_THAT(atomic_counts, testing::Each(testing::Gt(20)));
}

}  // namespace
}  // namespace tuvalo::execution
