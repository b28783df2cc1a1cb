// Moving the marks to the reports, and closing on the way the groups that they would bankrupt.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

// Division rounds toward the start.
int64_t Model::get_mark_at_step(MarketId market, int64_t step) const {
  const Listing& listing = listings_[market];
  if (listing.move_ticks == 0) return listing.mark;
  return listing.move_start + static_cast<int64_t>(Integer(listing.move_ticks) * step / move_.step_count);
}

// The step before the first later one at which both lower bounds of the group's spendable equity are negative.
std::optional<int64_t> Model::find_closing_step(AccountIndex account, Group group) const {
  Integer start = group ? get_holding(account, *group).margin : traders_[account].cash;
  Integer corrected_profit;
  Integer funding;
  bool is_correction = false;
  Integer loss;
  Integer gain;
  Integer rounding;
  bool is_moving = false;
  for (const MarketId market : list_markets(account, group)) {
    const Listing& listing = listings_[market];
    const Holding& holding = get_holding(account, market);
    start += get_value(market, get_mark_at_step(market, 0), holding.size) -
             holding.size.sign() * holding.entry_notional -
             round_up(holding.size * (listing.funding_index + listing.move_funding - holding.funding_index), billion);
    const Integer change = get_value(market, listing.move_ticks, holding.size);
    (change < 0 ? loss : gain) += abs(change);
    if (change < 0 && listing.awaits_correction)
      corrected_profit += std::min<Integer>(-change, get_doubtful_gain(account, market, listing.move_start));
    funding += holding.size * (listing.move_funding + listing.applied_funding);
    is_correction |= change != 0 && listing.awaits_correction;
    if (change > 0 && std::abs(listing.move_ticks) < move_.step_count)
      rounding += get_value(market, 1, abs(holding.size));
    is_moving |= listing.move_ticks != 0 || listing.move_funding != 0;
  }
  Integer floor = get_equity(account, group) - get_spendable_equity(account, group);
  if (is_correction) floor = std::clamp<Integer>(start + round_up(funding, billion) - corrected_profit, 0, floor);
  floor = std::max(floor, get_hedge_floor(account, group));
  if (start + gain - loss >= floor) floor = 0;
  start -= floor;
  if (!is_moving || start >= loss) return std::nullopt;

  const Integer count = move_.step_count;
  std::set<Integer> candidates{move_.step + 1};
  if (loss > 0) candidates.insert(round_down(start * count, loss) + 1);
  if (loss > gain) candidates.insert(round_down((start - rounding) * count, loss - gain) + 1);
  for (const Integer& step : candidates) {
    if (step > move_.step && step <= count && start * count < loss * step &&
        (start - rounding) * count < (loss - gain) * step)
      return static_cast<int64_t>(step) - (bug_ == Bug::closes_one_step_late && step < count ? 0 : 1);
  }
  return std::nullopt;
}

void Model::check_account(AccountIndex account) {
  if (const auto old = move_.closing_steps.extract(account)) move_.closing_queue.erase({old.mapped(), account});
  std::set<int64_t> steps;
  for (const Group group : list_groups(account)) {
    if (const auto step = find_closing_step(account, group)) steps.insert(*step);
  }
  if (steps.empty()) return;
  move_.closing_steps[account] = *steps.begin();
  move_.closing_queue.emplace(*steps.begin(), account);
}

// Returns the work.
int64_t Model::check_changed_accounts() {
  int64_t work = 0;
  for (const AccountIndex account : std::exchange(move_.changed_accounts, {})) {
    check_account(account);
    work += count_positions(account) / 8;
  }
  return work;
}

void Model::start_move() {
  for (size_t market = 0; market < listings_.size(); ++market) {
    Listing& listing = listings_[market];
    if (!is_fresh(market) || (listing.mark == listing.report && listing.due_funding == 0)) continue;
    listing.move_start = listing.mark;
    listing.move_ticks = listing.report - listing.mark;
    listing.move_funding = listing.due_funding;
    move_.step_count = std::max<int64_t>({move_.step_count, std::abs(listing.move_ticks), 1});
  }
  if (move_.step_count > 0) move_.changed_accounts.insert(review_queue_.begin(), review_queue_.end());
}

// No mark passes both its start and its latest report by more than the tolerance, or moves without a fresh report.
int64_t Model::find_last_step() const {
  Integer last_step = move_.step_count;
  for (size_t market = 0; market < listings_.size(); ++market) {
    const Listing& listing = listings_[market];
    if ((listing.move_ticks != 0 || listing.move_funding != 0) && !is_fresh(market)) return move_.step;
    const Integer ticks = listing.move_ticks;
    if (ticks == 0) continue;
    const Integer allowed_ticks =
        std::max<Integer>(ticks.sign() * (listing.report - listing.move_start), 0) + get_lag_tolerance(market);
    last_step = std::min(last_step, allowed_ticks * move_.step_count / abs(ticks));
  }
  return std::max(static_cast<int64_t>(last_step), move_.step);
}

void Model::advance_marks(int64_t step) {
  if (std::exchange(move_.step, step) == step) return;
  for (size_t market = 0; market < listings_.size(); ++market) {
    Listing& listing = listings_[market];
    listing.mark = get_mark_at_step(market, step);
    update_trailing_stops(market);
    listing.funding_index += listing.move_funding;
    listing.due_funding -= listing.move_funding;
    listing.applied_funding += listing.move_funding;
    listing.funding_drift += 2 * round_up(abs(std::exchange(listing.move_funding, 0)), billion);
  }
  work_.liquidation -= std::ssize(listings_) / 8;
  invalidate_valuations();
}

// Returns false if the block's work ran out first.
bool Model::continue_move() {
  const int64_t last_step = find_last_step();
  const bool is_discovered = last_step == move_.step || discover_accounts();
  check_changed_accounts();
  if (!is_discovered) return false;
  while (!move_.closing_queue.empty() && move_.closing_queue.begin()->first < last_step) {
    if (!can_liquidate()) return false;
    const auto [step, account] = *move_.closing_queue.begin();
    advance_marks(step);
    run_turn(account, Turn::closing, [&, index = account](Group group) {
      const auto closing_step = find_closing_step(index, group);
      return closing_step && *closing_step <= move_.step + (bug_ == Bug::closes_one_step_late ? 1 : 0);
    });
    work_.liquidation -= check_changed_accounts();
  }
  advance_marks(last_step);
  return true;
}

void Model::update_marks() {
  if (move_.step_count == 0 && !is_review_behind_) start_move();
  if (move_.step_count > 0 && !continue_move()) return;
  const bool is_complete = move_.step == move_.step_count;
  move_ = {};
  for (size_t market = 0; market < listings_.size(); ++market) {
    Listing& listing = listings_[market];
    if (is_trusted(market) && ((is_complete && listing.move_ticks != 0) || listing.mark == listing.report))
      listing.awaits_correction = false;
    listing.move_ticks = 0;
    listing.move_funding = 0;
    listing.applied_funding = 0;
  }
}

}  // namespace tuvalo::reference
