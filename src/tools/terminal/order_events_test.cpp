#include "terminal/order_events.hpp"

#include <gmock/gmock.h>

namespace tuvalo::terminal {
namespace {

using namespace protocol;
using Events = std::vector<TradingEvent>;

TradingEvent make_accepted(ClientOrderId id) { return OrderAcceptedEvent{{.client_order_id = id}}; }
TradingEvent make_cancelled(ClientOrderId id) { return OrderCancelledEvent{id, 0, CancelReason::cancel_all}; }
TradingEvent make_last_fill(ClientOrderId id) { return FillEvent{.client_order_id = id, .size = Size(1)}; }

TEST(OrderEvents, IncludeALaterFillOfTheBlockWithItsOwnAddress) {
  const Events events{make_accepted(7), make_last_fill(3), OrderTriggeredEvent{7}, make_last_fill(7)};
  const SavedAction action{{.events = events, .stealth_addresses = {{1}, {2}}}, {.event_count = 1}};
  const client::Outcome selected = select_order_events(action, 7);
  EXPECT_EQ(selected.events, (Events{events[0], events[2], events[3]}));
  EXPECT_THAT(selected.stealth_addresses, testing::ElementsAre(crypto::StealthAddress{2}));
}

TEST(OrderEvents, ACancelAllAwaitsExactlyTheOrdersThatWereOpenWhenItExecuted) {
  AccountSnapshot snapshot{Height(1)};
  snapshot.view.open_orders = {
      {{.client_order_id = 1}}, {{.client_order_id = 2}}, {{.client_order_id = 3, .market = 1}}};
  const SavedAction action{
      {.height = Height(2), .events = {make_last_fill(1), make_accepted(4), make_accepted(5), make_cancelled(2)}},
      {.first_event_index = 2}};
  std::vector updates{action.update};
  EXPECT_FALSE(collect_cancellations(snapshot, updates, action, 0));
  updates.push_back({.height = Height(3), .events = {make_cancelled(5), make_cancelled(4)}});
  EXPECT_EQ(collect_cancellations(snapshot, updates, action, 0), (Events{make_cancelled(2), make_cancelled(4)}));
}

TEST(OrderEvents, OnlyAnOutcomeWithEventsIsCompleteWithoutAnEarlierSnapshot) {
  SavedAction action{{.height = Height(2)}, {}};
  const std::vector updates{action.update};
  EXPECT_TRUE(choose_initial_snapshot(AccountSnapshot{Height(1)}, updates, action));
  EXPECT_FALSE(choose_initial_snapshot(AccountSnapshot{Height(2)}, updates, action));
  EXPECT_FALSE(choose_initial_snapshot(make_error("timeout"), updates, action));
  action = {{.height = Height(2), .events = {make_cancelled(1)}}, {.event_count = 1}};
  const AccountSnapshot snapshot = choose_initial_snapshot(make_error("timeout"), updates, action).value();
  EXPECT_EQ(collect_cancellations(snapshot, std::vector{action.update}, action, 0), action.update.events);
}

TEST(OrderEvents, ASnapshotThatPrecedesAnUndeliveredUpdateIsNotUsed) {
  const std::vector<AccountUpdate> updates{{.height = Height(7), .previous_height = Height(5)},
                                           {.height = Height(9), .previous_height = Height(7)}};
  const SavedAction action{updates.back(), {}};
  EXPECT_FALSE(choose_initial_snapshot(AccountSnapshot{Height(4)}, updates, action));
  EXPECT_TRUE(choose_initial_snapshot(AccountSnapshot{Height(5)}, updates, action));
  EXPECT_TRUE(choose_initial_snapshot(AccountSnapshot{Height(7)}, updates, action));
}

}  // namespace
}  // namespace tuvalo::terminal
