#include "exchange/snapshot.hpp"

#include <boost/unordered/unordered_flat_set.hpp>

#include "exchange/bulk_cancel.hpp"
#include "exchange/fees.hpp"
#include "exchange/maker_protection.hpp"
#include "exchange/migration.hpp"
#include "exchange/open_orders.hpp"
#include "exchange/order_entry.hpp"
#include "exchange/transfers.hpp"
#include "exchange/views.hpp"

namespace tuvalo::exchange {
namespace {

// Each protocol version has the format of its number.
uint16_t get_format_version(const Rules& rules) { return rules.is_version_5 ? 5 : 4; }

// No reachable amount comes near these, and no computation on amounts within them overflows.
constexpr Wide max_stored_money = Wide{1} << 90;
constexpr Wide max_funding_index = Wide{1} << 100;
constexpr Wide max_premium_integral = Wide{1} << 100;
constexpr Wide max_due_funding = Wide{1} << 80;
constexpr Wide max_exact_funding = Wide{1} << 120;

bool is_within(Wide value, Wide low, Wide high) { return value >= low && value <= high; }
bool is_within(Wide value, Wide magnitude) { return is_within(value, -magnitude, magnitude); }

bool is_ranked_before(const ScoredAccount& left, const ScoredAccount& right) { return right < left; }

bool has_jump_count(const State& state, const Position& position) {
  return state.rules.keeps_only_earned_profit && position.size != 0;
}

bool has_retry_deadline(const State& state, TriggerPhase phase) {
  return state.rules.shares_retries_by_notional && phase == TriggerPhase::fired;
}

void encode_market(Encoder& encoder, const Market& market) {
  encoder.write(market);
  for (DeleverageRanking ranking : market.rankings.values) {
    // The layout of a heap depends on its history. A descending array is canonical, and is a heap too.
    std::ranges::sort(ranking.heap, is_ranked_before);
    encoder.write(ranking);
  }
  encoder.write(market.status.state, market.recent_marks, market.daily_marks, market.has_kept_mark,
                market.announced_price, market.mark, market.due_funding, market.move_ticks, market.move_funding,
                market.jump_marks, market.awaits_correction, market.applied_funding);
  if (market.rules.keeps_only_earned_profit) encoder.write(market.recent_jumps, market.jump_count);
}

// Calls `visit(account, position, list)` for each list of open orders whose order must be encoded.
void visit_order_lists(auto& state, auto&& visit) {
  for (AccountIndex account = 0; account < state.accounts.get_count(); ++account) {
    if (state.accounts[account].resting_order_count < 2) continue;
    for (auto& position : state.accounts[account].positions) {
      for (auto* list : {&position.plain_orders, &position.reduce_only_orders}) {
        if (list->count >= 2) visit(account, position, *list);
      }
    }
  }
}

// Writes the ids of each list, newest first.
void encode_list_orders(Encoder& encoder, const State& state) {
  constexpr size_t lists_per_batch = 32;
  std::vector<OrderIndex> cursors;
  std::vector<size_t> offsets;
  std::vector<ClientOrderId> ids;
  const auto write_batch = [&] {
    state.books.visit_chains(cursors, &Order::next_in_position, SIZE_MAX,
                             [&](size_t chain, const Order& order) { ids[offsets[chain]++] = order.client_order_id; });
    for (const ClientOrderId id : ids) encoder.write(id);
    cursors.clear();
    offsets.clear();
    ids.clear();
  };
  visit_order_lists(state, [&](AccountIndex /*account*/, const Position& /*position*/, const OrderList& list) {
    cursors.push_back(list.first);
    offsets.push_back(ids.size());
    ids.resize(ids.size() + list.count);
    if (cursors.size() == lists_per_batch) write_batch();
  });
  write_batch();
}

// The bits of an order's flags. Format 3 has only the first, and format 4 two.
constexpr uint8_t post_only_flag = 1;
constexpr uint8_t terms_flag = 2;
constexpr uint8_t zero_slippage_flag = 4;

void encode_order(Encoder& encoder, const State& state, const Order& order) {
  const auto flags = static_cast<uint8_t>((order.post_only ? post_only_flag : 0) | (order.has_terms ? terms_flag : 0) |
                                          (order.has_zero_slippage ? zero_slippage_flag : 0));
  encoder.write(true, order.client_order_id, order.price, order.size, order.filled_size, order.account, flags,
                order.reduce_only);
  if (order.has_terms) encoder.write(state.order_terms.at({order.account, order.client_order_id}));
}

void encode_book_side(Encoder& encoder, const State& state, MarketId market, Side side, const auto& flush_if_large) {
  constexpr size_t levels_per_batch = 32;
  constexpr size_t max_prefetched_level_length = 128;
  const OrderBooks& books = state.books;
  std::vector<OrderIndex> first_indexes;
  const auto write_batch = [&] {
    std::vector<OrderIndex> cursors = first_indexes;
    books.visit_chains(cursors, &Order::next_in_level, max_prefetched_level_length,
                       [&](size_t /*chain*/, const Order& order) {
                         if (!state.cancelled_orders.empty()) prefetch_line(&state.accounts[order.account].positions);
                       });
    for (const OrderIndex first_index : first_indexes) {
      for (OrderIndex index = first_index; index != no_index; index = books[index].next_in_level) {
        if (!is_cancelled(state, books[index])) encode_order(encoder, state, books[index]);
        flush_if_large();
      }
    }
    first_indexes.clear();
  };
  books.visit_levels(market, side, [&](int64_t /*price*/, const OrderBooks::Level& level) {
    prefetch_line(&books[first_indexes.emplace_back(level.first)]);
    if (first_indexes.size() == levels_per_batch) write_batch();
    return true;
  });
  write_batch();
  encoder.write(false);
}

void encode_deferred_work(Encoder& encoder, const State& state, const auto& flush_if_large) {
  encoder.write(state.fired_switches, state.next_removal_account, state.interrupted_liquidation, state.ranking_equities,
                state.inherited_bankruptcies, state.move, state.move.closing_queue, state.id_compaction_queue);
  if (state.rules.protects_deleveraged_hedges) encoder.write(state.move.floors);
  encode_list_orders(encoder, state);
  for (const auto& [account, lists] : state.cancelled_orders) {
    flush_if_large();
    for (const CancelledList& list : lists) prefetch_line(&state.books[list.orders.first]);
    for (const CancelledList& list : lists) {
      encoder.write(true, account, state.books[list.orders.first].market, list.reason, list.height, list.orders.count);
      state.books.visit_list(list.orders, [&](OrderIndex /*index*/, const Order& order) {
        encoder.write(
            order.client_order_id, order.size,
            order.has_terms ? state.order_terms.at({order.account, order.client_order_id}).expiry_time_ms : 0);
      });
    }
  }
  encoder.write(false);
  for (const auto& [key, trigger] : state.triggers) {
    const protocol::PlaceOrder& order = trigger.order;
    encoder.write(trigger.phase, trigger.filled_size, trigger.cancel_reason);
    if (order.is_attached) encoder.write(trigger.entry_id);
    if (has_retry_deadline(state, trigger.phase)) encoder.write(trigger.retry_deadline);
    if (trigger.phase == TriggerPhase::trailing)
      encoder.write(state.trailing_stops[order.market][order.side].get_peak(trigger.sequence));
  }
}

void encode_account(Encoder& encoder, const State& state, const Account& account) {
  encoder.write(account.cash, account.liquidation_priority, account.is_liquidating, account.used_ids,
                account.id_run_threshold, account.kept_profit_limit);
  encoder.write(static_cast<uint16_t>(
      std::ranges::count_if(account.positions, [](const Position& position) { return position.has_encoded_state(); })));
  for (const Position& position : account.positions) {
    if (position.has_encoded_state()) encoder.write(position);
    if (has_jump_count(state, position)) encoder.write(position.jump_count);
  }
}

// Each function stops at the decoder's first failure, because later parts index into earlier ones.
class StateDecoder {
 public:
  StateDecoder(Decoder& decoder, State& state) : decoder_(decoder), state_(state) {}

