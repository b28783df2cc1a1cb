#include "exchange/bulk_cancel.hpp"

#include <boost/unordered/unordered_flat_set.hpp>

#include "exchange/open_orders.hpp"
#include "exchange/prefetch.hpp"

namespace tuvalo::exchange {
namespace {

using protocol::CancelScope;

// The open orders of one account that pass a filter.
class Selection {
 public:
  Selection(State& state, AccountIndex account, const CancelFilter& filter)
      : state_(state), index_(account), account_(state.accounts[account]), filter_(filter) {}

  int64_t count_orders() {
    int64_t count = 0;
    visit_lists([&](const Position& /*position*/, const OrderList& list) { count += list.count; });
    visit_triggers([&](const TriggerOrder& /*trigger*/) { ++count; });
    return count;
  }

  void remove_orders(CancelReason reason) {
    boost::container::small_vector<std::pair<ClientOrderId, OrderIndex>, 16> orders;
    const OrderBooks& books = state_.books;
    visit_lists([&](const Position& /*position*/, const OrderList& list) { prefetch_line(&books[list.first]); });
    visit_lists([&](const Position& /*position*/, const OrderList& list) {
      books.visit_list(list, [&](OrderIndex index, const Order& order) {
        orders.emplace_back(order.client_order_id, index);
        books.prefetch_removal(order);
      });
    });
    std::ranges::sort(orders);
    for (const auto& [client_order_id, index] : orders) cancel_resting_order(state_, index, reason);

    std::vector<ClientOrderId> ids;
    visit_triggers([&](const TriggerOrder& trigger) { ids.push_back(trigger.order.client_order_id); });
    for (const ClientOrderId id : ids) cancel_trigger_order(state_, {index_, id}, reason);
  }

  // Returns the number of lists and trigger orders marked.
  int64_t mark_orders(CancelReason reason) {
    int64_t count = 0;
    visit_lists([&](Position& position, OrderList& list) {
      if (&list == &position.plain_orders) {
        for (const Side side : both_sides) {
          add_open_size(state_.markets[position.market], position, side, -position.open_size[side], account_.cross);
        }
      }
      account_.resting_order_count -= list.count;
      queue_cancelled_list(state_, index_, position, {list, reason, state_.height});
      list = {.generation = list.generation + 1U};
      ++count;
    });
    visit_triggers([&](TriggerOrder& trigger) {
      mark_trigger_cancelled(state_, index_, trigger, reason);
      ++count;
    });
    return count;
  }

 private:
  void visit_lists(auto&& visit) {
    const auto visit_position = [&](Position& position) {
      if (position.reduce_only_orders.count > 0 && !filter_.is_quotes_only)
        visit(position, position.reduce_only_orders);
      if (position.plain_orders.count > 0 && !filter_.reduce_only_side) visit(position, position.plain_orders);
    };
    if (filter_.scope == CancelScope::triggers || account_.resting_order_count == 0) return;
    if (!filter_.market) {
      for (Position& position : account_.positions) visit_position(position);
    } else if (Position* position = account_.positions.find(*filter_.market)) {
      visit_position(*position);
    }
  }

  void visit_triggers(auto&& visit) {
    if (account_.trigger_count == 0 || filter_.is_quotes_only ||
        (filter_.scope == CancelScope::resting && state_.fired_triggers.empty()))
      return;
    visit_trigger_orders(state_, index_, [&](TriggerOrder& trigger) {
      const protocol::PlaceOrder& order = trigger.order;
      if (trigger.cancel_reason || filter_.market.value_or(order.market) != order.market) return;
      if (filter_.spares_due_isolated_triggers && is_due_for_isolated_position(trigger)) return;
      if (filter_.spares_protective && trigger.is_protective()) return;
      const CancelScope scope = trigger.phase == TriggerPhase::fired ? CancelScope::resting : CancelScope::triggers;
      if (filter_.scope != CancelScope::all && filter_.scope != scope) return;
      if (!filter_.reduce_only_side ||
          (order.reduce_only && order.side == filter_.reduce_only_side && trigger.phase != TriggerPhase::unfilled))
        visit(trigger);
    });
  }

  bool is_due_for_isolated_position(const TriggerOrder& trigger) const {
    const protocol::PlaceOrder& order = trigger.order;
    const Market& market = state_.markets[order.market];
    const Position* position = account_.positions.find(order.market);
    return position != nullptr && position->is_isolated() && position->get_closable_lots(order.side) > 0 &&
           market.is_active(state_.time_ms) && is_trigger_due(state_, trigger, market.get_report());
  }

