#include "audit/order_ledger.hpp"

#include <algorithm>

namespace tuvalo::audit {
namespace {

constexpr Height previous_key_blocks = 40;
// A client must have an order's outcome or its drop once this many blocks have followed its expiry.
constexpr Height max_resolution_blocks = 60;

std::string describe_order(const OrderRecord& record) {
  return fmt::format("order {} of trader {} (expiry {}, {}{})", format_value(record.id), record.trader,
                     record.expiry_height, record.preconfirmation ? "pre-confirmed" : "not pre-confirmed",
                     record.refusal ? ", refused" : "");
}

}  // namespace

void OrderLedger::add_orders(std::span<const HeightRecords> records) {
  for (const HeightRecords& history : records) {
    for (const OrderRecord& record : history.orders) {
      Order& order = orders_by_expiry_[record.expiry_height].emplace_back(
          Order{record, 0, 0, history.run.last_height, history.run.end_time_ms});
      if (!orders_by_id_.emplace(record.id, &order).second) {
        throw std::runtime_error(fmt::format("the histories hold {} twice", describe_order(record)));
      }
    }
  }
}

std::vector<ExecutedOrder> OrderLedger::find_orders_in_bodies(const FullBlock& bodies) {
  const uint32_t epoch = bodies.block.epoch;
  const bool is_previous_key_usable = height_ < epoch_first_height_ + previous_key_blocks;
  std::vector<ExecutedOrder> executed;
  uint32_t position = 0;
  for (const VerifiedBatch& batch : bodies.batches) {
    for (size_t index = 0; index < batch.envelopes.size(); ++index, ++position) {
      const Envelope& envelope = batch.envelopes[index];
      const bool has_usable_key =
          envelope.key_epoch == epoch || (is_previous_key_usable && envelope.key_epoch + 1 == epoch);
      if (!has_usable_key || std::ranges::binary_search(batch.invalid_indexes, index)) continue;
      const auto entry = orders_by_id_.find(envelope.commitment);
      if (entry == orders_by_id_.end() || entry->second->executed_height != 0) continue;
      entry->second->executed_height = height_;
      executed.push_back({position, &entry->second->record});
    }
  }
  return executed;
}

void OrderLedger::check_outcomes(const UpdateRecord& record, bool has_bodies, std::vector<ExecutedOrder>& executed) {
  for (const OrderOutcome& outcome : record.update.outcomes) {
    const auto entry = orders_by_id_.find(outcome.order_id);
    if (entry == orders_by_id_.end() || entry->second->record.trader != record.trader) {
      findings_.add_violation(Promise::determinism,
                              "order {} executed for trader {} at height {}, outside its expiry window or unsent",
                              format_value(outcome.order_id), record.trader, height_);
      continue;
    }
    Order& order = *entry->second;
    if (!has_bodies && order.executed_height == 0) {
      order.executed_height = height_;
      executed.push_back({outcome.position, &order.record});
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
  const Height previous_height = std::exchange(update_heights_[record.trader], height_);
  if (previous_height != 0 && previous_height != record.update.previous_height) {
    findings_.add_violation(Promise::no_silence,
                            "trader {} got its updates of heights {} and {}, but the latter follows height {}",
                            record.trader, previous_height, height_, record.update.previous_height);
  }
}

std::vector<ExecutedOrder> OrderLedger::add_block(const CertifiedBlock& block, std::span<const HeightRecords> records) {
  const Block& header = block.result.block;
  height_ = header.height;
  if (header.parent.round == 0) epoch_first_height_ = height_;
  heights_by_round_[{header.epoch, header.round}] = height_;
  add_orders(records);
  retire_orders(height_ - 1);

  std::vector<ExecutedOrder> executed;
  if (block.bodies) executed = find_orders_in_bodies(*block.bodies);
  const bool has_bodies = block.bodies || block.result.certificate.header.order_count == 0;
  for (const HeightRecords& history : records) {
    for (const UpdateRecord& record : history.updates) {
      check_update_link(record);
      // An account's first update is its registration, which no history holds as an order.
      if (record.update.previous_height != 0) check_outcomes(record, has_bodies, executed);
    }
  }
  if (!has_bodies) std::ranges::sort(executed, {}, &ExecutedOrder::position);
  return executed;
}

// P3 allows each of these, because the drop is explicit.
void OrderLedger::count_broken_promise(const OrderRecord& record) {
  const std::pair round(record.preconfirmation->epoch, record.preconfirmation->round);
  const auto next = heights_by_round_.lower_bound(round);
  if (next == heights_by_round_.end() || next->second > record.expiry_height) {
    ++counts_["preconfirmed_dropped_expired_before_round"];
  } else {
    ++counts_[next->first == round ? "preconfirmed_dropped_round_final" : "preconfirmed_dropped_round_skipped"];
  }
}

void OrderLedger::check_resolution(const Order& order) {
  const OrderRecord& record = order.record;
  switch (record.resolution) {
    case Resolution::finalized:
      if (order.outcome_height == record.saved_height) return;
      return findings_.add_violation(Promise::finality, "{} was saved at height {}, but did not execute there",
                                     describe_order(record), record.saved_height);
    case Resolution::dropped:
      if (record.preconfirmation) count_broken_promise(record);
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
    }
  }
}

void OrderLedger::finish(std::span<const HeightRecords> records, const std::vector<ChainEntry>& chain) {
  add_orders(records);
  retire_orders(UINT64_MAX);
  for (const Order& order : unresolved_orders_) {
    const Height deadline = order.record.expiry_height + max_resolution_blocks;
    if (deadline < chain.size() &&
        (deadline <= order.run_last_height || chain[deadline].time_ms <= order.run_end_time_ms)) {
      findings_.add_violation(Promise::no_silence, "{} had neither an outcome nor a drop by height {}",
                              describe_order(order.record), deadline);
    }
  }
  counts_["orders_unresolved"] = unresolved_orders_.size();
  for (const auto& [name, count] : counts_) findings_.add_count(std::string(name), count);
}

}  // namespace tuvalo::audit
