#include "exchange/prefetch.hpp"

#include <boost/container/static_vector.hpp>

namespace tuvalo::exchange {
namespace {

// An account with a stale valuation reads all of its positions. Those with many are market makers, and already cached.
constexpr size_t max_prefetched_positions = 6;

// Smaller books stay in the cache, and looking up their levels twice only costs time.
constexpr uint32_t min_orders_to_prefetch_levels = 1 << 15;

using Levels = boost::container::static_vector<const OrderBooks::Level*, prefetch_batch_size>;

struct Target {
  const Account* account;
  size_t key_hash;
  MarketId market;
};

// Placements fill `targets` from the front, and cancels and modifies from the back.
struct Batch {
  std::array<Target, prefetch_batch_size> targets;
  size_t placement_end = 0;
  size_t removal_begin = prefetch_batch_size;

  std::span<const Target> get_placements() const { return std::span(targets).first(placement_end); }
  std::span<const Target> get_removals() const { return std::span(targets).subspan(removal_begin); }
};

void collect_targets(const State& state, std::span<const PendingAction> actions, Batch& batch) {
  for (const auto& [account, action] : actions) {
    if (account >= state.accounts.get_count()) continue;
    const Account* owner = &state.accounts[account];
    prefetch_objects(std::span(owner, 1));
    ClientOrderId client_order_id = 0;
    MarketId market = 0;
    const auto read_target = [&](const auto* order_action) {
      if (order_action == nullptr) return false;
      client_order_id = order_action->client_order_id;
      market = order_action->market;
      return true;
    };
    if (!read_target(std::get_if<protocol::PlaceOrder>(action)) &&
        !read_target(std::get_if<protocol::CancelOrder>(action)) &&
        !read_target(std::get_if<protocol::ModifyOrder>(action))) {
      continue;
    }
    const Target target{owner, state.books.compute_hash({account, client_order_id}), market};
    state.books.prefetch_slot(target.key_hash);
    // The kind of an action is unpredictable, so the target is written to both ends and only one of them advances.
    const auto is_placement = static_cast<size_t>(std::holds_alternative<protocol::PlaceOrder>(*action));
    batch.targets[batch.placement_end] = target;
    batch.targets[batch.removal_begin - 1] = target;
    batch.placement_end += is_placement;
    batch.removal_begin -= 1 - is_placement;
  }
}

void prefetch_levels(const State& state, std::span<const PendingAction> actions, Levels& levels) {
  for (const PendingAction& pending : actions) {
    const auto* order = std::get_if<protocol::PlaceOrder>(pending.action);
    if (order == nullptr || order->market >= state.markets.size() || order->price.value <= 0) continue;
    if (const auto* level = state.books.find_cached_level(order->market, order->side, order->price.value)) {
      prefetch_line(levels.emplace_back(level));
    }
  }
}

}  // namespace

void prefetch_positions(const Account& account, MarketId market) {
  const Positions& positions = account.positions;
  if (positions.get_count() <= max_prefetched_positions) {
    prefetch_objects(std::span(positions.begin(), positions.end()));
  } else if (const Position* position = positions.find(market)) {
    prefetch_objects(std::span(position, 1));
  }
}

void prefetch_views(const State& state, std::span<const AccountIndex> accounts) {
  const auto get_first_positions = [&](AccountIndex account) {
    const Positions& positions = state.accounts[account].positions;
    return std::span(positions.begin(), std::min<size_t>(positions.get_count(), max_prefetched_positions));
  };
  for (const AccountIndex account : accounts) prefetch_objects(std::span<const Account>(&state.accounts[account], 1));
  for (const AccountIndex account : accounts) prefetch_objects(get_first_positions(account));
  for (const AccountIndex account : accounts) {
    for (const Position& position : get_first_positions(account)) {
      if (position.plain_orders.count > 0) prefetch_line(&state.books[position.plain_orders.first]);
    }
  }
}

void prefetch_actions(const State& state, std::span<const PendingAction> actions) {
  actions = actions.first(std::min(actions.size(), prefetch_batch_size));
  Batch batch;
  collect_targets(state, actions, batch);
  Levels levels;
  if (state.books.get_order_count() >= min_orders_to_prefetch_levels) prefetch_levels(state, actions, levels);
  boost::container::static_vector<const Order*, prefetch_batch_size> orders;
  for (const Target& target : batch.get_removals()) {
    const OrderIndex index = state.books.find_probable_order(target.key_hash);
    prefetch_positions(*target.account, target.market);
    if (index == no_index) continue;
    orders.push_back(&state.books[index]);
    prefetch_line(orders.back());
  }
  for (const Target& target : batch.get_placements()) prefetch_positions(*target.account, target.market);
  for (const OrderBooks::Level* level : levels) {
    if (level->last != no_index) prefetch_line(&state.books[level->last]);
  }
  for (const Order* order : orders) state.books.prefetch_neighbors(*order);
  for (const Target& target : batch.get_placements()) {
    const Position* position = target.account->positions.find(target.market);
    if (position != nullptr && position->plain_orders.count > 0) {
      prefetch_line(&state.books[position->plain_orders.first]);
    }
  }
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
