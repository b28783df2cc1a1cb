// The limit of waiting actions, which is too high for the recorded chain to reach.
#include "frozen/execution/stream_table.hpp"

#include <gmock/gmock.h>

#include "protocol/chain_testing.hpp"

namespace tuvalo::frozen {
namespace {

using namespace protocol;
using testing::ElementsAre;
using testing::IsEmpty;

StreamPosition make_position(uint64_t sequence) {
  return {7, sequence, false, static_cast<uint16_t>(std::min<uint64_t>(sequence - 1, UINT16_MAX))};
}

class RecordingExecutor : public ActionExecutor {
 public:
  bool execute_action(const ActionRef& action, bool /*has_waited*/) override {
    sequences[action.account].push_back(action.body.stream.sequence);
    return true;
  }
  void refuse_action(const ActionRef& /*action*/, ActionRefusal refusal) override { refusals.push_back(refusal); }
  size_t get_max_stream_count(const ActionRef& /*action*/) override { return 1; }
  // Account 2 is unfunded.
  size_t get_waiting_weight(exchange::AccountIndex account) override {
    return account == 2 ? compute_waiting_weight(false, {}) : compute_waiting_weight(true, to_usd(1'000'000));
  }

  std::map<exchange::AccountIndex, std::vector<uint64_t>> sequences;
  std::vector<ActionRefusal> refusals;
};

TEST(StreamTable, AFullTableSkipsTheGapsOfTheLeastBackedAccountAndLosesNoAction) {
  constexpr uint64_t last_sequence = max_waiting_action_count / 2 + 1;
  StreamTable table;
  RecordingExecutor executor;
  const auto add_action = [&](exchange::AccountIndex account, uint64_t sequence) {
    table.add_action({account, {}, {}, {Height(10), UINT64_MAX}, {{}, CancelAll{}, make_position(sequence)}}, executor);
  };
  table.begin_block(Height(1), 2);
  for (uint64_t sequence = 2; sequence <= last_sequence; ++sequence) {
    for (const exchange::AccountIndex account : {0, 1}) add_action(account, sequence);
  }
  table.end_block(executor);
  EXPECT_THAT(executor.sequences, IsEmpty());

  table = decode<StreamTable>(encode(table)).value();
  table.begin_block(Height(2), 2);
  for (uint64_t sequence = 2; sequence <= 6; ++sequence) add_action(2, sequence);
  add_action(3, 2);
  table.end_block(executor);
  EXPECT_EQ(executor.sequences[2].size(), 5);
  EXPECT_THAT(executor.sequences[3], IsEmpty());
  EXPECT_LE(table.get_waiting_count(), max_waiting_action_count);

  table.begin_block(Height(3), 2);
  add_action(2, 1);
  add_action(0, 1);
  EXPECT_THAT(executor.refusals, ElementsAre(ActionRefusal::skipped));

  table.begin_block(Height(2 + max_stream_wait_blocks), 2);
  table.end_block(executor);
  EXPECT_THAT(executor.sequences[3], ElementsAre(2));
  EXPECT_EQ(executor.sequences[0].size(), last_sequence);
  EXPECT_EQ(executor.sequences[1].size(), last_sequence - 1);
  for (const auto& [account, sequences] : executor.sequences) EXPECT_TRUE(std::ranges::is_sorted(sequences));
}

TEST(StreamTable, AFullTableOfVersion3ForgetsCancelsAndSkipsNoGap) {
  StreamTable table;
  RecordingExecutor executor;
  const auto add_action = [&](exchange::AccountIndex account, const TradingAction& action, uint64_t sequence) {
    table.add_action({account, {}, {}, {Height(10), UINT64_MAX}, {{}, action, make_position(sequence)}}, executor);
  };
  table.begin_block(Height(1), 3);
  for (uint64_t sequence = 2; sequence <= max_waiting_action_count + 2; ++sequence)
    add_action(0, CancelAll{}, sequence);
  add_action(1, CancelOrder{}, 2);
  table.end_block(executor);
  EXPECT_EQ(table.get_waiting_count(), max_waiting_action_count + 1);
  table.begin_block(Height(2), 3);
  add_action(0, CancelAll{}, 1);
  EXPECT_THAT(executor.refusals, IsEmpty());
  EXPECT_EQ(executor.sequences[0].size(), max_waiting_action_count + 2);
}

}  // namespace
}  // namespace tuvalo::frozen
