#include "promises/absence_search.hpp"

#include <gtest/gtest.h>

#include "crypto/bundle_testing.hpp"
#include "promises/absence_queue.hpp"
#include "promises/promise_signer.hpp"
#include "protocol/limits.hpp"

namespace tuvalo::promises {
namespace {

using namespace protocol;

const ChainId chain_id{1};
constexpr uint64_t second_epoch_height = 61;

crypto::SigningKey make_key(ValidatorIndex index) { return crypto::SigningKey::from_seed({uint8_t(index + 1)}); }

CommitteePtr make_committee(Epoch epoch) {
  EpochInfo info{epoch, {}, crypto::EpochPublicKeys{}};
  for (uint8_t index = 0; index < 4; ++index) {
    info.validators.push_back({index, "validator", Stake(1), make_key(index).get_public_key(), {index}});
  }
  return Committee::create(chain_id, info).value();
}

crypto::PlainBundlePtr make_order(uint8_t number, uint8_t witness = 0) {
  return crypto::make_test_bundle(number, 2, {witness}, chain_id);
}

// The block at height h is of round 2h.
class AbsenceSearchTest : public testing::Test {
 protected:
  static Epoch get_epoch(uint64_t height) { return Epoch(height < second_epoch_height ? 1 : 2); }

  // Appends empty blocks, and then one at `height` that carries `orders` under the key of epoch 1.
  void add_blocks(uint64_t height, const std::vector<crypto::PlainBundlePtr>& orders = {}) {
    for (uint64_t next = blocks.size() + 1; next <= height; ++next) {
      FullBlock& full = blocks.emplace_back();
      if (next == height && !orders.empty()) {
        BatchBody body = keys.find_key(Epoch(1))->seal_batch(orders);
        const LaneTip tip = get_lane_tip(tips, 0);
        const BatchHeader header{get_epoch(next), 0, tip.sequence + 1, tip.digest, body.compute_digest()};
        full.batches.push_back({std::make_shared<const Batch>(Batch{Hashed(header), {}, std::move(body)})});
        set_lane_tip(tips, full.batches.back().batch->get_tip());
      }
      const Round round(2 * next);
      full.block = std::make_shared<Hashed<Block>>(Block{.epoch = get_epoch(next),
                                                         .round = round,
                                                         .height = Height(next),
                                                         .proposer = committee->get_leader(round),
                                                         .payload = {tips}});
    }
  }

  PromisedLeaves sign_promise(uint64_t round, const std::vector<crypto::PlainBundlePtr>& orders) const {
    PromiseSigner signer({{get_epoch(round / 2), Round(round)}, make_key(committee->get_leader(Round(round)))});
    const auto draft = signer.add_orders(0, 1, {{make_order(99)}});
    for (const crypto::PlainBundlePtr& order : orders) signer.add_orders(0, 2, {{order}});
    return std::move(*draft).sign_promise(chain_id).back().preconfirmation.compute_leaves();
  }

  AbsenceReply search(const PromisedLeaves& request) const {
    const auto read_full_block = [&](Height height) { return blocks.at(height.value - 1); };
    const auto read_block = [&](Height height) { return read_full_block(height).block; };
    const auto read_leaves = [&](Height height) -> Result<std::vector<LeafPrefix>> {
      if (!stored_leaves.contains(height.value)) return make_error("height {} has no stored leaves", height);
      return stored_leaves.at(height.value);
    };
    return search_for_leaves(*make_committee(request.promise.promise.epoch),
                             {Height(blocks.size()), read_block, read_full_block, keys, read_leaves}, request);
  }

  AbsenceFinding get_finding(uint64_t height, const crypto::PlainBundlePtr& order) const {
    return search(sign_promise(2 * height, {order})).finding;
  }

