#include "exchange/snapshot.hpp"

#include "exchange/funding.hpp"
#include "exchange/open_orders.hpp"
#include "exchange/order_entry.hpp"
#include "exchange/views.hpp"

namespace tuvalo::exchange {
namespace {

constexpr uint16_t format_version = 1;
// No reachable amount comes near these, and no computation on amounts within them overflows.
constexpr Wide max_stored_money = Wide{1} << 90;
constexpr Wide max_funding_index = Wide{1} << 100;
constexpr Wide max_exact_funding = Wide{1} << 120;

bool is_within(Wide value, Wide low, Wide high) { return value >= low && value <= high; }
bool is_within(Wide value, Wide magnitude) { return is_within(value, -magnitude, magnitude); }

void encode_account(Encoder& encoder, const Account& account) {
  encoder.write(account.cash, account.liquidation_priority, account.is_liquidating, account.used_ids);
  encoder.write(static_cast<uint16_t>(
      std::count_if(account.positions.begin(), account.positions.end(), std::mem_fn(&Position::has_encoded_state))));
  for (const Position& position : account.positions) {
    if (position.has_encoded_state()) encoder.write(position);
  }
}

// Each function stops at the decoder's first failure, because later parts index into earlier ones.
class StateDecoder {
 public:
  StateDecoder(Decoder& decoder, State& state) : decoder_(decoder), state_(state) {}

  void decode() {
    check(decoder_.read<uint16_t>() == format_version, "the exchange state has an unknown format version");
    decoder_.read(state_.height, state_.time_ms, state_.funding_sample_time_ms, state_.trigger_sequence,
                  state_.discovery_wait_blocks, state_.treasury);
    check(state_.funding_sample_time_ms <= state_.time_ms && is_treasury_valid(),
          "the treasury or a time is out of range");
    repeat([&] { decode_market(); });
    repeat([&] { decode_account(); });
    for (const Market& market : state_.markets) {
      for (const Side side : both_sides) decode_book_side(market, side);
    }
    decode_triggers();
    decode_dead_man_switches();
    repeat([&] { decode_blocked_id(); });
    repeat([&] { decode_queued_review(); });
    if (decoder_.is_valid()) check_totals();
  }

 private:
  bool check(bool condition, const char* cause) {
    if (!condition) decoder_.fail(cause);
    return decoder_.is_valid();
  }

  void repeat(auto&& decode_element) {
    for (auto count = decoder_.read<uint32_t>(); count > 0 && decoder_.is_valid(); --count) decode_element();
  }

  bool has_account(AccountIndex account) const { return account < state_.accounts.get_count(); }
  bool has_market(MarketId market) const { return market < state_.markets.size(); }

  bool is_treasury_valid() const {
    const Treasury& treasury = state_.treasury;
    return is_within(treasury.net_deposits, max_stored_money) &&
           is_within(treasury.insurance_fund, 0, max_stored_money) && is_within(treasury.fees, 0, max_stored_money) &&
           is_within(treasury.bad_debt, 0, max_stored_money) && is_within(treasury.funding_remainder, 0, ppb_scale - 1);
  }

  void decode_market() {
    auto market = decoder_.read<Market>();
    const bool is_valid =
        state_.markets.size() < max_market_count && validate_market_parameters(market.parameters) &&
        is_within(market.get_mark(), 0, max_lot_value / market.parameters.tick_lot_value) &&
        market.status.oracle_time_ms <= state_.time_ms && is_within(market.funding_index, max_funding_index) &&
        is_within(market.funding_drift, 0, max_money) && is_within(market.premium_sum_ppb, max_stored_money) &&
        is_within(market.premium_sample_count, 0, funding_samples_per_interval) &&
        is_within(market.insurance_drawn, 0, market.parameters.insurance_budget.value);
    if (check(is_valid, "a market is invalid")) state_.add_market(std::move(market));
    net_sizes_.push_back(0);
  }

  void decode_account() {
    const AccountIndex index = state_.accounts.add({});
    Account& account = state_.accounts[index];
    decoder_.read(account.cash, account.liquidation_priority, account.is_liquidating, account.used_ids);
    check(is_within(account.cash, max_stored_money), "an account's cash is out of range");
    if (account.liquidation_priority != no_level) state_.liquidation_queue.emplace(account.liquidation_priority, index);
    int previous_market = -1;
    for (auto count = decoder_.read<uint16_t>(); count > 0; --count) {
      const auto position = decoder_.read<Position>();
      if (!check(position.market > previous_market && is_position_valid(position), "a position is invalid")) return;
      previous_market = position.market;
      account.positions.find_or_add(position.market) = position;
      if (position.size == 0) continue;
      Market& market = state_.markets[position.market];
      net_sizes_[position.market] += position.size;
      market.open_interest += position.get_closable_lots(Side::sell);
      market.holders[position.get_side()].insert(index);
      if (position.review_level != no_level)
        market.review_index[position.get_side()].emplace(position.review_level, index);
    }
  }

