#include "exchange/promise_checker_testing.hpp"

#include <numeric>

#include "exchange/exchange_testing.hpp"
#include "exchange/guarantee_checker_testing.hpp"

namespace tuvalo::exchange::promises {
namespace {

using namespace protocol;

Money get_cross_cash(const AccountView& view) {
  Money cash = view.balance;
  for (const PositionView& position : view.positions) cash -= position.isolated_margin;
  return cash;
}

Result<> check_totals(const Observation& state) {
  const Totals& totals = state.totals;
  if (totals.equity + totals.insurance_fund + totals.fees - totals.bad_debt != totals.net_deposits)
    return make_error("money is not conserved");
  if (state.fund < Money(0)) return make_error("the fund is negative");
  for (size_t market = 0; market < state.markets.size(); ++market) {
    Size net_size;
    for (AccountIndex account = 0; account < state.accounts.size(); ++account)
      net_size += state.get_position(account, market).size;
    if (net_size != Size(0)) return make_error("the positions of market {} do not sum to zero", market);
  }
  return {};
}

Result<> check_solvency(const Step& step) {
  if (step.after.fund < step.before.fund) return make_error("the fund paid");
  if (step.after.totals.bad_debt > 0) return make_error("there is bad debt");
  for (AccountIndex account = 0; account < step.after.accounts.size(); ++account) {
    for (size_t market = 0; market < step.after.markets.size(); ++market) {
      if (get_group(step.after, account, market).equity < Money(0)) return make_error("a group's equity is negative");
    }
  }
  return {};
}

Result<> check_fill(const Step& step, const FillEvent& fill) {
  const MarketView& market = step.after.markets[fill.market];
  if (fill.size <= Size(0)) return make_error("a fill has the size {}", fill.size.value);
  if (market.status.state == MarketState::paused) return make_error("a paused market traded");
  if (fill.type == FillType::maker || fill.type == FillType::taker) {
    if (market.status.state == MarketState::settled) return make_error("an order filled in a settled market");
    return {};
  }
  if (market.status.is_mark_stale) return make_error("a position was closed by force on a stale mark");
  if (fill.type == FillType::liquidation) {
    if (fill.fee.value > compute_value(market, fill.price, fill.size.value) / 100 + 1)
      return make_error("a liquidation fee exceeds 1%");
    return {};
  }
  if (fill.fee != Money(0)) return make_error("a fill of type {} has a fee", get_name(fill.type));
  if (fill.type == FillType::settlement && fill.price != market.status.oracle_price)
    return make_error("a position closed off the settlement price");
  const auto [low, high] = get_mark_range(step, fill.market);
  if (fill.side == Side::buy ? fill.price > high : fill.price < low)
    return make_error("deleveraging took more than the market's move");
  return {};
}

// The cross balance pays only the fee of an isolated fill, and the margin of the lots that it opens. It pays their
// instant loss only for a taker.
Result<> check_isolation(const Step& step, AccountIndex account) {
  if (!select_events<MarginSettingsEvent>(step.events, account).empty()) return {};
  Money min_cash = get_cross_cash(step.before.accounts[account]);
  for (const WithdrawalEvent& event : select_events<WithdrawalEvent>(step.events, account)) min_cash += event.amount;
  for (const TransferEvent& event : select_events<TransferEvent>(step.events, account)) min_cash += event.amount;
  for (const FundingEvent& event : select_events<FundingEvent>(step.events, account)) {
    if (step.before.get_position(account, event.market).mode == MarginMode::cross) min_cash += event.amount;
  }
  for (const FillEvent& fill : select_events<FillEvent>(step.events, account)) {
    const PositionView position = step.before.get_position(account, fill.market);
    if (position.mode == MarginMode::cross) {
      min_cash += fill.amount;
      continue;
    }
    const MarketView& market = step.before.markets[fill.market];
    const auto [low, high] = get_mark_range(step, fill.market);
    const int64_t opened =
        std::clamp<int64_t>(fill.position_size.value * (fill.side == Side::buy ? 1 : -1), 0, fill.size.value);
    const Price loss = fill.type == FillType::maker ? Price(0) : std::max(fill.price - low, high - fill.price);
    if (opened > 0)
      min_cash -= std::max(fill.fee, Money(0)) + compute_value(market, high, opened) / position.leverage +
                  compute_value(market, loss, opened) + 1;
  }
  if (get_cross_cash(step.after.accounts[account]) < min_cash)
    return make_error("the cross balance paid a loss that was not its own");
  return {};
}

// Requires that `account` did not trade. `charges` are per lot, by market.
Result<> check_idle_account(const Step& step, AccountIndex account, std::span<const __int128> charges) {
  const AccountView& before = step.before.accounts[account];
  Money expected_equity = before.equity;
  for (const PositionView& position : before.positions) {
    const PositionView after = step.after.get_position(account, position.market);
    const __int128 expected = charges[position.market] * position.size.value / 1'000'000'000;
    const Money actual = after.unsettled_funding - position.unsettled_funding;
    if (actual.value < expected - 1 || actual.value > expected + 1)
      return make_error("funding differs from the published rate");
    const MarketView& market = step.after.markets[position.market];
    expected_equity +=
        Money(compute_value(market, market.status.oracle_price - position.mark_price, position.size.value)) - actual;
  }
  if (step.after.accounts[account].equity != expected_equity) return make_error("an account without a fill paid");
  return {};
}

// Requires that the account's only fills in `step` are its own liquidation. A tick of each position allows for
// rounding.
Result<> check_closing(const Step& step, AccountIndex account, MarketId market, Money safe_equity) {
  const bool is_isolated = step.before.get_position(account, market).mode == MarginMode::isolated;
  Money equity = get_group(step.before, account, market).equity;
  for (const PositionView& position : step.before.accounts[account].positions) {
    if (is_isolated ? position.market != market : position.mode == MarginMode::isolated) continue;
    const MarketView& view = step.after.markets[position.market];
    equity.value += compute_value(view, view.status.oracle_price - position.mark_price, position.size.value) -
                    compute_value(view, Price(1), std::abs(position.size.value));
  }
  const auto is_closed = [&](const FillEvent& fill) { return fill.market == market; };
  const bool was_healthy =
      get_group(step.before, account, market).equity >= get_group(step.before, account, market).maintenance;
  if (was_healthy && equity >= (is_isolated ? Money(0) : safe_equity) &&
      std::ranges::any_of(select_events<FillEvent>(step.events, account), is_closed))
    return make_error("a move closed a group that is solvent at the new prices");
  return {};
}

// Requires that nothing but its own liquidation changed the account's equity in `step`.
Result<> check_liquidation(const Step& step, AccountIndex account, const PositionView& position) {
  const Group before = get_group(step.before, account, position.market);
  const Group after = get_group(step.after, account, position.market);
  const Size size = step.after.get_position(account, position.market).size;
  if (!is_active(step.after.markets[position.market].status)) return {};
  if (size != position.size && before.equity >= before.maintenance)
    return make_error("a group with its maintenance margin was liquidated");
  const auto needs_backstop = [](const Group& group) { return 3 * group.equity.value < 2 * group.maintenance.value; };
  if (size != Size(0) && needs_backstop(before) && needs_backstop(after))
    return make_error("a group stayed below two-thirds of its maintenance margin");
  return {};
}

// For a step that is no action.
Result<> check_account(const Step& step, AccountIndex account, std::span<const __int128> charges, Money safe_equity) {
  std::vector<FillEvent> fills = select_events<FillEvent>(step.events, account);
  if (fills.empty()) TUVALO_TRY(check_idle_account(step, account, charges));
  std::erase_if(fills, [](const FillEvent& fill) { return fill.type == FillType::settlement; });
  if (std::ranges::count(charges, 0) != std::ssize(charges) ||
      std::ranges::count(fills, FillType::liquidation, &FillEvent::type) != std::ssize(fills))
    return {};
  for (const PositionView& position : step.before.accounts[account].positions) {
    TUVALO_TRY(step.kind == StepKind::prices ? check_closing(step, account, position.market, safe_equity)
                                             : check_liquidation(step, account, position));
  }
  return {};
}

Result<> check_settlements(const Observation& state, const AccountView& view) {
  const auto is_settled = [&](MarketId market) { return state.markets[market].status.state == MarketState::settled; };
  for (const PositionView& position : view.positions) {
    if (position.size != Size(0) && is_settled(position.market)) return make_error("a settled market has a position");
  }
  for (const OpenOrderView& open : view.open_orders) {
    if (is_settled(open.order.market)) return make_error("a settled market has an order");
  }
  return {};
}

Result<> check_events(const Step& step) {
  for (const FillEvent& fill : select_events<FillEvent>(step.events)) TUVALO_TRY(check_fill(step, fill));
  for (const OrderAcceptedEvent& event : select_events<OrderAcceptedEvent>(step.events)) {
    const MarketState state = step.before.markets[event.order.market].status.state;
    if (state == MarketState::paused || state == MarketState::settled)
      return make_error("a {} market took an order", get_name(state));
  }
  return {};
}

}  // namespace

int64_t compute_value(const MarketView& market, Price price, int64_t lots) {
  return price.value * market.parameters.tick_lot_value * lots;
}

bool is_active(const MarketStatus& status) {
  return !status.is_mark_stale && (status.state == MarketState::trading || status.state == MarketState::delisted);
}

Group get_group(const Observation& state, AccountIndex account, MarketId market) {
  const PositionView own = state.get_position(account, market);
  const bool is_isolated = own.mode == MarginMode::isolated;
  Group group{is_isolated ? own.isolated_margin + own.unrealized_pnl - own.unsettled_funding
                          : state.accounts[account].cross_equity};
  for (const PositionView& position : state.accounts[account].positions) {
    const bool is_member = is_isolated ? position.market == market : position.mode == MarginMode::cross;
    const bool is_settled = state.markets[position.market].status.state == MarketState::settled;
    if (is_member) (is_settled ? group.settled_maintenance : group.maintenance) += position.maintenance_margin;
  }
  return group;
}

std::pair<Price, Price> get_mark_range(const Step& step, MarketId market) {
  return std::minmax({step.before.markets[market].status.oracle_price, step.after.markets[market].status.oracle_price});
}

PositionView Observation::get_position(AccountIndex account, MarketId market) const {
  const std::vector<PositionView>& positions = accounts[account].positions;
  const auto position = std::ranges::find(positions, market, &PositionView::market);
  return position == positions.end() ? PositionView{market} : *position;
}

CoalitionChecker::CoalitionChecker(const Observation& start) : coalitions_(start.accounts.size()) {
  std::iota(coalitions_.begin(), coalitions_.end(), 0);
  for (const AccountView& view : start.accounts) net_deposits_.push_back(view.balance);
}

Result<> CoalitionChecker::check_step(const Step& step) {
  for (auto entry = step.events.begin(); entry != step.events.end(); ++entry) {
    const auto& [account, event] = *entry;
    if (std::holds_alternative<DepositEvent>(event) || std::holds_alternative<WithdrawalEvent>(event) ||
        std::holds_alternative<TransferEvent>(event))
      net_deposits_[account] += *get_cash_change(event);
    if (std::holds_alternative<WriteOffEvent>(event) && first_payment_.empty()) first_payment_ = "a write-off";
    const auto* fill = std::get_if<FillEvent>(&event);
    if (fill == nullptr) continue;
    // The other side of a trade is the next event.
    ++entry;
    const auto [low, high] = std::minmax({coalitions_[account], coalitions_[entry->account]});
    std::ranges::replace(coalitions_, high, low);
    if (std::get<FillEvent>(entry->event).fee < Money(0) && first_payment_.empty())
      first_payment_ = fill->type == FillType::maker ? "a resting order" : "a deleveraging";
  }
  std::vector<Money> gains(coalitions_.size());
  for (AccountIndex account = 0; account < coalitions_.size(); ++account)
    gains[coalitions_[account]] += step.after.accounts[account].equity - net_deposits_[account];
  if (std::ranges::max(gains) <= Money(0)) return {};
  return make_error("a coalition gained after the fund paid for {}",
                    first_payment_.empty() ? "nothing" : first_payment_);
}

bool PauseChecker::record_marks(const Step& step) {
  bool has_frozen_mark = false;
  for (size_t id = 0; id < markets_.size(); ++id) {
    const MarketStatus& before = step.before.markets[id].status;
    const auto& [parameters, after] = step.after.markets[id];
    History& history = markets_[id];
    const int64_t ticks = std::abs((after.oracle_price - before.oracle_price).value);
    if (ticks > 0) history.marks.push_back(before.oracle_price);
    if (ticks * 10'000 > before.oracle_price.value * parameters.tiers.front().maintenance_margin_bps) {
      history.marks_before_jumps.push_back(before.oracle_price);
    }
    const bool is_paused = after.state == MarketState::paused;
    history.awaited_report = history.awaits_report;
    history.awaits_report = is_paused || (history.awaits_report && after.oracle_time_ms == before.oracle_time_ms);
    const bool is_frozen = is_paused || (history.awaits_report && after.is_mark_stale);
    has_frozen_mark |= is_frozen && !history.is_frozen;
    history.is_frozen = is_frozen;
  }
  return has_frozen_mark;
}

Money PauseChecker::compute_doubtful_gain(const Observation& state, AccountIndex account,
                                          const PositionView& position) const {
  if (position.mode == MarginMode::isolated) return Money(0);
  const History& history = markets_[position.market];
  const auto compute_gain = [&](Price mark) {
    return Money(compute_value(state.markets[position.market], position.mark_price - mark, position.size.value));
  };
  Money gain;
  for (const Price mark : history.marks) gain = std::max(gain, std::min(compute_gain(mark), position.unrealized_pnl));
  const std::span<const Price> jumps = history.marks_before_jumps;
  const auto growth = history.growth_indexes.find(account);
  const size_t jump_count = jumps.size() - (growth == history.growth_indexes.end() ? 0 : growth->second);
  for (const Price mark : jumps.last(std::min(jump_count, max_recent_jumps))) gain = std::max(gain, compute_gain(mark));
  return gain;
}

Money PauseChecker::compute_recent_loss(const Observation& state, AccountIndex account,
                                        bool counts_frozen_marks) const {
  Money total;
  for (PositionView position : state.accounts[account].positions) {
    position.size = -position.size;
    position.unrealized_pnl = -position.unrealized_pnl;
    if (counts_frozen_marks || !markets_[position.market].is_frozen)
      total += compute_doubtful_gain(state, account, position);
  }
  return total;
}

void PauseChecker::record_growth(const Step& step) {
  for (const auto& [account, event] : step.events) {
    const auto* fill = std::get_if<FillEvent>(&event);
    if (fill != nullptr && fill->position_size.value * (fill->side == Side::buy ? 1 : -1) > 0)
      markets_[fill->market].growth_indexes[account] = markets_[fill->market].marks_before_jumps.size();
  }
}

Money PauseChecker::compute_kept_profit(const Observation& state, AccountIndex account) const {
  Money total;
  for (const PositionView& position : state.accounts[account].positions) {
    if (markets_[position.market].is_frozen) total += compute_doubtful_gain(state, account, position);
  }
  return total;
}

Money PauseChecker::compute_safe_equity(const Observation& before, AccountIndex account) const {
  return std::min({compute_kept_profit(before, account), freeze_equities_[account], net_profits_[account]});
}

Money PauseChecker::compute_corrected_profit(const Step& step, AccountIndex account) const {
  Money total;
  for (const PositionView& position : step.before.accounts[account].positions) {
    if (!markets_[position.market].awaited_report) continue;
    const MarketView& market = step.after.markets[position.market];
    const Money loss(compute_value(market, position.mark_price - market.status.oracle_price, position.size.value));
    total += std::clamp(loss, Money(0), compute_doubtful_gain(step.before, account, position));
  }
  return total;
}

Result<> PauseChecker::check_step(const Step& step) {
  const bool has_frozen_mark = record_marks(step);
  for (AccountIndex account = 0; account < floors_.size(); ++account) {
    const Money kept_profit = compute_kept_profit(step.before, account);
    Money& floor = floors_[account];
    if (kept_profit == Money(0)) net_profits_[account] = Money(0);
    if (has_frozen_mark) {
      freeze_equities_[account] = step.before.accounts[account].cross_equity;
      // Without a profit since entry, only jumps count. No gradual loss may use up their gain.
      Observation jumps = step.before;
      for (PositionView& position : jumps.accounts[account].positions) position.unrealized_pnl = Money(0);
      const auto compute_net_profit = [&](bool counts_frozen_marks) {
        return std::max(kept_profit - compute_recent_loss(step.before, account, counts_frozen_marks),
                        compute_kept_profit(jumps, account) - compute_recent_loss(jumps, account, counts_frozen_marks));
      };
      net_profits_[account] = std::max(net_profits_[account], compute_net_profit(/*counts_frozen_marks=*/false));
      floor = std::min(floor, compute_net_profit(/*counts_frozen_marks=*/true) - kept_profit);
    }
    const Money equity = step.before.accounts[account].cross_equity - compute_corrected_profit(step, account);
    floor = kept_profit == Money(0) ? Money(0) : std::min(floor, equity - kept_profit);
    const auto is_order = [](const FillEvent& fill) {
      return fill.type == FillType::maker || fill.type == FillType::taker;
    };
    // An account that spent the profit before the pause may still pay for closing a position.
    if (floor < Money(0) && std::ranges::any_of(select_events<FillEvent>(step.events, account), is_order)) continue;
    // Positions can close at a stale mark, which leaves less profit to keep.
    const Money remaining_profit =
        step.kind == StepKind::action ? compute_kept_profit(step.after, account) : kept_profit;
    if (step.after.accounts[account].cross_equity - remaining_profit < floor)
      return make_error("profit at a paused mark paid for a loss in another market");
  }
  return {};
}

// A finished hour is charged at the first fresh mark.
std::vector<__int128> PromiseChecker::take_charged_funding(const Step& step) {
  std::vector<__int128> charges(due_funding_.size());
  for (size_t id = 0; id < charges.size(); ++id) {
    const MarketView& market = step.after.markets[id];
    const MarketStatus& status = market.status;
    if (status.funding_time_ms != step.before.markets[id].status.funding_time_ms)
      due_funding_[id] += __int128{compute_value(market, status.oracle_price, 1)} * status.funding_rate_ppb;
    if (is_active(status) || status.state == MarketState::settled) charges[id] = std::exchange(due_funding_[id], 0);
  }
  return charges;
}

void PromiseChecker::check_step(const Step& step) {
  const auto record_error = [&](const Result<>& result) {
    if (!result) violations_.insert(result.error().message);
  };
  record_error(check_totals(step.after));
  record_error(check_solvency(step));
  record_error(coalitions_.check_step(step));
  record_error(pauses_.check_step(step));
  record_error(check_events(step));
  const std::vector<__int128> charges =
      step.kind == StepKind::action ? std::vector<__int128>() : take_charged_funding(step);
  std::vector<Money> floors;
  for (AccountIndex account = 0; account < step.after.accounts.size(); ++account) {
    floors.push_back(pauses_.compute_safe_equity(step.before, account));
    record_error(check_isolation(step, account));
    if (step.kind != StepKind::action) record_error(check_account(step, account, charges, floors.back()));
    if (step.kind == StepKind::block_end) record_error(check_settlements(step.after, step.after.accounts[account]));
  }
  violations_.merge(check_guarantees(step, floors, std::ranges::count(charges, 0) != std::ssize(charges)));
  pauses_.record_growth(step);
}

}  // namespace tuvalo::exchange::promises