  CommitteePtr committee = make_committee(Epoch(1));
  execution::KeyRing keys = execution::KeyRing(chain_id).with_secret(Epoch(1), crypto::EpochSecret(Hash{7}));
  std::vector<FullBlock> blocks;
  std::map<uint64_t, std::vector<LeafPrefix>> stored_leaves;  // by height
  LaneTips tips;
};

TEST_F(AbsenceSearchTest, OnlyTheBlockAndIts48AncestorsCount) {
  add_blocks(5, {make_order(1)});
  add_blocks(55);
  EXPECT_EQ(get_finding(4, make_order(1)), AbsenceFinding::broken);
  EXPECT_EQ(get_finding(5, make_order(1)), AbsenceFinding::kept);
  EXPECT_EQ(get_finding(5, make_order(1, 1)), AbsenceFinding::broken);
  EXPECT_EQ(get_finding(53, make_order(1)), AbsenceFinding::kept);
  EXPECT_EQ(get_finding(54, make_order(1)), AbsenceFinding::broken);
  EXPECT_EQ(get_finding(56, make_order(1)), AbsenceFinding::pending);
  EXPECT_EQ(search(sign_promise(7, {make_order(1)})).finding, AbsenceFinding::voided);
}

TEST_F(AbsenceSearchTest, ThePreviousKeyCountsOnlyWhileItExecutes) {
  constexpr uint64_t last_height = second_epoch_height + previous_key_blocks - 1;
  add_blocks(last_height, {make_order(1)});
  add_blocks(last_height + 1, {make_order(2)});
  EXPECT_EQ(get_finding(last_height + 1, make_order(1)), AbsenceFinding::kept);
  EXPECT_EQ(get_finding(last_height + 1, make_order(2)), AbsenceFinding::broken);
}

TEST_F(AbsenceSearchTest, AMissingBatchOrKeyIsNoAbsence) {
  add_blocks(5, {make_order(1)});
  add_blocks(9);
  const execution::KeyRing all_keys = std::exchange(keys, execution::KeyRing(chain_id));
  EXPECT_EQ(get_finding(9, make_order(1)), AbsenceFinding::unavailable);
  keys = all_keys;
  blocks[4].batches.clear();
  EXPECT_EQ(get_finding(9, make_order(1)), AbsenceFinding::unavailable);
}

TEST_F(AbsenceSearchTest, StoredLeavesStandInForAPrunedBatch) {
  add_blocks(5, {make_order(2)});
  add_blocks(9);
  blocks[4].batches.clear();
  stored_leaves[5] = {get_leaf_prefix(compute_promise_leaf(make_order(2)->fingerprint))};
  EXPECT_EQ(get_finding(9, make_order(1)), AbsenceFinding::broken);
  EXPECT_EQ(get_finding(9, make_order(2)), AbsenceFinding::kept);
}

TEST_F(AbsenceSearchTest, NothingIsSearchedWithoutTheLeadersPromise) {
  PromisedLeaves request = sign_promise(10, {make_order(1)});
  request.leaves[0][0] ^= 1U;
  EXPECT_EQ(search(request).finding, AbsenceFinding::invalid);
  request.leaves[0][0] ^= 1U;
  ++request.promise.promise.number;
  EXPECT_EQ(search(request).finding, AbsenceFinding::invalid);
}

TEST_F(AbsenceSearchTest, EvidenceHoldsOnlyTheFirstAbsentLeaf) {
  add_blocks(5, {make_order(1), make_order(2), make_order(4)});
  const PromisedLeaves request = sign_promise(10, {make_order(0), make_order(1), make_order(2), make_order(3),
                                                   make_order(4), make_order(5), make_order(6)})
                                     .select_leaves(1, 5);
  AbsenceReply reply = search(request);
  reply.signature = make_key(0).sign(compute_signing_hash(chain_id, reply.statement));
  AbsenceReplies replies{{0, reply}, {1, reply}};
  EXPECT_FALSE(assemble_broken_promise(*committee, request, replies));
  replies[1].signature = make_key(1).sign(compute_signing_hash(chain_id, reply.statement));
  const BrokenPromise evidence = assemble_broken_promise(*committee, request, replies).value();
  EXPECT_EQ(evidence.promised.leaves, std::vector{compute_promise_leaf(make_order(3)->fingerprint)});
  EXPECT_TRUE(evidence.promised.is_under_root());
}

TEST_F(AbsenceSearchTest, AHostHasOneQueuedRequestAndSearchesTakeATenthOfTheTime) {
  AbsenceQueue queue;
  const PromisedLeaves first = sign_promise(2, {make_order(1)});
  EXPECT_EQ(queue.poll_reply("busy", first).finding, AbsenceFinding::pending);
  queue.poll_reply("busy", sign_promise(4, {make_order(1)}));
  EXPECT_EQ(queue.finish_search({AbsenceFinding::kept}, 100ms), 900ms);
  EXPECT_EQ(queue.find_next_request(), nullptr);
  EXPECT_EQ(queue.poll_reply("busy", first).finding, AbsenceFinding::kept);

  for (size_t host = 0; host < 2 * AbsenceQueue::max_length; ++host) queue.poll_reply(std::to_string(host), first);
  size_t search_count = 0;
  for (; queue.find_next_request() != nullptr; ++search_count) queue.finish_search({}, {});
  EXPECT_EQ(search_count, AbsenceQueue::max_length);
}

}  // namespace
}  // namespace tuvalo::promises