  bool is_position_valid(const Position& position) const {
    if (!has_market(position.market) || !position.has_encoded_state() || !is_within(position.size, max_size))
      return false;
    if (position.size == 0) {
      return position.cost == 0 && position.funding_index == 0 && position.isolated_margin == 0 &&
             position.review_level == no_level && !position.is_liquidating;
    }
    const Market& market = state_.markets[position.market];
    return is_within(multiply(position.cost, get_sign(position.get_side())), position.get_lots(), max_notional) &&
           is_within(multiply(position.get_lots(), market.lot_value), 1, max_open_notional) &&
           is_within(position.funding_index, max_funding_index) &&
           is_within(market.funding_index - position.funding_index, max_exact_funding / position.get_lots()) &&
           is_within(position.isolated_margin, position.is_isolated() ? max_stored_money : 0);
  }

  bool is_order_valid(const Market& market, const Order& order) const {
    return has_account(order.account) && check_order_fields(market, describe_order(order)) && order.filled_size >= 0 &&
           market.get_notional(order.price, order.size) <= max_notional && market.get_mark() > 0 &&
           state_.books.get_order_count() < max_resting_orders &&
           state_.books.find_order({order.account, order.client_order_id}) == no_index &&
           !state_.books.is_crossing(market.id, order.side, order.price);
  }

  void decode_book_side(const Market& market, Side side) {
    int64_t previous_rank = INT64_MAX;
    while (decoder_.read<bool>()) {
      auto order = decoder_.read<Order>();
      order.market = market.id;
      order.side = side;
      if (!check(is_order_valid(market, order) && get_sign(side) * order.price <= previous_rank, "an order is invalid"))
        return;
      previous_rank = get_sign(side) * order.price;
      Account& account = state_.accounts[order.account];
      Position& position = account.positions.find_or_add(market.id);
      const bool fits_position = order.reduce_only ? position.get_closable_lots(side) > 0
                                                   : position.open_size[side] + order.size <= 2 * max_size;
      if (check(fits_position, "an order does not fit its position"))
        add_resting_order(state_, account, position, order);
    }
  }

  void decode_triggers() {
    for (const auto& [key, trigger] : decoder_.read<decltype(State::triggers)>()) {
      const protocol::PlaceOrder& order = trigger.order;
      const bool is_valid =
          has_account(key.account) && has_market(order.market) && key.client_order_id == order.client_order_id &&
          order.trigger != protocol::TriggerType::none && check_order_fields(state_.markets[order.market], order) &&
          trigger.sequence < state_.trigger_sequence && state_.books.find_order(key) == no_index &&
          trigger_sequences_.insert(trigger.sequence).second;
      if (!check(is_valid, "a trigger order is invalid")) return;
      add_trigger_order(state_, key.account, trigger);
    }
  }

  void decode_dead_man_switches() {
    decoder_.read(state_.dead_man_deadlines_ms);
    for (const auto& [key, deadline_ms] : state_.dead_man_deadlines_ms) {
      check(has_account(key.first) && (!key.second || has_market(*key.second)), "a dead-man switch is invalid");
      state_.dead_man_queue.emplace(deadline_ms, key);
    }
  }

  void decode_blocked_id() {
    const auto blocked = decoder_.read<BlockedId>();
    const uint64_t previous_height = state_.blocked_id_queue.empty() ? 0 : state_.blocked_id_queue.back().height;
    const bool is_valid = has_account(blocked.key.account) &&
                          is_within(blocked.height, previous_height, state_.height) &&
                          state_.blocked_ids.insert(blocked.key).second;
    if (!check(is_valid, "a blocked id is invalid")) return;
    state_.blocked_id_queue.push_back(blocked);
    ++state_.accounts[blocked.key.account].blocked_id_count;
  }

  void decode_queued_review() {
    const auto account = decoder_.read<AccountIndex>();
    if (check(has_account(account) && !state_.accounts[account].is_in_review_queue, "the review queue is invalid")) {
      state_.queue_review(account);
    }
  }

  void check_totals() {
    for (const Market& market : state_.markets) {
      check(net_sizes_[market.id] == 0, "a market's positions do not sum to zero");
      for (const Side side : both_sides) {
        check(
            std::ranges::all_of(market.rankings[side].accounts, [&](AccountIndex index) { return has_account(index); }),
            "a deleveraging ranking names an unknown account");
      }
    }
    const Totals totals = compute_totals(state_);
    check(totals.equity + totals.insurance_fund + totals.fees - totals.bad_debt == totals.net_deposits,
          "money is not conserved");
  }

  Decoder& decoder_;
  State& state_;
  std::vector<Wide> net_sizes_;
  boost::unordered_flat_set<uint64_t> trigger_sequences_;
};

}  // namespace

Bytes encode_state(const State& state) {
  Bytes bytes;
  bytes.reserve(size_t{192} * state.accounts.get_count() + size_t{40} * state.books.get_order_count());
  Encoder encoder(bytes);
  encoder.write(format_version, state.height, state.time_ms, state.funding_sample_time_ms, state.trigger_sequence,
                state.discovery_wait_blocks, state.treasury, state.markets, state.accounts.get_count());
  for (AccountIndex index = 0; index < state.accounts.get_count(); ++index)
    encode_account(encoder, state.accounts[index]);
  for (const Market& market : state.markets) {
    for (const Side side : both_sides) {
      state.books.visit_orders(market.id, side, [&](const Order& order) {
        encoder.write(true, order);
        return true;
      });
      encoder.write(false);
    }
  }
  encoder.write(state.triggers, state.dead_man_deadlines_ms, state.blocked_id_queue, state.review_queue);
  return bytes;
}

void decode_state(Decoder& decoder, State& state) { StateDecoder(decoder, state).decode(); }

}  // namespace tuvalo::exchange
