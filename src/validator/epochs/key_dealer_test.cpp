#include "epochs/key_dealer.hpp"

#include <gtest/gtest.h>

#include <random>

#include "execution/chain_testing.hpp"
#include "util/overloaded.hpp"

namespace tuvalo::epochs {
namespace {

using namespace execution;

// Five dealers on a chain whose epoch 1 is about to end. Validator 3 is the first to deal.
class KeyDealerTest : public testing::Test {
 protected:
  struct Node {
    std::unique_ptr<KeyDealer> dealer;
    std::vector<StoredSecret> disk;
    bool is_disk_stalled = false;
  };

  static Genesis make_genesis() {
    Genesis genesis = make_test_genesis({1'000, 1'000, 1'000, 1'000, 1'000});
    genesis.parameters.epoch_blocks = min_epoch_blocks;
    return genesis;
  }

  // Validator 4 leaves.
  KeyDealerTest() {
    chain.is_dealing = false;
    chain.submit_record(OperatorRequest{0, Height(100), Leave{}}, make_operator_key(4));
    chain.run_blocks(min_epoch_blocks);
    for (size_t index = 0; index < nodes.size(); ++index) {
      nodes[index].disk = {{Epoch(1), ExecutedChain::get_secret(Epoch(1))}};
      start_node(index);
    }
  }

  void start_node(ValidatorIndex index) {
    nodes[index].dealer =
        std::make_unique<KeyDealer>(chain.chain_id, index, make_consensus_key(index), chain.random, nodes[index].disk);
    nodes[index].dealer->on_committee(chain.state.get_committee(), now);
  }

  void run_command(ValidatorIndex index, Command& command) {
    Node& node = nodes[index];
    std::visit(Overloaded{[&](SendMessage& send) {
                            recipients.insert(send.recipient);
                            KeyDealer* peer = nodes[send.recipient].dealer.get();
                            if (peer != nullptr && filter(index, send)) {
                              peer->on_message(index, decode<Message>(encode(send.message)).value(), now);
                            }
                          },
                          [&](StoreSecrets& store) {
                            if (node.is_disk_stalled) return;
                            node.disk = store.secrets;
                            node.dealer->on_secrets_stored(store.version, now);
                          },
                          [&](SubmitRecord& submit) { chain.submit_record(submit.record); }, [](PublishKeys&) {}},
               command);
  }

  void run_for(Duration duration) {
    for (const Instant end = now + duration; now < end; now += 10ms) {
      if (!chain.state.get_next_epoch() && now.time_since_epoch() % 50ms == 0ms) chain.run_block();
      for (size_t index = 0; index < nodes.size(); ++index) {
        KeyDealer* dealer = nodes[index].dealer.get();
        if (dealer == nullptr) continue;
        dealer->on_pending_epoch(chain.state.get_pending_epoch(), now);
        if (const auto& next = chain.state.get_next_epoch())
          dealer->on_committee(Committee::create(chain.chain_id, *next).value(), now);
        for (Command& command : dealer->take_commands()) run_command(index, command);
      }
    }
  }

  bool has_announced_key(ValidatorIndex index) const {
    const EpochKeyPtr key = nodes[index].dealer->get_keys().find_key(Epoch(2));
    return key && chain.state.get_next_epoch() &&
           key->get_secret().derive_public_keys() == chain.state.get_next_epoch()->keys;
  }

  ExecutedChain chain{make_genesis()};
  std::array<Node, 5> nodes;
  Instant now;
  std::set<ValidatorIndex> recipients;
  std::function<bool(ValidatorIndex, SendMessage&)> filter = [](ValidatorIndex, SendMessage&) { return true; };
};

TEST_F(KeyDealerTest, MembersGetTheKeyBeforeAnyTimeoutAndALeaverNeverDoes) {
  run_for(KeyDealer::dealer_timeout / 2);
  for (ValidatorIndex index = 0; index < 4; ++index) EXPECT_TRUE(has_announced_key(index)) << index;
  nodes[0].dealer->on_message(4, SecretRequest{Epoch(2)}, now);
  run_for(1s);
  EXPECT_FALSE(recipients.contains(4));
}

TEST_F(KeyDealerTest, ARetiringKeyNeitherDealsNorIsDealtTheNextSecret) {
  PendingEpoch pending = *chain.state.get_pending_epoch();
  pending.validators[3].consensus_key = make_consensus_key(9).get_public_key();
  filter = [](ValidatorIndex sender, SendMessage& /*send*/) { return sender != 3; };
  for (int count = 0; count < 300; ++count, now += 10ms) {
    for (ValidatorIndex index = 0; index < 4; ++index) {
      nodes[index].dealer->on_pending_epoch(pending, now);
      for (Command& command : nodes[index].dealer->take_commands()) run_command(index, command);
    }
  }
  EXPECT_EQ(recipients, (std::set<ValidatorIndex>{0, 1, 2}));
  EXPECT_EQ(nodes[3].disk.size(), 1);
}

TEST_F(KeyDealerTest, ACrashedDealerCostsOneTimeoutAndRecoversTheKeyFromPeers) {
  nodes[3] = {};
  run_for(KeyDealer::dealer_timeout - 10ms);
  EXPECT_FALSE(chain.state.get_next_epoch());
  run_for(KeyDealer::dealer_timeout / 2);
  EXPECT_TRUE(has_announced_key(0));
  start_node(3);
  run_for(2 * KeyDealer::retry_interval);
  EXPECT_TRUE(has_announced_key(3));
  EXPECT_TRUE(nodes[3].dealer->get_keys().has_key(Epoch(1)));
}

TEST_F(KeyDealerTest, AWrongSecretIsNeitherStoredNorAcknowledged) {
  const crypto::EpochSecret wrong(Hash{1});
  filter = [&](ValidatorIndex sender, SendMessage& send) {
    if (auto* deal = std::get_if<Deal>(&send.message); deal != nullptr && sender == 3) deal->secret = wrong;
    if (auto* reply = std::get_if<SecretReply>(&send.message)) reply->secret = wrong;
    return true;
  };
  run_for(KeyDealer::dealer_timeout - 10ms);
  EXPECT_FALSE(chain.state.get_next_epoch());
  EXPECT_EQ(nodes[0].disk.size(), 1);
  run_for(KeyDealer::dealer_timeout);
  EXPECT_TRUE(has_announced_key(0));
  nodes[1].disk.clear();
  start_node(1);
  run_for(1s);
  EXPECT_TRUE(nodes[1].disk.empty());
}

TEST_F(KeyDealerTest, NoKeyIsAnnouncedBeforeAQuorumHasSyncedIt) {
  nodes[0].is_disk_stalled = nodes[1].is_disk_stalled = true;
  run_for(3s);
  EXPECT_FALSE(chain.state.get_next_epoch());
}

TEST_F(KeyDealerTest, AFaultyDealerCannotFillAMembersDisk) {
  nodes[0].dealer->on_pending_epoch(chain.state.get_pending_epoch(), now);
  for (uint8_t i = 0; i < 100; ++i) {
    const crypto::EpochSecret secret(Hash{i});
    const Deal deal{{compute_hash(*chain.state.get_pending_epoch()), secret.derive_public_keys()}, secret};
    nodes[0].dealer->on_message(1 + 3 * (i % 2), deal, now);
  }
  for (Command& command : nodes[0].dealer->take_commands()) run_command(0, command);
  EXPECT_EQ(nodes[0].disk.size(), 1 + 4);
  run_for(2s);
  EXPECT_EQ(nodes[0].disk.size(), 2) << "secrets that were not announced are deleted";
}

TEST_F(KeyDealerTest, TheKeySurvivesMessageLossAndRestarts) {
  std::mt19937_64 random(1);
  filter = [&](ValidatorIndex, SendMessage&) { return random() % 2 == 0; };
  for (int step = 0; step < 200 && !chain.state.get_next_epoch(); ++step) {
    run_for(130ms);
    start_node(random() % 4);
  }
  filter = [](ValidatorIndex, SendMessage&) { return false; };
  for (ValidatorIndex index = 0; index < 4; ++index) start_node(index);
  run_for(10ms);
  EXPECT_GE(has_announced_key(0) + has_announced_key(1) + has_announced_key(2) + has_announced_key(3), 3);
}

}  // namespace
}  // namespace tuvalo::epochs