  void decode() {
    decoder_.read(format_);
    state_.set_rules(Rules::from_version(static_cast<protocol::ProtocolVersion>(format_)));
    check(is_within(format_, migrated_format_version, get_format_version(state_.rules)),
          "the exchange state has an unknown format version");
    decoder_.read(state_.height, state_.time_ms, state_.premium_time_ms, state_.trigger_sequence);
    if (is_old_format()) {
      decoder_.read<uint32_t>();  // For how many blocks liquidations had waited.
    } else {
      decoder_.read(state_.is_review_behind);
    }
    decoder_.read(state_.treasury);
    check(state_.premium_time_ms <= state_.time_ms && is_treasury_valid(), "the treasury or a time is out of range");
    repeat([&] { decode_market(); });
    repeat([&] { decode_account(); });
    for (const Market& market : state_.markets) {
      const int64_t best_bid = decode_book_side(market, Side::buy);
      check(best_bid < -decode_book_side(market, Side::sell), "two orders without terms cross");
    }
    decode_triggers();
    decode_dead_man_switches();
    repeat([&] { decode_blocked_id(); });
    repeat([&] { decode_queued_review(); });
    if (decoder_.is_valid()) decode_deferred_work();
    if (!is_old_format()) {
      decode_volumes(decoder_, state_);
      decode_transfer_holds(decoder_, state_);
    }
    if (decoder_.is_valid() && !is_old_format()) decode_maker_protections();
    if (state_.rules.disarms_switches_of_revoked_keys) {
      for (auto& [key, armed] : state_.armed_switches) decoder_.read(armed.key_id);
    }
    if (decoder_.is_valid()) check_totals();
    if (decoder_.is_valid() && is_old_format()) complete_migration(state_);
  }

