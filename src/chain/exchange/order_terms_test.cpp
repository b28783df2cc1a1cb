// Checks the promises of maker protection, and of pegged, expiring and attached orders, on seeded random steps. It
// reads only the engine's events, so a mistake that the reference model shares cannot hide a violation.
#include <gtest/gtest.h>

#include "exchange/exchange_testing.hpp"
#include "exchange/step_source_testing.hpp"
#include "protocol/heartbeat.hpp"

namespace tuvalo::exchange {
namespace {

using namespace random_steps;

struct FillCounts {
  int64_t pegged = 0;
  int64_t expiring = 0;
  int64_t covered = 0;
  int64_t protected_quotes = 0;
};

class TermsRun : public TestVenue {
 public:
  TermsRun(uint64_t seed, FillCounts& counts) : source_(seed), counts_(counts) {
    for (MarketId market = 0; market < market_count; ++market)
      add_market(source_.draw_market(market), source_.draw_mark(0));
    for (AccountIndex account = 0; account < account_count; ++account) add_account(source_.draw_money(20));
  }

  void run_step() {
    const int64_t kind = source_.draw(0, 99);
    const auto market = static_cast<MarketId>(source_.draw(0, market_count - 1));
    const AccountIndex account = source_.draw_account();
    if (kind < 15) return run_block_boundary();
    if (kind == 15) {
      const auto state = source_.pick({MarketState::trading, MarketState::trading, MarketState::trading,
                                       MarketState::paused, MarketState::delisted});
      std::ignore = exchange.set_market_state(market, state);
    } else if (kind < 19) {
      std::ignore = exchange.deposit(account, source_.draw_money(4));
    } else {
      const TradingAction action = source_.extend_action(source_.draw_action(exchange, account), exchange, time_ms);
      const auto* setting = std::get_if<SetMakerProtection>(&action);
      if (exchange.apply(account, action) && setting != nullptr) protections_[{account, setting->market}] = {*setting};
      const bool is_cancel = std::holds_alternative<CancelOrder>(action) || std::holds_alternative<CancelAll>(action);
      if (is_cancel) release_cancelled_attachments();
    }
    check_events();
  }

 private:
  using OrderKey = std::pair<AccountIndex, ClientOrderId>;
  struct Protection {
    SetMakerProtection setting;
    std::vector<std::pair<uint64_t, int64_t>> fills{};  // Times and sizes.
  };

