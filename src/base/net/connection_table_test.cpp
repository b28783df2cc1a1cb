#include "net/connection_table.hpp"

#include <gmock/gmock.h>

namespace tuvalo::net {
namespace {

using testing::ElementsAre;

class ConnectionTableTest : public testing::Test {
 protected:
  void add_waiting(const std::string& host, size_t response_bytes) {
    const size_t index = slots.size();
    slots.push_back(table.add_connection(host));
    slots.back()->mark_waiting(response_bytes, [this, index] { evicted_indexes.push_back(index); });
  }

  ConnectionTable table{4, 100};
  std::vector<std::unique_ptr<ConnectionTable::Slot>> slots;
  std::vector<size_t> evicted_indexes;
};

TEST_F(ConnectionTableTest, EvictsTheOldestWaitingConnectionOfTheLargestHost) {
  for (const char* host : {"monitor", "flood", "flood", "flood"}) add_waiting(host, 0);
  slots[1]->mark_busy();
  add_waiting("flood", 0);
  add_waiting("flood", 0);
  EXPECT_THAT(evicted_indexes, ElementsAre(2, 3));
  for (const auto& slot : slots) slot->mark_busy();
  EXPECT_EQ(table.add_connection("reader"), nullptr);
  slots.clear();
  EXPECT_NE(table.add_connection("reader"), nullptr);
}

TEST_F(ConnectionTableTest, EvictsUnsentResponsesOfTheHostWithMostBytes) {
  for (const char* host : {"observer", "flood", "flood", "flood"}) add_waiting(host, 30);
  EXPECT_THAT(evicted_indexes, ElementsAre(1));
}

}  // namespace
}  // namespace tuvalo::net
