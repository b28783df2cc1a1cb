// Blocks of protocol version 1 must replay unchanged. Each expected digest is what release 0.3.0 computes for the same
// calls. It covers every result and event, and the encoded state, so that release's snapshots are also what is decoded.
#include <gtest/gtest.h>

#include "crypto/hash.hpp"
#include "exchange/exchange_testing.hpp"
#include "exchange/step_source_testing.hpp"

namespace tuvalo::exchange {
namespace {

using namespace random_steps;

class Version1 : public testing::Test {
 protected:
  void record(const TradingResult& result) { log_.push_back(result ? 0xff : static_cast<uint8_t>(result.error())); }

  // Ends the block and continues from its snapshot.
  void record_block(TestVenue& venue, uint64_t elapsed_ms = 50) {
    venue.exchange.end_block();
    for (const auto& [account, event] : venue.exchange.get_events()) Encoder(log_).write(account, event);
    log_ = encode(crypto::compute_sha256(log_), venue.exchange.compute_state_hash());
    venue.exchange = decode<Exchange>(encode(venue.exchange)).value();
    venue.exchange.begin_block(++venue.height, venue.time_ms += elapsed_ms, venue.version);
  }

  std::string compute_digest() const { return to_hex(crypto::compute_sha256(log_)).substr(0, 32); }

 private:
  Bytes log_;
};

TEST_F(Version1, RandomSteps) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    StepSource source(seed);
    TestVenue venue(1);
    Exchange& exchange = venue.exchange;
    for (MarketId market = 0; market < market_count; ++market) venue.add_market(source.draw_market(market), 1);
    for (AccountIndex account = 0; account < account_count; ++account)
      venue.add_account(source.draw_money(account == 0 ? 200 : 8));
    for (int step = 0; step < 1'500; ++step) {
      const AccountIndex account = source.draw_account();
      const auto market = static_cast<MarketId>(step % market_count);
      const int64_t kind = source.draw(0, 99);
      if (kind < 7) {
        record_block(venue, source.draw_chance(3) ? funding_interval_ms : source.pick({50, 50, 900, 5'000}));
      } else if (kind < 20) {
        record(exchange.set_oracle_price(
            market, Price(source.draw_mark(exchange.get_market_status(market).oracle_price.value))));
      } else if (kind < 25) {
        record(kind < 24 ? exchange.deposit(account, source.draw_money(4))
                         : exchange.deposit_to_insurance_fund(source.draw_money(4)));
      } else {
        record(kind < 28 ? exchange.withdraw(account, source.draw_money(2))
                         : exchange.apply(account, source.draw_action(exchange, account)));
      }
    }
  }
  EXPECT_EQ(compute_digest(), "9e34d8d625d466172caf613b870f21ea");
}

TEST_F(Version1, Cascade) {
  CascadeVenue venue(1);
  venue.crash();
  for (int block = 0; block < 10; ++block) record_block(venue, 300);
  EXPECT_EQ(compute_digest(), "b8ab61d3cc3ec1dee36827aa92315854");
}

TEST_F(Version1, ExhaustedBudgets) {
  TestVenue venue(1);
  for (const char* name : {"A", "B"}) venue.add_market(make_test_market(name), 10'000);
  const AccountIndex taker = venue.add_account(to_usd(1'000'000'000));
  for (int index = 0; index < 40; ++index) {
    const AccountIndex maker = venue.add_account(to_usd(10'000'000));
    for (int count = 0; count < 3'000; ++count, ++venue.last_id) venue.place(maker, -1, 10'001 + count % 50, count % 2);
    for (int count = 0; count < 257; ++count) {
      PlaceOrder stop = venue.make_stop(2, 10'001 + count, count % 2);
      stop.reduce_only = false;
      record(venue.exchange.apply(maker, stop));
    }
    record(venue.exchange.apply(maker, SetDeadManSwitch{{}, 15'000}));
  }
  for (int block = 0; block < 8; ++block) {
    for (const MarketId market : {0, 1}) venue.set_price(10'300, market);
    for (int count = 0; count < (block == 0 ? 3 : 1); ++count) {
      record(venue.exchange.apply(taker, venue.make_fill_or_kill(60'001, 10'100)));
    }
    record(venue.exchange.apply(taker, venue.make_fill_or_kill(50, 10'100)));
    venue.place(taker, 200, 10'100, 1);
    record(venue.exchange.apply(1 + block, CancelAll{}));
    record_block(venue, 5'000);
  }
  EXPECT_EQ(compute_digest(), "24095ea09f5f40526cd67358b0eb517e");
}

}  // namespace
}  // namespace tuvalo::exchange
