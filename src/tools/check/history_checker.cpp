#include "check/history_checker.hpp"

#include "check/violation.hpp"
#include "util/overloaded.hpp"

namespace tuvalo::check {
namespace {

using load::Resolution;
using protocol::Height;

// A client must have an order's outcome or its drop once this many blocks have followed its expiry.
constexpr uint64_t max_resolution_blocks = 60;
// The SDK reports a stall after 500 ms.
constexpr Duration max_unreported_stall = 3s;

constexpr uint64_t blocks_per_expired_generation = 100;

uint64_t truncate_id(const protocol::OrderId& id) { return std::bit_cast<uint64_t>(crypto::truncate_bytes<8>(id)); }

std::string describe_order(const load::OrderRecord& order) {
  return fmt::format("order {} of trader {}", to_hex(order.id), order.trader);
}

}  // namespace

HistoryChecker::HistoryChecker(const CertifiedChain& chain, std::vector<load::HistoryReader> histories,
                               FillChecker fills)
    : chain_(chain), histories_(std::move(histories)), fills_(std::move(fills)) {}

Result<> HistoryChecker::read_records(Height height) {
  // A record may name a height below the first block; it is checked with that block.
  const auto get_records = [&](Height named) -> HeightRecords& { return future_records_[std::max(named, Height(1))]; };
  for (size_t index = 0; index < histories_.size(); ++index) {
    const Overloaded add_record{
        [&](load::OrderRecord& order) { get_records(order.get_first_height()).orders.push_back({order, index}); },
        [&](load::UpdateRecord& entry) {
          get_records(entry.update.height).updates.push_back({std::move(entry), index});
        },
        [&](load::ResultRecord& result) { get_records(result.height).results.push_back(result); },
        [&](load::StallRecord& stall) { get_records(stall.height).stalls.push_back(stall); },
        [](load::PromiseRecord&) {},
        [&](load::DepositRecord& deposit) { fills_.add_deposit_request(deposit); }};
    TUVALO_TRY(
        histories_[index].read_until(height, [&](load::HistoryRecord&& record) { std::visit(add_record, record); }));
  }
  return {};
}

Result<> HistoryChecker::activate_orders(std::span<const Order> orders) {
  for (const Order& order : orders) {
    if (order.record.resolution == Resolution::not_sent) continue;
    if (order.record.trader >= fills_.get_trader_count())
      return make_error("the devnet has no trader {}", order.record.trader);
    Order& stored = active_orders_[order.record.expiry.height].emplace_back(order);
    if (!orders_by_id_.emplace(stored.record.id, &stored).second) {
      return make_error("the histories hold {} twice: is one file named twice?", describe_order(stored.record));
    }
  }
  return {};
}

Result<> HistoryChecker::check_results(Height height, const HeightRecords& records) const {
  const CertifiedChain::Entry& certified = chain_.get_entry(height);
  for (const load::ResultRecord& result : records.results) {
    if (result.block_hash != certified.block_hash) {
      return make_violation(Promise::finality,
                            "a client verified block {} at height {}, but the nodes now have block {}",
                            to_hex(result.block_hash), height, to_hex(certified.block_hash));
    }
    if (result.result_root != certified.result_root) {
      return make_violation(Promise::determinism,
                            "a client verified result root {} at height {}, but the nodes now have {}",
                            to_hex(result.result_root), height, to_hex(certified.result_root));
    }
  }
  for (const load::StallRecord& stall : records.stalls) {
    if (stall.duration > max_unreported_stall && !stall.was_reported) {
      return make_violation(Promise::honest_halt,
                            "no block followed height {} for {} ms, and the SDK never said stalled", height,
                            stall.duration / 1ms);
    }
  }
  return {};
}

std::vector<ExecutedOrder> HistoryChecker::find_orders_in_batches(const protocol::FullBlock& bodies) {
  const Height height = bodies.block->height;
  const std::vector<protocol::Epoch> key_epochs = cursor_.get_required_key_epochs(*bodies.block);
  std::vector<ExecutedOrder> executed;
  uint32_t position = 0;
  for (const auto& [batch, verdict] : bodies.batches) {
    for (size_t index = 0; index < batch->body.envelopes.size(); ++index, ++position) {
      const crypto::Envelope& envelope = batch->body.envelopes[index];
      if (std::ranges::binary_search(verdict.invalid_indexes, index) ||
          std::ranges::count(key_epochs, protocol::Epoch(crypto::get_key_epoch(envelope))) == 0) {
        continue;
      }
      const protocol::OrderId id = crypto::get_commitment(envelope);
      const auto found = orders_by_id_.find(id);
      if (found == orders_by_id_.end()) {
        if (!has_expired(id)) fills_.add_unknown_envelopes(height, 1);
      } else if (Order& order = *found->second; !order.included_height) {
        order.included_height = height;
        executed.push_back({position, &order.record});
      }
    }
  }
  return executed;
}

std::vector<ExecutedOrder> HistoryChecker::find_orders_in_updates(const protocol::ResultHeader& header,
                                                                  std::span<const ReceivedUpdate> updates) {
  std::vector<ExecutedOrder> executed;
  for (const ReceivedUpdate& update : updates) {
    for (const protocol::OrderOutcome& outcome : update.record.update.outcomes) {
      const auto found = orders_by_id_.find(outcome.order_id);
      if (found == orders_by_id_.end() || found->second->included_height) continue;
      found->second->included_height = header.height;
      executed.push_back({outcome.position, &found->second->record});
    }
  }
  std::ranges::sort(executed, {}, &ExecutedOrder::position);
  if (executed.size() < header.order_count)
    fills_.add_unknown_envelopes(header.height, header.order_count - executed.size());
  return executed;
}

bool HistoryChecker::has_expired(const protocol::OrderId& id) const {
  return std::ranges::any_of(expired_ids_, [&](const auto& ids) { return ids.contains(truncate_id(id)); });
}

Result<> HistoryChecker::check_outcomes(const ReceivedUpdate& update) {
  const auto& [trader, contents] = update.record;
  for (const protocol::OrderOutcome& outcome : contents.outcomes) {
    const auto found = orders_by_id_.find(outcome.order_id);
    if (found == orders_by_id_.end()) {
      if (!has_expired(outcome.order_id)) continue;
      return make_violation(Promise::determinism, "order {} of trader {} executed at height {}, after its expiry",
                            to_hex(outcome.order_id), trader, contents.height);
    }
    Order& order = *found->second;
    // A later run may see the outcome of an earlier run's order as well.
    if (order.history_index != update.history_index) continue;
    if (!order.included_height) {
      return make_violation(Promise::finality,
                            "lost saved trade: {} was saved at height {}, but that block does not hold it",
                            describe_order(order.record), contents.height);
    }
    if (order.outcome_height || order.included_height != contents.height) {
      return make_violation(Promise::determinism, "double execution: {} executed at heights {} and {}",
                            describe_order(order.record), *order.included_height, contents.height);
    }
    order.outcome_height = contents.height;
  }
  return {};
}

Result<> HistoryChecker::check_continuity(const ReceivedUpdate& update) {
  const auto& [trader, contents] = update.record;
  if (trader >= fills_.get_trader_count()) return make_error("the devnet has no trader {}", trader);
  const auto [last_height, last_balance] =
      std::exchange(last_balances_[{update.history_index, trader}], {contents.height, contents.balance});
  if (last_height.value == 0) return {};
  if (contents.previous_height != last_height) {
    return make_violation(Promise::no_silence,
                          "trader {} got its updates of heights {} and {}, but the latter follows height {}", trader,
                          last_height, contents.height, contents.previous_height);
  }
  __int128 balance = last_balance.value;
  for (const auto& event : contents.events)
    balance += protocol::get_cash_change(event).value_or(protocol::Money()).value;
  if (balance == contents.balance.value) return {};
  return make_violation(Promise::determinism, "trader {} has the balance {} at height {}, but its events add up to {}",
                        trader, contents.balance, contents.height, balance);
}

Result<> HistoryChecker::check_resolution(const Order& order) {
  const load::OrderRecord& record = order.record;
  ++summary_.order_count;
  if (record.resolution == Resolution::finalized) {
    ++summary_.finalized_count;
    if (order.outcome_height == record.saved_height) return {};
    return make_violation(Promise::finality,
                          "lost saved trade: {} was saved at height {}, but the chain does not execute it there",
                          describe_order(record), record.saved_height);
  }
  if (record.resolution == Resolution::dropped) {
    if (!order.included_height) return {};
    return make_violation(Promise::no_silence, "{} was reported as dropped, but executed at height {}",
                          describe_order(record), *order.included_height);
  }
  const Height deadline = record.expiry.height + max_resolution_blocks;
  const load::RunSummary& run = histories_[order.history_index].get_summary();
  if (deadline <= chain_.get_height() &&
      (deadline <= run.last_height || chain_.get_entry(deadline).time_ms <= run.end_time_ms)) {
    return make_violation(
        Promise::no_silence,
        "silent order: {} {} and expired at height {}, but had neither an outcome nor a drop by height {}",
        describe_order(record), record.preconfirmation ? "was pre-confirmed" : "was sent", record.expiry.height,
        deadline);
  }
  ++summary_.undecided_count;
  return {};
}

Result<> HistoryChecker::retire_orders(Height last_expiry_height) {
  while (!active_orders_.empty() && active_orders_.begin()->first <= last_expiry_height) {
    for (const Order& order : active_orders_.begin()->second) {
      TUVALO_TRY(check_resolution(order));
      orders_by_id_.erase(order.record.id);
      expired_ids_[0].insert(truncate_id(order.record.id));
    }
    active_orders_.erase(active_orders_.begin());
  }
  return {};
}

Result<> HistoryChecker::check_block(const api::PublishedResult& certified, const protocol::FullBlock* bodies) {
  const Height height = certified.block->height;
  TUVALO_TRY(read_records(height));
  HeightRecords records = std::move(future_records_[height]);
  future_records_.erase(height);
  TUVALO_TRY(check_results(height, records));
  TUVALO_TRY(activate_orders(records.orders));

  const std::vector<ExecutedOrder> executed =
      bodies != nullptr ? find_orders_in_batches(*bodies)
                        : find_orders_in_updates(certified.certificate.header, records.updates);
  cursor_.advance(*certified.block);

  // These come first, so that a lost or repeated order is named rather than the wrong fills that follow from it.
  for (const ReceivedUpdate& update : records.updates) {
    TUVALO_TRY(check_outcomes(update));
    TUVALO_TRY(check_continuity(update));
  }
  summary_.update_count += records.updates.size();
  TUVALO_TRY(fills_.check_block(certified, executed, records.updates));
  for (const load::HistoryReader& history : histories_) {
    if (history.get_summary().last_height == height) fills_.end_run(height);
  }

  if (height.value % blocks_per_expired_generation == 0) expired_ids_[1] = std::exchange(expired_ids_[0], {});
  return retire_orders(height);
}

Result<HistorySummary> HistoryChecker::finish() {
  TUVALO_TRY(read_records(Height(UINT64_MAX)));
  for (auto& [height, records] : future_records_) TUVALO_TRY(activate_orders(records.orders));
  TUVALO_TRY(retire_orders(Height(UINT64_MAX)));
  summary_.fills = fills_.get_summary();
  return summary_;
}

}  // namespace tuvalo::check
