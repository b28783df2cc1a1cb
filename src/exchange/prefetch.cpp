#include "exchange/prefetch.hpp"

#include <boost/container/static_vector.hpp>

namespace tuvalo::exchange {
namespace {

// An account with a stale valuation reads all of its positions. Those with many are market makers, and already cached.
constexpr size_t max_prefetched_positions = 6;

struct Target {
  const Account* account = nullptr;
  OrderKey key;
  MarketId market = 0;
  OrderIndex order = no_index;
};

using Targets = boost::container::static_vector<Target, prefetch_batch_size>;

void collect_targets(const State& state, std::span<const PendingAction> actions, Targets& placements,
                     Targets& removals) {
  for (const auto& [account, action] : actions.first(std::min(actions.size(), prefetch_batch_size))) {
    if (account >= state.accounts.get_count()) continue;
    const Account* owner = &state.accounts[account];
    prefetch_objects(std::span(owner, 1));
    if (const auto* place = std::get_if<protocol::PlaceOrder>(action)) {
      placements.push_back({owner, {account, place->client_order_id}, place->market});
    } else if (const auto* cancel = std::get_if<protocol::CancelOrder>(action)) {
      removals.push_back({owner, {account, cancel->client_order_id}, cancel->market});
    } else if (const auto* modify = std::get_if<protocol::ModifyOrder>(action)) {
      removals.push_back({owner, {account, modify->client_order_id}, modify->market});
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

void prefetch_actions(const State& state, std::span<const PendingAction> actions) {
  Targets placements;
  Targets removals;
  collect_targets(state, actions, placements, removals);

  for (Targets* targets : {&removals, &placements}) {
    for (Target& target : *targets) target.order = state.books.find_order(target.key);
  }
  for (const Target& target : removals) {
    prefetch_positions(*target.account, target.market);
    if (target.order != no_index) prefetch_line(&state.books[target.order]);
  }
  for (const Target& target : placements) {
    prefetch_positions(*target.account, target.market);
    target.account->used_ids.prefetch();
  }
  for (const Target& target : removals) {
    if (target.order != no_index) state.books.prefetch_neighbors(state.books[target.order]);
  }
  for (const Target& target : placements) {
    const Position* position = target.account->positions.find(target.market);
    if (position != nullptr && position->plain_orders != no_index) prefetch_line(&state.books[position->plain_orders]);
  }
}

}  // namespace tuvalo::exchange
