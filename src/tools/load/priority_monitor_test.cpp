#include "load/priority_monitor.hpp"

#include <gtest/gtest.h>

namespace tuvalo::load {
namespace {

using protocol::Height;

TEST(PriorityMonitor, PairsACancelWithTheFirstActionOfAnotherClientFiveMillisecondsLater) {
  PriorityMonitor monitor;
  // The actions that execute before the first cancel are too early, or of its own client.
  monitor.add_samples({{7ms, Height(5), 9, 2}, {4ms, Height(5), 1, 2}, {6ms, Height(5), 2, 1}});
  monitor.add_samples({{0ms, Height(5), 3, 1, true}, {1000ms, Height(26), 0, 1, true}, {1005ms, Height(25), 7, 2}});
  EXPECT_EQ(encode(monitor.count_pairs_until(1500ms)), encode(PriorityCounts{1, 0}));
  EXPECT_EQ(encode(monitor.count_pairs_until(Duration::max())), encode(PriorityCounts{2, 1}));
}

TEST(PriorityMonitor, ACancelOfARestingOrderIsOvertakenOnlyByAnEarlierBlock) {
  PriorityMonitor monitor;
  monitor.add_samples({{0ms, Height(5), 3, 1, true, true}, {5ms, Height(5), 1, 2}});
  monitor.add_samples({{100ms, Height(7), 3, 1, true, false}, {105ms, Height(7), 1, 2}});
  monitor.add_samples({{200ms, Height(9), 0, 1, true, true}, {205ms, Height(8), 1, 2}});
  EXPECT_EQ(encode(monitor.count_pairs_until(Duration::max())), encode(PriorityCounts{3, 2, 2, 1}));
}

}  // namespace
}  // namespace tuvalo::load
