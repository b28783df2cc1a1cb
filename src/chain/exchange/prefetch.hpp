// Group prefetching. An action follows a chain of dependent pointers, and in a large state each is a cache miss.
// Advancing a batch of actions through that chain one link at a time lets their misses overlap.
#pragma once

#include "exchange/state.hpp"

namespace tuvalo::exchange {

void prefetch_actions(const State& state, std::span<const PendingAction> actions);

// Prefetches all of an account's positions, or only that in `market` if it has many.
void prefetch_positions(const Account& account, MarketId market);

// Prefetches the accounts, their first positions and the first order of each of those.
void prefetch_views(const State& state, std::span<const AccountIndex> accounts);

// For a loop that works through accounts: call advance() once per account.
class AccountPrefetcher {
 public:
  static constexpr size_t batch_size = 16;

  explicit AccountPrefetcher(const State& state, MarketId market = 0) : state_(state), market_(market) {}

  // Once per batch, prefetches the accounts that `get_account` finds in the elements from `next` on.
  template <class Iterator, class Projection = std::identity>
  void advance(Iterator next, const Iterator& end, Projection get_account = {}) {
    if (call_count_++ % batch_size != 0) return;
    std::array<const Account*, batch_size> accounts{};
    size_t count = 0;
    for (; count < batch_size && next != end; ++next, ++count) {
      accounts[count] = &state_.accounts[std::invoke(get_account, *next)];
      prefetch_object(*accounts[count]);
    }
    for (const Account* account : std::span(accounts).first(count)) prefetch_positions(*account, market_);
  }

 private:
  const State& state_;
  MarketId market_;
  size_t call_count_ = 0;
};

// For a taker that meets one cold order and account after another: call advance() with each best order.
class SweepPrefetcher {
 public:
  explicit SweepPrefetcher(const State& state) : state_(state) {}

  void advance(const Order& best) {
    if (++step_count_ % AccountPrefetcher::batch_size == 0) prefetch_batch(best);
  }
  // For a caller that reads neither the accounts nor the order table.
  void skip(const Order& best) {
    if (++step_count_ % AccountPrefetcher::batch_size == 0) prefetch_next_levels(best);
  }

 private:
  void prefetch_next_levels(const Order& best);
  void prefetch_batch(const Order& best);

  const State& state_;
  size_t step_count_ = 0;
  int64_t last_level_key_ = INT64_MAX;  // Levels with sign x price above it were loaded.
};

}  // namespace tuvalo::exchange