  void run_block_boundary() {
    exchange.end_block();
    check_events();
    for (const auto& [key, entry_id] : unfilled_entry_ids_)
      EXPECT_TRUE(orders_.contains({key.first, entry_id})) << "order " << key.second << " outlived its entry";
    exchange.begin_block(++height, time_ms += source_.pick({0, 10, 50, 50, 50, 300, 900, 5'000}));
    for (MarketId market = 0; market < market_count; ++market) {
      const int64_t report = exchange.get_market_status(market).oracle_price.value;
      if (source_.draw_chance(70))
        std::ignore =
            exchange.set_oracle_price(market, Price(source_.draw_chance(30) ? source_.draw_mark(report) : report));
    }
    exchange.update_marks();
    check_events();
  }

  // The trader may separate an entry from its stop-loss.
  void release_cancelled_attachments() {
    for (const auto& [account, event] : exchange.get_events()) {
      const auto* cancelled = std::get_if<OrderCancelledEvent>(&event);
      if (cancelled != nullptr) released_ids_.emplace(account, cancelled->client_order_id);
    }
  }

  void check_events() {
    for (const auto& [account, event] : exchange.get_events()) {
      if (const auto* accepted = std::get_if<OrderAcceptedEvent>(&event)) add_order(account, accepted->order);
      if (const auto* protection = std::get_if<MakerProtectionEvent>(&event);
          protection != nullptr && protection->status == ProtectionStatus::removed)
        protections_.erase({account, protection->market});
      const std::optional<ClientOrderId> id = find_client_order_id(event);
      if (!id) continue;
      const OrderKey key{account, *id};
      ASSERT_TRUE(orders_.contains(key)) << "an event names order " << *id << ", which is not open";
      if (const auto* modified = std::get_if<OrderModifiedEvent>(&event)) orders_[key].price = modified->price;
      if (std::holds_alternative<OrderTriggeredEvent>(event)) {
        EXPECT_FALSE(unfilled_entry_ids_.contains(key));
        EXPECT_FALSE(has_expired(orders_[key]));
      }
      const auto* fill = std::get_if<FillEvent>(&event);
      if (fill != nullptr) check_fill(account, orders_[key], *fill);
      if (fill != nullptr ? fill->remaining_size != Size(0) : !std::holds_alternative<OrderCancelledEvent>(event))
        continue;
      orders_.erase(key);
      unfilled_entry_ids_.erase(key);
    }
    exchange.clear_events();
  }

  void add_order(AccountIndex account, const PlaceOrder& order) {
    if (order.is_attached) unfilled_entry_ids_[{account, order.client_order_id}] = last_entry_id_;
    if (order.has_attachments()) last_entry_id_ = order.client_order_id;
    EXPECT_TRUE(orders_.emplace(OrderKey{account, order.client_order_id}, order).second);
  }

  bool has_expired(const PlaceOrder& order) const {
    return order.expiry_time_ms != 0 && order.expiry_time_ms <= time_ms;
  }

  void check_fill(AccountIndex account, const PlaceOrder& order, const FillEvent& fill) {
    const int64_t sign = order.side == Side::buy ? 1 : -1;
    const bool is_maker = fill.type == FillType::maker;
    if (order.expiry_time_ms != 0 && (is_maker || order.trigger == TriggerType::none)) {
      ++counts_.expiring;
      EXPECT_FALSE(has_expired(order));
    }
    if (order.peg_offset) {
      ++counts_.pegged;
      const MarketStatus status = exchange.get_market_status(order.market);
      const int64_t price = status.oracle_price.value + *order.peg_offset;
      EXPECT_TRUE(!status.is_mark_stale && status.state != MarketState::paused);
      EXPECT_TRUE(is_maker ? fill.price.value == price : sign * fill.price.value <= sign * price);
      EXPECT_LE(sign * price, sign * order.price.value);
    }
    if (order.has_attachments() && sign * fill.position_size.value > 0) check_attachments(account, order);
    // A fired trigger order may have become reduce-only.
    if (is_maker && !order.reduce_only && order.trigger == TriggerType::none) check_protection(account, fill);
  }

  void check_attachments(AccountIndex account, const PlaceOrder& entry) {
    ++counts_.covered;
    std::erase_if(unfilled_entry_ids_, [&](const auto& each) {
      return each.first.first == account && each.second == entry.client_order_id;
    });
    const OrderKey stop_loss{account, get_attached_order_id(entry.client_order_id, TriggerType::stop)};
    EXPECT_TRUE(entry.stop_loss_price == Price(0) || orders_.contains(stop_loss) || released_ids_.contains(stop_loss))
        << "entry " << entry.client_order_id << " opened a position without its stop-loss";
  }

  void check_protection(AccountIndex account, const FillEvent& fill) {
    const auto found = protections_.find({account, fill.market});
    if (found == protections_.end()) return;
    ++counts_.protected_quotes;
    auto& [setting, fills] = found->second;
    fills.emplace_back(time_ms, fill.size.value);
    std::erase_if(fills,
                  [&, window_ms = setting.window_ms](const auto& each) { return time_ms - each.first >= window_ms; });
    int64_t size = 0;
    for (const auto& each : fills) size += each.second;
    EXPECT_TRUE(setting.max_size == Size(0) || size <= setting.max_size.value);
    EXPECT_TRUE(setting.max_fill_count == 0 || fills.size() <= setting.max_fill_count);
  }

  StepSource source_;
  FillCounts& counts_;
  std::map<OrderKey, PlaceOrder> orders_;                 // The open ones.
  std::map<OrderKey, ClientOrderId> unfilled_entry_ids_;  // By attached order, until its entry opens a position.
  std::set<OrderKey> released_ids_;
  std::map<std::pair<AccountIndex, MarketId>, Protection> protections_;
  ClientOrderId last_entry_id_ = 0;
};

TEST(OrderTerms, HoldOnRandomSteps) {
  FillCounts counts;
  for (uint64_t seed = 0; seed < get_property_seed_count(500); ++seed) {
    TermsRun run(seed, counts);
    for (int step = 0; step < 3'000; ++step) {
      run.run_step();
      ASSERT_FALSE(HasFailure()) << "seed " << seed << ", step " << step;
    }
  }
  for (const int64_t count : {counts.pegged, counts.expiring, counts.covered, counts.protected_quotes})
    EXPECT_GT(count, 500);
}

}  // namespace
}  // namespace tuvalo::exchange
