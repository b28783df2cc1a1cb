#include "frozen/exchange/review.hpp"

#include "frozen/exchange/collateral.hpp"
#include "frozen/exchange/prefetch.hpp"

namespace tuvalo::frozen::exchange {
namespace {

struct Assessment {
  int64_t position_count = 0;
  Wide cross_notional = 0;
  bool is_under_water = false;
  std::optional<int64_t> priority;  // Present if a group under water has a position with a fresh mark.
};

// Lowest first. A group that already had its turn and waits only for liquidity goes behind all others, so that an empty
// book cannot keep the others from theirs.
int64_t compute_priority(const State& state, const Margins& margins, bool is_liquidating) {
  const int64_t ratio =
      clamp_to(divide_down(margins.equity * ratio_scale, margins.maintenance), -max_money, ratio_scale);
  if (margins.equity < 0 && !state.is_before_version_3()) {
    // Other bankruptcies may add a group's reserve to its deficit, so it follows them while its losses are still open.
    return margins.reserve == 0
               ? ratio - ratio_scale
               : static_cast<int64_t>(divide_down(margins.equity * ratio_scale, margins.reserve - margins.equity));
  }
  return is_liquidating && !margins.needs_backstop() ? ratio + ratio_scale : ratio;
}

Assessment assess_account(const State& state, Account& account) {
  Assessment assessment;
  const auto assess_group = [&](const Margins& margins, bool& is_liquidating, bool is_fresh) {
    if (!margins.is_under_water()) {
      is_liquidating = false;
      return;
    }
    assessment.is_under_water = true;
    if (!is_fresh) return;
    assessment.priority =
        std::min(assessment.priority.value_or(INT64_MAX), compute_priority(state, margins, is_liquidating));
  };

  bool is_cross_fresh = false;
  Wide cross_settled_maintenance = 0;
  for (Position& position : account.positions) {
    if (position.size == 0) continue;
    const Market& market = state.markets[position.market];
    ++assessment.position_count;
    const Wide settled_maintenance = compute_settled_maintenance(state, position);
    if (position.is_isolated()) {
      assess_group(release_settled_maintenance(compute_position_margins(market, position), settled_maintenance),
                   position.is_liquidating, market.is_fresh(state.time_ms));
    } else {
      assessment.cross_notional += multiply(position.get_lots(), market.lot_value);
      cross_settled_maintenance += settled_maintenance;
      is_cross_fresh = is_cross_fresh || market.is_fresh(state.time_ms);
    }
  }
  assess_group(release_settled_maintenance(get_cross_margins(state, account), cross_settled_maintenance),
               account.is_liquidating, is_cross_fresh);
  return assessment;
}

void queue_liquidation(State& state, AccountIndex index, int64_t priority) {
  const int64_t old_priority = std::exchange(state.accounts[index].liquidation_priority, priority);
  if (old_priority != no_level) state.liquidation_queue.erase({old_priority, index});
  state.liquidation_queue.emplace(priority, index);
}

// The share of its value that every position of the group can lose without the group going under water. A short's
// maintenance margin grows by up to half of its loss, and each position can lose 2 micro-USD more to rounding.
int64_t compute_safe_move(const Margins& margins, Wide notional, int64_t position_count) {
  const Wide slack = std::max<Wide>(margins.equity - margins.maintenance - 2 * Wide{position_count}, 0);
  // The cap keeps the levels of well-funded accounts from moving with every fill.
  return slack >= notional ? ratio_scale / 2
                           : clamp_to(divide_down(2 * slack * ratio_scale, 3 * notional), 0, ratio_scale / 2);
}

void index_position(Market& market, AccountIndex account, Position& position, int64_t safe_move) {
  const int64_t current = market.get_review_level(position.get_side());
  const auto distance = static_cast<int64_t>(multiply(market.lot_value, safe_move) / ratio_scale);
  if (position.review_level >= current - distance && position.review_level <= current) return;
  auto& index = market.review_index[position.get_side()];
  if (position.review_level != no_level) index.erase({position.review_level, account});
  // Using only 3/4 of the distance lets the level stay through most later fills.
  position.review_level = current - distance * 3 / 4;
  index.emplace(position.review_level, account);
}

void index_account(State& state, AccountIndex index, const Assessment& assessment) {
  Account& account = state.accounts[index];
  const int64_t cross_move = compute_safe_move(account.cross, assessment.cross_notional, assessment.position_count);
  for (Position& position : account.positions) {
    if (position.size == 0) continue;
    Market& market = state.markets[position.market];
    const int64_t safe_move = position.is_isolated()
                                  ? compute_safe_move(compute_position_margins(market, position),
                                                      multiply(position.get_lots(), market.lot_value), 1)
                                  : cross_move;
    index_position(market, index, position, safe_move);
  }
}

// Values the accounts whose level was crossed. New levels for the healthy ones can wait in the review queue.
bool discover_accounts(State& state, Market& market, Side side, int64_t& work) {
  auto& index = market.review_index[side];
  AccountPrefetcher prefetcher(state, market.id);
  auto entry = index.begin();
  for (; entry != index.end() && entry->first > market.get_review_level(side) && --work >= 0; ++entry) {
    prefetcher.advance(entry, index.end(), &RankedAccount::second);
    const AccountIndex owner = entry->second;
    Account& account = state.accounts[owner];
    account.positions.find(market.id)->review_level = no_level;
    if (std::exchange(state.get_block_work(account).is_discovered, true)) continue;
    const Assessment assessment = assess_account(state, account);
    work -= assessment.position_count;
    if (assessment.priority) {
      queue_liquidation(state, owner, *assessment.priority);
    } else {
      state.queue_review(owner);
    }
  }
  index.erase(index.begin(), entry);
  return index.empty() || index.begin()->first <= market.get_review_level(side);
}

void drain_review_queue(State& state, int64_t work) {
  AccountPrefetcher prefetcher(state);
  for (size_t count = state.review_queue.size(); count > 0 && work > 0; --count) {
    prefetcher.advance(state.review_queue.begin(), state.review_queue.end());
    const AccountIndex index = state.review_queue.front();
    state.review_queue.pop_front();
    state.accounts[index].is_in_review_queue = false;
    const Assessment assessment = assess_account(state, state.accounts[index]);
    work -= 1 + assessment.position_count;
    if (assessment.priority) {
      queue_liquidation(state, index, *assessment.priority);
    } else if (assessment.is_under_water) {
      state.queue_review(index);
    } else {
      index_account(state, index, assessment);
      cancel_unbacked_orders(state, index);
    }
  }
}

}  // namespace

std::vector<AccountIndex> list_accounts_at_risk(const State& state) {
  std::vector<AccountIndex> accounts(state.review_queue.begin(), state.review_queue.end());
  for (const auto& [priority, account] : state.liquidation_queue) accounts.push_back(account);
  for (const Market& market : state.markets) {
    for (const Side side : both_sides) {
      for (const auto& [level, account] : market.review_index[side]) {
        if (level <= market.get_review_level(side)) break;
        accounts.push_back(account);
      }
    }
  }
  std::ranges::sort(accounts);
  accounts.erase(std::unique(accounts.begin(), accounts.end()), accounts.end());
  return accounts;
}

void queue_if_under_water(State& state, AccountIndex index) {
  if (const auto priority = assess_account(state, state.accounts[index]).priority)
    queue_liquidation(state, index, *priority);
}

bool review_accounts(State& state) {
  // Matching waits for these, so neither a backlog of reviews nor the priority from an earlier mark may delay them.
  for (const AccountIndex index : state.bankrupt_accounts) queue_if_under_water(state, index);
  int64_t work = discovery_work_per_block;
  bool is_complete = true;
  // The first market rotates, so that one market's backlog cannot starve another.
  for (size_t offset = 0; offset < state.markets.size() && is_complete; ++offset) {
    Market& market = state.markets[(state.height + offset) % state.markets.size()];
    is_complete =
        discover_accounts(state, market, Side::buy, work) && discover_accounts(state, market, Side::sell, work);
  }
  drain_review_queue(state, state.is_version_1() ? review_work_per_block
                                                 : std::clamp(work, min_review_work_per_block, review_work_per_block));
  return is_complete;
}

}  // namespace tuvalo::frozen::exchange
