#include "audit/stream_checker.hpp"

#include <gmock/gmock.h>

namespace tuvalo::audit {
namespace {

using protocol::CancelAll;
using testing::ElementsAre;
using testing::HasSubstr;

struct Streams : testing::Test {
  static OrderRecord make_record(uint64_t sequence, const TradingAction& action = PlaceOrder{}) {
    return {.action = action, .stream = {7, sequence, false, static_cast<uint16_t>(sequence - 1)}};
  }
  void execute_order(const OrderRecord& record, Arrival arrival, Height height, std::optional<Refusal> refusal = {}) {
    checker.add_sent_order(record);
    checker.add_executed_order(record, height,
                               orders.emplace_back(ExecutedOrder{.reported_refusal = refusal, .arrival = arrival}));
  }
  std::vector<std::string> collect_messages() {
    check_block_order(orders, findings);
    return findings.get_messages();
  }

  Findings findings;
  StreamChecker checker{findings};
  std::vector<ExecutedOrder> orders;
};

TEST_F(Streams, AnActionMayWaitForAGapAndANamedCancelMayOvertakeOrBeLate) {
  execute_order(make_record(3, CancelOrder{}), {10, 1}, 10);
  execute_order(make_record(1), {11, 0}, 11);
  execute_order(make_record(2), {10, 0}, 11);
  execute_order(make_record(6), {11, 1}, 14);
  execute_order(make_record(4, CancelOrder{}), {15, 0}, 15);
  execute_order(make_record(5), {15, 1}, 15, ActionRefusal::skipped);
  EXPECT_THAT(collect_messages(), testing::IsEmpty());
}

TEST_F(Streams, FindsAnOrderThatExecutesAfterALaterCancelAll) {
  execute_order(make_record(2, CancelAll{}), {10, 0}, 13);
  execute_order(make_record(1), {14, 0}, 14);
  EXPECT_THAT(collect_messages(), ElementsAre(HasSubstr("after action 2 of its stream")));
}

TEST_F(Streams, FindsAnActionThatIsSkippedOrDelayedWithoutCause) {
  execute_order(make_record(1), {10, 0}, 11);
  execute_order(make_record(2), {12, 0}, 12, ActionRefusal::skipped);
  execute_order(make_record(4), {13, 0}, 17);
  EXPECT_THAT(collect_messages(), ElementsAre(HasSubstr("waited until height 11"), HasSubstr("without cause"),
                                              HasSubstr("waited until height 17")));
}

TEST_F(Streams, AnActionMayWaitForAPredecessorThatTheChainHasForgotten) {
  execute_order(make_record(1), {10, 0}, 10);
  execute_order(make_record(2), {51, 0}, 54);
  EXPECT_THAT(collect_messages(), testing::IsEmpty());
}

TEST_F(Streams, OnlyAnActionThatTheStreamHasPassedCanBeDroppedEarly) {
  execute_order(make_record(3), {10, 0}, 13);
  EXPECT_TRUE(checker.can_skip(make_record(1)));
  EXPECT_FALSE(checker.can_skip(make_record(2, CancelOrder{})));
  EXPECT_FALSE(checker.can_skip(make_record(4)));
}

}  // namespace
}  // namespace tuvalo::audit
