#include <gmock/gmock.h>

#include "check/cluster_testing.hpp"

namespace tuvalo::check {
namespace {

using namespace protocol;
using load::Resolution;
using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

auto is_violation(std::string_view promise, std::string_view detail) {
  return AllOf(StartsWith(std::string(promise) + " violated: "), HasSubstr(std::string(detail)));
}

// Block 3 holds two sells, and block 4 a buy that takes the cheaper one.
struct Check : testing::Test, TestCluster {
  Check() {
    add_block({make_order(0, Side::sell, 1002, 5), make_order(0, Side::sell, 1001, 5)});
    add_block({make_order(1, Side::buy, 1005, 3)});
  }

  FillEvent& get_taker_fill() { return std::get<FillEvent>(updates.back().update.events.back()); }
  void add_unexecuted_order(Resolution resolution) {
    orders.push_back(make_order(1, Side::buy, 990, 1));
    orders.back().resolution = resolution;
  }
};

TEST_F(Check, PassesCorrectRun) {
  EXPECT_EQ(get_taker_fill().price, Price(1001));
  add_unexecuted_order(Resolution::dropped);
  add_block({}, {orders[0].id});
  add_empty_blocks(70);
  EXPECT_EQ(run_check({node}),
            "check passed: 75 certified blocks agree on 2 of 2 nodes; 4 orders, 3 of them finalized; 3 of 3 account "
            "updates and 1 fills recomputed\n");
}

TEST_F(Check, ReadsALongChainWhoseBodiesAreSpreadOverNodesOrPruned) {
  for (int trade = 0; trade < 20; ++trade) {
    add_empty_blocks(99);
    add_block({make_order(0, Side::sell, 1000, 1), make_order(1, Side::buy, 1000, 1)});
  }
  TestNode other = node;
  std::erase_if(other.bodies,
                [](const auto& entry) { return entry.first < Height(500) || entry.first > Height(1000); });
  std::erase_if(node.bodies, [](const auto& entry) { return entry.first <= Height(1000); });
  EXPECT_THAT(run_check({other}),
              AllOf(HasSubstr("the orders of 6 blocks are pruned"),
                    HasSubstr("2004 certified blocks agree on 2 of 2 nodes; 43 orders, 43 of them")));
  node.bodies.at(Height(1904)).batches = node.bodies.at(Height(1804)).batches;
  EXPECT_THAT(run_check({other}),
              is_violation("P1", "node-0 serves orders or verdicts that are not those of block 1904"));
  certify_result(node.results.at(Height(1500)).certificate, 1);
  EXPECT_THAT(run_check({other}), is_violation("P1", "block 1500 without a valid certificate"));
}

TEST_F(Check, FindsForkBetweenNodes) {
  TestCluster rival = *this;
  rival.add_block({make_order(1, Side::buy, 990, 1)});
  add_block();
  EXPECT_THAT(run_check({rival.node}), is_violation("P1", "fork at height 5: node-1"));
}

TEST_F(Check, FindsBlockThatReplacedSavedBlockOnEveryNode) {
  TestCluster rival = *this;
  rival.add_block();
  add_block({make_order(1, Side::buy, 1005, 1)});
  node = rival.node;
  EXPECT_THAT(run_check(), is_violation("P1", "a client verified block"));
}

TEST_F(Check, FindsSavedTradeThatNoNodeHolds) {
  node.results.erase(Height(4));
  EXPECT_THAT(run_check({node}), is_violation("P1", "lost saved trades"));
  EXPECT_THAT(run_check({{.is_down = true}}), StartsWith("P1 cannot be verified"));
}

TEST_F(Check, FindsSavedTradeThatItsBlockLacks) {
  orders.back().id[0] ^= 1;
  updates.back().update.outcomes[0].order_id = orders.back().id;
  EXPECT_THAT(run_check(), is_violation("P1", "lost saved trade"));
}

TEST_F(Check, FindsResultWithTooFewSignatures) {
  certify_result(node.results.at(Height(3)).certificate, 1);
  EXPECT_THAT(run_check(), is_violation("P1", "block 3 without a valid certificate"));
}

TEST_F(Check, FindsOrdersThatAreNotThoseOfTheBlock) {
  node.bodies.at(Height(4)).batches = node.bodies.at(Height(3)).batches;
  EXPECT_THAT(run_check(), is_violation("P1", "not those of block 4"));
}

TEST_F(Check, FindsNodeWithOtherResultRoot) {
  TestNode diverged = node;
  ResultCertificate& certificate = diverged.results.at(Height(4)).certificate;
  certificate.header.update_root[0] ^= 1;
  certify_result(certificate);
  EXPECT_THAT(run_check({diverged}), is_violation("P2", "node-1 has result root"));
}

TEST_F(Check, FindsDoubleExecution) {
  add_block({orders.back()});
  orders.pop_back();
  EXPECT_THAT(run_check(), is_violation("P2", "executed at heights 4 and 5"));
}

TEST_F(Check, FindsExecutionAfterExpiry) {
  add_empty_blocks(10);
  add_block({orders.back()});
  orders.pop_back();
  EXPECT_THAT(run_check(), is_violation("P2", "after its expiry"));
}

TEST_F(Check, FindsWrongFillWithOrWithoutPrunedOrders) {
  get_taker_fill().price = Price(1002);
  EXPECT_THAT(run_check(), is_violation("P2", "expected a taker fill to buy 3 lots at 1001 ticks"));
  node.bodies.clear();
  EXPECT_THAT(run_check(), is_violation("P2", "got a taker fill to buy 3 lots at 1002 ticks"));
}

TEST_F(Check, FindsBalanceThatEventsDoNotExplain) {
  updates.at(1).update.balance += Money(1);
  EXPECT_THAT(run_check(), is_violation("P2", "its events add up to"));
}

TEST_F(Check, FindsDepositThatNobodyMade) {
  updates.back().update.events.emplace_back(DepositEvent{Money(5)});
  EXPECT_THAT(run_check(), is_violation("P2", "which no history deposited"));
}

TEST_F(Check, FindsSilentOrderOnlyOnceTheChainHasDecided) {
  add_unexecuted_order(Resolution::unresolved);
  const Height halt_height = get_height();
  add_empty_blocks(70);
  EXPECT_THAT(run_check(), is_violation("P3", "silent order"));
  last_seen_height = halt_height;
  EXPECT_THAT(run_check(), AllOf(HasSubstr("before the chain decided 1 orders"), HasSubstr("check passed")));
}

TEST_F(Check, FindsFalseDrop) {
  orders.back().resolution = Resolution::dropped;
  updates.pop_back();
  add_empty_blocks(10);
  EXPECT_THAT(run_check(), is_violation("P3", "reported as dropped, but executed at height 4"));
}

TEST_F(Check, FindsMissedUpdate) {
  add_block({make_order(0, Side::sell, 1003, 1)});
  updates.erase(updates.begin() + 1);
  EXPECT_THAT(run_check(), is_violation("P3", "the latter follows height 4"));
}

TEST_F(Check, FindsStallThatSdkDidNotReport) {
  other_records.emplace_back(load::StallRecord{Height(3), 10s, true});
  EXPECT_THAT(run_check(), HasSubstr("check passed"));
  other_records.emplace_back(load::StallRecord{Height(4), 10s, false});
  EXPECT_THAT(run_check(), is_violation("P4", "never said stalled"));
}

TEST_F(Check, FindsStatusThatHidesHalt) {
  node.status = {.is_live = false, .height = Height(4), .age_ms = 59'800, .request_time_ms = 60'000};
  EXPECT_THAT(run_check(), HasSubstr("check passed"));
  node.status->is_live = true;
  EXPECT_THAT(run_check(), is_violation("P4", "reports live"));
  node.status = {.is_live = false, .height = Height(4), .age_ms = 100, .request_time_ms = 60'000};
  EXPECT_THAT(run_check(), is_violation("P4", "an age of 100 ms"));
  node.status = {.is_live = true, .height = Height(5)};
  EXPECT_THAT(run_check(), is_violation("P4", "certificates prove only height 4"));
}

TEST_F(Check, NamesNodesThatAreDownOrHaveGaps) {
  const TestNode complete = node;
  node.results.erase(Height(2));
  EXPECT_THAT(
      run_check({{.is_down = true}, complete}),
      AllOf(HasSubstr("node-0 holds only 3 of 4"), HasSubstr("node-1 does not answer"), HasSubstr("2 of 3 nodes")));
  node.is_down = true;
  EXPECT_THAT(run_check(), StartsWith("no node answers"));
}

TEST_F(Check, SaysWhenOrdersOfAnotherRunPreventRecomputation) {
  add_block({make_order(1, Side::buy, 1005, 1)});
  orders.pop_back();
  updates.resize(updates.size() - 2);
  last_seen_height = Height(4);
  EXPECT_THAT(run_check(), Not(HasSubstr("warning")));

  TestCluster later_run = *this;
  later_run.updates.clear();
  later_run.orders.clear();
  later_run.add_block({make_order(1, Side::buy, 1005, 1)});
  EXPECT_THAT(later_run.run_check(), HasSubstr("warning: fills were not recomputed from height 6 on, because block 4"));
  later_run.is_strict = true;
  EXPECT_THAT(later_run.run_check(), StartsWith("P2 cannot be verified"));
}

}  // namespace
}  // namespace tuvalo::check