 private:
  bool is_old_format() const { return format_ <= migrated_format_version; }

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

  void decode_ranking(DeleverageRanking& ranking) {
    decoder_.read(ranking);
    check(std::ranges::is_sorted(ranking.heap, is_ranked_before), "a deleveraging ranking is not sorted");
  }

  void decode_market() {
    auto market = decoder_.read<Market>();
    if (is_old_format()) {
      decode_old_market_fields(decoder_, state_.time_ms, market);
    } else {
      for (DeleverageRanking& ranking : market.rankings.values) decode_ranking(ranking);
      decoder_.read(market.status.state, market.recent_marks, market.daily_marks, market.has_kept_mark,
                    market.announced_price, market.mark, market.due_funding, market.move_ticks, market.move_funding,
                    market.jump_marks, market.awaits_correction, market.applied_funding);
    }
    if (state_.rules.keeps_only_earned_profit) decoder_.read(market.recent_jumps, market.jump_count);
    check(market.recent_jumps.size() <= max_recent_jumps, "a market has too many recent jumps");
    for (const int64_t mark : market.recent_jumps)
      check(is_within(mark, 1, max_lot_value), "a recent jump is out of range");
    for (const auto& ranges : {market.recent_marks, market.daily_marks, market.jump_marks}) {
      for (const MarkRange& range : ranges) check(range.low > 0 && range.high >= 0, "a recent mark is negative");
    }
    const bool is_valid =
        state_.markets.size() < max_market_count && validate_market_parameters(market.parameters) &&
        is_within(market.announced_price, 0, max_lot_value / market.parameters.tick_lot_value) &&
        is_within(market.get_mark(), 0, max_lot_value / market.parameters.tick_lot_value) &&
        is_within(market.get_report(), 0, max_lot_value / market.parameters.tick_lot_value) &&
        (market.get_report() == 0) == (market.get_mark() == 0) && is_within(market.due_funding, max_due_funding) &&
        is_within(market.move_funding, max_due_funding) && is_within(market.applied_funding, max_due_funding) &&
        market.status.oracle_time_ms <= state_.time_ms && is_within(market.funding_index, max_funding_index) &&
        is_within(market.funding_drift, 0, max_money) && is_within(market.premium_integral, max_premium_integral) &&
        is_within(market.premium_duration_ms, 0, protocol::funding_interval_ms) &&
        is_within(market.insurance_drawn, 0, market.parameters.insurance_budget.value);
    if (check(is_valid, "a market is invalid")) state_.add_market(std::move(market));
    net_sizes_.push_back(0);
  }

