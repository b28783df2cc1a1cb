#include "audit/order_ledger.hpp"

#include <algorithm>

namespace tuvalo::audit {
namespace {

constexpr Height previous_key_blocks = 40;
// A client must have an order's outcome or its drop once this many blocks have followed its expiry.
constexpr Height max_resolution_blocks = 60;
constexpr Height expired_generation_blocks = 64;

std::string describe_order(const OrderRecord& record) {
  return fmt::format("order {} of trader {} (expiry {}, {}{})", format_value(record.id), record.trader,
                     record.expiry_height, record.preconfirmation ? "pre-confirmed" : "not pre-confirmed",
                     record.refusal ? ", refused" : "");
}

ExecutedOrder make_executed_order(uint32_t position, const OrderRecord& record) {
  return {position,
          record.trader,
          record.id,
          record.expiry_time_ms,
          record.action,
          record.intended_time_us,
          record.refusal.has_value()};
}

}  // namespace

void OrderLedger::add_orders(const HeightRecords& records) {
  for (const OrderRecord& record : records.orders) {
    Order& order = orders_by_expiry_[record.expiry_height].emplace_back(Order{record});
    if (!orders_by_id_.emplace(record.id, &order).second) {
      throw std::runtime_error(fmt::format("the history holds {} twice", describe_order(record)));
    }
    preconfirmations_.add_order(record);
  }
}

std::vector<ExecutedOrder> OrderLedger::find_orders_in_bodies(const FullBlock& bodies, uint64_t& known_envelope_count) {
  const uint32_t epoch = bodies.block.epoch;
  const bool is_previous_key_usable = height_ < epoch_first_height_ + previous_key_blocks;
  std::vector<ExecutedOrder> executed;
  uint32_t position = 0;
  for (const VerifiedBatch& batch : bodies.batches) {
    for (size_t index = 0; index < batch.envelopes.size(); ++index, ++position) {
      const Envelope& envelope = batch.envelopes[index];
      const auto entry = orders_by_id_.find(envelope.commitment);
      if (entry != orders_by_id_.end() || has_expired(envelope.commitment)) ++known_envelope_count;
      const bool has_usable_key =
          envelope.key_epoch == epoch || (is_previous_key_usable && envelope.key_epoch + 1 == epoch);
      if (!has_usable_key || std::ranges::binary_search(batch.invalid_indexes, index)) continue;
      if (entry == orders_by_id_.end() || entry->second->executed_height != 0) continue;
      entry->second->executed_height = height_;
      executed.push_back(make_executed_order(position, entry->second->record));
    }
  }
  return executed;
}

bool OrderLedger::has_expired(const Hash& id) const {
  return std::ranges::any_of(expired_ids_, [&](const auto& ids) { return ids.contains(IdHash()(id)); });
}

void OrderLedger::check_outcomes(const UpdateRecord& record, bool has_bodies, std::vector<ExecutedOrder>& executed) {
  for (const OrderOutcome& outcome : record.update.outcomes) {
    const auto entry = orders_by_id_.find(outcome.order_id);
    // Another run or client may have sent it. The recomputation finds an outcome that nobody's order explains.
    if (entry == orders_by_id_.end() && !has_expired(outcome.order_id)) continue;
    if (entry == orders_by_id_.end() || entry->second->record.trader != record.trader) {
      findings_.add_violation(Promise::determinism,
                              "order {} executed for trader {} at height {}, outside its expiry window or unsent",
                              format_value(outcome.order_id), record.trader, height_);
      continue;
    }
    Order& order = *entry->second;
    if (!has_bodies && order.executed_height == 0) {
      order.executed_height = height_;
      executed.push_back(make_executed_order(outcome.position, order.record));
    }
    if (order.executed_height == 0) {
      findings_.add_violation(Promise::finality, "{} was saved at height {}, but that block does not hold it",
                              describe_order(order.record), height_);
    } else if (order.outcome_height != 0 || order.executed_height != height_) {
      findings_.add_violation(Promise::determinism, "{} executed twice, at heights {} and {}",
                              describe_order(order.record), order.executed_height, height_);
    }
    if (order.outcome_height == 0) order.outcome_height = height_;
  }
}

void OrderLedger::check_update_link(const UpdateRecord& record) {
  const auto& [trader, update] = record;
  auto [previous_height, balance] = std::exchange(last_balances_[trader], {height_, update.balance});
  if (previous_height == 0) return;
  if (previous_height != update.previous_height) {
    return findings_.add_violation(Promise::no_silence,
                                   "trader {} got its updates of heights {} and {}, but the latter follows height {}",
                                   trader, previous_height, height_, update.previous_height);
  }
  for (const TradingEvent& event : update.events) balance += get_cash_change(event).value_or(0);
  if (balance != update.balance) {
    findings_.add_violation(Promise::determinism,
                            "trader {} has the balance {} at height {}, but its events add up to {}", trader,
                            update.balance, height_, balance);
  }
}

// docs/promises.md allows this after a failover, which a history does not show, so it is counted and no violation.
void OrderLedger::count_reordered_orders(std::span<const ExecutedOrder> executed) {
  for (const ExecutedOrder& order : executed) {
    int64_t& newest_time_us = newest_executed_times_us_.try_emplace(order.trader, INT64_MIN).first->second;
    if (order.intended_time_us < newest_time_us)
      ++counts_[order.was_refused ? "refused_orders_executed_after_later_order" : "orders_executed_after_later_order"];
    newest_time_us = std::max(newest_time_us, order.intended_time_us);
  }
}

void OrderLedger::add_block(const CertifiedBlock& block, const HeightRecords& records, BlockOrders& orders) {
  const Block& header = block.result.block;
  height_ = header.height;
  if (header.parent.round == 0) epoch_first_height_ = height_;
  preconfirmations_.add_block(header);
  add_orders(records);
  if (height_ % expired_generation_blocks == 0) {
    expired_ids_[0].swap(expired_ids_[1]);
    expired_ids_[0].clear();
  }
  retire_orders(height_ - 1);

  std::vector<ExecutedOrder> executed;
  if (block.bodies) executed = find_orders_in_bodies(*block.bodies, orders.known_envelope_count);
  const bool has_bodies = block.bodies || block.result.certificate.header.order_count == 0;
  for (const UpdateRecord& record : records.updates) {
    check_update_link(record);
    // An account's first update is its registration, which no history holds as an order.
    if (record.update.previous_height != 0) check_outcomes(record, has_bodies, executed);
  }
  if (!has_bodies) std::ranges::sort(executed, {}, &ExecutedOrder::position);
  if (!has_bodies) orders.known_envelope_count += executed.size();
  count_reordered_orders(executed);
  for (ExecutedOrder& order : executed) order.run_last_height = records.run.last_height;
  orders.executed.insert(orders.executed.end(), executed.begin(), executed.end());
}

void OrderLedger::check_resolution(const Order& order) {
  const OrderRecord& record = order.record;
  switch (record.resolution) {
    case Resolution::finalized:
      preconfirmations_.count_order(record, order.executed_height);
      if (order.outcome_height == record.saved_height) return;
      return findings_.add_violation(Promise::finality, "{} was saved at height {}, but did not execute there",
                                     describe_order(record), record.saved_height);
    case Resolution::dropped:
      preconfirmations_.count_order(record, order.executed_height);
      if (record.expiry_height > height_) {
        findings_.add_violation(Promise::no_silence, "{} was dropped before its expiry", describe_order(record));
      }
      [[fallthrough]];
    case Resolution::not_sent:
      ++counts_[record.refusal || record.resolution == Resolution::not_sent ? "orders_refused" : "orders_dropped"];
      if (order.executed_height == 0) return;
      return findings_.add_violation(Promise::no_silence, "{} was reported as dropped, but executed at height {}",
                                     describe_order(record), order.executed_height);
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
      expired_ids_[0].insert(IdHash()(order.record.id));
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
  counts_.try_emplace("orders_executed_after_later_order");
  counts_["orders_unresolved"] = unresolved_orders_.size();
  for (const auto& [name, count] : counts_) findings_.add_count(std::string(name), count);
}

}  // namespace tuvalo::audit
