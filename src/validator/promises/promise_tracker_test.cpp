#include "promises/promise_tracker.hpp"

#include <gmock/gmock.h>
#include "crypto/bundle_testing.hpp"

namespace tuvalo::promises {
namespace {

using namespace protocol;
using crypto::PlainBundlePtr;
using testing::ElementsAre;
using testing::IsEmpty;

class PromiseTrackerTest : public testing::Test {
 protected:
  PromiseTrackerTest() { tracker.set_keys(keys); }

  static PlainBundlePtr make_order(uint8_t id, const crypto::Proof& proof = {}) {
    return crypto::make_test_bundle(id, 1, proof, {1});
  }
  void promise(const PlainBundlePtr& order) { tracker.on_promised({slot, {{{order, {7}, now += 1ms}}}}); }
  BatchPtr receive_body(BatchBody body) {
    const Hashed header(BatchHeader{slot.epoch, 0, ++batch_count, {}, body.compute_digest()});
    auto batch = std::make_shared<const Batch>(Batch{header, {}, std::move(body)});
    tracker.on_batch(now += 1ms, batch);
    return batch;
  }
  BatchPtr receive_batch(const std::vector<PlainBundlePtr>& orders, Epoch key_epoch = Epoch(2)) {
    return receive_body(keys.find_key(key_epoch)->seal_batch(orders));
  }
  std::vector<PlainBundlePtr> find_uncarried(const std::vector<BatchPtr>& batches, uint64_t height = 11) const {
    return tracker.find_uncarried_orders(slot, Height(height), batches);
  }
  int64_t take_credit_count(bool is_carried) {
    int64_t count = 0;
    for (const CreditReturn& credit : tracker.take_credit_returns())
      count += credit.is_carried == is_carried ? credit.order_count : 0;
    return count;
  }

