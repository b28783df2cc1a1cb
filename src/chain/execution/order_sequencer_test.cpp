#include "execution/order_sequencer.hpp"

#include <gtest/gtest.h>

namespace tuvalo::execution {
namespace {

using protocol::ArrivalRank;
using protocol::deferred_rank;

// Each character of `ids` is one order of the block, and a capital continues a bundle. Returns the ids in the order of
// execution.
std::string sequence_block(OrderSequencer& sequencer, const std::string& ids, const std::vector<ArrivalRank>& carried,
                           const std::vector<ArrivalRank>& inherited = {}) {
  protocol::Block block;
  for (const ArrivalRank rank : carried) block.payload.arrival_ranks.carried.append(rank);
  for (const ArrivalRank rank : inherited) block.payload.arrival_ranks.inherited.append(rank);
  OpenedBlock opened{decode<protocol::BlockPtr>(encode(block)).value()};
  for (const char id : ids) {
    const bool continues_bundle = std::isupper(id) != 0;
    if (!continues_bundle) opened.orders.emplace_back();
    opened.orders.back().push_back({.id = {static_cast<uint8_t>(id)}, .continues_bundle = continues_bundle});
  }
  opened.order_count = ids.size();
  const SequencedOrders orders = sequencer.sequence_orders(opened);
  std::string executed_ids;
  for (const BundleSlots bundle : orders.bundles) {
    for (const OpenedOrder& order : bundle)
      executed_ids.push_back(order.id[0] == 0 ? '-' : static_cast<char>(order.id[0]));
  }
  return executed_ids;
}

TEST(OrderSequencerTest, OrdersRunByRankAndThenByPosition) {
  OrderSequencer sequencer;
  EXPECT_EQ(sequence_block(sequencer, "abcde", {9, 3, 9, 3, 254}), "bdace");
  EXPECT_EQ(sequence_block(sequencer, "abc", {}), "abc");
  EXPECT_EQ(sequence_block(sequencer, "abc", {1}), "bca");
  EXPECT_EQ(sequence_block(sequencer, std::string(600, 'a') + "b", std::vector<ArrivalRank>(600, 7)),
            "b" + std::string(600, 'a'));
}

TEST(OrderSequencerTest, DeferredOrdersRunInTheNextBlockAlsoAfterASnapshot) {
  OrderSequencer sequencer;
  EXPECT_EQ(sequence_block(sequencer, "abc", {deferred_rank, 1, deferred_rank}), "b");
  sequencer = decode<OrderSequencer>(encode(sequencer)).value();
  EXPECT_EQ(sequence_block(sequencer, "def", {4, 6, deferred_rank}, {deferred_rank, 5}), "dcea");
  EXPECT_EQ(sequence_block(sequencer, "g", {}), "fg");
  EXPECT_EQ(sequence_block(sequencer, "", {}), "");
}

TEST(OrderSequencerTest, RanksNeverSplitABundle) {
  OrderSequencer sequencer;
  EXPECT_EQ(sequence_block(sequencer, "aBCde", {5, 1, 9, 3, 0}), "eaBCd");
  EXPECT_EQ(sequence_block(sequencer, "aBcD", {deferred_rank, 1, deferred_rank, deferred_rank}), "aB");
  sequencer = decode<OrderSequencer>(encode(sequencer)).value();
  EXPECT_EQ(sequence_block(sequencer, "e", {2}, {4, 1, 3}), "cDe-");
}

TEST(OrderSequencer, SortsRanksOfMoreThanOneByte) {
  OrderSequencer sequencer;
  EXPECT_EQ(sequence_block(sequencer, "abcd", {deferred_rank - 1, 256, 255, 1}), "dcba");
}

}  // namespace
}  // namespace tuvalo::execution
