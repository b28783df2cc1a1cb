#include "protocol/bundle.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "crypto/bundle_testing.hpp"
#include "protocol/batch.hpp"

namespace tuvalo::protocol {
namespace {

constexpr Expiry expiry{Height(10), 11};

template <size_t Size>
FixedBytes<Size> make_filled_bytes() {
  FixedBytes<Size> bytes;
  bytes.fill(0xa5);
  return bytes;
}

Action make_action(const AccountOperation& operation, const StreamPosition& stream = {}) {
  return {expiry, AccountAction{{4}, operation, stream}};
}

std::vector<Action> decode_actions(const crypto::SignedBundle& bundle) {
  std::vector<BundledAction> bundled;
  std::vector<Action> actions;
  if (decode_bundle(bundle.get_view(), bundled))
    std::ranges::transform(bundled, std::back_inserter(actions), &BundledAction::action);
  return actions;
}

const Action registration{expiry, Register{{make_filled_bytes<32>(), make_filled_bytes<32>()}, {3}}};

TEST(BundleTest, KnownIssueS14TheSlotCountShowsTheSideOfSomeOrders) {
  size_t revealing_count = 0;
  for (int id_bit_count = 8; id_bit_count < 64; id_bit_count += 8) {
    PlaceOrder order{(uint64_t{1} << id_bit_count) - 1, 1, Side::buy, Price(34'650), Size(2'000)};
    order.expiry_time_ms = 1'800'000'600'001;
    order.take_profit_price = Price(36'750);
    order.stop_loss_price = Price(33'250);
    const size_t buy_slot_count = count_slots(make_action(order));
    order.side = Side::sell;
    revealing_count += count_slots(make_action(order)) != buy_slot_count ? 1 : 0;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(revealing_count, 0) << "S14: the slot count depends on the side", "S14: ");
}

TEST(BundleTest, EveryListOfActionsHasExactlyOneEncoding) {
  const std::vector<std::vector<Action>> lists{
      {registration},
      {make_action(PlaceOrder{})},
      {make_action(CancelOrder{}), make_action(CancelAll{}), make_action(RevokeKey{{7}})},
      {make_action(AuthorizeKey{make_filled_bytes<32>(), 8}, {9, 5, true, 2}),
       make_action(PlaceOrder{5, 6}, {9, 6, false, 3}),
       make_action(Withdraw{Money(-9), make_filled_bytes<32>()}, {9, 7, true, 4})}};
  for (const std::vector<Action>& actions : lists) {
    const crypto::SignedBundle bundle = encode_bundle(actions);
    EXPECT_EQ(decode_actions(bundle), actions);
    EXPECT_EQ(decode_bundle_header(bundle.header).expiry, expiry);
    const size_t header_size = bundle.header.size();
    for (size_t bit = 0; bit < 8 * (header_size + view_bytes(bundle.slots).size()); ++bit) {
      crypto::SignedBundle altered = bundle;
      const size_t offset = bit / 8;
      (offset < header_size ? altered.header[offset] : view_mutable_bytes(altered.slots)[offset - header_size]) ^=
          1 << (bit % 8);
      if (const std::vector<Action> decoded = decode_actions(altered); !decoded.empty()) {
        ASSERT_EQ(encode_bundle(decoded, decode_bundle_header(altered.header).is_atomic), altered) << bit;
      }
    }
  }
}

TEST(BundleTest, OrdersAndCancelsWithLargeValuesTakeOneSlot) {
  const Price price((int64_t{1} << 40) - 1);
  const Size size((int64_t{1} << 40) - 1);
  for (const TradingAction& action : std::initializer_list<TradingAction>{
           PlaceOrder{UINT64_MAX, 300, Side::sell, price, size, TimeInForce::post_only, true},
           PlaceOrder{UINT64_MAX,
                      300,
                      Side::sell,
                      {},
                      size,
                      TimeInForce::ioc,
                      true,
                      OrderType::market,
                      500,
                      TriggerType::stop,
                      Price(0xffffff)},
           CancelOrder{UINT64_MAX, 300}, ModifyOrder{UINT64_MAX, 300, price, size},
           AmendOrder{UINT64_MAX, 300, price, size}}) {
    EXPECT_EQ(count_slots(make_action(action)), 1) << action.index();
  }
  EXPECT_EQ(count_slots(registration), 3);
}

TEST(BundleTest, AnActionIsNamedByItsFirstSlot) {
  const std::vector actions{make_action(RevokeKey{make_filled_bytes<32>()}), make_action(CancelAll{})};
  std::vector<BundledAction> bundled;
  ASSERT_TRUE(decode_bundle(encode_bundle(actions).get_view(), bundled));
  EXPECT_EQ(bundled.at(1).slot_index, 2);
}

TEST(BundleTest, TheAwaitedCountSaturates) {
  const std::vector actions(3, make_action(CancelAll{}, {1, 70'000, false, UINT16_MAX - 1}));
  EXPECT_EQ(decode_actions(encode_bundle(actions)).at(2), make_action(CancelAll{}, {1, 70'002, false, UINT16_MAX}));
}

TEST(BundleTest, RejectsWhatNoClientEncodes) {
  crypto::SignedBundle truncated = encode_bundle(registration);
  truncated.slots.pop_back();
  crypto::SignedBundle oversized = encode_bundle(make_action(CancelAll{}));
  oversized.slots.resize(crypto::max_bundle_slot_count + 1, oversized.slots.front());
  for (const crypto::SignedBundle& bundle :
       {truncated, oversized, crypto::SignedBundle{},
        encode_bundle(std::vector{registration, make_action(CancelAll{})}),
        encode_bundle(std::vector{make_action(CancelAll{}), registration}),
        encode_bundle(make_action(CancelAll{}, {1, 2, false, 2})),
        encode_bundle(make_action(CancelAll{}, {0, 0, true})),
        encode_bundle(std::vector(2, make_action(CancelAll{}, {1, UINT64_MAX})))}) {
    EXPECT_THAT(decode_actions(bundle), testing::IsEmpty());
  }
}

BatchPtr make_batch(const std::vector<crypto::PlainBundlePtr>& bundles) {
  const BatchBody body{crypto::seal_bundles({}, 1, bundles)};
  return std::make_shared<Batch>(Batch{Hashed(BatchHeader{Epoch(1), 0, 1, {}, body.compute_digest()}), {}, body});
}

TEST(BundleTest, ABatchIsPublishedInOneSizeAndSentToValidatorsWithoutPadding) {
  const BatchPtr bundled = make_batch({crypto::make_test_bundle(0, 7), crypto::make_test_bundle(1)});
  const BatchPtr single = make_batch(std::vector(8, crypto::make_test_bundle()));
  EXPECT_EQ(encode(bundled).size(), encode(single).size());
  const Bytes sent = encode(UnpaddedBatch(bundled));
  EXPECT_EQ(sent.size() + 6 * (sizeof(crypto::BundleEntry) + 1), encode(UnpaddedBatch(single)).size());
  const auto received = decode<UnpaddedBatch>(sent).value();
  EXPECT_EQ(encode(BatchPtr(received)), encode(bundled));
  EXPECT_EQ(encode(received), sent);
  const UnpaddedBatch loaded = decode<BatchPtr>(encode(bundled)).value();
  EXPECT_EQ(encode(BatchPtr(decode<UnpaddedBatch>(encode(loaded)).value())), encode(bundled));
}

TEST(BundleTest, AnUnpaddedBatchDecodesOnlyToTheBodyThatItsHeaderNames) {
  const BatchPtr batch = make_batch({crypto::make_test_bundle(0, 3), crypto::make_test_bundle(1)});
  const Bytes sent = encode(UnpaddedBatch(batch));
  for (size_t offset = 1 + encode(batch->header, batch->signature).size(); offset < sent.size(); ++offset) {
    Bytes altered = sent;
    altered[offset] ^= 1;
    EXPECT_FALSE(decode<UnpaddedBatch>(altered)) << offset;
  }
}

}  // namespace
}  // namespace tuvalo::protocol