  execution::KeyRing keys = execution::KeyRing({1})
                                .with_secret(Epoch(1), crypto::EpochSecret(Hash{1}))
                                .with_secret(Epoch(2), crypto::EpochSecret(Hash{2}));
  Slot slot{Epoch(2), Round(100)};
  PromiseTracker tracker{Height(10)};
  Instant now{1h};
  uint64_t batch_count = 0;
  PlainBundlePtr first = make_order(1);
  PlainBundlePtr second = make_order(2);
};

TEST_F(PromiseTrackerTest, ACopyInALaneKeepsThePromiseWhicheverComesFirst) {
  const BatchPtr early = receive_batch({first});
  promise(first);
  promise(second);
  promise(second);
  EXPECT_FALSE(tracker.are_all_in_lanes(slot));
  const BatchPtr late = receive_batch({second});
  EXPECT_TRUE(tracker.are_all_in_lanes(slot));
  EXPECT_THAT(find_uncarried({early, late}), IsEmpty());
  EXPECT_EQ(take_credit_count(false), 3);
}

TEST_F(PromiseTrackerTest, ABundleCountsItsSlotsAndGivesThemOneRank) {
  const PlainBundlePtr early = crypto::make_test_bundle(3, 3);
  const PlainBundlePtr late = crypto::make_test_bundle(4, 2);
  promise(early);
  promise(late);
  EXPECT_EQ(tracker.get_missing_count(slot), 5);
  const std::array batches{VerifiedBatch{receive_batch({first, late, early})}};
  EXPECT_EQ(take_credit_count(false), 5);
  EXPECT_THAT(tracker.rank_orders(slot, now, nullptr, batches).carried.expand(6),
              ElementsAre(254, 252, 252, 250, 250, 250));
}

TEST_F(PromiseTrackerTest, ABatchThatTheBlockDoesNotReachKeepsNoPromise) {
  promise(first);
  receive_batch({first});
  EXPECT_THAT(find_uncarried({receive_batch({second})}), ElementsAre(first));
}

TEST_F(PromiseTrackerTest, ACopyThatCannotExecuteKeepsNoPromise) {
  promise(first);
  BatchBody altered = keys.find_key(Epoch(2))->seal_batch({&first, 1});
  altered.orders.entries.entries[0].front() ^= 1;
  const std::vector batches{receive_batch({make_order(1, {9})}), receive_body(altered),
                            receive_batch({first}, Epoch(1))};
  EXPECT_FALSE(tracker.are_all_in_lanes(slot));
  EXPECT_THAT(find_uncarried(batches), ElementsAre(first));
}

TEST_F(PromiseTrackerTest, AForgedEntryThatComesFirstDoesNotHideThePromisedOne) {
  const auto forged = std::make_shared<crypto::PlainBundle>(*first);
  forged->bundle.slots[0][0] ^= 1;
  const BatchPtr early = receive_batch({forged});
  promise(first);
  EXPECT_THAT(find_uncarried({early}), ElementsAre(first));
  EXPECT_THAT(find_uncarried({receive_batch({first})}), IsEmpty());
}

TEST_F(PromiseTrackerTest, AFinalBatchCountsOnlyWithinTheAncestorsThatThePromiseNames) {
  promise(first);
  tracker.on_finalized(now, Height(11), std::vector{receive_batch({first})});
  EXPECT_THAT(find_uncarried({}, 10 + max_promise_ancestor_count), IsEmpty());
  EXPECT_THAT(find_uncarried({}, 12 + max_promise_ancestor_count), ElementsAre(first));
}

TEST_F(PromiseTrackerTest, OneOldOrderDoesNotMakeNewerOnesOverdue) {
  EXPECT_EQ(tracker.find_median_missing_time(slot), std::nullopt);
  promise(first);
  const std::optional<Instant> first_time = tracker.find_median_missing_time(slot);
  now += 1s;
  promise(second);
  EXPECT_EQ(tracker.find_median_missing_time(slot), now);
  receive_batch({second});
  EXPECT_EQ(tracker.find_median_missing_time(slot), first_time);
}

TEST_F(PromiseTrackerTest, AnOrderThatTwoBlocksMissedIsCarriedBeforeItsRound) {
  const Slot current_slot{slot.epoch, slot.round - 1};
  promise(first);
  tracker.on_finalized(now += 1ms, Height(11), {});
  promise(second);
  EXPECT_THAT(tracker.take_missing_orders(current_slot, now), IsEmpty());
  tracker.on_finalized(now += 1ms, Height(12), {});
  EXPECT_THAT(tracker.take_missing_orders(current_slot, now), ElementsAre(first));
}

TEST_F(PromiseTrackerTest, AMissingOrderIsCarriedOnceItsRoundHasComeOrPassed) {
  promise(first);
  promise(second);
  EXPECT_THAT(tracker.take_missing_orders({slot.epoch, slot.round - 1}, now), IsEmpty());
  EXPECT_THAT(tracker.take_missing_orders(slot, now - 1ms), ElementsAre(first));
  EXPECT_THAT(tracker.take_missing_orders({slot.epoch + 1, Round(1)}, now), ElementsAre(second));
  EXPECT_EQ(take_credit_count(true), 2);
}

TEST_F(PromiseTrackerTest, RanksFollowFirstSightAndDeferWhatCameAfterTheCutoff) {
  promise(first);
  const BatchPtr unpromised = receive_batch({make_order(3)});
  promise(second);
  const Instant cutoff_time = now;
  const BatchPtr straddling = receive_batch({second, make_order(4), first});
  EXPECT_TRUE(tracker.is_timely(slot, *straddling, cutoff_time));
  EXPECT_FALSE(tracker.is_timely(slot, *receive_batch({make_order(5)}), cutoff_time));
  Block block;
  block.payload.arrival_ranks =
      tracker.rank_orders(slot, cutoff_time, nullptr, std::vector<VerifiedBatch>{{unpromised}, {straddling}});
  EXPECT_THAT(block.payload.arrival_ranks.carried.expand(4), ElementsAre(252, 254, deferred_rank, 250));

  const FullBlock parent{std::make_shared<Hashed<Block>>(block), {{unpromised}, {straddling}}};
  const RankList inherited =
      tracker.rank_orders({slot.epoch, slot.round + 1}, cutoff_time + 50ms, &parent, {}).inherited;
  EXPECT_EQ(inherited.count_orders(), 1);
  EXPECT_THAT(inherited.expand(1), ElementsAre(254 - 98));
}

TEST_F(PromiseTrackerTest, RanksKeepTheOrderOfArrivalThroughAStall) {
  const auto count_distinct_ranks = [&](ProtocolVersion version, size_t order_count) {
    std::vector<VerifiedBatch> batches;
    while (batches.size() < order_count) batches.push_back({receive_batch({first})});
    Block block{.version = version};
    block.payload.arrival_ranks = tracker.rank_orders(slot, now + 1min, nullptr, batches, version);
    std::vector<ArrivalRank> ranks =
        decode<Block>(encode(block)).value().payload.arrival_ranks.carried.expand(order_count);
    EXPECT_TRUE(std::ranges::is_sorted(ranks));
    EXPECT_NE(ranks.back(), deferred_rank);
    return std::ranges::unique(ranks).begin() - ranks.begin();
  };
  EXPECT_EQ(count_distinct_ranks(2, 2), 2);
  EXPECT_EQ(count_distinct_ranks(2, 1'000), 255);
  EXPECT_EQ(count_distinct_ranks(3, 1'000), 1'000);
}

}  // namespace
}  // namespace tuvalo::promises
