#include "execution/list_pages.hpp"

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <numeric>

namespace tuvalo::execution {

using namespace protocol;

namespace {

void sort_distinct_ids(std::vector<ClientOrderId>& ids) {
  boost::sort::pdqsort(ids.begin(), ids.end());
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
}

}  // namespace

ListPageMaker::ListPageMaker(const StateData& state, const Effects& effects)
    : state_(state),
      effects_(effects),
      event_indexes_(effects.events.size()),
      group_offsets_(effects.accounts.size() + 1) {
  for (const RawEvent& event : effects.events) ++group_offsets_[event.slot];
  std::partial_sum(group_offsets_.begin(), group_offsets_.end(), group_offsets_.begin());
  for (size_t index = effects.events.size(); index-- > 0;)
    event_indexes_[--group_offsets_[effects.events[index].slot]] = static_cast<uint32_t>(index);
}

ListPage ListPageMaker::make_page(exchange::AccountIndex index, bool is_scheduled) const {
  const Account& account = state_.accounts[index];
  const exchange::Exchange& exchange = state_.exchange;
  const bool is_updated = account.update_height == state_.cursor.height;
  const Height base_height = is_updated ? effects_.accounts[account.slot].previous_height : account.update_height;
  const bool is_short = count_list_entries(exchange, index) <= max_short_list_count;
  if (is_scheduled || is_short || base_height == Height(0))
    return {.open_orders = exchange.list_open_orders(index), .used_id_runs = exchange.list_used_id_runs(index)};

  if (!is_updated) return {base_height};
  ListPage page{base_height};
  std::vector<ClientOrderId> accepted_ids;
  for (uint32_t offset = group_offsets_[account.slot]; offset < group_offsets_[account.slot + 1]; ++offset) {
    const TradingEvent& event = effects_.events[event_indexes_[offset]].event;
    if (const std::optional<ClientOrderId> id = find_client_order_id(event)) page.changed_ids.push_back(*id);
    // The exchange does not remember the ids that it gives to attached orders.
    if (const auto* accepted = std::get_if<OrderAcceptedEvent>(&event); accepted && !accepted->order.is_attached)
      accepted_ids.push_back(accepted->order.client_order_id);
  }
  sort_distinct_ids(page.changed_ids);
  page.open_orders = exchange.find_open_orders(index, page.changed_ids);
  // A bulk cancel need not update its account, so this covers every block since the previous update. No open order has
  // one of these ids.
  if (const auto ids = exchange.list_deferred_cancels(index, base_height.value); !ids.empty()) {
    page.changed_ids.insert(page.changed_ids.end(), ids.begin(), ids.end());
    sort_distinct_ids(page.changed_ids);
  }
  std::ranges::sort(accepted_ids);
  for (const ClientOrderId id : accepted_ids) append_id_run(page.used_id_runs, {id, id});
  return page;
}

}  // namespace tuvalo::execution
