#include "bridge/withdrawal_log.hpp"

#include "bridge/bridge_testing.hpp"

namespace tuvalo::bridge {
namespace {

class SkippedLeavesTest : public testing::Test {
 protected:
  SkippedLeavesTest() { EXPECT_TRUE(full_log.append(withdrawals)); }

  // The log has been opened again.
  WithdrawalLog make_log(const storage::Path& directory, size_t skipped_count) const {
    crypto::MerkleAccumulator skipped;
    for (size_t index = 0; index < skipped_count; ++index) skipped.append(full_log.get_leaf(index));
    WithdrawalLog log = WithdrawalLog::open(directory).value();
    EXPECT_TRUE(log.skip_leaves(skipped) && log.append(std::span(withdrawals).subspan(skipped_count)));
    log = {};
    return WithdrawalLog::open(directory).value();
  }

  const std::vector<protocol::WithdrawalAuthorization> withdrawals = make_withdrawals(20);
  const storage::TemporaryDirectory full_directory;
  WithdrawalLog full_log = WithdrawalLog::open(full_directory.get_path()).value();
};

TEST_F(SkippedLeavesTest, EveryLaterRootAndPathIsThatOfTheFullTree) {
  for (const size_t skipped_count : {1, 2, 7, 8, 13, 20}) {
    const storage::TemporaryDirectory directory;
    const WithdrawalLog log = make_log(directory.get_path(), skipped_count);
    for (size_t count = 0; count <= withdrawals.size(); ++count) {
      EXPECT_EQ(log.has_root(count, full_log.compute_root(count)), count >= skipped_count);
      for (size_t index = skipped_count; index < count; ++index) {
        EXPECT_EQ(log.prove_withdrawal(index, count).path, full_log.prove_withdrawal(index, count).path);
        EXPECT_EQ(log.get_authorization(log.find_index(withdrawals[index].id).value()), withdrawals[index]);
      }
    }
  }
}

TEST_F(SkippedLeavesTest, OnlyTheSkippedAuthorizationsFillThemAlsoFromABackup) {
  const storage::TemporaryDirectory directory;
  EXPECT_FALSE(
      make_log(directory.get_path(), 7).fill_skipped_leaves({withdrawals.begin() + 1, withdrawals.begin() + 8}));
  const storage::Path path = directory.get_path() / "withdrawals";
  copy_file(full_directory.get_path() / "withdrawals", path, std::filesystem::copy_options::overwrite_existing);
  resize_file(path, file_size(path) / 2);
  const WithdrawalLog log = WithdrawalLog::open(directory.get_path()).value();
  EXPECT_TRUE(std::ranges::equal(log.get_authorizations(), withdrawals));
}

}  // namespace
}  // namespace tuvalo::bridge
