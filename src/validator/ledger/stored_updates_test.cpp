#include "ledger/stored_updates.hpp"

#include <gtest/gtest.h>

#include "execution/chain_testing.hpp"
#include "ledger/cluster_testing.hpp"

namespace tuvalo::ledger {
namespace {

using namespace protocol;

std::vector<storage::StoredUpdate> replace_with_padding(std::vector<storage::StoredUpdate> updates) {
  for (storage::StoredUpdate& update : updates) {
    if (!update.update.empty()) update = {crypto::truncate_bytes<sizeof(AccountId)>(update.leaf), update.leaf};
  }
  return updates;
}

class Version1UpdatesTest : public testing::Test {
 protected:
  Version1UpdatesTest() {
    chain.deposit(chain.add_trader(0, to_usd(1)).get_account_id(), to_usd(1));
    const execution::BlockResult& result = chain.run_block();
    EXPECT_EQ(result.updates.get_updates().size(), 1);
    header = result.header;
    updates = make_stored_updates(result);
    forged_updates = replace_with_padding(updates);
  }

  execution::ExecutedChain chain{make_test_genesis(), first_protocol_version};
  Hashed<ResultHeader> header;
  std::vector<storage::StoredUpdate> updates;
  std::vector<storage::StoredUpdate> forged_updates;
};

TEST_F(Version1UpdatesTest, EpochKeyTellsAnUpdateFromPadding) {
  const execution::EpochKeyPtr key = chain.keys.find_key(header.epoch);
  EXPECT_TRUE(check_updates(updates, header, first_protocol_version, key));
  EXPECT_FALSE(check_updates(forged_updates, header, first_protocol_version, key));
}

TEST(Version1Backfill, PeerCannotPassAnUpdateOffAsPaddingWithoutTheEpochKey) {
  TestCluster cluster(100, first_protocol_version);
  cluster.run_to_height(190);
  const Height height = cluster.chain.get_update_heights(0).front();
  const BlockPtr block = cluster.chain.get_block(height).block;
  ASSERT_EQ(block->version, first_protocol_version);
  // The other peers at first deny the updates.
  bool is_withheld = true;
  cluster.filter_message = [&](ValidatorIndex sender, ValidatorIndex, catch_up::Message& message) {
    auto* reply = std::get_if<catch_up::HistoryReply>(&message);
    if (reply == nullptr || reply->request.part != catch_up::HistoryPart::updates) return 1ms;
    if (sender == 0) {
      Bytes forged;
      Decoder decoder(reply->slice);
      for (Height next = reply->request.last_height; !decoder.get_remaining().empty(); next = next - 1) {
        const auto updates = decoder.read<std::vector<storage::StoredUpdate>>();
        Encoder(forged).write(next == height ? replace_with_padding(updates) : updates);
      }
      *reply = {reply->request, static_cast<uint32_t>(forged.size()), forged};
    } else if (is_withheld) {
      *reply = {reply->request};
    }
    return 1ms;
  };
  TestValidator& validator = cluster.validators[3];
  validator.kill();
  validator.disk = std::make_unique<storage::MemoryFileSystem>();
  validator.first_key_epoch = block->epoch + 1;
  validator.start();
  const auto get_history = [&] { return validator.ledger->get_status().history; };
  ASSERT_TRUE(cluster.run_until([&] { return validator.is_current() && !get_history().is_backfilling; }));
  EXPECT_GT(get_history().missing_block_count, 0);
  is_withheld = false;
  ASSERT_TRUE(cluster.run_until([&] { return get_history().missing_block_count == 0; }));
  EXPECT_TRUE(validator.ledger->get_result_store().get_update(height, cluster.chain.get_account_id(0)).value());
}

}  // namespace
}  // namespace tuvalo::ledger
