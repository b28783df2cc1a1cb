#include "lanes/lanes.hpp"

#include <gtest/gtest.h>

#include "crypto/bundle_testing.hpp"
#include "protocol/committee_testing.hpp"
#include "protocol/limits.hpp"
#include "util/overloaded.hpp"

namespace tuvalo::lanes {
namespace {

using protocol::BlockPtr;
using protocol::Round;

// Seven validators that deliver each other's messages at once. Validator 1 leads round 1, and validator 2 round 2.
class LanesTest : public testing::Test {
 protected:
  struct Node {
    std::unique_ptr<Lanes> lanes;
    std::vector<uint64_t> acknowledged_tokens;
    std::vector<uint64_t> released_tokens;
    std::vector<BlockPtr> accepted_blocks;
    std::map<protocol::Hash, BatchPtr> log;
    size_t stored_batch_count = 0;
    size_t sent_batch_count = 0;
    size_t deferred_message_count = 0;
    size_t flush_count = 0;
    size_t witness_offer_count = 0;
  };

  LanesTest() : nodes(7) {
    for (size_t index = 0; index < nodes.size(); ++index) restart(index);
  }

  void restart(ValidatorIndex index) {
    nodes[index] = {std::make_unique<Lanes>(options, index, validators.keys[index], validators.committee, *genesis,
                                            [this](const protocol::Hash&, bool) { return std::span(checkers); })};
    nodes[index].lanes->set_leader_view({{1, 2}});
  }

  static protocol::BatchBody make_body(uint64_t token, size_t order_count = 1) {
    return {crypto::seal_test_bundles(order_count, static_cast<uint8_t>(token))};
  }

  void submit(ValidatorIndex lane, uint64_t token, size_t order_count = 1) {
    protocol::BatchBody body = make_body(token, order_count);
    const auto digest = body.compute_digest();
    nodes[lane].lanes->submit_batch(now, BatchToken(token), std::move(body), digest);
    run_until_idle();
  }

  void deliver(ValidatorIndex sender, const SendMessage& send) {
    for (const ValidatorIndex recipient : send.recipients) {
      nodes[sender].sent_batch_count += std::holds_alternative<BatchMessage>(send.message) ? 1 : 0;
      nodes[sender].deferred_message_count += send.is_deferrable ? 1 : 0;
      if (is_lost(sender, recipient)) continue;
      nodes[recipient].lanes->on_message(now, sender, decode<Message>(encode(send.message)).value());
    }
  }

  void load_batches(Node& node, const LoadBatches& load) const {
    BatchReply reply;
    if (node.log.contains(load.request.tip.digest)) reply.batches.push_back(node.log.at(load.request.tip.digest));
    node.lanes->on_batches_loaded(now, load.peer, std::move(reply));
  }

  void run_until_idle() {
    for (bool is_idle = false; !std::exchange(is_idle, true);) {
      for (size_t index = 0; index < nodes.size(); ++index) {
        Node& node = nodes[index];
        for (const Command& command : node.lanes->take_commands(now)) {
          is_idle = false;
          std::visit(
              Overloaded{[&](const SendMessage& send) { deliver(index, send); },
                         [&](const StoreBatch& store) {
                           ++node.stored_batch_count;
                           node.log.emplace(store.batch->header.hash, store.batch);
                         },
                         [&](const OfferWitnesses&) { ++node.witness_offer_count; },
                         [&](const FlushMessages&) { ++node.flush_count; },
                         [&](const LoadBatches& load) { load_batches(node, load); },
                         [&](const AcknowledgeToken& ack) { node.acknowledged_tokens.push_back(ack.token.value); },
                         [&](const ReleaseToken& release) { node.released_tokens.push_back(release.token.value); },
                         [&](const AcceptPayload& accept) { node.accepted_blocks.push_back(accept.block); },
                         [](const auto&) {}},
              command);
        }
      }
    }
  }

  void advance(Duration duration) {
    now += duration;
    for (Node& node : nodes) node.lanes->on_tick(now);
    run_until_idle();
  }

  // Lane 0 sends one batch, after which all its batches are relayed.
  void start_hot_lane() {
    options.max_direct_bytes_per_second = 1000;
    restart(0);
    advance(25ms);
    submit(0, 1, 100);
    advance(25ms);
  }