  void decode_account() {
    const AccountIndex index = state_.accounts.add({});
    Account& account = state_.accounts[index];
    decoder_.read(account.cash, account.liquidation_priority, account.is_liquidating, account.used_ids);
    if (!is_old_format()) decoder_.read(account.id_run_threshold, account.kept_profit_limit);
    check(is_within(account.kept_profit_limit, 0, max_money), "an account's limit of kept profit is out of range");
    check(account.id_run_threshold <= max_id_runs, "an account's threshold of id runs is out of range");
    check(is_within(account.cash, max_stored_money), "an account's cash is out of range");
    if (account.liquidation_priority != no_level) state_.liquidation_queue.emplace(account.liquidation_priority, index);
    int previous_market = -1;
    for (auto count = decoder_.read<uint16_t>(); count > 0; --count) {
      auto position = decoder_.read<Position>();
      if (has_jump_count(state_, position)) decoder_.read(position.jump_count);
      if (!check(position.market > previous_market && is_position_valid(position), "a position is invalid")) return;
      previous_market = position.market;
      Position& stored = account.positions.find_or_add(position.market);
      account.set_isolated_margin(stored, position.isolated_margin);
      stored = position;
      if (position.size == 0) continue;
      ++account.open_position_count;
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
    // A position from protocol version 1 or 2 can have a `cost` of either sign.
    return is_within(position.cost, max_notional) &&
           is_within(multiply(position.get_lots(), market.lot_value), 1, max_open_notional) &&
           is_within(position.funding_index, max_funding_index) &&
           is_within(market.funding_index - position.funding_index, max_exact_funding / position.get_lots()) &&
           is_within(position.isolated_margin, position.is_isolated() ? max_stored_money : 0);
  }

  bool is_order_valid(const Market& market, const Order& order) const {
    return has_account(order.account) && check_order_fields(state_, describe_order(state_, order)) &&
           order.filled_size >= 0 &&
           (order.is_pegged || market.get_notional(order.price, order.size) <= max_notional) && market.get_mark() > 0 &&
           state_.books.get_order_count() < 2 * shared_resting_orders &&
           state_.books.find_order({order.account, order.client_order_id}) == no_index;
  }

  Order decode_order(MarketId market, Side side) {
    Order order{.market = market, .side = side};
    uint8_t flags = 0;
    decoder_.read(order.client_order_id, order.price, order.size, order.filled_size, order.account, flags);
    order.reduce_only = decoder_.read<bool>();
    check(flags <= (post_only_flag | terms_flag | (state_.rules.keeps_zero_slippage ? zero_slippage_flag : 0)),
          "an order has an unknown flag");
    order.post_only = (flags & post_only_flag) != 0;
    order.has_terms = (flags & terms_flag) != 0;
    order.has_zero_slippage = (flags & zero_slippage_flag) != 0;
    if (!order.has_terms) return order;
    const auto terms = decoder_.read<OrderTerms>();
    order.is_pegged = terms.peg_limit != 0;
    check(order.is_pegged ? is_within(order.price, INT32_MIN, INT32_MAX) : terms.expiry_time_ms != 0,
          "an order's terms are invalid");
    add_order_terms(state_, {order.account, order.client_order_id}, terms);
    return order;
  }

  // Returns sign x the best price of an order without terms.
  int64_t decode_book_side(const Market& market, Side side) {
    int64_t best_key = get_widest_limit(Side::buy);
    std::pair previous_rank(INT64_MAX, true);
    while (decoder_.read<bool>()) {
      const Order order = decode_order(market.id, side);
      if (!check(is_order_valid(market, order), "an order is invalid")) break;
      const std::pair rank(get_sign(side) * state_.books.get_price(order), !order.is_pegged);
      if (!check(rank <= std::exchange(previous_rank, rank), "the orders are not in their order of priority")) break;
      if (!order.has_terms) best_key = std::max(best_key, rank.first);
      Account& account = state_.accounts[order.account];
      Position& position = account.positions.find_or_add(market.id);
      const bool fits_position = order.reduce_only ? position.get_closable_lots(side) > 0
                                                   : position.open_size[side] + order.size <= 2 * max_size;
      if (check(fits_position, "an order does not fit its position"))
        add_resting_order(state_, account, position, order);
    }
    return best_key;
  }

  void decode_triggers() {
    for (const auto& [key, trigger] : decoder_.read<decltype(State::triggers)>()) {
      const protocol::PlaceOrder& order = trigger.order;
      const bool is_valid = has_account(key.account) && has_market(order.market) &&
                            key.client_order_id == order.client_order_id &&
                            order.trigger != protocol::TriggerType::none && check_order_fields(state_, order) &&
                            state_.accounts[key.account].trigger_count < max_triggers_per_account * 3 &&
                            trigger.sequence < state_.trigger_sequence && state_.books.find_order(key) == no_index &&
                            trigger_sequences_.insert(trigger.sequence).second;
      if (!check(is_valid, "a trigger order is invalid")) return;
      add_trigger_order(state_, key.account, trigger);
    }
  }

  template <class Switch>
  void decode_switches(absl::btree_map<DeadManKey, Switch>& switches) {
    if (is_old_format()) return decode_old_switches(decoder_, switches);
    decoder_.read(switches);
  }

  void decode_dead_man_switches() {
    decode_switches(state_.armed_switches);
    for (const auto& [key, armed] : state_.armed_switches) {
      check(has_account(key.first) && (!key.second || has_market(*key.second)), "a dead-man switch is invalid");
      state_.dead_man_queue.emplace(armed.deadline_ms, key);
    }
  }

  void decode_blocked_id() {
    const auto blocked = decoder_.read<BlockedId>();
    const uint64_t previous_height = state_.blocked_id_queue.empty() ? 0 : state_.blocked_id_queue.back().height;
    const auto [entry, is_new] = state_.blocked_ids.try_emplace(blocked.key, blocked.height);
    const bool is_renewal = std::exchange(entry->second, blocked.height) < blocked.height;
    const bool is_valid = has_account(blocked.key.account) &&
                          is_within(blocked.height, previous_height, state_.height) && (is_new || is_renewal);
    if (!check(is_valid, "a blocked id is invalid")) return;
    state_.blocked_id_queue.push_back(blocked);
    if (is_new) ++state_.accounts[blocked.key.account].blocked_id_count;
  }

  void decode_queued_review() {
    const auto account = decoder_.read<AccountIndex>();
    if (check(has_account(account) && !state_.accounts[account].is_in_review_queue, "the review queue is invalid")) {
      state_.add_to_review_queue(account);
    }
  }

  void decode_queued_compaction() {
    const auto account = state_.id_compaction_queue.emplace_back(decoder_.read<AccountIndex>());
    check(has_account(account) && state_.accounts[account].id_run_threshold == max_id_runs,
          "the queue of id compactions is invalid");
  }

  void decode_deferred_work() {
    decode_switches(state_.fired_switches);
    decoder_.read(state_.next_removal_account, state_.interrupted_liquidation, state_.ranking_equities);
    if (!is_old_format()) {
      decode_mark_move();
      repeat([&] { decode_queued_compaction(); });
    }
    if (state_.rules.protects_deleveraged_hedges) decoder_.read(state_.move.floors);
    for (const auto& [account, floor] : state_.move.floors)
      check(state_.move.is_active() && has_account(account) && is_within(floor, 1, max_money),
            "a move's floor is invalid");
    check(!state_.interrupted_liquidation || has_account(*state_.interrupted_liquidation),
          "the interrupted liquidation names an unknown account");
    visit_order_lists(state_, [&](AccountIndex account, const Position& position, OrderList& list) {
      decode_list_order(account, position, list);
    });
    while (decoder_.read<bool>()) decode_cancelled_list();
    std::vector<OrderKey> keys;
    for (const auto& [key, trigger] : state_.triggers) keys.push_back(key);
    for (const OrderKey& key : keys) decode_trigger_progress(key);
    if (decoder_.is_valid()) restore_trailing_stops();
  }

  void restore_trailing_stops() {
    std::vector<BySide<std::optional<int64_t>>> previous_peaks(state_.markets.size());
    for (const auto& [sequence, entry] : trailing_peaks_) {
      const auto& [key, peak] = entry;
      const protocol::PlaceOrder& order = state_.triggers.at(key).order;
      const Market& market = state_.markets[order.market];
      const int64_t sign = -get_sign(order.side);
      const int64_t highest =
          std::exchange(previous_peaks[order.market][order.side], peak).value_or(sign > 0 ? market.max_price : -1);
      if (!check(is_within(peak, sign * market.get_mark(), highest), "a trailing stop's peak is invalid")) return;
      state_.trailing_stops[order.market][order.side].add(order.trailing_bps, sequence, key, peak);
    }
  }

  bool are_fill_groups_valid(const std::vector<FillGroup>& groups) const {
    uint64_t previous_time_ms = 0;
    return groups.size() <= fill_groups_per_window + 1 && std::ranges::all_of(groups, [&](const FillGroup& group) {
             return is_within(group.first_time_ms, std::exchange(previous_time_ms, group.last_time_ms),
                              group.last_time_ms) &&
                    group.last_time_ms <= state_.time_ms && is_within(group.size, 1, max_notional);
           });
  }

  void decode_maker_protections() {
    decoder_.read(state_.maker_protections);
    for (const auto& [key, protection] : state_.maker_protections) {
      const auto& [account, market] = key;
      const protocol::SetMakerProtection& setting = protection.setting;
      const bool is_valid = has_account(account) && has_market(market) && setting.market == market &&
                            setting.window_ms != 0 && check_protection_fields(setting) &&
                            are_fill_groups_valid(protection.fill_groups);
      if (!check(is_valid, "a maker protection is invalid")) return;
      Account& owner = state_.accounts[account];
      owner.has_maker_protection = true;
      const Position* position = owner.positions.find(market);
      check(!protection.is_tripped() || position == nullptr || position->plain_orders.count == 0,
            "a tripped maker protection has quotes");
    }
  }

  // A cancelled order keeps its phase, whatever happens to its position.
  static bool is_trigger_phase_valid(const protocol::PlaceOrder& order, TriggerPhase phase, TriggerPhase waiting_phase,
                                     bool is_cancelled) {
    const bool may_be_armed = is_cancelled || waiting_phase == TriggerPhase::armed;
    if (order.is_attached && (!order.reduce_only || order.trigger == protocol::TriggerType::trailing_stop))
      return false;
    if (phase == TriggerPhase::fired) return may_be_armed && order.reduce_only && order.size.value > 0;
    if (phase == TriggerPhase::unfilled) return order.is_attached;
    if (phase == TriggerPhase::trailing) return may_be_armed && order.trigger == protocol::TriggerType::trailing_stop;
    return is_cancelled || phase == waiting_phase;
  }

  void decode_trigger_progress(const OrderKey& key) {
    const protocol::PlaceOrder order = state_.triggers.at(key).order;
    const TriggerPhase waiting_phase = get_waiting_phase(state_.accounts[key.account], order);
    TriggerPhase phase = waiting_phase;
    int64_t filled_size = 0;
    if (!is_old_format()) decoder_.read(phase, filled_size);
    const auto cancel_reason = decoder_.read<std::optional<CancelReason>>();
    const ClientOrderId entry_id = order.is_attached ? decoder_.read<ClientOrderId>() : 0;
    // The order is still armed, so no index has its deadline yet.
    if (has_retry_deadline(state_, phase)) decoder_.read(state_.triggers.at(key).retry_deadline);
    if (phase == TriggerPhase::trailing)
      trailing_peaks_[state_.triggers.at(key).sequence] = {key, decoder_.read<int64_t>()};
    const bool is_phase_valid = is_trigger_phase_valid(order, phase, waiting_phase, cancel_reason.has_value());
    if (!check(is_phase_valid && is_within(filled_size, 0, max_size), "a trigger order's phase is invalid")) return;
    if (phase != TriggerPhase::armed) set_trigger_phase(state_, key, phase);
    TriggerOrder& trigger = state_.triggers.at(key);
    trigger.filled_size = filled_size;
    trigger.entry_id = entry_id;
    if (cancel_reason) mark_trigger_cancelled(state_, key.account, trigger, *cancel_reason);
  }

  void decode_mark_move() {
    MarkMove& move = state_.move;
    decoder_.read(state_.inherited_bankruptcies, move, move.closing_queue);
    for (const AccountIndex account : state_.inherited_bankruptcies)
      check(has_account(account), "an inherited bankruptcy names an unknown account");
    check(is_within(move.step_count, 0, max_lot_value) && is_within(move.step, 0, move.step_count),
          "a move's step is out of range");
    for (const auto& [step, account] : move.closing_queue) {
      check(has_account(account) && is_within(step, move.step, move.step_count - 1) &&
                move.closing_steps.emplace(account, step).second,
            "a closing step is invalid");
    }
    for (const Market& market : state_.markets) {
      if (!market.is_moving()) continue;
      if (!check(move.is_active() && is_within(market.move_ticks, move.step_count), "a mark moves too far")) return;
      const Wide end = market.get_mark() + market.move_ticks - multiply(market.move_ticks, move.step) / move.step_count;
      check(is_within(end, 1, market.max_price), "a mark moves out of range");
    }
  }

  void decode_list_order(AccountIndex account, const Position& position, OrderList& list) {
    std::vector<OrderIndex> indexes(list.count);
    for (OrderIndex& index : indexes) {
      index = state_.books.find_order({account, decoder_.read<ClientOrderId>()});
      const bool is_member = index != no_index && state_.books[index].market == position.market &&
                             &position.get_order_list(state_.books[index].reduce_only) == &list;
      if (!check(is_member, "an order list names an order that is not in it")) return;
    }
    std::for_each(indexes.rbegin(), indexes.rend(), [&](OrderIndex index) { state_.books.move_to_front(index, list); });
    std::ranges::sort(indexes);
    check(std::ranges::adjacent_find(indexes) == indexes.end(), "an order list names an order twice");
  }

  void decode_cancelled_list() {
    Order order;
    CancelledList list;
    std::vector<std::tuple<ClientOrderId, int64_t, uint64_t>> orders;  // With the size and the expiry.
    decoder_.read(order.account, order.market, list.reason);
    if (!is_old_format()) decoder_.read(list.height);
    repeat([&] {
      auto& [id, size, expiry_time_ms] = orders.emplace_back();
      decoder_.read(id, size);
      if (!is_old_format()) decoder_.read(expiry_time_ms);
    });
    const auto& earlier = state_.cancelled_orders;
    const bool is_valid = has_account(order.account) && has_market(order.market) && !orders.empty() &&
                          (earlier.empty() || earlier.rbegin()->first <= order.account);
    if (!check(is_valid, "a list of cancelled orders is invalid")) return;
    for (; !orders.empty(); orders.pop_back()) {
      OrderTerms terms;
      std::tie(order.client_order_id, order.size, terms.expiry_time_ms) = orders.back();
      const OrderKey key{order.account, order.client_order_id};
      const bool is_new = state_.books.find_order(key) == no_index && !state_.triggers.contains(key);
      if (!check(is_new && is_within(order.size, 1, max_size), "a cancelled order is invalid")) return;
      order.has_terms = terms.expiry_time_ms != 0;
      if (order.has_terms) add_order_terms(state_, key, terms);
      state_.books.insert_detached(order, list.orders);
    }
    queue_cancelled_list(state_, order.account, state_.accounts[order.account].positions.find_or_add(order.market),
                         list);
  }

  void check_totals() {
    for (const Market& market : state_.markets) {
      check(net_sizes_[market.id] == 0, "a market's positions do not sum to zero");
      for (const Side side : both_sides) {
        check(std::ranges::all_of(market.rankings[side].heap,
                                  [&](const ScoredAccount& entry) { return has_account(entry.account); }),
              "a deleveraging ranking names an unknown account");
      }
    }
    const Totals totals = compute_totals(state_);
    check(totals.equity + totals.insurance_fund + totals.fees - totals.bad_debt == totals.net_deposits,
          "money is not conserved");
  }

  Decoder& decoder_;
  State& state_;
  uint16_t format_ = 0;
  std::vector<Wide> net_sizes_;
  boost::unordered_flat_set<uint64_t> trigger_sequences_;
  absl::btree_map<uint64_t, std::pair<OrderKey, int64_t>> trailing_peaks_;  // By sequence.
};

}  // namespace

void encode_state(const State& state, const std::function<void(ByteView)>& on_part) {
  constexpr size_t min_part_bytes = 64 << 10;
  Bytes bytes;
  Encoder encoder(bytes);
  const auto flush_if_large = [&] {
    if (bytes.size() < min_part_bytes) return;
    on_part(bytes);
    bytes.clear();
  };
  encoder.write(get_format_version(state.rules), state.height, state.time_ms, state.premium_time_ms,
                state.trigger_sequence, state.is_review_behind, state.treasury,
                static_cast<uint32_t>(state.markets.size()));
  for (const Market& market : state.markets) encode_market(encoder, market);
  encoder.write(state.accounts.get_count());
  for (AccountIndex index = 0; index < state.accounts.get_count(); ++index) {
    encode_account(encoder, state, state.accounts[index]);
    flush_if_large();
  }
  for (const Market& market : state.markets) {
    for (const Side side : both_sides) encode_book_side(encoder, state, market.id, side, flush_if_large);
  }
  encoder.write(state.triggers, state.armed_switches, state.blocked_id_queue, state.review_queue);
  encode_deferred_work(encoder, state, flush_if_large);
  encode_volumes(encoder, state);
  encoder.write(state.transfer_holds);
  encoder.write(state.maker_protections);
  if (state.rules.disarms_switches_of_revoked_keys) {
    for (const auto& [key, armed] : state.armed_switches) encoder.write(armed.key_id);
  }
  on_part(bytes);
}

void decode_state(Decoder& decoder, State& state) { StateDecoder(decoder, state).decode(); }

}  // namespace tuvalo::exchange
