#include <random>

#include "crypto/hash.hpp"
#include "exchange/assertions_testing.hpp"
#include "exchange/limits.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;

class Snapshot : public VenueTest {
 protected:
  // Fills every part of the encoding.
  Snapshot() {
    add_market(make_test_market(), 100);
    add_market(make_test_market("OTHERUSDC"), 100);
    const AccountIndex maker = add_account(to_usd(77'777));
    const AccountIndex isolated = add_account(to_usd(1'000));
    EXPECT_EQ(apply(isolated, SetMarginMode{1, MarginMode::isolated}), "ok");
    trade(isolated, maker, 5, 100, 1);
    trade(add_account(to_usd(100)), maker, 10, 100);
    trade(add_account(to_usd(180)), maker, 10, 100);
    for (const int64_t offset : {5, 5, 6}) {
      place(maker, offset, 70 - offset);
      place(maker, -offset, 100 + offset, 1);
    }
    PlaceOrder stop = make_order(-5, 90, 1);
    stop.trigger = TriggerType::stop;
    stop.trigger_price = Price(95);
    EXPECT_EQ(apply(isolated, stop), "ok");
    EXPECT_EQ(apply(maker, SetDeadManSwitch{1, 9'000}), "ok");
    EXPECT_EQ(apply(maker, CancelOrder{999}), "unknown_order");
    set_price(85);
    advance_block(5'000);
    defer_cancels();
  }

  // One account uses up the block's bulk cancels, so that the orders of another await removal.
  void defer_cancels() {
    const std::array accounts{add_account(to_usd(100'000)), add_account(to_usd(1'000))};
    for (int count = 0; count < bulk_cancels_per_block; ++count) place(accounts[0], 1, 10);
    for (int count = 0; count < guaranteed_cancels_per_action; ++count) place(accounts[1], 1, 10);
    EXPECT_EQ(apply(accounts[1], make_stop(-1, 70)), "ok");
    advance_block();
    for (const AccountIndex account : accounts) EXPECT_EQ(apply(account, CancelAll{}), "ok");
    EXPECT_THAT(select_events<OrderCancelledEvent>(exchange.get_events(), accounts[1]), testing::IsEmpty());
  }

  Bytes get_body() const {
    Bytes bytes = encode(exchange);
    bytes.resize(bytes.size() - sizeof(crypto::Hash));
    return bytes;
  }

  static Bytes append_checksum(Bytes body) {
    Encoder(body).write(crypto::compute_sha256(body));
    return body;
  }
};

TEST_F(Snapshot, TruncationIsRefused) {
  const Bytes bytes = encode(exchange);
  for (size_t size = 0; size < bytes.size(); ++size) EXPECT_FALSE(decode<Exchange>(ByteView(bytes).first(size)));
}

TEST_F(Snapshot, AlteredBalanceIsRefusedEvenWithAMatchingChecksum) {
  Bytes body = get_body();
  const auto balance = std::ranges::search(body, encode(exchange.get_balance(0)));
  ASSERT_FALSE(balance.empty());
  ++balance.front();
  EXPECT_THAT(decode<Exchange>(append_checksum(body)).error().message, testing::HasSubstr("money is not conserved"));
}

// Most useful under the sanitizers.
TEST_F(Snapshot, WhateverDecodesIsCanonicalAndRuns) {
  std::mt19937_64 random(1);
  int accepted_count = 0;
  for (int attempt = 0; attempt < 5'000; ++attempt) {
    Bytes body = get_body();
    // The first 18 bytes are the version, the height and the time, which the next block must not precede.
    body[18 + random() % (body.size() - 18)] ^= static_cast<uint8_t>(1 + random() % 255);
    const Bytes altered = append_checksum(body);
    Result<Exchange> decoded = decode<Exchange>(altered);
    if (!decoded) continue;
    ++accepted_count;
    ASSERT_EQ(encode(*decoded), altered);
    decoded->begin_block(height + 50, funding_interval_ms);
    for (const MarketId market : {0, 1}) ASSERT_TRUE(decoded->set_oracle_price(market, Price(60)));
    decoded->end_block();
    const Totals totals = decoded->compute_totals();
    ASSERT_TRUE(totals.equity + totals.insurance_fund + totals.fees - totals.bad_debt == totals.net_deposits);
  }
  EXPECT_GT(accepted_count, 0);
}

}  // namespace
}  // namespace tuvalo::exchange
