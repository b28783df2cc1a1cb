#include "exchange/prefetch.hpp"

#include <boost/container/static_vector.hpp>

namespace tuvalo::exchange {
namespace {

// An account with a stale valuation reads all of its positions. Those with many are market makers, and already cached.
constexpr size_t max_prefetched_positions = 6;

// Smaller books stay in the cache, and looking up their orders and levels twice only costs time.
constexpr uint32_t min_prefetched_page_count = 512;
constexpr uint32_t min_prefetched_order_count = 1 << 13;

struct Placement {
  const Account* account;
  const protocol::PlaceOrder* order;
};
using Placements = boost::container::static_vector<Placement, prefetch_batch_size>;

// A cancel or a modify.
struct Removal {
  const Account* account;
  size_t key_hash;
  MarketId market;
};
using Removals = boost::container::static_vector<Removal, prefetch_batch_size>;

Placements prefetch_accounts(const State& state, std::span<const PendingAction> actions) {
  std::array<const PendingAction*, prefetch_batch_size> selected;
  size_t count = 0;
  const uint32_t account_count = state.accounts.get_count();
  for (const PendingAction& pending : actions) {
    if (pending.account >= account_count) continue;
    prefetch_object(state.accounts[pending.account]);
    // The kind of an action is unpredictable, so each is written and only a placement is kept.
    selected[count] = &pending;
    count += static_cast<size_t>(std::holds_alternative<protocol::PlaceOrder>(*pending.action));
  }
  Placements placements(count, boost::container::default_init);
  for (size_t index = 0; index < count; ++index) {
    const auto [account, action] = *selected[index];
    placements[index] = {&state.accounts[account], std::get_if<protocol::PlaceOrder>(action)};
  }
  return placements;
}

// Loads each action's slot of the order table.
Removals prefetch_slots(const State& state, std::span<const PendingAction> actions) {
  Removals removals;
  for (const auto& [account, action] : actions) {
    if (account >= state.accounts.get_count()) continue;
    const auto prefetch_slot = [&, index = account](const auto* target, bool is_removal) {
      if (target == nullptr) return false;
      const size_t key_hash = state.books.compute_hash({index, target->client_order_id});
      state.books.prefetch_slot(key_hash);
      if (is_removal) removals.push_back({&state.accounts[index], key_hash, target->market});
      return true;
    };
    if (!prefetch_slot(std::get_if<protocol::PlaceOrder>(action), false) &&
        !prefetch_slot(std::get_if<protocol::CancelOrder>(action), true))
      prefetch_slot(std::get_if<protocol::ModifyOrder>(action), true);
  }
  return removals;
}

// Each loop reads only what an earlier one has prefetched.
void prefetch_books(const State& state, std::span<const PendingAction> actions, Placements placements) {
  const OrderBooks& books = state.books;
  const auto is_unpriced = [&](const Placement& placement) {
    return placement.order->market >= state.markets.size() || placement.order->price.value <= 0;
  };
  placements.erase(std::remove_if(placements.begin(), placements.end(), is_unpriced), placements.end());
  for (const auto& [account, order] : placements) books.prefetch_book(order->market, order->side, order->price.value);
  const Removals removals = prefetch_slots(state, actions);

  for (const auto& [account, order] : placements) {
    books.prefetch_directory(order->market, order->side, order->price.value);
    prefetch_positions(*account, order->market);
  }
  books.prefetch_free_orders(placements.size());
  boost::container::static_vector<const Order*, prefetch_batch_size> orders;
  for (const Removal& removal : removals) {
    const OrderIndex index = books.find_probable_order(removal.key_hash);
    prefetch_positions(*removal.account, removal.market);
    if (index != no_index) prefetch_line(orders.emplace_back(&books[index]));
  }

  boost::container::static_vector<const OrderBooks::Level*, prefetch_batch_size> levels;
  for (const auto& [account, order] : placements) {
    if (const auto* level = books.prefetch_level(order->market, order->side, order->price.value))
      levels.push_back(level);
  }
  for (const Order* order : orders) books.prefetch_neighbors(*order);
  for (const auto& [account, order] : placements) {
    const Position* position = account->positions.find(order->market);
    if (position != nullptr && position->plain_orders.count > 0) prefetch_line(&books[position->plain_orders.first]);
  }
  for (const OrderBooks::Level* level : levels) {
    if (level->last != no_index) prefetch_line(&books[level->last]);
  }
}

}  // namespace

void prefetch_positions(const Account& account, MarketId market) {
  const Positions& positions = account.positions;
  if (positions.get_count() <= max_prefetched_positions) {
    prefetch_objects(std::span(positions.begin(), positions.end()));
  } else if (const Position* position = positions.find(market)) {
    prefetch_object(*position);
  }
}

void prefetch_views(const State& state, std::span<const AccountIndex> accounts) {
  const auto get_first_positions = [&](AccountIndex account) {
    const Positions& positions = state.accounts[account].positions;
    return std::span(positions.begin(), std::min<size_t>(positions.get_count(), max_prefetched_positions));
  };
  for (const AccountIndex account : accounts) prefetch_object(state.accounts[account]);
  for (const AccountIndex account : accounts) prefetch_objects(get_first_positions(account));
  for (const AccountIndex account : accounts) {
    for (const Position& position : get_first_positions(account)) {
      if (position.plain_orders.count > 0) prefetch_line(&state.books[position.plain_orders.first]);
    }
  }
}

void prefetch_actions(const State& state, std::span<const PendingAction> actions) {
  actions = actions.first(std::min(actions.size(), prefetch_batch_size));
  const Placements placements = prefetch_accounts(state, actions);
  if (state.books.get_page_count() >= min_prefetched_page_count ||
      state.books.get_order_count() >= min_prefetched_order_count) {
    prefetch_books(state, actions, placements);
  } else {
    for (const auto& [account, order] : placements) prefetch_positions(*account, order->market);
  }
  for (const Placement& placement : placements) placement.account->used_ids.prefetch_headers();
  for (const auto& [account, order] : placements) account->used_ids.prefetch_runs(order->client_order_id);
}

void SweepPrefetcher::prefetch_next_levels(const Order& best) {
  const OrderBooks& books = state_.books;
  if (get_sign(best.side) * books.get_price(best) > last_level_key_) return;
  boost::container::static_vector<OrderIndex, 64> cursors;
  books.visit_levels(best.market, best.side, [&](int64_t price, const OrderBooks::Level& level) {
    prefetch_line(&books[cursors.emplace_back(level.first)]);
    last_level_key_ = get_sign(best.side) * price - 1;
    return cursors.size() < std::min(cursors.capacity(), step_count_);
  });
  // The look-ahead grows with the sweep, so what it wastes is proportional to the steps taken.
  books.visit_chains({cursors.data(), cursors.size()}, &Order::next_in_level, std::min<size_t>(step_count_ / 16, 128),
                     [](size_t /*chain*/, const Order& /*order*/) {});
}

void SweepPrefetcher::prefetch_batch(const Order& best) {
  prefetch_next_levels(best);
  const OrderBooks& books = state_.books;
  boost::container::static_vector<AccountIndex, AccountPrefetcher::batch_size> makers;
  books.visit_orders(best.market, best.side, [&](const Order& order) {
    makers.push_back(order.account);
    books.prefetch_removal(order);
    return makers.size() < makers.capacity();
  });
  AccountPrefetcher(state_, best.market).advance(makers.begin(), makers.end());
}

}  // namespace tuvalo::exchange