  State& state_;
  AccountIndex index_;
  Account& account_;
  CancelFilter filter_;
};

// Overlaps the cache misses of one turn's removals.
void prefetch_removals(const OrderBooks& books, const Account& account, const CancelledLists& lists) {
  int64_t count = 0;
  for (auto list = lists.begin(); list != lists.end() && count++ < deferred_cancels_per_turn; ++list) {
    prefetch_line(&books[list->orders.first]);
  }
  count = 0;
  for (const CancelledList& list : lists) {
    for (OrderIndex index = list.orders.first; index != no_index; index = books[index].next_in_position) {
      if (count++ == deferred_cancels_per_turn) return;
      books.prefetch_removal(books[index]);
      prefetch_line(&account.positions.find(books[index].market)->cancelled_list_count);
    }
  }
}

// Returns the number of orders removed, which is below `deferred_cancels_per_turn` only if none is left.
int64_t remove_account_orders(State& state, AccountIndex account, CancelledLists& lists) {
  prefetch_removals(state.books, state.accounts[account], lists);
  int64_t count = 0;
  for (; count < deferred_cancels_per_turn && !lists.empty(); ++count) {
    auto& [orders, reason, height] = lists.front();
    const Order order = state.books[orders.first];
    report_cancel(state, account, {order.client_order_id, order.market, reason, Size(order.size)});
    if (order.has_terms) erase_order_terms(state, {account, order.client_order_id});
    state.books.remove(orders.first, orders);
    if (orders.count > 0) continue;
    --state.accounts[account].positions.find(order.market)->cancelled_list_count;
    lists.pop_front();
  }
  if (state.accounts[account].cancelled_trigger_count == 0) return count;
  std::vector<ClientOrderId> ids;
  visit_trigger_orders(state, account, [&](const TriggerOrder& trigger) {
    if (trigger.cancel_reason && count + std::ssize(ids) < deferred_cancels_per_turn) {
      ids.push_back(trigger.order.client_order_id);
    }
  });
  for (const ClientOrderId id : ids) cancel_trigger_order(state, {account, id}, CancelReason::cancel_all);
  return count + std::ssize(ids);
}

// is_cancelled() takes two cache misses for each order. A set of the cancelled lists is far smaller than the accounts.
void detach_all_cancelled_orders(State& state) {
  const auto get_list_key = [](const Order& order) {
    return std::pair(uint64_t{order.account} << 32 | order.market, order.generation << 1 | (order.reduce_only ? 1 : 0));
  };
  boost::unordered_flat_set<std::pair<uint64_t, uint32_t>> list_keys;
  for (const auto& [account, lists] : state.cancelled_orders) {
    for (const CancelledList& list : lists) {
      // A list from a snapshot is detached, and its generation may be that of an open one.
      const Order& order = state.books[list.orders.first];
      if (is_of_old_generation(state, order)) list_keys.insert(get_list_key(order));
    }
  }
  state.books.detach_where([&](const Order& order) { return list_keys.contains(get_list_key(order)); });
}

}  // namespace

int64_t cancel_orders(State& state, AccountIndex account, const CancelFilter& filter, CancelReason reason) {
  Selection selection(state, account, filter);
  const int64_t count = selection.count_orders();
  if (count == 0) return 0;
  if (count > std::max(state.budget.bulk_cancels, guaranteed_cancels_per_action)) {
    return selection.mark_orders(reason);
  }
  state.budget.bulk_cancels -= count;
  selection.remove_orders(reason);
  return count;
}

void queue_cancelled_list(State& state, AccountIndex account, Position& position, const CancelledList& list) {
  ++position.cancelled_list_count;
  state.cancelled_orders[account].push_back(list);
}

void mark_trigger_cancelled(State& state, AccountIndex account, TriggerOrder& trigger, CancelReason reason) {
  state.accounts[account].protective_count -= trigger.is_protective() ? 1 : 0;
  if (trigger.get_expiry_time_ms() != 0)
    state.expiry_queue.erase({trigger.get_expiry_time_ms(), {account, trigger.order.client_order_id}});
  trigger.cancel_reason = reason;
  --state.accounts[account].trigger_count;
  if (state.accounts[account].cancelled_trigger_count++ == 0) state.cancelled_orders.try_emplace(account);
}

void cancel_expired_orders(State& state) {
  auto& queue = state.expiry_queue;
  for (int64_t count = 0; count < expiries_per_block && !queue.empty() && queue.begin()->first <= state.time_ms;
       ++count) {
    const OrderKey key = queue.extract(queue.begin()).value().second;
    const OrderIndex index = state.books.find_order(key);
    if (index == no_index) {
      cancel_trigger_order(state, key, CancelReason::good_till_date);
    } else if (is_cancelled(state, state.books[index])) {
      // Marking a list cannot visit its orders, so their expiries stay in the queue and use the budget.
      state.order_terms.at(key).expiry_time_ms = 0;
    } else {
      cancel_resting_order(state, index, CancelReason::good_till_date);
    }
  }
}

void remove_cancelled_orders(State& state) {
  auto& accounts = state.cancelled_orders;
  int64_t budget = std::max(state.budget.bulk_cancels, min_deferred_cancels_per_block);
  for (auto entry = accounts.lower_bound(state.next_removal_account); budget > 0 && !accounts.empty();) {
    if (entry == accounts.end()) entry = accounts.begin();
    if (const auto next = std::next(entry); next != accounts.end()) {
      prefetch_object(state.accounts[next->first]);
      prefetch_objects(std::span<const CancelledList>(
          next->second.data(), std::min<size_t>(next->second.size(), deferred_cancels_per_turn)));
    }
    const int64_t count = remove_account_orders(state, entry->first, entry->second);
    budget -= count;
    // An entry with nothing left is not encoded, so it must not move the cursor.
    if (count > 0) state.next_removal_account = entry->first + 1;
    entry = count < deferred_cancels_per_turn ? accounts.erase(entry) : std::next(entry);
  }
}

void detach_cancelled_prefix(State& state, MarketId market, Side side, int64_t limit_price) {
  SweepPrefetcher prefetcher(state);
  while (true) {
    const OrderIndex index = state.books.find_match(market, side, limit_price);
    if (index == no_index || !is_cancelled(state, state.books[index])) return;
    prefetcher.skip(state.books[index]);
    state.books.detach(index);
    // Following a link costs several times as much as scanning an order.
    if (++state.budget.skipped_order_count <= state.books.get_peak_order_count() / 16) continue;
    state.budget.skipped_order_count = 0;
    return detach_all_cancelled_orders(state);
  }
}

}  // namespace tuvalo::exchange
