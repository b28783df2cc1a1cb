// The ids that the chain has accepted for orders which the store lacks, and whether the store knows all of them.
#include <bit>

#include "exchange/id_runs.hpp"
#include "exchange/limits.hpp"
#include "gateway/order_store.hpp"

namespace tuvalo::gateway {
namespace {

using namespace protocol;
using exchange::forgotten_ids_marker;

// From it on, the chain forgets only derived ids, and then marks the account with forgotten_ids_marker.
constexpr ProtocolVersion derived_id_window_version = 3;

const UsedIdRun* find_run(const std::vector<UsedIdRun>& runs, ClientOrderId id) {
  const auto run = std::ranges::lower_bound(runs, id, {}, &UsedIdRun::second);
  return run != runs.end() && run->first <= id ? &*run : nullptr;
}

}  // namespace

void OrderStore::apply_record(const ProtocolVersionRead& record) { protocol_version_ = record.version; }

void OrderStore::apply_record(const UsedIdsLoaded& record) {
  if (needs_reload_ && !history_gaps_.empty()) add_unlisted_ids(record);
  used_id_runs_ = record.runs;
  for (const auto& [first, last] : record.runs) {
    // A derived id is a hash, and so a run of its own.
    const Order* known = find_order_by_chain_id(first);
    if (first == last && (known == nullptr || !known->was_accepted())) unseen_chain_ids_.insert(first);
  }
  if (lost_orders_ == LostOrders::unprovable && includes_lost_orders(record, first_lost_id_, lost_after_height_))
    lost_orders_ = LostOrders::resolved;
  // The ids that the chain has forgotten belong to unlisted orders too.
  if (lost_orders_ == LostOrders::unprovable && needs_reload_ && !history_gaps_.empty())
    unlisted_chain_ids_.insert(forgotten_ids_marker);
  for (auto& [id, order] : orders_) {
    if (order.is_acceptance_unknown) resolve_acceptance(order, record);
  }
}

// An id that was used since the previous load, and that has no order, belongs to an order that began in a gap.
void OrderStore::add_unlisted_ids(const UsedIdsLoaded& record) {
  if (unlisted_chain_ids_.empty()) {
    unlisted_orders_.start_time_ms = history_gaps_.front().start_time_ms;
    unlisted_orders_.previous_id = get_next_order_id() - 1;
  }
  unlisted_orders_.end_time_ms = history_gaps_.back().end_time_ms;
  unlisted_orders_.max_id = get_next_order_id();
  for (const auto& [first, last] : record.runs) {
    for (ClientOrderId id = first; unlisted_chain_ids_.size() < max_unlisted_id_count; ++id) {
      const Order* known = find_order_by_chain_id(id);
      if (const UsedIdRun* earlier = find_run(used_id_runs_, id)) {
        id = earlier->second;
      } else if ((known == nullptr || known->had_no_effect()) && !unseen_chain_ids_.contains(id) &&
                 id != forgotten_ids_marker) {
        unlisted_chain_ids_.insert(id);
      }
      if (id >= last) break;
    }
  }
}

// Every used id without an order may belong to an order from before the journal.
void OrderStore::add_earlier_unlisted_ids(uint64_t end_time_ms) {
  const MissingRows range{0, end_time_ms, 0, orders_.empty() ? get_next_order_id() : orders_.begin()->first};
  if (unlisted_chain_ids_.empty()) unlisted_orders_ = range;
  const size_t earlier_count = unlisted_chain_ids_.size();
  for (const auto& [first, last] : used_id_runs_) {
    for (ClientOrderId id = first; unlisted_chain_ids_.size() < max_unlisted_id_count; ++id) {
      if (find_order_by_chain_id(id) == nullptr) unlisted_chain_ids_.insert(id);
      if (id >= last) break;
    }
  }
  if (unlisted_chain_ids_.size() > earlier_count) unlisted_orders_.merge(range);
}

// The chain does not record the ids of attached orders, and the statement shows only those that filled.
void OrderStore::add_unlisted_attachments(const Order& entry, const HistoryGap& gap) {
  if (entry.terms.client_order_id >= first_attached_order_id) return;
  const MissingRows range{gap.start_time_ms, history_gaps_.back().end_time_ms, entry.id - 1, get_next_order_id()};
  if (entry.is_type_unknown) unknown_attachments_.try_emplace(entry.terms.market, range).first->second.merge(range);
  for (const auto& [trigger, price] : {std::pair(TriggerType::take_profit, entry.terms.take_profit_price),
                                       std::pair(TriggerType::stop, entry.terms.stop_loss_price)}) {
    const ClientOrderId id = get_attached_order_id(entry.terms.client_order_id, trigger);
    if (price == Price() || find_order_by_chain_id(id) != nullptr) continue;
    if (unlisted_chain_ids_.empty()) unlisted_orders_ = range;
    unlisted_orders_.merge(range);
    unlisted_chain_ids_.insert(unlisted_chain_ids_.size() < max_unlisted_id_count ? id : forgotten_ids_marker);
  }
}

// The order expired before `record` was read.
void OrderStore::resolve_acceptance(Order& order, const UsedIdsLoaded& record) {
  const ClientOrderId id = order.terms.client_order_id;
  if (find_run(record.runs, id) != nullptr) {
    order.is_acceptance_unknown = false;
  } else if (is_derived_chain_order_id(id) && includes_lost_orders(record, order.id)) {
    reopen_order(order);
    end_order(order, OrderStatus::dropped, "dropped");
  }
}

// The chain forgets the least recently extended runs first. So it remembers every lost order if it still has a run that
// was complete before them, or if it has forgotten nothing. Versions 1 and 2 show that only by having fewer ids than
// base_id_runs.
bool OrderStore::includes_lost_orders(const UsedIdsLoaded& record, LocalOrderId first_lost_id,
                                      std::optional<Height> lost_after_height) const {
  const auto is_earlier = [&](ClientOrderId id) {
    const Order* order = find_order_by_chain_id(id);
    // Only the gateway's own orders have a height. Another client may have reused an id that the chain forgot.
    return order != nullptr && order->id < first_lost_id && order->timeline.height != Height() &&
           !order->had_no_effect() && (!lost_after_height || order->timeline.height <= *lost_after_height);
  };
  if (protocol_version_ >= derived_id_window_version) {
    return find_run(record.runs, forgotten_ids_marker) == nullptr ||
           std::ranges::any_of(record.runs, [&](const UsedIdRun& run) {
             return is_derived_chain_order_id(run.first) && is_earlier(run.first);
           });
  }
  constexpr auto min_run_count = static_cast<uint64_t>(exchange::base_id_runs);
  uint64_t later_count = 0;
  for (const auto& [first, last] : record.runs) {
    ClientOrderId id = first;
    while (id < last && is_earlier(id)) ++id;
    if (is_earlier(id)) return true;
    later_count += std::min(last - id, min_run_count) + 1;
  }
  return later_count < min_run_count;
}

bool OrderStore::is_unseen_chain_id(ClientOrderId id) const {
  return unseen_chain_ids_.contains(id) || find_run(used_id_runs_, id) != nullptr;
}

// The runs omit attached orders and closed gaps, and a gap closes only below a run of its own bit length.
bool OrderStore::may_be_omitted_from_runs(ClientOrderId id) const {
  if (id >= protocol::first_attached_order_id) {
    // An entry with a counter's id and one with a derived id give the same attached id.
    const ClientOrderId entry_id = (id - protocol::first_attached_order_id) / 2;
    const ClientOrderId derived_id = entry_id + protocol::first_attached_order_id / 2;
    const auto is_in_runs = [&](ClientOrderId each) { return find_run(used_id_runs_, each) != nullptr; };
    if (std::ranges::any_of(std::array{entry_id, derived_id, forgotten_ids_marker}, is_in_runs) ||
        may_be_omitted_from_runs(entry_id))
      return true;
  }
  const auto next = std::ranges::upper_bound(used_id_runs_, id, {}, &UsedIdRun::first);
  return !is_derived_chain_order_id(id) && next != used_id_runs_.end() &&
         std::bit_width(next->first) == std::bit_width(id);
}

bool OrderStore::is_uncertain_name(std::string_view name) const {
  return !uncertain_chain_ids_.empty() && uncertain_chain_ids_.contains(derive_chain_order_id(name));
}

std::optional<MissingRows> OrderStore::find_unlisted_orders() const {
  return unlisted_chain_ids_.empty() ? std::nullopt : std::optional(unlisted_orders_);
}

}  // namespace tuvalo::gateway
