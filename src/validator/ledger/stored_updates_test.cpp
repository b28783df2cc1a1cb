#include "ledger/stored_updates.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "execution/chain_testing.hpp"

namespace tuvalo::ledger {
namespace {

using namespace protocol;

class Version1UpdatesTest : public testing::Test {
 protected:
  Version1UpdatesTest() {
    chain.deposit(chain.add_trader(0, to_usd(1)).get_account_id(), to_usd(1));
    const execution::BlockResult& result = chain.run_block();
    EXPECT_EQ(result.updates.get_updates().size(), 1);
    header = result.header;
    forged_updates = updates = make_stored_updates(result);
    for (storage::StoredUpdate& update : forged_updates)
      update = {crypto::truncate_bytes<sizeof(AccountId)>(update.leaf), update.leaf};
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

TEST_F(Version1UpdatesTest, KnownIssueK15UpdatePassesAsPaddingWithoutTheEpochKey) {
  ASSERT_TRUE(check_updates(updates, header, first_protocol_version, nullptr));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(check_updates(forged_updates, header, first_protocol_version, nullptr))
                              << "K15: an update passed as padding",
                          "K15: ");
}

}  // namespace
}  // namespace tuvalo::ledger
