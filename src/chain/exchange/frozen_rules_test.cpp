// Blocks of protocol versions 1 to 3 that reach the limits on work must replay unchanged. Each expected digest is what
// release 0.5.0 computes for the same calls.
#include <gtest/gtest.h>

#include "crypto/hash.hpp"
#include "exchange/exchange_testing.hpp"
#include "exchange/frozen_testing.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;

// Digests every result and event, and the encoded state of every block.
class Recorder {
 public:
  void record_result(const auto& result) { log_.push_back(result ? 0xff : static_cast<uint8_t>(result.error())); }

  // Ends the block and continues from its snapshot.
  void record_block(auto& venue, uint64_t elapsed_ms) {
    venue.exchange.end_block();
    for (const auto& [account, event] : venue.exchange.get_events()) Encoder(log_).write(account, event);
    const Bytes snapshot = encode(venue.exchange);
    const ByteView state = ByteView(snapshot).first(snapshot.size() - sizeof(crypto::Hash));
    log_ = encode(crypto::compute_sha256(log_), crypto::compute_sha256(state));
    venue.exchange = decode<decltype(venue.exchange)>(snapshot).value();
    venue.exchange.begin_block(++venue.height, venue.time_ms += elapsed_ms);
  }

  std::string compute_digest() const { return to_hex(crypto::compute_sha256(log_)).substr(0, 32); }

 private:
  Bytes log_;
};

template <ProtocolVersion Version>
using FrozenVenue = BasicVenue<FrozenExchange<Version>>;

template <ProtocolVersion Version>
std::string record_cascade() {
  CascadeVenue<FrozenVenue<Version>> venue;
  Recorder recorder;
  venue.crash();
  for (int block = 0; block < 10; ++block) recorder.record_block(venue, 300);
  return recorder.compute_digest();
}

template <ProtocolVersion Version>
std::string record_bankruptcies() {
  FrozenVenue<Version> venue;
  Recorder recorder;
  open_leveraged_pairs(venue, 30'000);
  recorder.record_result(venue.exchange.deposit_to_insurance_fund(to_usd(200'000)));
  for (int block = 0; block < 12; ++block) {
    venue.set_price(830 - block % 2);
    recorder.record_result(venue.exchange.withdraw(1 + 2 * block, to_usd(950)));
    recorder.record_result(venue.exchange.apply(101 + 2 * block, venue.make_order(1, 829)));
    recorder.record_block(venue, 300);
  }
  return recorder.compute_digest();
}

template <ProtocolVersion Version>
std::string record_exhausted_budgets() {
  FrozenVenue<Version> venue;
  Recorder recorder;
  const auto apply_action = [&](AccountIndex account, const TradingAction& action) {
    recorder.record_result(venue.exchange.apply(account, action));
  };
  for (const char* name : {"A", "B"}) venue.add_market(make_test_market(name), 10'000);
  const AccountIndex taker = venue.add_account(to_usd(1'000'000'000));
  for (int index = 0; index < 40; ++index) {
    const AccountIndex maker = venue.add_account(to_usd(10'000'000));
    for (int count = 0; count < 3'000; ++count, ++venue.last_id) venue.place(maker, -1, 10'001 + count % 50, count % 2);
    for (int count = 0; count < 257; ++count) {
      PlaceOrder stop = venue.make_stop(2, 10'001 + count, count % 2);
      stop.reduce_only = false;
      apply_action(maker, stop);
    }
    apply_action(maker, SetDeadManSwitch{{}, 15'000});
  }
  for (int block = 0; block < 8; ++block) {
    for (const MarketId market : {0, 1}) venue.set_price(10'300, market);
    for (int count = 0; count < (block == 0 ? 3 : 1); ++count)
      apply_action(taker, venue.make_fill_or_kill(60'001, 10'100));
    apply_action(taker, venue.make_fill_or_kill(50, 10'100));
    venue.place(taker, 200, 10'100, 1);
    apply_action(1 + block, CancelAll{});
    recorder.record_block(venue, 5'000);
  }
  return recorder.compute_digest();
}

TEST(FrozenRules, Cascade) {
  EXPECT_EQ(record_cascade<1>(), "b8ab61d3cc3ec1dee36827aa92315854");
  EXPECT_EQ(record_cascade<2>(), "7c98151640d255205506486e0ac66001");
  EXPECT_EQ(record_cascade<3>(), "751756390c883e169ce58048f9bb9177");
}

TEST(FrozenRules, Bankruptcies) {
  EXPECT_EQ(record_bankruptcies<1>(), "a799a38549beea933246cdd259b76854");
  EXPECT_EQ(record_bankruptcies<2>(), "dd3104d4d184763d50bbbde7c96da15f");
  EXPECT_EQ(record_bankruptcies<3>(), "9ef5ad7125f1a65a14d3e8600ac0c002");
}

TEST(FrozenRules, ExhaustedBudgets) {
  EXPECT_EQ(record_exhausted_budgets<1>(), "24095ea09f5f40526cd67358b0eb517e");
  EXPECT_EQ(record_exhausted_budgets<2>(), "c2417e3e63fd8f8d2c9718a29a8b0e1f");
  EXPECT_EQ(record_exhausted_budgets<3>(), "a70f523b34cd7d4b859035b244d56b54");
}

}  // namespace
}  // namespace tuvalo::exchange
