// A trace: a header and time-ordered events that describe a workload, independent of blocks and keys.
#pragma once

#include <vector>

#include "protocol/trading.hpp"

namespace tuvalo::trace {

inline constexpr uint32_t max_trader_count = 1 << 22;

struct TraceMarket {
  protocol::Price initial_price;
  int64_t tick_lot_value = 0;
  uint16_t initial_margin_bps = 0;
  uint16_t maintenance_margin_bps = 0;
  uint32_t price_band_bps = 1'000;
  uint32_t maker_fee_ppm = 0;
  uint32_t taker_fee_ppm = 0;
  bool operator==(const TraceMarket&) const = default;
};

struct TraceHeader {
  uint32_t trader_count = 0;
  protocol::Money initial_balance;
  std::vector<TraceMarket> markets;  // Indexed by MarketId.
  bool operator==(const TraceHeader&) const = default;
};

// Holds, and is kept fresh, until the market's next price.
struct OraclePrice {
  protocol::MarketId market = 0;
  protocol::Price price;
  bool operator==(const OraclePrice&) const = default;
};

struct Deposit {
  protocol::Money amount;
  bool operator==(const Deposit&) const = default;
};

struct Withdrawal {
  protocol::Money amount;
  bool operator==(const Withdrawal&) const = default;
};

struct Transfer {
  protocol::Money amount;
  uint32_t recipient = 0;  // Another trader.
  bool operator==(const Transfer&) const = default;
};

struct TraceEvent {
  uint64_t time_us = 0;
  uint32_t trader = 0;  // Zero for an OraclePrice.
  // An action is a PlaceOrder, a CancelOrder, a ModifyOrder, a CancelAll or a SetDeadManSwitch.
  std::variant<protocol::TradingAction, OraclePrice, Deposit, Withdrawal, Transfer> payload;
  bool operator==(const TraceEvent&) const = default;
};

// A stream of events in time order: a file or a generator.
class TraceSource {
 public:
  virtual ~TraceSource() = default;
  virtual const TraceHeader& get_header() const = 0;
  // Stores the next event in `event`, or returns false at the end.
  [[nodiscard]] virtual Result<bool> read_event(TraceEvent& event) = 0;
};

// The parameters under which a trace runs, offline or on a chain: one tier and no minimum notional.
// Markets are named BTCUSDC, ETHUSDC, SOLUSDC and so on.
protocol::MarketParameters make_market_parameters(const TraceHeader& header, protocol::MarketId market);

}  // namespace tuvalo::trace
