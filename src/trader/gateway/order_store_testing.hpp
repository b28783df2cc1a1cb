// An order store with a loaded account, and the records of its orders.
#pragma once

#include <gmock/gmock.h>

#include "gateway/order_store.hpp"
#include "gateway/views.hpp"

namespace tuvalo::gateway::store_testing {

using namespace protocol;

inline PlaceOrder make_terms(ClientOrderId id) { return {id, 0, Side::buy, Price(1000), Size(10)}; }
inline OrderId make_action_id(ClientOrderId id) { return crypto::hash_encoded("test/action", id); }

inline BundleSent make_sent_record(ClientOrderId id, const TradingAction& action, std::string order_name = {},
                                   uint64_t time_us = 0) {
  return {std::make_shared<crypto::SignedBundle>(encode_bundle({{}, AccountAction{{}, action}})),
          {{make_action_id(id), std::move(order_name), time_us}}};
}

inline FillEvent make_fill(std::optional<ClientOrderId> id, int64_t price, int64_t size, int64_t remaining_size) {
  return {.client_order_id = id, .price = Price(price), .size = Size(size), .remaining_size = Size(remaining_size)};
}

struct OrderStoreTest : testing::Test {
  OrderStore store;
  std::vector<OrderChange> changes;
  Height height{100};

  OrderStoreTest() {
    store.apply(GatewayStarted{.next_order_id = 1});
    store.apply(NumberingStarted{});
    store.apply(ChainRowIdsStarted{});
    store.apply(AccountLoaded{{height}, height});
  }

  void send(ClientOrderId id) { store.apply(make_sent_record(id, make_terms(id), fmt::format("name-{}", id))); }

  void save(std::vector<TradingEvent> events, std::vector<OrderOutcome> outcomes = {}) {
    const size_t event_count = events.size();
    const AccountUpdate update{.height = ++height,
                               .outcomes = std::move(outcomes),
                               .events = std::move(events),
                               .stealth_addresses = std::vector<crypto::StealthAddress>(event_count)};
    store.apply(UpdateSaved{update, 1, 1, std::vector<int64_t>(event_count, 100)}, &changes);
  }

  void open(ClientOrderId id) {
    send(id);
    save({OrderAcceptedEvent{make_terms(id)}}, {{make_action_id(id)}});
  }

  RowBatch archive_rows(size_t retained_count) {
    RowBatch batch = store.select_final_rows({retained_count, SIZE_MAX, height, UINT64_MAX});
    store.apply(store.make_archival_record(batch).value());
    store = OrderStore::decode_checkpoint(store.encode_checkpoint()).value();
    return batch;
  }

  std::string get_field(ClientOrderId id, std::string_view name) const {
    return std::string(describe_order(*store.find_order(id), Market{}).at(name).as_string());
  }
};

}  // namespace tuvalo::gateway::store_testing
