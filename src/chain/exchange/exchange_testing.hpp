// Builders shared by the exchange's tests and benchmarks.
#pragma once

#include <cstdlib>

#include "exchange/exchange.hpp"
#include "util/assert.hpp"

namespace tuvalo::exchange {

constexpr protocol::Money to_usd(int64_t dollars) { return protocol::Money(dollars * protocol::micro_usd_per_usd); }

// TUVALO_PROPERTY_SEEDS asks for a longer search.
inline uint64_t get_property_seed_count(uint64_t default_count) {
  const char* text = std::getenv("TUVALO_PROPERTY_SEEDS");
  return text == nullptr ? default_count : std::stoull(text);
}

// A tick of 1 USD and a lot of 1, 10% initial and 5% maintenance margin, no fees and no minimum notional.
inline protocol::MarketParameters make_test_market(std::string name = "TESTUSDC") {
  return {.name = std::move(name),
          .tick = {1, 0},
          .lot = {1, 0},
          .tick_lot_value = protocol::micro_usd_per_usd,
          .tiers = {{protocol::Money(0), 1'000, 500}},
          .min_notional = protocol::Money(0),
          .maker_fee_ppm = 0,
          .taker_fee_ppm = 0};
}

// An exchange with a block always open, whose setup calls must succeed. Orders go to market 0 unless changed.
template <class Engine>
class BasicVenue {
 public:
  BasicVenue() { exchange.begin_block(height, time_ms); }

  protocol::MarketId add_market(const protocol::MarketParameters& parameters, int64_t price) {
    const protocol::MarketId market = exchange.add_market(parameters).value();
    set_price(price, market);
    return market;
  }

  AccountIndex add_account(protocol::Money balance) {
    const AccountIndex account = exchange.add_account();
    TUVALO_ASSERT(exchange.deposit(account, balance));
    return account;
  }

  void set_price(int64_t price, protocol::MarketId market = 0) {
    TUVALO_ASSERT(exchange.set_oracle_price(market, protocol::Price(price)));
    exchange.update_marks();
  }

  // Moves the marks of markets 0, 1 and so on together.
  void set_prices(std::initializer_list<int64_t> prices) {
    protocol::MarketId market = 0;
    for (const int64_t price : prices) TUVALO_ASSERT(exchange.set_oracle_price(market++, protocol::Price(price)));
    exchange.update_marks();
  }

  // A positive `size` buys and a negative one sells.
  protocol::PlaceOrder make_order(int64_t size, int64_t price, protocol::MarketId market = 0) {
    return {++last_id, market, size > 0 ? protocol::Side::buy : protocol::Side::sell, protocol::Price(price),
            protocol::Size(std::abs(size))};
  }

  // A reduce-only market order that fires at `trigger_price`.
  protocol::PlaceOrder make_stop(int64_t size, int64_t trigger_price, protocol::MarketId market = 0) {
    protocol::PlaceOrder order = make_order(size, 0, market);
    order.type = protocol::OrderType::market;
    order.reduce_only = true;
    order.trigger = protocol::TriggerType::stop;
    order.trigger_price = protocol::Price(trigger_price);
    return order;
  }

  protocol::PlaceOrder make_fill_or_kill(int64_t size, int64_t price, protocol::MarketId market = 0) {
    protocol::PlaceOrder order = make_order(size, price, market);
    order.time_in_force = protocol::TimeInForce::fok;
    return order;
  }

  protocol::ClientOrderId place(AccountIndex account, int64_t size, int64_t price, protocol::MarketId market = 0) {
    TUVALO_ASSERT(exchange.apply(account, make_order(size, price, market)));
    return last_id;
  }

  void trade(AccountIndex buyer, AccountIndex seller, int64_t size, int64_t price, protocol::MarketId market = 0) {
    place(seller, -size, price, market);
    place(buyer, size, price, market);
  }

  // Ends the block, keeps its events in `block_events`, and begins one `elapsed_ms` later.
  void advance_block(uint64_t elapsed_ms = 50) {
    exchange.end_block();
    block_events.clear();
    for (const auto& [account, event] : exchange.get_events()) block_events.push_back({account, event});
    exchange.begin_block(++height, time_ms += elapsed_ms);
  }

  int64_t get_position(AccountIndex account, protocol::MarketId market = 0) const {
    for (const protocol::PositionView& position : exchange.get_account_summary(account).positions) {
      if (position.market == market) return position.size.value;
    }
    return 0;
  }

  Engine exchange;
  uint64_t height = 1;
  uint64_t time_ms = 0;
  protocol::ClientOrderId last_id = 0;
  std::vector<AccountEvent> block_events;
};

class TestVenue : public BasicVenue<Exchange> {};

// The events of one type among `events`, optionally of one account only.
template <class Event>
std::vector<Event> select_events(std::span<const AccountEvent> events, std::optional<AccountIndex> account = {}) {
  std::vector<Event> selected;
  for (const AccountEvent& entry : events) {
    const auto* event = std::get_if<Event>(&entry.event);
    if (event != nullptr && account.value_or(entry.account) == entry.account) selected.push_back(*event);
  }
  return selected;
}

// 40,000 cross-margined accounts with three positions each in 120 markets priced at 1,000. After crash(), exactly
// 11,000 are under water, most of them beyond what the book and the fund can absorb. `scale` multiplies both counts.
template <class Venue = TestVenue>
class CascadeVenue : public Venue {
 public:
  static constexpr uint32_t liquidation_count = 11'000;
  static constexpr protocol::MarketId market_count = 120;

  explicit CascadeVenue(uint32_t scale = 1) {
    for (int market = 0; market < market_count; ++market)
      this->add_market(make_test_market(fmt::format("M{}", market)), 1'000);
    for (uint32_t pair = 0; pair < 20'000 * scale; ++pair) {
      // A fall to 900 costs each long 3,000 and leaves a maintenance margin of 1,350.
      const int64_t balance = pair < liquidation_count * scale ? 3'000 + pair * 7'919 % 1'350 : 4'350 + pair;
      const AccountIndex buyer = this->add_account(to_usd(balance));
      const AccountIndex seller = this->add_account(to_usd(4'000 + pair));
      for (const uint32_t market : {0U, 1 + pair % 9, 10 + pair % 110}) this->trade(buyer, seller, 10, 1'000, market);
    }
    maker_ = this->add_account(to_usd(1'000'000'000));
    for (int block = 0; block < 20; ++block) this->advance_block();
  }

  // The end of the block starts to move the marks.
  void crash() {
    for (protocol::MarketId market = 0; market < market_count; ++market) {
      TUVALO_ASSERT(this->exchange.set_oracle_price(market, protocol::Price(900)));
      for (int64_t price = 895; price < 900; ++price)
        this->place(maker_, market == 0 ? 10'000 : market < 10 ? 1'200 : 100, price, market);
    }
  }

 private:
  AccountIndex maker_ = 0;
};

// `pair_count` longs that a price of 835 or less bankrupts, each against its own short.
void open_leveraged_pairs(auto& venue, int64_t pair_count) {
  venue.add_market(make_test_market(), 1'000);
  for (int64_t pair = 0; pair < pair_count; ++pair) {
    const AccountIndex buyer = venue.add_account(to_usd(100 + pair % 65));
    venue.trade(buyer, venue.add_account(to_usd(1'000)), 1, 1'000);
  }
  venue.advance_block();
}

}  // namespace tuvalo::exchange