  static BlockPtr make_block(ValidatorIndex leader, const BlockPtr& parent, LaneTips tips) {
    protocol::Block block{protocol::Epoch(1), Round(leader), parent->height + 1, false, leader};
    block.payload.lane_tips = std::move(tips);
    return std::make_shared<protocol::Hashed<protocol::Block>>(block);
  }

  BlockPtr propose(ValidatorIndex leader, const BlockPtr& parent) {
    const auto is_available = [](const protocol::Hash&) { return false; };
    return make_block(
        leader, parent,
        nodes[leader].lanes->build_tips(now, parent->payload.lane_tips, is_available, is_proposable, is_timely));
  }

  // Of a validator that has sent one batch and received none.
  LaneTip get_only_tip(ValidatorIndex lane) const { return nodes[lane].log.begin()->second->get_tip(); }

  bool is_accepted_by(ValidatorIndex voter, const BlockPtr& block, const BlockPtr& parent) {
    nodes[voter].lanes->check_payload(now, block, parent);
    run_until_idle();
    advance(options.fetch_delay);
    return std::ranges::count(nodes[voter].accepted_blocks, block) == 1;
  }

  BatchPtr sign_batch(ValidatorIndex lane, const LaneTip& previous, protocol::BatchBody body = {}) const {
    const protocol::BatchHeader header{protocol::Epoch(1), lane, previous.sequence + 1, previous.digest,
                                       body.compute_digest()};
    const auto signature =
        validators.keys[lane].sign(compute_signing_hash(validators.committee->get_chain_id(), header));
    return std::make_shared<protocol::Batch>(protocol::Batch{protocol::Hashed(header), signature, std::move(body)});
  }

  void inject_message(ValidatorIndex sender, ValidatorIndex recipient, Message message) {
    nodes[recipient].lanes->on_message(now, sender, std::move(message));
    run_until_idle();
  }

  void finalize(const BlockPtr& block) {
    for (Node& node : nodes) node.lanes->on_block_finalized(*block);
    run_until_idle();
  }

