#include "audit/order_ledger.hpp"

#include <algorithm>

#include "protocol/bundle.hpp"

namespace tuvalo::audit {
namespace {

// A client must have an order's outcome or its drop once this many blocks have followed its expiry.
constexpr Height max_resolution_blocks = 60;
constexpr Height expired_generation_blocks = 64;

std::string describe_order(const OrderRecord& record) {
  return fmt::format("order {} of trader {} (expiry {}, {}{})", format_value(record.id), record.trader,
                     record.expiry_height, record.preconfirmation ? "pre-confirmed" : "not pre-confirmed",
                     record.refusal ? ", refused" : "");
}

}  // namespace

void OrderLedger::add_orders(const HeightRecords& records) {
  for (const OrderRecord& record : records.orders) {
    Order& order = orders_by_expiry_[record.expiry_height].emplace_back(Order{record});
    if (!orders_by_id_.emplace(record.id, &order).second) {
      throw std::runtime_error(fmt::format("the history holds {} twice", describe_order(record)));
    }
    preconfirmations_.add_order(record);
    streams_.add_sent_order(record);
  }
}

bool OrderLedger::may_be_in_pruned_block(const OrderRecord& record) const {
  return pruned_height_ != 0 && pruned_height_ + max_expiry_blocks >= record.expiry_height;
}

uint64_t OrderLedger::find_carried_orders(std::span<const CarriedOrder> carried_orders, bool are_presented) {
  uint64_t known_count = 0;
  for (uint32_t index = 0; index < carried_orders.size(); ++index) {
    const CarriedOrder& carried = carried_orders[index];
    const auto entry = orders_by_id_.find(carried.id);
    if (entry == orders_by_id_.end()) {
      if (carried.height == height_) known_count += find_expired_slot_count(carried.id);
      continue;
    }
    Order& order = *entry->second;
    if (carried.height == height_ && order.record.resolution != Resolution::unresolved)
      known_count += count_slots(order.record);
    if (may_be_in_pruned_block(order.record)) continue;
    if (order.carried_height == 0) order.carried_height = carried.height;
    if (are_presented && carried.is_valid && order.arrival.height == 0) order.arrival = {height_, index};
  }
  return known_count;
}

uint8_t OrderLedger::count_slots(const OrderRecord& record) const {
  if (version_ <= protocol::last_frozen_version) return 1;
  return static_cast<uint8_t>(protocol::count_slots({{}, protocol::AccountAction{{}, record.action}}));
}

uint8_t OrderLedger::find_expired_slot_count(const Hash& id) const {
  for (const auto& slot_counts : expired_ids_) {
    if (const auto found = slot_counts.find(IdHash()(id)); found != slot_counts.end()) return found->second;
  }
  return 0;
}

// Returns null unless this is the first outcome of one of the history's orders.
OrderLedger::Order* OrderLedger::accept_outcome(TraderIndex trader, const OrderOutcome& outcome) {
  const auto entry = orders_by_id_.find(outcome.order_id);
  // Another run or client may have sent it. The recomputation finds an outcome that nobody's order explains.
  if (entry == orders_by_id_.end() && find_expired_slot_count(outcome.order_id) == 0) return nullptr;
  if (entry == orders_by_id_.end() || entry->second->record.trader != trader) {
    findings_.add_violation(Promise::determinism,
                            "order {} executed for trader {} at height {}, outside its expiry window or unsent",
                            format_value(outcome.order_id), trader, height_);
    return nullptr;
  }
  Order& order = *entry->second;
  if (order.outcome_height != 0) {
    findings_.add_violation(Promise::determinism, "{} executed twice, at heights {} and {}",
                            describe_order(order.record), order.outcome_height, height_);
    return nullptr;
  }
  if (order.arrival.height == 0 && !may_be_in_pruned_block(order.record)) {
    findings_.add_violation(Promise::finality, "{} was saved at height {}, but no block holds it",
                            describe_order(order.record), height_);
  }
  order.outcome_height = height_;
  order.was_skipped = outcome.refusal == Refusal(ActionRefusal::skipped);
  return &order;
}

void OrderLedger::check_update_link(const UpdateRecord& record) {
  const auto& [trader, update] = record;
  auto [previous_height, balance] = std::exchange(last_balances_[trader], {height_, update.balance.value});
  if (previous_height == 0) return;
  if (previous_height != update.previous_height.value) {
    return findings_.add_violation(Promise::no_silence,
                                   "trader {} got its updates of heights {} and {}, but the latter follows height {}",
                                   trader, previous_height, height_, update.previous_height);
  }
  for (const TradingEvent& event : update.events) balance += get_cash_change(event).value_or(Money()).value;
  if (balance != update.balance.value) {
    findings_.add_violation(Promise::determinism,
                            "trader {} has the balance {} at height {}, but its events add up to {}", trader,
                            update.balance, height_, balance);
  }
}

void OrderLedger::add_block(const CertifiedBlock& block, const HeightRecords& records, BlockOrders& orders) {
  const Block& header = block.result.block;
  height_ = header.height.value;
  version_ = header.version;
  preconfirmations_.add_block(header);
  add_orders(records);
  if (height_ % expired_generation_blocks == 0) {
    expired_ids_[0].swap(expired_ids_[1]);
    expired_ids_[0].clear();
  }
  retire_orders(height_ - 1);

  orders.is_pruned = block.arrivals.is_pruned;
  if (orders.is_pruned) pruned_height_ = height_;
  orders.known_envelope_count += find_carried_orders(block.arrivals.presented, true);
  orders.known_envelope_count += find_carried_orders(block.arrivals.deferred, false);
  std::vector<std::pair<const OrderOutcome*, Order*>> outcomes;
  for (const UpdateRecord& record : records.updates) {
    check_update_link(record);
    for (const OrderOutcome& outcome : record.update.outcomes) {
      if (Order* order = accept_outcome(record.trader, outcome)) outcomes.emplace_back(&outcome, order);
    }
  }
  if (orders.is_pruned) orders.known_envelope_count += outcomes.size();
  std::ranges::sort(outcomes, {}, [](const auto& entry) { return entry.first->position; });
  for (const auto& [outcome, order] : outcomes) {
    const OrderRecord& record = order->record;
    orders.executed.push_back({outcome->position, record.trader, record.id, record.expiry_time_ms, record.action,
                               outcome->refusal, records.run.last_height, order->arrival});
    orders.executed.back().atomic_bundle_id = record.atomic_bundle_id;
    streams_.add_executed_order(record, height_, orders.executed.back());
    order->may_have_waited = orders.executed.back().may_have_waited;
  }
}

void OrderLedger::check_resolution(const Order& order) {
  const OrderRecord& record = order.record;
  const Height executed_height = std::max(order.arrival.height, order.outcome_height);
  // Without the bodies, the outcome gives a lower bound. An order may be deferred by one block before it waits.
  const Height max_execution_delay_blocks = (order.may_have_waited ? max_wait_blocks : 0) + 1;
  const Height carried_height =
      order.carried_height != 0 || order.outcome_height == 0
          ? order.carried_height
          : std::max(order.outcome_height, max_execution_delay_blocks + 1) - max_execution_delay_blocks;
  switch (record.resolution) {
    case Resolution::finalized:
      preconfirmations_.count_order(record, carried_height, order.was_skipped);
      if (order.outcome_height == record.saved_height) return;
      return findings_.add_violation(Promise::finality, "{} was saved at height {}, but did not execute there",
                                     describe_order(record), record.saved_height);
    case Resolution::dropped:
      preconfirmations_.count_order(record, carried_height, order.was_skipped);
      if (record.expiry_height > height_ && !streams_.can_skip(record)) {
        findings_.add_violation(Promise::no_silence, "{} was dropped before its expiry", describe_order(record));
      }
      [[fallthrough]];
    case Resolution::not_sent:
      ++counts_[record.refusal || record.resolution == Resolution::not_sent ? "orders_refused" : "orders_dropped"];
      // A run may end before the outcome of an action that it already knows to be skipped.
      if (executed_height == 0 || order.was_skipped || (order.outcome_height == 0 && streams_.can_skip(record))) return;
      return findings_.add_violation(Promise::no_silence, "{} was reported as dropped, but executed at height {}",
                                     describe_order(record), executed_height);
    case Resolution::unknown:
      return findings_.add_violation(Promise::no_silence, "the SDK gave up on {}", describe_order(record));
    case Resolution::unresolved:
      return unresolved_orders_.push_back(order);
  }
}

void OrderLedger::retire_orders(Height last_expiry_height) {
  while (!orders_by_expiry_.empty() && orders_by_expiry_.begin()->first <= last_expiry_height) {
    const auto expired = orders_by_expiry_.extract(orders_by_expiry_.begin());
    counts_["orders"] += expired.mapped().size();
    for (const Order& order : expired.mapped()) {
      check_resolution(order);
      orders_by_id_.erase(order.record.id);
      expired_ids_[0].emplace(IdHash()(order.record.id), count_slots(order.record));
    }
  }
}

void OrderLedger::finish(const HeightRecords& records, const std::vector<ChainEntry>& chain) {
  add_orders(records);
  retire_orders(UINT64_MAX);
  for (const Order& order : unresolved_orders_) {
    const Height deadline = order.record.expiry_height + max_resolution_blocks;
    if (deadline < chain.size() &&
        (deadline <= records.run.last_height || chain[deadline].time_ms <= records.run.end_time_ms)) {
      findings_.add_violation(Promise::no_silence, "{} had neither an outcome nor a drop by height {}",
                              describe_order(order.record), deadline);
    }
  }
  preconfirmations_.finish();
  counts_["orders_unresolved"] = unresolved_orders_.size();
  for (const auto& [name, count] : counts_) findings_.add_count(std::string(name), count);
}

}  // namespace tuvalo::audit
