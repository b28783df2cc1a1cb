// GoogleTest support for the exchange's tests.
#pragma once

#include <gmock/gmock.h>

#include "exchange/exchange_testing.hpp"

namespace tuvalo {

template <class Tag, class T>
void PrintTo(const StrongInt<Tag, T>& number, std::ostream* stream) {
  *stream << number.value;
}

}  // namespace tuvalo

namespace tuvalo::exchange {

// The name of the refusal, or "ok".
inline std::string_view describe(const TradingResult& result) { return result ? "ok" : get_name(result.error()); }

// Checks after each test that money is conserved and that the state survives a round trip.
class VenueTest : public testing::Test, public TestVenue {
 protected:
  void TearDown() override {
    advance_block();
    const Totals totals = exchange.compute_totals();
    EXPECT_TRUE(totals.equity + totals.insurance_fund + totals.fees - totals.bad_debt == totals.net_deposits);
    const Result<Exchange> decoded = decode<Exchange>(encode(exchange));
    ASSERT_TRUE(decoded) << decoded.error().message;
    EXPECT_EQ(decoded->compute_state_hash(), exchange.compute_state_hash());
  }

  std::string_view apply(AccountIndex account, const protocol::TradingAction& action) {
    return describe(exchange.apply(account, action));
  }
  protocol::AccountView get_view(AccountIndex account) const { return exchange.get_account_view(account); }
  protocol::Money get_fund() const {
    return protocol::Money(static_cast<int64_t>(exchange.compute_totals().insurance_fund));
  }
  void add_to_fund(protocol::Money amount) { ASSERT_TRUE(exchange.deposit_to_insurance_fund(amount)); }

  // Ends the block and returns the reason of each order that it cancelled.
  std::vector<std::string_view> finish_block_with_cancels(AccountIndex account) {
    std::vector<std::string_view> reasons;
    for (const auto& event : finish_block<protocol::OrderCancelledEvent>(account))
      reasons.push_back(get_name(event.reason));
    return reasons;
  }

  // Ends the block and returns its events of one type.
  template <class Event>
  std::vector<Event> finish_block(std::optional<AccountIndex> account = {}) {
    advance_block();
    return select_events<Event>(block_events, account);
  }
};

// Runs a test in protocol version 4, which keeps its bugs so that its blocks replay, and in the latest version.
class VersionedVenueTest : public VenueTest, public testing::WithParamInterface<protocol::ProtocolVersion> {
 protected:
  VersionedVenueTest() { exchange.set_version(GetParam()); }

  template <class T>
  static T select_by_version(T version_4_value, T latest_value) {
    return GetParam() == 4 ? version_4_value : latest_value;
  }
};

inline const auto live_versions = testing::Values(protocol::ProtocolVersion{4}, protocol::latest_protocol_version);

}  // namespace tuvalo::exchange