  protocol::TestCommittee validators{std::vector<uint64_t>(7, 1)};
  BlockPtr genesis = protocol::make_genesis_block({});
  LaneOptions options;
  std::vector<Node> nodes;
  Instant now{1s};
  std::vector<ValidatorIndex> checkers{3, 4, 5};
  BatchTest is_proposable = [](const protocol::Batch&) { return true; };
  BatchTest is_timely = [](const protocol::Batch&) { return true; };
  std::function<bool(ValidatorIndex sender, ValidatorIndex recipient)> is_lost = [](auto, auto) { return false; };
};

TEST_F(LanesTest, RestartedLeaderExtendsItsLaneInAnUnfinalizedParent) {
  submit(1, 7);
  const BlockPtr parent = propose(1, genesis);
  restart(1);
  submit(1, 8);
  const BlockPtr child = propose(1, parent);
  EXPECT_EQ(protocol::get_lane_tip(child->payload.lane_tips, 1).sequence, 2);
  EXPECT_TRUE(is_accepted_by(5, child, parent));
  finalize(parent);
  finalize(child);
  EXPECT_EQ(nodes[1].released_tokens, std::vector<uint64_t>{8});
}

TEST_F(LanesTest, BatchIsProposedAcceptedAndReleased) {
  submit(0, 7);
  ASSERT_EQ(nodes[0].acknowledged_tokens.size(), 1);
  const BlockPtr block = propose(1, genesis);
  EXPECT_EQ(block->payload.lane_tips, LaneTips{get_only_tip(0)});
  EXPECT_TRUE(is_accepted_by(5, block, genesis));
  EXPECT_EQ(nodes[5].lanes->get_fetch_count(), 0);
  finalize(block);
  EXPECT_EQ(nodes[0].released_tokens, std::vector<uint64_t>{7});
}

TEST_F(LanesTest, OnlyAnUpcomingLeaderDefersBatchesAndOnlyUntilAProposalIsDue) {
  for (const ValidatorIndex lane : {2, 4}) {
    submit(lane, 1);
    nodes[lane].lanes->set_proposal_due(true);
    submit(lane, 2);
  }
  const BlockPtr block = propose(1, genesis);
  for (const ValidatorIndex lane : {2, 4}) EXPECT_TRUE(is_accepted_by(lane, block, genesis));
  EXPECT_EQ(nodes[2].deferred_message_count, nodes.size() - 1);
  EXPECT_EQ(nodes[2].flush_count, 1);
  EXPECT_EQ(nodes[4].deferred_message_count, 0);
  EXPECT_EQ(nodes[4].flush_count, 0);
}

TEST_F(LanesTest, OtherLeaderGetsTheWitnessesOfADeferredBatch) {
  submit(2, 1);
  EXPECT_EQ(nodes[1].witness_offer_count, 1);
  EXPECT_EQ(nodes[6].witness_offer_count, 0);
}

TEST_F(LanesTest, SecondLeaderAcknowledgesWhenTheFirstIsDead) {
  is_lost = [](auto, auto recipient) { return recipient == 1; };
  submit(0, 1);
  EXPECT_EQ(nodes[0].acknowledged_tokens.size(), 1);
}

TEST_F(LanesTest, LeaderProposesItsOwnBatchesAfterAJumpInHeight) {
  submit(1, 1);
  nodes[1].lanes->on_block_finalized({.height = protocol::Height(100)});
  nodes[1].lanes->on_block_executed(protocol::Height(100));
  EXPECT_EQ(propose(1, genesis)->payload.lane_tips, LaneTips{get_only_tip(1)});
}

TEST_F(LanesTest, BlockReachesTheLastTimelyBatch) {
  for (uint64_t token = 1; token <= 3; ++token) submit(0, token);
  is_timely = [](const protocol::Batch& batch) { return batch.header.sequence == 2; };
  EXPECT_EQ(propose(1, genesis)->payload.lane_tips.at(0).sequence, 2);
}

TEST_F(LanesTest, VoterRejectsMoreRanksThanOrders) {
  submit(0, 1);
  protocol::Block block = *propose(1, genesis);
  for (const bool is_expected : {true, false}) {
    block.payload.arrival_ranks.carried.append(7);
    EXPECT_EQ(is_accepted_by(5, std::make_shared<protocol::Hashed<protocol::Block>>(block), genesis), is_expected);
  }
}

TEST_F(LanesTest, VoterFetchesWithheldBatchesFromTheProposer) {
  is_lost = [](auto sender, auto recipient) { return sender == 0 && recipient == 5; };
  for (uint64_t token = 1; token <= 3; ++token) submit(0, token);
  EXPECT_TRUE(is_accepted_by(5, propose(1, genesis), genesis));
  EXPECT_EQ(nodes[5].stored_batch_count, 3);
}

TEST_F(LanesTest, VoterWaitsLongerForBatchesWhileItsOwnAreAcknowledgedLate) {
  is_lost = [](auto sender, auto recipient) { return sender == 5 || (sender == 0 && recipient >= 4); };
  submit(5, 1);
  now += 80ms;
  is_lost = [](auto sender, auto recipient) { return sender == 0 && recipient >= 4; };
  inject_message(5, 2, BatchMessage{nodes[5].log.begin()->second});
  inject_message(5, 2, TipAnnouncement{nodes[5].log.begin()->second->get_tip()});
  submit(0, 1);
  const BlockPtr block = propose(1, genesis);
  for (const ValidatorIndex voter : {4, 5}) nodes[voter].lanes->check_payload(now, block, genesis);
  advance(options.fetch_delay / 4 - 1ms);
  EXPECT_EQ(nodes[4].lanes->get_fetch_count(), 0);
  advance(1ms);
  EXPECT_EQ(nodes[4].accepted_blocks.size(), 1);
  advance(options.fetch_delay);
  EXPECT_EQ(nodes[5].lanes->get_fetch_count(), 0);
  advance(options.fetch_delay);
  EXPECT_EQ(nodes[5].accepted_blocks.size(), 1);
}

TEST_F(LanesTest, OnlyAPeerAcknowledgesABatch) {
  is_lost = [](auto sender, auto) { return sender == 1; };
  submit(1, 1);
  EXPECT_TRUE(nodes[1].acknowledged_tokens.empty());
  for (const ValidatorIndex lane : {0, 2}) submit(lane, 2);
  is_lost = [](auto, auto) { return false; };
  for (const ValidatorIndex lane : {0, 2}) submit(lane, 3);
  EXPECT_EQ(nodes[0].acknowledged_tokens, (std::vector<uint64_t>{2, 3}));
  EXPECT_EQ(nodes[2].acknowledged_tokens, (std::vector<uint64_t>{2, 3}));
}

TEST_F(LanesTest, LaneLosesAcknowledgementsOnlyIfItsOwnCopiesMissTheFetchDelay) {
  // Validator 2 fetches each batch early, and gets lane 4's own copy just afterwards.
  BlockPtr parent = genesis;
  for (uint64_t token = 1; token <= 8; ++token) {
    const ValidatorIndex lane = 4 + token % 2;
    is_lost = [](auto sender, auto recipient) { return sender >= 4 && recipient == 2; };
    submit(lane, token);
    const BlockPtr block = propose(1, parent);
    nodes[2].lanes->check_payload(now, block, parent);
    parent = block;
    advance(options.fetch_delay / 4);
    const LaneTip tip = get_lane_tip(block->payload.lane_tips, lane);
    if (lane == 4) inject_message(lane, 2, BatchMessage{nodes[lane].log.at(tip.digest)});
    advance(options.fetch_delay);
    finalize(block);
  }
  is_lost = [](auto /*sender*/, auto recipient) { return recipient == 1; };
  for (const ValidatorIndex lane : {4, 5}) submit(lane, 9);
  EXPECT_EQ(nodes[4].acknowledged_tokens.back(), 9);
  EXPECT_NE(nodes[5].acknowledged_tokens.empty() ? 0 : nodes[5].acknowledged_tokens.back(), 9);
}

TEST_F(LanesTest, LaneIsRebuiltOnAFinalizedRival) {
  submit(0, 1);
  const BlockPtr first = propose(1, genesis);
  restart(0);
  submit(0, 2);
  finalize(first);
  const BlockPtr second = propose(2, first);
  EXPECT_EQ(second->payload.lane_tips.at(0).sequence, 2);
  finalize(second);
  EXPECT_EQ(nodes[0].released_tokens, std::vector<uint64_t>{2});
}

TEST_F(LanesTest, VoterRejectsABatchThatItsLaneDidNotSign) {
  protocol::BatchBody body = make_body(1);
  const protocol::BatchHeader header{protocol::Epoch(1), 0, 1, {}, body.compute_digest()};
  const auto forged = std::make_shared<protocol::Batch>(protocol::Batch{protocol::Hashed(header), {}, body});
  nodes[1].log.emplace(forged->header.hash, forged);
  EXPECT_FALSE(is_accepted_by(5, make_block(1, genesis, {forged->get_tip()}), genesis));
  EXPECT_EQ(nodes[5].stored_batch_count, 1);
}

TEST_F(LanesTest, LaneWithABadSignatureCostsALeaderOneProposalAtMost) {
  const auto request_promise = [this](const BatchPtr& batch, bool is_signed) {
    const auto sent = std::make_shared<protocol::Batch>(*batch);
    if (!is_signed) sent->signature = {};
    inject_message(0, 1, BatchMessage{BatchPtr(sent)});
    inject_message(0, 1, TipAnnouncement{batch->get_tip()});
  };
  const BatchPtr first = sign_batch(0, {});
  request_promise(first, false);
  EXPECT_EQ(propose(1, genesis)->payload.lane_tips, LaneTips{first->get_tip()});
  advance(1ms);

  const BatchPtr second = sign_batch(0, first->get_tip());
  request_promise(second, false);
  EXPECT_EQ(propose(1, genesis)->payload.lane_tips, LaneTips{});
  const BatchPtr third = sign_batch(0, second->get_tip());
  request_promise(third, true);
  EXPECT_EQ(propose(1, genesis)->payload.lane_tips, LaneTips{third->get_tip()});
}

TEST_F(LanesTest, UnsolicitedReplyWithABadSignatureDoesNotCostTheVote) {
  const BatchPtr batch = sign_batch(0, {});
  inject_message(0, 1, BatchMessage{batch});
  const BlockPtr block = make_block(1, genesis, {batch->get_tip()});
  nodes[5].lanes->check_payload(now, block, genesis);
  inject_message(
      0, 5, BatchReply{{BatchPtr(std::make_shared<protocol::Batch>(protocol::Batch{batch->header, {}, batch->body}))}});
  advance(options.fetch_delay);
  EXPECT_EQ(nodes[5].accepted_blocks, std::vector{block});
}

TEST_F(LanesTest, ReplayOfEvictedBatchesIsIgnored) {
  const BatchPtr batch = sign_batch(0, {});
  inject_message(0, 5, BatchMessage{batch});
  finalize(make_block(1, genesis, {batch->get_tip()}));
  ASSERT_EQ(nodes[5].lanes->on_block_executed(protocol::Height(100)).size(), 1);
  inject_message(6, 5, BatchMessage{batch});
  EXPECT_EQ(nodes[5].stored_batch_count, 1);
  inject_message(6, 5, BatchMessage{sign_batch(0, batch->get_tip())});
  EXPECT_EQ(nodes[5].stored_batch_count, 2);
}

TEST_F(LanesTest, BatchesEvictedByTheByteLimitAreReadFromTheLog) {
  options.max_pool_bytes = 0;
  restart(1);
  is_lost = [](auto, auto recipient) { return recipient != 1; };
  submit(0, 1);
  submit(0, 2);
  const BlockPtr block = propose(1, genesis);
  const auto evict_all = [&](uint64_t height) {
    nodes[1].lanes->on_block_finalized({.height = protocol::Height(height), .payload = block->payload});
    nodes[1].lanes->on_block_finalized({.height = protocol::Height(height + 10), .payload = block->payload});
    return nodes[1].lanes->on_block_executed(protocol::Height(0)).size();
  };
  ASSERT_EQ(evict_all(1), 2);
  EXPECT_FALSE(nodes[1].lanes->collect_batches(now, {}, *block));
  run_until_idle();
  EXPECT_FALSE(nodes[1].lanes->collect_batches(now, {}, *block));
  run_until_idle();
  EXPECT_EQ(nodes[1].lanes->collect_batches(now, {}, *block).value().size(), 2);
  EXPECT_EQ(nodes[1].lanes->get_fetch_count(), 0);

  ASSERT_EQ(evict_all(20), 2);
  is_lost = [](auto sender, auto recipient) { return sender != 1 && recipient != 1; };
  nodes[5].lanes->check_payload(now, block, genesis);
  for (int count = 0; count < 2; ++count) advance(options.fetch_delay);
  EXPECT_EQ(nodes[5].accepted_blocks, std::vector{block});
}

TEST_F(LanesTest, FloodOfRequestsCausesFewReadsOfTheLog) {
  for (int count = 0; count < 1000; ++count) nodes[1].lanes->on_message(now, 0, BatchRequest{{2, 1}});
  EXPECT_EQ(nodes[1].lanes->take_commands(now).size(), 8);
}

TEST_F(LanesTest, AnnouncementsDoNotLiftALanesQuota) {
  const size_t quota_batch_count = 3 * protocol::max_lane_batch_count;
  for (uint32_t index = 0; index < quota_batch_count + 10; ++index) {
    const BatchPtr rival = sign_batch(0, {0, 0, crypto::hash_encoded("test", index)});
    inject_message(0, 1, TipAnnouncement{rival->get_tip()});
    inject_message(0, 1, BatchMessage{rival});
  }
  EXPECT_EQ(nodes[1].stored_batch_count, quota_batch_count);

  // A block's batches are fetched even when their lane is over its quota.
  submit(0, 1);
  EXPECT_TRUE(is_accepted_by(1, propose(2, genesis), genesis));
}

TEST_F(LanesTest, AnnouncementsOfAbsentBatchesCauseFewFetches) {
  for (uint32_t index = 0; index < 1000; ++index) {
    inject_message(0, 1, TipAnnouncement{{0, 1, crypto::hash_encoded("test", index)}});
  }
  advance(options.fetch_delay);
  EXPECT_EQ(nodes[1].lanes->get_fetch_count(), 16);
}

TEST_F(LanesTest, LaneResumesAfterItsBatchesWereLostForManyBlocks) {
  is_lost = [](auto sender, auto) { return sender == 0; };
  submit(0, 1);
  BlockPtr parent = genesis;
  for (int count = 0; count < 50; ++count) {
    finalize(parent = make_block(3, parent, {}));
    for (Node& node : nodes) node.lanes->on_block_executed(parent->height);
  }
  EXPECT_EQ(nodes[0].lanes->get_pool_byte_count(), 0);
  is_lost = [](auto, auto) { return false; };
  advance(200ms);
  advance(options.fetch_delay);
  EXPECT_EQ(nodes[0].acknowledged_tokens.size(), 1);
  const BlockPtr block = propose(1, parent);
  EXPECT_TRUE(is_accepted_by(5, block, parent));
  finalize(block);
  EXPECT_EQ(nodes[0].released_tokens, std::vector<uint64_t>{1});
}

TEST_F(LanesTest, LeaderFetchesFromASuspectedValidatorThatIsTheOnlyHolder) {
  nodes[1].lanes->set_leader_view({{1, 2}, {0}});
  is_lost = [](auto sender, auto) { return sender == 0; };
  submit(0, 1);
  is_lost = [](auto sender, auto recipient) { return sender == 0 && recipient != 1; };
  for (int count = 0; count < 10; ++count) advance(50ms);
  ASSERT_EQ(nodes[0].acknowledged_tokens.size(), 1);
  EXPECT_EQ(propose(1, genesis)->payload.lane_tips, LaneTips{get_only_tip(0)});
}

TEST_F(LanesTest, VoterDoesNotWaitForTheBatchOfASilentValidator) {
  is_lost = [](auto sender, auto recipient) { return sender == 0 && recipient != 1; };
  submit(0, 1);
  const BlockPtr block = propose(1, genesis);
  nodes[4].lanes->set_leader_view({.upcoming_leaders = {1, 2}, .suspected = {0}, .silent = {0}});
  for (const ValidatorIndex voter : {4, 5}) nodes[voter].lanes->check_payload(now, block, genesis);
  run_until_idle();
  EXPECT_EQ(nodes[4].accepted_blocks.size(), 1);
  EXPECT_EQ(nodes[5].accepted_blocks.size(), 0);

  nodes[5].lanes->set_leader_view({.upcoming_leaders = {1, 2}, .suspected = {0}, .silent = {0}});
  advance(1ms);
  EXPECT_EQ(nodes[5].accepted_blocks.size(), 1);
}

TEST_F(LanesTest, VoterWaitsBrieflyForTheBatchesOfSeveralLanes) {
  is_lost = [](auto sender, auto recipient) { return (sender == 0 || sender == 3) && recipient != 1; };
  submit(0, 1);
  submit(3, 1);
  const BlockPtr block = propose(1, genesis);
  nodes[4].lanes->check_payload(now, block, genesis);
  advance(options.fetch_delay / 4 - 1ms);
  EXPECT_EQ(nodes[4].accepted_blocks.size(), 0);
  advance(1ms);
  EXPECT_EQ(nodes[4].accepted_blocks.size(), 1);
}

TEST_F(LanesTest, VoterAsksTheNewestProposerThatIsNotSilent) {
  is_lost = [](auto sender, auto recipient) { return sender == 0 && recipient != 1; };
  submit(0, 1);
  const BlockPtr block = propose(1, genesis);
  nodes[5].lanes->set_leader_view({.upcoming_leaders = {2, 3}, .suspected = {0, 1}, .silent = {0}});
  nodes[5].lanes->check_payload(now, make_block(0, genesis, block->payload.lane_tips), genesis);
  run_until_idle();
  nodes[5].lanes->check_payload(now, block, genesis);
  advance(1ms);
  EXPECT_EQ(std::ranges::count(nodes[5].accepted_blocks, block), 1);
}

TEST_F(LanesTest, ProposalResetsTheBackoffOfAPendingFetch) {
  is_lost = [](auto sender, auto) { return sender == 0; };
  submit(0, 1);
  const BatchPtr batch = sign_batch(0, {}, make_body(1));
  inject_message(0, 1, TipAnnouncement{batch->get_tip()});
  for (int count = 0; count < 16; ++count) advance(50ms);
  is_lost = [](auto, auto) { return false; };
  EXPECT_TRUE(is_accepted_by(1, make_block(0, genesis, {batch->get_tip()}), genesis));
}

TEST_F(LanesTest, OutstandingBatchesAlwaysFitOneBlock) {
  for (uint64_t token = 1; token <= protocol::max_lane_batch_count + 1; ++token) submit(0, token);
  EXPECT_EQ(nodes[0].lanes->get_room().order_count, 0);
  EXPECT_EQ(nodes[0].acknowledged_tokens.size(), protocol::max_lane_batch_count);
  const BlockPtr block = propose(1, genesis);
  EXPECT_TRUE(is_accepted_by(5, block, genesis));
  finalize(block);
  EXPECT_EQ(nodes[0].acknowledged_tokens.size(), protocol::max_lane_batch_count + 1);
}

TEST_F(LanesTest, OnlyCheckersGetWitnessesWithOrWithoutARelay) {
  options.max_direct_bytes_per_second = 1000;
  restart(0);
  for (uint64_t token = 1; token <= 2; ++token) {
    advance(25ms);
    submit(0, token, 100);
  }
  ASSERT_EQ(nodes[0].lanes->get_relayed_share(), 1);
  for (size_t index = 0; index < nodes.size(); ++index)
    EXPECT_EQ(nodes[index].witness_offer_count, 2 * std::ranges::count(checkers, index)) << index;
}

TEST_F(LanesTest, BlockStopsBeforeTheFirstBatchThatIsNotProposable) {
  for (uint64_t token = 1; token <= 3; ++token) submit(0, token);
  is_proposable = [](const protocol::Batch& batch) { return batch.header.sequence != 2; };
  EXPECT_EQ(propose(1, genesis)->payload.lane_tips.at(0).sequence, 1);
}

TEST_F(LanesTest, HotLaneIsRelayed) {
  start_hot_lane();
  nodes[0].sent_batch_count = 0;
  submit(0, 2, 100);
  EXPECT_EQ(nodes[0].sent_batch_count, 3);
  for (const Node& node : nodes) EXPECT_EQ(node.stored_batch_count, 2);
  EXPECT_EQ(nodes[0].acknowledged_tokens.size(), 2);
}

TEST_F(LanesTest, LateRelayIsAvoidedAndItsBatchIsSentAgainOnceItIsSilent) {
  start_hot_lane();
  is_lost = [](auto, auto recipient) { return recipient == 3; };
  submit(0, 2, 100);
  advance(10ms);
  submit(0, 3, 100);
  advance(1ms);
  for (uint64_t token = 4; token <= 12; ++token) submit(0, token, 100);
  EXPECT_EQ(nodes[6].stored_batch_count, 11);
  nodes[0].lanes->set_leader_view({{1, 2}, {3}, {3}});
  advance(1ms);
  EXPECT_EQ(nodes[6].stored_batch_count, 12);
  EXPECT_EQ(nodes[6].lanes->get_fetch_count(), 0);
}

TEST_F(LanesTest, CarriedBatchIsSentAgainOnceItsRelayIsLate) {
  is_lost = [](auto, auto recipient) { return recipient == 3; };
  for (uint64_t token = 1; token <= 4; ++token) {
    const protocol::BatchBody body = make_body(token, 100);
    nodes[0].lanes->submit_batch(now, BatchToken(token), body, body.compute_digest(), true);
  }
  run_until_idle();
  EXPECT_EQ(nodes[6].stored_batch_count, 3);
  advance(10ms);
  EXPECT_EQ(nodes[6].stored_batch_count, 4);
  EXPECT_EQ(nodes[6].lanes->get_fetch_count(), 0);
}

TEST_F(LanesTest, SeveralGapsOfALaneShareOneFetchDelay) {
  for (uint64_t token = 1; token <= 8; ++token) {
    is_lost = [token](auto, auto recipient) { return recipient == 6 && token % 2 == 1; };
    submit(0, token);
  }
  is_lost = [](auto, auto) { return false; };
  EXPECT_TRUE(is_accepted_by(6, propose(1, genesis), genesis));
  EXPECT_EQ(nodes[6].lanes->get_fetch_count(), 4);
}

TEST_F(LanesTest, AWaitForFailedLeadersDoesNotLengthenTheFetchDelay) {
  is_lost = [](auto sender, auto recipient) { return sender == 6 && (recipient == 1 || recipient == 2); };
  for (uint64_t token = 1; token <= 10; ++token) {
    submit(6, token);
    advance(10ms);
  }
  nodes[6].lanes->set_leader_view({{3, 4}});
  run_until_idle();
  is_lost = [](auto sender, auto recipient) { return sender == 0 && recipient == 6; };
  submit(0, 1);
  EXPECT_TRUE(is_accepted_by(6, propose(3, genesis), genesis));
}

TEST_F(LanesTest, HotLaneIsStillRelayedAfterAPause) {
  start_hot_lane();
  is_lost = [](auto, auto recipient) { return recipient == 0; };
  submit(0, 2, 100);
  for (int count = 0; count < 40; ++count) advance(25ms);
  EXPECT_EQ(nodes[0].lanes->get_relayed_share(), 1);
}

}  // namespace
}  // namespace tuvalo::lanes
