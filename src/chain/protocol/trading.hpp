// The vocabulary of trading: numbers, market parameters, what a trader sends and what one account is told.
// No event names a counterparty or a shared trade id, and every change of an account's balance is exactly one event,
// so get_cash_change() over an account's events sums to its balance. docs/trading-rules.md has the rules.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "protocol/version.hpp"
#include "util/codec.hpp"
#include "util/strong_int.hpp"

namespace tuvalo::protocol {

using Price = StrongInt<struct PriceTag, int64_t>;  // Ticks.
using Size = StrongInt<struct SizeTag, int64_t>;    // Lots. Negative only for a short position.
using Money = StrongInt<struct MoneyTag, int64_t>;  // Micro-USD.
using MarketId = uint16_t;                          // Dense, in order of listing.
using ClientOrderId = uint64_t;                     // Chosen by the trader, unique per account.

inline constexpr int64_t micro_usd_per_usd = 1'000'000;

// The value `mantissa` x 10^-`scale`.
struct Decimal {
  int64_t mantissa = 1;
  uint8_t scale = 0;
  TUVALO_FIELDS(mantissa, scale)
  bool operator==(const Decimal&) const = default;
};

// Applies from `notional_floor` to the next tier's floor. The tier's highest leverage is 10,000 / `initial_margin_bps`.
struct MarginTier {
  Money notional_floor;
  uint16_t initial_margin_bps = 500;
  uint16_t maintenance_margin_bps = 250;
  TUVALO_FIELDS(notional_floor, initial_margin_bps, maintenance_margin_bps)
  bool operator==(const MarginTier&) const = default;
};

// An account's rolling volume covers the current UTC day and the days before it, this many in all.
inline constexpr uint64_t rolling_volume_day_count = 14;

// The fee rates of accounts whose rolling volume is at least `min_volume`.
struct FeeTier {
  Money min_volume;
  int32_t maker_fee_ppm = 0;  // Negative for a rebate.
  uint32_t taker_fee_ppm = 0;
  TUVALO_FIELDS(min_volume, maker_fee_ppm, taker_fee_ppm)
  bool operator==(const FeeTier&) const = default;
};

struct MarketParameters {
  std::string name;              // Such as BTCUSDC.
  Decimal tick{1, 1};            // USD per tick.
  Decimal lot{1, 3};             // Base units per lot.
  int64_t tick_lot_value = 100;  // tick x lot in micro-USD; notional = price x size x tick_lot_value.
  std::vector<MarginTier> tiers{MarginTier{}};
  Money min_notional{10 * micro_usd_per_usd};
  uint32_t maker_fee_ppm = 150;
  uint32_t taker_fee_ppm = 450;
  uint32_t price_band_bps = 1'000;
  uint32_t oracle_max_age_ms = 10'000;
  Money impact_notional{10'000 * micro_usd_per_usd};
  uint32_t max_funding_rate_ppm = 40'000;  // Per hour. Zero turns funding off.
  Money liquidation_slice_notional{100'000 * micro_usd_per_usd};
  Money insurance_budget{1'000'000 * micro_usd_per_usd};  // The most that this market may draw from the fund, net.
  Money max_open_interest{};         // The most that a fill may raise the notional of all longs to. Zero for no cap.
  std::vector<FeeTier> fee_tiers{};  // Ascending. Only the trades of a market that has some count as rolling volume.
  TUVALO_FIELDS(name, tick, lot, tick_lot_value, tiers, min_notional, maker_fee_ppm, taker_fee_ppm, price_band_bps,
                oracle_max_age_ms, impact_notional, max_funding_rate_ppm, liquidation_slice_notional, insurance_budget)
  bool operator==(const MarketParameters&) const = default;

  // A `max_open_interest` other than zero and non-empty `fee_tiers` precede the fields above, each after four bytes
  // that are no length of `name`. So a market with neither has the same encoding in every protocol version.
  void encode_to(Encoder& encoder) const;
  void decode_from(Decoder& decoder);

  bool needs_version_4() const { return max_open_interest != Money(0) || !fee_tiers.empty(); }
  size_t count_reached_fee_tiers(Money rolling_volume) const {
    return std::ranges::upper_bound(fee_tiers, rolling_volume, {}, &FeeTier::min_volume) - fee_tiers.begin();
  }
  // The highest tier that `rolling_volume` reaches, or else the market's own rates.
  FeeTier get_fee_rates(Money rolling_volume) const {
    const size_t count = count_reached_fee_tiers(rolling_volume);
    return count > 0 ? fee_tiers[count - 1] : FeeTier{Money(0), static_cast<int32_t>(maker_fee_ppm), taker_fee_ppm};
  }
};

// Defines an enum together with the get_last_value() that the codec needs and a get_name() that returns the
// enumerator's identifier.
#define TUVALO_NAMED_ENUM(Name, ...)                                                                 \
  enum class Name : uint8_t { __VA_ARGS__ };                                                         \
  constexpr Name get_last_value(Name) {                                                              \
    return static_cast<Name>(::tuvalo::protocol::enum_detail::count_commas(#__VA_ARGS__));           \
  }                                                                                                  \
  constexpr std::string_view get_name(Name value) {                                                  \
    return ::tuvalo::protocol::enum_detail::get_list_item(#__VA_ARGS__, static_cast<size_t>(value)); \
  }

namespace enum_detail {

constexpr size_t count_commas(std::string_view list) { return static_cast<size_t>(std::ranges::count(list, ',')); }

constexpr std::string_view get_list_item(std::string_view list, size_t index) {
  for (; index > 0; --index) list.remove_prefix(list.find(',') + 2);
  return list.substr(0, list.find(','));
}

}  // namespace enum_detail

TUVALO_NAMED_ENUM(Side, buy, sell)
TUVALO_NAMED_ENUM(TimeInForce, gtc, ioc, fok, post_only)
TUVALO_NAMED_ENUM(OrderType, limit, market)
// A stop fires when the mark moves to its trigger price in the order's direction (up for a buy), a take-profit when
// the mark moves there in the other direction. A trailing stop starts where a take-profit would fire, and fires when
// the mark has retreated by `trailing_bps` from its best value since.
TUVALO_NAMED_ENUM(TriggerType, none, stop, take_profit, trailing_stop)
TUVALO_NAMED_ENUM(MarginMode, cross, isolated)
TUVALO_NAMED_ENUM(FillType, maker, taker, liquidation, auto_deleverage, settlement)
// Set by the validators. A paused market takes only cancels and size reductions, and a delisted one only orders that
// close a position. A settled market has a final price, at which the exchange closes every position.
TUVALO_NAMED_ENUM(MarketState, trading, paused, delisted, settled)

// Why the exchange refused an action. A refused action changes no balance, position or order.
TUVALO_NAMED_ENUM(TradingRefusal, unknown_account, unknown_market, unknown_order, duplicate_client_order_id,
                  cancelled_before_arrival, invalid_price, invalid_size, invalid_amount, invalid_order_type,
                  invalid_leverage, invalid_timeout, overflow, below_min_notional, outside_price_band, stale_oracle,
                  insufficient_margin, reduce_only_would_increase, post_only_would_cross, fill_or_kill_unfilled,
                  would_trigger_immediately, too_many_orders, position_or_orders_open, no_isolated_position,
                  withdrawals_gated, market_paused, market_delisted, market_settled, insufficient_collateral,
                  dead_man_switch_fired, work_limit, client_order_id_too_old, liquidation_pending, transfer_on_hold,
                  unknown_recipient, maker_protection_tripped, peg_limit, invalid_expiry, invalid_trailing_bps)

// Why an accepted order ended before it was filled.
TUVALO_NAMED_ENUM(CancelReason, requested, cancel_all, dead_man_switch, immediate_or_cancel, self_trade, reduce_only,
                  insufficient_margin, liquidation, match_limit, trigger_refused, total_size_filled, market_settled,
                  insufficient_collateral, stale_oracle, open_interest_cap, maker_protection, peg_limit, peg_crossed,
                  good_till_date, linked_order)

constexpr Side get_opposite(Side side) { return side == Side::buy ? Side::sell : Side::buy; }

// Actions.

struct PlaceOrder {
  ClientOrderId client_order_id = 0;
  MarketId market = 0;
  Side side = Side::buy;
  Price price;  // The limit. Zero for a market order.
  Size size;    // Zero in a reduce-only stop or take-profit order: the whole position when the order fires.
  TimeInForce time_in_force = TimeInForce::gtc;  // A market order is `fok` if this says so, and otherwise `ioc`.
  bool reduce_only = false;
  OrderType type = OrderType::limit;
  uint16_t max_slippage_bps = 500;  // For a market order: the limit's distance from the mark, within the price band.
  TriggerType trigger = TriggerType::none;
  Price trigger_price{};  // Zero in a trailing stop that starts at once.

  // The extension, from protocol version 4 on.
  // If present, the order's price is the oracle's last report plus this many ticks, and `price` is the worst it
  // accepts.
  std::optional<int32_t> peg_offset{};
  uint64_t expiry_time_ms = 0;  // The block time at which a resting or trigger order is cancelled. Zero for never.
  // Each attaches an order that closes what this one opens, with the id get_attached_order_id(). Zero for none.
  Price take_profit_price{};
  Price stop_loss_price{};
  uint16_t trailing_bps = 0;
  bool is_attached = false;  // Only the exchange sets it, on the orders that it attaches to an entry.
  TUVALO_FIELDS(client_order_id, market, side, price, size, time_in_force, reduce_only, type, max_slippage_bps, trigger,
                trigger_price, peg_offset, expiry_time_ms, take_profit_price, stop_loss_price, trailing_bps,
                is_attached)
  bool operator==(const PlaceOrder&) const = default;

  constexpr bool has_attachments() const { return take_profit_price.value != 0 || stop_loss_price.value != 0; }
  constexpr bool has_extension() const {
    return peg_offset || expiry_time_ms != 0 || has_attachments() || trailing_bps != 0 || is_attached;
  }

  // An extension precedes `trigger`, after a byte that is no TriggerType. So an order without one has the same encoding
  // in every protocol version.
  static constexpr uint8_t extension_marker = 0xff;
  void write_fields(const auto& write) const {
    write(client_order_id, market, side, price, size, time_in_force, reduce_only, type, max_slippage_bps);
    if (has_extension())
      write(extension_marker, peg_offset, expiry_time_ms, take_profit_price, stop_loss_price, trailing_bps,
            is_attached);
    write(trigger, trigger_price);
  }
  void read_fields(Decoder& decoder, const auto& read) {
    *this = {};
    read(client_order_id, market, side, price, size, time_in_force, reduce_only, type, max_slippage_bps);
    if (!decoder.get_remaining().empty() && decoder.get_remaining().front() == extension_marker) {
      decoder.read<uint8_t>();
      read(peg_offset, expiry_time_ms, take_profit_price, stop_loss_price, trailing_bps, is_attached);
      if (!has_extension()) decoder.fail("an order's extension is empty");
    }
    read(trigger, trigger_price);
  }
};

// An entry with attachments needs an id below this one.
inline constexpr ClientOrderId first_attached_order_id = ClientOrderId{1} << 63;

// `trigger` is `take_profit` or `stop`.
constexpr ClientOrderId get_attached_order_id(ClientOrderId entry_id, TriggerType trigger) {
  return first_attached_order_id | entry_id << 1 | (trigger == TriggerType::stop ? 1 : 0);
}

constexpr bool closes_whole_position(const PlaceOrder& order) {
  return order.size.value == 0 && order.reduce_only && order.trigger != TriggerType::none;
}

// Whether placing the order can do nothing but add it to a book.
constexpr bool is_passive(const PlaceOrder& order) {
  return order.time_in_force == TimeInForce::post_only && order.trigger == TriggerType::none &&
         !order.has_attachments();
}

struct CancelOrder {
  ClientOrderId client_order_id = 0;
  MarketId market = 0;
  TUVALO_FIELDS(client_order_id, market)
  bool operator==(const CancelOrder&) const = default;
};

// Sets the price and the remaining size of a resting order, whatever has filled. AmendOrder bounds the total instead.
struct ModifyOrder {
  ClientOrderId client_order_id = 0;
  MarketId market = 0;
  Price price;
  Size size;
  TUVALO_FIELDS(client_order_id, market, price, size)
  bool operator==(const ModifyOrder&) const = default;
};

// Changes a resting order so that it never fills more than its total size, even if a fill precedes the change.
struct AmendOrder {
  ClientOrderId client_order_id = 0;
  MarketId market = 0;
  std::optional<Price> price{};  // Empty keeps the price.
  // Filled plus remaining size. Empty keeps it. A value at or below the filled size cancels the order.
  std::optional<Size> total_size{};
  TUVALO_FIELDS(client_order_id, market, price, total_size)
  bool operator==(const AmendOrder&) const = default;
};

TUVALO_NAMED_ENUM(CancelScope, all, resting, triggers)

struct CancelAll {
  std::optional<MarketId> market;  // Empty for every market.
  CancelScope scope = CancelScope::all;
  TUVALO_FIELDS(market, scope)
  bool operator==(const CancelAll&) const = default;
};

// A protective order is a reduce-only stop or take-profit order against an open position.
TUVALO_NAMED_ENUM(DeadManScope, except_protective, all)

// Cancels the account's orders after `timeout_ms` of block time unless it is set again. Zero disarms it.
struct SetDeadManSwitch {
  std::optional<MarketId> market;  // Empty for every market.
  uint32_t timeout_ms = 0;
  DeadManScope scope = DeadManScope::except_protective;
  bool operator==(const SetDeadManSwitch&) const = default;

  // The scope `all` is the byte 2 before `market`, and the default scope has no byte, as in every protocol version.
  void encode_to(Encoder& encoder) const;
  void decode_from(Decoder& decoder);
};

struct SetLeverage {
  MarketId market = 0;
  uint16_t leverage = 1;
  TUVALO_FIELDS(market, leverage)
  bool operator==(const SetLeverage&) const = default;
};

struct SetMarginMode {
  MarketId market = 0;
  MarginMode mode = MarginMode::cross;
  TUVALO_FIELDS(market, mode)
  bool operator==(const SetMarginMode&) const = default;
};

struct TransferIsolatedMargin {
  MarketId market = 0;
  Money amount;  // Positive adds margin to the position, negative returns margin to the cross balance.
  TUVALO_FIELDS(market, amount)
  bool operator==(const TransferIsolatedMargin&) const = default;
};

// Limits what takers can fill of the account's quotes, which are its resting orders in `market` that are not
// reduce-only. The window slides. When the fills in it reach a limit, the quotes are cancelled, and new ones are
// refused until this action is sent again.
struct SetMakerProtection {
  MarketId market = 0;
  uint32_t window_ms = 0;       // Zero, with no limit, removes the protection.
  Size max_size{};              // Zero for no limit.
  uint16_t max_fill_count = 0;  // Zero for no limit.
  TUVALO_FIELDS(market, window_ms, max_size, max_fill_count)
  bool operator==(const SetMakerProtection&) const = default;

  bool has_limit() const { return max_size.value != 0 || max_fill_count != 0; }
};

using TradingAction = std::variant<PlaceOrder, CancelOrder, ModifyOrder, CancelAll, SetDeadManSwitch, SetLeverage,
                                   SetMarginMode, TransferIsolatedMargin, AmendOrder, SetMakerProtection>;

// In a block of an earlier version than this, `action` is malformed.
constexpr ProtocolVersion get_first_version(const TradingAction& action) {
  if (const auto* setting = std::get_if<SetDeadManSwitch>(&action); setting && setting->scope == DeadManScope::all)
    return 4;
  if (const auto* order = std::get_if<PlaceOrder>(&action);
      order && (order->has_extension() || order->trigger == TriggerType::trailing_stop))
    return 4;
  if (std::holds_alternative<SetMakerProtection>(action)) return 4;
  return std::holds_alternative<AmendOrder>(action) ? 2 : first_protocol_version;
}

// Events. A field named `amount` is the signed change of the account's balance.

struct OrderAcceptedEvent {
  PlaceOrder order;
  TUVALO_FIELDS(order)
  bool operator==(const OrderAcceptedEvent&) const = default;
};

struct OrderModifiedEvent {
  ClientOrderId client_order_id = 0;
  MarketId market = 0;
  Price price;
  Size remaining_size;
  TUVALO_FIELDS(client_order_id, market, price, remaining_size)
  bool operator==(const OrderModifiedEvent&) const = default;
};

struct OrderCancelledEvent {
  ClientOrderId client_order_id = 0;
  MarketId market = 0;
  CancelReason reason = CancelReason::requested;
  Size remaining_size;
  std::optional<TradingRefusal> refusal{};  // Present when `reason` is `trigger_refused` or `peg_crossed`.
  TUVALO_FIELDS(client_order_id, market, reason, remaining_size, refusal)
  bool operator==(const OrderCancelledEvent&) const = default;
};

// A stop or take-profit order fired. It continues as a plain order with the same id.
struct OrderTriggeredEvent {
  ClientOrderId client_order_id = 0;
  MarketId market = 0;
  TUVALO_FIELDS(client_order_id, market)
  bool operator==(const OrderTriggeredEvent&) const = default;
};

// One side of a trade, including those of liquidation and auto-deleveraging.
struct FillEvent {
  std::optional<ClientOrderId> client_order_id;  // Empty when the exchange itself closed the position.
  MarketId market = 0;
  Side side = Side::buy;
  FillType type = FillType::taker;
  Price price;
  Size size;
  Size remaining_size;  // Of the order.
  Money realized_pnl;
  Money fee;             // The trading or liquidation fee. Negative for a maker's rebate or a payment of the fund.
  Money amount;          // realized_pnl - fee.
  Size position_size;    // After the fill.
  Money entry_notional;  // After the fill: what the position cost, never negative.
  TUVALO_FIELDS(client_order_id, market, side, type, price, size, remaining_size, realized_pnl, fee, amount,
                position_size, entry_notional)
  bool operator==(const FillEvent&) const = default;
};

// Equity fell below maintenance margin and liquidation began. Cancels and fills follow.
struct LiquidationEvent {
  std::optional<MarketId> isolated_market;  // Empty for the cross positions.
  Money equity;
  Money maintenance_margin;
  TUVALO_FIELDS(isolated_market, equity, maintenance_margin)
  bool operator==(const LiquidationEvent&) const = default;
};

struct FundingEvent {
  MarketId market = 0;
  Money amount;
  TUVALO_FIELDS(market, amount)
  bool operator==(const FundingEvent&) const = default;
};

struct DepositEvent {
  Money amount;
  TUVALO_FIELDS(amount)
  bool operator==(const DepositEvent&) const = default;
};

struct WithdrawalEvent {
  Money amount;  // Negative.
  TUVALO_FIELDS(amount)
  bool operator==(const WithdrawalEvent&) const = default;
};

// A negative balance left by a liquidation was raised to zero.
struct WriteOffEvent {
  Money amount;
  TUVALO_FIELDS(amount)
  bool operator==(const WriteOffEvent&) const = default;
};

// The result of SetLeverage, SetMarginMode or TransferIsolatedMargin.
struct MarginSettingsEvent {
  MarketId market = 0;
  uint16_t leverage = 0;
  MarginMode mode = MarginMode::cross;
  Money isolated_margin;
  TUVALO_FIELDS(market, leverage, mode, isolated_margin)
  bool operator==(const MarginSettingsEvent&) const = default;
};

// One side of a transfer between two accounts. It does not name the other.
struct TransferEvent {
  Money amount;  // Negative for the sender. For the recipient it is net of `fee`.
  Money fee{};   // The activation fee, which the recipient pays out of the first money that it ever gets.
  TUVALO_FIELDS(amount, fee)
  bool operator==(const TransferEvent&) const = default;
};

TUVALO_NAMED_ENUM(ProtectionStatus, active, tripped, removed)

// The result of SetMakerProtection, or the fills of a window have reached its limit. Cancels follow in that case.
struct MakerProtectionEvent {
  MarketId market = 0;
  ProtectionStatus status = ProtectionStatus::active;
  Size filled_size{};  // With `fill_count`, of the window that tripped.
  uint16_t fill_count = 0;
  TUVALO_FIELDS(market, status, filled_size, fill_count)
  bool operator==(const MakerProtectionEvent&) const = default;
};

using TradingEvent = std::variant<OrderAcceptedEvent, OrderModifiedEvent, OrderCancelledEvent, OrderTriggeredEvent,
                                  FillEvent, LiquidationEvent, FundingEvent, DepositEvent, WithdrawalEvent,
                                  WriteOffEvent, MarginSettingsEvent, TransferEvent, MakerProtectionEvent>;

// Returns the change of balance for an event that settles (every fill does, even for zero), and nothing for the others.
inline std::optional<Money> get_cash_change(const TradingEvent& event) {
  return std::visit(
      [](const auto& alternative) -> std::optional<Money> {
        if constexpr (requires { alternative.amount; }) return alternative.amount;
        return std::nullopt;
      },
      event);
}

// Views, for authenticated reads. Money saturates at the limits of 64 bits.

struct PositionView {
  MarketId market = 0;
  Size size;
  Money entry_notional;
  Price mark_price;
  Money unrealized_pnl;
  Money unsettled_funding;        // Positive when the account owes it.
  Money initial_margin;           // Open orders included.
  Money position_initial_margin;  // Without open orders.
  Money maintenance_margin;
  Price liquidation_price;  // The first mark that liquidates its group while other marks stay. Zero if there is none.
  uint16_t leverage = 0;
  MarginMode mode = MarginMode::cross;
  Money isolated_margin;
  TUVALO_FIELDS(market, size, entry_notional, mark_price, unrealized_pnl, unsettled_funding, initial_margin,
                position_initial_margin, maintenance_margin, liquidation_price, leverage, mode, isolated_margin)
  bool operator==(const PositionView&) const = default;
};

struct OpenOrderView {
  PlaceOrder order;  // `order.size` is the remaining size. `order.trigger` is `none` once the order has fired.
  Size filled_size;
  TUVALO_FIELDS(order, filled_size)
  bool operator==(const OpenOrderView&) const = default;
};

// A key of either role can read the account. Neither can move its money or change its keys.
TUVALO_NAMED_ENUM(KeyRole, trade, read_only)

struct AuthorizedKey {
  FixedBytes<32> key{};
  uint64_t expiry_time_ms = 0;
  KeyRole role = KeyRole::trade;
  TUVALO_FIELDS(key, expiry_time_ms, role)
  bool operator==(const AuthorizedKey&) const = default;
};

struct AccountView {
  Money balance;  // Cross cash plus isolated margin: the sum of every event's `amount`.
  Money equity;   // Balance plus unrealized profit minus unsettled funding, over all positions.
  Money cross_equity;
  Money initial_margin;      // Required of cross equity.
  Money maintenance_margin;  // Required of cross equity.
  Money withdrawable;
  Money available;  // What a new order may use for its initial margin, its fee and its instant loss.
  std::vector<PositionView> positions;     // By market: each with a position, a resting order or a changed setting.
  std::vector<OpenOrderView> open_orders;  // By client order id.
  Money rolling_volume{};                  // It selects the fee tiers of the next block.
  std::vector<AuthorizedKey> keys{};       // Those that have not expired, in the order of their last authorization.
  TUVALO_FIELDS(balance, equity, cross_equity, initial_margin, maintenance_margin, withdrawable, available, positions,
                open_orders, rolling_volume, keys)
  bool operator==(const AccountView&) const = default;
};

// What anyone may know about a market besides its parameters.
struct MarketStatus {
  Price oracle_price;  // Zero before the first report.
  uint64_t oracle_time_ms = 0;
  int64_t funding_rate_ppb = 0;  // The last settled hourly rate, in parts per billion. Longs pay a positive rate.
  uint64_t funding_time_ms = 0;  // When that rate was settled.
  MarketState state = MarketState::trading;
  bool is_mark_stale = false;  // The feed is late, so the market takes only orders that close a position.
  TUVALO_FIELDS(oracle_price, oracle_time_ms, funding_rate_ppb, funding_time_ms, state, is_mark_stale)
  bool operator==(const MarketStatus&) const = default;
};

struct MarketView {
  MarketParameters parameters;
  MarketStatus status;
  TUVALO_FIELDS(parameters, status)
};

inline constexpr uint64_t funding_interval_ms = 3'600'000;

}  // namespace tuvalo::protocol
